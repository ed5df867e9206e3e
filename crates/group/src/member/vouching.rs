//! A record of how far the log is committed, which outlasts a stop of all members.
//!
//! A cold election commits all that it finds, even an entry that a backup has caught and the group went on without. No
//! write can say of itself that it will be committed. So the leader names a point afterwards, and each member syncs that
//! *commit marker*, side by side with its next batches.

use super::Member;
use crate::entry::{Label, Point};
use crate::roster::Seat;

impl Member {
    /// Has all members vouch for `point`, which this leader has committed in its own term.
    pub fn vouch(&mut self, point: Point, label: Label) {
        if let Some(reign) = &mut self.reign {
            reign.to_vouch = Some((point, label));
            self.replica.writes.vouch(point, label);
            self.send_soft_state();
        }
    }

    /// The index up to which a majority has synced commit markers.
    pub fn vouched_by_majority(&self) -> u64 {
        let is_backed = |&index: &u64| {
            self.commit_markers().filter(|other| other.index >= index).count() >= self.config.roster.majority()
        };
        self.commit_markers().map(|point| point.index).filter(is_backed).max().unwrap_or(0)
    }

    /// The last position that any member is known to vouch for. The winner of a cold election has heard from all.
    pub fn vouched_by_any(&self) -> u64 {
        self.commit_markers().map(|point| point.position).max().unwrap_or(0)
    }

    /// Only in a term that is synced, so that no deposed leader can have a commit marker replaced by a lower one.
    pub(super) fn handle_call_to_vouch(&mut self, seat: Seat, point: Point, label: Label) {
        let is_due = self.leader() == Some(seat) && point.term == self.replica.term();
        if is_due && self.is_term_synced() {
            self.replica.writes.vouch(point, label);
        }
    }

    /// Those that are of this member's log.
    fn commit_markers(&self) -> impl Iterator<Item = Point> {
        let of_peers = self.peers.iter().filter_map(|peer| Some(peer.status?.vouched));
        let named = self.reign.as_ref().and_then(|reign| Some(reign.to_vouch?.0));
        let is_own = move |&point: &Point| self.replica.tail().holds(point) || named == Some(point);
        of_peers.chain([self.replica.writes.vouched()]).filter(is_own)
    }
}
