//! Gets TCP past a path that drops large packets without a word, such as a tunnel whose ICMP is filtered.
//!
//! There a handshake succeeds, and the first full segment is repeated for ever. Linux can probe for this, but only if
//! it is switched on for the whole host. So when a connection is given up in that state, the next asks for smaller
//! segments, which binds both of its ends. An outage can look the same, and so the smaller size is never remembered
//! beyond one connection.

use std::collections::BTreeMap;

use scree_base::NodeId;

/// What fits the 1,280 bytes that every IPv6 path carries, and nearly every other.
const SMALL_SEGMENT_BYTES: u32 = 1220;
/// What fits the 576 bytes that every IPv4 host takes. It costs a tenth of a link, so it waits for more evidence.
const TINY_SEGMENT_BYTES: u32 = 536;
const STALLS_BEFORE_TINY: u32 = 3;
/// A direction that has carried this much has probably carried a full segment. If not, the next connection shows it.
const PROOF_BYTES: u64 = 64 << 10;

/// For each neighbour, how many dialled connections in a row have stalled as they would at a black hole.
#[derive(Default)]
pub(crate) struct BlackHoles(BTreeMap<NodeId, u32>);

/// How far a connection got.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    pub acknowledged_bytes: u64,
    /// Sent, and not acknowledged.
    pub in_flight_bytes: u64,
    /// The oldest of those have timed out.
    pub is_retransmitting: bool,
    pub received_bytes: u64,
    /// A segment has arrived ahead of a missing one.
    pub has_seen_gap: bool,
}

impl BlackHoles {
    /// For the next dial. `None` leaves it to the kernel.
    pub fn segment_bytes_max(&self, peer: NodeId) -> Option<u32> {
        self.0.get(&peer).map(|&stalls| segment_bytes_after(stalls))
    }

    /// A dialled connection has been given up.
    pub fn handle_reset(&mut self, peer: NodeId, progress: Progress) {
        let stalls = self.0.remove(&peer).unwrap_or(0).saturating_add(1);
        let is_suspect = if progress.is_retransmitting {
            progress.acknowledged_bytes < PROOF_BYTES && progress.in_flight_bytes > segment_bytes_after(stalls).into()
        } else {
            progress.received_bytes < PROOF_BYTES && progress.has_seen_gap
        };
        if is_suspect {
            tracing::debug!("large packets may not cross the link to {peer}, so smaller ones are tried");
            self.0.insert(peer, stalls);
        }
    }

    /// A dialled connection, or a spare attempt at one, has ended otherwise.
    pub fn handle_close(&mut self, peer: NodeId, progress: Progress) {
        if progress.acknowledged_bytes >= PROOF_BYTES {
            self.0.remove(&peer);
        }
    }
}

fn segment_bytes_after(stalls: u32) -> u32 {
    if stalls < STALLS_BEFORE_TINY { SMALL_SEGMENT_BYTES } else { TINY_SEGMENT_BYTES }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId::SENDER;

    fn stall(acknowledged_bytes: u64, in_flight_bytes: u64) -> Progress {
        Progress { acknowledged_bytes, in_flight_bytes, is_retransmitting: true, ..Progress::default() }
    }

    fn sizes_after<const N: usize>(resets: [Progress; N]) -> [Option<u32>; N] {
        let mut holes = BlackHoles::default();
        resets.map(|progress| {
            holes.handle_reset(PEER, progress);
            holes.handle_close(PEER, Progress::default());
            holes.segment_bytes_max(PEER)
        })
    }

    #[test]
    fn segments_shrink_while_none_gets_through_and_grow_again_once_some_have() {
        let (hole, outage) = (stall(700, 14_000), stall(1 << 20, 14_000));
        assert_eq!(sizes_after([hole, hole, hole, outage]), [Some(1220), Some(1220), Some(536), None]);
    }

    #[test]
    fn lost_pings_and_a_silent_neighbour_change_nothing() {
        assert_eq!(sizes_after([stall(700, 200), Progress::default()]), [None; 2]);
    }

    #[test]
    fn a_hole_on_the_way_back_counts_too() {
        assert_eq!(sizes_after([Progress { has_seen_gap: true, ..Progress::default() }]), [Some(1220)]);
    }
}
