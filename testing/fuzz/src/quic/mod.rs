//! What arrives on the UDP socket, before anybody has proved who they are.

pub mod calls;
pub mod parity;

use std::net::{Ipv4Addr, SocketAddr};

/// The groups that may be open, and the handshakes that one neighbour may have under way.
pub const HEAP_BYTES_MAX: usize = 3 << 20;

fn address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}
