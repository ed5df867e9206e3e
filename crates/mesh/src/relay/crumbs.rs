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
    note_bytes_left: u32,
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
        self.by_packet.insert(packet, Crumb { giver, note_bytes_left: note_bytes });
        self.oldest_first.push_back(packet);
    }

    /// Where a note of this size goes, if the packet can still pay for it.
    pub fn spend(&mut self, packet: PacketId, note_bytes: usize) -> Option<NodeId> {
        let crumb = self.by_packet.get_mut(&packet)?;
        crumb.note_bytes_left = crumb.note_bytes_left.checked_sub(note_bytes.try_into().ok()?)?;
        Some(crumb.giver)
    }
}
