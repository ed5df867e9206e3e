//! What the members' anchors tell a group whose data folders may all have gone back (`journal/members-anchors.md`).

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{Verified, encode};
use scree_group::{Introduction, Label, Rank, Roster};

use super::admission::{Ancestry, Tip};
use super::anchored::{AnchorState, Bookmarks, Holder, KeyId};
use super::lineage::Generation;
use super::overrule::Overrule;
use super::reused::Reused;
use crate::{Digest, StreamId};

/// How far a group had got at a commit marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupReach {
    pub stream: StreamId,
    pub rank: Rank,
    /// Of its last ballot.
    pub epoch: u64,
    /// The end of the last whole request.
    pub tip: Tip,
    /// Where the latest incarnations ended, so that a rollback need not name all of the stream. The leader's own is
    /// among them before it has written anything, since its first receipt may come before the next commit marker.
    pub ancestry: Ancestry,
    pub is_drained: bool,
    pub seating: Seating,
    /// What clients must show.
    #[borsh(serialize_with = "Reused::write_stored", deserialize_with = "Reused::read_stored")]
    pub reused: Option<Reused>,
    pub bookmarks: Bookmarks,
    /// Of its last session.
    pub partner: Option<Holder>,
    pub generation: Generation,
}

/// Stands for a roster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seating {
    root: [u8; 4],
    pub serial: u64,
    keys: KeyId,
}

impl Seating {
    pub fn of(roster: &Verified<Roster>) -> Seating {
        let (root, keys) = (Introduction::first(roster).root, Holder::of_group(roster, 0).key);
        Seating { root, serial: roster.serial, keys }
    }

    pub fn retires_keys_of(self, other: Seating) -> bool {
        self.root == other.root && self.serial > other.serial && self.keys != other.keys
    }
}

/// What the members have found in their anchors as they started.
#[derive(Clone, Copy)]
pub struct Recollection {
    pub furthest: GroupReach,
    /// A majority has anchors. So one of them has each commit marker that a majority has synced.
    is_complete: bool,
    /// The group has committed more than its log now has.
    pub is_log_old: bool,
}

impl GroupReach {
    pub fn label(self) -> Label {
        let mut label = [0; _];
        self.serialize(&mut &mut label[..]).expect("it fits");
        label
    }

    /// Gives the state in a log that has gone back what a lone end's anchor would have kept.
    pub fn remind(self, state: &mut AnchorState) {
        let id = *Digest::of(&encode(&self)).0.first_chunk().expect("a digest is longer");
        state.has_missed_sessions = true;
        if std::mem::replace(&mut state.reminded_by, id) == id {
            return;
        }
        // Orders from before that label have had their effect.
        (state.overrule, state.reused) = (Overrule::None, self.reused.or(state.reused));
        state.partner = self.partner.or(state.partner);
        if self.bookmarks != Bookmarks::Optional || state.bookmarks == Bookmarks::Waived {
            state.bookmarks = self.bookmarks;
        }
    }

    pub fn of_label(label: &Label) -> Option<GroupReach> {
        GroupReach::deserialize(&mut &label[..]).ok()
    }
}

impl Recollection {
    /// `stream` is the log's, unless that is blank. `cold` has its rank and its last session, if it has come from a cold
    /// election. Ranks come again once both ends have forgotten a recovery epoch, so a later session counts too.
    pub fn of(
        mut anchors: Vec<GroupReach>,
        majority: usize,
        stream: Option<StreamId>,
        cold: Option<(Rank, Generation)>,
    ) -> Option<Recollection> {
        anchors.sort_by_key(|anchor| anchor.rank);
        let stream = stream.or(anchors.last().map(|last| last.stream))?;
        anchors.retain(|anchor| anchor.stream == stream);
        let furthest = *anchors.last()?;
        let is_log_old = cold.is_some_and(|(rank, session)| rank < furthest.rank || session < furthest.generation);
        Some(Recollection { furthest, is_complete: anchors.len() >= majority, is_log_old })
    }

    /// The position at which the group's part of the stream has ended, unless the far end remembers a later epoch, or has
    /// `confirmed` a later session.
    pub fn end(self, far_epoch: u64, confirmed: Generation) -> Option<u64> {
        let GroupReach { epoch, generation, tip, .. } = self.furthest;
        (self.is_complete && epoch >= far_epoch && generation >= confirmed).then_some(tip.position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A byte of 1 makes each option `Some`.
    #[test]
    fn the_fullest_reach_fits_a_label() {
        let reach = GroupReach::deserialize_reader(&mut std::io::repeat(1)).unwrap();
        assert_eq!(GroupReach::of_label(&reach.label()), Some(reach));
    }
}
