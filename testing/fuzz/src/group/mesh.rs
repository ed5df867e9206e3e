//! Real members and relays on a virtual clock. Whoever runs it plays the elections.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use scree_base::{Authority, Charter, Instant, NodeId, Seat, SecretKey, Topology, Verified, encode};
use scree_mesh::account::Proof;
use scree_mesh::wire::Frame;
use scree_mesh::{
    BadEvidence, Connection, Event, Evidence, Input, Machine, MeshEndpoint, Output, Relay, Settings, Side,
};

use crate::cast::on_the_wire;
use crate::clock::Clock;

pub const DELAY: Duration = Duration::from_millis(2);
const ROOT_SEED: [u8; 32] = [255; 32];

pub struct Mesh {
    pub clock: Clock,
    pub mesh_endpoints: BTreeMap<NodeId, MeshEndpoint>,
    pub relays: BTreeMap<NodeId, Relay>,
    /// What is sent to these waits.
    pub paused: BTreeSet<NodeId>,
    /// The frames that the links carry.
    pub carries: fn(&Sent) -> bool,
    pub sent: Vec<Sent>,
    pub events: Vec<(NodeId, Event)>,
    /// Who has hung up on whom.
    pub closed: Vec<(NodeId, NodeId)>,
    topology: Topology,
    authority: Authority,
    settings: Settings,
    /// For each node, what has yet to reach it and the number of the connection.
    agenda: BTreeMap<(Instant, u32), (NodeId, u32, Input)>,
    /// The number of each connection that a node takes to be open.
    open: BTreeMap<(NodeId, Connection), u32>,
    count: u32,
}

#[derive(Clone)]
pub struct Sent {
    pub from: NodeId,
    pub frame: Frame,
}

pub fn key(node: NodeId) -> SecretKey {
    SecretKey::from_seed(blake3::hash(&encode(&node)).into())
}

fn authority(topology: &Topology, seats: [usize; 2]) -> Authority {
    let lone = Authority::new(SecretKey::from_seed(ROOT_SEED), topology.clone(), |node| key(node).public());
    let grow = |authority: Authority, (end, seats): (NodeId, usize)| {
        let further = end.seats().take(seats).skip(1).map(|member| Seat { keys: key(member).public(), address: None });
        authority.with_group(end, &Vec::from_iter(further), Vec::new())
    };
    lone.and_then(|lone| topology.nodes().zip(seats).try_fold(lone, grow)).expect("it is valid")
}

impl Mesh {
    /// The ends have so many `seats`, and a row of so many `relays` between them. Nobody has been elected.
    pub fn new(relays: u32, seats: [usize; 2], settings: Settings) -> Mesh {
        let row = [vec![NodeId::SENDER], (0..relays).map(NodeId::relay).collect(), vec![NodeId::RECEIVER]].concat();
        let topology = Topology { relays, links: row.windows(2).map(|link| (link[0], link[1])).collect() };
        let (clock, mesh_endpoints, relays, paused, sent, events, closed, agenda, open) = Default::default();
        let authority = authority(&topology, seats);
        let mut mesh = Mesh {
            clock,
            mesh_endpoints,
            relays,
            paused,
            carries: |_| true,
            sent,
            events,
            closed,
            topology,
            authority,
            settings,
            agenda,
            open,
            count: 0,
        };
        let everybody = mesh.charter(NodeId::SENDER);
        everybody.certificates.iter().for_each(|certificate| mesh.start(certificate.unverified().node));
        mesh
    }

    /// Nodes get the new charters when they start or are reloaded.
    #[cfg(test)]
    pub fn issue(&mut self, seats: [usize; 2]) {
        self.authority = authority(&self.topology, seats);
    }

    pub fn charter(&self, node: NodeId) -> Verified<Charter> {
        let root = SecretKey::from_seed(ROOT_SEED).public().signing;
        self.authority.charter(node).verify(&root).expect("it was just signed")
    }

    pub fn start(&mut self, node: NodeId) {
        self.cut_power(node);
        let (charter, seed) = (self.charter(node), blake3::hash(&encode(&self.next_number())).into());
        if node.is_relay() {
            self.relays.insert(node, Relay::new(charter, key(node), seed));
        } else {
            self.mesh_endpoints.insert(node, MeshEndpoint::new(charter, key(node), self.settings.clone(), seed));
        }
    }

    pub fn reload(&mut self, node: NodeId) {
        let (now, charter) = (self.clock.now, self.charter(node));
        if let Some(relay) = self.relays.get_mut(&node) {
            relay.reload(now, charter, key(node));
        } else if let Some(mesh_endpoint) = self.mesh_endpoints.get_mut(&node) {
            mesh_endpoint.reload(now, charter, key(node));
        }
    }

    /// Its neighbours are told nothing, not even once it is back.
    pub fn cut_power(&mut self, node: NodeId) {
        _ = (self.mesh_endpoints.remove(&node), self.relays.remove(&node), self.paused.remove(&node));
        self.open.retain(|&(owner, _), _| owner != node);
    }

    /// A thief of that relay's key calls `to` in its name, once for each frame, since any may have it cut off.
    pub fn squat(&mut self, relay: NodeId, to: NodeId, frames: impl IntoIterator<Item = Bytes>) {
        assert!(relay.is_relay() && relay.index() < self.topology.node_count());
        for frame in frames {
            let (now, call) = (self.clock.now, Connection { peer: relay, side: Side::Accepted(self.next_number()) });
            let Some(machine) = self.machine(to) else { return };
            for input in [Input::Connected(call), Input::Frame(call, frame), Input::Disconnected(call)] {
                machine.handle_input(now, input);
            }
        }
    }

    pub fn wait(&mut self, span: Duration) {
        self.wait_for(span, |_| false);
    }

    /// Returns how long it took until the goal was met.
    pub fn wait_for(&mut self, span: Duration, goal: impl Fn(&Mesh) -> bool) -> Option<Duration> {
        let start = self.clock.now;
        loop {
            let nodes: Vec<_> = self.mesh_endpoints.keys().chain(self.relays.keys()).copied().collect();
            self.deliver();
            let timeouts: Vec<_> = nodes.into_iter().filter_map(|node| self.take_turn(node)).collect();
            if goal(self) {
                return Some(self.clock.now - start);
            }
            let arrival = self.agenda.iter().find(|(_, (to, ..))| !self.paused.contains(to)).map(|(&(at, _), _)| at);
            if !self.clock.advance(timeouts.into_iter().chain(arrival).min(), start + span) {
                return None;
            }
        }
    }

    /// No relay's record is evidence against it. Returns how many could sign one just now.
    pub fn audit(&mut self) -> usize {
        let judge = |relay: &mut Relay| {
            let slide = relay.slide_mut();
            let (accused, record) = (slide.charter.certificate(slide.charter.node)?.clone(), slide.sign_record()?);
            let evidence = Evidence { accused, proof: Proof::Record(Box::new(record)) };
            assert_eq!(evidence.verify(slide.charter.signer()), Err(BadEvidence::Innocent));
            Some(())
        };
        self.relays.values_mut().filter_map(judge).count()
    }

    fn deliver(&mut self) {
        let now = self.clock.now;
        let due = self.agenda.extract_if(..=(now, u32::MAX), |_, (to, ..)| !self.paused.contains(to));
        for (_, (node, number, input)) in Vec::from_iter(due) {
            let on = input.connection();
            if self.open.get(&(node, on)) == Some(&number) {
                if let Input::Disconnected(_) = input {
                    self.open.remove(&(node, on));
                }
                self.machine(node).expect("it has a connection").handle_input(now, input);
            }
        }
    }

    fn take_turn(&mut self, node: NodeId) -> Option<Instant> {
        let now = self.clock.now;
        if self.machine(node)?.poll_timeout().is_some_and(|due| due <= now) {
            self.machine(node)?.handle_timeout(now);
        }
        while let Some(output) = self.machine(node)?.poll_output(now) {
            self.handle_output(node, output);
        }
        while let Some(event) = self.mesh_endpoints.get_mut(&node).and_then(MeshEndpoint::poll_event) {
            assert!(!matches!(event, Event::Convicted(_)), "{node} has convicted an honest relay");
            assert!(self.mesh_endpoints[&node].is_leading(), "{node} follows, and was given {event:?}");
            self.events.push((node, event));
        }
        self.machine(node)?.poll_timeout()
    }

    fn handle_output(&mut self, node: NodeId, output: Output) {
        match output {
            Output::Dial(peer) if self.machine(peer).is_some() => self.connect(node, Connection::dialled(peer)),
            Output::Dial(_) | Output::Keep(_) => {}
            Output::Close(own) => {
                self.tell(node, own, Input::Disconnected);
                self.closed.extend(self.open.remove(&(node, own)).map(|_| (node, own.peer)));
            }
            Output::Send(own, transmit) => {
                let bytes = on_the_wire(&transmit);
                let sent = Sent { from: node, frame: Frame::decode(bytes.clone()).expect("it is honest") };
                let is_follower =
                    self.mesh_endpoints.get(&sent.from).is_some_and(|mesh_endpoint| !mesh_endpoint.is_leading());
                assert!(!is_follower || matches!(sent.frame, Frame::Heartbeat | Frame::Role { .. }), "{node} follows");
                if (self.carries)(&sent) {
                    self.tell(node, own, |other| Input::Frame(other, bytes));
                }
                self.sent.push(sent);
            }
        }
    }

    fn connect(&mut self, node: NodeId, own: Connection) {
        if !self.open.contains_key(&(node, own)) {
            let number = self.next_number();
            let call = Connection { peer: node, side: Side::Accepted(number) };
            for (owner, connection) in [(node, own), (own.peer, call)] {
                self.open.insert((owner, connection), number);
                self.post(owner, number, Input::Connected(connection));
            }
        }
    }

    /// The other end of a connection, if `node` has it.
    fn tell(&mut self, node: NodeId, own: Connection, input: impl FnOnce(Connection) -> Input) {
        if let Some(&number) = self.open.get(&(node, own)) {
            let side = if own.side == Side::Dialled { Side::Accepted(number) } else { Side::Dialled };
            self.post(own.peer, number, input(Connection { peer: node, side }));
        }
    }

    fn post(&mut self, node: NodeId, connection: u32, input: Input) {
        let place = (self.clock.now + DELAY, self.next_number());
        self.agenda.insert(place, (node, connection, input));
    }

    /// `None` unless it runs.
    fn machine(&mut self, node: NodeId) -> Option<&mut dyn Machine> {
        match node {
            _ if self.paused.contains(&node) => None,
            _ if node.is_relay() => Some(self.relays.get_mut(&node)?),
            _ => Some(self.mesh_endpoints.get_mut(&node)?),
        }
    }

    fn next_number(&mut self) -> u32 {
        self.count += 1;
        self.count
    }
}
