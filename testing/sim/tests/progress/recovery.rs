//! A backlog is worked off as fast as the mesh allows, also where nodes wait for their cores.

use rand::Rng;
use rayon::prelude::*;
use scree_base::NodeId;
use scree_faults::{Attack, Disk, Fault, Links, Unsynced};
use scree_sim::Links::{Auto, Model};
use scree_sim::{MeshEndpoints, Simulation};

use super::{Case, through};
use crate::draws::Draws;

const SEEDS: [u64; 3] = [1, 2, 3];

/// The messages that are saved from one time to the other.
fn saved(simulation: &mut Simulation<MeshEndpoints>, from_s: usize, until_s: usize) -> u64 {
    simulation.run_until(until_s as f64);
    (from_s..until_s).map(|second| simulation.score().second(second).saved).sum()
}

/// Each node is woken some 20 ms late. 25 MB are waiting after the pause, and 5 more come each second.
#[test]
fn a_backlog_is_worked_off_on_cores_that_other_work_crowds() {
    let cases = SEEDS.map(|seed| [(seed, 1, 3), (seed, 2, 1), (seed, 3, 4)]).concat();
    cases.into_par_iter().for_each(|(seed, depth, width)| {
        let mut case = Case::new(40.0, 18.0).offer(1.0).pause_receiver(3.0, 8.0);
        case.layers(depth, width);
        (case.options.seed, case.options.links) = (seed, scree_sim::Links::Auto);
        (case.options.machines, case.options.other_cores) = ("host2".parse().ok(), 4.0);
        let mut simulation = case.simulation::<MeshEndpoints>();
        simulation.run_until(18.0);
        let unsaved = simulation.score().unsaved();
        assert!(unsaved < 5000, "{unsaved} are unsaved over {depth} by {width} relays on seed {seed}");
    });
}

/// From the second second on, each stands still for up to half a second and then runs for 4 ms. It offers 10,000.
fn unsaved_among_nodes_that_hardly_run(seed: u64, ends_too: bool, links: scree_sim::Links) -> u64 {
    let mut case = Case::new(2.0, 40.0).offer(1.0);
    let ends = [NodeId::SENDER, NodeId::RECEIVER].into_iter().filter(|_| ends_too);
    for node in case.layers(1, 2).concat().into_iter().chain(ends) {
        let mut at = 2.0;
        while at < 40.0 {
            let until = at + case.rng.random_range(0.001..0.5);
            case = case.at(at, Fault::Pause { nodes: vec![node] }).at(until, Fault::Resume { nodes: vec![node] });
            at = until + 0.004;
        }
    }
    (case.options.seed, case.options.links) = (seed, links);
    let mut simulation = case.simulation::<MeshEndpoints>();
    simulation.run_until(40.0);
    assert_eq!(simulation.figures().violations, [""; 0], "seed {seed}");
    simulation.score().unsaved()
}

#[test]
fn a_stream_keeps_up_although_its_nodes_hardly_ever_run() {
    let keeps_up = |&unsaved: &u64| unsaved < 1000;
    Draws::play(24, |seed| unsaved_among_nodes_that_hardly_run(seed, false, Model)).assert_all_but(3, keeps_up);
    Draws::play(3, |seed| unsaved_among_nodes_that_hardly_run(seed, true, Model)).assert_all(keeps_up);
}

/// The misses above are the model's, where no call is answered that has come while its callee stood still.
#[test]
fn over_the_real_transports_it_does_on_every_seed() {
    Draws::play(24, |seed| unsaved_among_nodes_that_hardly_run(seed, false, Auto)).assert_all(|&it| it < 1000);
}

/// From the fifth second on, the relays stand still together for 0.4 s in every 0.5, as on a core that is full.
/// Gives the floods and the trials of 30 s, and what is then unsaved.
fn search_among_late_answers(seed: u64) -> (u64, u64, u64) {
    let mut case = Case::new(100.0, 40.0).offer(0.016);
    let nodes = case.layers(4, 8).concat();
    for at in (10..80).map(|half| f64::from(half) / 2.0) {
        case = case.at(at, Fault::Pause { nodes: nodes.clone() });
        case = case.at(at + 0.4, Fault::Resume { nodes: nodes.clone() });
    }
    case.options.seed = seed;
    let mut simulation = case.shape(0.0, Links::All, 0.5).simulation::<MeshEndpoints>();
    let [before, after] = [10.0, 40.0].map(|at| {
        simulation.run_until(at);
        simulation.survey().expect("it runs").traffic
    });
    assert_eq!(simulation.figures().violations, [""; 0], "seed {seed}");
    (after.floods - before.floods, after.trials - before.trials, simulation.score().unsaved())
}

#[test]
fn the_search_gives_way_while_all_answers_are_late() {
    let draws = Draws::play(32, search_among_late_answers);
    draws.assert_all(|&(floods, trials, unsaved)| floods < 40 && trials < 12_000 && unsaved < 400);
    draws.assert_all_but(4, |&(floods, trials, _)| floods < 20 && trials < 3000);
}

#[test]
fn a_lone_path_that_ends_an_outage_is_found_within_two_seconds() {
    assert_lone_path_ends_outage(false);
}

/// The relays stand still for 0.4 s, so a flood is truly late and the search has been cut.
#[test]
fn so_it_is_soon_after_the_relays_were_starved() {
    assert_lone_path_ends_outage(true);
}

fn assert_lone_path_ends_outage(were_starved: bool) {
    for seed in 1..=8 {
        let mut case = Case::new(100.0, 12.0).offer(0.016);
        let path = Vec::from_iter(case.layers(6, 16).iter().map(|layer| layer[seed]));
        case.options.seed = seed as u64;
        if were_starved {
            let nodes = Vec::from_iter(case.workload.topology.nodes().filter(|node| node.is_relay()));
            case = case.at(2.0, Fault::Pause { nodes: nodes.clone() }).at(2.4, Fault::Resume { nodes });
        }
        let case = case.shape(0.0, Links::All, 2.0).at(3.0, Fault::LinkDown { links: Links::All });
        let case = case.at(6.0, Fault::LinkUp { links: Links::Pairs(through(&path)) });
        let ends = case.workload.topology.links.iter().filter(|(near, far)| !near.is_relay() || !far.is_relay());
        let links = Links::Pairs(ends.copied().collect());
        let saved = saved(&mut case.at(3.0, Fault::LinkUp { links }).simulation(), 6, 8);
        assert!(saved > 0, "nothing is saved on seed {seed}");
    }
}

/// Known issue. Until the silence has lasted for two seconds, it may be the relays' cores again.
#[test]
#[should_panic(expected = "the relays were starved: true")]
fn a_sudden_lone_path_is_found_within_a_second_soon_after_the_relays_were_starved() {
    for (were_starved, seed) in [false, true].into_iter().flat_map(|it| (1..=8).map(move |seed| (it, seed))) {
        let mut case = Case::new(100.0, 12.0).offer(0.016);
        let layers = case.layers(6, 16);
        let path = through(&Vec::from_iter(layers.iter().map(|layer| layer[seed])));
        case.options.seed = seed as u64;
        if were_starved {
            let nodes = layers.concat();
            case = case.at(2.0, Fault::Pause { nodes: nodes.clone() }).at(2.4, Fault::Resume { nodes });
        }
        let mut links = case.workload.topology.links.clone();
        links.retain(|link| link.0.is_relay() && link.1.is_relay() && !path.contains(link));
        let case = case.shape(0.0, Links::All, 2.0).at(2.9, Fault::LinkDown { links: Links::Pairs(links) });
        let saved = saved(&mut case.simulation(), 3, 4);
        assert!(saved > 0, "nothing is saved on seed {seed}; the relays were starved: {were_starved}");
    }
}

/// What counts as a wait for a core lengthens every deadline.
#[test]
fn a_gang_that_feigns_waits_for_cores_does_not_lengthen_the_round_trip() {
    let gangs = [Attack::Delay { ms: 300, one_in: 1 }, Attack::Delay { ms: 300, one_in: 10 }, Attack::Hoard];
    gangs.into_par_iter().for_each(|gang| {
        let mut simulation = Case::new(100.0, 20.0).offer(0.2).needle(3, 3, &[gang], &[]).simulation::<MeshEndpoints>();
        for second in 5..20 {
            simulation.run_until(second.into());
            let rtt_ms = simulation.survey().expect("it runs").rtt_ms;
            assert!(rtt_ms < 2.0 * 24.0, "{gang:?} has made it {rtt_ms} ms at {second} s");
        }
    });
}

/// The links are so wide that a relay's buffer overflows before a queue can show.
#[test]
fn a_backlog_does_not_swamp_the_honest_relays() {
    SEEDS.into_par_iter().for_each(|seed| {
        let mut case = Case::new(40_000.0, 8.0).offer(0.008).siege(3, 12, &[Attack::Scapegoat]);
        case.options.seed = seed;
        let mut simulation = case.pause_receiver(1.0, 5.0).simulation::<MeshEndpoints>();
        let [before, after] = [5.0, 8.0].map(|at| {
            simulation.run_until(at);
            simulation.survey().expect("it runs").traffic
        });
        let lost = (after.data_lost - before.data_lost) as f64 / (after.data - before.data) as f64;
        let unsaved = simulation.score().unsaved();
        assert!(lost < 0.3 && unsaved < 40_000, "{lost:.2} of the data is lost on seed {seed}, and {unsaved} wait");
    });
}

/// Every link flaps, so data keeps taking detours. The headers below the mesh take a twentieth of a line.
#[test]
fn a_backlog_gets_most_of_a_line() {
    let mut case = Case::new(1000.0, 4.0).siege(4, 18, &[Attack::Sinkhole]);
    case.options.links = scree_sim::Links::Auto;
    let lines = Fault::Line { nodes: case.workload.topology.nodes().collect(), mbit_s: Some(1000.0) };
    let share = saved(&mut case.at(0.0, lines).simulation(), 2, 4) as f64 * 1024.0 * 8e-6 / 2.0 / 1000.0;
    assert!(share > 0.8, "only {share:.2} of the line is saved");
}

/// A round trip's worth is as much as a relay can hold for a link.
#[test]
fn a_long_wide_path_is_filled_without_overflowing_a_relay() {
    let case = Case::new(250.0, 12.0).unshaped_chain(12);
    let mut simulation = case.shape(0.0, Links::Pairs(vec![(NodeId::relay(5), NodeId::relay(6))]), 5.0).simulation();
    simulation.run_until(4.0);
    let before = simulation.survey().expect("it runs").traffic;
    let share = saved(&mut simulation, 4, 12) as f64 * 1024.0 * 8e-6 / 8.0 / 250.0;
    let after = simulation.survey().expect("it runs").traffic;
    let lost = (after.data_lost - before.data_lost) as f64 / (after.data - before.data) as f64;
    assert!(share > 0.85 && lost < 0.05, "{share:.2} of the path is saved, and {lost:.2} of the data is lost");
}

#[test]
fn the_stream_goes_on_at_its_usual_rate_after_a_pause_of_the_sender() {
    SEEDS.into_par_iter().for_each(|seed| {
        let (mut case, nodes) = (Case::new(1000.0, 16.0).offer(0.08), || vec![NodeId::SENDER]);
        case.options.seed = seed;
        let case = case.siege(5, 12, &[Attack::Scapegoat]);
        let case = case.at(5.0, Fault::Pause { nodes: nodes() }).at(15.0, Fault::Resume { nodes: nodes() });
        let saved = saved(&mut case.simulation(), 15, 16);
        assert!(saved > 10_000, "only {saved} are saved on seed {seed}");
    });
}

/// More than is offered in a second.
const RESUMED_MESSAGES: u64 = 500;

/// It comes back in a turn of the scheduled mode.
#[test]
fn the_stream_goes_on_within_a_second_of_the_receivers_return() {
    SEEDS.map(|seed| [(seed, true), (seed, false)]).concat().into_par_iter().for_each(|(seed, is_pause)| {
        let (case, nodes) = (among_scapegoats(seed), || vec![NodeId::RECEIVER]);
        let case = match is_pause {
            true => case.pause_receiver(5.0, 20.0),
            false => case
                .at(5.0, Fault::Kill { nodes: nodes(), unsynced: Unsynced::Lost })
                .at(20.0, Fault::Start { nodes: nodes(), disk: Disk::Kept }),
        };
        // One that has started anew first has to hear a beacon.
        let saved = saved(&mut case.simulation(), 20, if is_pause { 21 } else { 23 });
        assert!(saved > RESUMED_MESSAGES, "only {saved} are saved on seed {seed}; it was a pause: {is_pause}");
    });
}

/// It comes back in a turn of flooding.
#[test]
fn so_it_does_after_a_pause_of_half_a_minute() {
    Draws::play(3, |seed| saved_after_a_pause(seed, 35)).assert_all(|&[first, _]| first > RESUMED_MESSAGES);
}

/// It comes back in a turn of the router, when most relays have changed sides. Some 27,000 messages are waiting.
#[test]
fn so_it_mostly_does_after_a_long_pause() {
    let draws = Draws::play(40, |seed| saved_after_a_pause(seed, 60));
    draws.assert_all_but(7, |&[first, _]| first > RESUMED_MESSAGES);
    draws.assert_all(|&[_, first_five]| first_five > 13_500);
}

/// Known issue.
#[test]
#[should_panic(expected = "it is slow to resume")]
fn so_it_does_after_a_long_pause_on_every_seed() {
    let is_quick = |seed| saved_after_a_pause(seed, 60)[0] > RESUMED_MESSAGES;
    assert!((1..=200).into_par_iter().all(is_quick), "it is slow to resume");
}

/// In the first second, and in the first five.
fn saved_after_a_pause(seed: u64, back_s: usize) -> [u64; 2] {
    let mut simulation = among_scapegoats(seed).pause_receiver(5.0, back_s as f64).simulation();
    let saved = [1, 5].map(|seconds| saved(&mut simulation, back_s, back_s + seconds));
    assert_eq!(simulation.figures().violations, [""; 0], "seed {seed}");
    saved
}

fn among_scapegoats(seed: u64) -> Case {
    let mut case = Case::new(100.0, 65.0).offer(0.04);
    case.options.seed = seed;
    case.siege(5, 12, &[Attack::Scapegoat])
}
