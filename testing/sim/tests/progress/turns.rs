//! Neither layer may keep the turn while it delivers next to nothing.

use scree_base::NodeId;
use scree_faults::{Attack, Disk, Fault, Unsynced};
use scree_sim::Streams;

use super::{Case, GAP_S_MAX, middle};

fn paused_siege(gang: Attack, until: f64) -> Case {
    let case = Case::new(8.0, until + 70.0).offer(0.5).siege(5, 12, &[gang]);
    case.pause_receiver(5.0, until).gaps_from(until).share_from(until + 20.0)
}

#[test]
fn the_stream_recovers_from_a_pause_in_a_siege() {
    paused_siege(Attack::Sinkhole, 25.0).assert_holds();
}

#[test]
fn the_stream_recovers_from_a_pause_among_scapegoats() {
    paused_siege(Attack::Scapegoat, 25.0).assert_holds();
}

/// The fast router has the turn again just before the receiver is back, and loses it once more.
#[test]
fn the_stream_recovers_from_a_pause_that_ends_late_in_a_period() {
    paused_siege(Attack::Sinkhole, 43.0).assert_holds();
}

#[test]
fn a_fast_router_that_is_behind_in_a_siege_gets_the_turn_back() {
    Case::new(8.0, 180.0).offer(0.9).siege(5, 12, &[Attack::Sinkhole]).share_from(100.0).assert_holds();
}

#[test]
fn a_path_of_moving_links_is_followed() {
    Case::new(2.0, 260.0).moving_links(5, 6).share_from(150.0).assert_holds();
}

#[test]
fn a_path_that_moves_among_sinkholes_is_followed() {
    Case::new(2.0, 260.0).moving_gang(5, 6, &[Attack::Sinkhole]).share_from(150.0).assert_holds();
}

#[test]
fn a_healed_relay_is_used_although_the_gang_has_its_key() {
    let case = Case::new(2.0, 100.0).needle(8, 6, &[Attack::Scapegoat, Attack::Ghost], &[4]);
    case.gaps_from(15.0).share_from(45.0).assert_holds();
}

#[test]
fn a_narrow_line_beside_the_path_does_not_cap_it() {
    let mut case = Case::new(10.0, 220.0).chain(2, 5.0).share_from(100.0);
    let nodes = case.relays(1);
    case.workload.topology.links.push((NodeId::relay(0), nodes[0]));
    case.at(0.0, Fault::Line { nodes, mbit_s: Some(0.5) }).assert_holds();
}

/// Only the scheduled mode can use a link with a round trip of 2 s.
#[test]
fn a_fast_router_that_delivers_nothing_loses_the_turn_after_an_outage() {
    let case = Case::new(2.0, 220.0).chain(2, 5.0).shape(0.0, middle(), 1000.0);
    let case = case.at(60.0, Fault::LinkDown { links: middle() }).at(100.0, Fault::LinkUp { links: middle() });
    case.gaps_from(100.0).share_from(160.0).assert_holds();
}

/// The sender restarts with 10 MB unsaved, and tells of nothing saved until all is.
#[test]
fn a_backlog_is_not_written_to_a_narrow_link_at_once() {
    let (mut case, nodes) = (Case::new(0.2, 100.0).chain(2, 5.0).gaps_from(31.0), vec![NodeId::SENDER]);
    case.workload.load.rate.extend([(10.0, 2000.0), (15.0, 0.0)]);
    let case = case.at(30.0, Fault::Kill { nodes: nodes.clone(), unsynced: Unsynced::Lost });
    let figures = case.at(31.0, Fault::Start { nodes, disk: Disk::Kept }).simulation::<Streams>().run(0.0);
    assert!(figures.longest_gap_s <= GAP_S_MAX, "nothing was output for {} s", figures.longest_gap_s);
}

/// The fast router gets about a third here, and the scheduled mode nothing.
#[test]
fn a_thin_siege_leaves_a_third_between_the_scheduled_modes_turns() {
    Case::new(4.0, 180.0).siege(5, 9, &[Attack::Sinkhole]).share_from(100.0).assert_holds();
}
