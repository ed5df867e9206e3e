//! Two real ports, and a mesh that carries their packets in no time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use scree_base::{Life, NodeId};
use scree_mesh::account::Discard;
use scree_mesh::wire::{Answer, Course, Frame, Map, Note, Outcome, Packet, PacketId, Refusal};
use scree_mesh::{Connection, Event, Input, Machine, Output, Port, Settings, Side};

use super::relays::{CAST, CORRUPT, Fate, HONEST, Puppet};
use crate::cast::{life, on_the_wire};
use crate::clock::Clock;

/// Far more than any one instant calls for, so ports that answer each other for ever are caught.
const INPUTS_PER_INSTANT_MAX: usize = 20_000;
const RECENT_MAX: usize = 64;

pub struct Mesh {
    pub clock: Clock,
    pub ports: [Port; 2],
    pub puppets: BTreeMap<NodeId, Puppet>,
    /// Packets that the corrupt relays can tell lies about, newest first.
    pub recent: VecDeque<Passage>,
    /// The far ends' deliveries, newest first.
    pub answers: VecDeque<(PacketId, Answer)>,
    /// What the relays claim that floods went through. `None` is the truth.
    pub trail: Option<Vec<NodeId>>,
    pub items_delivered: usize,
    /// The status that each end was last given.
    pub statuses: [Bytes; 2],
    pub convicted: Vec<NodeId>,
    connections: BTreeSet<(Connection, NodeId)>,
    inputs: VecDeque<(NodeId, Input)>,
}

/// A packet, and where it entered the mesh.
#[derive(Clone)]
pub struct Passage {
    pub origin: NodeId,
    pub first_hop: NodeId,
    pub id: PacketId,
    pub packet: Packet,
}

impl Mesh {
    pub fn new() -> Mesh {
        Mesh::with(&Settings::default())
    }

    pub fn with(settings: &Settings) -> Mesh {
        let port = |end| {
            Port::new(CAST.charter(end).clone(), CAST.key(end).clone(), settings.clone(), [end.index() as u8; 32])
        };
        Mesh {
            clock: Clock::default(),
            ports: [NodeId::SENDER, NodeId::RECEIVER].map(port),
            puppets: CORRUPT.into_iter().chain([HONEST]).map(|relay| (relay, Puppet::new(relay))).collect(),
            recent: VecDeque::new(),
            answers: VecDeque::new(),
            trail: None,
            items_delivered: 0,
            statuses: Default::default(),
            convicted: Vec::new(),
            connections: BTreeSet::new(),
            inputs: VecDeque::new(),
        }
    }

    pub fn wait(&mut self, span: Duration) {
        let end = self.clock.now + span;
        self.settle();
        while self.clock.advance(self.ports.iter().filter_map(Port::poll_timeout).min(), end) {
            let now = self.clock.now;
            let is_due = |port: &&mut Port| port.poll_timeout().is_some_and(|due| due <= now);
            self.ports.iter_mut().filter(is_due).for_each(|port| port.handle_timeout(now));
            self.settle();
        }
    }

    pub fn disconnect(&mut self, relay: NodeId, end: NodeId) {
        for connection in [Connection::dialled(relay), call(relay)] {
            if self.connections.remove(&(connection, end)) {
                self.inputs.push_back((end, Input::Disconnected(connection)));
            }
        }
    }

    pub fn send(&mut self, from: NodeId, end: NodeId, frame: &Frame) {
        let from = if frame.is_outward() != Some(false) { call(from) } else { Connection::dialled(from) };
        if from.side != Side::Dialled {
            self.connect(from, end);
        }
        self.inputs.push_back((end, Input::Frame(from, on_the_wire(&frame.encode()))));
    }

    pub fn puppet(&mut self, relay: NodeId) -> &mut Puppet {
        self.puppets.get_mut(&relay).expect("it is a relay of the mesh")
    }

    /// Takes the packet along its map for as far as the relays let it go.
    pub fn carry(&mut self, Passage { origin, first_hop, id, packet }: Passage) {
        if packet.header.unverified().timetable().is_some() {
            return self.carry_timed(&Passage { origin, first_hop, id, packet });
        }
        let Course::Shaped(map) = &packet.header.unverified().course else { return };
        let mut holder = first_hop;
        for _ in 0..map.exits.len() {
            let (note, next) = self.hop((origin, id), map, holder);
            note.into_iter().for_each(|note| self.send(first_hop, origin, &Frame::Note { packet: id, note }));
            match next {
                Some(relay) if relay.is_relay() => holder = relay,
                Some(end) => return self.arrive(holder, end, packet.clone()),
                None => return,
            }
        }
    }

    /// What the holder tells the origin, and who has the packet next.
    fn hop(&mut self, about: (NodeId, PacketId), map: &Map, holder: NodeId) -> (Option<Note>, Option<NodeId>) {
        let Some(next) = map.exits.iter().find(|exit| exit.from == holder).map(|exit| exit.to) else {
            let asked = self.puppet(holder);
            return ((!asked.conduct.withholds_record).then(|| Note::Record(asked.record())), None);
        };
        let outcome = match self.puppet(holder).conduct.fate {
            Fate::Passed if next.is_relay() => {
                let custody = self.puppet(next).take(holder, life(0), about.1);
                self.puppet(holder).passed(custody)
            }
            // The far port's own custody statement is reported when it comes.
            Fate::Passed | Fate::PassedSilently => return (None, Some(next)),
            Fate::Held => Outcome::Holding,
            Fate::Discarded => Outcome::Discarded(Discard::Expired),
            Fate::Dropped | Fate::Refused | Fate::Ignored => return (None, None),
        };
        let next_holder = matches!(outcome, Outcome::Passed { .. }).then_some(next);
        (Some(self.puppet(holder).report(about, outcome, next)), next_holder)
    }

    pub fn arrive(&mut self, last_hop: NodeId, end: NodeId, packet: Packet) {
        self.send(last_hop, end, &Frame::Offer { giver_life: life(0), packet });
    }

    fn connect(&mut self, connection: Connection, end: NodeId) {
        if self.connections.insert((connection, end)) {
            self.inputs.push_back((end, Input::Connected(connection)));
        }
    }

    fn settle(&mut self) {
        for _ in 0..INPUTS_PER_INSTANT_MAX {
            [NodeId::SENDER, NodeId::RECEIVER].into_iter().for_each(|end| self.drain(end));
            let Some((end, input)) = self.inputs.pop_front() else { return };
            self.ports[end.index()].handle_input(self.clock.now, input);
        }
        panic!("the ports never come to rest");
    }

    fn drain(&mut self, end: NodeId) {
        while let Some(output) = self.ports[end.index()].poll_output(self.clock.now) {
            match output {
                Output::Dial(relay) => self.connect(Connection::dialled(relay), end),
                Output::Keep(_) => {}
                Output::Close(connection) => _ = self.connections.remove(&(connection, end)),
                Output::Send(to, transmit) => {
                    let frame = Frame::decode(on_the_wire(&transmit)).expect("a port's frames parse");
                    self.handle_frame(end, to.peer, frame);
                }
            }
        }
        while let Some(event) = self.ports[end.index()].poll_event() {
            match event {
                Event::Item(_) => self.items_delivered += 1,
                Event::Convicted(conviction) => self.convicted.push(conviction.verdict.relay),
                Event::Status(status) => self.statuses[end.index()] = status,
            }
        }
    }

    fn handle_frame(&mut self, end: NodeId, relay: NodeId, frame: Frame) {
        let (fate, level) = (self.puppet(relay).conduct.fate, self.puppet(relay).level());
        match frame {
            _ if fate == Fate::Ignored => {}
            Frame::Ping => self.send(relay, end, &Frame::Pong { level }),
            Frame::Offer { packet, .. } if fate == Fate::Refused => {
                let packet = packet.header.unverified().id();
                self.send(relay, end, &Frame::Refusal { packet, reason: Refusal::Full, level });
            }
            Frame::Offer { giver_life, packet } => {
                let id = packet.header.unverified().id();
                self.handle_offer(giver_life, Passage { origin: end, first_hop: relay, id, packet });
            }
            Frame::Custody { custody, .. } if fate == Fate::Passed => {
                let packet = custody.unverified().packet;
                let outcome = self.puppet(relay).passed(custody);
                let origin = end.far_end().expect("it is an endpoint");
                let note = self.puppet(relay).report((origin, packet), outcome, end);
                self.pass_back(packet, note);
            }
            Frame::Note { packet, note } => self.pass_back(packet, note),
            Frame::Answer { packet, answer } => {
                self.send(relay, end, &Frame::Received { packet });
                self.answers.push_front((packet, answer.clone()));
                self.answers.truncate(RECENT_MAX);
                self.pass_answer_back(packet, answer);
            }
            Frame::Beacon(_) if relay == HONEST => self.send(HONEST, end.far_end().expect("it is an endpoint"), &frame),
            Frame::Flood { packet, .. } if relay == HONEST => {
                let (far_end, trail) = (end.far_end().expect("it is an endpoint"), self.trail.clone());
                self.send(HONEST, far_end, &Frame::Flood { trail: trail.unwrap_or(vec![HONEST]), packet });
            }
            _ => {}
        }
    }

    fn handle_offer(&mut self, giver_life: Life, passage: Passage) {
        let Passage { origin, first_hop, .. } = passage;
        let custody = self.puppet(first_hop).take(origin, giver_life, passage.id);
        let level = self.puppet(first_hop).level();
        self.send(first_hop, origin, &Frame::Custody { custody, level });
        self.recent.push_front(passage.clone());
        self.recent.truncate(RECENT_MAX);
        self.carry(passage);
    }

    fn pass_back(&mut self, packet: PacketId, note: Note) {
        if let Some(&Passage { origin, first_hop, .. }) = self.recent.iter().find(|passage| passage.id == packet) {
            self.send(first_hop, origin, &Frame::Note { packet, note });
        }
    }
}

fn call(relay: NodeId) -> Connection {
    *Connection::calls(relay).start()
}
