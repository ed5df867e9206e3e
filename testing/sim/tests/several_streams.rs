//! Streams beside `main`, and in the other direction. Each has its own producers and readers, who judge it alone.

use rayon::prelude::*;
use scree_base::{Lane, NodeId};
use scree_faults::{Due, Fault, Layout, Load, Members, Recipe};
use scree_sim::campaign::group_chaos;
use scree_sim::{Ends, Options, Plan, Reversed, Simulation, Streams, ThreeStreams};
use scree_stream::Stop;

const COMMAND_BYTES: u32 = 100;
const FILE_BYTES: u32 = 16 << 10;

fn assert_survives_chaos<E: Ends>(seeds: std::ops::Range<u64>, members: Members) {
    seeds.into_par_iter().for_each(|seed| {
        assert_eq!(group_chaos::<E>(seed, members, seed % 2 == 1).figures.violations, [""; 0], "seed {seed}");
    });
}

#[test]
fn a_reversed_stream_survives_chaos_between_single_ends() {
    assert_survives_chaos::<Streams<Reversed>>(0..8, Members::LONE);
}

#[test]
fn a_reversed_stream_survives_chaos_between_groups() {
    assert_survives_chaos::<Streams<Reversed>>(0..6, Members::THREE);
}

#[test]
fn three_streams_survive_chaos() {
    assert_survives_chaos::<Streams<ThreeStreams>>(0..16, Members::LONE);
}

/// Commands go on `main`, and large messages on two bulk streams, of which one has three times the load.
struct Files;

impl Plan for Files {
    const STREAMS: &[(&str, NodeId, Lane)] = &[
        ("main", NodeId::SENDER, Lane::Live),
        ("few", NodeId::SENDER, Lane::Bulk),
        ("many", NodeId::SENDER, Lane::Bulk),
    ];

    fn stream_of(due: Due) -> usize {
        if due.bytes == COMMAND_BYTES { 0 } else { 1 + usize::from(!due.producer.is_multiple_of(4)) }
    }
}

/// The files come at 2.6 times the rate of the line, so in one queue a command would wait longer with each second.
#[test]
fn commands_pass_bulk_streams_which_share_the_rest_of_a_line() {
    let (seconds, mbit_s) = (15.0, 20.0);
    let sizes = vec![(COMMAND_BYTES, 100.0), (FILE_BYTES, 400.0)];
    let load = Load { sizes, producers: 8, ..Load::steady(seconds, 500.0) };
    let mut workload = Recipe::new(1, Layout::Layered, 12, load).build();
    workload.add(0.0, Fault::Line { nodes: vec![NodeId::SENDER], mbit_s: Some(mbit_s) });
    let mut simulation = Simulation::<Streams<Files>>::new(workload, Options::new(1));
    assert_eq!(simulation.run(0.0).violations, [""; 0]);
    let (bytes, waits) = simulation.ends().saved("main");
    assert!(bytes > 1300 * u64::from(COMMAND_BYTES) && waits.wait_max_ms < 1000.0, "{bytes} {waits:?}");
    let [few, many] = ["few", "many"].map(|name| simulation.ends().saved(name).0 as f64 * 8e-6 / seconds);
    assert!(few + many > mbit_s / 2.0 && (0.9..1.1).contains(&(few / many)), "{few} {many}");
    assert_eq!(simulation.survey().unwrap().traffic.guaranteed, 0);
}

/// Its machines would take on any stream that they heard.
struct OneLost;

impl Plan for OneLost {
    const STREAMS: &[(&str, NodeId, Lane)] = &[
        ("main", NodeId::SENDER, Lane::Live),
        ("control", NodeId::SENDER, Lane::Live),
        ("lost", NodeId::SENDER, Lane::Live),
    ];
    const UNFOUNDED: &[&str] = &["lost"];

    fn stream_of(due: Due) -> usize {
        due.producer as usize % 2
    }
}

#[test]
fn a_stream_that_has_lost_both_disks_stops_alone_and_takes_on_no_other() {
    let workload = Recipe::new(1, Layout::Layered, 12, Load { producers: 4, ..Load::steady(3.0, 200.0) }).build();
    let mut simulation = Simulation::<Streams<OneLost>>::new(workload, Options::new(1));
    let figures = simulation.run(1.0);
    assert_eq!((&figures.violations[..], figures.messages_unsaved), (&[][..], 0));
    let stops = ["main", "control", "lost"].map(|name| simulation.ends().report_of(name).unwrap().stop);
    assert_eq!(stops, [None, None, Some(Stop::BothEmpty)]);
    assert_survives_chaos::<Streams<OneLost>>(0..4, Members::LONE);
}
