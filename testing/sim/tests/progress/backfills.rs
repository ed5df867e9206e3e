//! An end that has lost its disk is backfilled beside live messages. Nobody attacks, unless a test says so.

use std::time::Duration;

use scree_base::NodeId;
use scree_faults::{Attack, Disk, Fault, Links, Shape};
use scree_sim::{Simulation, Streams};

use super::{Case, SHARE_MIN, middle};
use crate::draws::Draws;

const HISTORY_MB: f64 = 30.0;
const LOSS_AT_S: f64 = 20.0;
/// By then the receiver is back, and has what was sent meanwhile.
const RESUMED_AT_S: f64 = 23.0;
const LIVE_WAIT_S_MAX: f64 = 5.0;

/// The history is written while the links have no bound. The middle one then has each of these widths from its time on.
fn backfill(live_per_s: f64, widths: &[(f64, f64)]) -> Case {
    let mut case = Case::new(1.0, 120.0).unshaped_chain(2);
    case.workload.load.rate = vec![(0.0, HISTORY_MB * 200.0), (5.0, 20.0), (LOSS_AT_S - 5.0, live_per_s)];
    for &(at, mbit_s) in widths {
        case = case.at(at, narrow(mbit_s));
    }
    case.restart(LOSS_AT_S, NodeId::RECEIVER, Disk::Empty)
}

fn narrow(mbit_s: f64) -> Fault {
    Fault::Shape { links: middle(), shape: Shape { delay_ms: 5.0, mbit_s: Some(mbit_s), ..Shape::default() } }
}

fn assert_live_messages_wait_little(simulation: Simulation<Streams>) {
    let wait_s = longest_live_wait_s(simulation);
    assert!(wait_s < LIVE_WAIT_S_MAX, "a lane is held up: a live message waited {wait_s} s");
}

/// The last width is 1 Mbit/s, of which the backfill must get half meanwhile.
fn longest_live_wait_s(mut simulation: Simulation<Streams>) -> f64 {
    const UNTIL_S: f64 = 70.0;
    let backfilled_mbit = backfilled_mbit(&mut simulation, 30.0, UNTIL_S);
    let unsaved = simulation.score().unsaved();
    assert!(unsaved < 160, "a lane is held up: {unsaved} live messages still wait");
    assert!(backfilled_mbit > (UNTIL_S - 30.0) / 2.0, "a lane is held up: {backfilled_mbit} Mbit were backfilled");
    let wait_s = (RESUMED_AT_S as usize..UNTIL_S as usize).map(|at| simulation.score().second(at).wait_max_ms / 1e3);
    wait_s.fold(0.0, f64::max)
}

fn backfilled_mbit(simulation: &mut Simulation<Streams>, from_s: f64, until_s: f64) -> f64 {
    let [before, after] = [from_s, until_s].map(|at| {
        simulation.run_until(at);
        simulation.ends().receiver_report().expect("it runs").refilled_bytes
    });
    // A link that was closed is judged by what that costs.
    assert_eq!(simulation.figures().violations.iter().find(|it| !it.contains("closed the honest link")), None);
    assert_eq!(simulation.ends().receiver_report().map(|report| report.sessions), Some(1), "an item was lost");
    (after - before) as f64 * 8e-6
}

#[test]
fn live_messages_pass_a_backfill_on_a_narrow_link_that_they_have_never_filled() {
    assert_live_messages_wait_little(backfill(20.0, &[(8.0, 1.0)]).simulation());
}

fn assert_live_messages_mostly_wait_little(links: scree_sim::Links, misses_max: usize) {
    let waits_s = Draws::play(24, |seed| {
        let mut case = backfill(20.0, &[(8.0, 40.0), (RESUMED_AT_S, 1.0)]);
        (case.options.links, case.options.seed) = (links, seed);
        longest_live_wait_s(case.simulation())
    });
    waits_s.assert_all_but(misses_max, |&wait_s| wait_s < LIVE_WAIT_S_MAX);
    waits_s.assert_all(|&wait_s| wait_s < 7.0);
}

#[test]
fn live_messages_pass_a_backfill_on_a_link_that_narrows() {
    assert_live_messages_mostly_wait_little(scree_sim::Links::Model, 7);
}

#[test]
fn live_messages_pass_a_backfill_on_a_link_that_narrows_over_the_real_transports() {
    assert_live_messages_mostly_wait_little(scree_sim::Links::Auto, 4);
}

/// The megabytes that have left would take over half a minute.
#[test]
fn live_messages_pass_a_backfill_on_a_wide_link_that_narrows() {
    let mut simulation = backfill(20.0, &[(8.0, 400.0)]).simulation::<Streams>();
    while simulation.ends().receiver_report().is_none_or(|report| (report.refilled_bytes as f64) < HISTORY_MB * 5e5) {
        assert!(simulation.seconds() < RESUMED_AT_S, "the backfill is slow");
        simulation.run_until(simulation.seconds() + 0.01);
    }
    simulation.apply(&narrow(1.0));
    assert_live_messages_wait_little(simulation);
}

/// What the link's connection holds would take over 20 s.
#[test]
fn a_link_that_narrows_under_the_scheduled_mode_is_soon_used_again() {
    let mut case = backfill(20.0, &[(8.0, 100.0), (RESUMED_AT_S, 1.0)]);
    case.options.settings.fast_router = false;
    let mut simulation = case.simulation::<Streams>();
    simulation.run_until(RESUMED_AT_S + 10.0);
    let saved: u64 = (1..10).map(|second| simulation.score().second(RESUMED_AT_S as usize + second).saved).sum();
    assert!(saved > 100, "{saved} of 180 were saved");
}

/// Known issue. Classes that are too fast for the link go on claiming data, and fail only after seconds.
#[test]
#[should_panic(expected = "a lane is held up")]
fn live_messages_pass_a_backfill_on_a_link_that_narrows_under_the_scheduled_mode() {
    let mut case = backfill(20.0, &[(8.0, 100.0), (RESUMED_AT_S, 1.0)]);
    case.options.settings.fast_router = false;
    assert_live_messages_wait_little(case.simulation());
}

/// They are offered at ten times the link's width.
#[test]
fn a_backfill_passes_a_backlog_of_live_messages() {
    let backfilled_mbit = backfilled_mbit(&mut backfill(2500.0, &[(8.0, 2.0)]).simulation(), 40.0, 70.0);
    assert!(backfilled_mbit > 30.0 * 2.0 / 4.0, "{backfilled_mbit}");
}

/// Until it ends, saved messages are on one disk alone. This one fits the requester's credit, and the path carries it
/// at once.
#[test]
fn a_short_backfill_takes_few_round_trips() {
    const ROUND_TRIP_S: f64 = 0.6;
    for (node, report) in
        [(NodeId::SENDER, <Streams>::sender_report as fn(&_) -> _), (NodeId::RECEIVER, <Streams>::receiver_report)]
    {
        let mut case = Case::new(400.0, 30.0).chain(2, ROUND_TRIP_S * 1e3 / 6.0).restart(10.0, node, Disk::Empty);
        case.workload.load.rate = vec![(0.0, 1000.0), (7.0, 20.0)];
        let mut simulation = case.simulation();
        let is_short = |round_trip: &u32| {
            simulation.run_until(12.0 + f64::from(*round_trip) * ROUND_TRIP_S);
            report(simulation.ends()).expect("it runs").missing.positions() > 0
        };
        let round_trips = (0..30).filter(is_short).count();
        assert!((1..=7).contains(&round_trips), "the {node} lacked messages for {round_trips} round trips");
    }
}

/// All that is under way takes a round trip, and arrives in bursts. The requester's credit allows 8 to 16 MiB in each.
#[test]
fn live_messages_do_not_slow_a_backfill_on_a_long_path() {
    let mut case = Case::new(400.0, 170.0).chain(2, 5000.0 / 6.0).restart(100.0, NodeId::RECEIVER, Disk::Empty);
    case.workload.load.rate = vec![(0.0, 20.0), (30.0, 2000.0), (70.0, 20.0)];
    let backfilled_mb = backfilled_mbit(&mut case.simulation(), 130.0, 170.0) / 8.0;
    assert!(backfilled_mb > 32.0, "only {backfilled_mb} MB came in eight round trips");
}

/// Without live messages all 60 MB come in that time.
#[test]
fn live_messages_do_not_slow_a_backfill_on_a_path_that_has_become_long() {
    let case = Case::new(400.0, 170.0).chain(2, 0.2).shape(LOSS_AT_S, Links::All, 3200.0 / 6.0);
    let mut case = case.restart(LOSS_AT_S, NodeId::RECEIVER, Disk::Empty);
    case.workload.load.rate = vec![(0.0, 6000.0), (10.0, 20.0)];
    let mut simulation = case.simulation::<Streams>();
    simulation.run_until(RESUMED_AT_S);
    while simulation.ends().receiver_report().expect("it runs").refilled_bytes == 0 {
        assert!(simulation.seconds() < 120.0, "the backfill has not begun");
        simulation.run_until(simulation.seconds() + 1.0);
    }
    let from_s = simulation.seconds();
    let backfilled_mb = backfilled_mbit(&mut simulation, from_s, from_s + 40.0) / 8.0;
    assert!(backfilled_mb > 20.0, "the backfill crawls: {backfilled_mb} MB came in twelve round trips");
}

/// The gang has the keys of a path of 400 Mbit/s, which was healed 150 s before. A third of that brings 80 MB of the
/// history in 5 s, and the restart has 7 s more.
fn assert_a_backfill_is_quick_beside(attack: Attack, seed: u64) {
    let case = Case::new(400.0, 180.0).message_bytes(16 << 10).needle(3, 3, &[Attack::Ghost, attack], &[0, 1, 2]);
    let mut case = case.restart(165.0, NodeId::RECEIVER, Disk::Empty);
    (case.workload.load.rate, case.options.seed) = (vec![(0.0, 40.0), (160.0, 2.0)], seed);
    let mut simulation = case.simulation::<Streams>();
    simulation.run_until(178.0);
    let backfilled_mb = simulation.ends().receiver_report().expect("it runs").refilled_bytes / 1_000_000;
    assert!(backfilled_mb >= 80, "the backfill is slow: {backfilled_mb} MB");
}

#[test]
fn a_backfill_is_quick_beside_a_silent_gang() {
    assert_a_backfill_is_quick_beside(Attack::Silent, 1);
}

/// The gang keeps the honest path excluded.
#[test]
fn a_backfill_is_quick_beside_a_gang_that_delays_it() {
    (2..=5).for_each(|seed| assert_a_backfill_is_quick_beside(Attack::Delay { ms: 450, one_in: 1 }, seed));
}

/// It gets three quarters if nodes never wait.
#[test]
fn a_backfill_of_the_sender_gets_a_third_of_a_long_path_although_nodes_wait_for_a_core() {
    let (share, _) = backfill_the_sender(20.0, Duration::from_millis(20), 1);
    assert!(share > SHARE_MIN, "the backfill has only a share of {share:.2}");
}

/// They run the other way, and need a sixth of the path.
#[test]
fn live_messages_keep_up_beside_a_fast_backfill_of_the_sender() {
    for seed in 1..=6 {
        let (share, saved_per_s) = backfill_the_sender(1500.0, Duration::ZERO, seed);
        assert!(share > SHARE_MIN, "the backfill is not fast: {share:.2}");
        assert!(saved_per_s > 1500.0 / 2.0, "live messages stall: {saved_per_s} are saved in a second");
    }
}

/// Over 80 Mbit/s and a round trip of 600 ms. Gives the backfill's share of the path, and the live messages saved in
/// each second, both from the midst of the backfill.
fn backfill_the_sender(live_per_s: f64, jitter: Duration, seed: u64) -> (f64, f64) {
    const MBIT_S: f64 = 80.0;
    const SECONDS: usize = 5;
    let mut case = Case::new(MBIT_S, 120.0).chain(2, 100.0).restart(25.0, NodeId::SENDER, Disk::Empty);
    case.workload.load.rate = vec![(0.0, 1500.0), (5.0, 5000.0), (20.0, live_per_s)];
    (case.options.jitter, case.options.seed) = (jitter, seed);
    let mut simulation = case.simulation::<Streams>();
    let mut backfilled_mb = |at: usize| {
        simulation.run_until(at as f64);
        simulation.ends().sender_report().expect("it runs").refilled_bytes as f64 / 1e6
    };
    let (from, before) = (27..100).map(|at| (at, backfilled_mb(at))).find(|&(_, mb)| mb > 20.0).expect("it gets going");
    let share = (backfilled_mb(from + SECONDS) - before) * 8.0 / SECONDS as f64 / MBIT_S;
    assert_eq!(simulation.figures().violations, [""; 0]);
    let saved: u64 = (from..from + SECONDS).map(|at| simulation.score().second(at).saved).sum();
    (share, saved as f64 / SECONDS as f64)
}
