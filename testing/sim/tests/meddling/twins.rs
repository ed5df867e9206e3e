//! Endpoints that have the first machine's key, and another address.

use std::time::Duration;

use scree_base::{NodeId, Topology};
use scree_mesh::{Event, Settings};

use crate::mesh::{Mesh, side_by_side};

const SESSION: u16 = 7;
const ITEMS: usize = 200;

/// The first machine's way leads over `r1` to `r3`. The twin has `r0`, which is linked to `joint`.
fn beside_a_twin(end: NodeId, joint: NodeId, fast_router: bool) -> Mesh {
    let [own, first, second, third] = [0, 1, 2, 3].map(NodeId::relay);
    let way = [(end, first), (first, second), (second, third), (third, end.far_end().unwrap())];
    let topology = Topology { relays: 4, links: way.into_iter().chain([(end, own), (own, joint)]).collect() };
    Mesh::with_twins(topology, Vec::new(), Settings { fast_router, ..Settings::default() }, vec![(end, own)])
}

/// The first machine and the far end share a session. One of them sends items, and the other must get each in its turn.
fn check_items_pass(mesh: &mut Mesh, origin: NodeId) {
    let (from, to) = (origin.index(), 1 - origin.index());
    for (number, mesh_endpoint) in mesh.mesh_endpoints.iter_mut().enumerate() {
        mesh_endpoint.join(if number < 2 { SESSION } else { 0 });
        mesh_endpoint.set_status(vec![number as u8].into());
    }
    mesh.wait(Duration::from_secs(20));
    for item in 0..ITEMS {
        mesh.mesh_endpoints[from].send(vec![item as u8; 20_000].into(), 0);
        mesh.wait(Duration::from_millis(100));
    }
    mesh.wait(Duration::from_secs(10));
    let number = |event: &Event| if let Event::Item(item) = event { Some(item.clone().join()[0]) } else { None };
    let mut items: Vec<_> = mesh.events[to].iter().filter_map(number).collect();
    items.dedup();
    assert!(items.iter().copied().eq(0..ITEMS as u8), "{} of {ITEMS} items have come", items.len());
}

/// The twin is nearer. It can still take over once the first machine is cut off, although an item waits for that one.
fn check_items_pass_a_twin_of(end: NodeId) {
    for fast_router in [true, false] {
        let origin = end.far_end().unwrap();
        let mut mesh = beside_a_twin(end, origin, fast_router);
        check_items_pass(&mut mesh, origin);
        mesh.corrupt = vec![NodeId::relay(1)];
        mesh.mesh_endpoints[origin.index()].send(vec![0].into(), 0);
        mesh.mesh_endpoints.iter_mut().for_each(|mesh_endpoint| mesh_endpoint.set_status("later".into()));
        mesh.wait(Duration::from_secs(20));
        for mesh_endpoint in [origin.index(), 2] {
            assert!(
                mesh.events[mesh_endpoint]
                    .iter()
                    .any(|event| matches!(event, Event::Status(status) if status == "later"))
            );
        }
    }
}

#[test]
fn items_go_to_the_sender_that_has_the_session() {
    check_items_pass_a_twin_of(NodeId::SENDER);
}

#[test]
fn items_go_to_the_receiver_that_has_the_session() {
    check_items_pass_a_twin_of(NodeId::RECEIVER);
}

/// Each hears the other's beacon sooner than it could hear from the receiver.
#[test]
fn two_senders_take_turns_at_the_relays_clocks() {
    let mut mesh = beside_a_twin(NodeId::SENDER, NodeId::relay(1), false);
    check_items_pass(&mut mesh, NodeId::SENDER);
    assert!(mesh.events[2].iter().any(|event| matches!(event, Event::Status(_))), "the twin has heard nothing");
}

/// A receiver only answers, so the sender has to try a link that its data does not need.
#[test]
fn a_second_receiver_off_the_senders_path_is_heard() {
    for fast_router in [true, false] {
        let mut mesh = beside_a_twin(NodeId::RECEIVER, NodeId::SENDER, fast_router);
        mesh.corrupt = vec![NodeId::relay(0)];
        check_items_pass(&mut mesh, NodeId::SENDER);
        mesh.corrupt.clear();
        mesh.mesh_endpoints[2].set_status("later".into());
        mesh.wait(Duration::from_secs(60));
        let is_heard = mesh.events[0].iter().any(|event| matches!(event, Event::Status(status) if status == "later"));
        assert!(is_heard, "it is not heard with fast_router = {fast_router}");
    }
}

/// Known issue. Relays hear its calls, but bring packets only to the address in the charter.
#[test]
#[should_panic(expected = "the twin gets no items")]
fn a_twin_at_another_address_hears_from_the_receiver() {
    let [at_home, elsewhere] = [vec![], vec![NodeId::SENDER]].map(|elsewhere| {
        let mut mesh = Mesh::new(side_by_side(2), Vec::new());
        mesh.elsewhere = elsewhere;
        mesh.mesh_endpoints[1].send(vec![0; 100].into(), 0);
        mesh.wait(Duration::from_secs(120));
        mesh.delivered_bytes
    });
    assert_eq!(at_home, 100);
    assert_eq!(elsewhere, 100, "the twin gets no items");
}
