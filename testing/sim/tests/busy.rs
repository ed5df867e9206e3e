//! A lone honest path among 600 relays that share two cores, so that the search's own floods and dials make it late.

mod draws;

use std::num::NonZeroUsize;

use draws::Draws;
use scree_faults::{Attack, Fault, Layout, Load, Recipe, Workload};
use scree_sim::{MeshEndpoints, Options, Simulation};

const RATE: f64 = 2000.0;
const PATH_MBIT_S: f64 = 20.0;
/// Of the mesh's 9,600. A single flood of wide reach dials nearly all, and keeps both cores busy for six seconds.
const CONNECTIONS_MAX: u64 = 7000;

#[test]
fn sinkholes_that_open_during_the_first_dials_hold_the_stream_up_only_briefly() {
    let mut workload = lone_path(6.0, Attack::Sinkhole);
    let corruptions = workload.faults.iter_mut().filter(|timed| matches!(timed.fault, Fault::Corrupt { .. }));
    corruptions.for_each(|timed| timed.at = 1.0);
    let figures = on_two_cores(workload, 1).run(0.0);
    assert!(figures.longest_gap_s < 3.0 && figures.connections < CONNECTIONS_MAX, "{figures:?}");
}

#[test]
fn the_path_is_found_among_throttles_and_then_often_kept_busy() {
    let draws = Draws::play(24, saved_among_throttles);
    draws.assert_all_but(3, is_busy_at_the_end);
    draws.assert_all(|saved| saved.iter().sum::<f64>() > RATE);
}

/// In each second.
fn saved_among_throttles(seed: u64) -> [f64; 12] {
    let mut simulation = on_two_cores(lone_path(12.0, Attack::Throttle { mbit_s: 0.5 }), seed);
    assert_eq!(simulation.run(0.0).violations, [""; 0], "seed {seed}");
    std::array::from_fn(|second| simulation.score().second(second).saved as f64)
}

fn is_busy_at_the_end(saved: &[f64; 12]) -> bool {
    saved[9..].iter().all(|&saved| saved > 0.8 * RATE)
}

fn lone_path(seconds: f64, attack: Attack) -> Workload {
    Recipe::new(2, Layout::Layered, 600, Load::steady(seconds, RATE)).lone_path(PATH_MBIT_S, &[attack]).build()
}

fn on_two_cores(workload: Workload, seed: u64) -> Simulation<MeshEndpoints> {
    Simulation::new(workload, Options { cores: NonZeroUsize::new(2), ..Options::new(seed) })
}
