//! What a node's protocol needs from whoever runs it: connections to its neighbours, and the time.

use std::ops::RangeInclusive;

use bytes::Bytes;
use scree_base::{Instant, NodeId};

use crate::limits::CONNECTION_BYTES_MAX;

/// A relay, or an endpoint's part of the mesh.
///
/// Feed it with `handle_*`. Then call `poll_output` until it is dry, and sleep until `poll_timeout` or the next input.
/// Hand over the inputs that are waiting before a timeout, or a pause of this node looks like silence of its peers.
pub trait Machine {
    fn handle_input(&mut self, now: Instant, input: Input);

    /// For one that may have waited until the node next woke, as a [quiet](Transmit::is_quiet) frame does. A neighbour can
    /// have any frame wait, so `came_at` may count only toward the round trip of that neighbour's own link.
    fn handle_late_input(&mut self, now: Instant, _came_at: Instant, input: Input) {
        self.handle_input(now, input);
    }

    fn handle_timeout(&mut self, now: Instant);
    fn poll_output(&mut self, now: Instant) -> Option<Output>;
    fn poll_timeout(&self) -> Option<Instant>;

    /// The first bytes of a frame have come on a call. Returns where it expects to send the same body, if it is worth sending
    /// them ahead. Ask only once `poll_output` is dry. It is a hint, and none need be asked for or followed.
    fn foresee(&mut self, _now: Instant, _from: Connection, _front: Bytes) -> Option<Foresight> {
        None
    }

    /// The most that it has unconfirmed on one connection. It does not change once the machine runs.
    fn connection_bytes_max(&self) -> usize {
        CONNECTION_BYTES_MAX
    }
}

/// Authenticated, ordered and reliable for as long as it lasts.
///
/// Packets and pings go out only on the connection that a node dialled, at the address in its charter. Whoever has a
/// neighbour's key can call from anywhere, so a call is only ever answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Connection {
    pub peer: NodeId,
    pub side: Side,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Side {
    /// A node has one at a time to each neighbour.
    Dialled,
    /// A *call*. A few in one neighbour's name can be open at once. A later one has a higher number, whichever
    /// member of a group it is from.
    Accepted(u32),
}

impl Connection {
    pub fn dialled(peer: NodeId) -> Connection {
        Connection { peer, side: Side::Dialled }
    }

    /// All that can be accepted in one neighbour's name, as a range of keys.
    pub fn calls(peer: NodeId) -> RangeInclusive<Connection> {
        Connection { peer, side: Side::Accepted(0) }..=Connection { peer, side: Side::Accepted(u32::MAX) }
    }
}

#[derive(Clone, Debug)]
pub enum Input {
    /// A dialled connection replaces the last, with whatever was under way on that.
    Connected(Connection),
    /// Not given after [`Output::Close`], nor for a dial that failed.
    Disconnected(Connection),
    Frame(Connection, Bytes),
    /// A dialled connection has just heard from its far end, but frames wait for its queue or for the repair of a loss.
    /// So it is slow, and not silent. It is a hint, which no transport need give.
    Busy(Connection),
}

impl Input {
    pub fn connection(&self) -> Connection {
        let (Input::Connected(it) | Input::Disconnected(it) | Input::Frame(it, _) | Input::Busy(it)) = self;
        *it
    }
}

#[derive(Clone, Debug)]
pub enum Output {
    /// Repeated about ten times a second while a connection is wanted and missing.
    Dial(NodeId),
    /// A signed packet names this link. For [`KEEP_TIME`](crate::limits::KEEP_TIME) it comes before those of neighbours
    /// that merely call.
    Keep(Connection),
    /// Drops the connection and what is queued on it. For a dialled one, also the dials that are under way.
    Close(Connection),
    Send(Connection, Transmit),
}

impl Output {
    /// Whether it is void once that connection has ended, and must not reach the next.
    pub(crate) fn ends_with(&self, connection: Connection) -> bool {
        matches!(self, Output::Send(to, _) | Output::Close(to) if *to == connection)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Foresight {
    pub to: Connection,
    /// How much of the front is client payload.
    pub payload_bytes: u32,
}

/// One frame, `head` followed by `body`. It comes in two parts so that a packet's body is never copied.
#[derive(Clone, Debug, Default)]
pub struct Transmit {
    pub head: Bytes,
    pub body: Bytes,
    /// How much of it is client payload.
    pub payload_bytes: u32,
    /// Bandwidth counts for more than the wait, so a lossy link is not to spend much on parity.
    pub is_bulk: bool,
    /// The size of the new, verified data that it confirms. Nothing else tells the transport the stream from junk.
    pub taken_bytes: u32,
    /// How many frames an honest neighbour may send on this connection because of it. The transport allows few others
    /// on a link that is not in use.
    pub invited_frames: u8,
    /// The neighbour need not wake for it. It causes no output there, and what waits for it has a timer.
    pub is_quiet: bool,
    /// A relay that gets it can [foresee](Machine::foresee) from its head where it will go next.
    pub is_foreseeable: bool,
}
