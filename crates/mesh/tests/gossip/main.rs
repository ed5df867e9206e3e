//! The membership log and its roll call, among relays that withhold, lie, forge and crowd.

mod world;

use std::time::Duration;

use itertools::Itertools;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_base::{Authority, Edition, NodeId, Position, SecretKey, Topology, encode};
use scree_mesh::fleet::tuning::{
    CALLERS_MAX, FIRST_DIALS_MAX, FREE_COPIES, LOG_WAIT, REPEAT_BYTES_PER_S, RESUMED_WAIT, ROTA_GAP, SILENCE_WAIT,
};
use scree_mesh::fleet::{Action, Heartbeat, Message, Reply, Report, RollCall, Summary, Withdrawal};
use world::{Lie, World};

const LIES: [Lie; 3] = [Lie::Silence, Lie::HasNothing, Lie::Trickle];
const R0: NodeId = NodeId::relay(0);

fn relays(count: u32) -> impl Iterator<Item = NodeId> + Clone {
    (0..count).map(NodeId::relay)
}

/// The first `honest` relays lie in a row between the ends. The others are corrupt, and have no links yet.
fn row(honest: u32, count: u32) -> Topology {
    let nodes = [NodeId::SENDER].into_iter().chain(relays(honest)).chain([NodeId::RECEIVER]);
    Topology { relays: count, links: nodes.tuple_windows().collect() }
}

fn besieged(topology: Topology, honest: u32, lies: &[Lie]) -> World {
    let mut world = World::new(topology);
    world.corrupt = relays(world.topology.relays).skip(honest as usize).zip(lies.iter().copied().cycle()).collect();
    world.flaps = true;
    world
}

/// 400 of 600 are corrupt, and each has about eight links.
fn siege() -> World {
    let (mut topology, mut rng) = (row(200, 600), ChaCha8Rng::seed_from_u64(1));
    let links = relays(600).cycle().take(2100).map(|relay| (relay, NodeId::relay(rng.random_range(0..600))));
    topology.links.extend(links.filter(|(a, b)| a != b));
    besieged(topology, 200, &LIES)
}

fn all_have_log(world: &mut World) -> bool {
    world.honest().all(|node| world.has_log(node))
}

fn all_are_present(world: &mut World) -> bool {
    world.present().eq(world.honest())
}

#[test]
fn new_keys_for_all_reach_every_honest_relay_of_a_siege_and_the_roll_names_just_those() {
    let mut world = siege();
    world.rekey(world.topology.nodes());
    let spread = world.run_until(30, all_have_log);
    let confirmed = spread + world.run_until(30 - spread.as_secs() - 1, all_are_present);
    println!(
        "{spread:?} to spread, {confirmed:?} to confirm, {} bytes a node",
        world.sent_bytes.values().sum::<usize>() / 202
    );

    // Healed relays come back with nothing but their first charter, in which every key is now wrong.
    let is_reachable = |relay: &NodeId| world.topology.neighbours()[relay.index()].iter().any(|&it| world.has_log(it));
    let healed = Vec::from_iter(relays(600).skip(200).filter(is_reachable).take(30));
    let (quiet, greedy): (Vec<_>, Vec<_>) =
        healed.iter().partition(|it| world.corrupt.remove(it) == Some(Lie::Silence));
    healed.into_iter().for_each(|relay| world.restart_on_empty_disk(relay));
    println!("{:?} to catch up", world.run_until(30, |world| quiet.iter().all(|&relay| world.has_log(relay))));
    // The others have used up their allowance. They get a new one with a new key, or else have to wait.
    let (rekeyed, _) = greedy.split_at(greedy.len() / 2);
    world.rekey(rekeyed.iter().copied());
    world.run_until(30, |world| rekeyed.iter().all(|&relay| world.has_log(relay)));
    println!("{:?} more for the rest", world.run_until(120, all_have_log));
}

/// Its relays have the highest names, and so are called last.
#[test]
fn four_hundred_stalling_neighbours_cost_a_lone_path_under_half_a_minute_at_each_relay() {
    let path = [NodeId::SENDER, NodeId::relay(400), NodeId::relay(401), NodeId::RECEIVER];
    let links = path.into_iter().tuple_windows().chain(relays(402).skip(400).cartesian_product(relays(400)));
    let mut world = World::new(Topology { relays: 402, links: links.collect() });
    (world.corrupt, world.flaps) = (relays(400).map(|relay| (relay, Lie::Silence)).collect(), true);
    world.rekey([R0]);
    println!("{:?} for two relays", world.run_until(60, all_have_log));
}

#[test]
fn an_idle_relay_makes_a_call_every_two_seconds_whatever_its_neighbours_say() {
    let mut topology = row(3, 403);
    topology.links.extend(relays(3).cartesian_product(relays(403).skip(3)));
    let mut world = besieged(topology, 3, &LIES);
    world.rekey(relays(403));
    world.run(200);
    world.dials.clear();
    world.run(100);
    assert!(world.dials.values().sum::<usize>() <= 50 * world.honest().count(), "{:?}", world.dials);
}

#[test]
fn an_endpoint_counts_as_unreachable_just_while_nobody_can_call_it() {
    let mut topology = row(1, 41);
    topology.links.extend(relays(41).skip(1).map(|liar| (NodeId::SENDER, liar)));
    let mut world = besieged(topology, 1, &[Lie::Promise]);
    let complainers =
        |world: &World| world.honest().filter(|it| world.nodes[it.index()].is_unreachable()).collect_vec();
    for end in [NodeId::SENDER, NodeId::RECEIVER] {
        for _ in 0..300 {
            world.run(1);
            assert_eq!(complainers(&world), []);
        }
        world.unreachable = Some(end);
        world.run_until(40, |world| complainers(world) == [end]);
        world.unreachable = None;
        world.run_until(25, |world| complainers(world).is_empty());
    }
}

#[test]
fn a_neighbour_that_keeps_claiming_to_have_nothing_gets_few_copies() {
    for lie in [Lie::HasNothing, Lie::Trickle] {
        let (mut topology, liar) = (row(1, 600), NodeId::relay(1));
        topology.links.push((R0, liar));
        let mut world = besieged(topology, 1, &[lie]);
        world.rekey(relays(600));
        let end = world.now + std::time::Duration::from_secs(600);
        world.run_until(601, |world| {
            world.intrude(R0, &[Message::Ask { caller: liar, has: Summary::default() }]);
            world.now >= end
        });
        let (sent, log) = (world.sent_bytes[&(R0, liar)], world.log.bytes());
        assert!(sent > log && sent < FREE_COPIES * log + 600 * 3 / 2 * REPEAT_BYTES_PER_S as usize, "{sent} of {log}");
    }
}

#[test]
fn earlier_volumes_do_not_use_up_an_honest_neighbours_copies() {
    let mut world = besieged(row(2, 600), 2, &[Lie::Silence]);
    for _ in 0..2 * FREE_COPIES {
        world.restate();
        world.run_until(30, all_have_log);
    }
}

#[test]
fn a_crowd_at_the_callers_own_address_does_not_keep_the_log_out() {
    let mut world = besieged(row(1, 600), 1, &[Lie::Silence]);
    world.rekey(relays(600));
    // No call without news lasts for a round trip.
    let took = world.run_until(30, |world| {
        (0..CALLERS_MAX / 3).for_each(|_| _ = world.intrude(R0, &[]));
        world.has_log(R0)
    });
    println!("{took:?}");
}

#[test]
fn nor_does_a_crowd_at_the_sender_keep_the_replies_out() {
    let mut world = World::new(row(2, 2));
    world.rekey([R0]);
    world.run_until(30, |world| {
        (0..CALLERS_MAX / 3).for_each(|_| _ = world.intrude(NodeId::SENDER, &[]));
        all_are_present(world)
    });
}

#[test]
fn nor_does_one_at_a_relay_keep_the_roll_call_out() {
    let mut world = World::new(row(2, 2));
    world.rekey([R0]);
    world.run(5);
    world.call_roll(true);
    world.run_until(30, |world| {
        (0..CALLERS_MAX / 3).for_each(|_| _ = world.intrude(R0, &[]));
        all_are_present(world)
    });
}

#[test]
fn no_relays_key_can_forge_or_roll_back_anything() {
    let mut world = World::new(row(2, 2));
    let stolen = world.key(NodeId::SENDER);
    world.rekey([NodeId::SENDER]);
    let first = world.log.blocks_after(Position::default()).next().unwrap();
    world.corrupt.insert(NodeId::RECEIVER, Lie::Silence);
    world.rekey([R0]);
    world.run_until(30, all_are_present);
    let (thief, roll) = (world.key(NodeId::relay(1)), world.nodes[R0.index()].roll().unwrap());
    let (id, call) = (roll.id(), RollCall { round: u64::MAX, ..RollCall::clone(&roll.call) });
    let signature = *thief.sign(Heartbeat { roll_digest: roll.call.digest(), report: Vec::new() }).signature();
    let mut new_volume = first.unverified().clone();
    new_volume.position = Position { volume: 9, serial: 9, blocks: 1 };
    for (message, is_forged) in [
        (Message::Block(first), false),
        (Message::Block(thief.sign(new_volume)), true),
        (Message::RollCall(stolen.sign(call.clone())), true),
        (Message::RollCall(thief.sign(RollCall { origin: NodeId::relay(1), ..call })), true),
        (Message::Reply(id, Reply { index: NodeId::RECEIVER.index() as u16, report: Vec::new(), signature }), true),
    ] {
        let call = world.intrude(R0, &[message]);
        assert_eq!(world.nodes[R0.index()].poll_action(), is_forged.then_some(Action::Close(call)));
        world.run(3);
        assert!(all_have_log(&mut world) && all_are_present(&mut world));
        assert_eq!(world.nodes[R0.index()].roll().unwrap().id(), id);
    }
}

#[test]
fn each_honest_relay_of_a_siege_reports_just_the_links_that_answer() {
    let mut world = siege();
    world.corrupt.values_mut().for_each(|lie| *lie = Lie::Silence);
    world.flaps = false;
    world.call_roll(true);
    world.run_until(30, all_are_present);
    let neighbours = world.topology.neighbours();
    for (node, report) in world.nodes[0].roll().unwrap().reports().filter_map(|(node, it)| Some((node, it?))) {
        let (all, is_honest) = (&neighbours[node.index()], |peer: &&NodeId| !world.corrupt.contains_key(peer));
        assert_eq!(
            [report.links, report.links_up],
            [all.len(), all.iter().filter(is_honest).count()].map(|it| it as u32)
        );
    }
}

#[test]
fn a_link_counts_as_down_from_the_first_roll_call_of_its_outage_to_the_last() {
    let mut world = World::new(row(2, 2));
    for (lie, links_up) in [(None, 2), (Some(Lie::Silence), 1), (None, 2)] {
        world.corrupt = lie.into_iter().map(|lie| (NodeId::relay(1), lie)).collect();
        world.call_roll(true);
        world.run(60);
        let report = world.nodes[0].roll().unwrap().reports().find_map(|(node, report)| report.filter(|_| node == R0));
        assert_eq!(report.unwrap().links_up, links_up);
    }
}

#[test]
fn the_messages_and_reports_of_a_later_version_are_skipped_or_passed_on() {
    let mut world = World::new(row(2, 2));
    world.corrupt.insert(NodeId::RECEIVER, Lie::Silence);
    world.call_roll(false);
    world.run_until(30, all_are_present);
    let (relay, known) = (NodeId::relay(1), Report { version: [9, 0, 0], serial: 1, links: 1, links_up: 1 });
    let (roll, report) = (world.nodes[relay.index()].roll().unwrap(), encode(&(known, "a later field")));
    let heartbeat = Heartbeat { roll_digest: roll.call.digest(), report: report.clone() };
    let signature = *world.key(NodeId::RECEIVER).sign(heartbeat).signature();
    let longer = encode(&(Message::Reply(roll.id(), Reply { index: 1, report, signature }), "another"));
    let call = world.intrude(relay, &[]);
    world.nodes[relay.index()].handle_bytes(world.now, call, &encode(&(vec![200u8; 50], longer)));
    world.run(3);
    assert!(world.nodes[0].roll().unwrap().reports().contains(&(NodeId::RECEIVER, Some(known))));
}

/// Only r0 is honest among the receiver's 201 neighbours, and it has a change.
fn restored_receiver_among(lie: Lie) -> World {
    let mut topology = row(1, 201);
    topology.links.extend(relays(201).skip(1).map(|liar| (NodeId::RECEIVER, liar)));
    let mut world = besieged(topology, 1, &[lie]);
    world.flaps = false;
    world.rekey([R0]);
    world.run_until(10, all_have_log);
    world
}

fn is_informed(world: &mut World) -> bool {
    world.nodes[NodeId::RECEIVER.index()].is_informed()
}

#[test]
fn one_honest_neighbour_informs_an_endpoint_however_long_it_has_called_in_vain() {
    for outage_s in 0..45 {
        let mut world = restored_receiver_among(Lie::HasNothing);
        world.unreachable = Some(NodeId::RECEIVER);
        world.run(outage_s);
        world.unreachable = None;
        world.restart_on_empty_disk(NodeId::RECEIVER);
        world.run_until(LOG_WAIT.as_secs(), is_informed);
        assert!(world.has_log(NodeId::RECEIVER), "after {outage_s} s");
    }
}

/// That charter may be of a fork, and so lack a withdrawal that the log has.
#[test]
fn a_later_charter_that_was_given_by_hand_does_not_end_the_wait_for_the_log() {
    let mut world = restored_receiver_among(Lie::HasNothing);
    world.restart_with_serial(NodeId::RECEIVER, 9);
    world.run_until(LOG_WAIT.as_secs(), is_informed);
    assert!(world.has_log(NodeId::RECEIVER));
}

#[test]
fn an_endpoint_waits_a_bounded_time_for_the_last_neighbour_and_then_keeps_asking_it() {
    let mut world = restored_receiver_among(Lie::HasNothing);
    world.corrupt.insert(R0, Lie::Silence);
    world.restart_on_empty_disk(NodeId::RECEIVER);
    let waited = world.run_until(4, is_informed);
    assert!(waited >= SILENCE_WAIT && !world.has_log(NodeId::RECEIVER));
    for _ in 0..10 {
        let before = world.sent_bytes[&(NodeId::RECEIVER, R0)];
        world.run_until(20, |world| world.sent_bytes[&(NodeId::RECEIVER, R0)] > before);
    }
}

#[test]
fn it_waits_a_round_trip_if_all_answer_and_a_bounded_time_for_a_change_that_never_comes() {
    let mut world = restored_receiver_among(Lie::HasNothing);
    world.corrupt.insert(R0, Lie::HasNothing);
    world.restart_on_empty_disk(NodeId::RECEIVER);
    assert!(world.run_until(1, is_informed) < Duration::from_millis(150));

    world.corrupt.insert(R0, Lie::Ahead);
    world.restart_on_empty_disk(NodeId::RECEIVER);
    assert!(world.run_until(LOG_WAIT.as_secs() + 1, is_informed) >= LOG_WAIT);
}

#[test]
fn liars_that_take_turns_hold_it_no_longer_than_one_does() {
    let mut world = restored_receiver_among(Lie::HasNothing);
    world.corrupt.extend([(R0, Lie::HasNothing), (NodeId::relay(1), Lie::Ahead)]);
    world.restart_on_empty_disk(NodeId::RECEIVER);
    world.run(LOG_WAIT.as_secs() - 3);
    world.corrupt.insert(NodeId::relay(2), Lie::Ahead);
    world.intrude(NodeId::RECEIVER, &[Message::CallBack(NodeId::relay(2))]);
    world.run_until(4, is_informed);
    assert!(world.nodes[NodeId::RECEIVER.index()].awaited_neighbours().contains(&NodeId::relay(2)));
}

#[test]
fn a_crowd_of_silent_neighbours_is_waited_for_together_and_hides_no_honest_one() {
    for (count, turns) in [(600, 1), (FIRST_DIALS_MAX as u32 + 100, 2)] {
        let (mut topology, honest) = (row(1, count), NodeId::relay(count - 1));
        topology.links.extend(relays(count).skip(1).map(|relay| (NodeId::RECEIVER, relay)).chain([(R0, honest)]));
        let mut world = World::new(topology);
        world.corrupt = relays(count - 1).skip(1).map(|relay| (relay, Lie::Silence)).collect();
        world.restart_on_empty_disk(NodeId::RECEIVER);
        world.run_until(turns * SILENCE_WAIT.as_secs() + 1, is_informed);
        assert!(!world.nodes[NodeId::RECEIVER.index()].awaited_neighbours().contains(&honest));
    }
}

#[test]
fn an_endpoint_that_resumes_waits_only_briefly_for_silent_neighbours_unless_another_has_news() {
    for has_news in [false, true] {
        let mut world = restored_receiver_among(Lie::Silence);
        world.corrupt.extend((!has_news).then_some((R0, Lie::HasNothing)));
        world.restart_on_empty_disk(NodeId::RECEIVER);
        world.nodes[NodeId::RECEIVER.index()].set_resumed();
        let waited = world.run_until(LOG_WAIT.as_secs(), is_informed);
        assert!(if has_news { waited >= SILENCE_WAIT } else { waited < 2 * RESUMED_WAIT }, "{waited:?}");
        assert_eq!(world.has_log(NodeId::RECEIVER), has_news);
    }
}

#[test]
fn a_restored_endpoint_waits_for_the_last_neighbour_however_long() {
    for lie in [Lie::Silence, Lie::Ahead] {
        let mut world = restored_receiver_among(Lie::HasNothing);
        world.corrupt.insert(R0, lie);
        world.restart_on_empty_disk(NodeId::RECEIVER);
        world.nodes[NodeId::RECEIVER.index()].set_restored(true);
        world.run(120);
        assert!(!is_informed(&mut world) && world.nodes[NodeId::RECEIVER.index()].waits_as_restored());
        world.corrupt.remove(&R0);
        world.run_until(2 * LOG_WAIT.as_secs(), is_informed);
        assert!(world.has_log(NodeId::RECEIVER));
    }
}

#[test]
fn and_for_the_call_of_one_that_it_has_gained_since() {
    for outage_s in 10..20 {
        let mut world = restored_receiver_among(Lie::HasNothing);
        world.refusing = Some(NodeId::RECEIVER);
        world.run(outage_s);
        world.refusing = None;
        world.restore_without(NodeId::RECEIVER, R0);
        world.run_until(LOG_WAIT.as_secs(), is_informed);
        assert!(world.has_log(NodeId::RECEIVER), "after {outage_s} s");
    }
}

#[test]
fn a_neighbour_shows_an_endpoint_a_charter_that_it_has_had_by_hand_and_a_later_fork_does_not_hide_that() {
    // The hub's charter takes several messages.
    let (mut topology, other) = (row(1, 400), NodeId::relay(1));
    topology.links.extend(relays(400).skip(1).map(|relay| (R0, relay)).chain([(NodeId::RECEIVER, other)]));
    for (replaced, is_withdrawn) in [(NodeId::SENDER, true), (other, false)] {
        let mut world = World::new(topology.clone());
        world.restart_with_charter(R0, 2, &[replaced]);
        world.restart_with_serial(other, 3);
        world.run(5);
        world.restart_on_empty_disk(NodeId::RECEIVER);
        world.run_until(2, is_informed);
        let expected =
            is_withdrawn.then_some(Withdrawal { member: NodeId::SENDER, serial: 2, witness: R0, ends_rotation: false });
        assert_eq!(world.nodes[NodeId::RECEIVER.index()].withdrawal(), expected);

        let before = world.sent_bytes[&(R0, NodeId::RECEIVER)];
        world.run(100);
        assert!(world.sent_bytes[&(R0, NodeId::RECEIVER)] - before < 10_000, "it is shown only once");
    }
}

#[test]
fn a_charter_that_the_root_has_not_signed_shows_nothing() {
    let (topology, stranger) = (row(1, 1), SecretKey::from_seed([7; 32]));
    let forger = Authority::new(stranger.clone(), topology.clone(), |_| stranger.public()).unwrap();
    let piece = encode(&forger.with_edition(Edition { serial: 2, expires_unix_s: 0 }).charter(R0));
    let mut world = World::new(topology);
    world.intrude(NodeId::RECEIVER, &[Message::Charter { piece, is_last: true }]);
    assert_eq!(world.nodes[NodeId::RECEIVER.index()].withdrawal(), None);
}

/// Each of 12 relays has a link to every other, and all have had a change for a while.
fn settled_clique(is_old: bool) -> World {
    let mut links = Vec::from_iter(relays(12).tuple_combinations());
    links.extend([(NodeId::SENDER, NodeId::relay(11)), (NodeId::relay(11), NodeId::RECEIVER)]);
    let mut world = World::new(Topology { relays: 12, links });
    world.is_old = is_old;
    world.rekey([R0]);
    world.run(60);
    world
}

#[test]
fn relays_that_agree_do_not_call_each_other_but_keep_watching_those_of_an_earlier_version() {
    for (is_old, calls) in [(false, 0), (true, 11 * 31)] {
        let mut world = settled_clique(is_old);
        world.dials.clear();
        world.run((11 * 31 * ROTA_GAP).as_secs());
        assert_eq!(world.dials.get(&R0).copied().unwrap_or(0), calls);
        assert_eq!(world.nodes[R0.index()].poll_timeout().is_some(), is_old);
    }
}

/// Its one honest neighbour has held a call to it, and cannot be reached at first. A round of either takes 22 s.
#[test]
fn a_relay_that_is_rolled_back_among_liars_catches_up_within_a_round_of_the_end_of_an_outage() {
    for outage_s in (0..100).step_by(7) {
        let mut world = settled_clique(false);
        world.corrupt = relays(11).skip(1).map(|liar| (liar, Lie::Agrees)).collect();
        world.cut = Some([R0, NodeId::relay(11)]);
        world.restart_on_empty_disk(R0);
        world.run(outage_s);
        world.cut = None;
        world.run_until(19, |world| world.has_log(R0));
    }
}

#[test]
fn a_relay_that_has_missed_a_change_among_liars_gets_it_within_a_round_of_the_end_of_the_outage() {
    for outage_s in (60..200).step_by(13) {
        let mut world = settled_clique(false);
        world.corrupt = relays(11).skip(1).map(|liar| (liar, Lie::Agrees)).collect();
        world.cut = Some([R0, NodeId::relay(11)]);
        world.rekey([NodeId::relay(1)]);
        world.run(outage_s);
        world.cut = None;
        world.run_until(27, |world| world.has_log(R0));
    }
}

/// No clock is set, and no connection is closed.
#[test]
fn a_relay_that_is_resumed_from_a_snapshot_among_liars_catches_up_within_a_round() {
    for rest_s in (30..100).step_by(9) {
        let (mut world, earlier) = (settled_clique(false), settled_clique(false));
        world.rekey([NodeId::relay(1)]);
        world.run(rest_s);
        world.corrupt = relays(10).skip(1).map(|liar| (liar, Lie::Agrees)).collect();
        world.corrupt.insert(NodeId::relay(11), Lie::Agrees);
        world.resume(R0, earlier);
        world.run_until(23, |world| world.has_log(R0));
    }
}

/// For a while somebody answers in its name, and in its neighbours' names to it.
#[test]
fn a_relay_whose_answers_were_forged_catches_up_within_a_round() {
    let mut world = settled_clique(false);
    world.corrupt.insert(R0, Lie::Agrees);
    world.rekey([NodeId::relay(1)]);
    world.run(60);
    world.corrupt.clear();
    world.mute = Some(R0);
    world.run_until(23, |world| world.has_log(R0));
}
