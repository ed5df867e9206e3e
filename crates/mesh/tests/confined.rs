//! Whom a relay wakes for a confined beacon, and for its round.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use scree_base::{Authority, Incarnation, Instant, NodeId, SecretKey, Topology};
use scree_mesh::wire::{Beacon, Frame, Mode, Part};
use scree_mesh::{Connection, Input, Machine, Output, Relay, Side};

const NOW: Instant = Instant::START;
const CHORES_GAP: Duration = Duration::from_millis(1);
const HUB: NodeId = NodeId::relay(0);
const NAMED: NodeId = NodeId::relay(1);
const OTHER: NodeId = NodeId::relay(2);
const CALL: Connection = Connection { peer: NodeId::relay(3), side: Side::Accepted(0) };
const FLOODING: Mode = Mode::Flooding { round: 1, is_exclusive: true };

fn key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([node.index() as u8; 32])
}

fn beacon(mode: Mode, is_confined: bool) -> Beacon {
    let incarnation = Incarnation::draw(&mut ChaCha8Rng::seed_from_u64(0));
    Beacon { origin: NodeId::SENDER, epoch: 0, incarnation, time_us: Beacon::time_us(0, 5000, is_confined), mode }
}

fn relay_with(beacon: Beacon) -> Relay {
    let root = SecretKey::from_seed([255; 32]);
    let links = [NAMED, OTHER, CALL.peer, NodeId::RECEIVER].map(|peer| (HUB, peer)).into();
    let root_key = root.public().signing;
    let authority = Authority::new(root, Topology { relays: 4, links }, |node| key(node).public()).unwrap();
    let mut relay = Relay::new(authority.charter(HUB).verify(&root_key).unwrap(), key(HUB), [0; 32]);
    relay.handle_input(NOW, Input::Connected(CALL));
    relay.handle_input(NOW, Input::Frame(CALL, Frame::Beacon(key(NodeId::SENDER).sign(beacon)).encode().head));
    relay
}

fn bring_part(relay: &mut Relay, signer: NodeId) {
    let part = Part { round: beacon(FLOODING, true).round().unwrap(), relays: vec![HUB, NAMED] };
    relay.handle_input(NOW, Input::Frame(CALL, Frame::Part(key(signer).sign(part)).encode().head));
}

fn outputs(relay: &mut Relay) -> Vec<Output> {
    relay.handle_timeout(NOW + CHORES_GAP);
    std::iter::from_fn(|| relay.poll_output(NOW + CHORES_GAP)).collect()
}

fn dials(relay: &mut Relay) -> Vec<NodeId> {
    outputs(relay).into_iter().filter_map(|it| if let Output::Dial(peer) = it { Some(peer) } else { None }).collect()
}

/// What it sends first on a new connection.
fn opening(relay: &mut Relay, peer: NodeId) -> Vec<Frame> {
    let (later, connection) = (NOW + CHORES_GAP + scree_mesh::flood::tuning::TICK, Connection::dialled(peer));
    relay.handle_input(later, Input::Connected(connection));
    relay.handle_timeout(later);
    let frame = |output| match output {
        Output::Send(to, transmit) if to == connection => Frame::decode(transmit.head).ok(),
        _ => None,
    };
    std::iter::from_fn(|| relay.poll_output(later)).filter_map(frame).collect()
}

#[test]
fn a_confined_beacon_wakes_nobody_and_leads_each_new_connection() {
    assert_eq!(dials(&mut relay_with(beacon(Mode::Exclusive, false))).len(), 4);
    let mut relay = relay_with(beacon(Mode::Exclusive, true));
    assert_eq!(dials(&mut relay), []);
    assert!(matches!(opening(&mut relay, OTHER)[..], [Frame::Beacon(_)]));
}

#[test]
fn a_confined_round_goes_only_to_the_ends_and_to_the_relays_that_its_origin_names() {
    let mut relay = relay_with(beacon(FLOODING, true));
    assert_eq!(dials(&mut relay), [NodeId::RECEIVER], "to withhold the part must widen nothing");
    bring_part(&mut relay, NodeId::SENDER);
    assert_eq!(dials(&mut relay), [NodeId::RECEIVER, NAMED]);
    assert!(matches!(opening(&mut relay, NAMED)[..], [Frame::Beacon(_), Frame::Part(_), Frame::Share { .. }]));
    let mut relay = relay_with(beacon(FLOODING, true));
    bring_part(&mut relay, NodeId::SENDER);
    assert!(matches!(opening(&mut relay, OTHER)[..], [Frame::Beacon(_)]));
}

#[test]
fn a_forged_part_costs_the_call() {
    let mut relay = relay_with(beacon(FLOODING, true));
    bring_part(&mut relay, CALL.peer);
    let outputs = outputs(&mut relay);
    assert!(outputs.iter().any(|output| matches!(output, Output::Close(CALL))));
    assert!(!outputs.iter().any(|output| matches!(output, Output::Dial(NAMED))));
}

#[test]
fn no_part_narrows_a_round_of_the_whole_mesh() {
    let mut relay = relay_with(beacon(FLOODING, false));
    bring_part(&mut relay, NodeId::SENDER);
    assert!(matches!(opening(&mut relay, OTHER)[..], [Frame::Beacon(_), Frame::Share { .. }]));
}
