//! Runs a [`scree_mesh::Machine`] over real connections, on one thread, or on two with [`Apart`].
//!
//! Links run over QUIC, on [`Datagrams`]. Where UDP does not get through, [`Dual`] falls back on TLS over a [`Wire`].
//! Frames are cut from the plaintext of either, and the [`EventLoop`] hands them to the machine. [`Peers`] decides, for
//! both, which sockets are kept.

mod frame;
pub mod listen;
mod peer;
pub mod quic;
mod runtime;
mod select;
mod tcp;

pub use frame::{Deframer, FrameError};
pub use peer::address::own_address;
pub use peer::cookie::Cookie;
pub use peer::identity::Identity;
pub use peer::peers::{Peers, RELAY_NEIGHBOURS_MAX};
pub use peer::preamble::{PREAMBLE_BYTES, Preambles, Stranger};
pub use peer::sockets::TransportKind;
pub use peer::tls::Tls;
pub use quic::batch::Batch;
pub use quic::udp::{Datagrams, Remote, Udp};
pub use runtime::apart::Apart;
pub use runtime::event_loop::{Clock, EventLoop, Handle};
pub use runtime::network::{Inputs, Network, Transport};
pub use runtime::system::{Simulated, System};
pub use select::dual::Dual;
pub use tcp::black_hole::{BlackHoles, Progress};
pub use tcp::info::{progress, tcp_info};
pub use tcp::socket::{Tcp, call};
pub use tcp::wire::{Ready, SocketId, Wire};
