//! Promise 4: one honest path among relays that all attack it. Clocks stand hours apart and drift, as in every simulation.

mod draws;
mod progress;

use std::sync::Once;

use draws::Draws;
use rayon::prelude::*;
use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Disk, Fault, Layout, Links, Load, Recipe, Shape, Workload};
use scree_mesh::Settings;
use scree_sim::{MeshEndpoints, Options, Simulation};

const MBIT_S: f64 = 4.0;
const GANGS: [&[Attack]; 8] = [
    &[Attack::Scapegoat],
    &[Attack::Withhold { ms: 0 }],
    &[Attack::Nursery { packets: 2 }],
    &[Attack::Choke],
    &[Attack::Drip, Attack::Jam],
    &[Attack::Warp, Attack::Scapegoat],
    &[Attack::FalseAlarm],
    &[Attack::Garble],
];

static CHEAP_SIGNATURES: Once = Once::new();

/// Twice the path's capacity is offered, and the second half of the run counts.
fn lone_path(seconds: f64, gang: &[Attack]) -> Recipe {
    let load = Load { warmup_s: seconds / 2.0, ..Load::steady(seconds, 1000.0) };
    Recipe::new(1, Layout::Layered, 40, load).lone_path(MBIT_S, gang)
}

fn share(recipe: Recipe, settings: Settings) -> f64 {
    CHEAP_SIGNATURES.call_once(scree_sim::use_cheap_signatures);
    let figures = Simulation::<MeshEndpoints>::new(recipe.build(), Options { settings, ..Options::new(1) }).run(0.0);
    assert_eq!(figures.violations, [""; 0]);
    figures.saved_mbit_s / MBIT_S
}

fn alone() -> Settings {
    Settings { fast_router: false, flooding: false, ..Settings::default() }
}

#[test]
fn the_layer_alone_gets_half_of_the_path_from_every_gang() {
    GANGS.into_par_iter().for_each(|gang| {
        let share = share(lone_path(60.0, gang), alone());
        assert!(share > 0.5, "{gang:?}: {share}");
    });
}

#[test]
fn it_takes_over_from_a_fast_router_that_is_stopped_or_left_a_trickle() {
    GANGS[..2].into_par_iter().for_each(|gang| {
        let share = share(lone_path(260.0, gang), Settings::default());
        assert!(share > 0.5, "{gang:?}: {share}");
    });
}

fn assert_found_among_100_relays(seed: u64, gang: Attack) {
    let mbit_s = mbit_s_among_100_relays(seed, gang);
    assert!(mbit_s > MBIT_S, "{gang:?}, seed {seed}: {mbit_s} Mbit/s");
}

/// What the fast router saves in the second half of ten seconds.
fn mbit_s_among_100_relays(seed: u64, gang: Attack) -> f64 {
    CHEAP_SIGNATURES.call_once(scree_sim::use_cheap_signatures);
    let load = Load { warmup_s: 5.0, ..Load::steady(10.0, 2000.0) };
    let workload = Recipe::new(seed, Layout::Layered, 100, load).lone_path(2.0 * MBIT_S, &[gang]).build();
    let mut simulation = Simulation::<MeshEndpoints>::new(workload, Options::new(seed));
    let figures = simulation.run(0.0);
    assert_eq!(figures.violations, [""; 0], "{gang:?}, seed {seed}");
    assert_eq!(simulation.decisions().guarantee_s, 0.0, "{gang:?}, seed {seed}");
    figures.saved_mbit_s
}

#[test]
fn the_fast_router_finds_the_path_among_100_relays_before_the_layer_wakes() {
    let gangs = [Attack::Sinkhole, Attack::Scapegoat, Attack::Withhold { ms: 0 }, Attack::Gate];
    gangs.into_par_iter().for_each(|gang| assert_found_among_100_relays(1, gang));
}

/// On these seeds the path's narrow link is blamed, for being slow or swamped.
#[test]
fn the_search_comes_back_to_an_honest_link_that_it_has_blamed() {
    [6, 14].into_par_iter().for_each(|seed| assert_found_among_100_relays(seed, Attack::Gate));
}

#[test]
fn it_mostly_finds_the_path_among_hoarders() {
    let rates = Draws::play(32, |seed| mbit_s_among_100_relays(seed, Attack::Hoard));
    rates.assert_all_but(5, |&mbit_s| mbit_s > MBIT_S);
    rates.assert_all(|&mbit_s| mbit_s > MBIT_S / 8.0);
}

#[test]
fn it_starts_again_after_a_power_cut_at_either_end() {
    [NodeId::SENDER, NodeId::RECEIVER].into_par_iter().for_each(|node| {
        let share = share(lone_path(80.0, &[Attack::Scapegoat]).power_cut(15.0, node, Disk::Kept), alone());
        assert!(share > 0.5, "{node}: {share}");
    });
}

/// A chain of two relays, with this link between them.
fn chain(seconds: f64, rate: f64, shape: Shape) -> Workload {
    let nodes = [NodeId::SENDER, NodeId::relay(0), NodeId::relay(1), NodeId::RECEIVER];
    let topology = Topology { relays: 2, links: nodes.windows(2).map(|hop| (hop[0], hop[1])).collect() };
    let load = Load { warmup_s: seconds / 2.0, ..Load::steady(seconds, rate) };
    let mut workload = Workload::new(topology, load);
    workload.add(0.0, Fault::Shape { links: Links::Pairs(vec![(nodes[1], nodes[2])]), shape });
    workload
}

/// Each loss holds up a round trip of confirmations, as a queue would. A run also fails if the link is closed.
#[test]
fn a_long_lossy_link_is_filled_and_stays_open() {
    CHEAP_SIGNATURES.call_once(scree_sim::use_cheap_signatures);
    [(0.0, 60.0), (0.0001, 0.0), (0.001, 60.0), (0.005, 0.0)].into_par_iter().for_each(|(loss, jitter_ms)| {
        let workload = chain(60.0, 3000.0, Shape { delay_ms: 120.0, jitter_ms, loss, mbit_s: Some(17.0) });
        let figures =
            Simulation::<MeshEndpoints>::new(workload, Options { settings: alone(), ..Options::new(1) }).run(0.0);
        assert_eq!(figures.violations, [""; 0], "{loss}");
        assert!(figures.saved_mbit_s > 0.6 * 17.0, "{loss}: {}", figures.saved_mbit_s);
    });
}

/// The payload crosses three links.
#[test]
fn a_stream_that_keeps_up_is_not_sent_many_times_over() {
    CHEAP_SIGNATURES.call_once(scree_sim::use_cheap_signatures);
    for (seconds, rate, delay_ms) in
        [(20.0, 5.0, 15.0), (20.0, 100.0, 15.0), (10.0, 2000.0, 15.0), (120.0, 100.0, 500.0)]
    {
        let workload = chain(seconds, rate, Shape { delay_ms, ..Shape::default() });
        let figures =
            Simulation::<MeshEndpoints>::new(workload, Options { settings: alone(), ..Options::new(1) }).run(5.0);
        assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "{figures:?}");
        let copies = figures.link_payload_per_delivered_byte / 3.0;
        println!("{rate} a second over {delay_ms} ms: {copies:.2} copies");
        assert!(copies < 2.0, "{rate} a second over {delay_ms} ms: {copies:.1} copies");
    }
}

/// The gang carries everything as slowly as it may, so the stream needs its whole window.
#[test]
fn a_slow_path_leaves_half_of_the_full_stream() {
    CHEAP_SIGNATURES.call_once(scree_sim::use_cheap_signatures);
    let mut workload = chain(50.0, 40_000.0, Shape::default());
    let relays = vec![NodeId::relay(0), NodeId::relay(1)];
    workload.add(0.0, Fault::Corrupt { relays, corruption: Attack::Molasses.into() });
    let figures = Simulation::<MeshEndpoints>::new(workload, Options { settings: alone(), ..Options::new(1) }).run(0.0);
    assert!(figures.saved_per_s > 20_000.0, "{figures:?}");
}

#[test]
fn it_sleeps_while_the_fast_router_keeps_up() {
    let recipe = Recipe::new(1, Layout::Layered, 40, Load::steady(30.0, 200.0));
    CHEAP_SIGNATURES.call_once(scree_sim::use_cheap_signatures);
    let mut simulation =
        Simulation::<MeshEndpoints>::new(recipe.siege(20, 1.0, &[Attack::Sinkhole]).build(), Options::new(1));
    assert_eq!(simulation.run(5.0).messages_unsaved, 0);
    assert_eq!(simulation.decisions().guarantee_s, 0.0);
}

#[test]
fn changes_of_membership_elsewhere_do_not_cost_the_layer_its_path() {
    let cases = [(Attack::Withhold { ms: 0 }, 1), (Attack::Scapegoat, 2), (Attack::Scapegoat, 3)];
    cases.into_par_iter().for_each(|(gang, seed)| assert_path_outlasts_changes(gang, seed));
}

/// Classes that are too fast fail on the narrow link, which must not hide it from the search of those that fit.
#[test]
fn nor_do_they_among_scapegoats_on_any_seed() {
    (1..=24).into_par_iter().for_each(|seed| assert_path_outlasts_changes(Attack::Scapegoat, seed));
}

/// Each second a corrupt relay gets a new key, and a link between two of them goes or comes back.
fn assert_path_outlasts_changes(gang: Attack, seed: u64) {
    CHEAP_SIGNATURES.call_once(scree_sim::use_cheap_signatures);
    let recipe = lone_path(60.0, &[gang]);
    let honest: Vec<_> = recipe.spared().chain([NodeId::SENDER, NodeId::RECEIVER]).collect();
    let workload = recipe.build();
    let whole = workload.topology.clone();
    let elsewhere = whole.links.iter().filter(|(a, b)| !honest.contains(a) && !honest.contains(b));
    let mut simulation =
        Simulation::<MeshEndpoints>::new(workload, Options { settings: alone(), ..Options::new(seed) });
    for (second, link) in (1..60).zip(elsewhere.cycle()) {
        simulation.run_until(second.into());
        let links = whole.links.iter().copied().filter(|other| other != link).collect();
        simulation.reload_ends(Topology { links, ..whole }, link.0);
    }
    let figures = simulation.run(0.0);
    assert_eq!(figures.violations, [""; 0]);
    let share = figures.saved_mbit_s / MBIT_S;
    assert!(share > 0.5, "only a share of {share:.2} under {gang:?} on seed {seed}");
}
