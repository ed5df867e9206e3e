//! A stream with nothing to send costs little, and is ready all the same.

use scree_base::{Lane, NodeId};
use scree_faults::{Attack, Due, Fault, Links, Unsynced};
use scree_sim::{Plan, Simulation, Streams};

use super::Case;

/// It has messages only in the first second, and in the one from `again_s` on.
fn with_lull(mut case: Case, again_s: f64) -> Case {
    case.workload.load.rate = vec![(0.0, 20.0), (1.0, 0.0), (again_s, 20.0), (again_s + 1.0, 0.0)];
    case.workload.load.connected.clear();
    case.options.links = scree_sim::Links::Auto;
    case.share_from(again_s)
}

fn longest_silence_s(simulation: &mut Simulation<Streams>, from_s: u32, until_s: u32) -> f32 {
    let silence_s = |tick| {
        simulation.run_until(f64::from(tick) / 50.0);
        simulation.survey_at(NodeId::RECEIVER).unwrap().silence_s
    };
    (50 * from_s..=50 * until_s).map(silence_s).fold(0.0, f32::max)
}

#[test]
fn an_idle_stream_takes_under_half_a_gigabyte_a_day_and_still_shows_that_it_runs() {
    let mut simulation = with_lull(Case::new(100.0, 60.0).unshaped_chain(1), 55.0).simulation::<Streams>();
    let bytes = |it: &Simulation<Streams>| it.traffic(NodeId::SENDER).bytes + it.traffic(NodeId::RECEIVER).bytes;
    simulation.run_until(20.0);
    let before = bytes(&simulation);
    let silence_s = longest_silence_s(&mut simulation, 20, 50);
    let gb_a_day = (bytes(&simulation) - before) as f64 / 30.0 * 86_400.0 / 1e9;
    assert!(gb_a_day < 0.5 && silence_s < 0.75, "{gb_a_day} GB a day, and {silence_s} s of silence");
    let figures = simulation.run(1.0);
    assert!(
        figures.violations.is_empty() && figures.messages_unsaved == 0 && figures.wait_max_ms < 50.0,
        "{figures:?}"
    );
}

#[test]
fn a_resting_stream_whose_path_dies_finds_another_before_it_is_missed() {
    for seed in 1..=4 {
        let mut case = with_lull(Case::new(100.0, 30.0), 25.0);
        case.layers(4, 4);
        case.options.seed = seed;
        let mut simulation = case.shape(0.0, Links::All, 5.0).simulation::<Streams>();
        simulation.run_until(20.0);
        let nodes = simulation.survey().unwrap().lanes[0].clone();
        simulation.apply(&Fault::Kill { nodes, unsynced: Unsynced::Lost });
        let (silence_s, figures) = (longest_silence_s(&mut simulation, 20, 25), simulation.run(1.0));
        assert!(silence_s < 1.5 && figures.wait_max_ms < 100.0, "{seed}: {silence_s} s, {figures:?}");
    }
}

/// All messages go on a further stream.
struct Further;

impl Plan for Further {
    const STREAMS: &[(&str, NodeId, Lane)] = &[
        ("main", NodeId::SENDER, Lane::Live),
        ("commands", NodeId::SENDER, Lane::Live),
        ("results", NodeId::RECEIVER, Lane::Live),
    ];

    fn stream_of(_: Due) -> usize {
        1
    }
}

#[test]
fn idle_further_streams_send_nothing_back_through_a_siege_until_they_are_needed() {
    let case = with_lull(Case::new(100.0, 45.0).siege(5, 12, &[Attack::Sinkhole]), 40.0);
    let mut simulation = case.simulation::<Streams<Further>>();
    let [before, after] = [20.0, 40.0].map(|at| {
        simulation.run_until(at);
        let traffic = simulation.survey_at(NodeId::RECEIVER).unwrap().traffic;
        traffic.data + traffic.probes + traffic.floods + traffic.trials
    });
    let figures = simulation.run(2.0);
    println!("the first message waited for {} ms", figures.wait_max_ms);
    assert!(before > 0 && after == before, "{before} packets, and then {after}");
    assert!(
        figures.violations.is_empty() && figures.messages_unsaved == 0 && figures.wait_max_ms < 1000.0,
        "{figures:?}"
    );
}
