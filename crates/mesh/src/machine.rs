//! What a node's protocol needs from whoever runs it: connections to its neighbours, and the time.

use bytes::Bytes;
use scree_base::{Instant, NodeId};

/// A relay, or an endpoint's port.
///
/// Feed it with `handle_*`. Then call `poll_output` until it is dry, and sleep until `poll_timeout` or the next input.
/// Hand over the inputs that are waiting before a timeout, or a pause of this node looks like silence of its peers.
pub trait Machine {
    fn handle_input(&mut self, now: Instant, input: Input);
    fn handle_timeout(&mut self, now: Instant);
    fn poll_output(&mut self, now: Instant) -> Option<Output>;
    fn poll_timeout(&self) -> Option<Instant>;
}

/// A connection is authenticated, ordered and reliable for as long as it lasts. A neighbour has one at a time.
#[derive(Clone, Debug)]
pub enum Input {
    /// Either side may have dialled. It replaces any earlier connection, with whatever was under way on that.
    Connected(NodeId),
    /// Not given after [`Output::Close`], nor for a dial that failed.
    Disconnected(NodeId),
    Frame(NodeId, Bytes),
}

#[derive(Clone, Debug)]
pub enum Output {
    /// Repeated about ten times a second while a connection is wanted and missing.
    Dial(NodeId),
    /// A signed map names this link. For [`KEEP_TIME`](crate::limits::KEEP_TIME) its connection comes before those of
    /// neighbours that merely call.
    Keep(NodeId),
    /// Drops the connection and what is queued on it.
    Close(NodeId),
    Send(NodeId, Transmit),
}

/// One frame, `head` followed by `body`. It comes in two parts so that a packet's body is never copied.
#[derive(Clone, Debug)]
pub struct Transmit {
    pub head: Bytes,
    pub body: Bytes,
    /// How much of it is client payload.
    pub payload_bytes: u32,
}
