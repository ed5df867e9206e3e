//! How an end knows that a data folder, its own or the far end's, has missed part of the stream.
//!
//! Each session is a [`Generation`]. A data folder notes one once it has all that came before. Each end's *anchor*,
//! which lies outside that folder, notes it before anything is saved in it.

use borsh::{BorshDeserialize, BorshSerialize};

/// A session's place among all of the stream's. No two incarnations of a sender get a session in one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Generation {
    pub epoch: u64,
    pub turn: u32,
}

/// How far a folder goes, or an anchor has seen the stream go. A later generation may have cut it back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stage {
    pub generation: Generation,
    pub position: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The data folder has all that was saved before this generation.
    pub folder: Generation,
    /// Messages may have been saved in this one.
    pub anchor: Generation,
    /// The anchor has seen the folder go further than it does, in the last generation.
    pub is_short: bool,
}

impl Lineage {
    /// Whether this end's folder has missed something that either end remembers.
    pub fn is_old(self, far: Lineage) -> bool {
        self.is_short || self.folder < self.anchor.max(far.anchor)
    }

    pub fn short_if(self, is_short: bool) -> Lineage {
        Lineage { is_short: self.is_short || is_short, ..self }
    }

    /// Whether a receiver's folder is old. Unless it is, it joins a generation before the sender's does, so that shows
    /// even if both anchors have missed it.
    pub fn lags(self, sender: Lineage) -> bool {
        self.is_old(sender) || self.folder < sender.folder
    }

    /// Whether the far log is of an earlier generation. One that is catching up has only its anchor to deny that.
    pub fn is_later_than(self, far: Lineage) -> bool {
        self.folder > far.folder && self.folder >= far.anchor
    }
}

impl Generation {
    /// Of an end that has all before this generation, and will remember that it came.
    pub fn lineage(self) -> Lineage {
        Lineage { folder: self, anchor: self, is_short: false }
    }
}
