//! What each step costs.

use std::time::Duration;

use super::meter::Price;
use super::meter::Work::*;

pub const WAKE_LATENCY: Duration = Duration::from_micros(80);
pub const TURN: Price = Price(Waking, 15e3);
pub const SIGN: Price = Price(Signatures, 25e3);
pub const VERIFY: Price = Price(Signatures, 60e3);
pub const TCP_SOCKET: Price = Price(Handshakes, 400e3);
pub const HANDSHAKE: Price = Price(Handshakes, 400e3);
pub const TCP_WRITE: Price = Price(Sockets, 15e3);
pub const TCP_WRITE_BYTE: Price = Price(Sockets, 0.3);
pub const TCP_READ: Price = Price(Sockets, 10e3);
pub const TCP_READ_BYTE: Price = Price(Sockets, 0.3);
pub const UDP_SEND: Price = Price(Sockets, 15e3);
pub const UDP_SEND_DATAGRAM: Price = Price(Sockets, 300.0);
pub const UDP_RECEIVE: Price = Price(Sockets, 5e3);
pub const UDP_RECEIVE_DATAGRAM: Price = Price(Sockets, 300.0);
pub const TLS_CALL: Price = Price(Transports, 3e3);
pub const TLS_BYTE: Price = Price(Transports, 0.4);
pub const QUIC_BATCH: Price = Price(Transports, 5e3);
pub const QUIC_BYTE: Price = Price(Transports, 0.4);
pub const RELAY_FRAME: Price = Price(Mesh, 5e3);
pub const RELAY_BYTE: Price = Price(Mesh, 0.15);
pub const PORT_FRAME: Price = Price(Mesh, 10e3);
pub const PORT_BYTE: Price = Price(Mesh, 0.5);
pub const PLAN: Price = Price(Mesh, 60e3);
pub const SYNC: Price = Price(Stream, 100e3);
pub const LOG_BYTE: Price = Price(Stream, 1.0);
pub const TUNNEL_PACKET: Price = Price(Tunnels, 20e3);
pub const TUNNEL_BYTE: Price = Price(Tunnels, 4.5);
pub const TUNNEL_PACKETS_MAX: usize = 1000;
