//! Relays cannot put off the scheduled mode's turn.

use std::time::Duration;

use scree_base::NodeId;
use scree_mesh::mode::Layer;
use scree_mesh::wire::Frame;

use crate::mesh::{Mesh, side_by_side};

const RELAY: NodeId = NodeId::relay(0);
const STEP: Duration = Duration::from_micros(500);
const DOLE_INTERVAL: Duration = Duration::from_secs(3);

/// The sender has no data that could be overdue, and lacks only news of the receiver.
#[test]
fn the_far_ends_data_is_no_news_once_it_is_old() {
    let (mut mesh, mut hoard) = (Mesh::new(side_by_side(1), vec![RELAY]), Vec::new());
    for step in 0..2100 {
        mesh.mesh_endpoints[1].send(vec![0; 20_000].into(), 0);
        mesh.run(STEP, |mesh, from, to, frame| match frame {
            Frame::Offer { .. } if to.peer == NodeId::SENDER && step >= 2000 => hoard.push((to, frame)),
            Frame::Flood(_) if step >= 2000 => {}
            _ => mesh.send(from, to, &frame),
        });
    }
    let mut hoard = hoard.into_iter();
    for _ in 0..9 {
        let before = mesh.delivered_bytes;
        while mesh.delivered_bytes == before {
            let (to, frame) = hoard.next().expect("the hoard has more new data");
            mesh.dial(RELAY, to.peer);
            mesh.send(RELAY, to, &frame);
            mesh.wait(4 * STEP);
        }
        mesh.wait(DOLE_INTERVAL);
        if mesh.mesh_endpoints[0].layer() != Layer::Fast {
            return;
        }
    }
    panic!("the turn was put off");
}
