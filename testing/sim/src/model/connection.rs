//! One connection, with a pipe from each end.

use std::time::Duration;

use bytes::Bytes;
use scree_base::NodeId;
use scree_faults::{Link, Pipe};
use scree_mesh::Side;

use super::Entry;
use crate::agenda::{Agenda, Alarm};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionId(pub u32);

pub struct Connection {
    /// The dialler's, then the callee's.
    pub ends: [End; 2],
    pub established: Duration,
}

pub struct End {
    pub node: NodeId,
    pub closed: bool,
    pub outbound: Pipe<Parcel>,
    pub alarm: Alarm,
}

pub enum Parcel {
    /// The dialler's last flight of the handshake.
    Open,
    Frame(Bytes),
    Close,
}

impl Connection {
    pub fn new(now: Duration, dialler: NodeId, callee: NodeId) -> Connection {
        let ends = [End::new(dialler), End::new(callee)];
        Connection { ends, established: now }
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
    fn new(node: NodeId) -> End {
        End { node, closed: false, outbound: Pipe::over_quic(), alarm: Alarm::default() }
    }

    /// Closed, with nothing left on its way out.
    pub fn is_gone(&self) -> bool {
        self.closed && self.outbound.is_empty()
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
