//! Which packets may leave a relay asleep.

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
