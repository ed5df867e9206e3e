//! Gangs that keep both the router and the scheduled mode from the honest path, so that it takes flooding.

use scree_base::NodeId;
use scree_faults::Attack::{self, Ghost, Leech, Lend, Molasses, Stuff};
use scree_faults::{Corruption, Disk, Fault, Links, Unsynced};
use scree_mesh::mode::Layer;
use scree_sim::{MeshEndpoints, Streams};

use super::{Case, GAP_S_MAX, SHARE_MIN, through};
use crate::draws::Draws;

fn healed_path(seconds: f64, gang: &[Attack]) -> Case {
    Case::new(1.0, seconds).needle(14, 3, gang, &Vec::from_iter(0..14)).gaps_from(15.0).share_from(165.0)
}

#[test]
fn a_path_that_moves_among_molasses_is_followed() {
    Case::new(4.0, 200.0).moving_gang(5, 6, &[Molasses]).share_from(150.0).assert_holds();
}

#[test]
fn a_path_that_moves_among_leeches_is_followed() {
    Case::new(1.0, 240.0).moving_gang(5, 4, &[Molasses, Leech]).share_from(150.0).assert_holds();
}

#[test]
fn a_path_of_healed_relays_is_used_although_the_gang_has_their_keys() {
    healed_path(200.0, &[Molasses, Ghost]).assert_holds();
}

#[test]
fn it_is_used_although_the_gang_stuffs_its_relays() {
    healed_path(240.0, &[Molasses, Ghost, Stuff]).assert_holds();
}

/// The path's seven links have that round trip together, and the gang's are quick.
fn slow_healed_path(seconds: f64, round_trip_s: f64, gang: &[Attack]) -> Case {
    let path = through(&Vec::from_iter((0..6).map(|layer| NodeId::relay(3 * layer))));
    let case = Case::new(1.0, seconds).needle(6, 3, gang, &Vec::from_iter(0..6)).gaps_from(15.0);
    case.shape(0.0, Links::Pairs(path), round_trip_s * 1e3 / 14.0)
}

#[test]
fn a_slow_path_is_used_although_the_gang_lends_a_quick_cumulative_ack() {
    slow_healed_path(300.0, 4.5, &[Molasses, Ghost, Lend { per_s: 0 }]).share_from(165.0).assert_holds();
}

#[test]
fn or_passes_for_a_narrow_path() {
    slow_healed_path(300.0, 6.0, &[Molasses, Ghost, Lend { per_s: 2 }]).share_from(165.0).assert_holds();
}

#[test]
fn a_path_of_twelve_seconds_is_used_while_no_cumulative_ack_is_lent() {
    slow_healed_path(300.0, 12.0, &[Molasses, Ghost]).share_from(165.0).assert_holds();
}

/// The longest gap, and the share of the path.
fn twelve_seconds_behind_a_lent_cumulative_ack(seed: u64) -> (f64, f64) {
    let mut case = slow_healed_path(300.0, 12.0, &[Molasses, Ghost, Lend { per_s: 0 }]).share_from(165.0);
    case.options.seed = seed;
    let mbit_s = case.mbit_s;
    let figures = case.simulation::<MeshEndpoints>().run(0.0);
    assert_eq!(figures.violations.iter().find(|it| !it.contains("closed the honest link")), None);
    (figures.longest_gap_s, figures.saved_mbit_s / mbit_s)
}

/// Known issue. The lent cumulative ACK keeps flooding's turns too short for this path, until a long trial finds it.
/// About one seed in five finds it in time.
#[test]
#[should_panic(expected = "only a share of")]
fn a_path_of_twelve_seconds_is_soon_used_behind_a_lent_cumulative_ack() {
    for (_, share) in (1..=12).map(twelve_seconds_behind_a_lent_cumulative_ack) {
        assert!(share >= SHARE_MIN, "only a share of {share:.2} was saved");
    }
}

#[test]
fn that_path_has_no_long_gap_on_any_seed() {
    Draws::play(24, twelve_seconds_behind_a_lent_cumulative_ack).assert_all(|&(gap_s, _)| gap_s <= GAP_S_MAX);
}

/// It has paused for 35 s on this seed.
#[test]
fn nor_on_seed_48() {
    let (gap_s, _) = twelve_seconds_behind_a_lent_cumulative_ack(48);
    assert!(gap_s <= GAP_S_MAX, "it pauses for {gap_s} s");
}

/// Two relays of the path have 400 more neighbours, which come first in their charters.
fn hubs(fault: impl Fn(Vec<NodeId>) -> Fault) -> Case {
    let mut case = Case::new(1.0, 260.0).gaps_from(60.0).share_from(165.0);
    let others = case.relays(400);
    let mut case = case.needle(14, 3, &[Molasses, Ghost], &Vec::from_iter(0..14));
    let links = [409, 427].into_iter().flat_map(|hub| others.iter().map(move |&other| (NodeId::relay(hub), other)));
    case.workload.topology.links.splice(..0, links);
    case.at(0.0, fault(others))
}

#[test]
fn a_path_through_hubs_whose_other_neighbours_are_dead_is_used() {
    hubs(|nodes| Fault::Kill { nodes, unsynced: Unsynced::Lost }).assert_holds();
}

#[test]
fn so_is_one_whose_other_neighbours_are_silent() {
    hubs(|relays| Fault::Corrupt { relays, corruption: Corruption::joined(&[Attack::Silent]) }).assert_holds();
}

/// Late in a turn, chunks wait for far longer than a sign of life may take.
#[test]
fn the_ends_see_each_other_past_a_long_queue() {
    let (mut simulation, mut flooding_s) = (healed_path(300.0, &[Molasses, Ghost]).simulation::<MeshEndpoints>(), 0);
    for second in 1..300 {
        simulation.run_until(second.into());
        let surveys = [NodeId::SENDER, NodeId::RECEIVER].map(|end| simulation.survey_at(end).unwrap());
        flooding_s = if surveys[0].layer == Layer::Flooding { flooding_s + 1 } else { 0 };
        assert!(flooding_s < 5 || surveys.iter().all(|it| it.silence_s < 1.5), "silent after {flooding_s} s");
        if flooding_s == 75 {
            return;
        }
    }
    panic!("no turn was that long");
}

/// Each starts its warm-up again, and the last has data go both ways.
#[test]
fn it_is_used_again_after_a_power_cut_at_either_end() {
    let cuts = [(NodeId::SENDER, Disk::Kept), (NodeId::RECEIVER, Disk::Kept), (NodeId::SENDER, Disk::Empty)];
    for (node, disk) in cuts {
        let case = healed_path(480.0, &[Molasses, Ghost]).offer(0.5).restart(110.0, node, disk);
        case.gaps_from(111.0).share_from(330.0).assert_holds_between::<Streams>();
    }
}
