//! Where some of the newest records begin, so that a cursor need not scan a segment from its start.
//!
//! After a failover each reader, and each producer that repeats a message, needs the log's last few records at once.

use std::collections::VecDeque;

use crate::segment::SegmentId;

const GAP_BYTES: u64 = 256 << 10;
/// They cover the last 256 MiB that this start has written, or more. Anything else is found by a scan.
const SIGNPOSTS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Signposts(VecDeque<Signpost>);

struct Signpost {
    segment: SegmentId,
    /// All of the segment's records before the offset end before this.
    position: u64,
    offset: u64,
}

impl Signposts {
    /// A commit that begins with `position` has been synced, and lies between these offsets.
    pub fn note_commit(&mut self, segment: SegmentId, position: u64, [offset, end]: [u64; 2]) {
        if offset / GAP_BYTES < end / GAP_BYTES {
            self.0.drain(..usize::from(self.0.len() == SIGNPOSTS_MAX));
            self.0.push_back(Signpost { segment, position, offset });
        }
    }

    /// The start of an entry, from which a scan finds the record with `position`.
    pub fn offset_before(&self, segment: SegmentId, position: u64) -> u64 {
        self.0.iter().rfind(|it| it.segment == segment && it.position <= position).map_or(0, |it| it.offset)
    }
}
