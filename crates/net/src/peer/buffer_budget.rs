//! Who is cut off when neighbours together make a node hold too much.
//!
//! It is not the one that has most, which is usually the honest link with the stream on it: twenty hoarders could each
//! stay just below that. It is the one whose bytes stay longest, so a hoard must turn over faster than the stream.
//!
//! Connections that have been kept have a bound for each direction, and strangers one of their own on each transport.

use std::time::Instant;

use scree_base::{Meter, NodeId};
use scree_mesh::limits::{BUFFER_BYTES_MAX, BUFFER_STRETCH_MAX, CONNECTION_BYTES_MAX};

use crate::peer::peers::{CONNECTIONS_MAX, RELAY_CONNECTIONS_MAX};

const RELAY_STRANGERS_BYTES_MAX: usize = 6 << 20;
const ENDPOINT_STRANGERS_BYTES_MAX: usize = 64 << 20;
/// In the send buffers of TCP, each of which Linux lets grow to 4 MiB by default. They grow with a connection's window.
const RELAY_KERNEL_BYTES_MAX: usize = 32 << 20;
const ENDPOINT_KERNEL_BYTES_MAX: usize = 256 << 20;
/// Kept connections may hold this many times what the machine has unconfirmed on one. Most of it is the machine's own.
const RELAY_SENDING_WINDOWS: usize = 2;
const ENDPOINT_WINDOWS: usize = 8;
/// A half-life of several round trips of a long link.
const TURNOVER_MEMORY_S: f64 = 0.25 / std::f64::consts::LN_2;
/// Or a few answers behind a gap, which bring no turnover, would be staler than any hoard with a trickle.
const TURNOVER_BYTES_MIN: f64 = 4096.0;
/// The shares of all connections together come to this part of a bound, so that they leave the stream the rest.
pub(crate) const SHARES_ONE_IN: usize = 4;

const _: () = assert!(BUFFER_STRETCH_MAX as usize * BUFFER_BYTES_MAX < RELAY_SENDING_WINDOWS * CONNECTION_BYTES_MAX);

/// On all of a node's connections over one protocol that have never been kept.
pub(crate) fn strangers_bytes_max(node: NodeId) -> usize {
    if node.is_relay() { RELAY_STRANGERS_BYTES_MAX } else { ENDPOINT_STRANGERS_BYTES_MAX }
}

pub(crate) fn kernel_bytes_max(node: NodeId, connection_bytes: usize) -> usize {
    let usual_bytes = if node.is_relay() { RELAY_KERNEL_BYTES_MAX } else { ENDPOINT_KERNEL_BYTES_MAX };
    (usual_bytes as f64 * (connection_bytes as f64 / CONNECTION_BYTES_MAX as f64).max(1.0)) as usize
}

/// On all connections that have been kept, over both protocols.
#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    sending_bytes: usize,
    /// Of what waits behind gaps, or for the rest of its frame. An honest neighbour can have its whole window there.
    pub receiving_bytes: usize,
    both_bytes: usize,
}

#[derive(Clone, Copy)]
pub(crate) enum Way {
    Sending,
    Receiving,
}

/// The bytes that have lately passed through one connection, one way. What comes in counts once the machine takes it.
#[derive(Default)]
pub(crate) struct Turnover(Meter<Instant>);

/// The greatest makes way. Those that keep to an equal share of what strangers may hold come last.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Staleness {
    is_over_share: bool,
    /// The bits of a float that is not negative sort as the float does.
    age: u64,
}

impl Bounds {
    pub fn new(node: NodeId, connection_bytes: usize) -> Bounds {
        if node.is_relay() {
            Bounds {
                sending_bytes: RELAY_SENDING_WINDOWS * connection_bytes,
                receiving_bytes: connection_bytes / 4 * 5,
                both_bytes: connection_bytes / 4 * 11,
            }
        } else {
            let bytes = ENDPOINT_WINDOWS * connection_bytes;
            Bounds { sending_bytes: bytes, receiving_bytes: bytes, both_bytes: 2 * bytes }
        }
    }

    /// So much fits, whichever way it is held.
    pub fn least_bytes(&self) -> usize {
        self.receiving_bytes.min(self.sending_bytes(self.receiving_bytes))
    }

    /// While so much waits behind gaps. A relay has no room for the most of both.
    pub fn sending_bytes(&self, receiving_bytes: usize) -> usize {
        self.sending_bytes.min(self.both_bytes.saturating_sub(receiving_bytes))
    }
}

impl Turnover {
    pub fn add(&mut self, now: Instant, bytes: usize) {
        self.0.add(now, TURNOVER_MEMORY_S, bytes as f64);
    }

    pub fn staleness(&self, now: Instant, node: NodeId, held_bytes: usize) -> Staleness {
        let connections_max = if node.is_relay() { RELAY_CONNECTIONS_MAX } else { CONNECTIONS_MAX };
        let is_over_share = held_bytes > strangers_bytes_max(node) / SHARES_ONE_IN / connections_max;
        Staleness {
            is_over_share,
            age: (held_bytes as f64 / (TURNOVER_BYTES_MIN + self.0.get(now, TURNOVER_MEMORY_S))).to_bits(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rest is for the program, its connections and the allocator's slack.
    #[test]
    fn a_relays_bounds_leave_an_eighth_of_its_128_mb_and_room_for_all_that_the_fast_router_holds() {
        let (relay, fast_bytes) = (NodeId::relay(0), BUFFER_STRETCH_MAX as usize * BUFFER_BYTES_MAX);
        let bounds = Bounds::new(relay, CONNECTION_BYTES_MAX);
        let sending_bytes = bounds.sending_bytes(bounds.receiving_bytes);
        let transport_bytes =
            sending_bytes + bounds.receiving_bytes + strangers_bytes_max(relay) + crate::quic::parity::PARITY_BYTES_MAX;
        let all_bytes = scree_mesh::scheduled::tuning::HELD_BYTES_MAX + fast_bytes + transport_bytes;
        assert!(all_bytes <= 128_000_000 / 8 * 7 && sending_bytes >= fast_bytes, "{all_bytes}");
    }

    /// Each neighbour has three connections.
    #[test]
    fn hoarders_that_leave_the_stream_too_little_are_over_their_share() {
        let (now, relay, mut stream) = (Instant::now(), NodeId::relay(0), Turnover::default());
        let stream_bytes = scree_mesh::limits::LINK_BUFFER_BYTES_MAX;
        let hoard_bytes = (strangers_bytes_max(relay) - stream_bytes) / RELAY_CONNECTIONS_MAX;
        stream.add(now, stream_bytes);
        assert!(Turnover::default().staleness(now, relay, hoard_bytes) > stream.staleness(now, relay, stream_bytes));
    }
}
