//! The path shares a line or a link with the search, with the far end's data, or with a gang's traffic.

use scree_base::NodeId;
use scree_faults::{Attack, Disk, Fault, Links, Shape};
use scree_sim::Streams;

use super::Case;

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

/// Each relay of the path has eight links on one line, and all else is wide. Only spreading finds the path, and it feeds all eight.
/// About half of the seeds show it.
#[test]
#[should_panic(expected = "no long gap, and only a share of")]
fn lines_of_healed_relays_among_leeches_are_used() {
    let gang = [Attack::Molasses, Attack::Ghost, Attack::Leech];
    for (layers, seed) in [14, 6].into_iter().flat_map(|layers| (1..=4).map(move |seed| (layers, seed))) {
        let case = Case::new(1.0, 240.0).needle(layers, 4, &gang, &Vec::from_iter(0..layers as usize));
        let mut case = case.gaps_from(15.0).share_from(165.0).at(0.0, wide());
        case.options.seed = seed;
        (0..layers).fold(case, |case, layer| case.at(0.0, line(NodeId::relay(4 * layer), 1.0))).assert_holds();
    }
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

#[test]
fn a_sender_that_loses_its_disk_among_scapegoats_goes_on() {
    let case = Case::new(1.0, 260.0).needle(4, 3, &[Attack::Scapegoat], &[]).share_from(200.0);
    case.restart(130.0, NodeId::SENDER, Disk::Empty).assert_holds_between::<Streams>();
}
