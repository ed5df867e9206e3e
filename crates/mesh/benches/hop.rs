//! What the protocol itself spends on one hand-over, without transport: `cargo bench -p scree-mesh --bench hop`.
//!
//! Five relays stand in a chain on a virtual clock, and the turns of the middle one are timed.

use std::collections::VecDeque;
use std::hint::black_box;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use scree_base::{Authority, Instant, NodeId, SecretKey, Topology, decode};
use scree_mesh::limits::TRANSITS_MAX;
use scree_mesh::slide::{Arrival, Slide};
use scree_mesh::wire::{Course, ForwardingGraph, Header, Micros, NextHop, Outcome, Proof, VerifiedPacket};
use scree_mesh::{Connection, Input, Output, Side};

const RELAYS: u32 = 5;
const TIMED: NodeId = NodeId::relay(RELAYS / 2);
const DELAY: Duration = Duration::from_micros(2300);
const STEP: Duration = Duration::from_micros(100);
/// Only those count for which the relay has to forget an older one.
const PACKETS: u64 = 5000;
/// The fastest round of so many packets leaves out what other programs disturb.
const ROUND_PACKETS: u64 = 20;

struct Chain {
    now: Instant,
    nodes: Vec<Slide>,
    next_hops: Vec<NextHop>,
    under_way: VecDeque<(Instant, NodeId, Input)>,
    spent: Duration,
    acknowledged: u64,
}

fn main() {
    println!("| packet, bytes | gap, ms | fastest, µs | median, µs |\n|---|---|---|---|");
    for (bytes, steps) in [(57_000, 14), (57_000, 50), (1000, 2), (1000, 400)] {
        let [fastest, median] = Chain::new().run(bytes, steps).map(|time| time.as_micros());
        println!("| {bytes} | {:.1} | {fastest} | {median} |", (STEP * steps).as_secs_f64() * 1e3);
    }
}

impl Chain {
    fn new() -> Chain {
        let key = |node: NodeId| SecretKey::from_seed([node.index() as u8; 32]);
        let path = [NodeId::SENDER].into_iter().chain((0..RELAYS).map(NodeId::relay)).chain([NodeId::RECEIVER]);
        let topology = Topology { relays: RELAYS, links: path.tuple_windows().collect() };
        let root = SecretKey::from_seed([255; 32]);
        let authority = Authority::new(root.clone(), topology.clone(), |node| key(node).public()).unwrap();
        let slide = |node: NodeId| {
            let charter = authority.charter(node).verify(&root.public().signing).unwrap();
            Slide::new(charter, key(node), decode(&[node.index() as u8; 16]).unwrap())
        };
        let next_hop = |&(from, to): &_| NextHop { from, to, allowance: Micros(6000), elevation: Micros(0) };
        Chain {
            now: Instant::START,
            nodes: topology.nodes().map(slide).collect(),
            next_hops: topology.links.iter().map(next_hop).collect(),
            under_way: VecDeque::new(),
            spent: Duration::ZERO,
            acknowledged: 0,
        }
    }

    /// Returns the time for each packet, in the fastest round and in the median one.
    fn run(mut self, bytes: usize, steps: u32) -> [Duration; 2] {
        let body = Bytes::from(vec![1; bytes]);
        let round = |round| {
            for serial in round * ROUND_PACKETS..(round + 1) * ROUND_PACKETS {
                self.launch(serial, body.clone());
                (0..steps).for_each(|_| self.step());
            }
            std::mem::take(&mut self.spent) / ROUND_PACKETS as u32
        };
        let rounds =
            (0..PACKETS / ROUND_PACKETS).map(round).skip(TRANSITS_MAX / ROUND_PACKETS as usize).sorted().collect_vec();
        (0..1000).for_each(|_| self.step());
        assert!(self.acknowledged > PACKETS * 95 / 100, "only {} were acknowledged", self.acknowledged);
        [rounds[0], rounds[rounds.len() / 2]]
    }

    fn launch(&mut self, serial: u64, body: Bytes) {
        let (rtt, slack, margin, next_hops) = (Micros(28_000), Micros(1000), Micros(5000), self.next_hops.clone());
        let course = Course::ForwardingGraph(ForwardingGraph {
            goal: NodeId::RECEIVER,
            rtt,
            slack,
            margin,
            is_bulk: false,
            next_hops,
        });
        let sender = &mut self.nodes[NodeId::SENDER.index()];
        let (incarnation, body_hash, proof_hash) =
            (sender.ledger.incarnation(), blake3::hash(&body).into(), Proof::default().hash());
        let header =
            Header { origin: NodeId::SENDER, incarnation, serial, course, body_hash, proof_hash, payload_bytes: 0 };
        sender.hold(self.now, VerifiedPacket::sign(&sender.key, header, body), None);
    }

    fn step(&mut self) {
        self.now += STEP;
        while let Some((_, node, input)) = self.under_way.pop_front_if(|(at, ..)| *at <= self.now) {
            self.turn(node, Some(input));
        }
        for node in (0..self.nodes.len()).map(NodeId::from_index) {
            if node == NodeId::SENDER || self.nodes[node.index()].poll_timeout().is_some_and(|at| at <= self.now) {
                self.turn(node, None);
            }
        }
        while let Some(returned) = self.nodes[NodeId::SENDER.index()].poll_returned() {
            self.acknowledged += u64::from(matches!(returned.report.outcome, Outcome::Delivered { .. }));
        }
    }

    fn turn(&mut self, node: NodeId, input: Option<Input>) {
        let (now, slide, mut outputs) = (self.now, &mut self.nodes[node.index()], Vec::with_capacity(8));
        let began = std::time::Instant::now();
        if let Some(Arrival::Packet { upstream, packet }) = input.and_then(|input| slide.handle_input(now, input)) {
            let id = packet.id();
            slide.hold(now, packet, Some(upstream));
            if node == NodeId::RECEIVER {
                slide.report(now, id, Outcome::Delivered { proof: Proof::default(), ack: vec![0; 400].into() });
            }
        }
        if slide.poll_timeout().is_some_and(|at| at <= now) {
            slide.handle_timeout(now);
        }
        outputs.extend(std::iter::from_fn(|| slide.poll_output(now)));
        black_box(slide.poll_timeout());
        if node == TIMED {
            self.spent += began.elapsed();
        }
        outputs.into_iter().for_each(|output| self.carry(node, output));
    }

    fn carry(&mut self, from: NodeId, output: Output) {
        let call = Connection { peer: from, side: Side::Accepted(0) };
        let mut deliver = |to, input| self.under_way.push_back((self.now + DELAY, to, input));
        match output {
            Output::Dial(to) => {
                deliver(to, Input::Connected(call));
                deliver(from, Input::Connected(Connection::dialled(to)));
            }
            Output::Send(to, frame) => {
                let far_end = if to.side == Side::Dialled { call } else { Connection::dialled(from) };
                deliver(to.peer, Input::Frame(far_end, [frame.head, frame.body].concat().into()));
            }
            Output::Keep(_) | Output::Close(_) => {}
        }
    }
}
