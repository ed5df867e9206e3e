//! One connection, with a pipe from each end.

use std::time::Duration;

use bytes::Bytes;
use scree_base::NodeId;
use scree_faults::{Link, Parity, Pipe};
use scree_mesh::Side;
use scree_net::quic::BARE_BYTES_MAX;
use scree_net::{Carrier, Losses, Sparing};

use super::Entry;
use crate::agenda::{Agenda, Alarm};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionId(pub u32);

pub struct Connection {
    /// The dialler's, then the callee's.
    pub ends: [End; 2],
    pub carrier: Carrier,
    pub established: Duration,
}

pub struct End {
    pub node: NodeId,
    pub closed: bool,
    pub outbound: Pipe<Parcel>,
    pub alarm: Alarm,
    /// The early segments of `outbound` that the far end has taken note of.
    early_seen: u32,
    pub sparing: Sparing,
}

pub enum Parcel {
    /// The dialler's last flight of the handshake.
    Open,
    Frame(Bytes),
    /// The callee sees loss, and asks to be called over QUIC.
    Move,
    Close,
}

impl Connection {
    pub fn new(now: Duration, dialler: NodeId, callee: NodeId, carrier: Carrier) -> Connection {
        let ends = [End::new(dialler, carrier), End::new(callee, carrier)];
        Connection { ends, carrier, established: now }
    }

    /// The node's place in `ends`.
    pub fn side(&self, node: NodeId) -> usize {
        usize::from(self.ends[1].node == node)
    }

    /// What the node's machine calls it.
    pub fn name(&self, id: ConnectionId, node: NodeId) -> scree_mesh::Connection {
        let side = self.side(node);
        scree_mesh::Connection { peer: self.ends[1 - side].node, side: [Side::Dialled, Side::Accepted(id.0)][side] }
    }

    pub fn end(&self, node: NodeId) -> &End {
        &self.ends[self.side(node)]
    }
}

impl End {
    fn new(node: NodeId, carrier: Carrier) -> End {
        let outbound = match carrier {
            Carrier::Tcp => Pipe::default(),
            Carrier::Quic => Pipe::over_quic(),
        };
        End { node, closed: false, outbound, alarm: Alarm::default(), early_seen: 0, sparing: Sparing::default() }
    }

    /// Closed, with nothing left on its way out.
    pub fn is_gone(&self) -> bool {
        self.closed && self.outbound.is_empty()
    }

    /// Whether a segment has reached the far end ahead of a lost one since the last call.
    pub fn take_news_of_loss(&mut self) -> bool {
        let early = self.outbound.early_segments();
        std::mem::replace(&mut self.early_seen, early) < early
    }

    pub fn choose_parity(&mut self, now: Duration, bytes: usize, is_bulk: bool) -> Parity {
        let counts = self.outbound.tallies().map(|(sent_bytes, lost_bytes)| Losses { sent_bytes, lost_bytes });
        self.sparing.update(now, counts, is_bulk && bytes <= BARE_BYTES_MAX);
        Parity { is_spared: is_bulk && self.sparing.spares_bulk(), extra_checks: self.sparing.extra_checks() }
    }

    /// Call it after each change of `outbound`.
    pub(super) fn arm(
        &mut self,
        agenda: &mut Agenda<Entry>,
        now: Duration,
        link: &Link,
        connection: ConnectionId,
        from: usize,
    ) {
        if let Some(at) = self.outbound.wake_at(link) {
            self.alarm.set(agenda, at.max(now), Entry::Arrival { connection, from });
        }
    }
}
