//! The survey is true. The status, the page and the metrics all come from it.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::{NodeId, SecretKey};
use scree_mesh::wire::Frame;
use scree_mesh::{Connection, Standing};

use crate::mesh::{Mesh, key, side_by_side};

const SECOND: Duration = Duration::from_secs(1);
const SUSPECT: NodeId = NodeId::relay(1);
const TERM: Duration = Duration::from_secs(30);
/// Beyond this an endpoint reports `no_path`.
const SILENCE_S: f32 = 1.5;

#[test]
fn a_hoard_does_not_keep_a_dead_sender_alive() {
    let (mut mesh, mut hoard) = (Mesh::new(side_by_side(2), vec![SUSPECT]), VecDeque::new());
    // The stream runs over the honest relay. The other keeps what it is given, which is mostly probes.
    for _ in 0..6000 {
        mesh.mesh_endpoints[0].send(vec![0; 1000].into(), 0);
        mesh.run(SECOND / 100, |mesh, from, to, frame| match frame {
            Frame::Offer { .. } => hoard.push_back((to, frame)),
            _ => mesh.send(from, to, &frame),
        });
    }
    assert!(mesh.delivered_bytes > 5_900_000);
    hoard.drain(..hoard.len() - 120);
    assert!(seconds_until_missed(mesh, NodeId::SENDER, hoard) < 10);
}

/// Each packet of this hoard is newer than any that the receiver has had.
#[test]
fn nor_does_the_only_relay_with_the_senders_last_packets() {
    let (mesh, hoard) = hoard_of_the_only_relay(|frame| matches!(frame, Frame::Offer { .. } | Frame::Flood(_)));
    assert!(seconds_until_missed(mesh, NodeId::SENDER, hoard) < 10);
}

#[test]
fn hoarded_acknowledgements_do_not_keep_a_dead_receiver_alive() {
    let (mesh, hoard) = hoard_of_the_only_relay(|frame| matches!(frame, Frame::Report { .. }));
    assert!(seconds_until_missed(mesh, NodeId::RECEIVER, hoard) < 10);
}

#[test]
fn both_ends_of_an_idle_stream_keep_seeing_each_other() {
    let mut mesh = Mesh::new(side_by_side(2), Vec::new());
    for _ in 0..600 {
        mesh.wait(SECOND / 20);
        assert!(
            mesh.mesh_endpoints.iter().all(|mesh_endpoint| mesh_endpoint.survey(mesh.now).silence_s < SILENCE_S / 2.0)
        );
    }
}

#[test]
fn a_term_ends_at_both_endpoints() {
    let mut mesh = Mesh::new(side_by_side(2), Vec::new());
    mesh.mesh_endpoints[0].exclude(SUSPECT, mesh.now + TERM);
    mesh.wait(TERM / 2);
    assert_eq!(is_out(&mesh), [true; 2]);
    mesh.wait(TERM / 2 + SECOND);
    assert_eq!(is_out(&mesh), [false; 2]);
}

/// Charters may be installed in any order.
#[test]
fn a_new_key_ends_a_term_at_a_receiver_that_learns_of_it_first() {
    let mut mesh = Mesh::new(side_by_side(2), Vec::new());
    mesh.mesh_endpoints[0].exclude(SUSPECT, mesh.now + Duration::from_secs(24 * 3600));
    for _ in 0..5 {
        mesh.wait(TERM);
        assert_eq!(is_out(&mesh), [true; 2]);
    }
    let keys = |node| if node == SUSPECT { SecretKey::from_seed([99; 32]) } else { key(node) };
    for node in [SUSPECT, NodeId::RECEIVER, NodeId::SENDER] {
        mesh.reload(&side_by_side(2), node, keys);
        mesh.wait(SECOND);
    }
    mesh.wait(2 * TERM);
    mesh.mesh_endpoints[1].send(vec![0; 1000].into(), 0);
    mesh.wait(SECOND);
    assert_eq!((is_out(&mesh), mesh.delivered_bytes), ([false; 2], 1000));
}

type Hoard = VecDeque<(Connection, Frame)>;

/// It begins a second before the far end dies.
fn hoard_of_the_only_relay(is_kept: fn(&Frame) -> bool) -> (Mesh, Hoard) {
    let mut topology = side_by_side(2);
    topology.links.retain(|&(one, other)| one == SUSPECT || other == SUSPECT);
    let (mut mesh, mut hoard) = (Mesh::new(topology, Vec::new()), Hoard::new());
    mesh.wait(SECOND);
    mesh.corrupt.push(SUSPECT);
    mesh.run(SECOND, |mesh, from, to, frame| match is_kept(&frame) {
        true => hoard.push_back((to, frame)),
        false => mesh.send(from, to, &frame),
    });
    assert!(hoard.len() > 15, "{}", hoard.len());
    (mesh, hoard)
}

/// Nothing more leaves the `dead` end, and the other gets one frame of the hoard each second.
fn seconds_until_missed(mut mesh: Mesh, dead: NodeId, hoard: Hoard) -> usize {
    let alive = dead.far_end().unwrap();
    mesh.corrupt.push(dead);
    let is_fooled = |(to, frame): &(Connection, Frame)| {
        mesh.dial(SUSPECT, alive);
        mesh.send(SUSPECT, *to, frame);
        mesh.run(SECOND, |mesh, from, to, frame| {
            if from == SUSPECT && !matches!(frame, Frame::Offer { .. } | Frame::Flood(_) | Frame::Report { .. }) {
                mesh.send(from, to, &frame);
            }
        });
        mesh.mesh_endpoints[alive.index()].survey(mesh.now).silence_s <= SILENCE_S
    };
    hoard.into_iter().filter(|(to, _)| to.peer == alive).take_while(is_fooled).count()
}

/// Whether the suspect is, by the sender and by the receiver.
fn is_out(mesh: &Mesh) -> [bool; 2] {
    let standing = |end: usize| mesh.mesh_endpoints[end].survey(mesh.now).relays[1].standing;
    [0, 1].map(|end| matches!(standing(end), Standing::Excluded | Standing::OnParole))
}
