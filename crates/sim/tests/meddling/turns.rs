//! Relays cannot put off the guarantee's turn.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::NodeId;
use scree_mesh::guarantee::Layer;
use scree_mesh::wire::Frame;

use crate::mesh::{Mesh, side_by_side};

const SECOND: Duration = Duration::from_secs(1);

/// The sender has no data that could be overdue, and needs only news of the receiver.
#[test]
fn the_far_ends_data_is_no_news_once_it_is_old() {
    let (mut mesh, mut hoard) = (Mesh::new(side_by_side(1), vec![NodeId::relay(0)]), VecDeque::new());
    mesh.ports[1].send(vec![0; 100].into(), 0);
    mesh.run(SECOND, |mesh, from, to, frame| mesh.send(from, to, &frame));
    // The relay keeps a hundred packets with an item each, and acknowledgements flow on.
    for _ in 0..100 {
        mesh.ports[1].send(vec![0; 3000].into(), 0);
        mesh.run(SECOND / 500, |mesh, from, to, frame| match frame {
            Frame::Offer { ref packet, .. } if to.peer == NodeId::SENDER && packet.body.len() > 3000 => {
                hoard.push_back((to, frame));
            }
            Frame::Flood(_) => {}
            _ => mesh.send(from, to, &frame),
        });
    }
    let before = mesh.delivered_bytes;
    let has_taken_turn = hoard.iter().take(25).any(|(to, frame)| {
        mesh.send(NodeId::relay(0), *to, frame);
        mesh.wait(SECOND);
        mesh.ports[0].layer() != Layer::Fast
    });
    assert!(mesh.delivered_bytes - before > 25_000, "{} {}", hoard.len(), mesh.delivered_bytes - before);
    assert!(has_taken_turn);
}
