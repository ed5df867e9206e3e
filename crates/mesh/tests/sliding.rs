//! Relays slide by their own decisions. The forwarding graph is frozen, nothing is resent, and no endpoint reacts to
//! anything.
//!
//! ```text
//! sender - r0 - r1 - r2 - receiver
//!                \   /
//!                 r3
//! ```

mod rekeyed;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use scree_base::{Authority, Charter, Incarnation, Instant, NodeId, SecretKey, Topology, Verified};
use scree_mesh::slide::{Arrival, Slide};
use scree_mesh::wire::{Course, ForwardingGraph, Frame, Header, Micros, NextHop, VerifiedPacket};
use scree_mesh::{Connection, Input, Machine, Output, Relay, Side};

const R: [NodeId; 4] = [NodeId::relay(0), NodeId::relay(1), NodeId::relay(2), NodeId::relay(3)];
/// From, to, and elevation above the planned next hop in milliseconds.
const NEXT_HOPS: [(NodeId, NodeId, u32); 6] = [
    (NodeId::SENDER, R[0], 0),
    (R[0], R[1], 0),
    (R[1], R[2], 0),
    (R[1], R[3], 8),
    (R[3], R[2], 0),
    (R[2], NodeId::RECEIVER, 0),
];
const STEP: Duration = Duration::from_micros(500);
const CALL: Side = Side::Accepted(0);
const DELAY: Duration = Duration::from_millis(2);
const PACKETS: u64 = 500;
const BODY_BYTES: usize = 20_000;

#[derive(Clone, Copy)]
enum Middle {
    Healthy,
    Cut,
    Narrow { bytes_per_s: f64 },
}

struct Bench {
    now: Instant,
    ends: [Slide; 2],
    relays: Vec<Relay>,
    under_way: BTreeMap<(Instant, u64), (NodeId, Input)>,
    sent: u64,
    /// The link from r1 to r2.
    middle: Middle,
    middle_busy_until: Instant,
    delivered: BTreeSet<u64>,
    by_detour: u64,
    /// What r0 has told its transport that it took.
    taken_bytes: usize,
    /// That r1 has signed.
    statements: u64,
}

impl Bench {
    fn new() -> Bench {
        let key = |node: NodeId| SecretKey::from_seed([node.index() as u8; 32]);
        let root = SecretKey::from_seed([255; 32]);
        let topology = Topology { relays: 4, links: NEXT_HOPS.iter().map(|&(from, to, _)| (from, to)).collect() };
        let authority = Authority::new(root.clone(), topology, |node| key(node).public()).unwrap();
        let charter = |node| -> Verified<Charter> { authority.charter(node).verify(&root.public().signing).unwrap() };
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        Bench {
            now: Instant::START,
            ends: [NodeId::SENDER, NodeId::RECEIVER]
                .map(|end| Slide::new(charter(end), key(end), Incarnation::draw(&mut rng))),
            relays: R.iter().map(|&relay| Relay::new(charter(relay), key(relay), [relay.index() as u8; 32])).collect(),
            under_way: BTreeMap::new(),
            sent: 0,
            middle: Middle::Healthy,
            middle_busy_until: Instant::START,
            delivered: BTreeSet::new(),
            by_detour: 0,
            taken_bytes: 0,
            statements: 0,
        }
    }

    /// Sends each packet once, 10 MB/s in all, and changes the middle link after the first fifth.
    fn run(middle: Middle) -> Bench {
        let mut bench = Bench::new();
        for serial in 1..=PACKETS {
            if serial == PACKETS / 5 {
                (bench.middle, bench.by_detour) = (middle, 0);
            }
            bench.inject(serial);
            (0..4).for_each(|_| bench.step());
        }
        (0..1000).for_each(|_| bench.step());
        bench
    }

    fn inject(&mut self, serial: u64) {
        let packet = self.packet(serial, 1);
        self.ends[0].hold(self.now, packet, None);
    }

    fn packet(&self, serial: u64, payload_bytes: u32) -> VerifiedPacket {
        let next_hop =
            |(from, to, ms): (_, _, u32)| NextHop { from, to, allowance: Micros(5000), elevation: Micros(ms * 1000) };
        let (rtt, slack, margin) = (Micros(16_000), Micros(1000), Micros(200_000));
        let forwarding_graph = ForwardingGraph {
            goal: NodeId::RECEIVER,
            rtt,
            slack,
            margin,
            is_bulk: false,
            next_hops: NEXT_HOPS.map(next_hop).into(),
        };
        let (sender, body) = (&self.ends[0], Bytes::from(vec![0; BODY_BYTES]));
        let (incarnation, course, body_hash) =
            (sender.ledger.incarnation(), Course::ForwardingGraph(forwarding_graph), blake3::hash(&body).into());
        let header = Header {
            origin: NodeId::SENDER,
            incarnation,
            serial,
            course,
            body_hash,
            proof_hash: [0; 16],
            payload_bytes,
        };
        VerifiedPacket::sign(&sender.key, header, body)
    }

    fn step(&mut self) {
        self.now += STEP;
        let now = self.now;
        while let Some((node, input)) =
            self.under_way.first_entry().filter(|due| due.key().0 <= now).map(|due| due.remove())
        {
            if node.is_relay() {
                self.relays[node.index() - 2].handle_input(now, input);
            } else if let Some(Arrival::Packet { packet, .. }) = self.ends[node.index()].handle_input(now, input) {
                assert!(self.delivered.insert(packet.serial));
            }
        }
        let mut outputs = Vec::new();
        for end in &mut self.ends {
            end.handle_timeout(now);
            let node = end.charter.node;
            outputs.extend(std::iter::from_fn(|| Some((node, end.poll_output(now)?))));
        }
        for (relay, node) in self.relays.iter_mut().zip(R) {
            relay.handle_timeout(now);
            outputs.extend(std::iter::from_fn(|| Some((node, relay.poll_output(now)?))));
        }
        outputs.into_iter().for_each(|(node, output)| self.carry(node, output));
    }

    fn carry(&mut self, from: NodeId, output: Output) {
        let (to, side) = match output {
            Output::Dial(to) => (to, Side::Dialled),
            Output::Keep(own) | Output::Close(own) | Output::Send(own, _) => (own.peer, own.side),
        };
        let far_end = Connection { peer: from, side: if side == Side::Dialled { CALL } else { Side::Dialled } };
        let middle = if [from.min(to), from.max(to)] == [R[1], R[2]] { self.middle } else { Middle::Healthy };
        match (output, middle) {
            (_, Middle::Cut) | (Output::Keep(_) | Output::Close(_), _) => {}
            (Output::Dial(_), _) => {
                self.deliver(self.now + DELAY, from, Input::Connected(Connection::dialled(to)));
                self.deliver(self.now + DELAY, to, Input::Connected(far_end));
            }
            (Output::Send(_, transmit), middle) => {
                self.taken_bytes += usize::from(from == R[0]) * transmit.taken_bytes as usize;
                let (frame, mut leaves_at) = (Bytes::from([transmit.head, transmit.body].concat()), self.now);
                if let (Middle::Narrow { bytes_per_s }, true) = (middle, from == R[1]) {
                    leaves_at = leaves_at.max(self.middle_busy_until)
                        + Duration::from_secs_f64(frame.len() as f64 / bytes_per_s);
                    self.middle_busy_until = leaves_at;
                }
                self.statements +=
                    u64::from(from == R[1] && matches!(Frame::decode(frame.clone()), Ok(Frame::Custody(_))));
                self.by_detour += u64::from(from == R[3]) * u64::from(transmit.payload_bytes);
                self.deliver(leaves_at + DELAY, to, Input::Frame(far_end, frame));
            }
        }
    }

    /// Drops the connection with all that is under way on it, as the layer below does when its queues are too long.
    fn hang_up(&mut self, ends: [NodeId; 2]) {
        self.under_way.retain(
            |_, (to, input)| !matches!(input, Input::Frame(from, _) if ends.contains(&from.peer) && ends.contains(to)),
        );
        for side in [Side::Dialled, CALL] {
            self.deliver(self.now, ends[0], Input::Disconnected(Connection { peer: ends[1], side }));
            self.deliver(self.now, ends[1], Input::Disconnected(Connection { peer: ends[0], side }));
        }
    }

    fn deliver(&mut self, at: Instant, node: NodeId, input: Input) {
        self.sent += 1;
        self.under_way.insert((at, self.sent), (node, input));
    }
}

/// By that the transport tells a busy link from a hoard.
#[test]
fn a_relay_tells_its_transport_how_much_it_has_taken() {
    let bytes_per_packet = Bench::run(Middle::Healthy).taken_bytes / PACKETS as usize;
    assert!((BODY_BYTES..BODY_BYTES + 1000).contains(&bytes_per_packet), "{bytes_per_packet}");
}

#[test]
fn a_few_statements_vouch_for_every_packet() {
    let mut bench = Bench::run(Middle::Healthy);
    let record = bench.relays[0].slide_mut().sign_record().unwrap().unverified().clone();
    assert_eq!((record.taken.count, record.links[0].passed), (PACKETS, record.taken));
    assert_eq!(record.links[0].custody.unverified().link, record.taken);
    assert!(bench.statements < PACKETS / 10, "{}", bench.statements);
}

#[test]
fn packets_keep_to_the_lowest_way() {
    let bench = Bench::run(Middle::Healthy);
    assert_eq!((bench.delivered.len() as u64, bench.by_detour), (PACKETS, 0));
}

#[test]
fn packets_get_round_a_cut_link() {
    let bench = Bench::run(Middle::Cut);
    assert_eq!(bench.delivered.len() as u64, PACKETS);
}

#[test]
fn packets_spill_round_a_narrow_link_and_still_use_it() {
    let bench = Bench::run(Middle::Narrow { bytes_per_s: 4e6 });
    assert_eq!(bench.delivered.len() as u64, PACKETS);
    assert!((200..300).contains(&bench.by_detour), "{} of 400 took the detour", bench.by_detour);
}

#[test]
fn a_relay_keeps_what_it_has_signed_for_when_its_only_connection_onward_is_dropped() {
    let mut bench = Bench::new();
    for serial in 1..=PACKETS {
        if serial % 100 == 0 {
            bench.hang_up([R[0], R[1]]);
        }
        bench.inject(serial);
        (0..4).for_each(|_| bench.step());
    }
    (0..1000).for_each(|_| bench.step());
    assert_eq!(bench.delivered.len() as u64, PACKETS);
}

#[test]
fn a_signed_header_lets_one_front_go_on_and_a_false_front_harms_neither_its_link_nor_the_packet() {
    let mut bench = Bench::run(Middle::Healthy);
    let [old, new] = [1, PACKETS + 1].map(|serial| bench.packet(serial, BODY_BYTES as u32).packet().clone());
    let probe = bench.packet(PACKETS + 2, 0).packet().clone();
    let mut forged = new.clone();
    forged.header = new.header.with_header(Header { payload_bytes: u32::MAX, ..new.header.unverified().clone() });
    let upstream_incarnation = bench.ends[0].ledger.incarnation();
    let tries = [(R[0], &old), (R[0], &probe), (R[0], &forged), (R[2], &new), (R[0], &new), (R[0], &new)].map(
        |(peer, packet)| {
            let head = Frame::Offer { upstream_incarnation, patience: Micros(0), packet: packet.clone() }.encode().head;
            let front = [&head[..], &[0xbd; BODY_BYTES / 2]].concat().into();
            bench.relays[1].foresee(bench.now, Connection { peer, side: CALL }, front).map(|foresight| foresight.to)
        },
    );
    assert_eq!(tries, [None, None, None, None, Some(Connection::dialled(R[2])), None]);
    assert!(bench.relays[1].poll_output(bench.now).is_none());
    bench.inject(PACKETS + 1);
    (0..100).for_each(|_| bench.step());
    assert!(bench.delivered.contains(&(PACKETS + 1)));
}

#[test]
fn forged_fronts_buy_few_checks_of_signatures() {
    let mut bench = Bench::run(Middle::Healthy);
    let upstream_incarnation = bench.ends[0].ledger.incarnation();
    let packet = bench.packet(PACKETS + 1, BODY_BYTES as u32).packet().clone();
    let mut is_passed_on = |payload_bytes, later| {
        let mut packet = packet.clone();
        packet.header = packet.header.with_header(Header { payload_bytes, ..packet.header.unverified().clone() });
        let head = Frame::Offer { upstream_incarnation, patience: Micros(0), packet }.encode().head;
        let front = [&head[..], &[0; BODY_BYTES / 2]].concat().into();
        bench.relays[1].foresee(bench.now + later, Connection { peer: R[0], side: CALL }, front).is_some()
    };
    assert!((0..100).all(|_| !is_passed_on(u32::MAX, Duration::ZERO)));
    assert_eq!([0, 20].map(|ms| is_passed_on(BODY_BYTES as u32, Duration::from_millis(ms))), [false, true]);
}

#[test]
fn frames_of_a_later_version_are_skipped_up_to_the_budget_for_chatter() {
    let skipped = |frame: Vec<u8>| {
        let (mut relay, call) = (Bench::new().relays.remove(0), Connection { peer: R[1], side: CALL });
        relay.handle_input(Instant::START, Input::Connected(call));
        let is_skipped = |_: &u32| {
            relay.handle_input(Instant::START, Input::Frame(call, frame.clone().into()));
            relay.poll_output(Instant::START).inspect(|output| assert!(matches!(output, Output::Close(_)))).is_none()
        };
        (0..10_000).take_while(is_skipped).count()
    };
    let ping_cut_short = vec![3];
    assert_eq!([vec![200], vec![200; 100_000], ping_cut_short].map(skipped), [2000, 5, 0]);
}
