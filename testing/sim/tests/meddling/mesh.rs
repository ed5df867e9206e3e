//! Real mesh endpoints and relays on a virtual clock. What a corrupt relay wants to send is first shown to the test.

use std::collections::BTreeMap;
use std::time::Duration;

use scree_base::{Authority, Charter, Instant, NodeId, SecretKey, Topology, Verified};
use scree_mesh::wire::Frame;
use scree_mesh::{Connection, Event, Input, Machine, MeshEndpoint, Output, Relay, Settings, Side, Transmit};

const DELAY: Duration = Duration::from_millis(1);
const STEP: Duration = Duration::from_micros(500);

pub struct Mesh {
    pub now: Instant,
    pub mesh_endpoints: Vec<MeshEndpoint>,
    pub corrupt: Vec<NodeId>,
    /// These can call, but nobody answers at the addresses that their neighbours have for them.
    pub elsewhere: Vec<NodeId>,
    pub delivered_bytes: usize,
    /// What each of `mesh_endpoints` has been given, if it `keeps_events`. It does where there are twins.
    pub events: Vec<Vec<Event>>,
    pub keeps_events: bool,
    relays: Vec<Relay>,
    /// For each mesh endpoint after the first two: whose key it has, and the only relay that has its address.
    twins: Vec<(NodeId, NodeId)>,
    /// What has yet to reach a node, and over which connection.
    agenda: BTreeMap<(Instant, u64), (NodeId, u64, Input)>,
    /// Each open end: the connection's number, and the other end.
    open: BTreeMap<(NodeId, Connection), (u64, Connection)>,
    count: u64,
}

pub fn key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([node.index() as u8; 32])
}

/// Each relay links the two ends.
pub fn side_by_side(relays: u32) -> Topology {
    let links = (0..relays).map(NodeId::relay).flat_map(|it| [(NodeId::SENDER, it), (it, NodeId::RECEIVER)]);
    Topology { relays, links: links.collect() }
}

fn charter(topology: &Topology, node: NodeId, keys: impl Fn(NodeId) -> SecretKey) -> Verified<Charter> {
    let root = SecretKey::from_seed([255; 32]);
    let authority = Authority::new(root.clone(), topology.clone(), |node| keys(node).public()).unwrap();
    authority.charter(node).verify(&root.public().signing).unwrap()
}

impl Mesh {
    pub fn new(topology: Topology, corrupt: Vec<NodeId>) -> Mesh {
        Mesh::with_twins(topology, corrupt, Settings::default(), Vec::new())
    }

    pub fn with_twins(
        topology: Topology,
        corrupt: Vec<NodeId>,
        settings: Settings,
        twins: Vec<(NodeId, NodeId)>,
    ) -> Mesh {
        scree_sim::use_cheap_signatures();
        let seed = |node: NodeId| [node.index() as u8; 32];
        let mesh_endpoint =
            |(node, seed)| MeshEndpoint::new(charter(&topology, node, key), key(node), settings.clone(), seed);
        let ends = topology.nodes().take(2).map(|node| (node, seed(node)));
        let ends = ends.chain(twins.iter().map(|&(end, relay)| (end, seed(relay))));
        let relay = |node| Relay::new(charter(&topology, node, key), key(node), seed(node));
        let (mesh_endpoints, relays) = (ends.map(mesh_endpoint), topology.nodes().skip(2).map(relay));
        let (mesh_endpoints, relays, (elsewhere, agenda, open)) =
            (mesh_endpoints.collect(), relays.collect(), Default::default());
        let events = vec![Vec::new(); 2 + twins.len()];
        Mesh {
            now: Instant::START,
            mesh_endpoints,
            corrupt,
            elsewhere,
            delivered_bytes: 0,
            events,
            keeps_events: !twins.is_empty(),
            relays,
            twins,
            agenda,
            open,
            count: 0,
        }
    }

    pub fn reload(&mut self, topology: &Topology, node: NodeId, keys: impl Fn(NodeId) -> SecretKey) {
        let charter = charter(topology, node, &keys);
        match node.is_relay() {
            true => self.relays[node.index() - 2].reload(self.now, charter, keys(node)),
            false => self.mesh_endpoints[node.index()].reload(self.now, charter, keys(node)),
        }
    }

    /// Ends the run, and returns what is freed with that endpoint.
    pub fn heap_bytes(mut self, end: NodeId) -> i64 {
        let mesh_endpoint = self.mesh_endpoints.remove(end.index());
        -allocation_counter::measure(|| drop(mesh_endpoint)).bytes_current
    }

    pub fn is_open(&self, node: NodeId, connection: Connection) -> bool {
        self.open.contains_key(&(node, connection))
    }

    /// Meanwhile corrupt relays send nothing.
    pub fn wait(&mut self, span: Duration) {
        self.run(span, |_, _, _, _| {});
    }

    /// `meddle` is given each frame of a corrupt relay, and sends what it likes in its place.
    pub fn run(&mut self, span: Duration, mut meddle: impl FnMut(&mut Mesh, NodeId, Connection, Frame)) {
        let end = self.now + span;
        while self.now < end {
            self.now += STEP;
            self.deliver();
            for node in (0..self.mesh_endpoints.len() + self.relays.len()).map(NodeId::from_index) {
                self.take_turn(node, &mut meddle);
            }
            for (mesh_endpoint, events) in self.mesh_endpoints.iter_mut().zip(&mut self.events) {
                while let Some(event) = mesh_endpoint.poll_event() {
                    self.delivered_bytes += if let Event::Item(item) = &event { item.len() } else { 0 };
                    events.extend(self.keeps_events.then_some(event));
                }
            }
        }
    }

    pub fn send(&mut self, from: NodeId, to: Connection, frame: &Frame) {
        let Transmit { head, body, .. } = frame.encode();
        if let Some(&(number, other)) = self.open.get(&(from, to)) {
            self.post(self.address(from, to.peer), number, Input::Frame(other, [head, body].concat().into()));
        }
    }

    pub fn dial(&mut self, node: NodeId, peer: NodeId) {
        let (own, number) = (Connection::dialled(peer), self.count);
        let other =
            Connection { peer: self.twin(node).map_or(node, |(end, _)| end), side: Side::Accepted(number as u32) };
        let peer = self.address(node, peer);
        if !self.is_open(node, own) && !self.elsewhere.contains(&peer) && self.address(peer, other.peer) == node {
            self.open.extend([((node, own), (number, other)), ((peer, other), (number, own))]);
            self.post(node, number, Input::Connected(own));
            self.post(peer, number, Input::Connected(other));
        }
    }

    fn deliver(&mut self) {
        let now = self.now;
        while let Some(due) = self.agenda.first_entry().filter(|due| due.key().0 <= now) {
            let (node, number, input) = due.remove();
            let on = input.connection();
            if self.open.get(&(node, on)).is_some_and(|&(open, _)| open == number) {
                matches!(input, Input::Disconnected(_)).then(|| self.open.remove(&(node, on)));
                self.machine(node).handle_input(now, input);
            }
        }
    }

    fn take_turn(&mut self, node: NodeId, meddle: &mut impl FnMut(&mut Mesh, NodeId, Connection, Frame)) {
        let now = self.now;
        if self.machine(node).poll_timeout().is_some_and(|due| due <= now) {
            self.machine(node).handle_timeout(now);
        }
        while let Some(output) = self.machine(node).poll_output(now) {
            match output {
                Output::Dial(peer) => self.dial(node, peer),
                Output::Keep(_) => {}
                Output::Close(own) => self.close(node, own),
                Output::Send(to, transmit) => {
                    let frame = Frame::decode([transmit.head, transmit.body].concat().into()).unwrap();
                    if self.corrupt.contains(&node) {
                        meddle(self, node, to, frame)
                    } else {
                        self.send(node, to, &frame)
                    }
                }
            }
        }
    }

    fn machine(&mut self, node: NodeId) -> &mut dyn Machine {
        match node.index().checked_sub(2) {
            None => &mut self.mesh_endpoints[node.index()],
            Some(index) if index < self.relays.len() => &mut self.relays[index],
            Some(_) => &mut self.mesh_endpoints[node.index() - self.relays.len()],
        }
    }

    /// The twins' machines are numbered after the relays.
    fn twin(&self, machine: NodeId) -> Option<(NodeId, NodeId)> {
        self.twins.get(machine.index().checked_sub(2 + self.relays.len())?).copied()
    }

    /// The machine that `from` reaches under that name.
    fn address(&self, from: NodeId, name: NodeId) -> NodeId {
        let twin = self.twins.iter().position(|&twin| twin == (name, from));
        twin.map_or(name, |twin| NodeId::from_index(2 + self.relays.len() + twin))
    }

    fn close(&mut self, node: NodeId, own: Connection) {
        if let Some((number, other)) = self.open.remove(&(node, own)) {
            self.post(self.address(node, own.peer), number, Input::Disconnected(other));
        }
    }

    fn post(&mut self, node: NodeId, number: u64, input: Input) {
        self.count += 1;
        self.agenda.insert((self.now + DELAY, self.count), (node, number, input));
    }
}
