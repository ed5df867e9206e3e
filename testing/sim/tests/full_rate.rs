//! 600 relays at 40,000 messages a second, with bounds on virtual time. To add a case, add a row.
//!
//! The bounds guard what the router does today, and are not its targets. They leave room above the worst of six other seeds,
//! but for the last row's wait, which one of those exceeds.

mod draws;

use draws::Draws;
use rayon::prelude::*;
use scree_base::NodeId;
use scree_faults::{Attack, Corruption, Fault, Layout, Load, Recipe, Workload};
use scree_sim::{MeshEndpoints, Options, Simulation};

const SEEDS: u64 = 2;
const RELAYS: u32 = 600;
const RATE: f64 = 40_000.0;
const SECONDS: f64 = 10.0;
const WARMUP_S: f64 = 4.0;
/// All must be saved this soon after the load.
const DRAIN_S_MAX: f64 = 10.0;

#[derive(Debug)]
struct Bounds {
    /// The 99th percentile of the wait, less the best honest round trip.
    p99_beyond_rtt_ms: f64,
    gap_s: f64,
    /// Payload bytes on links for each byte delivered.
    crossings: f64,
}

impl Bounds {
    fn are_within(&self, other: &Bounds) -> bool {
        self.p99_beyond_rtt_ms <= other.p99_beyond_rtt_ms
            && self.gap_s <= other.gap_s
            && self.crossings <= other.crossings
    }
}

macro_rules! cases {
    ($($name:ident: $mesh:expr => $p99_beyond_rtt_ms:expr, $gap_s:expr, $crossings:expr;)*) => {$(
        #[test]
        fn $name() {
            check($mesh, Bounds { p99_beyond_rtt_ms: $p99_beyond_rtt_ms, gap_s: $gap_s, crossings: $crossings });
        }
    )*};
}

// Each row is a mesh, and then its `Bounds`.
cases! {
    calm: Recipe::build => 3.0, 0.05, 6.5;
    besieged: |mesh| siege(mesh).build() => 23.0, 0.25, 16.0;
    hunted: |mesh| siege(mesh).hunter(2, 400).build() => 55.0, 0.25, 19.0;
    among_scapegoats_with_every_key: |mesh| steal_keys(among(mesh, Attack::Scapegoat)) => 3000.0, 3.5, 26.0;
    among_nurseries: |mesh| among(mesh, Attack::Nursery { packets: 2 }) => 120.0, 1.0, 26.0;
    among_baits: |mesh| among(mesh, Attack::Bait) => 120.0, 1.0, 26.0;
    through_blackouts: |mesh| among(mesh, Attack::Blackout) => 300.0, 0.45, 26.0;
    among_auditions_that_plead_outages: among_auditions => 120.0, 2.0, 26.0;
    calm_on_a_real_network: |mesh| real_network(mesh).build() => 120.0, 0.2, 16.0;
    besieged_on_a_real_network: |mesh| real_network(siege(mesh)).build() => 1300.0, 0.5, 18.0;
}

const USUAL_AMONG_SCAPEGOATS: Bounds = Bounds { p99_beyond_rtt_ms: 40.0, gap_s: 0.4, crossings: 26.0 };
const ALWAYS_AMONG_SCAPEGOATS: Bounds = Bounds { p99_beyond_rtt_ms: 160.0, gap_s: 0.8, crossings: 26.0 };

/// Now and then all copies are lost together. The 99th percentile of six seconds tells whether that happened twice, so
/// it is some 19 ms on most seeds and 50 on the others.
#[test]
fn among_scapegoats() {
    let draws = Draws::play(47, play_among_scapegoats);
    draws.assert_all_but(5, |it| it.are_within(&USUAL_AMONG_SCAPEGOATS));
    draws.assert_all_but(47 / 2, |it| it.p99_beyond_rtt_ms <= 25.0);
    draws.assert_all(|it| it.are_within(&ALWAYS_AMONG_SCAPEGOATS));
}

/// Known issue. It ends at the first miss.
#[test]
#[should_panic(expected = "waits too long")]
fn among_scapegoats_on_every_seed() {
    let miss = (48..248).into_par_iter().find_any(|&it| !play_among_scapegoats(it).are_within(&USUAL_AMONG_SCAPEGOATS));
    assert_eq!(miss, None, "that seed waits too long");
}

fn play_among_scapegoats(seed: u64) -> Bounds {
    play(|mesh| among(mesh, Attack::Scapegoat), seed)
}

fn siege(mesh: Recipe) -> Recipe {
    mesh.flap().open_siege(400, 10.0, &Attack::main_job())
}

fn among(mesh: Recipe, attack: Attack) -> Workload {
    mesh.flap().open_siege(400, 10.0, &[attack]).build()
}

/// They serve only what begins with a small packet, and put each loss down to an outage on a detour.
fn among_auditions(mesh: Recipe) -> Workload {
    let mut workload = among(mesh, Attack::Audition { packets: 6 });
    join(&mut workload, &[Attack::Churn, Attack::Falter]);
    workload
}

/// Every corrupt relay plays these too.
fn join(workload: &mut Workload, attacks: &[Attack]) {
    for timed in &mut workload.faults {
        if let Fault::Corrupt { corruption, .. } = &mut timed.fault {
            *corruption = Corruption::joined(&corruption.attacks().chain(attacks.iter().copied()).collect::<Vec<_>>());
        }
    }
}

/// The gang has had every relay before the start, and forges with their keys.
fn steal_keys(mut workload: Workload) -> Workload {
    join(&mut workload, &[Attack::Ghost]);
    let (siege, relays) = (std::mem::take(&mut workload.faults), (0..RELAYS).map(NodeId::relay).collect::<Vec<_>>());
    workload.add(0.0, Fault::Corrupt { relays: relays.clone(), corruption: Attack::Ghost.into() });
    workload.add(0.0, Fault::Heal { relays });
    workload.faults.extend(siege);
    workload
}

fn real_network(mesh: Recipe) -> Recipe {
    mesh.rough_links(1.0, 0.001).lines(1000.0)
}

fn check(mesh: fn(Recipe) -> Workload, bounds: Bounds) {
    Draws::play(SEEDS, |seed| play(mesh, seed)).assert_all(|it| it.are_within(&bounds));
}

/// Returns the tightest bounds that the run meets.
fn play(mesh: fn(Recipe) -> Workload, seed: u64) -> Bounds {
    scree_sim::use_cheap_signatures();
    let load = Load { warmup_s: WARMUP_S, ..Load::steady(SECONDS, RATE) };
    let workload = mesh(Recipe::new(seed, Layout::Layered, RELAYS, load));
    let figures = Simulation::<MeshEndpoints>::new(workload, Options::new(seed)).run(DRAIN_S_MAX);
    assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "seed {seed}: {figures:?}");
    Bounds {
        p99_beyond_rtt_ms: figures.wait_p99_ms - figures.honest_rtt_ms.unwrap(),
        gap_s: figures.longest_gap_s,
        crossings: figures.link_payload_per_delivered_byte,
    }
}
