//! The two ends, reduced to what their safety rests on. Names follow `scree-stream`.

use std::collections::BTreeSet;

use crate::End;

/// A rule left out, to show that the check can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Flaw {
    ReceiptBeforeSync,
    /// A claim need not answer the current challenge.
    NoChallenge,
    /// The receiver takes batches from any session.
    NoFence,
    /// A restarted sender answers as soon as it has a disk.
    ReadyAtOnce,
    NoRewind,
}

/// Up to three distinct messages, and then zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log([u8; 3]);

impl Log {
    pub fn len(self) -> usize {
        self.0.iter().take_while(|&&message| message > 0).count()
    }

    pub fn is_prefix_of(self, other: Log) -> bool {
        self.0[..self.len()] == other.0[..self.len()]
    }

    fn longer(self, other: Log) -> Log {
        if other.len() > self.len() { other } else { self }
    }
}

/// Epoch and life. The default is below every bid.
type Ballot = (u8, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    Status { promised: Ballot, challenge: u8 },
    Claim { ballot: Ballot, challenge: u8, turn: u8 },
    Grant { ballot: Ballot, turn: u8, session: u8, log: Option<Log>, agreed: Ballot, has_doubtful_tail: bool },
    Rewind { session: u8 },
    Batches { session: u8, log: Log },
    Receipt { session: u8, log: Log },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    /// `None` if the disk is empty.
    log: Option<Log>,
    ballot: Ballot,
    agreed: Ballot,
    pub is_fenced: bool,
}

impl Disk {
    pub fn log(&self) -> Log {
        self.log.unwrap_or_default()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sender {
    pub disk: Disk,
    life: u8,
    turn: u8,
    session: Option<u8>,
    is_open: bool,
    pub is_ready: bool,
    /// What its answers must cover: all that was saved when it got its disk, and all that it has accepted since.
    pub owed: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Receiver {
    pub disk: Disk,
    unsynced: Option<Log>,
    challenge: u8,
    session: Option<u8>,
    /// The model takes no checkpoints, so after a start the whole log is in doubt.
    has_doubtful_tail: bool,
    pub is_caught_up: bool,
}

impl Receiver {
    /// What a backup program reads.
    pub fn cached_disk(&self) -> Disk {
        Disk { log: self.unsynced.or(self.disk.log), ..self.disk }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    flaw: Option<Flaw>,
    pub senders: Vec<Sender>,
    pub receiver: Receiver,
    pub network: BTreeSet<Message>,
    pub backup: Option<(End, Disk)>,
    /// The end whose disk is not current.
    pub impaired: Option<End>,
    /// The most that readers have seen, and that producers have been told is saved.
    pub output: Log,
    pub saved: Log,
    pub has_stopped: bool,
    pub messages: u8,
    pub faults: u8,
    pub sessions: u8,
}

impl State {
    pub fn founded(flaw: Option<Flaw>) -> State {
        let disk = Disk { log: Some(Log::default()), ..Disk::default() };
        let mut state = State { flaw, ..State::default() };
        state.add_sender(disk);
        state.restart_receiver(disk);
        state
    }

    pub fn holder(&self) -> Option<&Sender> {
        self.senders.iter().find(|sender| !sender.disk.is_fenced)
    }

    pub fn add_sender(&mut self, disk: Disk) {
        self.senders.push(Sender { disk, life: self.faults + 1, owed: self.saved, ..Sender::default() });
    }

    /// A disk that a clone may have overtaken counts as replaced.
    pub fn restart_sender(&mut self) {
        let Sender { disk, owed, .. } = self.senders[0];
        self.add_sender(disk);
        self.senders.swap_remove(0);
        if self.impaired != Some(End::Sender) {
            self.senders[0].owed = owed;
        }
    }

    pub fn restart_receiver(&mut self, disk: Disk) {
        self.receiver = Receiver { disk, has_doubtful_tail: disk.log().len() > 0, ..Receiver::default() };
        self.renew_challenge();
    }

    pub fn submit(&mut self, index: usize) -> Option<()> {
        let sender = &mut self.senders[index];
        sender.is_ready |= self.flaw == Some(Flaw::ReadyAtOnce);
        let log = sender.disk.log.as_mut().filter(|_| sender.is_ready && !sender.disk.is_fenced)?;
        self.messages += 1;
        log.0[log.len()] = self.messages;
        sender.owed = sender.owed.longer(*log);
        self.network
            .extend(sender.session.filter(|_| sender.is_open).map(|session| Message::Batches { session, log: *log }));
        Some(())
    }

    pub fn handle_at_sender(&mut self, index: usize, message: Message) -> Option<()> {
        let sender = Some(&mut self.senders[index]).filter(|sender| !sender.disk.is_fenced)?;
        let own = (sender.disk.ballot.0, sender.life);
        match message {
            Message::Status { promised, .. } if sender.disk.agreed == own && promised > own => {
                sender.disk.is_fenced = true
            }
            Message::Status { promised, challenge } => {
                if sender.disk.ballot != own || promised > own {
                    (sender.disk.ballot, sender.session) = ((own.0.max(promised.0) + 1, sender.life), None);
                }
                self.network.insert(Message::Claim { ballot: sender.disk.ballot, challenge, turn: sender.turn });
            }
            Message::Grant { ballot, turn, session, log, agreed, has_doubtful_tail }
                if (ballot, turn) == (own, sender.turn) =>
            {
                (sender.turn, sender.session) = (turn + 1, Some(session));
                sender.is_open =
                    !(has_doubtful_tail && agreed < sender.disk.agreed) || self.flaw == Some(Flaw::NoRewind);
                if sender.is_open {
                    self.open(index, session, log)
                } else {
                    _ = self.network.insert(Message::Rewind { session })
                }
            }
            Message::Receipt { session, log } if sender.session == Some(session) => {
                sender.disk.agreed = own;
                sender.is_ready |= sender.disk.log == Some(log);
                self.saved = self.saved.longer(log);
            }
            _ => return None,
        }
        Some(())
    }

    pub fn handle_at_receiver(&mut self, message: Message) -> Option<()> {
        let receiver = Some(&mut self.receiver).filter(|receiver| receiver.unsynced.is_none())?;
        match message {
            Message::Claim { ballot, challenge, turn } if ballot >= receiver.disk.ballot => {
                (challenge == receiver.challenge || self.flaw == Some(Flaw::NoChallenge)).then_some(())?;
                (receiver.disk.ballot, receiver.session) = (ballot, Some(challenge));
                let Receiver { disk: Disk { log, agreed, .. }, has_doubtful_tail, .. } = *receiver;
                self.network.insert(Message::Grant {
                    ballot,
                    turn,
                    session: challenge,
                    log,
                    agreed,
                    has_doubtful_tail,
                });
                self.sessions += 1;
                self.renew_challenge();
            }
            Message::Rewind { session } if receiver.session == Some(session) => {
                (receiver.disk.log, receiver.session) = (Some(Log::default()), None);
                receiver.has_doubtful_tail = false;
            }
            Message::Batches { session, log }
                if receiver.session == Some(session) || self.flaw == Some(Flaw::NoFence) =>
            {
                let own = receiver.disk.log();
                self.has_stopped |= !own.is_prefix_of(log) && !log.is_prefix_of(own);
                (receiver.disk.agreed, receiver.has_doubtful_tail) = (receiver.disk.ballot, false);
                receiver.unsynced = Some(own.longer(log));
                if self.flaw == Some(Flaw::ReceiptBeforeSync) {
                    self.network.insert(Message::Receipt { session, log });
                }
            }
            _ => return None,
        }
        Some(())
    }

    pub fn sync(&mut self) -> Option<()> {
        let log = self.receiver.unsynced.take()?;
        (self.receiver.disk.log, self.receiver.is_caught_up) = (Some(log), true);
        self.network.extend(self.receiver.session.map(|session| Message::Receipt { session, log }));
        self.output = self.output.longer(log);
        Some(())
    }

    /// Notes a recovery, and forgets the messages that nobody can act on any more, which keeps the search small.
    pub fn settle(&mut self) {
        let (receiver, senders) = (&self.receiver, &self.senders);
        if let [sender] = &senders.iter().filter(|sender| !sender.disk.is_fenced).collect::<Vec<_>>()[..]
            && (sender.is_ready && receiver.is_caught_up && sender.session == receiver.session)
        {
            self.impaired = None;
        }
        self.network.retain(|message| match *message {
            Message::Status { promised, challenge } => challenge == receiver.challenge || promised > Ballot::default(),
            Message::Claim { challenge, .. } => challenge == receiver.challenge || self.flaw == Some(Flaw::NoChallenge),
            Message::Grant { ballot, turn, .. } => {
                senders.iter().any(|sender| (sender.life, sender.turn) == (ballot.1, turn))
            }
            Message::Receipt { session, .. } => senders.iter().any(|sender| sender.session == Some(session)),
            Message::Rewind { session } | Message::Batches { session, .. } => {
                receiver.session == Some(session) || self.flaw == Some(Flaw::NoFence)
            }
        });
    }

    /// Keeps its own log if the receiver's is part of it, and otherwise adopts the receiver's.
    fn open(&mut self, index: usize, session: u8, far: Option<Log>) {
        let sender = &mut self.senders[index];
        let own = sender.disk.log.filter(|&own| far.is_none_or(|far| far.is_prefix_of(own)));
        self.has_stopped |= own.is_none() && (far.is_none() || sender.is_ready);
        sender.disk.log = own.or(far);
        self.network.insert(Message::Batches { session, log: sender.disk.log() });
    }

    fn renew_challenge(&mut self) {
        self.receiver.challenge = 1 + self.faults + self.sessions;
        self.network
            .insert(Message::Status { promised: self.receiver.disk.ballot, challenge: self.receiver.challenge });
    }
}
