//! Gets TCP past a path that drops large packets without a word, such as a tunnel whose ICMP is filtered.
//!
//! There a handshake succeeds, and the first full segment is repeated for ever. Linux can probe for this, but only if
//! it is switched on for the whole host. So when a connection is given up in that state, the next asks for smaller
//! segments, which binds both of its ends. An outage can look the same, and so the smaller size is forgotten as soon
//! as one connection has carried data with it.

use std::collections::BTreeMap;
use std::fmt::Display;

/// What fits the 1,280 bytes that every IPv6 path carries, and nearly every other.
const SMALL_SEGMENT_BYTES: u32 = 1220;
/// What fits the 576 bytes that every IPv4 host takes. It costs a tenth of a link, so it waits for more evidence.
const TINY_SEGMENT_BYTES: u32 = 536;
const STALLS_BEFORE_TINY: u32 = 2;
/// A direction that has carried this much has probably carried a full segment. If not, the next connection shows it.
const PROOF_BYTES: u64 = 64 << 10;

/// For each neighbour, how many dialled connections have stalled as they would at a black hole, since one last carried data.
pub struct BlackHoles<P>(BTreeMap<P, u32>);

/// How far a connection got.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub acknowledged_bytes: u64,
    /// Sent, and not acknowledged.
    pub in_flight_bytes: u64,
    pub received_bytes: u64,
    /// A segment has arrived ahead of a missing one.
    pub has_seen_gap: bool,
}

impl<P> Default for BlackHoles<P> {
    fn default() -> BlackHoles<P> {
        BlackHoles(BTreeMap::new())
    }
}

impl<P: Ord + Display> BlackHoles<P> {
    /// For the next dial. `None` leaves it to the kernel.
    pub fn segment_bytes_max(&self, peer: P) -> Option<u32> {
        self.0.get(&peer).map(|&stalls| segment_bytes_after(stalls))
    }

    /// A dialled connection, or a spare attempt at one, has ended. Either end may have given it up, and often does so
    /// before the kernel's timer has run out.
    pub fn handle_end(&mut self, peer: P, progress: Progress) {
        if progress.acknowledged_bytes >= PROOF_BYTES {
            self.0.remove(&peer);
        }
        let is_stuck =
            progress.acknowledged_bytes < PROOF_BYTES && progress.in_flight_bytes > TINY_SEGMENT_BYTES.into();
        if is_stuck || progress.received_bytes < PROOF_BYTES && progress.has_seen_gap {
            tracing::debug!("large packets may not cross the link to {peer}, so smaller ones are tried");
            self.0.entry(peer).and_modify(|stalls| *stalls = stalls.saturating_add(1)).or_insert(1);
        }
    }
}

fn segment_bytes_after(stalls: u32) -> u32 {
    if stalls < STALLS_BEFORE_TINY { SMALL_SEGMENT_BYTES } else { TINY_SEGMENT_BYTES }
}

#[cfg(test)]
mod tests {
    use scree_base::NodeId;

    use super::*;

    const PEER: NodeId = NodeId::SENDER;

    fn stall(acknowledged_bytes: u64, in_flight_bytes: u64) -> Progress {
        Progress { acknowledged_bytes, in_flight_bytes, ..Progress::default() }
    }

    fn sizes_after<const N: usize>(resets: [Progress; N]) -> [Option<u32>; N] {
        let mut holes = BlackHoles::default();
        resets.map(|progress| {
            holes.handle_end(PEER, progress);
            holes.handle_end(PEER, Progress::default());
            holes.segment_bytes_max(PEER)
        })
    }

    #[test]
    fn segments_shrink_while_none_gets_through_and_grow_again_once_some_have() {
        let (hole, outage) = (stall(700, 14_000), stall(1 << 20, 14_000));
        assert_eq!(sizes_after([hole, stall(700, 200), hole, outage]), [Some(1220), Some(1220), Some(536), None]);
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
