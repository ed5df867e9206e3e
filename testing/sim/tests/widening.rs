//! The fallback modes in a vast mesh: they keep to a part of it, which widens on a fixed clock.

use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Disk, ENDS, Fault, Links, Load, Members, Recipe, Role, Shape, Spread, Unsynced, Workload};
use scree_mesh::Settings;
use scree_mesh::limits::WORKING_NODES_MAX;
use scree_mesh::mode::Layer;
use scree_mesh::scheduled::tuning::BEHIND;
use scree_sim::{MeshEndpoints, Options, Simulation, Streams};

const RELAYS: u32 = WORKING_NODES_MAX as u32 + 6;
/// The clock starts after 4 s behind.
const WHOLE_AT_S: f64 = 144.0;
const DETOUR: u32 = 10;

fn simulate(workload: Workload, options: Options) -> Simulation<MeshEndpoints> {
    scree_sim::use_cheap_signatures();
    Simulation::new(workload, options)
}

fn without_router() -> Options {
    Options { settings: Settings { fast_router: false, ..Settings::default() }, ..Options::new(1) }
}

fn crowded(options: Options) -> Options {
    Options { links: scree_sim::Links::Auto, machines: Some("fleet".parse().unwrap()), ..options }
}

fn awake(simulation: &Simulation<MeshEndpoints>) -> usize {
    simulation.nodes().filter(|&node| simulation.traffic(node).bytes > 0).count()
}

/// Each end has 20 neighbours, with 49 more relays behind each, and those lead on to the other end's neighbours. The last
/// relays make a detour between the first neighbours of both ends. It is the longest path, and so in no part.
fn mesh_with_a_detour(seconds: f64) -> (Workload, Vec<NodeId>) {
    let mut workload = Recipe::across(1, Spread { relays: RELAYS, machines: 10 }, Load::steady(seconds, 20.0)).build();
    let (near, far) = (|number| NodeId::relay(number % 20), |number| NodeId::relay(20 + number % 20));
    let mut links = Vec::from_iter((0..20).flat_map(|it| [(NodeId::SENDER, near(it)), (far(it), NodeId::RECEIVER)]));
    links.extend(
        (40..RELAYS - DETOUR).flat_map(|it| [(near(it), NodeId::relay(it)), (NodeId::relay(it), far(it / 20))]),
    );
    let detour = [vec![near(0)], (RELAYS - DETOUR..RELAYS).map(NodeId::relay).collect(), vec![far(0)]].concat();
    links.extend(detour.windows(2).map(|link| (link[0], link[1])));
    (workload.topology, workload.faults) = (Topology { relays: RELAYS, links }, Vec::new());
    workload.add(0.0, Fault::Shape { links: Links::All, shape: Shape { delay_ms: 2.0, ..Shape::default() } });
    (workload, detour)
}

fn corrupt_all_but(workload: &mut Workload, honest: &[NodeId], attack: Attack) {
    let relays = workload.topology.nodes().filter(|node| node.is_relay() && !honest.contains(node)).collect();
    workload.add(0.0, Fault::Corrupt { relays, corruption: attack.into() });
}

#[test]
fn the_scheduled_mode_keeps_up_on_machines_with_200_relays_a_core() {
    let workload = Recipe::across(1, Spread { relays: 2000, machines: 10 }, Load::steady(6.0, 100.0)).build();
    let mut simulation = simulate(workload, crowded(without_router()));
    let figures = simulation.run(1.0);
    assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "{figures:?}");
    assert!(awake(&simulation) < 200, "{} relays woke", awake(&simulation));
}

#[test]
fn a_path_outside_every_part_is_used_once_the_mesh_is_whole() {
    let (mut workload, detour) = mesh_with_a_detour(180.0);
    corrupt_all_but(&mut workload, &detour, Attack::Sinkhole);
    let mut simulation = simulate(workload, without_router());
    simulation.run_until(WHOLE_AT_S - 1.0);
    assert_eq!(simulation.traffic(detour[5]).bytes, 0, "the detour was woken early");
    let figures = simulation.run(5.0);
    assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "{figures:?}");
    assert!(figures.longest_gap_s < WHOLE_AT_S + 26.0, "{figures:?}");
}

#[test]
fn relays_that_carry_a_trickle_do_not_put_that_off() {
    let (mut workload, detour) = mesh_with_a_detour(180.0);
    workload.load = Load::steady(180.0, 1000.0);
    let (wide, narrow) = workload
        .topology
        .links
        .iter()
        .partition::<Vec<_>, _>(|(a, b)| [a, b].iter().all(|node| !node.is_relay() || detour.contains(node)));
    assert_eq!(wide.len(), detour.len() + 1);
    let shape = Shape { delay_ms: 2.0, mbit_s: Some(0.1), ..Shape::default() };
    workload.add(0.0, Fault::Shape { links: Links::Pairs(narrow), shape });
    let mut simulation = simulate(workload, without_router());
    simulation.run_until(WHOLE_AT_S - 1.0);
    assert!(simulation.figures().saved_per_s > 1.0 && simulation.traffic(detour[5]).bytes == 0);
    simulation.run_until(WHOLE_AT_S + BEHIND.as_secs_f64() + 1.0);
    assert!(simulation.traffic(detour[5]).bytes > 0);
}

#[test]
fn nor_do_elections() {
    let (mut workload, detour) = mesh_with_a_detour(180.0);
    workload.members = Members::THREE;
    corrupt_all_but(&mut workload, &detour, Attack::Sinkhole);
    for (at, end) in [60.0, 120.0].into_iter().flat_map(|at| ENDS.map(|end| (at, end))) {
        workload.add_for_roles(at, &Fault::Kill { nodes: vec![Role::Leader(end)], unsynced: Unsynced::Lost });
        workload.add_for_roles(at + 1.0, &Fault::Start { nodes: vec![Role::Victim(end)], disk: Disk::Kept });
    }
    scree_sim::use_cheap_signatures();
    let mut simulation = Simulation::<Streams>::new(workload, without_router());
    simulation.run_until(WHOLE_AT_S - 1.0);
    assert_eq!(simulation.traffic(detour[5]).bytes, 0, "the detour was woken early");
    let figures = simulation.run(5.0);
    assert!(figures.violations.is_empty() && figures.messages_unsaved == 0 && figures.saved_per_s > 0.0, "{figures:?}");
}

/// The receiver's neighbours are down from 1 s to 13 s, which outlasts the router's turn.
fn outage(machines: u32) -> Workload {
    let recipe = Recipe::across(1, Spread { relays: 200 * machines, machines }, Load::steady(22.0, 100.0));
    let doors = recipe.topology().neighbours().swap_remove(NodeId::RECEIVER.index());
    let mut workload = recipe.build();
    workload.add(1.0, Fault::Kill { nodes: doors.clone(), unsynced: Unsynced::Lost });
    workload.add(13.0, Fault::Start { nodes: doors, disk: Disk::Kept });
    workload
}

#[test]
fn the_routers_own_floods_keep_to_a_part_in_an_outage() {
    let mut simulation = simulate(outage(10), Options::new(1));
    simulation.run_until(10.0);
    assert!(awake(&simulation) < 1500, "the router's floods woke {} relays", awake(&simulation));
}

fn assert_back_from_a_fallback_mode(machines: u32, seed: u64) {
    let mut simulation = simulate(outage(machines), crowded(Options::new(seed)));
    simulation.run_until(12.9);
    assert_eq!(simulation.survey().unwrap().layer, Layer::Scheduled);
    let figures = simulation.run(1.0);
    assert_eq!(figures.violations, [""; 0]);
    assert!(figures.messages_unsaved == 0, "it has not caught up: {figures:?}");
    assert_eq!(simulation.survey().unwrap().layer, Layer::Fast);
}

#[test]
fn the_router_gets_crowded_machines_back_from_a_fallback_mode() {
    assert_back_from_a_fallback_mode(20, 1);
}

/// Known issue. The scheduled mode's search fills their cores.
#[test]
#[should_panic(expected = "it has not caught up")]
fn and_only_ten_of_them() {
    (1..=8).for_each(|seed| assert_back_from_a_fallback_mode(10, seed));
}

#[test]
fn a_flood_that_hears_nothing_in_its_part_soon_makes_way() {
    let (mut workload, _) = mesh_with_a_detour(100.0);
    corrupt_all_but(&mut workload, &[], Attack::Sinkhole);
    let mut simulation = simulate(workload, Options::new(1));
    let is_flooding = |second: u32| {
        simulation.run_until(second.into());
        simulation.survey().unwrap().layer == Layer::Flooding
    };
    let longest_s = Vec::from_iter((1..100).map(is_flooding)).split(|floods| !floods).map(<[_]>::len).max();
    assert!((Some(7)..=Some(9)).contains(&longest_s), "{longest_s:?}");
}
