//! What outages, restarts and idleness cost a link.

use super::lines::{Rig, WIDE};
use super::*;
use crate::Simulated;

const DIALLED: scree_mesh::Connection = scree_mesh::Connection { peer: FAR, side: scree_mesh::Side::Dialled };
const ROUND_TRIP_MS: u32 = 2 * WIDE.delay_ms + 1;

#[test]
fn a_link_is_back_one_round_trip_after_each_outage_with_no_handshake_and_no_old_frame() {
    let mut rig = used_link();
    for knocks in 0..20 {
        rig.line.loss = 1.0;
        rig.pair.send(vec![0; 50_000].into());
        rig.run(300, 0);
        hang_up(&mut rig);
        rig.run(50 * knocks, 0);
        rig.line.loss = 0.0;
        let wire_bytes = rig.run(ROUND_TRIP_MS, 0).wire_bytes;
        assert!(rig.pair.peers[0].is_connected(FAR) && wire_bytes < 1200, "{knocks}: {wire_bytes}");
        rig.pair.send(vec![0; 100_000].into());
        assert_eq!([WIDE.delay_ms + 2, 1000].map(|ms| rig.run(ms, 0).frame_bytes), [100_000, 0]);
        assert_eq!(rig.pair.near.all_held_bytes() + rig.pair.far.all_held_bytes(), 0);
    }
}

#[test]
fn a_lossy_link_is_resumed_however_soon_it_is_given_up() {
    let (mut rig, mut rng) = (used_link(), StdRng::seed_from_u64(1));
    rig.line.loss = 0.3;
    for _ in 0..300 {
        hang_up(&mut rig);
        while !rig.pair.peers[0].is_connected(FAR) {
            rig.run(1, 0);
        }
        rig.run(rng.random_range(0..30), 1);
    }
    rig.line.loss = 0.0;
    assert!(rig.run(2000, 1).frame_bytes > 0);
    assert!(rig.pair.near.sessions.values().all(|it| it.connection.stats().frame_tx.reset_stream >= 250));
}

#[test]
fn a_callee_that_has_restarted_costs_one_more_round_trip() {
    let mut rig = used_link();
    let Pair { far, peers: [_, peers], .. } = Pair::on(&System::simulated(rig.clock.clone()));
    (rig.pair.far, rig.pair.peers[1]) = (far, peers);
    hang_up(&mut rig);
    rig.run(2 * ROUND_TRIP_MS, 0);
    assert!(rig.pair.peers[0].is_connected(FAR));
}

#[test]
fn a_knock_without_the_pass_gets_no_answer() {
    let mut pair = Pair::new();
    let id = pair.near.handshakes.first_id(FAR, Cookie::draw(), &System::default()).unwrap();
    let answers = [0, 1].map(|damage| {
        let mut knock = [&[KNOCK], &id[..], &[0x40; 40]].concat();
        knock[5..11].iter_mut().for_each(|byte| *byte ^= damage);
        pair.far.outlet.datagrams.incoming.push(Protector::default().protect(&mut knock, Cut::default()).bytes.into());
        pair.far.receive(&mut pair.peers[1], Instant::now());
        mem::take(&mut pair.far.outlet.datagrams.outgoing).len()
    });
    assert_eq!(answers, [1, 0]);
}

#[test]
fn a_thief_that_is_found_out_cannot_resume_what_it_has_parked() {
    let mut rig = used_link();
    hang_up(&mut rig);
    rig.pair.carry(|_| {});
    rig.pair.far.receive(&mut rig.pair.peers[1], rig.clock.now());
    assert!(!rig.pair.is_connected() && rig.pair.far.parked.len() == 1);
    rig.pair.peers[1].handle_voucher(rig.clock.now(), NEAR, Cookie::draw().voucher());
    rig.run(1000, 0);
    assert!(!rig.pair.is_connected());
}

#[test]
fn a_neighbour_that_parks_knocks_and_writes_out_of_turn_leaves_little_behind() {
    for seed in 0..200 {
        let (mut rig, mut rng) = (used_link(), StdRng::seed_from_u64(seed));
        for _ in 0..100 {
            let (now, Pair { near, far, .. }) = (rig.clock.now(), &mut rig.pair);
            let knock = near.handshakes.first_id(FAR, Cookie::draw(), &System::default()).unwrap();
            let (corrupt, honest) = if seed % 2 == 0 { (near, far) } else { (far, near) };
            // A neighbour may also have eight attempts and two calls.
            assert!(honest.parked.len() <= 1 && honest.sessions.len() <= 11 && honest.all_held_bytes() < 1 << 20);
            for (&id, session) in &mut corrupt.sessions {
                match rng.random_range(0..12) {
                    0 => session.park(now),
                    1 => session.write(now, Transmit::default()),
                    2 => session.knock = Some(knock),
                    3 => session.knock = None,
                    4..7 => session.write(now, Transmit { head: vec![0; 50_000].into(), ..Transmit::default() }),
                    _ => {}
                }
                corrupt.unflushed.insert(id);
            }
            if rig.pair.peers[0].socket(DIALLED).is_some() && rng.random_ratio(1, 5) {
                hang_up(&mut rig);
            }
            rig.line.loss = *[0.0, 0.0, 0.3, 1.0].choose(&mut rng).unwrap();
            rig.run(rng.random_range(1..60), 1);
            rig.pair.peers.iter_mut().for_each(|peers| peers.sweep(rig.clock.now()));
        }
    }
}

#[test]
fn an_outage_that_the_connection_outlasts_leaves_its_window() {
    for outage_ms in [300, 500, 1000] {
        let mut rig = used_link();
        rig.line.loss = 1.0;
        rig.pair.send(vec![0; 130_000].into());
        rig.run(outage_ms, 0);
        rig.line.loss = 0.0;
        assert_eq!(rig.run(5000, 0).frame_bytes, 130_000);
        assert!(rig.pair.near.sessions.values().all(|it| it.path.window.memory.bytes == FIRST_WINDOW_BYTES));
    }
}

#[test]
fn a_ping_takes_one_packet_each_way_and_an_idle_link_has_no_timer() {
    let mut rig = used_link();
    let packets = |rig: &Rig| {
        [&rig.pair.near, &rig.pair.far].map(|end| end.sessions.values().next().unwrap().connection.stats().udp_tx.ios)
    };
    let before = packets(&rig);
    (0..100).for_each(|_| ping(&mut rig));
    let after = packets(&rig);
    assert!(after[0] - before[0] <= 102 && after[1] - before[1] <= 102, "{before:?}, {after:?}");
    rig.run(5000, 0);
    assert_eq!([rig.pair.near.next_at(), rig.pair.far.next_at()], [None; 2]);
}

fn used_link() -> Rig {
    let mut rig = Rig::new(WIDE);
    ping(&mut rig);
    rig
}

fn ping(rig: &mut Rig) {
    rig.pair.send(vec![0; 5].into());
    rig.run(WIDE.delay_ms + 1, 0);
    let (&id, session) = rig.pair.far.sessions.iter_mut().next().unwrap();
    session.write(rig.clock.now(), Transmit { head: vec![0; 5].into(), ..Transmit::default() });
    rig.pair.far.unflushed.insert(id);
    rig.run(150, 0);
}

fn hang_up(rig: &mut Rig) {
    let (_, id) = rig.pair.peers[0].socket(DIALLED).unwrap();
    rig.pair.near.park(&mut rig.pair.peers[0], id);
    rig.pair.peers[0].hang_up(DIALLED);
}
