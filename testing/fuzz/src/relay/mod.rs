//! One honest relay among hostile neighbours that hold their own real keys and a stock of signed packets.
//!
//! Whatever they do, it stays within its memory and its caps, never signs anything that convicts it, carries an honest
//! neighbour's packet at once, and falls silent when they leave it alone.

pub mod flooding;
pub mod fronts;
pub mod parts;
mod step;
mod stock;
#[cfg(test)]
mod tests;
mod timed;
mod watch;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use scree_base::{Incarnation, NodeId};
use scree_mesh::account::{Custody, Ledger};
use scree_mesh::limits::BUFFER_BYTES_MAX;
use scree_mesh::wire::{Frame, Hop, Micros, Outcome, Packet, PacketId, ReportKey};
use scree_mesh::{Connection, Input, Machine, Output, Relay, Side};
use step::Step;
use stock::{CAST, DOWNSTREAM, HOSTILE, RELAY, STOCK, UPSTREAM};
use timed::{TimedStep, Trips};
use watch::Watch;

use crate::cast::{incarnation, on_the_wire};
use crate::clock::{Clock, Magnitude};
use crate::script::steps;

/// The buffer, and a quarter as much for headers, transits, replay windows and this bench.
pub const HEAP_BYTES_MAX: usize = BUFFER_BYTES_MAX + BUFFER_BYTES_MAX / 4;
const SIEGE_STEPS_MAX: usize = 6000;
/// The bench counts toward the heap too.
const TO_HONEST_MAX: usize = 1023;
/// Longer than any packet of the stock may wait for its report.
const DEADLINE_MAX: Duration = Duration::from_millis(300);
/// The scheduled mode dials each downstream node ten times a second. Beyond that, timers come only from what neighbours
/// did.
const TIMEOUTS_PER_S_MAX: f64 = 100.0;
const TIMEOUTS_PER_INPUT_MAX: usize = 8;

/// A few steps, so that millions of inputs can be tried.
pub fn skirmish(input: &[u8]) {
    let mut bench = Bench::new();
    for step in steps::<Step>(input) {
        step.take(&mut bench, 0);
    }
    bench.finish();
}

/// Pairs of steps, each repeated up to thousands of times, so that every bound is reached.
pub fn siege(input: &[u8]) {
    let (mut bench, mut steps_left) = (Bench::new(), SIEGE_STEPS_MAX);
    for (rounds, pair) in steps::<(u8, [Step; 2])>(input) {
        let rounds = (u32::from(Magnitude(rounds / 3)) as usize + 1).min(steps_left / pair.len());
        (0..rounds).for_each(|round| pair.iter().for_each(|step| step.take(&mut bench, round)));
        steps_left -= rounds * pair.len();
    }
    bench.finish();
}

/// A skirmish in which the scheduled mode's frames are played too.
pub fn timed(input: &[u8]) {
    let mut bench = Bench::new();
    [UPSTREAM, DOWNSTREAM].into_iter().for_each(|peer| bench.connect(peer));
    for step in steps::<TimedStep>(input) {
        step.take(&mut bench);
        bench.confirm_as_honest();
    }
    bench.check_timed_trip();
    bench.finish();
}

/// The relay under test, and what its neighbours know of it.
struct Bench {
    relay: Relay,
    /// Known from its first offer.
    relay_incarnation: Incarnation,
    clock: Clock,
    watch: Watch,
    /// For each open connection, what awaits an answer.
    connections: BTreeMap<Connection, VecDeque<Question>>,
    /// The number of each neighbour's latest call.
    calls: BTreeMap<NodeId, u32>,
    /// Those that the relay has dialled since they were last connected.
    dials: BTreeSet<NodeId>,
    ledgers: BTreeMap<NodeId, Ledger>,
    /// The latest that the relay has sent to its honest neighbours.
    to_honest: Vec<(NodeId, Frame)>,
    latest_flood: PacketId,
    trips: Trips,
    /// The scheduled mode's packets and answers among that, oldest first.
    unconfirmed: VecDeque<(Connection, PacketId)>,
    inputs: usize,
    timeouts: usize,
}

#[derive(Clone, Copy)]
enum Question {
    Offer(PacketId),
    Ping(u32),
}

impl Bench {
    fn new() -> Bench {
        let mut bench = Bench {
            relay: Relay::new(CAST.charter(RELAY).clone(), CAST.key(RELAY).clone(), [0; 32]),
            relay_incarnation: incarnation(0),
            clock: Clock::default(),
            watch: Watch::default(),
            connections: BTreeMap::new(),
            calls: BTreeMap::new(),
            dials: BTreeSet::new(),
            ledgers: BTreeMap::new(),
            to_honest: Vec::new(),
            latest_flood: PacketId(0),
            trips: Trips::default(),
            unconfirmed: VecDeque::new(),
            inputs: 0,
            timeouts: 0,
        };
        HOSTILE[..2].iter().for_each(|&peer| bench.connect(peer));
        bench
    }

    /// The neighbour calls, and answers a dial.
    fn connect(&mut self, peer: NodeId) {
        self.end(self.call(peer));
        self.dials.remove(&peer);
        self.unconfirmed.retain(|(to, _)| to.peer != peer);
        *self.calls.entry(peer).or_default() += 1;
        for connection in [Connection::dialled(peer), self.call(peer)] {
            self.connections.insert(connection, VecDeque::new());
            self.input(Input::Connected(connection));
        }
    }

    fn disconnect(&mut self, peer: NodeId) {
        [Connection::dialled(peer), self.call(peer)].into_iter().for_each(|connection| self.end(connection));
    }

    fn end(&mut self, connection: Connection) {
        if self.connections.remove(&connection).is_some() {
            self.input(Input::Disconnected(connection));
        }
    }

    fn call(&self, peer: NodeId) -> Connection {
        Connection { peer, side: Side::Accepted(self.calls.get(&peer).copied().unwrap_or(0)) }
    }

    fn send(&mut self, peer: NodeId, frame: &Frame) {
        let from = if frame.is_outward() != Some(false) { self.call(peer) } else { Connection::dialled(peer) };
        self.send_on(from, frame);
    }

    fn send_on(&mut self, from: Connection, frame: &Frame) {
        self.input(Input::Frame(from, on_the_wire(&frame.encode())));
    }

    fn input(&mut self, input: Input) {
        self.inputs += 1;
        self.relay.handle_input(self.clock.now, input);
        self.drain();
    }

    fn wait(&mut self, span: Duration) {
        let end = self.clock.now + span;
        while self.clock.advance(self.relay.poll_timeout(), end) {
            self.timeouts += 1;
            self.relay.handle_timeout(self.clock.now);
            self.drain();
        }
        let timeouts_max = (self.clock.now.since_start().as_secs_f64() * TIMEOUTS_PER_S_MAX) as usize;
        assert!(self.timeouts <= timeouts_max + self.inputs * TIMEOUTS_PER_INPUT_MAX, "timers fire too often");
    }

    fn pause(&mut self, span: Duration) {
        self.clock.advance(None, self.clock.now + span);
    }

    fn next_question(&mut self, peer: NodeId) -> Option<Question> {
        self.connections.get_mut(&Connection::dialled(peer))?.pop_front()
    }

    fn true_custody(&mut self, downstream: NodeId, packet: PacketId) -> Custody {
        self.ledgers.entry(downstream).or_insert_with(|| Ledger::new(downstream, incarnation(0))).take(
            RELAY,
            self.relay_incarnation,
            packet,
        )
    }

    fn drain(&mut self) {
        while let Some(output) = self.relay.poll_output(self.clock.now) {
            match output {
                Output::Dial(peer) | Output::Keep(Connection { peer, .. }) => {
                    assert!(CAST.charter(RELAY).is_neighbour(peer));
                    self.dials.extend(matches!(output, Output::Dial(_)).then_some(peer));
                }
                Output::Close(connection) => _ = self.connections.remove(&connection),
                Output::Send(to, transmit) => {
                    let bytes = transmit.head.len() + transmit.body.len();
                    let frame = Frame::decode(transmit.head).expect("the relay's frames parse");
                    self.watch.handle_frame(self.clock.now, to, &frame, bytes, |packet| self.trips.contains(packet));
                    self.deliver(to, frame);
                }
            }
        }
    }

    fn deliver(&mut self, to: Connection, frame: Frame) {
        let questions = self.connections.get_mut(&to).expect("the relay sends only on open connections");
        match &frame {
            Frame::Ping(number) => questions.push_back(Question::Ping(*number)),
            Frame::Offer { upstream_incarnation, packet, .. } => {
                self.relay_incarnation = *upstream_incarnation;
                questions.push_back(Question::Offer(packet.header.unverified().id()));
            }
            _ => {}
        }
        if !HOSTILE.contains(&to.peer) {
            self.trips.check_for_honest(&frame);
            flooding::check_for_honest(&frame);
            match &frame {
                Frame::Answer { packet, .. } => self.unconfirmed.push_back((to, *packet)),
                Frame::Offer { packet, .. } if packet.header.unverified().timetable().is_some() => {
                    self.unconfirmed.push_back((to, packet.header.unverified().id()));
                }
                _ => {}
            }
            self.to_honest.push((to.peer, frame));
            if self.to_honest.len() > TO_HONEST_MAX {
                self.to_honest.drain(..TO_HONEST_MAX / 2);
            }
        }
    }

    /// Each check costs signatures, so an input that never got the relay to sign is spared them.
    fn finish(mut self) {
        if self.watch.taken(0).is_some() {
            self.check_honest_links();
            self.check_record(&STOCK.audits[0]);
            self.check_timeout();
            self.check_record(&STOCK.audits[1]);
        }
        // Long enough for a link whose neighbour has stretched its round trip with every answer.
        self.wait(Duration::from_secs(60) + self.clock.now.since_start() * 32);
        assert_eq!(self.relay.poll_timeout(), None, "the relay never comes to rest");
        assert!(!self.connections.keys().any(|call| self.watch.owes_custody(call)), "a packet is never signed for");
    }

    fn check_honest_links(&mut self) {
        self.connect(DOWNSTREAM);
        self.to_honest.clear();
        self.offer_honestly(&STOCK.probe);
        let is_passed_on = self.to_honest.iter().any(|sent| matches!(sent, (DOWNSTREAM, Frame::Offer { .. })));
        assert!(is_passed_on, "hostile neighbours have starved an honest link");
    }

    /// The honest downstream node never answers.
    fn check_timeout(&mut self) {
        self.wait(DEADLINE_MAX);
        let probe = STOCK.probe.header.unverified().id();
        let timeout = self.to_honest.iter().find_map(|sent| match sent {
            (UPSTREAM, Frame::Report { packet, report }) if matches!(report.outcome, Outcome::Timeout { .. }) => {
                (*packet == probe).then(|| report.clone())
            }
            _ => None,
        });
        let mut report = timeout.expect("the relay leaves the blame with its honest upstream node's link");
        assert_eq!(report.hops[0].downstream, DOWNSTREAM);
        report.hops.push(Hop { downstream: RELAY, ..report.hops[0] });
        let key = ReportKey::new(CAST.key(RELAY), &CAST.key(NodeId::SENDER).public());
        assert_eq!(report.authentic_hops(probe, UPSTREAM, |_| Some(key.clone())), 2);
    }

    fn check_record(&mut self, audit: &Packet) {
        self.offer(UPSTREAM, audit.clone());
        let last = self.to_honest.iter().rfind(|(_, frame)| !matches!(frame, Frame::Custody(_)));
        let Some((UPSTREAM, Frame::Report { report, .. })) = last else { panic!("the relay is silent") };
        assert!(matches!(report.outcome, Outcome::Record(_)), "the relay does not give its record");
    }

    fn offer_honestly(&mut self, packet: &Packet) {
        self.connect(UPSTREAM);
        self.offer(UPSTREAM, packet.clone());
    }

    fn offer(&mut self, upstream: NodeId, packet: Packet) {
        self.send(upstream, &offer(packet));
    }
}

fn offer(packet: Packet) -> Frame {
    Frame::Offer { upstream_incarnation: incarnation(0), patience: Micros(0), packet }
}
