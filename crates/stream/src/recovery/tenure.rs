//! What a sender or a receiver has only if it leads a group.
//!
//! A group that has kept a current majority has forgotten nothing. So its next leader needs no handshake, and carries
//! on with the session that the group has committed. Only the numbering of items begins anew, in a new *leg*.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_group::{Introduction, Member, RecoveryEpoch};

use super::anchored::{Anchoring, Holder};
use super::lineage::Generation;
use super::reach::{GroupReach, Recollection};
use crate::Role;
use crate::wire::{Ballot, Session};

/// One term as leader.
pub struct Tenure {
    pub introduction: Introduction,
    /// Of the roster that it introduces.
    pub holder: Holder,
    /// By a far end whose log agrees with this group's.
    pub granted: Option<RecoveryEpoch>,
    /// A majority has stayed current since the group last had the whole stream.
    pub has_caught_up: bool,
    pub recollection: Option<Recollection>,
    /// The log ends in the front of a request, which can be dropped only once all before it is saved.
    pub has_torn_request: bool,
    /// How far this member's own segments have what is committed. A majority may be ahead of its disk.
    pub stored: u64,
    /// How much a receiver may have under way, so that no full disk blocks a confirmation behind it.
    pub headroom_bytes: usize,
    pub term: u64,
    /// What a successor would find. The outer `None` stands for a commit that is under way.
    committed: Option<Option<Handoff>>,
}

/// A session that both ends have anchored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handoff {
    pub leg: Leg,
    pub ballot: Ballot,
    pub generation: Generation,
}

/// The part of a session that lies between two failovers, of either end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leg {
    /// The challenge that the session began with.
    first: Session,
    /// For each end, 0 or a number that rises with the term of its leader.
    numbers: [u32; 2],
}

impl Tenure {
    pub fn new(term: u64, member: &Member, committed: Option<Handoff>, recollection: Option<Recollection>) -> Tenure {
        let mut introduction = member.introduction();
        // The far end may have forgotten it too.
        if let Some(it) = recollection.filter(|it| it.is_log_old) {
            introduction.recovery_epoch = introduction.recovery_epoch.max(it.furthest.rank.recovery_epoch());
        }
        let holder = Holder::of_group(member.roster(), introduction.recovery_epoch);
        Tenure {
            introduction,
            holder,
            granted: None,
            has_caught_up: false,
            recollection,
            has_torn_request: false,
            stored: 0,
            headroom_bytes: usize::MAX,
            term,
            committed: Some(committed),
        }
    }

    /// All of the group's disks may be old. It anchors no session before it has led in a new recovery epoch.
    pub fn is_cold(&self) -> bool {
        self.introduction.needs_recovery_epoch
    }

    /// How far the anchors have seen the group go, if its log has lost some of that.
    pub fn lost_reach(&self) -> Option<GroupReach> {
        self.recollection.filter(|it| it.is_log_old).map(|it| it.furthest)
    }

    pub fn lost_generation(&self) -> Generation {
        self.lost_reach().map(|reach| reach.generation).unwrap_or_default()
    }

    /// How far the group has gone by its anchors, unless they are new, or older than the far end's `anchor`.
    pub fn anchored_end(&self, anchor: Generation, confirmed: Generation) -> Option<u64> {
        self.recollection?.end(anchor.epoch, confirmed)
    }

    /// The last leader's session, in a leg of this one's.
    pub fn inherited(&self, end: Role, anchoring: &Anchoring) -> Option<Handoff> {
        let mut handoff = self.committed.flatten().filter(|it| it.generation.lineage() == anchoring.lineage)?;
        // A session lies within one recovery epoch, which is the term's upper half.
        let (own, number) = (&mut handoff.leg.numbers[end.index()], self.term as u32);
        (std::mem::replace(own, number) < number).then_some(handoff)
    }

    pub fn has_committed(&self, handoff: Option<Handoff>) -> bool {
        self.committed == Some(handoff)
    }

    /// Says whether `handoff` is news, and so is to be committed now.
    pub fn begin_commit(&mut self, handoff: Option<Handoff>) -> bool {
        self.committed.take_if(|committed| *committed != handoff).is_some()
    }

    pub fn note_committed(&mut self, handoff: Option<Handoff>) {
        self.committed = Some(handoff);
    }
}

impl Leg {
    pub fn first(challenge: Session) -> Leg {
        Leg { first: challenge, numbers: [0; 2] }
    }

    /// Its name in items and statuses. The lower half is the session's, and the upper has the numbers mixed in.
    pub fn session(self) -> Session {
        let [sender, receiver] = self.numbers.map(u128::from);
        Session(self.first.0 ^ sender << 96 ^ receiver << 64)
    }

    /// The leg with the `far` end's leader of `heard`, unless that is an earlier one. `None` for another session.
    pub fn following(mut self, far: Role, heard: Session) -> Option<Leg> {
        let mixed = Some(self.first.0 ^ heard.0).filter(|&mixed| mixed as u64 == 0)?;
        let known = &mut self.numbers[far.index()];
        *known = (*known).max([mixed >> 96, mixed >> 64][far.index()] as u32);
        Some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failovers_at_both_ends_at_once_lead_to_one_leg() {
        let first = Leg::first(Session(0x0123_4567_89ab_cdef_0f1e_2d3c_4b5a_6978));
        let (senders, receivers) = (Leg { numbers: [7, 0], ..first }, Leg { numbers: [0, 3], ..first });
        let both = Some(Leg { numbers: [7, 3], ..first });
        assert_eq!(senders.following(Role::Receiver, receivers.session()), both);
        assert_eq!(receivers.following(Role::Sender, senders.session()), both);
        assert_eq!(senders.following(Role::Sender, first.session()), Some(senders));
        assert_eq!(senders.following(Role::Receiver, Session(5)), None);
    }
}
