//! Who is cut off when neighbours together make a node hold too much.
//!
//! It is not the one that has most, which is usually the honest link with the stream on it: twenty hoarders could each
//! stay just below that. It is the one whose bytes stay longest, so a hoard must turn over faster than the stream.

use std::time::Instant;

use scree_base::NodeId;
use scree_mesh::limits::BUFFER_BYTES_MAX;

use crate::peers::{CONNECTIONS_MAX, RELAY_CONNECTIONS_MAX};
use crate::rate::Fading;

/// Most of it is usually the relay's own buffer, whose bytes the connections share. It does not grow with that buffer:
/// a packet on a connection that is cut stays there, and is offered again.
const RELAY_HELD_BYTES_MAX: usize = BUFFER_BYTES_MAX;
const ENDPOINT_HELD_BYTES_MAX: usize = 64 << 20;
/// Several round trips of a long link.
const TURNOVER_HALF_LIFE_MS: u64 = 250;
/// The shares of all connections together come to this part of a bound, so that they leave the stream the rest.
pub(crate) const SHARES_ONE_IN: usize = 4;

/// On all of a node's connections over one protocol.
pub(crate) fn held_bytes_max(node: NodeId) -> usize {
    if node.is_relay() { RELAY_HELD_BYTES_MAX } else { ENDPOINT_HELD_BYTES_MAX }
}

/// The bytes that have lately passed through one connection.
#[derive(Default)]
pub(crate) struct Turnover(Fading<TURNOVER_HALF_LIFE_MS>);

impl Turnover {
    pub fn add(&mut self, now: Instant, bytes: usize) {
        self.0.add(now, bytes as f64);
    }

    /// The greatest makes way. Those that keep to an equal share of what `node` may hold come last.
    pub fn staleness(&self, now: Instant, node: NodeId, held_bytes: usize) -> impl Ord + use<> {
        let connections_max = if node.is_relay() { RELAY_CONNECTIONS_MAX } else { CONNECTIONS_MAX };
        let is_over_share = held_bytes > held_bytes_max(node) / SHARES_ONE_IN / connections_max;
        // The bits of a float that is not negative sort as the float does.
        (is_over_share, (held_bytes as f64 / (1.0 + self.0.get(now))).to_bits())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each neighbour has three connections.
    #[test]
    fn hoarders_that_leave_the_stream_too_little_are_over_their_share() {
        let (now, relay, mut stream) = (Instant::now(), NodeId::relay(0), Turnover::default());
        let stream_bytes = scree_mesh::limits::LINK_BUFFER_BYTES_MAX;
        let hoard_bytes = (held_bytes_max(relay) - stream_bytes) / RELAY_CONNECTIONS_MAX;
        stream.add(now, stream_bytes);
        assert!(Turnover::default().staleness(now, relay, hoard_bytes) > stream.staleness(now, relay, stream_bytes));
    }

    /// Over QUIC what a neighbour sends counts as turnover, and the transport cannot tell junk from the stream.
    #[test]
    #[should_panic(expected = "the honest link makes way")]
    fn junk_that_turns_over_faster_than_a_long_link_does_not_have_it_cut_off() {
        let (now, relay, [mut stream, mut junk]) = (Instant::now(), NodeId::relay(0), <[Turnover; 2]>::default());
        let (stream_bytes, junk_bytes) = (5 << 20, 2 << 20);
        stream.add(now, stream_bytes);
        junk.add(now, 2 * junk_bytes);
        let is_spared = stream.staleness(now, relay, stream_bytes) < junk.staleness(now, relay, junk_bytes);
        assert!(is_spared, "the honest link makes way");
    }
}
