//! Who is cut off when neighbours together make a node hold too much.
//!
//! It is not the one that has most, which is usually the honest link with the stream on it: twenty hoarders could each
//! stay just below that. It is the one whose bytes stay longest, so a hoard must turn over faster than the stream.

use std::time::{Duration, Instant};

use scree_base::NodeId;
use scree_mesh::limits::BUFFER_BYTES_MAX;

use crate::peers::neighbours_max;

/// Most of it is usually the relay's own buffer, whose bytes the connections share. It does not grow with that buffer:
/// a packet on a connection that is cut stays there, and is offered again.
const RELAY_HELD_BYTES_MAX: usize = BUFFER_BYTES_MAX;
const ENDPOINT_HELD_BYTES_MAX: usize = 64 << 20;
/// Several round trips of a long link.
const TURNOVER_HALF_LIFE: Duration = Duration::from_millis(250);

/// On all of a node's connections over one protocol.
pub(crate) fn held_bytes_max(node: NodeId) -> usize {
    if node.is_relay() { RELAY_HELD_BYTES_MAX } else { ENDPOINT_HELD_BYTES_MAX }
}

/// The bytes that have lately passed through one connection.
#[derive(Default)]
pub(crate) struct Turnover {
    bytes: f64,
    at: Option<Instant>,
}

impl Turnover {
    pub fn add(&mut self, now: Instant, bytes: usize) {
        *self = Turnover { bytes: self.get(now) + bytes as f64, at: Some(now) };
    }

    /// The greatest makes way. Those that keep to an equal share of what `node` may hold come last.
    pub fn staleness(&self, now: Instant, node: NodeId, held_bytes: usize) -> impl Ord + use<> {
        let is_over_share = held_bytes > held_bytes_max(node) / neighbours_max(node);
        // The bits of a float that is not negative sort as the float does.
        (is_over_share, (held_bytes as f64 / (1.0 + self.get(now))).to_bits())
    }

    fn get(&self, now: Instant) -> f64 {
        self.at.map_or(0.0, |at| self.bytes * (-(now - at).div_duration_f64(TURNOVER_HALF_LIFE)).exp2())
    }
}
