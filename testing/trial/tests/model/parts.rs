//! What the model's ends hold and say. Names follow `scree-stream`.

/// Epoch and incarnation. The default is below every bid.
pub type Ballot = (u8, u8);

/// Up to three distinct messages, and then zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log([u8; 3]);

impl Log {
    pub fn len(self) -> usize {
        self.0.iter().take_while(|&&message| message > 0).count()
    }

    pub fn get(self, index: usize) -> Option<u8> {
        self.0.get(index).copied().filter(|&message| message > 0)
    }

    pub fn push(&mut self, message: u8) {
        self.0[self.len()] = message;
    }

    pub fn is_prefix_of(self, other: Log) -> bool {
        self.0[..self.len()] == other.0[..self.len()]
    }

    pub fn agrees_with(self, other: Log) -> bool {
        self.is_prefix_of(other) || other.is_prefix_of(self)
    }

    pub fn longer(self, other: Log) -> Log {
        if other.len() > self.len() { other } else { self }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    /// `None` if the disk is empty.
    pub log: Option<Log>,
    /// The part of the receiver's log that is vouched for and confirmed. An `allow_behind` reader gets this much.
    pub shown: Log,
    pub ballot: Ballot,
    pub agreed: Ballot,
}

impl Disk {
    pub fn log(&self) -> Log {
        self.log.unwrap_or_default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    Status { promised: Ballot, agreed: Ballot, challenge: u8 },
    Claim(Claim),
    Grant(Grant),
    Rewind { session: u8 },
    Open { session: u8, saved: Log },
    Batches { session: u8, log: Log },
    Receipt { session: u8, log: Log },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Claim {
    pub ballot: Ballot,
    pub challenge: u8,
    pub turn: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Grant {
    pub claim: Claim,
    pub log: Option<Log>,
    /// By the data folder, and by the anchor.
    pub agreed: Ballot,
    pub anchored: Ballot,
    pub has_unconfirmed_tail: bool,
    pub is_hiding: bool,
}
