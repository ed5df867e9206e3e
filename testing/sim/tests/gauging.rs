//! An end's pings must take nothing for a queue on its line that is none.

use std::ops::Range;

use scree_base::{Lane, NodeId, Topology};
use scree_faults::{Due, Fault, Links, Load, Shape, Workload};
use scree_sim::{Options, Plan, Simulation, Streams};

const ENDS: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];
const MESSAGE_BYTES: u32 = 16 << 10;
const LINE_MBIT_S: f64 = 40.0;
const SECONDS: f64 = 30.0;
const JUDGED_S: f64 = 10.0;

struct Bulk;

impl Plan for Bulk {
    const STREAMS: &[(&str, NodeId, Lane)] =
        &[("main", NodeId::SENDER, Lane::Live), ("bulk", NodeId::SENDER, Lane::Bulk)];

    fn stream_of(_: Due) -> usize {
        1
    }
}

#[test]
fn links_that_have_all_become_longer_are_filled_again() {
    let mut workload = star(3);
    workload.add(0.0, delay(0..3, 0.1));
    workload.add(3.0, delay(0..3, 9.0));
    assert_fills_the_line(workload, 1);
}

#[test]
fn a_gang_cannot_fake_a_full_line_while_it_lacks_one_of_the_first_32_neighbours() {
    assert_fills_the_line(among_late_answers(31), 1);
}

/// Known issue. The share is 46 to 76%.
#[test]
#[should_panic(expected = "only a share of")]
fn nor_if_it_has_them_all() {
    (1..=5).for_each(|seed| assert_fills_the_line(among_late_answers(32), seed));
}

/// Of forty neighbours, the first so many answer late, but for a moment every 3 s.
fn among_late_answers(gang: u32) -> Workload {
    let mut workload = star(40);
    workload.add(0.0, delay(0..40, 9.0));
    for at in (3..SECONDS as u32).step_by(3).map(f64::from) {
        workload.add(at, delay(0..gang, 40.0));
        workload.add(at + 2.7, delay(0..gang, 9.0));
    }
    workload
}

/// Each relay links the two ends. From 4 s on, twice their lines' rate is offered.
fn star(relays: u32) -> Workload {
    let rate = 2.0 * LINE_MBIT_S / 8e-6 / f64::from(MESSAGE_BYTES);
    let (sizes, rate) = (vec![(MESSAGE_BYTES, 1.0)], vec![(0.0, rate / 20.0), (4.0, rate)]);
    let load = Load { sizes, rate, producers: 8, window: Some(100), ..Load::steady(SECONDS, 0.0) };
    let mut workload = Workload::new(Topology { relays, links: links(0..relays) }, load);
    workload.add(0.0, Fault::Line { nodes: ENDS.into(), mbit_s: Some(LINE_MBIT_S) });
    workload
}

fn links(relays: Range<u32>) -> Vec<(NodeId, NodeId)> {
    relays.flat_map(|number| ENDS.map(|end| (end, NodeId::relay(number)))).collect()
}

fn delay(relays: Range<u32>, delay_ms: f64) -> Fault {
    Fault::Shape { links: Links::Pairs(links(relays)), shape: Shape { delay_ms, ..Shape::default() } }
}

fn assert_fills_the_line(workload: Workload, seed: u64) {
    scree_sim::use_cheap_signatures();
    let mut simulation = Simulation::<Streams<Bulk>>::new(workload, Options::new(seed));
    let [before, after] = [SECONDS - JUDGED_S, SECONDS].map(|time| {
        simulation.run_until(time);
        simulation.ends().saved("bulk").0
    });
    let share = (after - before) as f64 * 8e-6 / JUDGED_S / LINE_MBIT_S;
    assert!(share > 0.75, "only a share of {share:.2}");
}
