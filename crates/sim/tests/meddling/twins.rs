//! Endpoints that have the first machine's key, and another address.

use std::time::Duration;

use scree_base::{NodeId, Topology};
use scree_mesh::{Event, Settings};

use crate::mesh::{Mesh, side_by_side};

const SESSION: u32 = 7;
const ITEMS: usize = 200;

/// Each machine has a relay of its own. The twins' relays link them to the far end, and the first machine's way is longer.
fn beside_twins(end: NodeId, twins: u32, fast_router: bool) -> Mesh {
    let mut topology: Topology = side_by_side(twins);
    let [near, far] = [twins, twins + 1].map(NodeId::relay);
    topology.relays += 2;
    topology.links.extend([(end, near), (near, far), (far, end.far_end().unwrap())]);
    let twins = (0..twins).map(|twin| (end, NodeId::relay(twin))).collect();
    Mesh::with_twins(topology, Vec::new(), Settings { fast_router, ..Settings::default() }, twins)
}

/// The first machine and the far end share a session. One of them sends items, and the other must get each in its turn.
fn check_items_pass(mut mesh: Mesh, origin: NodeId) {
    let (from, to) = (origin.index(), 1 - origin.index());
    for (number, port) in mesh.ports.iter_mut().enumerate() {
        port.join(if number < 2 { SESSION } else { 0 });
        port.set_status(vec![number as u8].into());
    }
    mesh.wait(Duration::from_secs(20));
    for item in 0..ITEMS {
        mesh.ports[from].send(vec![item as u8; 20_000].into(), 0);
        mesh.wait(Duration::from_millis(100));
    }
    mesh.wait(Duration::from_secs(10));
    let number = |event: &Event| if let Event::Item(item) = event { Some(item.clone().join()[0]) } else { None };
    let mut items: Vec<_> = mesh.events[to].iter().filter_map(number).collect();
    items.dedup();
    assert!(items.iter().copied().eq(0..ITEMS as u8), "{} of {ITEMS} items have come", items.len());

    // The twins can still be told that they have lost, and be heard.
    for (number, port) in mesh.ports.iter_mut().enumerate() {
        port.set_status(vec![100 + number as u8].into());
    }
    mesh.wait(Duration::from_secs(20));
    let far_end = if mesh.has_twin_of(origin) { to } else { from };
    let has_heard = |by: usize, of: usize| {
        mesh.events[by].iter().any(|event| matches!(event, Event::Status(status) if status[0] == 100 + of as u8))
    };
    assert!((2..mesh.ports.len()).all(|twin| has_heard(twin, far_end) && has_heard(far_end, twin)));
}

#[test]
fn items_go_to_the_sender_that_has_the_session() {
    for fast_router in [true, false] {
        check_items_pass(beside_twins(NodeId::SENDER, 1, fast_router), NodeId::RECEIVER);
    }
}

#[test]
fn items_go_to_the_receiver_that_has_the_session() {
    for fast_router in [true, false] {
        check_items_pass(beside_twins(NodeId::RECEIVER, 1, fast_router), NodeId::SENDER);
    }
}

#[test]
fn two_senders_do_not_keep_each_other_from_the_relays_clocks() {
    check_items_pass(beside_twins(NodeId::SENDER, 1, false), NodeId::SENDER);
}

#[test]
fn two_twins_do_not_displace_the_senders_buffer() {
    check_items_pass(beside_twins(NodeId::SENDER, 2, true), NodeId::SENDER);
}

/// Known issue. Relays cannot tell it from a thief, although the first machine is gone.
#[test]
#[should_panic(expected = "the twin never gets in")]
fn a_twin_at_another_address_hears_from_the_receiver() {
    let [at_home, elsewhere] = [vec![], vec![NodeId::SENDER]].map(|elsewhere| {
        let mut mesh = Mesh::new(side_by_side(2), Vec::new());
        mesh.elsewhere = elsewhere;
        mesh.ports[1].send(vec![0; 100].into(), 0);
        mesh.wait(Duration::from_secs(120));
        mesh.delivered_bytes
    });
    assert_eq!(at_home, 100);
    assert_eq!(elsewhere, 100, "the twin never gets in");
}
