use std::time::Duration;

use bytes::Bytes;
use scree_base::NodeId;
use scree_mesh::mode::Layer;
use scree_mesh::wire::{Frame, Share};
use scree_mesh::{Connection, Event, Input, Machine, Settings, Side, Standing};

use super::mesh::{DELAY, Mesh};
use crate::cast::on_the_wire;

const R0: NodeId = NodeId::relay(0);
const R1: NodeId = NodeId::relay(1);
const SECOND: Duration = Duration::from_secs(1);
/// Less than any timeout that gives up a connection, a lease or a turn.
const AT_ONCE: Duration = Duration::from_millis(200);

fn sender(seat: u8) -> NodeId {
    NodeId::SENDER.member(seat).unwrap()
}

fn receiver(seat: u8) -> NodeId {
    NodeId::RECEIVER.member(seat).unwrap()
}

/// The first members lead in term 5, and only that layer delivers.
fn running(relays: u32, seats: [usize; 2], layer: Layer) -> Mesh {
    let (fast_router, flooding) = (layer != Layer::Scheduled, layer == Layer::Flooding);
    let mut mesh = Mesh::new(relays, seats, Settings { fast_router, flooding, ..Settings::default() });
    if flooding {
        mesh.carries = |sent| !matches!(sent.frame, Frame::Offer { .. } | Frame::Flood(_));
    }
    [sender(0), receiver(0)].into_iter().for_each(|member| mesh.elect(member, 5));
    assert!(mesh.carry(sender(0), receiver(0), 60 * SECOND).is_some());
    mesh.wait(SECOND / 2);
    mesh
}

fn layer_of(mesh: &Mesh, member: NodeId) -> Layer {
    mesh.mesh_endpoints[&member].layer()
}

/// All that a thief could have overheard from that node.
fn overheard(mesh: &Mesh, from: NodeId) -> Vec<Bytes> {
    let frames = mesh.sent.iter().filter(|sent| sent.from == from && sent.is_worth_replaying());
    frames.map(|sent| on_the_wire(&sent.frame.encode())).collect()
}

fn statuses(mesh: &Mesh, member: NodeId) -> Vec<Bytes> {
    let events = mesh.events.iter().filter(|(at, _)| *at == member);
    events.filter_map(|(_, event)| if let Event::Status(it) = event { Some(it.clone()) } else { None }).collect()
}

fn clock_holder(mesh: &mut Mesh, relay: NodeId) -> NodeId {
    mesh.relays.get_mut(&relay).unwrap().slide_mut().forwarder.newest_beacon(NodeId::SENDER).unwrap().origin
}

#[test]
fn a_successor_with_its_leaders_routes_delivers_its_first_packet_and_floods_nothing() {
    let mut mesh = running(2, [3, 3], Layer::Fast);
    let (now, usual) = (mesh.clock.now, mesh.carry(sender(0), receiver(0), SECOND).unwrap());
    let routes = mesh.mesh_endpoints[&sender(0)].export_routes(now);
    // The second comes with a ticket that the first has used up.
    let [first, second] = [1, 2].map(|seat| {
        mesh.mesh_endpoints.get_mut(&sender(seat)).unwrap().import_routes(now, routes.clone());
        mesh.step_down(sender(seat - 1));
        mesh.elect(sender(seat), 5 + u64::from(seat));
        mesh.carry(sender(seat), receiver(0), SECOND).unwrap()
    });
    assert!(first < 2 * usual && second > 2 * usual, "{usual:?} {first:?} {second:?}");
    assert!(!mesh.sent.iter().any(|sent| sent.from == sender(1) && matches!(sent.frame, Frame::Flood(_))));
}

#[test]
fn each_layer_carries_both_ways_after_each_end_has_lost_its_leader() {
    for (layer, patience) in [(Layer::Fast, SECOND), (Layer::Scheduled, 3 * SECOND), (Layer::Flooding, 60 * SECOND)] {
        for (relays, seats) in [(2, 3), (1, 5), (0, 3)] {
            let (mut mesh, last) = (running(relays, [seats; 2], layer), seats as u8 - 1);
            for (dead, next, to) in [(sender(0), sender(last), receiver(0)), (receiver(0), receiver(1), receiver(1))] {
                mesh.cut_power(dead);
                mesh.wait(AT_ONCE);
                mesh.elect(next, 6);
                assert!(mesh.carry(sender(last), to, patience).is_some(), "{layer:?}, {relays} relays, {next}");
                assert_eq!(layer_of(&mesh, sender(last)), layer);
            }
            assert!(mesh.carry(receiver(1), sender(last), patience).is_some(), "{layer:?}, {relays} relays, back");
            [sender(last), receiver(1)].into_iter().for_each(|member| mesh.step_down(member));
            mesh.wait(8 * SECOND);
            assert_eq!(mesh.audit(), relays as usize);
        }
    }
}

#[test]
fn a_group_and_a_lone_end_talk_to_each_other() {
    for (relays, seats, group) in [(0, [3, 1], sender(1)), (2, [3, 1], sender(1)), (0, [1, 3], receiver(1))] {
        let (mut mesh, lone) = (running(relays, seats, Layer::Fast), group.far_end().unwrap());
        mesh.step_down(group.end());
        mesh.elect(group, 6);
        assert!(mesh.carry(group, lone, SECOND).and(mesh.carry(lone, group, SECOND)).is_some());
    }
}

#[test]
fn lone_ends_send_no_frame_that_an_earlier_version_lacks() {
    let mesh = running(2, [1, 1], Layer::Fast);
    assert!(!mesh.sent.iter().any(|sent| matches!(sent.frame, Frame::Heartbeat | Frame::Role { .. })));
}

#[test]
fn a_handover_breaks_no_connection_and_each_member_gets_an_account_of_its_own() {
    let mut mesh = running(2, [3, 3], Layer::Fast);
    for term in 6..15 {
        let [earlier, next] = [term, term + 1].map(|it| receiver(it as u8 % 3));
        mesh.step_down(earlier);
        mesh.elect(next, term);
        assert!(mesh.carry(sender(0), next, AT_ONCE).is_some(), "in term {term}");
        assert_eq!(mesh.audit(), 2);
    }
    let record = mesh.relays.get_mut(&R1).unwrap().slide_mut().sign_record().unwrap();
    let downstreams = record.unverified().links.iter().map(|link| link.custody.unverified().downstream);
    assert_eq!((downstreams.filter(|downstream| !downstream.is_relay()).count(), mesh.closed), (3, Vec::new()));
}

#[test]
fn the_higher_term_gets_the_packets_while_a_deposed_leader_still_answers() {
    for relays in [0, 2] {
        let mut mesh = running(relays, [3, 3], Layer::Fast);
        for (seat, term) in [(2, 6), (1, 7)] {
            mesh.elect(receiver(seat), term);
            mesh.wait(DELAY);
            assert!(mesh.carry(sender(0), receiver(seat), AT_ONCE).is_some());
        }
    }
}

#[test]
fn a_term_counts_only_on_a_connection_that_the_relay_has_dialled() {
    let mut mesh = running(2, [3, 3], Layer::Fast);
    let (call, relay) = (Connection { peer: receiver(1), side: Side::Accepted(0) }, mesh.relays.get_mut(&R1).unwrap());
    relay.handle_input(mesh.clock.now, Input::Connected(call));
    relay.handle_input(mesh.clock.now, Input::Frame(call, Frame::Role { term: Some(u64::MAX) }.encode().head));
    assert!(mesh.carry(sender(0), receiver(0), AT_ONCE).is_some());
}

#[test]
fn a_follower_that_has_come_back_unnoticed_is_reached_when_it_leads() {
    let mut mesh = running(2, [3, 3], Layer::Fast);
    mesh.start(receiver(1));
    mesh.wait(2 * SECOND);
    mesh.cut_power(receiver(0));
    mesh.elect(receiver(1), 6);
    assert!(mesh.carry(sender(0), receiver(1), AT_ONCE).is_some());
}

#[test]
fn a_site_that_has_lost_its_terms_is_heard_again() {
    for layer in [Layer::Fast, Layer::Scheduled] {
        for (lost, ends) in [(sender(1), [sender(1), receiver(0)]), (receiver(1), [sender(0), receiver(1)])] {
            let mut mesh = running(2, [3, 3], layer);
            lost.seats().take(3).for_each(|member| mesh.start(member));
            mesh.elect(lost, 1);
            assert!(mesh.carry(ends[0], ends[1], 7 * SECOND).is_some(), "{layer:?}, {lost}");
        }
    }
}

#[test]
fn a_member_that_is_elected_again_has_its_first_status_heard() {
    let mut mesh = running(2, [3, 3], Layer::Fast);
    (0..5).for_each(|number| mesh.set_status(receiver(0), &number.to_string()));
    mesh.wait(AT_ONCE);
    mesh.elect(receiver(0), 7);
    mesh.wait(AT_ONCE);
    assert_eq!(statuses(&mesh, sender(0)), ["receiver in 5", "4", "receiver in 7"]);
}

#[test]
fn packets_that_were_held_back_do_not_bring_back_a_deposed_leader() {
    let heard = |has_successor: bool| {
        let mut mesh = running(2, [3, 3], Layer::Fast);
        mesh.carries = |sent| sent.from != R0;
        mesh.set_status(sender(0), "stale");
        assert!(mesh.carry(sender(0), receiver(0), AT_ONCE).is_none());
        let hoard = overheard(&mesh, R0);
        mesh.cut_power(sender(0));
        mesh.carries = |_| true;
        if has_successor {
            mesh.elect(sender(1), 6);
        }
        mesh.wait(3 * SECOND);
        mesh.events.clear();
        mesh.squat(R0, R1, hoard);
        mesh.wait(AT_ONCE);
        mesh.events.len()
    };
    assert_eq!([false, true].map(heard), [2, 0]);
}

#[test]
fn one_beacon_outbids_all_that_relays_have_held_back_of_earlier_terms() {
    let mut mesh = running(2, [3, 3], Layer::Scheduled);
    mesh.carries = |sent| !matches!(sent.frame, Frame::Beacon(_)) || sent.from.is_relay();
    for term in 6..10 {
        mesh.elect(sender(2), term);
        mesh.squat(R0, sender(2), overheard(&mesh, R0));
        mesh.wait(AT_ONCE);
    }
    let hoard = overheard(&mesh, sender(2));
    [sender(0), sender(2), R0, R1, receiver(0)].into_iter().for_each(|node| mesh.start(node));
    mesh.carries = |_| true;
    mesh.wait(2 * SECOND);
    [sender(1), receiver(0)].into_iter().for_each(|member| mesh.elect(member, 10));
    mesh.wait(SECOND);
    for frame in hoard {
        mesh.squat(R0, R1, [frame]);
        assert_eq!(clock_holder(&mut mesh, R1), sender(1));
    }
}

#[test]
fn a_dead_leaders_claim_on_the_mesh_does_not_hold_up_its_successors_router() {
    let mut mesh = running(2, [3, 3], Layer::Flooding);
    let hoard = overheard(&mesh, sender(0));
    mesh.cut_power(sender(0));
    mesh.carries = |_| true;
    mesh.elect(sender(1), 6);
    assert!(mesh.carry(sender(1), receiver(0), SECOND).is_some());
    mesh.start(R1);
    mesh.squat(R0, R1, hoard);
    assert_eq!(clock_holder(&mut mesh, R1), sender(0));
    assert!(mesh.carry(sender(1), receiver(0), 2 * SECOND).is_some());
    assert_eq!((clock_holder(&mut mesh, R1), layer_of(&mesh, sender(1))), (sender(1), Layer::Fast));
}

#[test]
fn a_deposed_leader_that_wakes_does_not_bid_before_it_has_had_time_to_step_down() {
    let mut mesh = running(2, [3, 3], Layer::Scheduled);
    mesh.paused.insert(sender(0));
    mesh.elect(sender(1), 6);
    mesh.wait(3 * SECOND);
    mesh.paused.clear();
    for _ in 0..450 {
        mesh.wait(DELAY);
        assert_eq!(clock_holder(&mut mesh, R0), sender(1));
    }
}

#[test]
fn a_deposed_receivers_cumulative_ack_does_not_keep_chunks_from_its_successor() {
    let mut mesh = running(2, [3, 3], Layer::Flooding);
    mesh.elect(receiver(1), 6);
    assert!(mesh.carry(sender(0), receiver(1), 2 * SECOND).is_some());
    mesh.wait(AT_ONCE);
    let usual = std::mem::replace(&mut mesh.carries, |sent| {
        sent.from != R0 || !matches!(sent.frame, Frame::Share { share: Share::Chunk(_), .. })
    });
    assert!(mesh.carry(sender(0), receiver(1), AT_ONCE).is_none());
    let hoard = overheard(&mesh, R0);
    mesh.squat(R1, receiver(0), hoard);
    mesh.wait(AT_ONCE);
    mesh.carries = usual;
    assert!(mesh.carry(sender(0), receiver(1), 2 * SECOND).is_some());
}

#[test]
fn a_lone_end_goes_on_while_the_others_learn_that_it_is_to_grow() {
    let mut mesh = running(2, [1, 1], Layer::Fast);
    mesh.issue([1, 3]);
    [receiver(1), receiver(2)].into_iter().for_each(|member| mesh.start(member));
    for node in [R0, R1, sender(0), receiver(0)] {
        mesh.reload(node);
        mesh.wait(SECOND);
        assert!(mesh.carry(sender(0), receiver(0), AT_ONCE).is_some(), "{node}");
    }
    assert!(mesh.closed.iter().all(|(caller, _)| caller.seat() > 0), "{:?}", mesh.closed);
    mesh.start(receiver(0));
    mesh.elect(receiver(2), 2);
    assert!(mesh.carry(sender(0), receiver(2), AT_ONCE).is_some());
}

#[test]
fn a_follower_with_fresh_routes_needs_no_slow_start_and_keeps_to_the_exclusions() {
    let round_trip = 6 * DELAY;
    let successor = |age: Option<Duration>| {
        let mut mesh = running(2, [3, 3], Layer::Fast);
        for _ in 0..100 {
            mesh.mesh_endpoints.get_mut(&sender(0)).unwrap().send(vec![0; 80_000].into(), 0);
            mesh.wait(DELAY);
        }
        mesh.mesh_endpoints.get_mut(&sender(0)).unwrap().exclude(R1, mesh.clock.now + 30 * SECOND);
        age.and_then(|_| mesh.brief(sender(0), sender(1), None));
        mesh.cut_power(sender(0));
        mesh.wait(age.unwrap_or(AT_ONCE));
        mesh.elect(sender(1), 6);
        mesh.mesh_endpoints.get_mut(&sender(1)).unwrap().send(vec![0; 3_000_000].into(), 0);
        let is_quick = mesh.carry(sender(1), receiver(0), SECOND).unwrap() < 8 * round_trip;
        let survey = mesh.mesh_endpoints[&sender(1)].survey(mesh.clock.now);
        assert_eq!(survey.layer, Layer::Fast);
        (is_quick, matches!(survey.relays[1].standing, Standing::Excluded | Standing::OnParole))
    };
    let ages = [None, Some(AT_ONCE), Some(10 * SECOND), Some(40 * SECOND)];
    assert_eq!(ages.map(successor), [(false, false), (true, true), (false, true), (false, false)]);
}
