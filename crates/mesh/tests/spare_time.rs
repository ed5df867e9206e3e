//! What a relay passes on to all its neighbours while it has to wait for its core.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use scree_base::{Authority, Incarnation, Instant, NodeId, SecretKey, Topology};
use scree_mesh::wire::{Beacon, Frame, Mode};
use scree_mesh::{Connection, Input, Machine, Output, Relay, Side};

const HUB: NodeId = NodeId::relay(0);
const LINKS: u32 = 20;
const CALL: Connection = Connection { peer: NodeId::relay(1), side: Side::Accepted(0) };

fn key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([node.index() as u8; 32])
}

/// How many neighbours are dialled or sent the beacon in its first second, if each timer is so late.
fn told(mode: Mode, are_connected: bool, late_ms: u64) -> usize {
    let (root, mut now) = (SecretKey::from_seed([255; 32]), Instant::START);
    let (root_key, peers) = (root.public().signing, (1..=LINKS).map(NodeId::relay));
    let topology = Topology { relays: LINKS + 1, links: peers.clone().map(|peer| (HUB, peer)).collect() };
    let authority = Authority::new(root, topology, |node| key(node).public()).unwrap();
    let mut relay = Relay::new(authority.charter(HUB).verify(&root_key).unwrap(), key(HUB), [0; 32]);
    let connections = peers.filter(|_| are_connected).map(Connection::dialled).chain([CALL]);
    connections.for_each(|connection| relay.handle_input(now, Input::Connected(connection)));

    let incarnation = Incarnation::draw(&mut ChaCha8Rng::seed_from_u64(0));
    let beacon = Beacon { origin: NodeId::SENDER, epoch: 0, incarnation, time_us: 0, mode };
    relay.handle_input(now, Input::Frame(CALL, Frame::Beacon(key(NodeId::SENDER).sign(beacon)).encode().head));
    let mut outputs = Vec::from_iter(std::iter::from_fn(|| relay.poll_output(now)));
    while let Some(due) = relay.poll_timeout().filter(|&due| due < Instant::START + Duration::from_secs(1)) {
        now = due + Duration::from_millis(late_ms);
        relay.handle_timeout(now);
        outputs.extend(std::iter::from_fn(|| relay.poll_output(now)));
    }
    outputs.iter().filter(|output| matches!(output, Output::Send(..) | Output::Dial(_))).count()
}

#[test]
fn the_end_of_a_turn_goes_to_a_few_neighbours_until_the_core_is_free() {
    for mode in [Mode::Open, Mode::Returned] {
        assert_eq!([0, 30].map(|late_ms| told(mode, true, late_ms)), [20, 3]);
    }
}

#[test]
fn a_turns_clock_waits_only_for_dials() {
    assert_eq!(told(Mode::Exclusive, true, 30), 20);
    assert_eq!([0, 30].map(|late_ms| told(Mode::Exclusive, false, late_ms)), [20, 0]);
}
