//! Runs a [`scree_mesh::Machine`] over real connections, on one thread, or on two with [`Apart`].
//!
//! From the bottom: a [`Wire`] moves bytes, TLS proves who is at the other end, frames are cut from the plaintext,
//! and the [`EventLoop`] hands them to the machine. On links that lose packets, [`Dual`] has QUIC stand in for the
//! first two. [`Peers`] decides, for both, which sockets are kept.

mod frame;
mod peer;
pub mod quic;
mod runtime;
mod select;
mod tcp;

pub use frame::{Deframer, FrameError};
pub use peer::cookie::Cookie;
pub use peer::identity::Identity;
pub use peer::peers::{Peers, RELAY_NEIGHBOURS_MAX};
pub use peer::preamble::{PREAMBLE_BYTES, Preambles, Stranger};
pub use peer::tls::Tls;
pub use quic::sparing::{Losses, Sparing};
pub use quic::udp::{Batch, Datagrams, Remote, Udp};
pub use runtime::apart::Apart;
pub use runtime::event_loop::{Clock, EventLoop, Handle};
pub use runtime::network::{Network, Transport};
pub use runtime::system::{Simulated, System};
pub use select::choice::{Carrier, Choice};
pub use select::dual::Dual;
pub use select::loss::Path;
pub use tcp::socket::{Tcp, call};
pub use tcp::wire::{Disorder, Ready, SocketId, Wire};
