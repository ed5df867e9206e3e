//! What each step costs on the host of the benchmarks. They are CPU times of the lab's processes, taken section by
//! section with cold caches, and include the lab's own work. `journal/truthful-simulator.md` has the method.
//!
//! The simulator counts the steps by itself. Measure a price anew when its step becomes cheaper.

use std::time::Duration;

use super::meter::Price;
use super::meter::Work::{Handshakes, Mesh, Signatures, Sockets, Stream, Transports, Tunnels, Waking};

/// Until a sleeping thread runs, if a core is free.
pub const WAKE_LATENCY: Duration = Duration::from_micros(80);
pub const TURN: Price = Price(Waking, 30e3);

pub const SIGN: Price = Price(Signatures, 26e3);
pub const VERIFY: Price = Price(Signatures, 51e3);

// At each end. The first two are for each attempt, with all of its handshake.
pub const TCP_SOCKET: Price = Price(Handshakes, 420e3);
pub const QUIC_SESSION: Price = Price(Handshakes, 1000e3);
pub const CONNECTION: Price = Price(Handshakes, 100e3);

pub const TCP_WRITE: Price = Price(Sockets, 21e3);
pub const TCP_WRITE_BYTE: Price = Price(Sockets, 0.4);
/// For all reads of one socket in a turn.
pub const TCP_READ: Price = Price(Sockets, 15e3);
pub const TCP_READ_BYTE: Price = Price(Sockets, 0.23);
// For a batch, and for each of its datagrams.
pub const UDP_SEND: Price = Price(Sockets, 15e3);
pub const UDP_SEND_DATAGRAM: Price = Price(Sockets, 440.0);
pub const UDP_RECEIVE: Price = Price(Sockets, 20e3);
pub const UDP_RECEIVE_DATAGRAM: Price = Price(Sockets, 640.0);
// In place of those, where the kernel has no segmentation offload.
pub const UDP_SEND_LONE_DATAGRAM: Price = Price(Sockets, 1.4e3);
pub const UDP_RECEIVE_LONE_DATAGRAM: Price = Price(Sockets, 4.4e3);

// For writing, and again for reading, as are the frames and bytes below.
pub const TLS_CALL: Price = Price(Transports, 25e3);
pub const TLS_BYTE: Price = Price(Transports, 0.35);
pub const QUIC_BATCH: Price = Price(Transports, 28e3);
pub const QUIC_BYTE: Price = Price(Transports, 0.35);

pub const RELAY_FRAME: Price = Price(Mesh, 2e3);
pub const RELAY_BYTE: Price = Price(Mesh, 0.17);
pub const MESH_ENDPOINT_FRAME: Price = Price(Mesh, 11e3);
pub const MESH_ENDPOINT_BYTE: Price = Price(Mesh, 0.5);
pub const HAND_OVER: Price = Price(Mesh, 50e3);
/// The router's work for each copy of a packet, among 600 relays.
pub const PLAN: Price = Price(Mesh, 130e3);

pub const SYNC: Price = Price(Stream, 100e3);
pub const LOG_BYTE: Price = Price(Stream, 0.8);

// On the way out of a machine, and again on the way in.
pub const TUNNEL_BATCH: Price = Price(Tunnels, 26e3);
pub const TUNNEL_PACKET: Price = Price(Tunnels, 1.6e3);
pub const TUNNEL_BYTE: Price = Price(Tunnels, 2.0);
