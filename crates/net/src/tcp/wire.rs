//! The layer below TLS.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::task::Waker;
use std::time::{Duration, Instant};

use scree_base::NodeId;

use crate::tcp::black_hole::Progress;
use crate::{Cookie, Identity, System};

/// Names one socket. A wire never uses a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(pub usize);

/// News from [`Wire::wait`]. It may be spurious, or concern a socket that has since been closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ready {
    /// A caller that claims to be this neighbour. The socket counts as readable and writable.
    Accepted(SocketId, NodeId, Cookie),
    /// Bytes, the end or an error await. Not repeated until a read has given `WouldBlock`.
    Readable(SocketId),
    /// A dial got through, or there is room again after a write gave `WouldBlock`.
    Writable(SocketId),
}

/// Byte streams to neighbours. Only `wait` and `nap` block.
pub trait Wire: Send + 'static {
    /// The socket is not written to before its first [`Ready::Writable`]. The cookie goes with that write.
    fn dial(&mut self, peer: NodeId, address: SocketAddr, cookie: Cookie) -> io::Result<SocketId>;

    /// `Ok(0)` is the end of the stream.
    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize>;

    fn write(&mut self, socket: SocketId, buffers: &[IoSlice]) -> io::Result<usize>;

    /// Called once for each socket that was dialled or accepted, also after an error.
    fn close(&mut self, socket: SocketId);

    /// Instead of `close`. What the kernel has yet to send is dropped, and the far end is told only once.
    fn reset(&mut self, socket: SocketId);

    /// Whether the far end has reset the socket, unless a read or a write has already said so. Bytes that came earlier
    /// may still be unread.
    fn take_reset(&mut self, _socket: SocketId) -> bool {
        false
    }

    /// While it is muted, nothing that the socket brings need end a `wait`. It is read again afterwards.
    fn set_muted(&mut self, _socket: SocketId, _is_muted: bool) {}

    /// What the kernel has seen of the socket, if this wire has one to ask.
    fn progress(&self, _socket: SocketId) -> Progress {
        Progress::default()
    }

    /// Appends to `ready`. Sleeps until there is news, a wake or the deadline, and may return sooner.
    fn wait(&mut self, deadline: Option<Instant>, ready: &mut Vec<Ready>) -> io::Result<()>;

    /// Sleeps through any news, unless some is known to be waiting already.
    fn nap(&mut self, _time: Duration) {}

    /// Ends the current or the next `wait`, from any thread.
    fn waker(&self) -> Waker;

    /// From now on, calls are made and checked as this identity.
    fn reload(&mut self, identity: &Identity);

    /// Where everything above the wire gets the time from.
    fn system(&self) -> System {
        System::default()
    }

    /// For a wire that keeps accounts: this much client payload is in frames that were just encrypted for it.
    fn note_payload(&mut self, _bytes: u64) {}
}
