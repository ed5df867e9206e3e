//! Old, empty, foreign and damaged folders beside one that has the last copy.

use std::ops::RangeInclusive;

use scree_base::NodeId;
use scree_log::{Disk, SimDisk, Span};
use scree_stream::{OpenError, Stop, Worker};

use crate::disks::{backups, read_all, restore};
use crate::*;

fn restart<E: Side>(world: &mut World) {
    E::of(world).hosts.iter_mut().for_each(|host| host.kill());
    world.start_all();
    world.run_for(3 * SECOND).unwrap();
}

fn put_back<E: Side>(world: &mut World, seat: usize, disk: &SimDisk) {
    E::of(world).hosts[seat].kill();
    E::of(world).hosts[seat].disk = disk.snapshot();
    world.start_all();
    world.run_for(3 * SECOND).unwrap();
}

fn set_aside<E: Side>(world: &mut World, seat: usize) -> u64 {
    E::of(world).hosts[seat].report().unwrap().set_aside.positions()
}

/// The files that have these bytes, each with the offset.
fn find(disk: &SimDisk, wanted: &[u8]) -> Vec<(String, u64)> {
    let search = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        Some((name, bytes.windows(wanted.len()).position(|it| it == wanted)? as u64))
    };
    disk.list().unwrap().into_iter().filter_map(search).collect()
}

#[test]
fn the_newest_folder_of_one_member_ends_a_stop_whether_or_not_the_others_restart() {
    for restarts in [false, true] {
        let mut world = running([1, 3]);
        let newest = backups::<Receiver>(&mut world);
        restore::<Sender>(&mut world, &[SimDisk::default()]);
        restore::<Receiver>(&mut world, &vec![SimDisk::default(); 3]);
        restart::<Receiver>(&mut world);
        assert_eq!(world.senders.report().unwrap().stop, Some(Stop::BothEmpty));
        world.forward.weather.is_blocked = restarts;
        put_back::<Receiver>(&mut world, 1, &newest[1]);
        if restarts {
            restart::<Receiver>(&mut world);
        }
        recover(&mut world);
        read_all(&mut world);
    }
}

#[test]
fn members_that_start_before_their_volumes_are_mounted_lose_nothing_that_was_accepted() {
    let mut world = running([3, 3]);
    accept_unsaved(&mut world);
    world.run_for(SECOND).unwrap();
    let volumes = backups::<Sender>(&mut world);
    restore::<Sender>(&mut world, &vec![SimDisk::default(); 3]);
    restart::<Sender>(&mut world);
    volumes.iter().enumerate().for_each(|(seat, volume)| put_back::<Sender>(&mut world, seat, volume));
    restart::<Sender>(&mut world);
    recover(&mut world);
    assert_eq!(guests_output(&world), 1);
}

#[test]
fn a_folder_of_another_stream_changes_nothing() {
    let mut other = World::new(2, [3, 3], Settings::default(), 2);
    for _ in 0..3 {
        restart::<Sender>(&mut other);
        settle(&mut other);
    }
    let mut world = running([3, 3]);
    accept_unsaved(&mut world);
    world.run_for(SECOND).unwrap();
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    put_back::<Sender>(&mut world, 2, &other.senders.hosts[2].disk);
    assert_eq!(world.senders.leader(), None);
    put_back::<Sender>(&mut world, 2, &SimDisk::default());
    recover(&mut world);
    assert_eq!(guests_output(&world), 1);
}

#[test]
fn a_folder_of_the_other_end_is_refused() {
    let mut world = running([3, 3]);
    world.senders.hosts[2].kill();
    world.senders.hosts[2].disk = world.receivers.hosts[2].disk.snapshot();
    let refusal = world.senders.start(2, &world.keys, &world.settings, &mut world.dice);
    assert!(matches!(refusal, Err(OpenError::Member(scree_group::OpenError::OtherEnd(NodeId::RECEIVER)))));
}

#[test]
fn an_accepted_message_that_the_stream_went_on_without_is_kept_and_reported_until_its_file_is_removed() {
    let mut world = running([3, 3]);
    let old = backups::<Sender>(&mut world);
    accept_unsaved(&mut world);
    world.run_for(SECOND).unwrap();
    let newest = backups::<Sender>(&mut world);
    restore::<Sender>(&mut world, &old);
    world.forward.forget();
    recover(&mut world);
    put_back::<Sender>(&mut world, 1, &newest[1]);
    restart::<Sender>(&mut world);
    recover(&mut world);
    assert_eq!(set_aside::<Sender>(&mut world, 1), 1);
    let disk = world.senders.hosts[1].disk.clone();
    let (name, _) = find(&disk, b"open breaker 7").into_iter().find(|(name, _)| name.ends_with(".aside")).unwrap();
    disk.remove(&name).unwrap();
    world.run_for(3 * SECOND).unwrap();
    assert_eq!(set_aside::<Sender>(&mut world, 1), 0);
}

#[test]
fn a_site_that_returns_names_what_its_successor_never_saw_whoever_leads() {
    let mut world = running([3, 3]);
    accept_unsaved(&mut world);
    world.run_for(SECOND).unwrap();
    let (position, first_site) = (world.checker.output() + 1, backups::<Sender>(&mut world));
    restore::<Sender>(&mut world, &vec![SimDisk::default(); 3]);
    world.forward.forget();
    recover(&mut world);
    restore::<Sender>(&mut world, &first_site);
    recover(&mut world);
    fail_over::<Sender>(&mut world);
    assert_eq!(world.senders.report().unwrap().unsaved_lost, [Span::new(position, position)].into_iter().collect());
}

#[test]
fn what_a_snapshot_has_cut_comes_back_if_no_other_copy_is_left() {
    let mut world = running([3, 3]);
    accept_unsaved(&mut world);
    world.run_for(SECOND).unwrap();
    let newest = backups::<Sender>(&mut world);
    recover(&mut world);
    let disks = world.senders.hosts.iter().map(|it| &it.disk).chain(world.receivers.hosts.iter().map(|it| &it.disk));
    for disk in disks {
        find(disk, b"open breaker 7").iter().for_each(|(name, offset)| disk.flip_bit(name, offset * 8));
    }
    // No member has the batch in memory afterwards.
    restart::<Sender>(&mut world);
    put_back::<Sender>(&mut world, 1, &newest[1]);
    recover(&mut world);
    read_all(&mut world);
    assert!(world.senders.hosts[1].disk.list().unwrap().iter().all(|name| !name.ends_with(".aside")));
}

/// Six messages are accepted one by one. The site then loses power, and each seat finds one of them damaged.
fn rot(world: &mut World, victims: [u64; 3]) {
    accept(world, 1..=6);
    victims.into_iter().enumerate().for_each(|(seat, seq)| kill_and_damage(world, seat, seq));
}

fn accept(world: &mut World, seqs: RangeInclusive<u64>) {
    world.forward.weather.is_blocked = true;
    for seq in seqs {
        machine::<Sender>(world).handle_submit(GUEST, seq, &[format!("open breaker {seq}").as_bytes()]);
        world.run_for(MOMENT).unwrap();
        assert_eq!(guests_counts(world).accepted_through, seq);
    }
    world.forward.forget();
}

fn kill_and_damage(world: &mut World, seat: usize, seq: u64) {
    let host = &mut world.senders.hosts[seat];
    host.kill();
    let places = find(&host.disk, format!("open breaker {seq}").as_bytes());
    places.iter().for_each(|(name, offset)| host.disk.flip_bit(name, offset * 8));
}

#[test]
fn what_follows_a_batch_that_is_damaged_everywhere_is_kept_and_reported() {
    let mut world = running([3, 3]);
    rot(&mut world, [3; 3]);
    recover(&mut world);
    assert_eq!((guests_output(&world), set_aside::<Sender>(&mut world, 0)), (2, 3));
    assert!(find(&world.senders.hosts[0].disk, b"open breaker 6").iter().any(|(name, _)| name.ends_with(".aside")));
}

#[test]
fn members_that_are_each_damaged_elsewhere_lose_nothing() {
    for victims in [[1, 3, 5], [4, 2, 4], [5, 5, 1], [6, 6, 5]] {
        let mut world = running([3, 3]);
        rot(&mut world, victims);
        recover(&mut world);
        world.run_for(3 * SECOND).unwrap();
        assert_eq!(guests_output(&world), 6, "{victims:?}");
        assert_eq!([0, 1, 2].map(|seat| set_aside::<Sender>(&mut world, seat)), [0; 3], "{victims:?}");
    }
}

#[test]
fn nor_do_they_if_they_restart_again_before_they_have_met() {
    let world = &mut running([3, 3]);
    accept(world, 1..=4);
    // That puts an entry which is no batch among them.
    let first = leader::<Sender>(world);
    world.senders.with_member(world.now, first, |member| member.hand_over(None).unwrap());
    world.run_for(SECOND).unwrap();
    accept(world, 5..=6);
    (0..3).for_each(|seat| kill_and_damage(world, seat, seat as u64 + 1));
    for _ in 0..2 {
        world.start_all();
        world.senders.hosts.iter_mut().for_each(|host| host.cut_power(&mut world.dice));
    }
    recover(world);
    assert_eq!(guests_output(world), 6);
}

#[test]
fn nor_beside_a_laggard_that_has_kept_running() {
    let world = &mut running([3, 3]);
    let laggard = (leader::<Sender>(world) + 1) % 3;
    accept(world, 1..=3);
    world.senders.isolate(&[laggard]);
    accept(world, 4..=6);
    (0..3).filter(|&seat| seat != laggard).for_each(|seat| kill_and_damage(world, seat, 2));
    recover(world);
    assert_eq!(guests_output(world), 6);
}

#[test]
fn nor_beside_a_leader_that_has_died_with_a_batch_that_the_others_replaced() {
    for victims in [[1, 2], [2, 2], [3, 5]] {
        let world = &mut running([3, 3]);
        world.twins.guests.push("twin-unheard");
        let first = leader::<Sender>(world);
        // No snapshot passes the batches that are to rot.
        world.senders.hosts.iter_mut().flat_map(|it| &mut it.process).for_each(|it| it.hung = Some(Worker::Background));
        accept(world, 1..=3);
        world.senders.isolate(&[first]);
        machine::<Sender>(world).handle_submit("twin-unheard", 1, &[b"close breaker 9"]);
        world.run_for(MOMENT).unwrap();
        assert_eq!(fail_over::<Sender>(world), first);
        world.forward.weather.is_blocked = false;
        world.run_until("an intake", |world| !machine::<Sender>(world).is_catching_up()).unwrap();
        accept(world, 4..=6);
        assert!(!find(&world.senders.hosts[first].disk, b"close breaker 9").is_empty());
        [1, 2].into_iter().zip(victims).for_each(|(next, seq)| kill_and_damage(world, (first + next) % 3, seq));
        recover(world);
        assert_eq!(guests_output(world), 6, "{victims:?}");
    }
}

#[test]
fn a_group_that_adopts_the_receivers_checkpoint_keeps_the_last_copy_of_what_is_before_it() {
    let world = &mut running([3, 1]);
    accept(world, 1..=2);
    let old = backups::<Sender>(world);
    recover(world);
    fail_over::<Sender>(world);
    recover(world);
    restore::<Sender>(world, &old);
    let disk = &world.receivers.hosts[0].disk;
    find(disk, b"open breaker 2").iter().for_each(|(name, offset)| disk.flip_bit(name, offset * 8));
    restart::<Receiver>(world);
    recover(world);
    read_all(world);
}

#[test]
fn a_file_whose_end_could_not_be_read_at_the_start_is_not_pruned_for_its_front() {
    let mut world = running([1, 1]);
    accept_unsaved(&mut world);
    recover(&mut world);
    world.run_for(20 * SECOND).unwrap();
    restore::<Receiver>(&mut world, &[SimDisk::default()]);
    for host in &mut world.senders.hosts {
        (host.process, host.keeps_nothing) = (None, true);
        for (name, first) in find(&host.disk, b"open breaker 7") {
            let size = host.disk.open(&name).unwrap().size().unwrap();
            (first..size).for_each(|offset| host.disk.spoil_sector(&name, offset));
            host.disk.evict(&name);
            assert!(name.ends_with(".open"));
        }
    }
    world.start_all();
    world.run_for(20 * SECOND).unwrap();
    assert!(!world.receivers.report().unwrap().unreadable.is_empty());

    world.senders.hosts.iter_mut().for_each(|host| (host.kill(), host.disk.heal_sectors()).1);
    recover(&mut world);
    read_all(&mut world);
}

#[test]
fn an_excused_member_names_what_it_has_set_aside_before_it_calls_its_copy_whole() {
    for delay in 0..5 {
        let world = &mut running([3, 1]);
        let first = leader::<Sender>(world);
        world.senders.isolate(&[first]);
        machine::<Sender>(world).handle_submit(GUEST, 1, &[b"open breaker 7"]);
        // Too short for an election, which would prove that the message was never committed.
        world.run_for(MOMENT / 4).unwrap();
        restart::<Sender>(world);
        for seat in [1, 2].map(|place| (first + place) % 3) {
            world.senders.with_member(world.now, seat, |member| member.excuse(first).unwrap());
        }
        work(world);
        world.run_for(delay * MOMENT).unwrap();
        world.senders.network.heal();
        let missing = |world: &World| world.senders.hosts[first].process.as_ref().unwrap().endpoint.missing_here();
        world.run_until("all to be well", |world| world.is_healthy() && missing(world) == Some(0)).unwrap();
        assert_eq!(set_aside::<Sender>(world, first), 1, "{delay}");
    }
}
