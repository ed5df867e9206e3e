//! Links that lose nearly all their capacity at once, with megabytes offered to them, or that become slower.

use std::sync::LazyLock;

use rayon::prelude::*;
use scree_base::{NodeId, Topology};
use scree_faults::{Fault, Links, Load, Shape, Workload};
use scree_sim::{Figures, Options, Simulation, Streams};

const NARROWING_AT_S: f64 = 4.0;

/// Each has three links.
fn paths(count: u32, load: Load) -> Workload {
    let path = |it: u32| [NodeId::SENDER, NodeId::relay(2 * it), NodeId::relay(2 * it + 1), NodeId::RECEIVER];
    let links = (0..count).map(path).flat_map(|path| [0, 1, 2].map(|hop| (path[hop], path[hop + 1]))).collect();
    Workload::new(Topology { relays: 2 * count, links }, load)
}

fn narrow(delay_ms: f64, mbit_s: f64, seed: u64) -> Figures {
    let rate = vec![(0.0, 20_000.0), (NARROWING_AT_S + 1.0, 0.0)];
    let load = Load { warmup_s: 30.0, rate, ..Load::steady(60.0, 0.0) };
    let mut workload = paths(2, load);
    for (at, mbit_s) in [(0.0, None), (NARROWING_AT_S, Some(mbit_s))] {
        workload.add(at, Fault::Shape { links: Links::All, shape: Shape { delay_ms, mbit_s, ..Shape::default() } });
    }
    Simulation::<Streams>::new(workload, Options::new(seed)).run(0.0)
}

/// At 0.2 Mbit/s the link's own queue takes 2.6 s to drain, on each hop, and one batch takes 5 s to cross.
#[test]
fn delivery_recovers_on_short_and_long_links() {
    // The last number is the share of one path that must be used. For the third case, the next test asks for more.
    let cases = [(2.0, 0.2, 15.0, 1.0), (7.0, 0.2, 15.0, 1.0), (40.0, 0.2, 20.0, 0.5), (40.0, 1.0, 12.0, 1.0)];
    cases.into_par_iter().for_each(|(delay_ms, mbit_s, gap_s_max, share)| {
        let figures = narrow(delay_ms, mbit_s, 1);
        assert_eq!(figures.violations, [""; 0]);
        assert!(figures.longest_gap_s < gap_s_max, "{delay_ms} ms, {mbit_s} Mbit/s: {figures:?}");
        assert!(figures.saved_mbit_s > share * mbit_s, "too little is used at {delay_ms} ms: {figures:?}");
    });
}

/// Of seeds 1 to 24, those on which two long paths of 0.2 Mbit/s carry no more than one could.
static MISSES: LazyLock<Vec<u64>> =
    LazyLock::new(|| (1..=24).into_par_iter().filter(|&seed| narrow(40.0, 0.2, seed).saved_mbit_s <= 0.2).collect());

#[test]
fn both_narrow_and_long_paths_are_used_on_most_seeds() {
    println!("{:?} miss", *MISSES);
    assert!(MISSES.len() < 12);
}

/// Known issue.
#[test]
#[should_panic(expected = "under half of both paths")]
fn both_narrow_and_long_paths_are_used_on_every_seed() {
    assert!(MISSES.is_empty(), "under half of both paths");
}

/// The links can carry six times the stream, before and after.
fn assert_keeps_up_when_slower(path_count: u32, from_ms: f64, delay_ms: f64, jitter_ms: f64) {
    assert_carries_when_slower(1500.0, path_count, from_ms, delay_ms, jitter_ms);
}

fn assert_carries_when_slower(messages_per_s: f64, path_count: u32, from_ms: f64, delay_ms: f64, jitter_ms: f64) {
    let mut workload = paths(path_count, Load { warmup_s: 20.0, ..Load::steady(30.0, messages_per_s) });
    for (at, delay_ms, jitter_ms) in [(0.0, from_ms, 0.0), (2.0, delay_ms, jitter_ms)] {
        let shape = Shape { delay_ms, jitter_ms, mbit_s: Some(80.0), ..Shape::default() };
        workload.add(at, Fault::Shape { links: Links::All, shape });
    }
    let figures = Simulation::<Streams>::new(workload, Options::new(1)).run(0.0);
    assert_eq!(figures.violations, [""; 0]);
    assert!(figures.saved_per_s > 0.9 * messages_per_s, "{delay_ms} ms: {}", figures.saved_per_s);
}

#[test]
fn a_longer_delay_is_not_taken_for_a_links_queue() {
    assert_keeps_up_when_slower(1, 0.0, 100.0, 0.0);
    assert_keeps_up_when_slower(1, 2.0, 30.0, 0.0);
}

/// The rise is about the queue that a full link is allowed, so the window neither grows nor falls to its floor.
#[test]
fn a_link_that_becomes_twice_as_long_is_filled_again() {
    assert_carries_when_slower(7000.0, 1, 50.0, 100.0, 0.0);
    assert_carries_when_slower(7000.0, 1, 10.0, 20.0, 0.0);
}

/// An endpoint with two neighbours also gauges its line. The second case is how a busy machine looks.
#[test]
fn a_longer_delay_is_not_taken_for_a_full_line() {
    assert_keeps_up_when_slower(2, 0.0, 30.0, 0.0);
    assert_keeps_up_when_slower(2, 0.0, 3.0, 3.0);
}
