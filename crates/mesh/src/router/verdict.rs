//! What the router is told of a packet.

use crate::wire::Hop;

/// A report, as far as its MACs hold.
#[derive(Clone, Debug)]
pub struct Feedback {
    pub verdict: Verdict,
    /// From the origin on.
    pub hops: Vec<Hop>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// The far end kept the acknowledgement for this long.
    Delivered {
        held: f64,
    },
    /// On the last hop, whose round trip is said to be this. It is infinite if the link is down.
    Timeout {
        rtt: f64,
        /// The downstream node is said to have signed for the packet.
        is_taken: bool,
    },
    Stalled {
        is_stuck: bool,
    },
}

impl Verdict {
    /// For a report that is cut short, altered or no path. It counts against the link where it breaks.
    pub const BROKEN: Verdict = Verdict::Timeout { rtt: 0.0, is_taken: true };
}
