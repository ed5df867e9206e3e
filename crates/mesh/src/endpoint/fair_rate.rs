//! Whether the bulk that the pacer holds back is owed a better rate, and so is a backlog for the arbiter.
//!
//! Corrupt relays can pose as a narrow path, so waits alone never excuse a low rate. But the promise is a third of a path's
//! capacity, and every path crosses both ends' lines. Once the site has that much, no other layer has anything to prove.

use std::time::Duration;

use scree_base::{Charter, Instant, NodeId};

use crate::router::LineState;
use crate::router::tuning::{ROUND_PINGS, SPARE_SHARE};
use crate::scheduled::tuning::AMPLE_RATE;

const LOOK: Duration = Duration::from_secs(1);
const LINE_SHARE_OWED: f64 = 1.0 / 3.0;

#[derive(Debug, Default)]
pub struct FairRate {
    /// From the far end's latest acknowledgement.
    pub far_line: LineState,
    looked_at: Instant,
    delivered_bytes: u64,
    is_met: bool,
}

impl FairRate {
    /// `delivered_bytes` counts from the endpoint's start, and `line` is this end's.
    pub fn poll_met(&mut self, now: Instant, delivered_bytes: u64, line: LineState, charter: &Charter) -> bool {
        if now - self.looked_at >= LOOK {
            let bytes = delivered_bytes - std::mem::replace(&mut self.delivered_bytes, delivered_bytes);
            let rate = bytes as f64 / (now - std::mem::replace(&mut self.looked_at, now)).as_secs_f64();
            let ends = [Some(charter.node.end()), charter.node.far_end()].into_iter().flatten();
            let fills = |(end, line)| rate >= LINE_SHARE_OWED * width(line) && pings_all_neighbours(charter, end);
            self.is_met = rate >= AMPLE_RATE || ends.zip([line, self.far_line]).any(fills);
        }
        self.is_met
    }
}

/// In bytes a second. It is huge unless the line has lately been full.
fn width(line: LineState) -> f64 {
    f64::from(line.spare_rate) / SPARE_SHARE * 1e3
}

/// Then an honest one is among those that showed the line's queue.
fn pings_all_neighbours(charter: &Charter, end: NodeId) -> bool {
    let links = charter.topology.iter().flat_map(|topology| &topology.links);
    links.filter(|&&(one, other)| one == end || other == end).count() <= *ROUND_PINGS.end()
}
