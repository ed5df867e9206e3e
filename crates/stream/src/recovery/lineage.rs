//! How an end knows that a data folder, its own or the far end's, has missed part of the stream.
//!
//! Each session is a [`Generation`]. A data folder notes one once it has all that came before. Each end's *anchor*,
//! which lies outside that folder, notes it before anything is saved in it, and only after some folder has. So one of
//! the two folders is always as new as the anchors, unless it was lost or belongs to a machine that was displaced.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::job::Commit;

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
    /// An operator has said to go on with whatever the folders have. That holds until either end has a new generation.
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
        self.short_if(Stage { generation: self.folder, position } < seen)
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

    /// Whether going on could give saved positions to other messages, while a third machine still has those.
    ///
    /// A matching pair of backups, on the machines that ran the stream last, is a rollback that somebody has chosen.
    /// `is_one_moment` says that the two logs are as they can be at one time. Folders of an earlier version have no
    /// generation, and match if they `have_agreed` under one ballot.
    pub fn is_outdated(self, far: Lineage, is_one_moment: bool, have_agreed: bool) -> bool {
        let has_served = self.folder != Generation::default() || have_agreed;
        let is_pair = (self.folder, self.anchor) == (far.folder, far.anchor) && has_served;
        let is_chosen = is_pair && is_one_moment || self.is_overruled || far.is_overruled;
        self.is_old(far) && far.is_old(self) && !is_chosen
    }
}

/// One end's lineage, on its way to the disks.
pub struct Descent {
    pub wanted: Lineage,
    pub synced: Lineage,
    /// The far end's anchor when this end last stopped, if it has not served since. An operator overrules no more.
    stopped_beside: Option<Generation>,
    synced_stop: Option<Generation>,
}

impl Descent {
    pub fn new(found: Lineage, stopped_beside: Option<Generation>) -> Descent {
        Descent { wanted: found, synced: found, stopped_beside, synced_stop: stopped_beside }
    }

    /// A session begins with an end that has this anchor. If the stream has gone on unknown to this end, an overrule is void.
    pub fn meet(&mut self, far_anchor: Generation) {
        if self.stopped_beside.unwrap_or_default().max(self.wanted.anchor) < far_anchor {
            (self.wanted.is_overruled, self.synced.is_overruled) = (false, false);
        }
    }

    pub fn note_stop(&mut self, far_anchor: Generation) {
        self.stopped_beside = self.stopped_beside.max(Some(far_anchor));
    }

    pub fn unsynced_stop(&self) -> Option<Commit> {
        let beside = self.stopped_beside.filter(|_| self.stopped_beside > self.synced_stop)?;
        Some(Commit::Stop { beside, is_overruled: self.wanted.is_overruled })
    }

    pub fn note_stop_synced(&mut self, far_anchor: Generation) {
        self.synced_stop = self.stopped_beside.and(Some(far_anchor));
    }

    pub fn note_whole(&mut self, generation: Generation) {
        (self.wanted.folder, self.wanted.is_short) = (generation, false);
    }

    pub fn anchor(&mut self, generation: Generation) {
        (self.wanted.anchor, self.wanted.is_overruled) = (generation, false);
        (self.stopped_beside, self.synced_stop) = (None, None);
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
