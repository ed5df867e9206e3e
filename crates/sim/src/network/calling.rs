//! How a connection comes about, and which one makes way for it.

use std::time::Duration;

use scree_base::NodeId;
use scree_faults::Dial;
use scree_mesh::Input;
use scree_net::{Carrier, RELAY_CONNECTIONS_MAX};

use super::connection::{Connection, ConnectionId, Parcel};
use super::{Entry, Network};

/// What each side writes in a handshake. QUIC pads its first packets.
const HANDSHAKE_BYTES: usize = 700;
const QUIC_HANDSHAKE_BYTES: usize = 3000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Call {
    pub dialler: NodeId,
    pub callee: NodeId,
    pub began: Duration,
    pub carrier: Carrier,
    pub round_trip: Duration,
}

impl Network {
    /// TCP's round trip, then that of TLS; QUIC has one for both. A dial that fails is left to the machine's next one.
    pub(super) fn dial(&mut self, now: Duration, dialler: NodeId, callee: NodeId, carrier: Carrier) {
        let link = self.hosts[dialler.index()].link(callee);
        let round_trip = link.round_trip() + link.queueing(now);
        let done = now + if carrier == Carrier::Quic { round_trip } else { 2 * round_trip };
        self.agenda.add(done, Entry::Handshake(Call { dialler, callee, began: now, carrier, round_trip }));
    }

    pub(super) fn finish_dial(&mut self, now: Duration, Call { dialler, callee, began, carrier, round_trip }: Call) {
        let answers = |node: NodeId| self.hosts[node.index()].answering_since.is_some_and(|since| since <= began);
        // Only a move from TCP to QUIC replaces a connection that stands.
        let present = self.hosts[dialler.index()].connections.get(&callee).map(|id| self.connections[id].carrier);
        if !answers(dialler) || !answers(callee) || present >= Some(carrier) {
            return;
        }
        let link = self.hosts[dialler.index()].link(callee);
        let through = match carrier {
            Carrier::Tcp => Dial::taking(began, round_trip).poll(now, link),
            Carrier::Quic => link.stayed_up(began, now) && link.shape().loss < 1.0,
        };
        if !through {
            return;
        }
        let id = ConnectionId(self.connections_made);
        self.connections_made += 1;
        self.connections.insert(id, Connection::new(now, dialler, callee, carrier));
        self.push(now, id, dialler, Parcel::Open, HANDSHAKE_BYTES);
        self.close(now, dialler, callee);
        self.adopt(now, id, dialler, callee);
    }

    /// When calls cross, QUIC stands, or else the call of the lower name.
    pub(super) fn accept(&mut self, now: Duration, id: ConnectionId, callee: NodeId, dialler: NodeId) {
        let (call, host) = (&self.connections[&id], &mut self.hosts[callee.index()]);
        let link = host.link(dialler);
        let delay = link.round_trip() - link.delay() + link.queueing(now);
        let crossed = |own: &Connection| own.ends[0].node == callee && call.established <= own.established + delay;
        let own = host.connections.get(&dialler).map(|own| &self.connections[own]);
        let outranked = own.is_some_and(|own| crossed(own) && (own.carrier, dialler) > (call.carrier, callee));
        let restarted = host.answering_since.is_none_or(|since| since > call.established);
        if outranked || restarted || call.ends[0].closed {
            self.close_end(now, id, callee);
        } else {
            self.close(now, callee, dialler);
            self.adopt(now, id, callee, dialler);
        }
    }

    /// Gives the connection to the node's machine.
    fn adopt(&mut self, now: Duration, id: ConnectionId, node: NodeId, peer: NodeId) {
        let host = &mut self.hosts[node.index()];
        if node.is_relay() && host.connections.len() >= RELAY_CONNECTIONS_MAX {
            let weakest = host.connections.iter().min_by_key(|(_, id)| self.connections[id].end(node).rank);
            let weakest = *weakest.expect("the table is full").0;
            self.disconnect(now, node, weakest);
        }
        let host = &mut self.hosts[node.index()];
        let carrier = self.connections[&id].carrier;
        host.traffic.bytes += if carrier == Carrier::Quic { QUIC_HANDSHAKE_BYTES } else { HANDSHAKE_BYTES } as u64;
        host.choice.handle_connected(now, peer, carrier);
        host.connections.insert(peer, id);
        self.inputs.push_back((node, Input::Connected(peer)));
    }
}
