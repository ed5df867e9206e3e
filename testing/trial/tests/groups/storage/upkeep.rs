//! Pruning, scrubbing and dead branches, at followers too.

use scree_stream::State;
use scree_trial::{Host, copy_file};

use super::backfills::hold_up_backfills;
use super::*;

#[test]
fn followers_prune_what_the_leader_has_let_go_and_a_newcomer_does_without_it() {
    let world = &mut running([3, 3]);
    world.settings.keep_bytes = Some(0);
    world.settings.readers.push("idle".to_owned());
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    world.receivers.hosts.iter_mut().for_each(|host| host.kill());
    recover(world);
    write_much(world, 2);
    let confirmed = world.checker.output();
    write_much(world, 1);
    assert_all_whole(world);

    machine::<Receiver>(world).handle_confirm("idle", confirmed).unwrap();
    world.run_for(5 * SECOND).unwrap();
    let emptied = seats::<Receiver>(world)[1];
    restart_on::<Receiver>(world, emptied, SimDisk::default());
    settle(world);
    for Report { pruned_through, log_bytes, .. } in world.reports().flatten() {
        assert!(pruned_through == confirmed && log_bytes < 3 << 19, "{}", world.describe());
    }
    make_leader::<Receiver>(world, emptied);
    assert_eq!(report::<Receiver>(world, emptied).confirmed_through, Some(confirmed));
    assert_eq!(lacks::<Receiver>(world, emptied), confirmed as usize);
}

#[test]
fn a_follower_finds_and_mends_rot_in_every_kind_of_file() {
    let world = &mut running_without_parity([3, 3]);
    write_much(world, 2);
    let follower = seats::<Sender>(world)[1];
    let disk = world.senders.hosts[follower].disk.clone();
    [&files(&disk, ".log")[0], "raft.0", "snapshot.0"].into_iter().for_each(|name| disk.flip_bit(name, 8 * 60));
    world.run_for(35 * SECOND).unwrap();
    assert!(report::<Sender>(world, follower).refilled_bytes > 0);
    ["raft.1", "snapshot.1"].into_iter().for_each(|name| disk.flip_bit(name, 8 * 60));
    restart_on::<Sender>(world, follower, disk.snapshot());
    assert_eq!(lacks::<Sender>(world, follower), 0);
}

#[test]
fn unsaved_batches_that_every_disk_has_lost_are_written_again_from_memory() {
    let world = &mut running([3, 3]);
    accept_unsaved(world);
    world.run_for(SECOND).unwrap();
    for disk in world.senders.hosts.iter().map(|host| &host.disk) {
        files(disk, ".open").iter().for_each(|name| disk.open(name).unwrap().truncate(0).unwrap());
        ["raft.0", "raft.1", "snapshot.0", "snapshot.1"].iter().for_each(|name| disk.remove(name).unwrap());
    }
    world.run_for(2 * SECOND).unwrap();
    world.senders.hosts.iter_mut().for_each(|host| host.cut_power(&mut world.dice));
    recover(world);
    assert_eq!(guests_output(world), 1);
    assert_all_whole(world);
}

/// One process writes both the batch that is cut and those that replace it.
#[test]
fn a_backup_of_a_file_from_before_a_cut_is_hidden_once_the_snapshot_has_passed_it() {
    let world = &mut running([3, 3]);
    let old = leader::<Sender>(world);
    world.senders.isolate(&[old]);
    assert_eq!(machine::<Sender>(world).handle_submit(GUEST, 1, &[b"open"; 20]), None);
    world.run_for(SECOND).unwrap();
    let early = world.senders.hosts[old].disk.snapshot();
    recover(world);
    world.run_for(SECOND).unwrap();
    let mixed = world.senders.hosts[old].disk.snapshot();
    files(&early, ".open").iter().for_each(|name| copy_file(&early, &mixed, name).unwrap());
    let first_dead = world.checker.output() - 30;
    let is_true_copy = |name: &String| name[..20].parse::<u64>().is_ok_and(|first| (51..first_dead).contains(&first));
    restart_on::<Sender>(world, old, mixed.clone());
    files(&mixed, ".log").iter().filter(|name| is_true_copy(name)).for_each(|name| mixed.remove(name).unwrap());
    assert!(lacks::<Sender>(world, old) >= 20);
    recover(world);
    assert_all_whole(world);
}

#[test]
fn the_segments_of_another_stream_count_for_nothing_under_the_leaders_snapshot() {
    let mut other = World::new(2, [3, 3], running([1, 1]).settings, 2);
    work(&mut other);
    settle(&mut other);
    for is_longer in [false, true] {
        let world = &mut running([3, 3]);
        (0..if is_longer { 3 } else { 0 }).for_each(|_| recover(&mut other));
        recover(world);
        let follower = seats::<Receiver>(world)[1];
        hold_up_backfills::<Receiver>(world);
        restart_on::<Receiver>(world, follower, other.receivers.hosts[0].disk.snapshot());
        world.run_until("it to join", |world| world.receivers.is_current(follower)).unwrap();
        assert!(lacks::<Receiver>(world, follower) > 0);
        recover(world);
        restart_on::<Receiver>(world, follower, world.receivers.hosts[follower].disk.snapshot());
        assert_all_whole(world);
    }
}

/// The leader has stored batches that its followers have no room for, and no later entry can pass those.
fn full_group_is_cured_by_a_restart_with_a_limit<E: Side>() {
    let world = &mut running([3, 3]);
    write_much(world, 2);
    let disks = Vec::from_iter(seats::<E>(world)[1..].iter().map(|&seat| E::of(world).hosts[seat].disk.clone()));
    let fill = || disks.iter().for_each(|disk| disk.set_capacity(Some(disk.used_bytes())));
    fill();
    // Without a pause, since a receiver's leader holds batches back once it knows that they are full.
    let have_failed =
        |world: &World| world.reports().flatten().filter(|it| it.state == State::StorageFailed).count() >= 2;
    while !have_failed(world) {
        let next = guests_counts(world).accepted_through + 1;
        assert!(next < 100, "the full disks never fail");
        assert_eq!(machine::<Sender>(world).handle_submit(GUEST, next, &[[7; 12_000]]), None);
        world
            .run_until("it to be saved or to fail", |it| have_failed(it) || guests_counts(it).saved.seq == next)
            .unwrap();
    }
    world.run_for(SECOND).unwrap();
    world.settings.keep_bytes = Some(0);
    E::of(world).hosts.iter_mut().for_each(|host| host.kill());
    // A start gives back the room of a torn write.
    world.start_all();
    fill();
    recover(world);
}

#[test]
fn a_group_whose_disks_are_full_is_cured_by_a_restart_with_a_limit() {
    full_group_is_cured_by_a_restart_with_a_limit::<Sender>();
    full_group_is_cured_by_a_restart_with_a_limit::<Receiver>();
}

/// It cannot store the snapshot from which it would learn that the new writer's history is its own.
#[test]
fn a_full_follower_prunes_what_is_confirmed_although_the_sender_has_a_new_leader() {
    let world = &mut running([3, 3]);
    world.settings.keep_bytes = Some(0);
    (0..3).for_each(|seat| restart_on::<Receiver>(world, seat, world.receivers.hosts[seat].disk.clone()));
    settle(world);
    // The reader's name is taken away, so that nothing is confirmed.
    let readers = std::mem::take(&mut world.settings.readers);
    write_much(world, 4);
    let full = seats::<Receiver>(world)[1];
    let disk = world.receivers.hosts[full].disk.clone();
    disk.set_capacity(Some(disk.used_bytes()));
    write_megabyte(world);
    world.run_until("a full disk", |world| report::<Receiver>(world, full).state == State::StorageFailed).unwrap();
    fail_over::<Sender>(world);
    world.start_all();
    work(world);
    world.run_for(3 * SECOND).unwrap();
    world.settings.readers = readers;
    world.run_until("room", |world| report::<Receiver>(world, full).state != State::StorageFailed).unwrap();
    recover(world);
}

/// Each confirmation is a note with all readers' records, and the notes since the snapshot are in one file.
#[test]
fn six_hundred_readers_confirm_within_the_reserve_of_full_disks() {
    const RESERVE_BYTES: u64 = 1 << 20;
    let world = &mut running([3, 3]);
    let readers: Vec<String> = (0..600).map(|number| format!("gateway-{number:028}")).collect();
    world.settings.readers.extend(readers.clone());
    world.settings.segment_bytes = RESERVE_BYTES;
    world.receivers.hosts.iter_mut().for_each(|host| host.kill());
    recover(world);
    world.receivers.hosts.iter().for_each(|host| host.disk.set_capacity(Some(host.disk.used_bytes())));
    let position = world.checker.output();
    for reader in &readers {
        machine::<Receiver>(world).handle_confirm(reader, position).unwrap();
        world.run_for(SECOND / 200).unwrap();
        let bytes = |host: &Host<_>| host.disk.open("raft.0").unwrap().size().unwrap();
        // It has two copies, and a third while one is replaced.
        assert!(world.receivers.hosts.iter().all(|host| 3 * bytes(host) <= RESERVE_BYTES));
    }
    let is_confirmed = |world: &mut World| world.receivers.report().unwrap().confirmed_through == Some(position);
    world.run_until("all to be confirmed", is_confirmed).unwrap();
}

/// Only what lies before a stored snapshot can be pruned.
#[test]
fn a_follower_whose_disk_fills_between_two_snapshots_prunes_and_catches_up() {
    (0..4).for_each(|quarter| fill_a_follower_after(3 * SECOND + SECOND * quarter / 4));
}

fn fill_a_follower_after(rest: Duration) {
    let world = &mut running([3, 3]);
    world.settings.keep_bytes = Some(0);
    world.receivers.hosts.iter_mut().for_each(|host| host.kill());
    recover(world);
    world.run_for(rest).unwrap();
    let full = seats::<Receiver>(world)[1];
    let disk = world.receivers.hosts[full].disk.clone();
    disk.set_capacity(Some(disk.used_bytes() + (2 << 20)));
    let fills = |_| {
        write_megabyte(world);
        report::<Receiver>(world, full).state == State::StorageFailed
    };
    assert!(Vec::from_iter((0..8).map(fills)).contains(&true));
    recover(world);
}

#[test]
fn a_member_may_restart_beside_one_whose_disk_stays_full() {
    fn story<E: Side>(restarted: usize) {
        let world = &mut running([3, 3]);
        let seats = seats::<E>(world);
        let [disk, full] = [restarted, 2].map(|place| E::of(world).hosts[seats[place]].disk.clone());
        full.set_capacity(Some(full.used_bytes()));
        (0..3).for_each(|_| write_megabyte(world));
        restart_on::<E>(world, seats[restarted], disk);
        work(world);
        full.set_capacity(None);
        recover(world);
        assert_all_whole(world);
    }
    (0..2).for_each(story::<Sender>);
    (0..2).for_each(story::<Receiver>);
}

#[test]
fn five_members_take_the_excuse_of_a_dead_one_if_another_restarts_beside_a_failing_disk() {
    let world = &mut running([5, 1]);
    let first = leader::<Sender>(world);
    let [dead, failing, restarted] = [1, 2, 3].map(|place| (first + place) % 5);
    world.senders.hosts[dead].kill();
    world.senders.hosts[failing].disk.fail_syncs(u32::MAX);
    work(world);
    restart_on::<Sender>(world, restarted, world.senders.hosts[restarted].disk.clone());
    world.run_for(5 * SECOND).unwrap();
    for seat in 0..5 {
        world.senders.with_member(world.now, seat, |member| member.excuse(dead).unwrap());
    }
    work(world);
}

/// It has queued all that it may, so it takes no entry of the new term before it has made room.
#[test]
fn a_follower_whose_disk_has_failed_for_long_catches_up_under_another_leader() {
    let world = &mut running([1, 3]);
    (world.settings.keep_bytes, world.settings.segment_bytes) = (Some(0), 1 << 20);
    world.receivers.hosts.iter_mut().for_each(|host| host.kill());
    recover(world);
    let [_, heir, failing] = seats::<Receiver>(world);
    let disk = world.receivers.hosts[failing].disk.clone();
    disk.set_capacity(Some(disk.used_bytes() + (30 << 20)));
    disk.fail_syncs(u32::MAX);
    (0..80).for_each(|_| write_megabyte(world));
    assert!(world.receivers.member(failing).unwrap().report().memory_bytes < 68 << 20);
    make_leader::<Receiver>(world, heir);
    work(world);
    disk.fail_syncs(0);
    world.run_for(20 * SECOND).unwrap();
    assert!(world.is_healthy(), "{:?}", report::<Receiver>(world, failing).detail);
}

#[test]
fn nobody_is_elected_without_what_only_a_full_member_has() {
    let world = &mut running([3, 3]);
    let [first, laggard, full] = seats::<Sender>(world);
    world.senders.isolate(&[laggard]);
    accept_unsaved(world);
    let disk = world.senders.hosts[full].disk.clone();
    disk.set_capacity(Some(disk.used_bytes()));
    machine::<Sender>(world).handle_submit(GUEST, 2, &[[7; 60_000].as_slice(); 17]);
    world.run_for(MOMENT).unwrap();
    restart_on::<Sender>(world, first, SimDisk::default());
    world.senders.network.heal();
    world.run_for(10 * SECOND).unwrap();
    assert_eq!(world.senders.leader(), None);
    disk.set_capacity(None);
    recover(world);
    assert!(guests_output(world) >= 1);
}

#[test]
fn a_confirmation_is_answered_though_batches_that_find_no_room_follow_it() {
    for delay in (0..40).step_by(2).map(Duration::from_millis) {
        let world = &mut running([3, 3]);
        world.settings.readers.push("slow".to_owned());
        world.receivers.hosts.iter_mut().for_each(|host| host.kill());
        recover(world);
        world.receivers.hosts.iter().for_each(|host| host.disk.set_capacity(Some(host.disk.used_bytes() + 8000)));
        machine::<Sender>(world).handle_submit(GUEST, 1, &[[7; 44_000]]);
        world.run_for(delay).unwrap();
        machine::<Receiver>(world).handle_confirm("slow", 1).unwrap();
        let is_confirmed = |world: &mut World| machine::<Receiver>(world).synced_confirmation("slow") == 1;
        world.run_until("the confirmation", is_confirmed).unwrap();
    }
}

#[test]
fn what_a_full_member_has_only_in_memory_bars_no_election() {
    let world = &mut running([3, 3]);
    let [full, others @ ..] = seats::<Sender>(world);
    let disk = world.senders.hosts[full].disk.clone();
    disk.set_capacity(Some(disk.used_bytes()));
    world.senders.isolate(&[full]);
    machine::<Sender>(world).handle_submit(GUEST, 1, &[[7; 60_000].as_slice(); 17]);
    world.run_for(MOMENT / 4).unwrap();
    others.into_iter().for_each(|seat| world.senders.hosts[seat].kill());
    world.senders.network.heal();
    world.start_all();
    work(world);
    disk.set_capacity(None);
    recover(world);
    assert_all_whole(world);
}
