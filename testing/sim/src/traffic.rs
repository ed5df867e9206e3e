//! Counts of what crosses the links.

use std::iter::Sum;

/// What a node has written to its links.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub bytes: u64,
    pub payload_bytes: u64,
    pub frames: u64,
}

impl Sum for Traffic {
    fn sum<I: Iterator<Item = Traffic>>(nodes: I) -> Traffic {
        nodes.fold(Traffic::default(), |all, node| Traffic {
            bytes: all.bytes + node.bytes,
            payload_bytes: all.payload_bytes + node.payload_bytes,
            frames: all.frames + node.frames,
        })
    }
}
