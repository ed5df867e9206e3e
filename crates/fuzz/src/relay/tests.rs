//! Attacks that once got through, and proof that the steps can reach the relay's bounds.

use std::collections::BTreeSet;

use bytes::Bytes;
use scree_base::SecretKey;
use scree_mesh::guarantee::tuning::HELD_BYTES_MAX;
use scree_mesh::limits::FLAT_VISITS_MAX;
use scree_mesh::wire::{Beacon, Course, Level};

use super::step::{Act, Answer, Lie};
use super::timed::Trip;
use super::*;
use crate::cast::shaped;

/// Or the bound on memory would go untested.
#[test]
fn the_stock_can_all_but_fill_the_buffer() {
    let (mut bench, offer) = (Bench::new(), Act::Offer { packet: 256, giver_life: false, tampered: false });
    let heap = allocation_counter::measure(|| {
        for peer in HOSTILE {
            bench.connect(peer);
            (0..256).for_each(|round| Step { peer, act: offer }.take(&mut bench, round));
        }
    });
    assert!(heap.bytes_max as usize > BUFFER_BYTES_MAX / 8 * 7, "{heap:?}");
    bench.finish();
}

/// Or the cap on control traffic would go untested.
#[test]
fn notes_can_exceed_the_cap_on_control_traffic() {
    let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
    for act in
        [Act::Offer { packet: 0, giver_life: false, tampered: false }, Act::Note { age: 0, bytes: Magnitude(110) }]
    {
        (0..256).for_each(|round| Step { peer, act }.take(&mut bench, round));
    }
    bench.finish();
}

/// The giver cuts off a neighbour that sends it more than 4,096 frames in 192 KiB.
#[test]
fn tiny_notes_cannot_make_the_relay_hail_its_giver() {
    let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
    bench.offer_honestly(&STOCK.probe);
    for bytes in 0..100 {
        bench.connect(peer);
        let note = Note::Ack(vec![0; bytes].into());
        bench.send(peer, &Frame::Note { packet: STOCK.probe.header.unverified().id(), note });
        bench.pause(Duration::from_secs(1));
    }
    let notes = bench.to_honest.iter().filter(|(_, frame)| matches!(frame, Frame::Note { .. }));
    assert!(notes.map(|(_, frame)| frame.encode().head.len()).min().unwrap() * 4096 > 192 << 10);
}

/// Reports of honest relays would otherwise find the link's cap on control traffic used up.
#[test]
fn budgets_that_were_saved_up_cannot_crowd_out_a_fresh_note() {
    let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
    let course = |to| shaped(NodeId::RECEIVER, [(GIVER, RELAY), (RELAY, to)]);
    let packet = |serial, to| CAST.packet((NodeId::SENDER, life(0)), serial, course(to), Bytes::new());
    let note = |packet| Frame::Note { packet, note: Note::Ack(vec![0; 1000].into()) };
    for serial in 0..256 {
        bench.offer_honestly(&packet(serial, peer));
        let act = Act::Answer { kind: Answer::Custody(Lie::None), backlog: Magnitude(0), room: Magnitude(u8::MAX) };
        (0..2).for_each(|_| Step { peer, act }.take(&mut bench, 0));
    }
    bench.pause(Duration::from_secs(1));
    bench.connect(TAKER);
    bench.offer_honestly(&packet(256, TAKER));
    (0..256 * 16).for_each(|turn| bench.send(peer, &note(bench.watch.taken(1 + turn % 256).unwrap())));
    bench.to_honest.clear();
    bench.send(TAKER, &note(bench.watch.taken(0).unwrap()));
    assert!(matches!(bench.to_honest[..], [(GIVER, Frame::Note { .. })]));
}

/// A ping is nine bytes, so a thin line would bring enough of them to keep a node busy.
#[test]
fn a_neighbour_that_pings_without_waiting_is_cut_off() {
    let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
    let mut is_connected_after = |pings| {
        (0..pings).for_each(|_| bench.send(peer, &Frame::Ping));
        bench.connections.contains_key(&bench.call(peer))
    };
    assert_eq!([is_connected_after(1500), is_connected_after(1500)], [true, false]);
}

/// Hostile givers ignore a pause, so with packets and requests that they have held back the buffer is never empty.
#[test]
fn requests_for_a_record_cannot_keep_the_relay_shut() {
    let (mut bench, [giver, taker, ..]) = (Bench::new(), HOSTILE);
    let mut serials = 0..;
    let mut offer = |bench: &mut Bench, course| {
        let packet = CAST.packet((NodeId::SENDER, life(0)), serials.next().unwrap(), course, Bytes::new());
        bench.connect(giver);
        bench.send(giver, &Frame::Offer { giver_life: life(0), packet });
    };
    bench.connect(GIVER);
    for _ in 0..200 {
        offer(&mut bench, shaped(NodeId::RECEIVER, [(giver, RELAY), (RELAY, taker)]));
        offer(&mut bench, shaped(RELAY, [(giver, RELAY)]));
        bench.send(GIVER, &Frame::Ping);
        bench.wait(Duration::from_millis(50));
    }
    let is_shut = |sent: &&_| matches!(sent, (GIVER, Frame::Pong { level: Level { room_bytes: 0, .. } }));
    let shut = bench.to_honest.iter().filter(is_shut).count();
    assert!((1..=20).contains(&shut), "it had no room for an honest giver {shut} times in 200");
}

#[test]
fn a_packet_for_flat_ground_cannot_be_replayed_for_ever() {
    let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
    let flat =
        |serial| CAST.packet((NodeId::SENDER, life(0)), serial, Course::Flat { barred: Vec::new() }, Bytes::new());
    for packet in [flat(0), flat(1)].into_iter().cycle().take(100) {
        bench.connect(peer);
        bench.send(peer, &Frame::Offer { giver_life: life(0), packet });
        bench.wait(HOLD_TIME_MAX);
    }
    assert_eq!((0..).map_while(|age| bench.watch.taken(age)).count(), 2 * usize::from(FLAT_VISITS_MAX));
}

#[test]
fn floods_of_many_past_lives_are_passed_on_only_once() {
    let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
    bench.connect(TAKER);
    let mut replay_all = || {
        for round in 0..STOCK.floods.len() {
            bench.pause(Duration::from_millis(50));
            Step { peer, act: Act::Flood { flood: 0, trail: 0 } }.take(&mut bench, round);
        }
        bench.to_honest.drain(..).filter(|(_, frame)| matches!(frame, Frame::Flood { .. })).count()
    };
    assert!(replay_all() > 0);
    assert_eq!(replay_all(), 0);
}

/// It calls as the giver while the giver's own call stands.
const THIEF: Connection = Connection { peer: GIVER, side: Side::Accepted(1000) };

fn as_thief(bench: &mut Bench, frames: impl IntoIterator<Item = Frame>) {
    bench.connections.insert(THIEF, VecDeque::new());
    bench.input(Input::Connected(THIEF));
    frames.into_iter().for_each(|frame| bench.input(Input::Frame(THIEF, on_the_wire(&frame.encode()))));
}

#[test]
fn a_thief_spends_neither_the_answers_nor_the_room_of_the_true_giver_and_is_cut_off_alone() {
    let (mut bench, course) = (Bench::new(), shaped(NodeId::RECEIVER, [(GIVER, RELAY), (RELAY, TAKER)]));
    let packet = |serial| CAST.packet((NodeId::SENDER, life(0)), serial, course.clone(), vec![0; 100_000].into());
    bench.connect(GIVER);
    let offers = (0..50).map(|serial| Frame::Offer { giver_life: life(1), packet: packet(serial) });
    as_thief(&mut bench, offers.chain(vec![Frame::Ping; 3000]));
    assert!(bench.to_honest.iter().any(|sent| matches!(sent, (GIVER, Frame::Refusal { .. }))));
    assert!(!bench.connections.contains_key(&THIEF));
    bench.to_honest.clear();
    bench.send(GIVER, &Frame::Ping);
    bench.send(GIVER, &Frame::Offer { giver_life: life(0), packet: packet(50) });
    assert!(matches!(bench.to_honest[..], [(GIVER, Frame::Pong { .. }), (GIVER, Frame::Custody { .. }), ..]));
}

#[test]
fn a_note_goes_on_the_call_that_brought_its_packet_or_else_on_all_that_are_open() {
    let (mut bench, packet) = (Bench::new(), STOCK.probe.header.unverified().id());
    bench.connect(TAKER);
    bench.offer_honestly(&STOCK.probe);
    as_thief(&mut bench, []);
    let copies = |bench: &mut Bench| {
        bench.to_honest.clear();
        bench.send(TAKER, &Frame::Note { packet, note: Note::Ack(vec![0; 100].into()) });
        bench.to_honest.len()
    };
    assert_eq!(copies(&mut bench), 1);
    bench.connect(GIVER);
    assert_eq!(copies(&mut bench), 2);
}

#[test]
fn a_thief_cannot_keep_a_wide_flood_from_the_true_neighbour_by_bringing_it_first() {
    let (mut bench, course) = (Bench::new(), Course::Flood { reach: u16::MAX, within: Vec::new() });
    let packet = CAST.packet((NodeId::SENDER, life(0)), 0, course, Bytes::new());
    bench.connect(GIVER);
    as_thief(&mut bench, [Frame::Flood { trail: Vec::new(), packet }]);
    assert!(bench.to_honest.iter().any(|sent| matches!(sent, (GIVER, Frame::Flood { .. }))));
}

#[test]
fn a_thief_that_is_the_only_caller_gets_three_floods_before_the_true_neighbour_is_dialled() {
    let (mut bench, course) = (Bench::new(), Course::Flood { reach: u16::MAX, within: Vec::new() });
    as_thief(&mut bench, []);
    for serial in 0..4 {
        let packet = CAST.packet((NodeId::SENDER, life(0)), serial, course.clone(), Bytes::new());
        bench.send(HOSTILE[0], &Frame::Flood { trail: Vec::new(), packet });
    }
    assert_eq!(std::mem::take(&mut bench.to_honest).len(), 3);
    bench.connect(GIVER);
    assert!(matches!(bench.to_honest[..], [(GIVER, Frame::Flood { .. })]));
}

/// The relay follows the sender's first life.
fn bench_with_a_clock() -> Bench {
    let mut bench = Bench::new();
    [GIVER, TAKER].into_iter().for_each(|peer| bench.connect(peer));
    let beacon = bench.beacon(false, 0, Magnitude(0));
    bench.send(GIVER, &Frame::Beacon(CAST.key(beacon.origin).sign(beacon)));
    bench
}

/// Or its giver would time out too, and blame a link between two honest relays.
#[test]
fn a_late_answer_does_not_cost_the_timeout_that_it_replaces_its_priority() {
    let (mut bench, taker) = (bench_with_a_clock(), HOSTILE[0]);
    let trip = |class| Trip { class, allowance_ms: 20, ..Trip::default() };
    for _ in 0..100 {
        bench.offer_timed([GIVER, taker], trip(1));
        TimedStep::Deliver { age: 0, bytes: 600, is_forged: false }.take(&mut bench);
    }
    let packet = bench.offer_timed([GIVER, taker], trip(0));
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
        Input::Frame(bench.call(GIVER), on_the_wire(&Frame::Beacon(key.sign(beacon)).encode())),
    );
    let sent = std::iter::from_fn(|| bench.relay.poll_output(bench.clock.now)).filter_map(|output| {
        let Output::Send(_, transmit) = output else { return None };
        let Ok(Frame::Beacon(sent)) = Frame::decode(transmit.head) else { return None };
        Some(*sent.unverified())
    });
    assert_eq!(sent.collect::<BTreeSet<_>>(), [beacon].into());
}

#[test]
fn hoarded_packets_keep_within_the_guarantees_budget_and_the_lowest_class_stays() {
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
fn a_taker_that_hangs_up_at_once_is_not_dialled_without_pause() {
    let (mut bench, taker) = (bench_with_a_clock(), Connection::dialled(HOSTILE[0]));
    bench.offer_timed([GIVER, taker.peer], Trip { allowance_ms: 20, ..Trip::default() });
    let (relay, now, mut dials) = (&mut bench.relay, bench.clock.now, 0);
    for _ in 0..10 {
        relay.handle_input(now, Input::Disconnected(taker));
        relay.handle_timeout(now);
        dials += std::iter::from_fn(|| relay.poll_output(now)).filter(|it| matches!(it, Output::Dial(_))).count();
        relay.handle_input(now, Input::Connected(taker));
    }
    assert_eq!(dials, 1);
}
