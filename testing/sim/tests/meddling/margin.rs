//! The count of disjoint paths finds those that there are, and no others.

use std::time::Duration;

use scree_base::{NodeId, Topology};
use scree_node::margin::{Margin, PATHS_MAX};

use crate::mesh::{Mesh, side_by_side};

/// As the sender's watch does. Corrupt relays are dead meanwhile.
fn count(mesh: &mut Mesh, margin: &mut Margin, seconds: usize) -> usize {
    for _ in 0..seconds {
        mesh.wait(Duration::from_secs(1));
        if let Some(worked) = mesh.mesh_endpoints[0].take_probed_paths() {
            mesh.mesh_endpoints[0].request_probes(margin.next_round(worked));
        }
    }
    margin.paths()
}

fn with_paths(paths: &[&[u32]]) -> Topology {
    let mut topology = Topology { relays: paths.concat().into_iter().max().unwrap() + 1, links: Vec::new() };
    for path in paths {
        let relays = path.iter().copied().map(NodeId::relay);
        topology.links.extend([NodeId::SENDER].into_iter().chain(relays.clone()).zip(relays.chain([NodeId::RECEIVER])));
    }
    topology
}

#[test]
fn the_count_follows_relays_that_die_and_come_back() {
    let (mut mesh, mut margin) = (Mesh::new(side_by_side(21), Vec::new()), Margin::default());
    assert_eq!(count(&mut mesh, &mut margin, 5), PATHS_MAX);
    mesh.corrupt = (2..21).map(NodeId::relay).collect();
    count(&mut mesh, &mut margin, 15);
    assert!(!margin.lacks(3), "a rolling restart is no cause for a warning");
    assert_eq!((count(&mut mesh, &mut margin, 15), margin.lacks(3), margin.lacks(2)), (2, true, false));
    mesh.corrupt.truncate(17);
    assert_eq!((count(&mut mesh, &mut margin, 10), margin.lacks(3)), (4, false));
}

#[test]
fn long_paths_are_found_where_a_short_one_crosses_them_all() {
    let topology = with_paths(&[&[0, 1, 2, 3, 4, 5], &[6, 7, 8, 9, 10, 11], &[12, 13, 14, 15, 16, 17], &[0, 8, 17]]);
    let (mut mesh, mut margin) = (Mesh::new(topology, Vec::new()), Margin::default());
    assert_eq!(count(&mut mesh, &mut margin, 10), 3);
    assert!((0..20).all(|_| count(&mut mesh, &mut margin, 1) == 3));
}

#[test]
fn paths_that_all_meet_in_one_relay_count_once_and_those_over_an_excluded_one_not_at_all() {
    let topology = with_paths(&[&[0, 3, 4], &[1, 3, 5], &[2, 3, 6], &[7], &[8]]);
    let (mut mesh, mut margin) = (Mesh::new(topology, vec![NodeId::relay(7)]), Margin::default());
    assert_eq!(count(&mut mesh, &mut margin, 10), 2);
    mesh.mesh_endpoints[0].exclude(NodeId::relay(8), mesh.now + Duration::from_secs(60));
    assert_eq!(count(&mut mesh, &mut margin, 12), 1);
}

#[test]
fn once_all_relays_are_excluded_only_fresh_convictions_and_deaths_count_against_their_paths() {
    let (mut mesh, mut margin) = (Mesh::new(side_by_side(21), Vec::new()), Margin::default());
    let relays = Vec::from_iter((0..21).map(NodeId::relay));
    relays.iter().for_each(|&relay| mesh.mesh_endpoints[0].exclude(relay, mesh.now + Duration::from_secs(24 * 3600)));
    assert_eq!((count(&mut mesh, &mut margin, 20), margin.lacks(3)), (PATHS_MAX, false));

    relays[2..].iter().for_each(|&relay| mesh.mesh_endpoints[0].handle_conviction(mesh.now, relay, Duration::ZERO));
    let convicted = mesh.mesh_endpoints[0].take_sightings(mesh.now).unwrap().convicted;
    assert!(convicted.iter().eq(&relays[2..]), "the others are still to be checked: {convicted:?}");
    assert_eq!((count(&mut mesh, &mut margin, 28), margin.lacks(3)), (2, true));
    assert_eq!((count(&mut mesh, &mut margin, 15), margin.lacks(3)), (PATHS_MAX, false));

    mesh.corrupt = relays[2..].into();
    assert_eq!((count(&mut mesh, &mut margin, 30), margin.lacks(3)), (2, true));
}
