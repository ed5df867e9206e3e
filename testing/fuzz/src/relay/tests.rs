//! Attacks that once got through, and proof that the steps can reach the relay's bounds.

use std::collections::BTreeSet;

use bytes::Bytes;
use scree_base::SecretKey;
use scree_mesh::limits::{
    ACK_BYTES_MAX, ACKS_PER_PACKET_MAX, CONTROL_BYTES_PER_S_MAX, TRANSITS_MAX, UNCHECKED_PACKETS_MAX,
    UNSIGNED_PACKETS_MAX,
};
use scree_mesh::scheduled::tuning::HELD_BYTES_MAX;
use scree_mesh::wire::{Beacon, Course, Flood, VerifiedPacket};

use super::step::{Act, Answer, Lie, Story};
use super::stock::BEYOND;
use super::timed::Trip;
use super::*;
use crate::cast::forwarding_graph;

const ACK: Story = Story::Delivered { bytes: ACK_BYTES_MAX as u16, is_forged: false };

fn stock(packet: u16) -> Act<'static> {
    Act::Offer { packet, upstream_incarnation: false, patience: Magnitude(0), tampered: false }
}

/// Of the sender's first incarnation.
fn packet(serial: usize, goal: NodeId, [upstream, downstream]: [NodeId; 2], bytes: usize) -> Packet {
    let course = forwarding_graph(goal, [(upstream, RELAY), (RELAY, downstream), (downstream, goal)]);
    CAST.packet((NodeId::SENDER, incarnation(0)), serial as u64, course, vec![0; bytes].into())
}

fn flood(serial: u64) -> Packet {
    CAST.packet(
        (NodeId::SENDER, incarnation(0)),
        serial,
        Course::Flood(Flood { dials: 8, ..Flood::default() }),
        Bytes::new(),
    )
}

fn id(packet: &Packet) -> PacketId {
    packet.header.unverified().id()
}

impl Bench {
    /// The honest upstream node brings a packet, and the downstream node signs for it.
    fn pass_to(&mut self, downstream: NodeId, serial: usize, goal: NodeId) -> PacketId {
        let packet = packet(serial, goal, [UPSTREAM, downstream], 0);
        self.offer(UPSTREAM, packet.clone());
        self.sign_for_all(downstream);
        id(&packet)
    }

    fn sign_for_all(&mut self, downstream: NodeId) {
        let act = Act::Answer { kind: Answer::Custody(Lie::None), height: Some(Magnitude(0)) };
        while !self.connections[&Connection::dialled(downstream)].is_empty() {
            Step { peer: downstream, act }.take(self, 0);
        }
    }

    /// Those that the honest upstream node has got since the last call.
    fn take_reports(&mut self) -> Vec<Outcome> {
        let outcome =
            |sent| if let (UPSTREAM, Frame::Report { report, .. }) = sent { Some(report.outcome) } else { None };
        self.to_honest.drain(..).filter_map(outcome).collect()
    }
}

fn bench_with_honest_neighbours() -> Bench {
    let mut bench = Bench::new();
    [UPSTREAM, DOWNSTREAM].into_iter().for_each(|peer| bench.connect(peer));
    bench
}

/// The upstream node has marked it as quiet, and the relay wakes once the answer is due.
#[test]
fn a_packet_that_has_waited_at_a_sleeping_relay_puts_no_blame_on_the_next_link() {
    let is_blamed = [0, 250].map(|slept_ms| {
        let mut bench = bench_with_honest_neighbours();
        let beacon = bench.beacon(false, 0, Magnitude(0));
        bench.send(UPSTREAM, &Frame::Beacon(CAST.key(beacon.origin).sign(beacon)));
        let offer = offer(bench.timed_packet([UPSTREAM, DOWNSTREAM], Trip { allowance_ms: 24, ..Trip::default() }));
        let (came_at, input) = (bench.clock.now, Input::Frame(bench.call(UPSTREAM), on_the_wire(&offer.encode())));
        bench.pause(Duration::from_millis(slept_ms));
        bench.relay.handle_late_input(bench.clock.now, came_at, input);
        bench.wait(Duration::from_secs(1));
        bench.to_honest.iter().any(|sent| matches!(sent, (UPSTREAM, Frame::Answer { .. })))
    });
    assert_eq!(is_blamed, [true, false]);
}

#[test]
fn a_confirmation_that_has_waited_at_a_sleeping_relay_does_not_make_its_link_seem_slow() {
    let (mut bench, rtt) = (bench_with_honest_neighbours(), Duration::from_millis(2));
    let (packet, came_at) = (packet(0, NodeId::RECEIVER, [UPSTREAM, DOWNSTREAM], 0), bench.clock.now + rtt);
    bench.offer(UPSTREAM, packet.clone());
    bench.pause(4 * rtt);
    let (now, taken) = (bench.clock.now, Frame::Taken { packet: id(&packet), height: Some(Micros(0)) }.encode());
    bench.relay.handle_late_input(now, came_at, Input::Frame(Connection::dialled(DOWNSTREAM), taken.head));
    assert_eq!(bench.relay.slide_mut().links.get(DOWNSTREAM).unwrap().rtt(now), Some(rtt));
}

/// Or the bound on memory would go untested.
#[test]
fn the_stock_can_all_but_fill_the_buffer() {
    let (mut bench, offer) = (Bench::new(), stock(256));
    let heap = allocation_counter::measure(|| {
        for peer in HOSTILE {
            bench.connect(peer);
            (0..256).for_each(|round| Step { peer, act: offer }.take(&mut bench, round));
        }
    });
    assert!(heap.bytes_max as usize > BUFFER_BYTES_MAX / 8 * 7, "{heap:?}");
    bench.finish();
}

/// Downstream nodes that never sign would have the relay discard the packets for an honest link, and name that link for
/// it.
#[test]
fn hostile_downstream_nodes_cannot_fill_the_buffer_to_the_brim() {
    let mut bench = Bench::new();
    for serial in 0..1200 {
        bench.offer(HOSTILE[0], packet(serial, NodeId::RECEIVER, [HOSTILE[0], HOSTILE[serial / 600 + 1]], 0));
    }
    bench.finish();
}

#[test]
fn hoarded_floods_cannot_fill_the_buffer() {
    let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
    for round in 0..STOCK.floods.len() {
        bench.connect(peer);
        Step { peer, act: Act::Flood(0) }.take(&mut bench, round);
    }
    bench.check_honest_links();
}

/// The relay keeps reports, for a further upstream node of the same packet.
#[test]
fn long_records_cannot_fill_the_memory() {
    let mut bench = bench_with_honest_neighbours();
    let heap = allocation_counter::measure(|| {
        for serial in 0..TRANSITS_MAX {
            let request = packet(serial, BEYOND[0], [HOSTILE[0], HOSTILE[1]], 0);
            bench.offer(HOSTILE[0], request.clone());
            bench.send(HOSTILE[1], &Story::Record { goal: 1, links: 32 }.frame(id(&request), 1));
        }
    });
    assert!((heap.bytes_max as usize) < BUFFER_BYTES_MAX / 3, "{heap:?}");
}

/// The upstream node cuts off a neighbour that sends it more than 4,096 frames in 192 KiB.
#[test]
fn tiny_reports_cannot_make_the_relay_hail_its_upstream_node() {
    let mut bench = bench_with_honest_neighbours();
    let stories = [Story::Stalled, Story::Timeout { custody: 0 }, Story::Delivered { bytes: 0, is_forged: false }];
    let packet = bench.pass_to(HOSTILE[0], 0, NodeId::RECEIVER);
    stories.into_iter().for_each(|story| bench.send(HOSTILE[0], &story.frame(packet, 0)));
    let reports = bench.to_honest.iter().filter(|(_, frame)| matches!(frame, Frame::Report { .. }));
    let bytes: Vec<_> = reports.map(|(_, frame)| frame.encode().head.len()).collect();
    assert!(bytes.len() == 3 && bytes.iter().all(|bytes| bytes * 4096 > 192 << 10), "{bytes:?}");
}

/// Reports of honest relays would otherwise find the link's cap on control traffic used up. It also shows that the cap
/// can be reached.
#[test]
fn acknowledgements_that_were_saved_up_cannot_crowd_out_a_fresh_report() {
    let (mut bench, peer) = (bench_with_honest_neighbours(), HOSTILE[0]);
    let packets: Vec<_> = (0..TRANSITS_MAX - 1).map(|serial| bench.pass_to(peer, serial, NodeId::RECEIVER)).collect();
    bench.wait(Duration::from_secs(1));
    let (fresh, mut passed) = (bench.pass_to(DOWNSTREAM, TRANSITS_MAX, NodeId::RECEIVER), 0);
    bench.take_reports();
    for &packet in packets.iter().flat_map(|packet| [packet; ACKS_PER_PACKET_MAX as usize]) {
        bench.send(peer, &ACK.frame(packet, 0));
        passed += bench.take_reports().len();
    }
    assert!(passed > 1000 && ((passed * ACK_BYTES_MAX) as f64) < CONTROL_BYTES_PER_S_MAX / 4.0, "{passed}");
    bench.send(DOWNSTREAM, &ACK.frame(fresh, 0));
    assert_eq!(bench.take_reports().len(), 1);
}

#[test]
fn a_neighbour_that_was_not_given_a_packet_cannot_use_up_its_reports() {
    let mut bench = bench_with_honest_neighbours();
    let packet = bench.pass_to(DOWNSTREAM, 0, NodeId::RECEIVER);
    let passed = [HOSTILE[0], DOWNSTREAM].map(|peer| {
        for story in [Story::Timeout { custody: 0 }].into_iter().chain([ACK; 20]) {
            bench.send(peer, &story.frame(packet, 0));
        }
        bench.take_reports().len()
    });
    assert_eq!(passed, [0, 1 + usize::from(ACKS_PER_PACKET_MAX)]);
}

/// If the relay passed on a report that is too long for its upstream node, the upstream node would time out and blame
/// the relay.
#[test]
fn a_padded_report_stops_at_the_first_honest_relay() {
    let mut bench = bench_with_honest_neighbours();
    for hops in 0..8 {
        let packet = bench.pass_to(HOSTILE[0], hops.into(), NodeId::RECEIVER);
        bench.send(HOSTILE[0], &Story::Timeout { custody: 0 }.frame(packet, hops));
        assert_eq!(bench.take_reports().len(), usize::from(hops < 2), "{hops}");
    }
}

/// It would end every relay's wait, and the origin would never hear where the packet was lost.
#[test]
fn a_record_in_the_far_ends_name_is_no_report_on_data() {
    let mut bench = bench_with_honest_neighbours();
    let packet = bench.pass_to(HOSTILE[0], 0, NodeId::RECEIVER);
    bench.send(HOSTILE[0], &Story::Record { goal: 0, links: 0 }.frame(packet, 0));
    bench.wait(DEADLINE_MAX);
    assert!(matches!(bench.take_reports()[..], [Outcome::Timeout { .. }]));
}

/// A ping is a few bytes, so a thin line would bring enough of them to keep a node busy.
#[test]
fn a_neighbour_that_pings_without_waiting_is_cut_off() {
    let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
    let mut is_connected_after = |pings| {
        (0..pings).for_each(|_| bench.send(peer, &Frame::Ping(0)));
        bench.connections.contains_key(&bench.call(peer))
    };
    assert_eq!([is_connected_after(1500), is_connected_after(1500)], [true, false]);
}

#[test]
fn requests_for_a_record_hold_up_no_packet_and_leave_the_books_true() {
    let (mut bench, [upstream, downstream, ..]) = (bench_with_honest_neighbours(), HOSTILE);
    for serial in (0..600).step_by(3) {
        bench.offer(upstream, packet(serial, NodeId::RECEIVER, [upstream, downstream], 0));
        let request = CAST.packet(
            (NodeId::SENDER, incarnation(0)),
            serial as u64 + 1,
            forwarding_graph(RELAY, [(upstream, RELAY)]),
            Bytes::new(),
        );
        bench.offer(upstream, request);
        let packet = bench.pass_to(DOWNSTREAM, serial + 2, NodeId::RECEIVER);
        assert!(
            bench
                .to_honest
                .drain(..)
                .any(|sent| matches!(sent, (DOWNSTREAM, Frame::Offer { packet: it, .. }) if id(&it) == packet))
        );
        bench.wait(Duration::from_millis(50));
    }
    bench.finish();
}

#[test]
fn a_downstream_node_that_signs_nothing_or_junk_is_cut_off_and_leaves_the_books_true() {
    let bounds = [
        (Lie::Withheld, Some(2 * UNSIGNED_PACKETS_MAX + 1)),
        (Lie::Signature, Some(UNCHECKED_PACKETS_MAX as usize)),
        (Lie::None, None),
    ];
    for (lie, packets) in bounds {
        let (mut bench, peer) = (bench_with_honest_neighbours(), HOSTILE[0]);
        let (link, act) = (Connection::dialled(peer), Act::Answer { kind: Answer::Custody(lie), height: None });
        let cut_off_after = (1..600).find(|&serial| {
            bench.offer(UPSTREAM, packet(serial, NodeId::RECEIVER, [UPSTREAM, peer], 0));
            while bench.connections.get(&link).is_some_and(|questions| !questions.is_empty()) {
                Step { peer, act }.take(&mut bench, 0);
            }
            !bench.connections.contains_key(&link)
        });
        assert_eq!(cut_off_after, packets);
        bench.finish();
    }
}

#[test]
fn a_timeout_brings_the_statement_that_covers_its_packet_and_the_next() {
    let mut bench = bench_with_honest_neighbours();
    for serial in 1..=9 {
        let packet = packet(serial, NodeId::RECEIVER, [UPSTREAM, DOWNSTREAM], 0);
        bench.offer(UPSTREAM, packet.clone());
        let lie = if serial % 3 == 0 { Lie::None } else { Lie::Withheld };
        Step { peer: DOWNSTREAM, act: Act::Answer { kind: Answer::Custody(lie), height: None } }.take(&mut bench, 0);
        bench.wait(Duration::from_millis(1));
    }
    bench.wait(DEADLINE_MAX);
    let counts = |outcome| {
        let Outcome::Timeout { custody, .. } = outcome else { panic!("{outcome:?}") };
        custody.iter().map(|it| it.unverified().link.count).collect()
    };
    let shown: Vec<Vec<u64>> = bench.take_reports().into_iter().map(counts).collect();
    assert_eq!(shown, [[&[3, 6][..]; 3], [&[6, 9][..]; 3], [&[9][..]; 3]].concat());
}

#[test]
fn a_signature_that_held_under_a_retired_key_covers_no_further_packet() {
    for is_retired in [false, true] {
        let mut bench = bench_with_honest_neighbours();
        let unsigned = |serial| {
            (packet(serial, NodeId::RECEIVER, [UPSTREAM, DOWNSTREAM], 0).header.unverified().clone(), Bytes::new())
        };
        let packets = VerifiedPacket::sign_all(CAST.key(NodeId::SENDER), [0, 1].map(unsigned).into());
        bench.offer(UPSTREAM, packets[0].packet().clone());
        if is_retired {
            let charter = CAST.charter_with_key(RELAY, NodeId::SENDER, &SecretKey::from_seed([200; 32]));
            bench.relay.reload(bench.clock.now, charter, CAST.key(RELAY).clone());
        }
        bench.offer(UPSTREAM, packets[1].packet().clone());
        assert_eq!(bench.watch.taken(1).is_none(), is_retired);
    }
}

#[test]
fn a_packet_that_is_replayed_is_taken_once() {
    let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
    for serial in [0, 1].into_iter().cycle().take(100) {
        bench.connect(peer);
        bench.offer(peer, packet(serial, NodeId::RECEIVER, [peer, HOSTILE[1]], 0));
        bench.wait(DEADLINE_MAX);
    }
    assert_eq!((0..).map_while(|age| bench.watch.taken(age)).count(), 2);
}

#[test]
fn floods_of_many_past_incarnations_are_passed_on_only_once() {
    let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
    bench.connect(DOWNSTREAM);
    let mut replay_all = || {
        for round in 0..STOCK.floods.len() {
            bench.pause(Duration::from_millis(50));
            Step { peer, act: Act::Flood(0) }.take(&mut bench, round);
        }
        bench.to_honest.drain(..).filter(|(_, frame)| matches!(frame, Frame::Flood(_))).count()
    };
    assert!(replay_all() > 0);
    assert_eq!(replay_all(), 0);
}

/// It calls as the upstream node while the upstream node's own call stands.
const THIEF: Connection = Connection { peer: UPSTREAM, side: Side::Accepted(1000) };

fn as_thief(bench: &mut Bench, frames: impl IntoIterator<Item = Frame>) {
    bench.connections.insert(THIEF, VecDeque::new());
    bench.input(Input::Connected(THIEF));
    frames.into_iter().for_each(|frame| bench.input(Input::Frame(THIEF, on_the_wire(&frame.encode()))));
}

#[test]
fn a_thief_spends_none_of_the_true_upstream_nodes_answers_and_is_cut_off_alone() {
    let mut bench = bench_with_honest_neighbours();
    let packet = |serial| packet(serial, NodeId::RECEIVER, [UPSTREAM, DOWNSTREAM], 100_000);
    let offers = (0..50).map(|serial| Frame::Offer {
        upstream_incarnation: incarnation(1),
        patience: Micros(0),
        packet: packet(serial),
    });
    as_thief(&mut bench, offers.chain(vec![Frame::Ping(0); 3000]));
    assert!(!bench.connections.contains_key(&THIEF));
    bench.sign_for_all(DOWNSTREAM);
    bench.to_honest.clear();
    bench.send(UPSTREAM, &Frame::Ping(0));
    bench.offer(UPSTREAM, packet(50));
    let sent = &bench.to_honest[..];
    assert!(matches!(
        sent,
        [(UPSTREAM, Frame::Pong(_)), (UPSTREAM, Frame::Taken { .. }), (DOWNSTREAM, Frame::Offer { .. }), ..]
    ));
}

#[test]
fn a_report_goes_on_the_call_that_brought_its_packet_or_else_on_all_that_are_open() {
    let mut bench = bench_with_honest_neighbours();
    let packet = bench.pass_to(DOWNSTREAM, 0, NodeId::RECEIVER);
    as_thief(&mut bench, []);
    let copies = |bench: &mut Bench| {
        bench.send(DOWNSTREAM, &ACK.frame(packet, 0));
        bench.take_reports().len()
    };
    assert_eq!(copies(&mut bench), 1);
    bench.connect(UPSTREAM);
    assert_eq!(copies(&mut bench), 2);
}

#[test]
fn a_thief_that_brings_a_flood_first_keeps_neither_it_nor_its_report_from_the_true_neighbour() {
    let mut bench = bench_with_honest_neighbours();
    as_thief(&mut bench, [Frame::Flood(flood(0))]);
    assert!(bench.to_honest.iter().any(|sent| matches!(sent, (UPSTREAM, Frame::Flood(_)))));
    bench.send(UPSTREAM, &Frame::Flood(flood(0)));
    bench.send(DOWNSTREAM, &ACK.frame(id(&flood(0)), 0));
    assert_eq!(bench.take_reports().len(), 2);
}

#[test]
fn a_thief_that_is_the_only_caller_gets_no_flood_and_the_true_neighbour_is_dialled() {
    let mut bench = Bench::new();
    as_thief(&mut bench, []);
    bench.send(HOSTILE[0], &Frame::Flood(flood(0)));
    assert!(bench.to_honest.is_empty());
    bench.connect(UPSTREAM);
    assert!(matches!(bench.to_honest[..], [(UPSTREAM, Frame::Flood(_)), ..]));
}

/// The relay follows the sender's first incarnation.
fn bench_with_a_clock() -> Bench {
    let mut bench = bench_with_honest_neighbours();
    let beacon = bench.beacon(false, 0, Magnitude(0));
    bench.send(UPSTREAM, &Frame::Beacon(CAST.key(beacon.origin).sign(beacon)));
    bench
}

/// Or its upstream node would time out too, and blame a link between two honest relays.
#[test]
fn a_late_answer_does_not_cost_the_timeout_that_it_replaces_its_priority() {
    let (mut bench, downstream) = (bench_with_a_clock(), HOSTILE[0]);
    let trip = |class| Trip { class, allowance_ms: 20, ..Trip::default() };
    for _ in 0..100 {
        bench.offer_timed([UPSTREAM, downstream], trip(1));
        TimedStep::Deliver { age: 0, bytes: 600, is_forged: false }.take(&mut bench);
    }
    let packet = bench.offer_timed([UPSTREAM, downstream], trip(0));
    bench.wait(Duration::from_millis(10 * 20 + 1));
    TimedStep::Timeout { age: 0, macs: 1 }.take(&mut bench);
    bench.to_honest.clear();
    bench.confirm_as_honest();
    let place =
        bench.to_honest.iter().position(|sent| matches!(sent.1, Frame::Answer { packet: of, .. } if of == packet));
    assert_eq!(place, Some(0));
}

/// The origin would cut the relay off for it as for a forgery, and could never outbid it.
#[test]
fn a_beacon_under_a_retired_key_is_forgotten() {
    let mut bench = bench_with_a_clock();
    let key = SecretKey::from_seed([200; 32]);
    bench.relay.reload(bench.clock.now, CAST.charter_with_key(RELAY, NodeId::SENDER, &key), CAST.key(RELAY).clone());
    bench.to_honest.clear();
    let beacon = Beacon { time_us: 0, ..bench.beacon(false, 0, Magnitude(0)) };
    bench.relay.handle_input(
        bench.clock.now,
        Input::Frame(bench.call(UPSTREAM), on_the_wire(&Frame::Beacon(key.sign(beacon)).encode())),
    );
    let sent = std::iter::from_fn(|| bench.relay.poll_output(bench.clock.now)).filter_map(|output| {
        let Output::Send(_, transmit) = output else { return None };
        let Ok(Frame::Beacon(sent)) = Frame::decode(transmit.head) else { return None };
        Some(*sent.unverified())
    });
    assert_eq!(sent.collect::<BTreeSet<_>>(), [beacon].into());
}

#[test]
fn hoarded_packets_keep_within_the_scheduled_modes_budget_and_the_lowest_class_stays() {
    let mut bench = bench_with_a_clock();
    let trip = |class| Trip { class, allowance_ms: 4000, bytes: Magnitude(u8::MAX), ..Trip::default() };
    let offer = |bench: &mut Bench, class| {
        bench.offer_timed([HOSTILE[1], HOSTILE[0]], trip(class));
        // Each differs from the last by its time, and the bench is not to hold them.
        bench.trips = Trips::default();
        bench.pause(Duration::from_micros(1));
    };
    let heap = allocation_counter::measure(|| (0..3000).for_each(|round| offer(&mut bench, 1 + round as u8 % 32)));
    assert!((HELD_BYTES_MAX / 8 * 7..HELD_BYTES_MAX / 8 * 9).contains(&(heap.bytes_max as usize)), "{heap:?}");
    bench.check_timed_trip();
    bench.finish();
}

/// Each would cost it a check and a signature, and be dropped again.
#[test]
fn a_packet_that_has_made_way_is_not_signed_for_again() {
    let mut bench = bench_with_a_clock();
    bench.relay.slide_mut().forwarder.held_bytes_max = Some(100_000);
    let trip = |class| Trip { class, allowance_ms: 4000, bytes: Magnitude(u8::MAX), ..Trip::default() };
    let packets: Vec<_> = (1..10).map(|class| bench.offer_timed([HOSTILE[1], HOSTILE[0]], trip(class))).collect();
    TimedStep::Replay { age: 1 }.take(&mut bench);
    assert_eq!(bench.watch.taken(0), packets.last().copied());
}

/// They would fill its budget with low classes, and keep its books open, for as long as its clock had been slow.
#[test]
fn a_relay_that_was_fed_an_old_beacon_takes_no_packets_from_its_future() {
    let mut bench = Bench::new();
    let stale = bench.beacon(false, 0, Magnitude(u8::MAX));
    bench.send(HOSTILE[0], &Frame::Beacon(CAST.key(stale.origin).sign(stale)));
    bench.offer_timed([HOSTILE[0], HOSTILE[1]], Trip { allowance_ms: 20, ..Trip::default() });
    assert_eq!(bench.watch.taken(0), None);
}

#[test]
fn a_downstream_node_that_hangs_up_at_once_is_not_dialled_without_pause() {
    let (mut bench, downstream) = (bench_with_a_clock(), Connection::dialled(HOSTILE[0]));
    bench.offer_timed([UPSTREAM, downstream.peer], Trip { allowance_ms: 20, ..Trip::default() });
    let (relay, now, mut dials) = (&mut bench.relay, bench.clock.now, 0);
    for _ in 0..10 {
        relay.handle_input(now, Input::Disconnected(downstream));
        relay.handle_timeout(now);
        dials += std::iter::from_fn(|| relay.poll_output(now)).filter(|it| matches!(it, Output::Dial(_))).count();
        relay.handle_input(now, Input::Connected(downstream));
    }
    assert_eq!(dials, 1);
}
