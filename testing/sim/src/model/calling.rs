//! How a connection comes about, and which one makes way for it.

use std::time::Duration;

use scree_base::NodeId;
use scree_mesh::limits::DIAL_PRECEDENCE;
use scree_mesh::{Input, Side};
use scree_net::RELAY_NEIGHBOURS_MAX;

use super::connection::{Connection, ConnectionId, Parcel};
use super::{Entry, Model};

/// What each side writes in a handshake. QUIC pads its first packets.
const HANDSHAKE_BYTES: usize = 1500;
const LAST_FLIGHT_BYTES: usize = 700;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Call {
    pub dialler: NodeId,
    pub callee: NodeId,
    pub began: Duration,
}

impl Model {
    /// It takes one round trip. A dial that fails is left to the machine's next one.
    pub(super) fn dial(&mut self, now: Duration, dialler: NodeId, callee: NodeId) {
        let link = self.wires.link([dialler, callee]);
        let round_trip = link.round_trip() + link.queueing(now);
        let done = now + round_trip;
        self.agenda.add(done, Entry::Handshake(Call { dialler, callee, began: now }));
    }

    pub(super) fn finish_dial(&mut self, now: Duration, Call { dialler, callee, began }: Call) {
        let answers = |node: NodeId| self.hosts[node.index()].answering_since.is_some_and(|since| since <= began);
        let dialled = scree_mesh::Connection::dialled(callee);
        let is_connected = self.hosts[dialler.index()].connections.contains_key(&dialled);
        let is_withdrawn = self.hosts[dialler.index()].hung_up_at.get(&callee).is_some_and(|&at| began < at);
        if is_withdrawn || !answers(dialler) || !answers(callee) || is_connected {
            return;
        }
        let link = self.wires.link([dialler, callee]);
        if !link.stayed_up(began, now) || link.shape().loss >= 1.0 {
            return;
        }
        let id = ConnectionId(self.connections_made);
        self.connections_made += 1;
        let connection = Connection::new(now, dialler, callee);
        self.connections.insert(id, connection);
        self.push(now, id, dialler, Parcel::Open, LAST_FLIGHT_BYTES);
        self.close(now, dialler, dialled);
        self.adopt(now, id, dialler);
    }

    /// Nobody here calls with a stolen key, so each call has the cookie of the last one, and replaces it.
    pub(super) fn accept(&mut self, now: Duration, id: ConnectionId, callee: NodeId, dialler: NodeId) {
        let (call, host) = (&self.connections[&id], &self.hosts[callee.index()]);
        let earlier = host.connections.range(scree_mesh::Connection::calls(dialler)).next();
        let restarted = host.answering_since.is_none_or(|since| since > call.established);
        if restarted || call.ends[0].closed || earlier.is_some_and(|(_, &earlier)| earlier > id) {
            return self.close_end(now, id, callee);
        }
        if let Some((&earlier, _)) = earlier {
            self.disconnect(now, callee, earlier);
        }
        self.adopt(now, id, callee);
    }

    /// Gives the connection to the node's machine.
    fn adopt(&mut self, now: Duration, id: ConnectionId, node: NodeId) {
        let name = self.connections[&id].name(id, node);
        self.make_room(now, node, name.peer);
        let host = &mut self.hosts[node.index()];
        host.traffic.bytes += HANDSHAKE_BYTES as u64;
        host.raise(name.peer, if name.side == Side::Dialled { now + DIAL_PRECEDENCE } else { now });
        host.connections.insert(name, id);
        self.inputs.push_back((node, Input::Connected(name)));
    }

    fn make_room(&mut self, now: Duration, node: NodeId, newcomer: NodeId) {
        let host = &self.hosts[node.index()];
        let mut others: Vec<_> = host.connections.keys().map(|name| name.peer).filter(|&it| it != newcomer).collect();
        others.dedup();
        if node.is_relay() && others.len() >= RELAY_NEIGHBOURS_MAX {
            let weakest = others.into_iter().min_by_key(|peer| host.ranks[peer]);
            let names: Vec<_> = host.connections.keys().copied().filter(|name| Some(name.peer) == weakest).collect();
            names.into_iter().for_each(|name| self.disconnect(now, node, name));
        }
    }
}
