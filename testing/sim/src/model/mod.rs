//! A quick model of the transports: whole frames over modelled QUIC, with no ciphers and no handshakes.

mod calling;
mod closing;
mod connection;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use scree_base::NodeId;
use scree_faults::{FRAMING_BYTES, Link, Pipe, SEND_BUFFER_BYTES_MAX, quic_bytes, quic_pieces};
use scree_mesh::limits::{CONNECTION_BYTES_MAX, KEEP_TIME};
use scree_mesh::{FRAME_BYTES_MAX, Input, Output, Transmit};
use scree_net::quic::{FIRST_WINDOW_BYTES, cheapest_checks};

use crate::Traffic;
use crate::agenda::Agenda;
use crate::wires::Wires;
use calling::Call;
use connection::{Connection, ConnectionId, Parcel};

/// A neighbour that lets more pile up is cut off. The daemon's own bound is higher, but is for all connections together.
const QUEUED_BYTES_MAX: usize = CONNECTION_BYTES_MAX + SEND_BUFFER_BYTES_MAX;
const SHORT_QUEUE: Duration = Duration::from_millis(50);

pub struct Model {
    hosts: scree_faults::ByNode<Host>,
    pub wires: Wires,
    connections: BTreeMap<ConnectionId, Connection>,
    connections_made: u32,
    agenda: Agenda<Entry>,
    inputs: VecDeque<(NodeId, Input)>,
}

#[derive(Default)]
struct Host {
    connections: BTreeMap<scree_mesh::Connection, ConnectionId>,
    /// The earliest makes way when a relay is connected to too many neighbours.
    ranks: BTreeMap<NodeId, Duration>,
    /// Dials that began earlier have been withdrawn.
    hung_up_at: BTreeMap<NodeId, Duration>,
    /// `None` while the process is dead or stopped. A handshake that began earlier fails.
    answering_since: Option<Duration>,
    traffic: Traffic,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    /// `from` is the place of the writer among the connection's ends.
    Arrival {
        connection: ConnectionId,
        from: usize,
    },
    Handshake(Call),
}

impl Model {
    pub fn new(nodes: usize, wires: Wires) -> Model {
        Model {
            hosts: scree_faults::ByNode::new(nodes, |_| Host::default()),
            connections: BTreeMap::new(),
            wires,
            connections_made: 0,
            agenda: Agenda::new(),
            inputs: VecDeque::new(),
        }
    }

    pub fn handle_output(&mut self, now: Duration, node: NodeId, output: Output) {
        match output {
            Output::Send(name, transmit) => self.send(now, node, name, &transmit),
            Output::Dial(peer) => self.dial(now, node, peer),
            Output::Keep(name) => self.hosts[node.index()].raise(name.peer, now + KEEP_TIME),
            Output::Close(name) => self.reset(now, node, name),
        }
    }

    /// Does the one thing that is due at [`Model::next_at`].
    pub fn handle_timeout(&mut self, now: Duration) {
        match self.agenda.pop() {
            Some(Entry::Arrival { connection, from }) => self.deliver(now, connection, from),
            Some(Entry::Handshake(call)) => self.finish_dial(now, call),
            None => {}
        }
    }

    pub fn poll_input(&mut self) -> Option<(NodeId, Input)> {
        self.inputs.pop_front()
    }

    pub fn next_at(&self) -> Option<Duration> {
        self.agenda.next_at()
    }

    /// A process that is dead or stopped completes no handshake.
    pub fn set_answering(&mut self, now: Duration, node: NodeId, answering: bool) {
        self.hosts[node.index()].answering_since = answering.then_some(now);
    }

    pub fn traffic(&self, node: NodeId) -> Traffic {
        self.hosts[node.index()].traffic
    }

    pub fn connections_made(&self) -> u64 {
        self.connections_made.into()
    }

    fn send(&mut self, now: Duration, node: NodeId, name: scree_mesh::Connection, transmit: &Transmit) {
        let host = &mut self.hosts[node.index()];
        let Some(&id) = host.connections.get(&name) else { return };
        let frame = Bytes::from([&transmit.head[..], &transmit.body[..]].concat());
        let bytes = frame.len() + FRAMING_BYTES;
        let connection = self.connections.get_mut(&id).expect("a connection outlives its open ends");
        if frame.len() > FRAME_BYTES_MAX || connection.end(node).outbound.queued_bytes() > QUEUED_BYTES_MAX {
            self.reset(now, node, name);
            return self.inputs.push_back((node, Input::Disconnected(name)));
        }
        // The product has to measure the loss first.
        let (loss, (pieces, piece_bytes)) = (self.wires.link([node, name.peer]).shape().loss, quic_pieces(bytes));
        let checks =
            cheapest_checks(loss, pieces, piece_bytes, stall_bytes(self.wires.link([node, name.peer])) + bytes);
        let written = quic_bytes(bytes, checks);
        host.traffic.bytes += written as u64;
        host.traffic.payload_bytes += u64::from(transmit.payload_bytes) * written as u64 / bytes as u64;
        host.traffic.frames += 1;
        self.change_outbound(now, id, node, |pipe, link| {
            pipe.set_checks(checks);
            pipe.push(now, link, Parcel::Frame(frame), bytes);
        });
    }

    fn deliver(&mut self, now: Duration, id: ConnectionId, from: usize) {
        if !self.connections.get_mut(&id).is_some_and(|connection| connection.ends[from].alarm.rings(now)) {
            return;
        }
        while let Some(connection) = self.connections.get_mut(&id) {
            let (source, target) = (connection.ends[from].node, connection.ends[1 - from].node);
            let (name, link) = (connection.name(id, target), self.wires.link([source, target]));
            match connection.ends[from].outbound.pop(now, link) {
                None => return connection.ends[from].arm(&mut self.agenda, now, link, id, from),
                // The writer has not heard that the far end is gone, whose kernel tells it again.
                Some(Parcel::Frame(_)) if connection.ends[1 - from].is_gone() => self.reset_end(now, id, target),
                Some(_) if connection.ends[1 - from].closed => {}
                Some(Parcel::Open) => self.accept(now, id, target, source),
                Some(Parcel::Frame(frame)) => self.inputs.push_back((target, Input::Frame(name, frame))),
                Some(Parcel::Close) => self.disconnect(now, target, name),
            }
        }
    }

    fn push(&mut self, now: Duration, id: ConnectionId, node: NodeId, parcel: Parcel, bytes: usize) {
        self.change_outbound(now, id, node, |pipe, link| pipe.push(now, link, parcel, bytes));
    }

    fn change_outbound(
        &mut self,
        now: Duration,
        id: ConnectionId,
        node: NodeId,
        change: impl FnOnce(&mut Pipe<Parcel>, &mut Link),
    ) {
        let connection = self.connections.get_mut(&id).expect("a connection outlives its open ends");
        let from = connection.side(node);
        let link = self.wires.link([node, connection.ends[1 - from].node]);
        change(&mut connection.ends[from].outbound, link);
        connection.ends[from].arm(&mut self.agenda, now, link, id, from);
    }
}

/// The product's window comes to what the link and a short queue hold.
fn stall_bytes(link: &Link) -> usize {
    let held_s = (link.round_trip() + SHORT_QUEUE).as_secs_f64();
    let window_bytes = FIRST_WINDOW_BYTES.min((link.capacity_mbit_s([0.0; 2]) / 8e-6 * held_s) as usize);
    scree_net::quic::stall_bytes(window_bytes, link.round_trip())
}

impl Host {
    fn raise(&mut self, peer: NodeId, rank: Duration) {
        self.ranks.entry(peer).and_modify(|known| *known = rank.max(*known)).or_insert(rank);
    }
}
