//! The watch's checks show how far they got, and cost little.

use std::time::Duration;

use scree_base::{NodeId, Topology};
use scree_mesh::Sightings;
use scree_mesh::wire::Frame;

use crate::mesh::Mesh;

const SECOND: Duration = Duration::from_secs(1);
const RELAYS: [NodeId; 3] = [NodeId::relay(0), NodeId::relay(1), NodeId::relay(2)];

/// Three relays in a row, and a fourth by itself that carries the stream.
fn mesh(corrupt: &[NodeId]) -> Mesh {
    let ([first, second, third], other) = (RELAYS, NodeId::relay(3));
    let row = [(NodeId::SENDER, first), (first, second), (second, third), (third, NodeId::RECEIVER)];
    let links = [&row[..], &[(NodeId::SENDER, other), (other, NodeId::RECEIVER)]].concat();
    let mut mesh = Mesh::new(Topology { relays: 4, links }, Vec::new());
    mesh.wait(SECOND);
    mesh.corrupt = corrupt.to_vec();
    mesh
}

fn take(mesh: &mut Mesh) -> Sightings {
    mesh.mesh_endpoints[0].take_sightings(mesh.now).unwrap()
}

#[test]
fn a_check_is_lost_on_the_link_to_a_silent_relay_and_those_before_it_are_heard() {
    for (place, silent) in RELAYS.into_iter().enumerate() {
        let mut mesh = mesh(&[silent]);
        mesh.wait(SECOND);
        take(&mut mesh);
        mesh.mesh_endpoints[0].send_check(mesh.now, &RELAYS);
        mesh.wait(4 * SECOND);
        let Sightings { checks, heard, .. } = take(&mut mesh);
        assert_eq!(Vec::from_iter(checks.iter().map(|check| check.round_trips.len())), [place]);
        assert_eq!(RELAYS.map(|relay| heard.contains(&relay)), [0, 1, 2].map(|other| other < place));
    }
}

#[test]
fn a_check_times_each_link_and_takes_under_a_kilobyte_of_frames_on_the_senders_line() {
    let (mut mesh, mut check, mut bytes) = (mesh(&[NodeId::SENDER, RELAYS[0]]), None, 0);
    take(&mut mesh);
    mesh.mesh_endpoints[0].send_check(mesh.now, &RELAYS);
    mesh.run(SECOND, |mesh, from, to, frame| {
        let packet = match &frame {
            Frame::Offer { packet, patience, .. } if Duration::from(*patience) > SECOND => {
                Some(*check.insert(packet.header.unverified().id()))
            }
            Frame::Taken { packet, .. } | Frame::Report { packet, .. } => Some(*packet),
            _ => None,
        };
        if packet.is_some() && packet == check && [from, to.peer].contains(&NodeId::SENDER) {
            bytes += frame.encode().head.len() + frame.encode().body.len();
        }
        mesh.send(from, to, &frame);
    });
    let [check] = &take(&mut mesh).checks[..] else { panic!("one was sent") };
    // The first includes the step of the clock in which it left.
    assert_eq!(check.round_trips, [2500, 2000, 2000, 2000].map(Duration::from_micros));
    assert!((300..1000).contains(&bytes), "{bytes}");
}
