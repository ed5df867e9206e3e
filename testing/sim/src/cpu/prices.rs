//! What each step costs.

use std::time::Duration;

use super::meter::Price;
use super::meter::Work::*;

pub const WAKE_LATENCY: Duration = Duration::from_micros(80);
pub const TURN: Price = Price(Waking, 30e3);
pub const SIGN: Price = Price(Signatures, 26e3);
pub const VERIFY: Price = Price(Signatures, 60e3);
pub const TCP_SOCKET: Price = Price(Handshakes, 420e3);
pub const CONNECTION: Price = Price(Handshakes, 100e3);
pub const TCP_WRITE: Price = Price(Sockets, 21e3);
pub const TCP_WRITE_BYTE: Price = Price(Sockets, 0.4);
pub const TCP_READ: Price = Price(Sockets, 15e3);
pub const TCP_READ_BYTE: Price = Price(Sockets, 0.23);
pub const UDP_SEND: Price = Price(Sockets, 15e3);
pub const UDP_SEND_DATAGRAM: Price = Price(Sockets, 440.0);
pub const UDP_RECEIVE: Price = Price(Sockets, 20e3);
pub const UDP_RECEIVE_DATAGRAM: Price = Price(Sockets, 640.0);
pub const TLS_CALL: Price = Price(Transports, 25e3);
pub const TLS_BYTE: Price = Price(Transports, 0.35);
pub const QUIC_BATCH: Price = Price(Transports, 28e3);
pub const QUIC_BYTE: Price = Price(Transports, 0.35);
pub const RELAY_FRAME: Price = Price(Mesh, 2e3);
pub const RELAY_BYTE: Price = Price(Mesh, 0.17);
pub const PORT_FRAME: Price = Price(Mesh, 11e3);
pub const PORT_BYTE: Price = Price(Mesh, 0.5);
pub const PLAN: Price = Price(Mesh, 130e3);
pub const SYNC: Price = Price(Stream, 100e3);
pub const LOG_BYTE: Price = Price(Stream, 1.0);
pub const TUNNEL_PACKET: Price = Price(Tunnels, 20e3);
pub const TUNNEL_BYTE: Price = Price(Tunnels, 4.5);
pub const TUNNEL_PACKETS_MAX: usize = 1000;
pub const HAND_OVER: Price = Price(Mesh, 50e3);
pub const QUIC_SESSION: Price = Price(Handshakes, 1000e3);
