//! Honest chains whose links are lossy, slow, narrow, long or wide. Nobody attacks.

use rayon::prelude::*;
use scree_base::NodeId;
use scree_faults::{Disk, Fault, Flap, Links, Shape};
use scree_sim::Streams;

use super::{Case, middle};

/// The loss is taken off the link's capacity.
fn lossy_link(mbit_s: f64, loss: f64, seconds: f64) -> Case {
    let shape = Shape { delay_ms: 50.0, loss, mbit_s: Some(mbit_s), ..Shape::default() };
    let case = Case::new(mbit_s * (1.0 - loss), seconds).unshaped_chain(2).share_from(150.0);
    case.at(0.0, Fault::Shape { links: middle(), shape })
}

fn slow_link(mbit_s: f64, seconds: f64, delay_ms: f64) -> Case {
    Case::new(mbit_s, seconds).unshaped_chain(2).shape(0.0, middle(), delay_ms).share_from(150.0)
}

#[test]
fn a_link_that_loses_a_tenth_is_used() {
    lossy_link(10.0, 0.1, 240.0).assert_holds();
}

#[test]
fn a_wide_link_that_loses_a_twentieth_is_used() {
    lossy_link(100.0, 0.05, 200.0).message_bytes(16 << 10).assert_holds();
}

fn assert_holds_on_a_long_link_that_loses_a_fifth(seeds: u64, seconds: f64) {
    let shape = Shape { delay_ms: 300.0, loss: 0.2, mbit_s: Some(10.0), ..Shape::default() };
    (1..=seeds).into_par_iter().for_each(|seed| {
        let mut case = Case::new(8.0, seconds).unshaped_chain(2).share_from(150.0);
        case.options.seed = seed;
        case.at(0.0, Fault::Shape { links: middle(), shape }).assert_holds();
    });
}

#[test]
fn a_long_link_that_loses_a_fifth_is_used() {
    assert_holds_on_a_long_link_that_loses_a_fifth(40, 240.0);
}

#[test]
fn a_long_link_that_loses_a_fifth_is_used_in_the_longer_run() {
    assert_holds_on_a_long_link_that_loses_a_fifth(4, 450.0);
}

#[test]
fn a_long_link_that_loses_a_twentieth_is_used() {
    let shape = Shape { delay_ms: 300.0, loss: 0.05, mbit_s: Some(10.0), ..Shape::default() };
    for seed in 1..=4 {
        let mut case = Case::new(9.5, 240.0).unshaped_chain(2).share_from(150.0);
        case.options.seed = seed;
        case.at(0.0, Fault::Shape { links: middle(), shape }).assert_holds();
    }
}

/// Nothing is output until all of the first batch has come, which has what was offered during the ends' greetings.
#[test]
fn the_first_message_crosses_four_links_of_600_ms_in_time() {
    Case::new(8.0, 50.0).chain(3, 300.0).share_from(40.0).assert_holds_between::<Streams>();
}

/// Known issue. The dials, the greetings and a window as wide as the first batch take three round trips each.
#[test]
#[should_panic(expected = "nothing was output for")]
fn the_first_message_crosses_four_links_of_900_ms_in_time() {
    Case::new(8.0, 60.0).chain(3, 450.0).share_from(50.0).assert_holds_between::<Streams>();
}

#[test]
fn a_link_with_a_round_trip_of_four_seconds_is_used() {
    slow_link(2.0, 300.0, 2000.0).assert_holds();
}

#[test]
fn a_link_with_a_round_trip_of_eight_seconds_is_used_over_the_real_transports() {
    let mut case = slow_link(1.0, 200.0, 4000.0).gaps_from(90.0);
    case.options.links = scree_sim::Links::Auto;
    case.assert_holds();
}

#[test]
fn a_link_whose_round_trip_grows_to_four_seconds_is_used() {
    Case::new(2.0, 100.0).chain(2, 5.0).shape(20.0, middle(), 2000.0).share_from(60.0).assert_holds();
}

/// By then the ceiling admits the path, and the scheduled mode takes turns.
#[test]
fn the_fast_router_gets_going_between_turns_on_a_path_of_ten_seconds() {
    Case::new(0.25, 1300.0).chain(9, 500.0).gaps_from(900.0).share_from(900.0).assert_holds();
}

/// By then the ceiling has doubled twice.
#[test]
fn a_link_with_a_round_trip_of_four_seconds_is_used_in_the_end() {
    slow_link(1.0, 900.0, 2000.0).gaps_from(750.0).share_from(750.0).assert_holds();
}

#[test]
fn ten_links_with_a_round_trip_of_a_second_each_are_used() {
    Case::new(2.0, 400.0).chain(9, 500.0).gaps_from(60.0).share_from(150.0).assert_holds();
}

#[test]
fn a_path_of_140_relays_is_used() {
    Case::new(1.0, 70.0).chain(140, 2.0).share_from(50.0).assert_holds();
}

#[test]
#[should_panic(expected = "nothing was output for")]
fn a_path_of_200_relays_is_used() {
    Case::new(0.25, 200.0).chain(200, 2.0).share_from(150.0).assert_holds();
}

/// Frames that share a packet would wait for the last of them at each hop.
#[test]
#[ignore = "it takes five minutes"]
fn a_path_of_200_relays_is_used_over_the_real_transports() {
    let mut case = Case::new(1.0, 200.0).chain(200, 2.0).share_from(150.0);
    case.options.links = scree_sim::Links::Auto;
    case.assert_holds();
}

#[test]
fn links_of_32_kbit_s_are_used_over_tcp() {
    let mut case = Case::new(0.032, 400.0).message_bytes(256).chain(2, 5.0).share_from(150.0);
    case.options.links = scree_sim::Links::Tcp;
    case.assert_holds();
}

#[test]
fn a_path_of_200_relays_gets_going_over_the_real_transports() {
    let mut case = Case::new(1.0, 50.0).chain(200, 2.0).share_from(40.0);
    case.options.links = scree_sim::Links::Auto;
    case.assert_holds();
}

#[test]
fn links_of_32_kbit_s_are_used_over_the_real_transports() {
    for seed in 1..=3 {
        let mut case = Case::new(0.032, 400.0).message_bytes(256).chain(2, 5.0).share_from(150.0);
        (case.options.links, case.options.seed) = (scree_sim::Links::Auto, seed);
        case.assert_holds();
    }
}

/// A chunk alone needs 16 s for that path. Before the router's trials had a bound, flooding waited behind a hundred.
#[test]
fn trials_do_not_queue_before_the_first_message_on_a_path_of_200_relays() {
    let mut simulation = Case::new(0.25, 40.0).chain(200, 2.0).simulation::<scree_sim::MeshEndpoints>();
    simulation.run(0.0);
    assert!((0..40).any(|second| simulation.score().second(second).saved > 0), "nothing was saved in 40 s");
}

#[test]
fn links_of_32_kbit_s_are_used() {
    Case::new(0.032, 400.0).message_bytes(256).chain(2, 5.0).share_from(150.0).assert_holds();
}

#[test]
fn six_links_of_150_kbit_s_are_used() {
    let mut case = Case::new(0.15, 900.0).chain(5, 5.0).share_from(150.0);
    case.options.seed = 4;
    case.assert_holds();
}

#[test]
fn a_wide_long_link_is_used() {
    slow_link(330.0, 170.0, 300.0).offer(0.4).message_bytes(16 << 10).assert_holds();
}

/// The fast router is off, as a gang can have it be.
#[test]
fn a_link_of_4_gbit_s_is_used() {
    let mut case = slow_link(4000.0, 8.0, 5.0).offer(0.4).message_bytes(16 << 10).share_from(5.0);
    case.options.settings.fast_router = false;
    case.assert_holds();
}

#[test]
fn a_path_with_a_round_trip_of_half_a_minute_is_used() {
    Case::new(0.1, 600.0).chain(9, 1500.0).gaps_from(300.0).share_from(300.0).assert_holds();
}

/// The test above ends before flooding's first turn would.
#[test]
fn such_a_path_has_no_long_gap_between_the_turns() {
    Case::new(0.1, 1500.0).chain(9, 1500.0).gaps_from(300.0).share_from(300.0).assert_holds();
}

/// The link is up for nine tenths of the time, and a round trip takes 2.4 s.
fn long_path_with_a_link_that_flaps() -> Case {
    let flap = Flap { up_s: [8.0, 16.0], down_s: [0.5, 2.0], seed: 1 };
    let case = Case::new(10.0, 300.0).message_bytes(4096).chain(2, 400.0).share_from(150.0);
    case.at(0.0, Fault::Flap { links: middle(), flap })
}

#[test]
fn a_long_path_with_a_link_that_flaps_is_used() {
    long_path_with_a_link_that_flaps().assert_holds();
}

/// An outage of a round trip or two looks to QUIC like a full line.
#[test]
fn a_long_path_with_a_link_that_flaps_is_used_over_the_real_transports() {
    let mut case = long_path_with_a_link_that_flaps();
    case.options.links = scree_sim::Links::Auto;
    case.assert_holds();
}

/// The router would offer the link more than a connection may queue.
#[test]
fn a_sender_that_restarts_with_a_backlog_does_not_cut_off_a_long_link() {
    let [usual, made] = [1.0, 25.0].map(|burst| {
        let mut case = Case::new(80.0, 25.0).offer(0.3).chain(2, 100.0);
        let rate = case.workload.load.rate[0].1;
        case.workload.load.rate.extend([(10.0, burst * rate), (12.0, rate)]);
        case.restart(12.0, NodeId::SENDER, Disk::Kept).simulation::<Streams>().run(0.0).connections
    });
    assert!(made <= usual, "it took {} more connections", made - usual);
}

/// An outage ends in a turn of flooding, which has megabytes queued on the link when that narrows.
#[test]
fn a_link_that_narrows_while_the_stream_is_flooded_is_used() {
    for narrows_at in [38.0, 40.0] {
        let shape = Shape { delay_ms: 100.0, mbit_s: Some(100.0), ..Shape::default() };
        let mut case = Case::new(0.25, 160.0).unshaped_chain(2).at(0.0, Fault::Shape { links: middle(), shape });
        case.workload.load.rate = vec![(0.0, 6000.0), (narrows_at, 40.0)];
        let case = case.at(2.0, Fault::LinkDown { links: middle() }).at(30.0, Fault::LinkUp { links: middle() });
        case.shape(narrows_at, middle(), 100.0).gaps_from(30.0).share_from(100.0).assert_holds();
    }
}

/// Each write on each link takes up to 200 ms longer. If flooding's first turn ended before its windows had opened, the
/// fast router would keep the turn with a fifth.
#[test]
fn a_path_with_much_jitter_is_soon_used() {
    for seed in 1..=16 {
        let shape = Shape { delay_ms: 1.0, jitter_ms: 200.0, mbit_s: Some(8.0), ..Shape::default() };
        let mut case = Case::new(8.0, 270.0).unshaped_chain(3).share_from(150.0);
        case.options.seed = seed;
        case.at(0.0, Fault::Shape { links: Links::All, shape }).assert_holds();
    }
}
