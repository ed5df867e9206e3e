//! Streams beside `main`, and in the other direction. Each has its own producers and readers, who judge it alone.

use std::time::Duration;

use rayon::prelude::*;
use scree_base::{Instant, Lane, NodeId, Topology};
use scree_faults::{Attack, Due, Fault, Layout, Links, Load, Members, Recipe, Shape, Workload};
use scree_sim::campaign::group_chaos;
use scree_sim::{Ends, Options, Plan, Reversed, Simulation, Streams, ThreeStreams};
use scree_stream::Stop;

const SITES: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];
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
    assert!(bytes > 1300 * u64::from(COMMAND_BYTES) && waits.wait_max_ms < 120.0, "{bytes} {waits:?}");
    let [few, many] = ["few", "many"].map(|name| simulation.ends().saved(name).0 as f64 * 8e-6 / seconds);
    assert!(few + many > mbit_s / 2.0 && (0.9..1.1).contains(&(few / many)), "{few} {many}");
    assert_eq!(simulation.survey().unwrap().traffic.guaranteed, 0);
}

/// Commands go on `main`, and large messages on the bulk stream with that number.
struct Beside<const WAY: usize>;

const ALONG: usize = 1;
const AGAINST: usize = 2;

impl<const WAY: usize> Plan for Beside<WAY> {
    const STREAMS: &[(&str, NodeId, Lane)] = &[
        ("main", NodeId::SENDER, Lane::Live),
        ("along", NodeId::SENDER, Lane::Bulk),
        ("against", NodeId::RECEIVER, Lane::Bulk),
    ];

    fn stream_of(due: Due) -> usize {
        if due.bytes == COMMAND_BYTES { 0 } else { WAY }
    }
}

/// The files come at 2.6 times `mbit_s`.
fn commands_and_files(seconds: f64, mbit_s: f64, commands_per_s: f64) -> Load {
    let sizes = vec![(COMMAND_BYTES, commands_per_s), (FILE_BYTES, 20.0 * mbit_s)];
    let rate = commands_per_s + 20.0 * mbit_s;
    Load { sizes, producers: 8, window: Some(1000), ..Load::steady(seconds, rate) }
}

/// Three relays join the sites in a round trip of 36 ms, and each site has a line of `mbit_s`.
fn star(seconds: f64, mbit_s: f64, commands_per_s: f64) -> Workload {
    let load = commands_and_files(seconds, mbit_s, commands_per_s);
    let links = (0..3).flat_map(|number| SITES.map(|site| (site, NodeId::relay(number)))).collect();
    let mut workload = Workload::new(Topology { relays: 3, links }, load);
    workload.add(0.0, Fault::Shape { links: Links::All, shape: Shape { delay_ms: 9.0, ..Shape::default() } });
    workload.add(0.0, Fault::Line { nodes: SITES.into(), mbit_s: Some(mbit_s) });
    workload
}

fn play<P: Plan>(workload: Workload, options: Options) -> Simulation<Streams<P>> {
    let mut simulation = Simulation::new(workload, options);
    assert_eq!(simulation.run(0.0).violations, [""; 0]);
    simulation
}

fn saved_mbit_s<P: Plan>(simulation: &Simulation<Streams<P>>, name: &str) -> f64 {
    simulation.ends().saved(name).0 as f64 * 8e-6 / simulation.seconds()
}

fn assert_commands_pass<const WAY: usize>(name: &str, mbit_s: f64) {
    let [both, alone] = [100.0, 0.01].map(|rate| play::<Beside<WAY>>(star(8.0, mbit_s, rate), Options::new(1)));
    let (waits, rate) = (both.ends().saved("main").1, saved_mbit_s(&both, name));
    assert!(waits.wait_p99_ms < 36.0 + 50.0, "{name}, {mbit_s} Mbit/s: {waits:?}");
    assert!(rate > 0.8 * saved_mbit_s(&alone, name) && rate > 0.6 * mbit_s, "{name}: {rate} of {mbit_s} Mbit/s");
}

#[test]
fn greedy_bulk_either_way_adds_little_to_a_command_and_keeps_its_rate() {
    [20.0, 100.0].into_par_iter().for_each(|mbit_s| {
        assert_commands_pass::<ALONG>("along", mbit_s);
        assert_commands_pass::<AGAINST>("against", mbit_s);
    });
}

/// Each node waits for a core before each of its turns, and the line is far wider than the load.
#[test]
fn bulk_does_not_take_hosts_that_stall_for_a_narrow_path() {
    (1..=3).into_par_iter().for_each(|seed| {
        let mut workload = star(20.0, 10.0, 20.0);
        workload.add(0.0, Fault::Line { nodes: SITES.into(), mbit_s: None });
        let options = Options { jitter: Duration::from_millis(50), ..Options::new(seed) };
        let rate = saved_mbit_s(&play::<Beside<ALONG>>(workload, options), "along");
        assert!(rate > 26.0 / 2.0, "seed {seed}: {rate} of 26 Mbit/s");
    });
}

/// For longer than the router's first whole turn.
#[test]
fn bulk_that_fills_a_line_never_costs_the_router_its_turn() {
    let simulation = play::<Beside<ALONG>>(star(170.0, 10.0, 20.0), Options::new(1));
    assert_eq!(simulation.survey().unwrap().traffic.guaranteed, 0);
    assert!(saved_mbit_s(&simulation, "along") > 6.0);
}

/// Corrupt relays could be posing as these narrow links, and only the other layers would find a wider path.
#[test]
fn bulk_that_is_held_back_by_relays_alone_has_the_other_layers_tried() {
    let relay = NodeId::relay;
    let middles = Vec::from_iter((0..3).map(|number| (relay(number), relay(number + 3))));
    let doors = middles.iter().flat_map(|&(near, far)| SITES.into_iter().zip([near, far]));
    let topology = Topology { relays: 6, links: doors.chain(middles.clone()).collect() };
    let mut workload = Workload::new(topology, commands_and_files(140.0, 2.0, 20.0));
    for (links, mbit_s) in [(Links::All, None), (Links::Pairs(middles), Some(1.0))] {
        workload.add(0.0, Fault::Shape { links, shape: Shape { delay_ms: 6.0, mbit_s, ..Shape::default() } });
    }
    let simulation = play::<Beside<ALONG>>(workload, Options::new(1));
    assert!(simulation.survey().unwrap().traffic.guaranteed > 0);
}

/// The backlog of bulk soon takes half a minute.
#[test]
fn commands_pass_the_backlog_in_the_scheduled_mode() {
    let mut options = Options::new(1);
    options.settings.fast_router = false;
    let simulation = play::<Beside<ALONG>>(star(30.0, 5.0, 20.0), options);
    let ((bytes, waits), rate) = (simulation.ends().saved("main"), saved_mbit_s(&simulation, "along"));
    assert!(
        bytes > 500 * u64::from(COMMAND_BYTES) && waits.wait_max_ms < 3000.0 && rate > 1.0,
        "{bytes} {waits:?} {rate}"
    );
}

/// Files are spread over two live streams and two bulk ones, and each is offered more than the line has.
struct AllGreedy;

impl Plan for AllGreedy {
    const STREAMS: &[(&str, NodeId, Lane)] = &[
        ("main", NodeId::SENDER, Lane::Live),
        ("control", NodeId::SENDER, Lane::Live),
        ("history", NodeId::SENDER, Lane::Bulk),
        ("archive", NodeId::SENDER, Lane::Bulk),
    ];
}

#[test]
fn each_stream_gets_its_share_when_all_are_greedy() {
    let mut workload = star(30.0, 20.0, 0.01);
    workload.load.rate[0].1 *= 2.0;
    let simulation = play::<AllGreedy>(workload, Options::new(1));
    let rates = ["main", "control", "history", "archive"].map(|name| saved_mbit_s(&simulation, name));
    let all = rates.iter().sum::<f64>();
    let is_owed = |(rate, share): (&f64, f64)| *rate > 0.95 * all * share / 2.0;
    assert!(
        all > 20.0 / 3.0 && rates.iter().zip([2.0 / 3.0, 2.0 / 3.0, 1.0 / 9.0, 1.0 / 9.0]).all(is_owed),
        "{rates:?}"
    );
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

/// All messages go from the site `receiver`.
struct ResultsOnly;

impl Plan for ResultsOnly {
    const STREAMS: &[(&str, NodeId, Lane)] =
        &[("main", NodeId::SENDER, Lane::Live), ("results", NodeId::RECEIVER, Lane::Live)];

    fn stream_of(_: Due) -> usize {
        1
    }
}

/// The site `sender` has only a few statuses to lose, so it would take minutes to find the dropper by itself.
#[test]
fn the_site_receiver_convicts_a_relay_that_drops_its_packets() {
    let nodes = [NodeId::SENDER, NodeId::relay(0), NodeId::relay(1), NodeId::relay(2), NodeId::RECEIVER];
    let topology = Topology { relays: 3, links: nodes.windows(2).map(|hop| (hop[0], hop[1])).collect() };
    let mut workload = Workload::new(topology, Load::steady(3.0, 1000.0));
    workload.add(0.0, Fault::Shape { links: Links::All, shape: Shape { delay_ms: 2.0, ..Shape::default() } });
    workload.add(0.5, Fault::Corrupt { relays: vec![nodes[2]], corruption: Attack::Drop { one_in: 25 }.into() });
    let simulation = play::<ResultsOnly>(workload, Options::new(1));
    let audits = SITES.map(|site| simulation.ends().mesh_endpoint(site).unwrap().survey(Instant::START).traffic.audits);
    let excluded = Vec::from_iter(simulation.score().exclusions().iter().map(|exclusion| exclusion.relay));
    assert!(audits[1] > 0 && excluded.len() > audits[0] as usize, "{audits:?} {excluded:?}");
    assert!(excluded.iter().all(|&relay| relay == nodes[2]), "{excluded:?}");
}

/// The other site has turned to the slower layers meanwhile.
#[test]
fn results_resume_soon_after_a_long_pause_of_the_site_sender() {
    [12.0, 20.0, 40.0].into_par_iter().for_each(|pause_s| {
        let mut workload = Recipe::new(1, Layout::Layered, 12, Load::steady(pause_s + 4.0, 100.0)).build();
        workload.add(2.0, Fault::Pause { nodes: vec![NodeId::SENDER] });
        workload.add(2.0 + pause_s, Fault::Resume { nodes: vec![NodeId::SENDER] });
        let simulation = play::<ResultsOnly>(workload, Options::new(1));
        let waits = simulation.ends().saved("results").1;
        assert!((pause_s..pause_s + 1.0).contains(&(waits.wait_max_ms / 1e3 + 0.5)), "{pause_s} s: {waits:?}");
    });
}
