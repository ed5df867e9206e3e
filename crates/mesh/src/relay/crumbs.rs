//! The way back for notes.

use std::collections::{BTreeMap, VecDeque};

use scree_base::NodeId;

use crate::limits::CRUMBS_MAX;
use crate::wire::PacketId;

/// Who gave us each recent packet. Only a packet that an endpoint signed leaves a crumb, and each crumb pays for a few
/// notes, so control traffic is bounded by data traffic whatever neighbours send.
#[derive(Debug, Default)]
pub struct Crumbs {
    by_packet: BTreeMap<PacketId, Crumb>,
    oldest_first: VecDeque<PacketId>,
}

#[derive(Debug)]
struct Crumb {
    giver: NodeId,
    /// The neighbour that signed for the packet.
    taker: Option<NodeId>,
    note_bytes_left: u32,
    /// What others may spend. One that was offered the packet and kept silent knows its id too.
    spare_bytes_left: u32,
}

impl Crumbs {
    /// The first giver stands, so that the way back has no loops.
    pub fn insert(&mut self, packet: PacketId, giver: NodeId, note_bytes: u32) {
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
            Crumb { giver, taker: None, note_bytes_left: note_bytes, spare_bytes_left: note_bytes / 4 },
        );
        self.oldest_first.push_back(packet);
    }

    pub fn handle_passed(&mut self, packet: PacketId, taker: NodeId) {
        self.by_packet.entry(packet).and_modify(|crumb| crumb.taker = Some(taker));
    }

    /// Where a note of this size goes, if the packet can still pay for it. `from` is `None` for the relay's own.
    pub fn spend(&mut self, packet: PacketId, from: Option<NodeId>, note_bytes: usize) -> Option<NodeId> {
        let (crumb, note_bytes) = (self.by_packet.get_mut(&packet)?, note_bytes.try_into().ok()?);
        if from.is_some() && from != crumb.taker {
            crumb.spare_bytes_left = crumb.spare_bytes_left.checked_sub(note_bytes)?;
        }
        crumb.note_bytes_left = crumb.note_bytes_left.checked_sub(note_bytes)?;
        Some(crumb.giver)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_that_did_not_sign_cannot_use_up_the_budget() {
        let (packet, [giver, taker, other]) = (PacketId(1), [0, 1, 2].map(NodeId::relay));
        let mut crumbs = Crumbs::default();
        crumbs.insert(packet, giver, 1000);
        crumbs.handle_passed(packet, taker);
        let mut notes = |from| std::iter::from_fn(|| crumbs.spend(packet, Some(from), 50)).count();
        assert_eq!((notes(other), notes(taker)), (5, 15));
    }
}
