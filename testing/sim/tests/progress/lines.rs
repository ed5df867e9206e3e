//! The path shares a line or a link with the search, with the far end's data, or with a gang's traffic.

use scree_base::NodeId;
use scree_faults::{Attack, Disk, Fault, Links, Shape};
use scree_sim::Streams;

use super::{Case, GAP_S_MAX, MESSAGE_BYTES, SHARE_MIN};
use crate::draws::Draws;

fn line(node: NodeId, mbit_s: f64) -> Fault {
    Fault::Line { nodes: vec![node], mbit_s: Some(mbit_s) }
}

fn wide() -> Fault {
    Fault::Shape { links: Links::All, shape: Shape { delay_ms: 3.0, ..Shape::default() } }
}

/// The sender has it, among scapegoats.
fn unstated_line(mbit_s: f64, depth: u32) -> Case {
    let mut case = Case::new(mbit_s, 240.0).needle(depth, 8, &[Attack::Scapegoat], &[]).share_from(150.0);
    case.options.settings.line_kbit_s = 1_000_000.try_into().ok();
    case.at(0.0, wide()).at(0.0, line(NodeId::SENDER, mbit_s))
}

/// Each node of a chain has one, and one link loses this much.
fn narrow_lines(mbit_s: f64, loss: f64) -> Case {
    let (mut case, shape) =
        (Case::new(mbit_s, 50.0).unshaped_chain(4), Shape { delay_ms: 5.0, loss, ..Shape::default() });
    case.options.links = scree_sim::Links::Auto;
    let lines = Fault::Line { nodes: case.workload.topology.nodes().collect(), mbit_s: Some(mbit_s) };
    case.at(0.0, lines).at(0.0, Fault::Shape { links: super::middle(), shape }).share_from(10.0)
}

#[test]
fn narrow_lines_with_short_queues_are_used_over_the_real_transports() {
    narrow_lines(4.0, 0.0).assert_holds();
    narrow_lines(10.0, 0.05).assert_holds();
}

/// Their queues hold a datagram or two. The share is about a third.
#[test]
fn the_narrowest_lines_keep_over_a_quarter_in_the_long_run() {
    let (mut case, seconds) = (narrow_lines(0.25, 0.0), 450.0);
    case.workload.load.seconds = seconds;
    let figures = case.gaps_from(0.0).share_from(150.0).simulation::<scree_sim::MeshEndpoints>().run(0.0);
    assert!(figures.saved_mbit_s > 0.25 / 4.0 && figures.longest_gap_s <= GAP_S_MAX, "{figures:?}");
}

/// Their first seconds go on handshakes, and on the router's first burst.
#[test]
fn the_narrowest_lines_are_used_over_the_real_transports() {
    narrow_lines(0.25, 0.0).assert_holds();
}

#[test]
fn links_with_jitter_and_loss_are_used_over_the_real_transports() {
    let shape = Shape { delay_ms: 5.0, jitter_ms: 30.0, loss: 0.01, mbit_s: Some(25.0) };
    let mut case = Case::new(25.0, 40.0).unshaped_chain(4).share_from(20.0);
    case.options.links = scree_sim::Links::Auto;
    case.at(0.0, Fault::Shape { links: Links::All, shape }).assert_holds();
}

fn share_with_much_jitter(relays: u32, seed: u64) -> f64 {
    let shape = Shape { delay_ms: 1.0, jitter_ms: 200.0, mbit_s: Some(8.0), ..Shape::default() };
    let mut case = Case::new(8.0, 160.0).unshaped_chain(relays).share_from(80.0);
    (case.options.links, case.options.seed) = (scree_sim::Links::Auto, seed);
    let case = case.at(0.0, Fault::Shape { links: Links::All, shape });
    let figures = case.simulation::<scree_sim::MeshEndpoints>().run(0.0);
    assert!(figures.violations.is_empty() && figures.longest_gap_s <= GAP_S_MAX, "seed {seed}: {figures:?}");
    figures.saved_mbit_s / 8.0
}

/// The share is 33 to 42%, so a seed misses now and then.
#[test]
fn so_mostly_are_links_with_much_jitter() {
    let shares = Draws::play(12, |seed| share_with_much_jitter(3, seed));
    shares.assert_all_but(3, |&share| share >= SHARE_MIN);
    shares.assert_all(|&share| share > 0.25);
}

/// Known issue. Most seeds miss.
#[test]
#[should_panic(expected = "only a share of")]
fn and_five_such_links() {
    for seed in 1..=12 {
        let share = share_with_much_jitter(4, seed);
        assert!(share >= SHARE_MIN, "only a share of {share:.2} was saved on seed {seed}");
    }
}

#[test]
fn the_search_leaves_room_on_a_line_that_is_not_stated() {
    unstated_line(0.5, 3).assert_holds();
}

#[test]
#[should_panic(expected = "nothing was output for")]
fn a_narrow_line_that_is_not_stated_is_used() {
    unstated_line(0.25, 5).assert_holds();
}

#[test]
#[should_panic(expected = "no long gap, and only a share of")]
fn a_line_that_corrupt_neighbours_flood_is_used() {
    let mut case = Case::new(2.0, 200.0).unshaped_chain(2).share_from(150.0);
    let gang = case.relays(3);
    case.workload.topology.links.extend(gang.iter().map(|&relay| (NodeId::relay(0), relay)));
    case.corrupt(0.0, gang, &[Attack::Flood { mbit_s: 1.0 }]).at(0.0, line(NodeId::relay(0), 2.0)).assert_holds();
}

/// Each relay of the path has eight links on one line, and all else is wide.
fn healed_lines(layers: u32, mbit_s: f64, attack: Attack) -> Case {
    let gang = [Attack::Molasses, Attack::Ghost, attack];
    let case = Case::new(mbit_s, 240.0).needle(layers, 4, &gang, &Vec::from_iter(0..layers as usize));
    let case = case.gaps_from(15.0).share_from(165.0).at(0.0, wide());
    (0..layers).fold(case, |case, layer| case.at(0.0, line(NodeId::relay(4 * layer), mbit_s)))
}

/// On about half of the seeds only flooding finds the path, and until that is pruned it feeds all eight.
#[test]
fn lines_of_healed_relays_among_leeches_are_used() {
    for (layers, seed) in [14, 6].into_iter().flat_map(|layers| (1..=4).map(move |seed| (layers, seed))) {
        let mut case = healed_lines(layers, 1.0, Attack::Leech);
        case.options.seed = seed;
        case.assert_holds();
    }
}

#[test]
fn they_are_used_over_tcp() {
    let mut case = healed_lines(14, 1.0, Attack::Leech);
    case.options.links = scree_sim::Links::Tcp;
    case.assert_holds();
}

/// Known issue. QUIC gets only a third of such narrow lines, and the other modes' turns come out of that.
#[test]
#[should_panic(expected = "only a share of")]
fn and_over_quic() {
    let mut case = healed_lines(14, 1.0, Attack::Leech);
    case.options.links = scree_sim::Links::Auto;
    case.assert_holds();
}

/// Known issue. The gang leads each pruned round astray.
#[test]
#[should_panic(expected = "no long gap, and only a share of")]
fn lines_of_healed_relays_are_used_although_the_leeches_race_them() {
    healed_lines(14, 1.0, Attack::Race).assert_holds();
}

/// The sender gets 30 MB back while it sends.
#[test]
fn narrow_links_are_used_both_ways() {
    for seed in 1..=5 {
        let mut case = Case::new(0.5, 300.0).unshaped_chain(2).shape(12.0, Links::All, 5.0);
        let rate = case.workload.load.rate[0].1;
        case.workload.load.rate = vec![(0.0, 3000.0), (10.0, 0.0), (15.0, rate)];
        case.options.seed = seed;
        let case = case.restart(13.0, NodeId::SENDER, Disk::Empty);
        case.gaps_from(30.0).share_from(150.0).assert_holds_between::<Streams>();
    }
}

/// By then it has accepted some 9 MB that are not saved, and its anchor keeps those.
fn lost_disk_among_scapegoats() -> Case {
    let case = Case::new(1.0, 260.0).needle(4, 3, &[Attack::Scapegoat], &[]).share_from(200.0);
    case.restart(130.0, NodeId::SENDER, Disk::Empty)
}

/// The share is of what the receiver outputs. Producers must then hear of all that was accepted, by the time that such a
/// share takes to carry it.
#[test]
fn a_sender_that_loses_its_disk_among_scapegoats_goes_on() {
    let case = lost_disk_among_scapegoats();
    let owed_per_s = SHARE_MIN * case.mbit_s / 8e-6 / f64::from(MESSAGE_BYTES);
    let mut simulation = case.simulation::<Streams>();
    simulation.run_until(129.9);
    let accepted = simulation.ends().sender_report().unwrap().synced_through;
    let [before, after] = [200.0, 260.0].map(|at| {
        simulation.run_until(at);
        simulation.score().output()
    });
    assert!((after - before) as f64 >= 60.0 * owed_per_s, "only {before} to {after} were output");
    simulation.run_until(260.0 + accepted.saturating_sub(after) as f64 / owed_per_s);
    let mut figures = simulation.figures();
    figures.violations.retain(|violation| !violation.contains("closed the honest link"));
    assert!(figures.violations.is_empty() && figures.longest_gap_s <= GAP_S_MAX, "{figures:?}");
    assert!(figures.messages_due - figures.messages_unsaved >= accepted, "{accepted} were accepted: {figures:?}");
}

#[test]
fn its_producers_hear_what_is_saved_before_the_backlog_is_through() {
    lost_disk_among_scapegoats().assert_holds_between::<Streams>();
}
