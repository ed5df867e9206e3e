//! How a connection ends: by a close, which follows what was written, or by a reset, which drops it.

use std::time::Duration;

use scree_base::NodeId;
use scree_mesh::{Connection, Input, Side};

use super::Model;
use super::connection::{ConnectionId, Parcel};

impl Model {
    /// For a process that has ended.
    pub fn close_all(&mut self, now: Duration, node: NodeId) {
        while let Some((&name, _)) = self.hosts[node.index()].connections.first_key_value() {
            self.close(now, node, name);
        }
    }

    /// Closes it, and tells the node's own machine.
    pub(super) fn disconnect(&mut self, now: Duration, node: NodeId, name: Connection) {
        self.close(now, node, name);
        self.inputs.push_back((node, Input::Disconnected(name)));
    }

    pub(super) fn close(&mut self, now: Duration, node: NodeId, name: Connection) {
        if let Some(id) = self.hosts[node.index()].connections.remove(&name) {
            self.close_end(now, id, node);
        }
    }

    /// What the kernel already holds still goes out, ahead of the news that the connection is over.
    pub(super) fn close_end(&mut self, now: Duration, id: ConnectionId, node: NodeId) {
        self.push(now, id, node, Parcel::Close, 0);
        self.note_closed(now, id, node);
    }

    pub(super) fn reset(&mut self, now: Duration, node: NodeId, name: Connection) {
        if name.side == Side::Dialled {
            self.hosts[node.index()].hung_up_at.insert(name.peer, now);
        }
        if let Some(id) = self.hosts[node.index()].connections.remove(&name) {
            self.reset_end(now, id, node);
            self.note_closed(now, id, node);
        }
    }

    pub(super) fn reset_end(&mut self, now: Duration, id: ConnectionId, node: NodeId) {
        self.change_outbound(now, id, node, |pipe, link| pipe.reset(now, link, Parcel::Close));
    }

    /// Once both ends have closed, each kernel resets the other.
    fn note_closed(&mut self, now: Duration, id: ConnectionId, node: NodeId) {
        let connection = self.connections.get_mut(&id).expect("an end is closed once");
        connection.ends[connection.side(node)].closed = true;
        if connection.ends.iter().all(|end| end.closed) {
            for node in connection.ends.each_ref().map(|end| end.node) {
                self.reset_end(now, id, node);
            }
            self.connections.remove(&id);
        }
    }
}
