//! How an end knows that a data folder, its own or the far end's, has missed part of the stream.
//!
//! Each session is a [`Generation`]. A data folder notes one once it has all that came before. Each end's *anchor*,
//! which lies outside that folder, notes it before anything is saved in it, and only after some folder has. So one of
//! the two folders is always as new as the anchors, unless it was lost or belongs to a machine that was displaced.

use borsh::{BorshDeserialize, BorshSerialize};

/// A session's place among all of the stream's. No two lives of a sender get a session in one epoch.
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

impl Stage {
    pub fn position_in(self, generation: Generation) -> u64 {
        if self.generation == generation { self.position } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The data folder has all that was saved before this generation.
    pub folder: Generation,
    /// Messages may have been saved in this one.
    pub anchor: Generation,
    /// The anchor has seen the folder go further than it does, in the last generation.
    pub is_short: bool,
    /// An operator has said to go on with whatever the folders have. That holds until the next generation.
    pub is_overruled: bool,
}

impl Lineage {
    /// The last generation that either of this end's disks has heard of.
    pub fn latest(self) -> Generation {
        self.folder.max(self.anchor)
    }

    /// Whether this end's folder has missed something that either end remembers.
    pub fn is_old(self, far: Lineage) -> bool {
        self.is_short || self.folder < self.anchor.max(far.anchor)
    }

    /// Of a folder that goes up to `position`, in the light of what the far end's anchor has `seen`. Its own anchor may
    /// be new, or have gone back with it.
    pub fn measured(self, position: u64, seen: Stage) -> Lineage {
        Lineage { is_short: self.is_short || Stage { generation: self.folder, position } < seen, ..self }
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

    /// Whether going on could give saved positions to other messages, while a third machine still has those.
    ///
    /// A matching pair of backups, on the machines that ran the stream last, is a rollback that somebody has chosen.
    /// `is_one_moment` says that the two logs are as they can be at one time.
    pub fn is_outdated(self, far: Lineage, is_one_moment: bool) -> bool {
        let is_pair = (self.folder, self.anchor) == (far.folder, far.anchor) && self.folder != Generation::default();
        let is_chosen = is_pair && is_one_moment || self.is_overruled || far.is_overruled;
        self.is_old(far) && far.is_old(self) && !is_chosen
    }
}

/// One end's lineage, on its way to the disks.
pub struct Descent {
    pub wanted: Lineage,
    pub synced: Lineage,
}

impl Descent {
    pub fn new(found: Lineage) -> Descent {
        Descent { wanted: found, synced: found }
    }

    pub fn note_whole(&mut self, generation: Generation) {
        (self.wanted.folder, self.wanted.is_short) = (generation, false);
    }

    pub fn anchor(&mut self, generation: Generation) {
        (self.wanted.anchor, self.wanted.is_overruled) = (generation, false);
    }

    pub fn unsynced(&self) -> Option<Lineage> {
        (self.wanted != self.synced).then_some(self.wanted)
    }
}

impl Generation {
    /// Of an end that has all before this generation, and will remember that it came.
    pub fn lineage(self) -> Lineage {
        Lineage { folder: self, anchor: self, is_short: false, is_overruled: false }
    }
}
