//! One leader follows another, and no disk is lost.

use scree_base::{NodeId, decode};
use scree_group::wire::Body;
use scree_group_sim::Fate;
use scree_stream::wire::{Item, Kind, SenderStatus};
use scree_stream::{Batch, ConfirmError, PAYLOAD_BYTES_MAX, Reason};
use scree_trial::Parcel;
use scree_trial::clients::submit_plainly;

use crate::*;

fn claims(world: &World) -> usize {
    let is_claim = |status| decode(status).is_ok_and(|status: SenderStatus| status.claim.is_some());
    world.forward.history().iter().filter(|it| matches!(it, Parcel::Status(status) if is_claim(status))).count()
}

fn sent_batches(world: &World) -> impl Iterator<Item = Batch> {
    world.forward.history().iter().filter_map(|parcel| {
        let Parcel::Item(item) = parcel else { return None };
        Batch::parse(Item::decode(item).ok().filter(|item| matches!(item.kind, Kind::Batch(_)))?.body).ok()
    })
}

fn goes_on_without_a_handshake(seats: [usize; 2], fault: impl Fn(&mut World)) {
    let mut world = running(seats);
    let before = claims(&world);
    for _ in 0..4 {
        world.load = 0.5;
        world.run_for(MOMENT).unwrap();
        fault(&mut world);
        recover(&mut world);
    }
    assert_eq!(claims(&world), before);
}

#[test]
fn a_failover_needs_no_handshake_at_either_end_or_at_both() {
    for far_seats in [1, 3] {
        goes_on_without_a_handshake([3, far_seats], |world| _ = fail_over::<Sender>(world));
        goes_on_without_a_handshake([far_seats, 3], |world| _ = fail_over::<Receiver>(world));
    }
    goes_on_without_a_handshake([5, 5], |world| {
        world.senders.kill(world.now, world.senders.leader().unwrap());
        fail_over::<Receiver>(world);
    });
}

/// The sender would take a receiver in an earlier session for a displaced one, and stop it.
#[test]
fn a_session_is_not_resumed_once_the_next_has_been_granted() {
    let mut world = running([1, 3]);
    let sessions = world.senders.report().unwrap().sessions;
    accept_unsaved(&mut world);
    world.forward.weather.is_blocked = false;
    world.run_until("the gap to show", |world| world.senders.report().unwrap().sessions > sessions).unwrap();
    fail_over::<Receiver>(&mut world);
    recover(&mut world);
    assert_eq!(guests_output(&world), 1);
}

/// Mend 8.
#[test]
fn a_new_sender_resends_before_it_has_heard_anything_and_gives_counts_only_after() {
    let mut world = running([3, 3]);
    accept_unsaved(&mut world);
    world.back.weather.is_blocked = true;
    fail_over::<Sender>(&mut world);
    world.forward.weather.is_blocked = false;
    world.run_for(SECOND).unwrap();
    assert_eq!(guests_output(&world), 1);
    assert_eq!(guests_counts(&mut world).refusal.unwrap().reason, Reason::CatchingUp);
    recover(&mut world);
    assert_eq!(guests_counts(&mut world).saved.seq, 1);
}

#[test]
fn only_the_very_next_leader_inherits_the_counts_of_one_that_hands_over() {
    let mut world = running([3, 3]);
    let first = leader::<Sender>(&mut world);
    accept_unsaved(&mut world);
    world.senders.with_member(world.now, first, |member| member.hand_over(Some((first + 1) % 3)).unwrap());
    world.run_for(MOMENT).unwrap();
    assert_ne!(leader::<Sender>(&mut world), first);
    let Answer { accepted_through, refusal, .. } = guests_counts(&mut world);
    assert_eq!((accepted_through, refusal), (1, None));

    // A heartbeat that came after the hangup would leave it to chance who follows.
    world.senders.isolate(&[(first + 1) % 3]);
    world.run_for(MOMENT / 10).unwrap();
    // The others cannot know what the heir calls saved.
    fail_over::<Sender>(&mut world);
    assert_eq!(leader::<Sender>(&mut world), (first + 2) % 3);
    world.run_for(MOMENT).unwrap();
    assert_eq!(guests_counts(&mut world).refusal.unwrap().reason, Reason::CatchingUp);
    recover(&mut world);
    assert_eq!(guests_output(&world), 1);
}

/// Mend 9.
#[test]
fn a_member_that_is_elected_again_writes_a_new_writer_epoch() {
    let mut world = running([3, 1]);
    let first = leader::<Sender>(&mut world);
    for (from, to) in [(first, (first + 1) % 3), ((first + 1) % 3, first)] {
        world.senders.with_member(world.now, from, |member| member.hand_over(Some(to))).unwrap().unwrap();
        world.run_until("the handover", |world| world.senders.leader() == Some(to)).unwrap();
        work(&mut world);
    }
    assert_eq!(
        std::collections::BTreeSet::from_iter(sent_batches(&world).filter_map(|batch| batch.writer_epoch)).len(),
        3
    );
}

#[test]
fn nothing_is_accepted_or_sent_before_a_majority_has_it_and_appends_overlap() {
    let mut world = running([3, 3]);
    let (leader, sent) = (leader::<Sender>(&mut world), sent_batches(&world).count());
    let entries = |world: &World| world.senders.member(leader).unwrap().end().index;
    let before = entries(&world);
    world.senders.network.filter(|_, _, it| if matches!(it.body, Body::Ack(_)) { Fate::Hold } else { Fate::Pass });
    for seq in 1..=3 {
        assert_eq!(machine::<Sender>(&mut world).handle_submit(GUEST, seq, &[b"open"]), None);
        world.run_for(MOMENT).unwrap();
    }
    assert_eq!(entries(&world), before + 3);
    assert_eq!((guests_counts(&mut world).accepted_through, sent_batches(&world).count()), (0, sent));
    recover(&mut world);
    assert_eq!(guests_output(&world), 3);
}

#[test]
fn nothing_is_output_or_signed_for_before_a_majority_has_it() {
    let mut world = running([3, 3]);
    let signed = world.checker.signed();
    world.receivers.network.filter(|_, _, it| if matches!(it.body, Body::Ack(_)) { Fate::Hold } else { Fate::Pass });
    assert_eq!(machine::<Sender>(&mut world).handle_submit(GUEST, 1, &[b"open"]), None);
    world.run_for(SECOND).unwrap();
    assert_eq!((guests_output(&world), world.checker.signed()), (0, signed));
    recover(&mut world);
    assert_eq!(guests_output(&world), 1);
}

#[test]
fn a_leaders_own_disk_holds_up_neither_messages_nor_readers_but_only_the_check_of_a_repeat() {
    let mut world = running([3, 3]);
    let leaders = [leader::<Sender>(&mut world), leader::<Receiver>(&mut world)];
    world.senders.hosts[leaders[0]].disk_speed = 0.0;
    world.receivers.hosts[leaders[1]].disk_speed = 0.0;
    // The first messages are too far back for the checksums in memory.
    for (seq, count) in [(1, 2), (3, 5000)] {
        assert_eq!(machine::<Sender>(&mut world).handle_submit(GUEST, seq, &vec![b"open"; count]), None);
        world.run_until("their acceptance", |world| guests_counts(world).accepted_through >= seq).unwrap();
    }
    world.run_until("all to be saved", |world| guests_counts(world).saved.seq == 5002).unwrap();
    world.run_until("all to be read", |world| guests_output(world) == 5002).unwrap();
    assert_eq!([leader::<Sender>(&mut world), leader::<Receiver>(&mut world)], leaders);

    assert_eq!(repeat(&mut world, 2, "close"), None);
    world.senders.hosts[leaders[0]].disk_speed = 1.0;
    world.run_for(MOMENT).unwrap();
    assert_eq!(repeat(&mut world, 2, "close"), Some(Some(Reason::Conflict)));
}

/// Why the leader refuses the guest's plain call, or `None` if that has to wait.
fn repeat(world: &mut World, seq: u64, payload: &str) -> Option<Option<Reason>> {
    let leader = leader::<Sender>(world);
    let process = world.senders.hosts[leader].process.as_mut().unwrap();
    let answer = submit_plainly(process.endpoint.leader_mut().unwrap(), &process.store, GUEST, seq, &[payload])?;
    Some(answer.and_then(|answer| answer.refusal).map(|refusal| refusal.reason))
}

#[test]
fn a_new_leader_compares_what_it_has_pruned_as_a_follower_and_what_it_has_inherited() {
    for seats in [3, 5] {
        let world = &mut running([seats, 1]);
        world.senders.hosts.iter_mut().for_each(|host| (host.process, host.keeps_nothing) = (None, true));
        recover(world);
        assert_eq!(machine::<Sender>(world).handle_submit(GUEST, 1, &["a", "b", "c"]), None);
        work(world);
        let end = world.checker.output();
        let is_pruned = |world: &World| world.senders.hosts.iter().all(|it| it.report().unwrap().pruned_through >= end);
        world.load = 0.5;
        world.run_until("the pruning", |world| is_pruned(world)).unwrap();
        world.load = 0.0;
        settle(world);
        world.forward.weather.is_blocked = true;
        assert_eq!(machine::<Sender>(world).handle_submit(GUEST, 4, &["d", "e", "f"]), None);
        world.run_until("their acceptance", |world| guests_counts(world).accepted_through == 6).unwrap();
        let old = leader::<Sender>(world);
        world.senders.with_member(world.now, old, |member| member.hand_over(None));
        world.run_until("a successor", |world| world.senders.leader().is_some_and(|new| new != old)).unwrap();
        world.run_until("its counts", |world| guests_counts(world).accepted_through == 6).unwrap();
        assert_eq!([repeat(world, 2, "x"), repeat(world, 2, "b")], [Some(Some(Reason::Conflict)), Some(None)]);
        assert_eq!([repeat(world, 5, "x"), repeat(world, 5, "e")], [Some(Some(Reason::CatchingUp)), Some(None)]);
    }
}

/// The leader dies when only the first of a request's three batches is committed. Gives how much of it is output.
fn tear_a_request<E: Side>() -> usize {
    let mut world = running([3, 3]);
    // The next sender inherits an unsaved message too.
    accept_unsaved(&mut world);
    world.forward.weather.is_blocked = E::END == NodeId::SENDER;
    world.run_for(3 * SECOND).unwrap();
    let (start, leader) = (world.senders.report().unwrap().synced_through, leader::<E>(&mut world));
    E::of(&mut world).network.filter(move |_, _, message| match message.body {
        Body::Append { after, .. } if after.position > start && !message.blobs.is_empty() => Fate::Drop,
        _ => Fate::Pass,
    });
    assert_eq!(machine::<Sender>(&mut world).handle_submit(GUEST, 2, &[[7; PAYLOAD_BYTES_MAX].as_slice(); 40]), None);
    let committed = |world: &mut World| E::of(world).member(leader).unwrap().report().committed.position;
    world.run_until("its front", |world| committed(world) > start).unwrap();
    assert!(committed(&mut world) < start + 40);
    world.run_for(MOMENT).unwrap();
    assert!(guests_output(&world) <= 1);
    E::of(&mut world).hosts[leader].kill();
    E::of(&mut world).network.heal();
    world.forward.forget();
    // Statuses overtake the batches, and producers send at once.
    (world.forward.weather.is_blocked, world.forward.bytes_per_s, world.load) = (false, Some(200), 1.0);
    world.run_for(SECOND).unwrap();
    world.forward.flush();
    world.forward.bytes_per_s = None;
    recover(&mut world);
    guests_output(&world) - 1
}

#[test]
fn the_front_of_a_request_is_dropped_by_the_next_sender() {
    assert_eq!(tear_a_request::<Sender>(), 0);
}

#[test]
fn the_next_receiver_gets_a_torn_request_anew() {
    assert_eq!(tear_a_request::<Receiver>(), 40);
}

#[test]
fn a_confirmation_a_refusal_and_its_reset_each_outlast_the_leader_and_its_disk() {
    let mut world = running([1, 3]);
    let lose_leader = |world: &mut World| {
        let old = fail_over::<Receiver>(world);
        world.receivers.hosts[old].disk = Default::default();
        world.back.forget();
        world.back.weather.is_blocked = false;
        world.start_all();
        settle(world);
    };
    let (confirmed, verdict) =
        (world.checker.output(), |world: &mut World| machine::<Receiver>(world).check_reader(READER, 0));
    world.followers.clear();
    machine::<Receiver>(&mut world).handle_confirm(READER, confirmed).unwrap();
    world.run_for(MOMENT).unwrap();
    // The sender would bring the refusal back.
    world.back.weather.is_blocked = true;
    assert_eq!(machine::<Receiver>(&mut world).refuse_reader(READER, 1), Err(ConfirmError::Unsynced));
    world.run_until("the refusal", |world| matches!(verdict(world), Err(ConfirmError::Refused(_)))).unwrap();
    lose_leader(&mut world);
    assert!(matches!(verdict(&mut world), Err(ConfirmError::Refused(_))));
    assert_eq!(world.receivers.report().unwrap().confirmed_through, Some(confirmed));

    world.run_until("the reset", |world| machine::<Receiver>(world).reset_reader(READER).is_ok()).unwrap();
    lose_leader(&mut world);
    assert_eq!(verdict(&mut world), Ok(()));
}
