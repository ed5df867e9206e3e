//! No neighbour can make an endpoint grow.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::{Instant, NodeId, Topology};
use scree_mesh::Connection;
use scree_mesh::limits::{ACKS_PER_PACKET_MAX, FLOOD_HOPS_MAX};
use scree_mesh::wire::{Frame, Hop, Micros, Outcome, Report, ReportKey};

use crate::mesh::{Mesh, key, side_by_side};

#[test]
fn a_trickle_of_pongs_does_not_make_the_receiver_grow() {
    let [usual, grown] = [0, 100].map(Duration::from_millis).map(receiver_after_a_minute);
    assert!(grown < usual + (256 << 10), "{grown} bytes in place of {usual}");
}

#[test]
fn invented_paths_do_not_make_the_sender_grow() {
    let [usual, grown] = [false, true].map(sender_after_ten_idle_minutes);
    assert!(grown < usual + (2 << 20), "{grown} bytes in place of {usual}");
}

/// The stream has 4 MB/s. Another neighbour of the receiver answers each ping, in order and at this pace.
fn receiver_after_a_minute(pong_interval: Duration) -> i64 {
    let [honest, sluggard] = [0, 1].map(NodeId::relay);
    let links = vec![(NodeId::SENDER, honest), (honest, NodeId::RECEIVER), (sluggard, NodeId::RECEIVER)];
    let mut mesh = Mesh::new(Topology { relays: 2, links }, vec![sluggard]);
    let (mut owed, mut pong_at) = (VecDeque::<(Connection, Frame)>::new(), Instant::START);
    for _ in 0..60_000 {
        mesh.mesh_endpoints[0].send(vec![0; 4000].into(), 0);
        mesh.run(Duration::from_millis(1), |mesh, from, to, frame| match frame {
            Frame::Pong(_) => owed.push_back((to, frame)),
            _ => mesh.send(from, to, &frame),
        });
        while owed.pop_front_if(|(call, _)| !mesh.is_open(sluggard, *call)).is_some() {}
        while let Some((call, pong)) = owed.pop_front_if(|_| mesh.now >= pong_at) {
            mesh.send(sluggard, call, &pong);
            pong_at = mesh.now + pong_interval;
        }
    }
    assert!(mesh.delivered_bytes > 230_000_000);
    mesh.heap_bytes(NodeId::RECEIVER)
}

/// The relays pass nothing but floods. If they `lie`, each says that the flood went from itself to itself over a
/// hundred times, and then to the receiver. That takes no key but its own.
fn sender_after_ten_idle_minutes(lie: bool) -> i64 {
    let mut mesh = Mesh::new(side_by_side(8), (0..8).map(NodeId::relay).collect());
    let keys: Vec<_> = mesh.corrupt.iter().map(|&it| ReportKey::new(&key(it), &key(NodeId::SENDER).public())).collect();
    mesh.run(Duration::from_secs(1), |mesh, from, to, frame| mesh.send(from, to, &frame));
    mesh.run(Duration::from_secs(600), |mesh, from, to, frame| match frame {
        Frame::Offer { .. } => {}
        Frame::Report { packet, report: Report { outcome: outcome @ Outcome::Delivered { .. }, .. } } if lie => {
            let path = [&[NodeId::SENDER], &[from; FLOOD_HOPS_MAX - 1][..], &[NodeId::RECEIVER]].concat();
            let mut report = Report::new(outcome);
            for nodes in path.windows(3).rev() {
                let (waited, took) = (Micros(2000), Micros(2000));
                let hop = Hop { downstream: nodes[2], waited, took, is_superseded: false, mac: [0; 16] };
                report.wrap(&keys[from.index() - 2], packet, nodes[0], hop);
            }
            let frame = Frame::Report { packet, report };
            (0..ACKS_PER_PACKET_MAX).for_each(|_| mesh.send(from, to, &frame));
        }
        _ => mesh.send(from, to, &frame),
    });
    mesh.heap_bytes(NodeId::SENDER)
}
