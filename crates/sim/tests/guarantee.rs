//! Promise 4: one honest path among relays that all attack it. Clocks stand hours apart and drift, as in every simulation.

use std::sync::Once;

use rayon::prelude::*;
use scree_base::NodeId;
use scree_faults::{Attack, Disk, Layout, Load, Recipe};
use scree_mesh::Settings;
use scree_sim::{Options, Ports, Simulation};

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
    let figures = Simulation::<Ports>::new(recipe.build(), Options { settings, ..Options::new(1) }).run(0.0);
    assert_eq!(figures.violations, [""; 0]);
    figures.saved_mbit_s / MBIT_S
}

fn alone() -> Settings {
    Settings { fast_router: false, ..Settings::default() }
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

#[test]
fn it_starts_again_after_a_power_cut_at_either_end() {
    [NodeId::SENDER, NodeId::RECEIVER].into_par_iter().for_each(|node| {
        let share = share(lone_path(80.0, &[Attack::Scapegoat]).power_cut(15.0, node, Disk::Kept), alone());
        assert!(share > 0.5, "{node}: {share}");
    });
}

#[test]
fn it_sleeps_while_the_fast_router_keeps_up() {
    let recipe = Recipe::new(1, Layout::Layered, 40, Load::steady(30.0, 200.0));
    CHEAP_SIGNATURES.call_once(scree_sim::use_cheap_signatures);
    let mut simulation = Simulation::<Ports>::new(recipe.siege(20, 1.0, &[Attack::Sinkhole]).build(), Options::new(1));
    assert_eq!(simulation.run(5.0).messages_unsaved, 0);
    assert_eq!(simulation.decisions().guarantee_s, 0.0);
}
