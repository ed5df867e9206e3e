//! Which packets may leave a relay asleep, and what does not wake it.

use super::lines::{Rig, WIDE};
use super::*;

/// A link on which the handshake has died down, and its callee's connection.
fn settled() -> (Rig, scree_mesh::Connection) {
    let mut rig = Rig::new(WIDE);
    rig.run(100, 0);
    rig.pair.send(vec![0; 100].into());
    rig.run(1000, 0);
    (rig, scree_mesh::Connection { peer: NEAR, side: scree_mesh::Side::Accepted(0) })
}

/// The callee sends frames that are quiet or not. Returns for each datagram that leaves in so long whether it is marked.
fn answer(rig: &mut Rig, call: scree_mesh::Connection, frames: &[bool], ms: u32) -> Vec<bool> {
    let Pair { far, peers: [_, peers], .. } = &mut rig.pair;
    for &is_quiet in frames {
        far.send(peers, call, Transmit { head: vec![0; 20].into(), is_quiet, ..Transmit::default() });
    }
    let mut marks = Vec::new();
    for _ in 0..ms {
        far.receive(peers, rig.clock.now());
        far.flush(peers);
        marks.extend(
            far.outlet.datagrams.outgoing.drain(..).map(|it| Batch { bytes: &it, stride: it.len() }.is_quiet()),
        );
        rig.clock.set(rig.clock.now() + Duration::from_millis(1));
    }
    marks.dedup();
    marks
}

#[test]
fn a_packet_is_quiet_only_if_all_its_frames_are() {
    for frames in [&[true][..], &[true, true], &[false], &[true, false], &[false, true]] {
        let (mut rig, call) = settled();
        assert_eq!(answer(&mut rig, call, frames, 1), [!frames.contains(&false)], "{frames:?}");
    }
}

#[test]
fn a_quiet_packet_that_another_has_overtaken_is_waited_for() {
    let (mut rig, call) = settled();
    let Pair { near, far, peers: [near_peers, far_peers], .. } = &mut rig.pair;
    let [early, late] = [true, false].map(|is_quiet| {
        far.send(far_peers, call, Transmit { head: vec![0; 300].into(), is_quiet, ..Transmit::default() });
        far.flush(far_peers);
        mem::take(&mut far.outlet.datagrams.outgoing)
    });
    let is_heeded = [late, early].map(|datagrams| {
        near.outlet.datagrams.incoming = datagrams;
        near.receive(near_peers, rig.clock.now());
        near.flush(near_peers);
        near.outlet.datagrams.heeds_quiet
    });
    assert_eq!(is_heeded, [true, false]);
}

#[test]
fn what_a_neighbour_sleeps_through_for_too_long_comes_again_and_wakes_it() {
    let (mut rig, call) = settled();
    assert_eq!(answer(&mut rig, call, &[true], 2000), [true, false]);
}

#[test]
fn a_neighbour_that_waits_for_its_window_is_woken() {
    let (mut rig, call) = settled();
    (0..8).for_each(|_| rig.pair.send(vec![0; 100_000].into()));
    rig.run(WIDE.delay_ms + 10, 0);
    assert_eq!(answer(&mut rig, call, &[true], 1), [false]);
}

#[test]
fn a_caller_that_is_shed_gets_nothing_and_has_no_timer_until_its_term_ends() {
    let (clock, flooder) = (lines::Clock::new(), NodeId::relay(0));
    let mut pair = Pair::between([flooder, FAR], &System::simulated(clock.clone()));
    let tick = |ms| clock.set(clock.now() + Duration::from_millis(ms));
    pair.near.dial(&mut pair.peers[0], clock.now(), FAR);
    while !pair.peers[1].is_connected(flooder) {
        tick(1);
        pair.turn(|_| {});
    }
    (0..200).for_each(|_| pair.send(vec![0; 5].into()));
    let frames = (0..10).flat_map(|_| (tick(1), pair.turn(|_| {})).1);
    let Some(Input::Frame(call, _)) = frames.last() else { panic!("the flood arrives") };
    let Pair { far, peers: [_, peers], .. } = &mut pair;
    far.send(peers, call, Transmit { head: vec![0; 5].into(), ..Transmit::default() });
    let is_active = [0, 3900, 100].map(|ms| {
        tick(ms);
        far.receive(peers, clock.now());
        peers.settle(clock.now(), Default::default());
        far.flush(peers);
        [!far.outlet.datagrams.outgoing.is_empty(), far.next_at().is_some()]
    });
    assert_eq!(is_active, [[false; 2], [false; 2], [true; 2]]);
}
