//! Two real endpoints, and a mesh that carries their packets in no time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use scree_base::{Incarnation, NodeId, Signed};
use scree_mesh::account::Custody;
use scree_mesh::wire::{Answer, Frame, Micros, Outcome, Packet, PacketId, Report};
use scree_mesh::{Connection, Event, Input, Machine, MeshEndpoint, Output, Settings, Side};

use super::relays::{CAST, CORRUPT, Fate, HONEST, Puppet};
use crate::cast::{incarnation, on_the_wire};
use crate::clock::Clock;

/// Far more than any one instant calls for, so endpoints that answer each other for ever are caught.
const INPUTS_PER_INSTANT_MAX: usize = 20_000;
const RECENT_MAX: usize = 64;

pub struct Mesh {
    pub clock: Clock,
    pub endpoints: [MeshEndpoint; 2],
    pub puppets: BTreeMap<NodeId, Puppet>,
    /// Packets that the corrupt relays can tell lies about, newest first.
    pub recent: VecDeque<Passage>,
    /// The far ends' deliveries, newest first.
    pub answers: VecDeque<(PacketId, Answer)>,
    /// The far ends' acknowledgements, newest first.
    pub acks: VecDeque<(PacketId, Outcome)>,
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

impl Passage {
    /// From the origin on. A flood or a packet with a timetable gets no further than the first hop.
    pub fn path(&self) -> Vec<NodeId> {
        let plan =
            self.packet.header.unverified().forwarding_graph().into_iter().flat_map(|it| it.plan(self.first_hop));
        [self.origin, self.first_hop].into_iter().chain(plan.map(|next_hop| next_hop.to)).collect()
    }
}

impl Mesh {
    pub fn new() -> Mesh {
        Mesh::with(&Settings::default())
    }

    pub fn with(settings: &Settings) -> Mesh {
        let endpoint = |end| {
            MeshEndpoint::new(
                CAST.charter(end).clone(),
                CAST.key(end).clone(),
                settings.clone(),
                [end.index() as u8; 32],
            )
        };
        Mesh {
            clock: Clock::default(),
            endpoints: [NodeId::SENDER, NodeId::RECEIVER].map(endpoint),
            puppets: CORRUPT.into_iter().chain([HONEST]).map(|relay| (relay, Puppet::new(relay))).collect(),
            recent: VecDeque::new(),
            answers: VecDeque::new(),
            acks: VecDeque::new(),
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
        while self.clock.advance(self.endpoints.iter().filter_map(MeshEndpoint::poll_timeout).min(), end) {
            let now = self.clock.now;
            let is_due = |endpoint: &&mut MeshEndpoint| endpoint.poll_timeout().is_some_and(|due| due <= now);
            self.endpoints.iter_mut().filter(is_due).for_each(|endpoint| endpoint.handle_timeout(now));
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

    /// Takes the packet along its planned path for as far as the relays let it go.
    pub fn carry(&mut self, passage: Passage) {
        let (header, path) = (passage.packet.header.unverified(), passage.path());
        if header.timetable().is_some() {
            return self.carry_timed(&passage);
        }
        if header.forwarding_graph().is_none() {
            let far_end = passage.origin.far_end().expect("it is an endpoint");
            return self.send(passage.first_hop, far_end, &Frame::Flood(passage.packet));
        }
        for place in 1..path.len() {
            if !path[place].is_relay() {
                return self.arrive(path[place - 1], path[place], passage.packet);
            }
            let (holder, is_goal) = (self.puppet(path[place]), place + 1 == path.len());
            let (outcome, nodes) = match holder.conduct.fate {
                _ if is_goal && holder.conduct.withholds_record => return,
                _ if is_goal => (Outcome::Record(holder.record().into()), place + 1),
                Fate::Passed | Fate::PassedSilently => continue,
                Fate::Stalled => (Outcome::Stalled { is_stuck: holder.conduct.says_down }, place + 2),
                Fate::TimedOut => (holder.timeout(Vec::new()), place + 2),
                _ if place == 1 => return,
                _ => {
                    let custody = self.sign_for_two([path[place - 1], path[place]], passage.id);
                    (self.puppet(path[place - 1]).timeout(custody), place + 1)
                }
            };
            return self.report(passage.id, &path[..nodes], outcome);
        }
    }

    /// For a packet and the next.
    pub fn sign_for_two(&mut self, [upstream, downstream]: [NodeId; 2], packet: PacketId) -> Vec<Signed<Custody>> {
        [packet, PacketId(!packet.0)]
            .map(|packet| self.puppet(downstream).take(upstream, incarnation(0), packet))
            .into()
    }

    /// Takes the report back to the origin from the last link of `path`. Nodes that are no relays add no hop.
    pub fn report(&mut self, packet: PacketId, path: &[NodeId], outcome: Outcome) {
        let mut report = Report::new(outcome);
        for nodes in path.windows(3).rev() {
            let Some(relay) = self.puppets.get(&nodes[1]) else { continue };
            if relay.conduct.fate == Fate::PassedSilently {
                return;
            }
            relay.wrap((path[0], packet), [nodes[0], nodes[2]], &mut report);
        }
        self.send(path[1], path[0], &Frame::Report { packet, report });
    }

    pub fn arrive(&mut self, last_hop: NodeId, end: NodeId, packet: Packet) {
        self.send(last_hop, end, &Frame::Offer { upstream_incarnation: incarnation(0), patience: Micros(0), packet });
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
            self.endpoints[end.index()].handle_input(self.clock.now, input);
        }
        panic!("the endpoints never come to rest");
    }

    fn drain(&mut self, end: NodeId) {
        while let Some(output) = self.endpoints[end.index()].poll_output(self.clock.now) {
            match output {
                Output::Dial(relay) => self.connect(Connection::dialled(relay), end),
                Output::Keep(_) => {}
                Output::Close(connection) => _ = self.connections.remove(&(connection, end)),
                Output::Send(to, transmit) => {
                    let frame = Frame::decode(on_the_wire(&transmit)).expect("an endpoint's frames parse");
                    self.handle_frame(end, to.peer, frame);
                }
            }
        }
        while let Some(event) = self.endpoints[end.index()].poll_event() {
            match event {
                Event::Item(_) => self.items_delivered += 1,
                Event::Convicted(conviction) => self.convicted.push(conviction.verdict.relay),
                Event::Status(status) => self.statuses[end.index()] = status,
            }
        }
    }

    fn handle_frame(&mut self, end: NodeId, relay: NodeId, frame: Frame) {
        let fate = self.puppet(relay).conduct.fate;
        let passage =
            |packet: Packet| Passage { origin: end, first_hop: relay, id: packet.header.unverified().id(), packet };
        match frame {
            _ if fate == Fate::Ignored => {}
            Frame::Ping(number) => self.send(relay, end, &Frame::Pong(number)),
            Frame::Offer { packet, .. } if fate == Fate::Refused => {
                let received = on_the_wire(&Frame::Received { packet: passage(packet).id }.encode());
                self.inputs.push_back((end, Input::Frame(Connection::dialled(relay), received)));
            }
            Frame::Offer { upstream_incarnation, packet, .. } => {
                self.handle_offer(upstream_incarnation, passage(packet))
            }
            Frame::Report { packet, report } => self.pass_back(packet, [relay, end], report.outcome),
            Frame::Answer { packet, answer } => {
                self.send(relay, end, &Frame::Received { packet });
                self.answers.push_front((packet, answer.clone()));
                self.answers.truncate(RECENT_MAX);
                self.pass_answer_back(packet, answer);
            }
            Frame::Beacon(_) if relay == HONEST => self.send(HONEST, end.far_end().expect("it is an endpoint"), &frame),
            Frame::Flood(packet) => {
                self.remember(passage(packet.clone()));
                if relay == HONEST {
                    self.carry(passage(packet));
                }
            }
            _ => {}
        }
    }

    fn handle_offer(&mut self, upstream_incarnation: Incarnation, passage: Passage) {
        let Passage { origin, first_hop, .. } = passage;
        let custody = self.puppet(first_hop).take(origin, upstream_incarnation, passage.id);
        let height = self.puppet(first_hop).height();
        self.send(first_hop, origin, &Frame::Taken { packet: passage.id, height });
        self.send(first_hop, origin, &Frame::Custody(custody));
        self.remember(passage.clone());
        self.carry(passage);
    }

    fn remember(&mut self, passage: Passage) {
        self.recent.push_front(passage);
        self.recent.truncate(RECENT_MAX);
    }

    fn pass_back(&mut self, packet: PacketId, last_link: [NodeId; 2], ack: Outcome) {
        self.acks.push_front((packet, ack.clone()));
        self.acks.truncate(RECENT_MAX);
        for mut path in self.recent.iter().filter(|it| it.id == packet).map(Passage::path).collect::<Vec<_>>() {
            path.extend(path.ends_with(&last_link[..1]).then_some(last_link[1]));
            if path.ends_with(&last_link) {
                self.report(packet, &path, ack.clone());
            }
        }
    }
}

fn call(relay: NodeId) -> Connection {
    *Connection::calls(relay).start()
}
