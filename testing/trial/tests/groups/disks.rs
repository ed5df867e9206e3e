//! Members and whole sites that come back on old or empty disks.

use scree_base::NodeId;
use scree_log::SimDisk;
use scree_stream::{State, Stop};
use scree_trial::clients::Follower;

use crate::successors::lose_site;
use crate::*;

pub fn backups<E: Side>(world: &mut World) -> Vec<SimDisk> {
    E::of(world).hosts.iter().map(|host| host.disk.snapshot()).collect()
}

pub fn restore<E: Side>(world: &mut World, disks: &[SimDisk]) {
    world.lost_sites += 1;
    for (host, disk) in E::of(world).hosts.iter_mut().zip(disks) {
        host.kill();
        host.disk = disk.snapshot();
    }
}

pub fn read_all(world: &mut World) {
    world.followers.splice(1.., [Follower::new(1, false)]);
    world.run_until("a second read", |world| world.followers[1].position() > world.checker.output()).unwrap();
}

#[test]
fn a_laggard_and_an_old_disk_wait_for_the_member_that_has_what_was_accepted() {
    for is_empty in [false, true] {
        let mut world = running([3, 3]);
        let (first, old) = (leader::<Sender>(&mut world), backups::<Sender>(&mut world));
        let [laggard, restored] = [(first + 1) % 3, (first + 2) % 3];
        world.senders.isolate(&[laggard]);
        accept_unsaved(&mut world);
        [first, restored].into_iter().for_each(|seat| world.senders.kill(world.now, seat));
        world.senders.hosts[restored].disk = if is_empty { SimDisk::default() } else { old[restored].clone() };
        world.senders.start(restored, &world.keys, &world.settings, &mut world.dice).unwrap();
        world.senders.network.heal();
        world.forward.weather.is_blocked = false;
        world.run_for(5 * SECOND).unwrap();
        assert_eq!(world.senders.leader(), None);
        recover(&mut world);
        assert_eq!(guests_output(&world), 1);
    }
}

#[test]
fn a_power_cut_of_both_sites_loses_nothing_though_a_disk_of_each_is_lost() {
    let mut world = running([3, 5]);
    accept_unsaved(&mut world);
    let leaders = [leader::<Sender>(&mut world), leader::<Receiver>(&mut world)];
    world.senders.hosts.iter_mut().for_each(|host| host.cut_power(&mut world.dice));
    world.receivers.hosts.iter_mut().for_each(|host| host.cut_power(&mut world.dice));
    (world.senders.hosts[leaders[0]].disk, world.receivers.hosts[leaders[1]].disk) = Default::default();
    recover(&mut world);
    assert_eq!(guests_output(&world), 1);
}

#[test]
fn each_site_in_turn_is_backfilled_from_the_other() {
    for (seats, is_empty) in [[3, 3], [3, 1], [1, 5]].into_iter().flat_map(|seats| [(seats, false), (seats, true)]) {
        let mut world = running(seats);
        let mut old = [backups::<Sender>(&mut world), backups::<Receiver>(&mut world)];
        old.iter_mut().filter(|_| is_empty).for_each(|disks| disks.fill_with(SimDisk::default));
        recover(&mut world);
        restore::<Sender>(&mut world, &old[0]);
        recover(&mut world);
        restore::<Receiver>(&mut world, &old[1]);
        recover(&mut world);
        read_all(&mut world);
    }
}

/// Mend 2.
#[test]
fn a_later_backup_on_one_seat_does_not_undo_what_a_restored_site_has_accepted() {
    for far_seats in [1, 3] {
        let mut world = running([3, far_seats]);
        let early = backups::<Sender>(&mut world);
        for _ in 0..2 {
            world.senders.hosts.iter_mut().for_each(|host| host.kill());
            recover(&mut world);
        }
        let late = backups::<Sender>(&mut world);
        // The far end must have the numbers on its disks.
        world.receivers.hosts.iter_mut().for_each(|host| host.kill());
        recover(&mut world);
        restore::<Sender>(&mut world, &early);
        recover(&mut world);
        accept_unsaved(&mut world);
        world.senders.hosts.iter_mut().for_each(|host| host.kill());
        world.senders.hosts[0].disk = late[0].clone();
        recover(&mut world);
        assert_eq!(guests_output(&world), 1);
    }
}

#[test]
fn a_restored_sender_gives_up_a_batch_that_was_never_committed() {
    let mut world = running([3, 3]);
    let old = leader::<Sender>(&mut world);
    world.senders.isolate(&[old]);
    assert_eq!(machine::<Sender>(&mut world).handle_submit(GUEST, 1, &[b"open"; 200]), None);
    world.run_for(MOMENT).unwrap();
    let dead = world.senders.hosts[old].disk.snapshot();
    world.run_for(SECOND).unwrap();
    recover(&mut world);
    restore::<Sender>(&mut world, &[dead.clone(), dead.clone(), dead]);
    recover(&mut world);
    assert_eq!(guests_output(&world), 0);
}

/// A follower hears what is saved a heartbeat late. So the next sender cannot tell that the backups are old.
#[test]
fn a_restored_receiver_with_full_disks_holds_its_readers() {
    let mut world = running([3, 3]);
    world.followers.clear();
    machine::<Sender>(&mut world).handle_submit(GUEST, 1, &[b"unconfirmed"]);
    world.run_for(SECOND).unwrap();
    let old = backups::<Receiver>(&mut world);
    machine::<Sender>(&mut world).handle_submit(GUEST, 2, &[[7; 60_000]]);
    world.run_until("its acceptance", |world| guests_counts(world).accepted_through == 2).unwrap();
    let first = leader::<Sender>(&mut world);
    world.senders.isolate(&[first]);
    world.run_until("it to be saved", |world| guests_counts(world).saved.seq == 2).unwrap();
    restore::<Receiver>(&mut world, &old);
    fail_over::<Sender>(&mut world);
    world.senders.network.heal();
    world.start_all();
    world.receivers.hosts.iter().for_each(|host| host.disk.set_capacity(Some(host.disk.used_bytes() + 30_000)));
    let is_full = |world: &mut World| world.receivers.report().is_some_and(|it| it.state == State::StorageFailed);
    world.run_until("the disks to be full", is_full).unwrap();
    world.run_for(SECOND).unwrap();
    assert!(!machine::<Receiver>(&mut world).horizon().is_serving);
}

#[test]
fn a_cold_leader_asks_again_if_the_roster_changes_while_its_recovery_epoch_is_on_the_way() {
    let mut world = running([3, 3]);
    let sessions = world.receivers.report().unwrap().sessions;
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    world.start_all();
    world.run_until("the grant", |world| world.receivers.report().unwrap().sessions > sessions).unwrap();
    // Only the serial of this end's roster changes.
    let follower = (leader::<Receiver>(&mut world) + 1) % 3;
    let mut keys = world.keys.clone();
    keys.seat_anew(NodeId::RECEIVER, [follower]);
    world.senders.reload(world.now, &keys);
    recover(&mut world);
}

/// It would stay in the group's log and its backups, and cover whatever is lost later.
#[test]
fn a_group_that_has_not_stopped_takes_no_overrule() {
    let mut world = running([3, 3]);
    assert!(world.senders.hosts.iter_mut().all(|host| host.process.as_mut().unwrap().endpoint.overrule(None).is_err()));
    assert!(
        world.receivers.hosts.iter_mut().all(|host| host.process.as_mut().unwrap().endpoint.overrule(None).is_err())
    );
}

#[test]
fn a_lost_site_beside_a_lone_end_that_has_restarted_waits_for_an_overrule() {
    let mut world = running([3, 1]);
    lose_site::<Sender>(&mut world);
    world.receivers.hosts[0].kill();
    world.start_all();
    world.run_for(5 * SECOND).unwrap();
    assert_eq!(world.senders.report().unwrap().stop, Some(Stop::Unvouched));
    let leader = leader::<Sender>(&mut world);
    for (seat, host) in world.senders.hosts.iter_mut().enumerate() {
        let named = host.report().unwrap().stop_id;
        assert_eq!(host.process.as_mut().unwrap().endpoint.overrule(named).is_ok(), seat == leader);
    }
    recover(&mut world);
}

/// The receiver's site is restored from a backup with a write that it never committed. The sender's site was lost
/// since, and the position has gone to another message. Gives that position.
fn restore_a_dead_write(world: &mut World) -> u64 {
    let (old, position) = (leader::<Receiver>(world), world.checker.output() + 1);
    world.receivers.isolate(&[old]);
    assert_eq!(machine::<Sender>(world).handle_submit(GUEST, 1, &[b"open"; 200]), None);
    world.run_for(MOMENT / 2).unwrap();
    assert_eq!(world.receivers.member(old).unwrap().end().position, position + 199);
    restore::<Sender>(world, &[(); 3].map(|()| SimDisk::default()));
    world.forward.forget();
    world.run_for(SECOND).unwrap();
    let dead = world.receivers.hosts[old].disk.snapshot();
    recover(world);
    restore::<Receiver>(world, &[dead.clone(), dead.clone(), dead]);
    position
}

#[test]
fn a_restored_receiver_gives_up_a_batch_that_was_never_committed() {
    let mut world = running([3, 3]);
    restore_a_dead_write(&mut world);
    recover(&mut world);
    read_all(&mut world);
    assert_eq!(guests_output(&world), 0);
}

#[test]
fn nor_does_it_show_that_batch_before_it_has_met_the_sender() {
    let mut world = running([3, 3]);
    let position = restore_a_dead_write(&mut world);
    world.forward.weather.is_blocked = true;
    world.start_all();
    world.followers.push(Follower::new(position, true));
    world.run_for(5 * SECOND).unwrap();
    assert_eq!(machine::<Receiver>(&mut world).horizon().through, position - 1);
    // The cold leader has neither vouched for it nor compacted it.
    world.receivers.hosts.iter_mut().for_each(|host| host.kill());
    world.start_all();
    world.run_for(5 * SECOND).unwrap();
    assert_eq!(machine::<Receiver>(&mut world).horizon().through, position - 1);
}

#[test]
fn a_site_that_loses_power_a_moment_after_its_last_message_shows_all_with_no_sender() {
    let mut world = running([3, 3]);
    for _ in 0..5 {
        recover(&mut world);
        work(&mut world);
        world.run_for(MOMENT / 2).unwrap();
        world.forward.weather.is_blocked = true;
        world.receivers.hosts.iter_mut().for_each(|host| host.cut_power(&mut world.dice));
        world.start_all();
        world.run_for(2 * SECOND).unwrap();
        assert_eq!(machine::<Receiver>(&mut world).horizon().through, world.checker.output());
    }
}

#[test]
fn so_does_one_that_loses_power_and_a_minority_of_its_disks_under_load() {
    for seats in [3, 5] {
        let mut world = running([3, seats]);
        for turn in 0..6 {
            recover(&mut world);
            let saved = |world: &World| world.senders.report().unwrap().saved_through;
            let goal = saved(&world) + 100;
            world.load = 0.5;
            world.run_until("more to be saved", |world| saved(world) >= goal).unwrap();
            let signed = world.receivers.report().unwrap().saved_through;
            (world.load, world.forward.weather.is_blocked) = (0.0, true);
            world.receivers.hosts.iter_mut().for_each(|host| host.cut_power(&mut world.dice));
            (turn..turn + seats / 2).for_each(|seat| world.receivers.hosts[seat % seats].disk = SimDisk::default());
            world.start_all();
            world.run_for(2 * SECOND).unwrap();
            assert!(machine::<Receiver>(&mut world).horizon().through >= signed);
        }
    }
}

/// Mend 6.
#[test]
fn lone_ends_grow_with_no_loss_and_then_do_without_their_first_machines() {
    let mut world = running([1, 1]);
    let old_folder = world.senders.hosts[0].disk.snapshot();
    accept_unsaved(&mut world);
    world.keys.seat_anew(NodeId::SENDER, 1..3);
    world.keys.seat_anew(NodeId::RECEIVER, 1..5);
    world.senders.grow(&world.keys);
    world.receivers.grow(&world.keys);
    world.senders.hosts[0].kill();
    world.receivers.hosts[0].kill();
    // Only the ring has the message.
    world.senders.hosts[0].disk = old_folder;
    world.reload();
    recover(&mut world);
    assert_eq!(guests_output(&world), 1);
    world.senders.kill(world.now, 0);
    world.receivers.kill(world.now, 0);
    work(&mut world);
    world.forward.weather.is_blocked = true;
    read_all(&mut world);
}

/// Two members wait for the third after a power cut, or all wait for the sender.
#[test]
fn a_receiver_that_can_serve_nobody_ages_nothing() {
    for (seats, is_sender_away) in [([1, 3], false), ([1, 3], true), ([1, 1], true)] {
        let settings = Settings { segment_bytes: 1 << 10, keep_seconds: Some(30), ..Settings::default() };
        let world = &mut World::new(1, seats, settings, 2);
        work(world);
        settle(world);
        world.receivers.hosts.iter_mut().for_each(|host| host.kill());
        world.start_all();
        if is_sender_away {
            world.senders.hosts[0].kill()
        } else {
            world.receivers.hosts[2].kill()
        }
        world.run_for(40 * SECOND).unwrap();
        world.start_all();
        world.run_for(15 * SECOND).unwrap();
        let pruned = |world: &World| world.reports().flatten().map(|report| report.pruned_through).max();
        assert_eq!(pruned(world), Some(0), "{seats:?} {is_sender_away}");
        world.run_for(30 * SECOND).unwrap();
        assert!(pruned(world) > Some(0));
    }
}

#[test]
fn the_time_for_which_followers_are_frozen_is_no_age() {
    let settings = Settings { segment_bytes: 1 << 10, keep_seconds: Some(30), ..Settings::default() };
    let world = &mut World::new(1, [1, 3], settings, 2);
    work(world);
    settle(world);
    for _ in 0..5 {
        let until = world.now + 8 * SECOND;
        world.receivers.hosts.iter_mut().for_each(|host| host.paused_until = until);
        world.run_for(9 * SECOND).unwrap();
    }
    fail_over::<Receiver>(world);
    world.run_for(3 * SECOND).unwrap();
    assert_eq!(world.reports().flatten().map(|report| report.pruned_through).max(), Some(0));
}
