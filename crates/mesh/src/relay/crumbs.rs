//! The way back for notes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use scree_base::{Instant, NodeId};

use crate::Connection;
use crate::limits::{CONTROL_BYTES_PER_S_MAX, CRUMBS_MAX};
use crate::slide::RateCap;
use crate::wire::PacketId;

/// A neighbour could save up the budgets of thousands of packets, and then fill the way back so that fresh notes are
/// lost. So its notes about packets older than this get only a share of that way.
const FRESH_TIME: Duration = Duration::from_millis(500);
const LATE_BYTES_PER_S_MAX: f64 = CONTROL_BYTES_PER_S_MAX / 4.0;

/// On which call each recent packet came. Only a packet that an endpoint signed leaves a crumb, and each crumb pays for a few
/// notes, so control traffic is bounded by data traffic whatever neighbours send.
#[derive(Debug)]
pub struct Crumbs {
    by_packet: BTreeMap<PacketId, Crumb>,
    oldest_first: VecDeque<PacketId>,
    late: RateCap,
}

#[derive(Debug)]
struct Crumb {
    giver: Connection,
    taken_at: Instant,
    /// The neighbour that signed for the packet.
    taker: Option<NodeId>,
    note_bytes_left: u32,
    /// What others may spend. One that was offered the packet and kept silent knows its id too.
    spare_bytes_left: u32,
}

impl Default for Crumbs {
    fn default() -> Crumbs {
        Crumbs { by_packet: BTreeMap::new(), oldest_first: VecDeque::new(), late: RateCap::new(LATE_BYTES_PER_S_MAX) }
    }
}

impl Crumbs {
    /// The first giver stands, so that the way back has no loops.
    pub fn insert(&mut self, now: Instant, packet: PacketId, giver: Connection, note_bytes: u32) {
        if self.by_packet.contains_key(&packet) {
            return;
        }
        if self.oldest_first.len() == CRUMBS_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.by_packet.remove(&oldest);
        }
        self.by_packet.insert(
            packet,
            Crumb { giver, taken_at: now, taker: None, note_bytes_left: note_bytes, spare_bytes_left: note_bytes / 4 },
        );
        self.oldest_first.push_back(packet);
    }

    pub fn handle_passed(&mut self, packet: PacketId, taker: NodeId) {
        self.by_packet.entry(packet).and_modify(|crumb| crumb.taker = Some(taker));
    }

    /// Where a note of this size goes, if the packet can still pay for it. `from` is `None` for the relay's own.
    pub fn spend(
        &mut self,
        now: Instant,
        packet: PacketId,
        from: Option<NodeId>,
        note_bytes: u32,
    ) -> Option<Connection> {
        let crumb = self.by_packet.get_mut(&packet)?;
        if from.is_some() && from != crumb.taker {
            crumb.spare_bytes_left = crumb.spare_bytes_left.checked_sub(note_bytes)?;
        }
        crumb.note_bytes_left = crumb.note_bytes_left.checked_sub(note_bytes)?;
        let is_late = from.is_some() && now - crumb.taken_at > FRESH_TIME;
        (!is_late || self.late.allow(now, note_bytes as usize)).then_some(crumb.giver)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_that_did_not_sign_cannot_use_up_the_budget() {
        let (packet, [giver, taker, other]) = (PacketId(1), [0, 1, 2].map(NodeId::relay));
        let mut crumbs = Crumbs::default();
        crumbs.insert(Instant::START, packet, *Connection::calls(giver).start(), 1000);
        crumbs.handle_passed(packet, taker);
        let mut notes = |from| std::iter::from_fn(|| crumbs.spend(Instant::START, packet, Some(from), 50)).count();
        assert_eq!((notes(other), notes(taker)), (5, 15));
    }
}
