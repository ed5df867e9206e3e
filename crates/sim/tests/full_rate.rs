//! 600 relays at 40,000 messages a second, with bounds on virtual time. To add a case, add a row.
//!
//! The bounds guard what the router does today, and are not its targets. They leave room above the worst of six other seeds.

use rayon::prelude::*;
use scree_faults::{Attack, Layout, Load, Recipe};
use scree_sim::{Options, Ports, Simulation};

const SEEDS: [u64; 2] = [1, 2];
const RATE: f64 = 40_000.0;
const SECONDS: f64 = 10.0;
const WARMUP_S: f64 = 4.0;
/// All must be saved this soon after the load.
const DRAIN_S_MAX: f64 = 10.0;

struct Bounds {
    /// The 99th percentile of the wait, less the best honest round trip.
    p99_beyond_rtt_ms: f64,
    gap_s: f64,
    /// Payload bytes on links for each byte delivered.
    crossings: f64,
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
    calm: |mesh| mesh => 6.0, 0.1, 8.0;
    besieged: siege => 25.0, 0.5, 21.0;
    calm_on_a_real_network: real_network => 500.0, 0.8, 25.0;
    besieged_on_a_real_network: |mesh| real_network(siege(mesh)) => 1300.0, 1.0, 25.0;
}

fn siege(mesh: Recipe) -> Recipe {
    mesh.flap().open_siege(400, 10.0, &Attack::main_job())
}

fn real_network(mesh: Recipe) -> Recipe {
    mesh.rough_links(1.0, 0.001).lines(1000.0)
}

fn check(mesh: fn(Recipe) -> Recipe, bounds: Bounds) {
    scree_sim::use_cheap_signatures();
    SEEDS.into_par_iter().for_each(|seed| {
        let load = Load { warmup_s: WARMUP_S, ..Load::steady(SECONDS, RATE) };
        let workload = mesh(Recipe::new(seed, Layout::Layered, 600, load)).build();
        let figures = Simulation::<Ports>::new(workload, Options::new(seed)).run(DRAIN_S_MAX);
        let holds = figures.violations.is_empty()
            && figures.messages_unsaved == 0
            && figures.wait_p99_ms - figures.honest_rtt_ms.unwrap() <= bounds.p99_beyond_rtt_ms
            && figures.longest_gap_s <= bounds.gap_s
            && figures.link_payload_per_delivered_byte <= bounds.crossings;
        assert!(holds, "seed {seed}: {figures:?}");
    });
}
