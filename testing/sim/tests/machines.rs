//! The product's own transports on the virtual clock, and machines that charge for work.

use std::time::Duration;

use rayon::prelude::*;
use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Disk, Fault, Layout, Load, Recipe, Shape, Spread, Workload};
use scree_sim::{Ends, Figures, Links, MeshEndpoints, Options, Simulation, Streams, Usage, Work};

const REAL: [Links; 3] = [Links::Auto, Links::Tcp, Links::Quic];

#[test]
fn a_seed_replays_a_run_in_which_everything_goes_wrong() {
    let cases = REAL.into_iter().flat_map(|links| [None, Some("host6"), Some("sites")].map(|name| (links, name)));
    Vec::from_iter(cases).into_par_iter().for_each(|(links, machines)| {
        let [first, again, other] =
            [1, 1, 2].map(|seed| stormy::<MeshEndpoints>(Options { seed, ..options(links, machines) }));
        assert_eq!(first, again, "{links:?} on {machines:?}");
        assert_ne!(first.0.history, other.0.history, "{links:?} on {machines:?}");
    });
}

#[test]
fn the_real_endpoints_run_on_machines_too() {
    assert!(stormy::<Streams>(options(Links::Auto, Some("fleet"))).1.is_some_and(|usage| usage.cores > 0.0));
}

#[test]
fn lossy_links_move_to_quic_and_so_keep_up() {
    let lossy = Shape { delay_ms: 10.0, loss: 0.01, ..Shape::default() };
    let [auto, tcp, quic] = REAL.map(|links| play(chain(5000.0, Some(lossy)), options(links, None)).0.saved_per_s);
    assert!(auto > 4900.0 && quic > 4900.0 && tcp < 1500.0, "{auto}, {tcp} and {quic}");
}

#[test]
fn rented_machines_stall_and_take_datagrams_as_large_as_their_segments() {
    let shape = Shape { delay_ms: 2.0, ..Shape::default() };
    let [own, tcp, quic] =
        [(Links::Quic, "host32"), (Links::Tcp, "sites"), (Links::Quic, "sites")].map(|(links, name)| {
            let (figures, usage) = play(chain(10_000.0, Some(shape)), options(links, Some(name)));
            (figures.wait_p99_ms - figures.wait_p50_ms, usage.unwrap().cores_by_work)
        });
    assert!(quic.0 > 3.0 * own.0, "{quic:?} against {own:?}");
    assert!(quic.1[&Work::Sockets] < 1.25 * tcp.1[&Work::Sockets], "{quic:?} against {tcp:?}");
    assert!(tcp.1[&Work::Tunnels] > 0.1 && !own.1.contains_key(&Work::Tunnels), "{tcp:?} and {own:?}");
}

#[test]
fn a_crowd_keeps_packets_waiting_longer_than_a_fleet() {
    let [fleet, crowd] =
        ["fleet", "crowd"].map(|name| play(chain(10_000.0, None), options(Links::Quic, Some(name))).0.wait_p50_ms);
    assert!(crowd > 1.2 * fleet, "{crowd} against {fleet}");
}

#[test]
fn threads_wait_once_the_cores_are_short_and_never_get_more_than_there_are() {
    let on = |machines, other_cores| {
        let shape = Shape { delay_ms: 2.0, ..Shape::default() };
        let options = Options { other_cores, ..options(Links::Auto, Some(machines)) };
        let (figures, usage) = play(chain(40_000.0, Some(shape)), options);
        (figures.wait_p50_ms, usage.unwrap())
    };
    let (ample_wait, ample) = on("host32", 0.0);
    assert!(ample.core_wait_p99_ms < 0.01 && ample.cores_by_work[&Work::Signatures] > 0.1, "{ample:?}");
    for (cores, (wait, usage)) in [(2.0, on("host2", 0.0)), (8.0, on("host8", 7.0))] {
        let all: f64 = usage.cores_by_work.values().sum();
        assert!((0.9 * cores..1.01 * cores).contains(&all) && usage.core_wait_p99_ms > 0.2, "{usage:?}");
        assert!(wait > ample_wait + 3.0, "{wait} against {ample_wait}");
    }
}

/// Known issue. No relay is corrupt, but the first floods have them dial each other before any answer can slow the search.
#[test]
#[should_panic(expected = "the stream is behind")]
fn a_cold_start_does_not_starve_relays_that_share_one_core() {
    let layer = |depth: u32| Vec::from_iter((16 * depth..16 * (depth + 1)).map(NodeId::relay));
    let layers = [vec![NodeId::SENDER], layer(0), layer(1), layer(2), layer(3), vec![NodeId::RECEIVER]];
    let links =
        layers.windows(2).flat_map(|it| it[0].iter().flat_map(|&near| it[1].iter().map(move |&far| (near, far))));
    let load = Load { warmup_s: 20.0, ..Load::steady(50.0, 200.0) };
    let workload = Workload::new(Topology { relays: 64, links: links.collect() }, load);
    (1..=3).into_par_iter().for_each(|seed| {
        let figures = play(workload.clone(), Options { seed, ..options(Links::Auto, Some("fleet")) }).0;
        assert!(
            figures.wait_p50_ms < 1000.0 && figures.wait_max_ms < 8000.0,
            "the stream is behind on seed {seed}: {figures:?}"
        );
    });
}

/// The first case of `busy.rs`, with the measured costs.
#[test]
#[should_panic(expected = "the stream stood for")]
fn sinkholes_hold_the_stream_up_only_briefly_among_600_relays_on_two_cores() {
    let mesh = Recipe::new(2, Layout::Layered, 600, Load::steady(6.0, 2000.0));
    let mut workload = mesh.lone_path(20.0, &[Attack::Sinkhole]).build();
    let corruptions = workload.faults.iter_mut().filter(|timed| matches!(timed.fault, Fault::Corrupt { .. }));
    corruptions.for_each(|timed| timed.at = 1.0);
    for seed in 1..=4 {
        let gap_s = play(workload.clone(), Options { seed, ..options(Links::Auto, Some("host2")) }).0.longest_gap_s;
        assert!(gap_s < 3.0, "the stream stood for {gap_s:.1} s on seed {seed}");
    }
}

#[test]
fn machines_of_one_core_keep_up_among_flooders() {
    let mesh = Recipe::across(1, Spread { relays: 6000, machines: 30 }, Load::steady(3.0, 10_000.0));
    let workload = mesh.flap().open_siege(4000, 100.0, &Attack::main_job()).hunter(2, 4000).build();
    let unsaved = play(workload, options(Links::Auto, Some("fleet"))).0.messages_unsaved;
    assert!(unsaved < 5000, "the stream is behind by {unsaved} messages");
}

/// Each end loses power, the receiver is paused, and a clock jumps. All must be saved all the same.
fn stormy<E: Ends>(options: Options) -> (Figures, Option<Usage>) {
    let mesh = Recipe::new(1, Layout::Layered, 20, Load::steady(4.0, 200.0)).rough_links(1.0, 0.01).lines(100.0).flap();
    let mesh = mesh.siege(6, 2.0, &[Attack::Sinkhole, Attack::Forge]);
    let mut workload =
        mesh.power_cut(1.0, NodeId::SENDER, Disk::Kept).power_cut(2.5, NodeId::RECEIVER, Disk::Kept).build();
    workload.add(0.3, Fault::Pause { nodes: vec![NodeId::RECEIVER] });
    workload.add(0.6, Fault::Resume { nodes: vec![NodeId::RECEIVER] });
    let mut simulation = Simulation::<E>::new(workload, options);
    simulation.run_until(0.8);
    simulation.jump_clock(NodeId::RECEIVER, Duration::from_secs(100));
    let figures = simulation.run(30.0);
    assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "{figures:?}");
    (figures, simulation.usage())
}

/// Two relays in a row.
fn chain(messages_per_s: f64, shape: Option<Shape>) -> Workload {
    let nodes = [NodeId::SENDER, NodeId::relay(0), NodeId::relay(1), NodeId::RECEIVER];
    let topology = Topology { relays: 2, links: nodes.windows(2).map(|hop| (hop[0], hop[1])).collect() };
    let load = Load { warmup_s: 1.5, ..Load::steady(3.0, messages_per_s) };
    let mut workload = Workload::new(topology, load);
    shape.into_iter().for_each(|shape| workload.add(0.0, Fault::Shape { links: scree_faults::Links::All, shape }));
    workload
}

fn play(workload: Workload, options: Options) -> (Figures, Option<Usage>) {
    let mut simulation = Simulation::<MeshEndpoints>::new(workload, options);
    let figures = simulation.run(0.0);
    assert_eq!(figures.violations, [""; 0]);
    (figures, simulation.usage())
}

fn options(links: Links, machines: Option<&str>) -> Options {
    scree_sim::use_cheap_signatures();
    Options { links, machines: machines.map(|name| name.parse().unwrap()), ..Options::new(1) }
}
