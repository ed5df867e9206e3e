//! Gets TCP past a path that drops large packets without a word, such as a tunnel whose ICMP is filtered.
//!
//! There a handshake succeeds, and the first full segment is repeated for ever. Linux can probe for this, but only if
//! it is switched on for the whole host. So when a connection is given up in that state, the next asks for smaller
//! segments, which binds both of its ends. An outage can look the same, and so the smaller size is forgotten as soon
//! as one connection has carried data with it. A link keeps it instead, until [larger ones have crossed](super::regrowth).

use std::collections::BTreeMap;
use std::fmt::Display;

/// From the least that Linux takes to what fits the 1,280 bytes that every IPv6 path carries, and nearly every other.
const SEGMENT_BYTES: [u32; 5] = [88, 134, 268, TINY_SEGMENT_BYTES, 1220];
/// What fits the 576 bytes that every IPv4 host takes. It costs a tenth of a link.
const TINY_SEGMENT_BYTES: u32 = 536;
/// Smaller ones cost far more. Each of those steps takes so many connections in a row that stall at their very start.
const STILLBORN_PER_STEP: u32 = 3;
const START_BYTES: u64 = 4 << 10;
/// A direction that has carried this much has probably carried a full segment. If not, the next connection shows it.
const PROOF_BYTES: u64 = 64 << 10;

/// For each neighbour whose dialled connections have stalled as they would at a black hole, since one last carried data.
pub struct BlackHoles<P>(BTreeMap<P, Stalls>);

struct Stalls {
    segment: Segment,
    /// In a row, with segments of that size.
    stillborn: u32,
}

/// One of the sizes that are tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Segment(usize);

/// How far a connection got.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub acknowledged_bytes: u64,
    /// Sent, and not acknowledged.
    pub in_flight_bytes: u64,
    pub unsent_bytes: u64,
    pub resent_bytes: u64,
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
        self.segment(&peer).bytes_max()
    }

    pub(super) fn segment(&self, peer: &P) -> Segment {
        self.0.get(peer).map_or(Segment::FULL, |stalls| stalls.segment)
    }

    pub(super) fn set(&mut self, peer: P, segment: Segment) {
        if segment != self.segment(&peer) {
            self.0.insert(peer, Stalls { segment, stillborn: 0 });
        }
    }

    /// A dialled connection, or a spare attempt at one, has ended. Either end may have given it up, and often does so
    /// before the kernel's timer has run out.
    pub fn handle_end(&mut self, peer: P, progress: Progress) {
        if progress.acknowledged_bytes >= PROOF_BYTES {
            self.0.remove(&peer);
        }
        // Anything shorter would go out just the same after the next step down.
        let short_bytes = match self.segment(&peer).bytes_max() {
            Some(bytes @ ..=TINY_SEGMENT_BYTES) => bytes / 2,
            _ => TINY_SEGMENT_BYTES,
        };
        let is_stuck = progress.acknowledged_bytes < PROOF_BYTES && progress.in_flight_bytes > short_bytes.into();
        let has_started = progress.acknowledged_bytes + progress.received_bytes >= START_BYTES;
        if is_stuck || progress.received_bytes < PROOF_BYTES && progress.has_seen_gap {
            tracing::debug!("large packets may not cross the link to {peer}, so smaller ones are tried");
            self.0.entry(peer).or_insert(Stalls { segment: Segment::FULL, stillborn: 0 }).add(has_started);
        } else if has_started {
            self.0.entry(peer).and_modify(|stalls| stalls.stillborn = 0);
        }
    }
}

impl Stalls {
    fn add(&mut self, has_started: bool) {
        let is_tiny = self.segment.bytes_max().is_some_and(|bytes| bytes <= TINY_SEGMENT_BYTES);
        self.stillborn = if has_started { 0 } else { self.stillborn + 1 };
        if !is_tiny || self.stillborn == STILLBORN_PER_STEP {
            *self = Stalls { segment: self.segment.smaller(1), stillborn: 0 };
        }
    }
}

impl Segment {
    /// The kernel's choice.
    pub const FULL: Segment = Segment(SEGMENT_BYTES.len());

    pub fn bytes_max(self) -> Option<u32> {
        SEGMENT_BYTES.get(self.0).copied()
    }

    pub fn smaller(self, steps: usize) -> Segment {
        Segment(self.0.saturating_sub(steps))
    }

    pub fn larger(self) -> Option<Segment> {
        (self < Segment::FULL).then_some(Segment(self.0 + 1))
    }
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
    fn segments_shrink_as_far_as_they_can_while_connections_stall_at_their_start() {
        let sizes = sizes_after([stall(300, 1400); 99]);
        assert_eq!([1, 3, 4, 7, 10, 98].map(|index| sizes[index].unwrap()), [536, 536, 268, 134, 88, 88]);
    }

    #[test]
    fn outages_of_a_link_that_carries_little_leave_segments_that_every_host_takes() {
        let sizes = sizes_after::<99>(std::array::from_fn(|index| stall([300, 300, 9000][index % 3], 1400)));
        assert_eq!(sizes[98], Some(536));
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
