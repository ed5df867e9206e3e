//! Runs a [`scree_mesh::Machine`] over real connections, on one thread, or on two with [`Apart`].
//!
//! From the bottom: a [`Wire`] moves bytes, TLS proves who is at the other end, frames are cut from the plaintext,
//! and the [`EventLoop`] hands them to the machine. On links that lose packets, [`Dual`] has QUIC stand in for the
//! first two. [`Peers`] decides, for both, which sockets are kept.

mod alarm;
mod apart;
mod bodies;
mod choice;
mod connection;
mod cookie;
mod cramp;
mod dual;
mod event_loop;
mod frame;
mod hoard;
mod identity;
mod links;
mod loss;
mod network;
mod overrun;
mod peer;
mod peers;
mod preamble;
pub mod quic;
mod rate;
mod records;
mod retreat;
mod sparing;
mod tcp;
mod tcp_info;
mod tls;
mod turns;
mod udp;
mod wire;

pub use apart::Apart;
pub use choice::{Carrier, Choice};
pub use cookie::Cookie;
pub use dual::Dual;
pub use event_loop::{Clock, EventLoop, Handle};
pub use frame::{Deframer, FrameError};
pub use identity::Identity;
pub use loss::Path;
pub use network::Network;
pub use peers::{Peers, RELAY_NEIGHBOURS_MAX};
pub use preamble::{PREAMBLE_BYTES, Preambles, Stranger};
pub use sparing::{Losses, Sparing};
pub use tcp::Tcp;
pub use tls::Tls;
pub use udp::{Batch, Datagrams, Udp};
pub use wire::{Disorder, Ready, SocketId, Wire};
