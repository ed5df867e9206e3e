//! A leader that has a successor, does not know, and is joined to the far end by a corrupt relay. This is mend 7.

use scree_base::NodeId;
use scree_log::SimDisk;
use scree_stream::Reason;

use crate::*;

/// The leader sleeps while another carries more messages. Gives its seat.
fn depose<E: Side>(world: &mut World) -> usize {
    let (old, never) = (leader::<E>(world), world.now + 1000 * SECOND);
    E::of(world).hosts[old].paused_until = never;
    E::of(world).isolate(&[old]);
    world.run_until("a successor", |world| leader::<E>(world) != old).unwrap();
    work(world);
    old
}

/// It has heard nothing meanwhile.
fn wake<E: Side>(world: &mut World, seat: usize) {
    let now = world.now;
    let host = &mut E::of(world).hosts[seat];
    host.paused_until = now;
    host.process.as_mut().unwrap().inbox.clear();
}

#[test]
fn it_gets_no_session_with_an_emptied_receiver() {
    let mut world = running([3, 1]);
    let old = depose::<Sender>(&mut world);
    (0..3).filter(|&seat| seat != old).for_each(|seat| world.senders.hosts[seat].kill());
    let receiver = &mut world.receivers.hosts[0];
    receiver.kill();
    receiver.disk = SimDisk::default();
    world.receivers.start(0, &world.keys, &world.settings, &mut world.dice).unwrap();
    wake::<Sender>(&mut world, old);
    world.run_for(MOMENT).unwrap();
    assert_eq!(world.senders.leader(), Some(old));
    assert_eq!(world.receivers.report().unwrap().sessions, 0);
    recover(&mut world);
}

#[test]
fn it_is_not_confirmed_for_a_new_call() {
    let mut world = running([3, 3]);
    let old = depose::<Sender>(&mut world);
    let seats = [old, leader::<Sender>(&mut world)];
    wake::<Sender>(&mut world, old);
    let reads = seats.map(|seat| (seat, world.senders.hosts[seat].process.as_mut().unwrap().endpoint.ask_group()));
    world.run_for(MOMENT).unwrap();
    assert_eq!(world.senders.leaders().count(), 2);
    let is_confirmed =
        |(seat, read): (usize, _)| world.senders.hosts[seat].process.as_ref().unwrap().endpoint.is_confirmed(read);
    assert_eq!(reads.map(is_confirmed), [false, true]);
}

#[test]
fn it_gives_a_new_sender_no_receipt() {
    let mut world = running([3, 3]);
    let old = leader::<Receiver>(&mut world);
    world.forward.weather.is_blocked = true;
    fail_over::<Sender>(&mut world);
    (0..3).for_each(|seat| world.receivers.isolate(&[seat]));
    world.forward.weather.is_blocked = false;
    world.run_for(MOMENT).unwrap();
    assert_eq!(world.receivers.leader(), Some(old));
    assert!(machine::<Sender>(&mut world).is_catching_up());
    recover(&mut world);
}

fn names_an_end<E: Side>(is_isolated: bool) -> bool {
    let mut world = running([3, 3]);
    let (old, receiver) = (leader::<E>(&mut world), leader::<Receiver>(&mut world));
    // No successor is heard, so the far end stays with this leader.
    (0..3).filter(|_| is_isolated).for_each(|seat| E::of(&mut world).isolate(&[seat]));
    let question = world.receivers.machine(receiver).unwrap().ask();
    world.run_for(MOMENT).unwrap();
    assert_eq!(E::of(&mut world).leader(), Some(old));
    world.receivers.machine(receiver).unwrap().horizon().since(question, 1).caught_up
}

#[test]
fn a_reader_is_told_the_end_only_if_both_leaders_have_a_majority() {
    assert!(names_an_end::<Sender>(false));
    assert!(!names_an_end::<Sender>(true));
    assert!(!names_an_end::<Receiver>(true));
}

#[test]
fn it_tells_no_client_that_its_successor_has_fenced_it() {
    let mut world = running([3, 1]);
    let old = depose::<Sender>(&mut world);
    world.receivers.hosts[0].kill();
    world.start_all();
    work(&mut world);
    world.senders.hosts[old].paused_until = world.now;
    world.run_for(MOMENT).unwrap();
    assert_eq!(world.senders.member(old).unwrap().leader(), Some(old));
    assert!(world.senders.machine(old).is_none());
    assert_eq!(world.senders.hosts[old].report().unwrap().stop, None);
    recover(&mut world);
}

/// All of a site's machines get successors, and run on with no news of that.
fn retired_machines_are_refused<E: Side, Far: Side>(seats: [usize; 2]) {
    let mut world = running(seats);
    world.keys.seat_anew(E::END, 0..3);
    let keys = world.keys.clone();
    (0..3).for_each(|seat| E::of(&mut world).replace(&keys, seat));
    (3..6).for_each(|host| E::of(&mut world).hosts[host].kill());
    world.reload();
    if E::END == NodeId::SENDER {
        waive_bookmarks(&mut world);
    }
    recover(&mut world);

    (0..3).for_each(|seat| E::of(&mut world).hosts[seat].kill());
    Far::of(&mut world).hosts.iter_mut().for_each(|host| host.kill());
    let (settings, mut dice) = (world.settings.clone(), world.dice.clone());
    (3..6).for_each(|host| E::of(&mut world).start(host, &keys, &settings, &mut dice).unwrap());
    (0..Far::of(&mut world).seats)
        .for_each(|seat| Far::of(&mut world).start(seat, &keys, &settings, &mut dice).unwrap());
    world.run_for(5 * SECOND).unwrap();
    assert!(E::of(&mut world).leader() >= Some(3));
    let far = Far::of(&mut world).report().unwrap();
    assert!(far.has_refused_far_end && far.is_far_roster_old && far.sessions == 0, "{far:?}");
    recover(&mut world);
}

#[test]
fn the_far_end_remembers_the_roster_through_a_restart_and_refuses_an_earlier_one() {
    for far_seats in [1, 3] {
        retired_machines_are_refused::<Sender, Receiver>([3, far_seats]);
        retired_machines_are_refused::<Receiver, Sender>([far_seats, 3]);
    }
}

/// The group turns a plain call away until an operator says that its old machines are gone.
pub fn waive_bookmarks(world: &mut World) {
    world.start_all();
    world.run_until("a refusal", |world| world.senders.report().is_some_and(|it| it.refuses_plain_clients)).unwrap();
    world.run_for(SECOND).unwrap();
    assert_eq!(guests_counts(world).refusal.unwrap().reason, Reason::NeedsBookmark);
    let (now, leader) = (world.now, leader::<Sender>(world));
    assert!(world.senders.hosts[leader].running(now).unwrap().endpoint.allow_plain_clients());
}

/// Those could give out old counts, and a message that is numbered from one would be skipped and called saved.
#[test]
fn the_successors_of_a_majority_demand_bookmarks() {
    for (seats, replaced) in [([3, 1], 0..3), ([3, 3], 0..2), ([3, 3], 1..3), ([5, 3], 2..5)] {
        let mut world = running(seats);
        world.keys.seat_anew(NodeId::SENDER, replaced.clone());
        replaced.for_each(|seat| world.senders.replace(&world.keys, seat));
        world.senders.hosts[seats[0]..].iter_mut().for_each(|host| host.kill());
        world.reload();
        waive_bookmarks(&mut world);
        recover(&mut world);
        assert_takes_plain_calls_after_a_blackout(&mut world);
    }
}

#[test]
fn the_successor_of_one_member_demands_none() {
    let mut world = running([3, 3]);
    world.keys.seat_anew(NodeId::SENDER, [1]);
    world.senders.replace(&world.keys, 1);
    world.reload();
    recover(&mut world);
    assert_takes_plain_calls_after_a_blackout(&mut world);
}

fn assert_takes_plain_calls_after_a_blackout(world: &mut World) {
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    recover(world);
    assert_eq!(guests_counts(world).refusal, None);
}

#[test]
fn a_member_that_is_restored_with_its_config_makes_no_majority_with_retired_machines() {
    let world = &mut running([3, 1]);
    let (old_keys, old_disk) = (world.keys.of_seat(0), world.senders.hosts[0].disk.snapshot());
    for seat in 1..3 {
        world.keys.seat_anew(NodeId::SENDER, [seat]);
        world.senders.replace(&world.keys, seat);
        world.senders.hosts[3..].iter_mut().for_each(|host| host.kill());
        world.reload();
        recover(world);
    }
    let (own_keys, own_disk) = (world.keys.of_seat(0), world.senders.hosts[0].disk.snapshot());
    for (host, seat) in [(0, 0), (3, 1), (4, 2)] {
        world.senders.hosts[host].replace_disk(old_disk.snapshot());
        world.senders.hosts[host].own_keys = Some(old_keys.of_seat(seat));
        if host > 0 {
            world.senders.hosts[host].anchor = Default::default();
        }
        world.senders.start(host, &old_keys, &world.settings, &mut world.dice).unwrap();
    }
    world.senders.isolate(&[0, 3, 4]);
    world.run_for(5 * SECOND).unwrap();
    assert!(world.senders.leaders().all(|leader| [1, 2].contains(&leader.host)));
    world.senders.hosts[0].replace_disk(own_disk);
    world.senders.hosts[0].own_keys = Some(own_keys);
    recover(world);
}
