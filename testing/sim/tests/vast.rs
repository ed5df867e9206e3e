//! Meshes with more relays than an endpoint plans with.

use scree_base::NodeId;
use scree_faults::{Attack, Fault, Links, Load, Recipe, Shape, Spread, Unsynced};
use scree_mesh::limits::WORKING_NODES_MAX;
use scree_sim::{MeshEndpoints, Options, Simulation};

const RELAYS: u32 = 3000;

fn recipe(seconds: f64) -> Recipe {
    seeded_recipe(1, seconds)
}

fn seeded_recipe(seed: u64, seconds: f64) -> Recipe {
    Recipe::across(seed, Spread { relays: RELAYS, machines: 15 }, Load::steady(seconds, 200.0))
}

fn simulate(recipe: Recipe) -> Simulation<MeshEndpoints> {
    Simulation::new(recipe.build(), Options::new(1))
}

#[test]
fn most_relays_sleep_through_a_start_and_a_stream() {
    let mut simulation = simulate(recipe(2.0));
    let figures = simulation.run(1.0);
    assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "{figures:?}");
    let awake = simulation.nodes().filter(|&node| simulation.traffic(node).bytes > 0).count();
    assert!(awake < RELAYS as usize / 2, "{awake} relays woke");
    assert!(simulation.survey().unwrap().relays.len() < WORKING_NODES_MAX * 11 / 10);
}

#[test]
fn each_of_an_ends_128_neighbours_is_planned_with() {
    let recipe = Recipe::across_with_doors(1, Spread { relays: RELAYS, machines: 15 }, 128, Load::steady(1.0, 200.0));
    let doors = recipe.topology().neighbours()[..2].concat();
    let mut simulation = simulate(recipe);
    simulation.run_until(1.0);
    let planned = Vec::from_iter(simulation.survey().unwrap().relays.into_iter().map(|survey| survey.relay));
    assert_eq!(doors.iter().filter(|door| planned.contains(door)).count(), 256);
}

#[test]
fn the_stream_outlives_every_relay_of_the_valley_but_its_doors() {
    let neighbours = recipe(4.0).topology().neighbours();
    let mut simulation = simulate(recipe(4.0));
    simulation.run_until(1.0);
    let valley = simulation.survey().unwrap().relays.into_iter().map(|survey| survey.relay);
    let nodes = valley.filter(|relay| neighbours[relay.index()].iter().all(|peer| peer.is_relay())).collect();
    simulation.apply(&Fault::Kill { nodes, unsynced: Unsynced::Lost });
    let figures = simulation.run(20.0);
    assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "{figures:?}");
}

#[test]
fn a_lone_honest_path_is_found_wherever_it_lies() {
    let figures = simulate(recipe(4.0).lone_path(10.0, &[Attack::Sinkhole])).run(30.0);
    assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "{figures:?}");
}

#[test]
fn the_router_finds_a_winding_lone_path_without_waking_the_mesh() {
    assert_router_finds_path(&[0, 1, 8, 9, 16, 24, 32]);
}

#[test]
fn so_it_does_if_the_path_winds_in_every_rank() {
    assert_router_finds_path(&[0, 1, 8, 9, 16, 17, 24, 25, 32, 33]);
}

/// Eight numbers in a row are in one rank. No shortest path has a step within a rank.
fn assert_router_finds_path(numbers: &[u32]) {
    let mut workload = Recipe::across(1, Spread { relays: 8000, machines: 40 }, Load::steady(6.0, 200.0)).build();
    let honest = Vec::from_iter(numbers.iter().copied().map(NodeId::relay));
    let path = [&[NodeId::SENDER][..], &honest, &[NodeId::RECEIVER]].concat();
    workload.topology.links.retain(|(a, b)| !(path.contains(a) && path.contains(b)));
    let links = Vec::from_iter(path.windows(2).map(|link| (link[0], link[1])));
    workload.topology.links.extend(&links);
    workload.add(0.0, Fault::Shape { links: Links::Pairs(links), shape: Shape { delay_ms: 3.5, ..Shape::default() } });
    let relays = workload.topology.nodes().filter(|node| !path.contains(node)).collect();
    workload.add(0.0, Fault::Corrupt { relays, corruption: Attack::Sinkhole.into() });
    let mut simulation = Simulation::<MeshEndpoints>::new(workload, Options::new(1));
    let figures = simulation.run(1.0);
    assert!(figures.violations.is_empty(), "{figures:?}");
    assert!(figures.messages_unsaved == 0, "the path was not found: {figures:?}");
    let awake = simulation.nodes().filter(|&node| simulation.traffic(node).bytes > 0).count();
    assert!(awake < WORKING_NODES_MAX, "{awake} relays woke");
}

#[test]
fn the_receivers_last_two_neighbours_are_found_and_get_one_copy_each() {
    assert_last_two_neighbours_get_a_copy_each(1);
}

#[test]
fn the_receivers_last_two_neighbours_get_one_copy_each_in_another_mesh() {
    [2, 17, 23].into_iter().for_each(assert_last_two_neighbours_get_a_copy_each);
}

/// Both lose packets, so that each needs a copy. One that has just lost one is rightly left out until it is probed.
fn assert_last_two_neighbours_get_a_copy_each(seed: u64) {
    let doors = seeded_recipe(seed, 3.0).topology().neighbours().swap_remove(NodeId::RECEIVER.index());
    let mut simulation = Simulation::<MeshEndpoints>::new(seeded_recipe(seed, 3.0).build(), Options::new(seed));
    simulation.apply(&Fault::Kill { nodes: doors[2..].to_vec(), unsynced: Unsynced::Lost });
    simulation.apply(&Fault::Corrupt { relays: doors[..2].to_vec(), corruption: Attack::Alibi { one_in: 20 }.into() });
    let are_apart = |&step: &u32| {
        simulation.run_until(2.0 + f64::from(step) / 50.0);
        let lanes = simulation.survey().unwrap().lanes;
        lanes.len() >= 2 && lanes[0].last() != lanes[1].last()
    };
    let apart = (1..=50).filter(are_apart).count();
    let figures = simulation.run(1.0);
    assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "{figures:?}");
    assert!(apart > 30, "the copies were apart at {apart} of 50 moments of the last second");
}
