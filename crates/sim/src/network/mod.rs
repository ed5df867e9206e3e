//! Connections between nodes, kept as the daemons' event loop keeps them, over modelled TCP and QUIC.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use scree_base::{NodeId, Topology};
use scree_faults::{Dial, FRAMING_BYTES, Link, LinkChange, Links, Pipe, SEND_BUFFER_BYTES_MAX, quic_bytes};
use scree_mesh::limits::{DIAL_PRECEDENCE, KEEP_TIME};
use scree_mesh::{FRAME_BYTES_MAX, Input, Output, Transmit};
use scree_net::{Carrier, Choice, Path};

use crate::agenda::{Agenda, Alarm};

/// What each side writes in a handshake. QUIC pads its first packets.
const HANDSHAKE_BYTES: usize = 700;
const QUIC_HANDSHAKE_BYTES: usize = 3000;
/// The kernel's buffer and as much again in the daemon. A neighbour that lets more pile up is cut off.
const QUEUED_BYTES_MAX: usize = 2 * SEND_BUFFER_BYTES_MAX;
/// As in `scree-net`.
const RELAY_CONNECTIONS_MAX: usize = 64;

pub struct Network {
    hosts: Vec<Host>,
    connections: BTreeMap<ConnectionId, Connection>,
    connections_made: u64,
    agenda: Agenda<Entry>,
    inputs: VecDeque<(NodeId, Input)>,
}

/// What a node has written to its links.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub bytes: u64,
    pub payload_bytes: u64,
    pub frames: u64,
}

struct Host {
    neighbours: Vec<NodeId>,
    /// Outwards, in the order of `neighbours`.
    links: Vec<Link>,
    connections: BTreeMap<NodeId, ConnectionId>,
    /// A handshake that began earlier has met a stopped process, or another one.
    answering_since: Option<Duration>,
    choice: Choice,
    traffic: Traffic,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ConnectionId(u64);

struct Connection {
    /// The dialler's, then the callee's.
    ends: [End; 2],
    carrier: Carrier,
    established: Duration,
}

struct End {
    node: NodeId,
    /// The earliest makes way when a relay has too many connections.
    rank: Duration,
    closed: bool,
    outbound: Pipe<Parcel>,
    /// The early segments of `outbound` that the far end has taken note of.
    early_seen: u32,
    alarm: Alarm,
}

enum Parcel {
    /// The dialler's last flight of the handshake.
    Open,
    Frame(Bytes),
    Close,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    Arrival { connection: ConnectionId, from: usize },
    Handshake(Call),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Call {
    dialler: NodeId,
    callee: NodeId,
    began: Duration,
    carrier: Carrier,
}

impl Network {
    pub fn new(topology: &Topology, seed: u64) -> Network {
        let host = |(node, neighbours): (NodeId, Vec<NodeId>)| Host {
            links: neighbours.iter().map(|&peer| Link::new(node, peer, seed)).collect(),
            neighbours,
            connections: BTreeMap::new(),
            answering_since: None,
            choice: Choice::default(),
            traffic: Traffic::default(),
        };
        Network {
            hosts: topology.nodes().zip(topology.neighbours()).map(host).collect(),
            connections: BTreeMap::new(),
            connections_made: 0,
            agenda: Agenda::new(),
            inputs: VecDeque::new(),
        }
    }

    pub fn handle_output(&mut self, now: Duration, node: NodeId, output: Output) {
        match output {
            Output::Send(peer, transmit) => self.send(now, node, peer, &transmit),
            Output::Dial(peer) => {
                for &carrier in self.hosts[node.index()].choice.dial(now, peer) {
                    self.dial(Call { dialler: node, callee: peer, began: now, carrier });
                }
            }
            Output::Keep(peer) => self.keep(now, node, peer),
            Output::Close(peer) => self.reset(now, node, peer),
        }
    }

    /// Does the one thing that is due at [`Network::next_at`].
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

    pub fn change_links(&mut self, now: Duration, links: &Links, change: LinkChange) {
        let Links::Pairs(pairs) = links else {
            return self.hosts.iter_mut().flat_map(|host| &mut host.links).for_each(|link| link.apply(now, change));
        };
        for &(a, b) in pairs {
            self.hosts[a.index()].link(b).apply(now, change);
            self.hosts[b.index()].link(a).apply(now, change);
        }
    }

    /// A process that is dead or stopped completes no handshake.
    pub fn set_answering(&mut self, now: Duration, node: NodeId, answering: bool) {
        self.hosts[node.index()].answering_since = answering.then_some(now);
    }

    pub fn close_all(&mut self, now: Duration, node: NodeId) {
        while let Some((&peer, _)) = self.hosts[node.index()].connections.first_key_value() {
            self.close(now, node, peer);
        }
        self.hosts[node.index()].choice = Choice::default();
    }

    pub fn traffic(&self, node: NodeId) -> Traffic {
        self.hosts[node.index()].traffic
    }

    pub fn connections_made(&self) -> u64 {
        self.connections_made
    }

    fn send(&mut self, now: Duration, node: NodeId, peer: NodeId, transmit: &Transmit) {
        let host = &mut self.hosts[node.index()];
        let Some(&id) = host.connections.get(&peer) else { return };
        let frame = Bytes::from([&transmit.head[..], &transmit.body[..]].concat());
        let (bytes, connection) = (frame.len() + FRAMING_BYTES, &self.connections[&id]);
        if frame.len() > FRAME_BYTES_MAX || connection.end(node).outbound.queued_bytes() > QUEUED_BYTES_MAX {
            return self.disconnect(now, node, peer);
        }
        let written = if connection.carrier == Carrier::Quic { quic_bytes(bytes) } else { bytes };
        host.traffic.bytes += written as u64;
        host.traffic.payload_bytes += u64::from(transmit.payload_bytes) * written as u64 / bytes as u64;
        host.traffic.frames += 1;
        self.push(now, id, node, Parcel::Frame(frame), bytes);
    }

    fn keep(&mut self, now: Duration, node: NodeId, peer: NodeId) {
        let id = self.hosts[node.index()].connections.get(&peer);
        if let Some(connection) = id.and_then(|id| self.connections.get_mut(id)) {
            connection.ends[connection.side(node)].rank = now + KEEP_TIME;
        }
    }

    /// TCP's round trip, then that of TLS; QUIC has one for both. A dial that fails is left to the machine's next one.
    fn dial(&mut self, call: Call) {
        let round_trip = 2 * self.hosts[call.dialler.index()].link(call.callee).delay();
        let done = call.began + if call.carrier == Carrier::Quic { round_trip } else { 2 * round_trip };
        self.agenda.add(done, Entry::Handshake(call));
    }

    fn finish_dial(&mut self, now: Duration, Call { dialler, callee, began, carrier }: Call) {
        let answers = |node: NodeId| self.hosts[node.index()].answering_since.is_some_and(|since| since <= began);
        let present = self.hosts[dialler.index()].connections.get(&callee).map(|id| self.connections[id].carrier);
        if !answers(dialler) || !answers(callee) || present >= Some(carrier) {
            return;
        }
        let link = self.hosts[dialler.index()].link(callee);
        let (through, pipe): (_, fn() -> _) = match carrier {
            Carrier::Tcp => (Dial::new(began, link).poll(now, link), Pipe::default),
            Carrier::Quic => (link.stayed_up(began, now) && link.shape().loss < 1.0, Pipe::over_quic),
        };
        if !through {
            return;
        }
        let id = ConnectionId(self.connections_made);
        self.connections_made += 1;
        let rank = |node| if node == dialler { now + DIAL_PRECEDENCE } else { now };
        let end = |node| End {
            node,
            rank: rank(node),
            closed: false,
            outbound: pipe(),
            early_seen: 0,
            alarm: Alarm::default(),
        };
        let ends = [dialler, callee].map(end);
        self.connections.insert(id, Connection { ends, carrier, established: now });
        self.push(now, id, dialler, Parcel::Open, HANDSHAKE_BYTES);
        self.close(now, dialler, callee);
        self.adopt(now, id, dialler, callee);
    }

    /// When calls cross, QUIC stands, or else the call of the lower name.
    fn accept(&mut self, now: Duration, id: ConnectionId, callee: NodeId, dialler: NodeId) {
        let (call, host) = (&self.connections[&id], &mut self.hosts[callee.index()]);
        let delay = host.link(dialler).delay();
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

    fn deliver(&mut self, now: Duration, id: ConnectionId, from: usize) {
        if !self.connections.get_mut(&id).is_some_and(|connection| connection.ends[from].alarm.rings(now)) {
            return;
        }
        while let Some(connection) = self.connections.get_mut(&id) {
            let (source, target) = (connection.ends[from].node, connection.ends[1 - from].node);
            let link = self.hosts[source.index()].link(target);
            let path = Path::over_ethernet(2 * link.delay());
            match connection.ends[from].outbound.pop(now, link) {
                None => return connection.ends[from].arm(&mut self.agenda, now, link, id, from),
                // It has not heard, so the far end's kernel tells it again.
                Some(Parcel::Frame(_)) if connection.ends[1 - from].is_gone() => self.reset_end(now, id, target),
                Some(_) if connection.ends[1 - from].closed => {}
                Some(Parcel::Open) => self.accept(now, id, target, source),
                Some(Parcel::Frame(frame)) => {
                    self.hosts[target.index()].choice.handle_frame(source, frame.len());
                    self.inputs.push_back((target, Input::Frame(source, frame)));
                    self.look_for_loss(now, id, from, path);
                }
                Some(Parcel::Close) => self.disconnect(now, target, source),
            }
        }
    }

    fn look_for_loss(&mut self, now: Duration, id: ConnectionId, from: usize, path: Path) {
        let connection = self.connections.get_mut(&id).expect("it has just delivered");
        let (node, source) = (connection.ends[1 - from].node, &mut connection.ends[from]);
        let (peer, choice) = (source.node, &mut self.hosts[node.index()].choice);
        if std::mem::replace(&mut source.early_seen, source.outbound.early_segments()) < source.early_seen {
            choice.handle_tcp_loss(now, peer, path);
        }
        if connection.carrier == Carrier::Tcp && choice.start_move(now, peer) {
            self.dial(Call { dialler: node, callee: peer, began: now, carrier: Carrier::Quic });
        }
    }

    fn disconnect(&mut self, now: Duration, node: NodeId, peer: NodeId) {
        self.close(now, node, peer);
        self.inputs.push_back((node, Input::Disconnected(peer)));
    }

    fn close(&mut self, now: Duration, node: NodeId, peer: NodeId) {
        if let Some(id) = self.hosts[node.index()].connections.remove(&peer) {
            self.close_end(now, id, node);
        }
    }

    /// What the kernel already holds still goes out, ahead of the news that the connection is over.
    fn close_end(&mut self, now: Duration, id: ConnectionId, node: NodeId) {
        self.push(now, id, node, Parcel::Close, 0);
        self.note_closed(now, id, node);
    }

    fn reset(&mut self, now: Duration, node: NodeId, peer: NodeId) {
        if let Some(id) = self.hosts[node.index()].connections.remove(&peer) {
            self.reset_end(now, id, node);
            self.note_closed(now, id, node);
        }
    }

    fn reset_end(&mut self, now: Duration, id: ConnectionId, node: NodeId) {
        let connection = self.connections.get_mut(&id).expect("a connection outlives its open ends");
        let from = connection.side(node);
        let link = self.hosts[node.index()].link(connection.ends[1 - from].node);
        connection.ends[from].outbound.reset(now, link, Parcel::Close);
        connection.ends[from].arm(&mut self.agenda, now, link, id, from);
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

    fn push(&mut self, now: Duration, id: ConnectionId, node: NodeId, parcel: Parcel, bytes: usize) {
        let connection = self.connections.get_mut(&id).expect("a connection outlives its open ends");
        let from = connection.side(node);
        let link = self.hosts[node.index()].link(connection.ends[1 - from].node);
        connection.ends[from].outbound.push(now, link, parcel, bytes);
        connection.ends[from].arm(&mut self.agenda, now, link, id, from);
    }
}

impl Host {
    fn link(&mut self, peer: NodeId) -> &mut Link {
        &mut self.links[self.neighbours.binary_search(&peer).expect("a node only talks to its neighbours")]
    }
}

impl Connection {
    fn side(&self, node: NodeId) -> usize {
        usize::from(self.ends[1].node == node)
    }

    fn end(&self, node: NodeId) -> &End {
        &self.ends[self.side(node)]
    }
}

impl End {
    fn is_gone(&self) -> bool {
        self.closed && self.outbound.is_empty()
    }

    fn arm(&mut self, agenda: &mut Agenda<Entry>, now: Duration, link: &Link, connection: ConnectionId, from: usize) {
        if let Some(at) = self.outbound.wake_at(link) {
            self.alarm.set(agenda, at.max(now), Entry::Arrival { connection, from });
        }
    }
}
