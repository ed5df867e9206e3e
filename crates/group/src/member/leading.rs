//! What a leader does of its own accord.

use bytes::Bytes;

use super::peer::{Follower, Peer, is_within};
use super::{Member, Refusal};
use crate::entry::{Kind, Label, Point};
use crate::limits::{HANDOVER_TICKS, HEARTBEAT_TICKS, RESET_RETRY_TICKS, SILENCE_TICKS, STARVATION_TICKS, STUCK_TICKS};
use crate::roster::Seat;
use crate::wire::Body;

/// One term as leader.
#[derive(Default)]
pub struct Reign {
    term: u64,
    began_at: u64,
    has_own_join: bool,
    handover_at: Option<u64>,
    /// For how long the others have been committing without this member's disk.
    overtaken_ticks: u64,
    /// The commit index, and for how long it has stood still with no disk to blame.
    stuck: (u64, u64),
    pub to_vouch: Option<(Point, Label)>,
}

impl Reign {
    pub fn note_sync(&mut self) {
        self.overtaken_ticks = 0;
    }
}

impl Member {
    /// Passes the lead to a current member, by default the fittest that is furthest. Proposals are refused meanwhile.
    /// It has worked when [`Event::StepDown`](super::Event::StepDown) comes, and is given up after half a second.
    pub fn hand_over(&mut self, to: Option<Seat>) -> Result<Seat, Refusal> {
        let is_fit = |&seat: &Seat| self.peers[seat].is_sound(self.tick) && to.is_none_or(|to| to == seat);
        let heir =
            self.others().filter(is_fit).max_by_key(|&seat| (self.peers[seat].fitness(), self.replica.matched(seat)));
        let reign = self.reign.as_mut().ok_or(Refusal::NotLeader)?;
        if self.replica.is_handing_over() {
            return Err(Refusal::HandingOver);
        }
        let heir = heir.ok_or(Refusal::NoSuccessor)?;
        reign.handover_at = Some(self.tick);
        self.replica.hand_over(heir);
        self.settle();
        Ok(heir)
    }

    pub(super) fn note_role(&mut self) {
        let term = Some(self.replica.term()).filter(|_| self.replica.leads());
        if term != self.reign.as_ref().map(|reign| reign.term) {
            self.reign = term.map(|term| Reign { term, began_at: self.tick, ..Reign::default() });
            self.peers.iter_mut().for_each(|peer| peer.follower = Follower::default());
            self.yielding.note_new_role();
        }
    }

    pub(super) fn tick_leader(&mut self) {
        if self.is_stuck() {
            return self.abstain();
        } else if self.must_make_way() || self.needs_cold_election() {
            return self.replica.stand_down();
        }
        let tick = self.tick;
        let is_followed = self.has_majority(|seat| {
            let Peer { follower, starved_at, .. } = &self.peers[seat];
            let patience = if is_within(*starved_at, SILENCE_TICKS, tick) { STARVATION_TICKS } else { SILENCE_TICKS };
            is_within(follower.answered_at, patience, tick)
        });
        let reign = self.reign.as_mut().expect("it leads");
        if !is_followed && tick - reign.began_at >= SILENCE_TICKS {
            return self.replica.stand_down();
        }
        if !is_within(reign.handover_at, HANDOVER_TICKS, tick) {
            self.replica.give_up_handover();
        }
        // If all disks stall, nothing is committed and no other leader would do better.
        reign.overtaken_ticks += u64::from(self.replica.is_overtaken());
        let overtaken_ticks = reign.overtaken_ticks;
        self.yield_if_overtaken(overtaken_ticks);
        self.yield_if_due();
        if tick.is_multiple_of(HEARTBEAT_TICKS) {
            self.replica.heartbeat();
        }
    }

    pub(super) fn lead(&mut self) {
        if !self.replica.leads() {
            return;
        }
        self.advance_reads();
        if !self.replica.is_handing_over() {
            self.propose_joins();
            self.others().for_each(|seat| self.reset_if_diverged(seat));
            self.enter_recovery_epoch();
        }
    }

    /// Heartbeats can pass where appends do not, as on a link that drops only large packets.
    fn is_stuck(&mut self) -> bool {
        let (tail, committed) = (self.replica.tail(), self.replica.committed().index);
        let sound_peers = self.others().filter(|&seat| self.peers[seat].is_sound(self.tick)).count();
        // An adoption can take as long as any snapshot.
        let is_due =
            committed < tail.end().index && !tail.is_adopting() && sound_peers >= self.config.roster.majority();
        let is_on_its_way =
            |seat| self.replica.matched(seat) > committed || self.peers[seat].passage.is_moving(self.tick);
        let is_due = is_due && !self.has_majority(is_on_its_way);
        let stuck = &mut self.reign.as_mut().expect("it leads").stuck;
        *stuck = (committed, if is_due && stuck.0 == committed { stuck.1 + 1 } else { 0 });
        stuck.1 >= STUCK_TICKS
    }

    fn propose_joins(&mut self) {
        let reign = self.reign.as_mut().expect("it leads");
        if !self.replica.is_current() && !std::mem::replace(&mut reign.has_own_join, true) {
            self.append(Kind::Join(self.replica.incarnation()), Bytes::new()).ok();
        }
        for seat in self.others() {
            let peer = &self.peers[seat];
            if let Some(incarnation) = peer.incarnation.filter(|_| !peer.is_current && peer.follower.join.is_none()) {
                self.peers[seat].follower.join =
                    self.append(Kind::Join(incarnation), Bytes::new()).ok().map(|it| it.index);
            }
        }
    }

    /// A reset sets aside what may be the last copy of another history. So it waits until the far end has agreed with
    /// this one, unless the leader may need that follower to get so far.
    fn reset_if_diverged(&mut self, seat: Seat) {
        let Follower { has_diverged, reset_at, .. } = self.peers[seat].follower;
        let is_due = has_diverged && self.may_overwrite(seat) && !is_within(reset_at, RESET_RETRY_TICKS, self.tick);
        let is_due = is_due && !self.peers[seat].passage.has_order();
        if is_due && (self.replica.committed().is_renewed() || self.id_of(seat).is_voter) {
            self.peers[seat].follower.reset_at = Some(self.tick);
            let snapshot = self.replica.tail().snapshot().clone();
            self.send(seat, Body::Reset(snapshot.point), vec![snapshot.state]);
        }
    }

    /// Only current members can hold that election, or it would be another cold one.
    fn enter_recovery_epoch(&mut self) {
        let end = self.replica.tail().end();
        let is_due = end.granted > 0 && !end.is_renewed() && self.replica.committed() == end;
        let is_ready = self.replica.is_current() && self.replica.writes.is_idle();
        if is_due && is_ready && self.has_majority(|seat| self.peers[seat].is_sound(self.tick)) {
            self.replica.campaign_in(end.granted);
        }
    }
}
