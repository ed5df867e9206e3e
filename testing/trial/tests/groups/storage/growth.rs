//! A lone end becomes a group, and a group a larger one.

use std::sync::Arc;

use rand::Rng;
use scree_base::NodeId;
use scree_log::Span;
use scree_stream::{FORMAT, OpenError, Seated, Stop};
use scree_trial::Host;

use super::*;

/// The machines that there were are down, and the new ones empty.
pub fn grow<E: Side>(world: &mut World, seats: usize) {
    let earlier = E::of(world).seats;
    world.keys.seat_anew(E::END, earlier..seats);
    let keys = world.keys.clone();
    E::of(world).grow(&keys);
    E::of(world).hosts.iter_mut().for_each(|host| host.kill());
    world.reload();
}

/// Starts the first seat on a disk that crashes after so many changes. Says whether that came too late.
fn start_and_crash<E: Side>(world: &mut World, changes: u32, is_anchor: bool) -> bool {
    let (keys, settings, mut dice) =
        (world.keys.clone(), scree_trial::switch::apply(&world.settings), world.dice.clone());
    let host = &mut E::of(world).hosts[0];
    host.disk.create(FORMAT).unwrap();
    let disk = if is_anchor { host.anchor.clone() } else { host.disk.clone() };
    disk.crash_after(Some(changes));
    let disks = [&host.disk, &host.anchor].map(|disk| Arc::new(disk.clone()) as _);
    let is_done = Seated::<E>::start(disks, &keys, settings, dice.random()).is_ok() && !disk.has_crashed();
    assert!(is_done || disk.has_crashed());
    host.cut_power(&mut dice);
    world.dice = dice;
    is_done
}

/// Each start gets a step further than the last, and only the ring has the guest's message.
#[test]
fn growth_outlasts_a_power_cut_at_any_step() {
    for is_anchor in [false, true] {
        let world = &mut running([1, 1]);
        work(world);
        let backup = world.senders.hosts[0].disk.snapshot();
        accept_unsaved(world);
        grow::<Sender>(world, 3);
        grow::<Receiver>(world, 3);
        world.senders.hosts[0].disk = backup;
        assert!((1..).find(|&changes| start_and_crash::<Sender>(world, changes, is_anchor)) > Some(3));
        assert!((1..).find(|&changes| start_and_crash::<Receiver>(world, changes, is_anchor)) > Some(3));
        world.start_all();
        assert_eq!((lacks::<Sender>(world, 0), lacks::<Receiver>(world, 0)), (0, 0));
        recover(world);
        assert_eq!(guests_output(world), 1);
        assert_all_whole(world);
        assert_eq!(files(&world.senders.hosts[0].disk, "checkpoint.0"), [""; 0]);
    }
}

#[test]
fn a_machine_that_was_once_the_lone_end_joins_on_an_empty_folder() {
    fn story<E: Side>() {
        let world = &mut running([1, 1]);
        let left = E::of(world).hosts[0].anchor.snapshot();
        work(world);
        grow::<E>(world, 3);
        E::of(world).hosts[1].anchor = left;
        recover(world);
        E::of(world).hosts[1].kill();
        recover(world);
        assert_all_whole(world);
    }
    story::<Sender>();
    story::<Receiver>();
}

#[test]
fn three_grow_to_five_with_no_loss() {
    let world = &mut running([3, 3]);
    accept_unsaved(world);
    grow::<Sender>(world, 5);
    grow::<Receiver>(world, 5);
    recover(world);
    assert_eq!(guests_output(world), 1);
    assert_all_whole(world);
}

#[test]
fn a_sender_that_would_give_up_its_ring_does_not_grow_and_can_catch_up_alone() {
    let world = &mut running([1, 1]);
    let (old, lone_keys) = (world.senders.hosts[0].disk.snapshot(), world.keys.clone());
    recover(world);
    accept_unsaved(world);
    let mut keys = lone_keys.clone();
    keys.seat_anew(NodeId::SENDER, 1..3);
    let host = &mut world.senders.hosts[0];
    for disk in [SimDisk::default(), old] {
        host.replace_disk(disk);
        assert!(matches!(host.start(&keys, &world.settings, &mut world.dice), Err(OpenError::CannotGrow(_))));
    }
    let mut damaged = Host::<Seated<Sender>> { anchor: host.anchor.snapshot(), ..Host::new(host.disk.snapshot()) };
    ["anchor.0", "anchor.1"].iter().for_each(|name| damaged.anchor.remove(name).unwrap());
    assert!(matches!(damaged.start(&keys, &world.settings, &mut world.dice), Err(OpenError::DamagedAnchor(_))));
    recover(world);
    assert_eq!(guests_output(world), 1);
    grow::<Sender>(world, 3);
    recover(world);
    let mut alone = Host::<Sender>::new(world.senders.hosts[0].disk.snapshot());
    assert!(matches!(alone.start(&lone_keys, &world.settings, &mut world.dice), Err(OpenError::NotLone)));
}

#[test]
fn afterwards_the_first_machine_may_be_emptied_or_get_a_backup_from_when_it_was_alone() {
    let world = &mut running([1, 1]);
    let backup = world.senders.hosts[0].disk.snapshot();
    grow::<Sender>(world, 3);
    for disk in [SimDisk::default(), backup] {
        recover(world);
        restart_on::<Sender>(world, 0, disk);
    }
    recover(world);
    assert_all_whole(world);
}

#[test]
fn a_backup_on_the_new_members_takes_no_accepted_message_from_the_original() {
    let world = &mut running([1, 1]);
    world.forward.weather.is_blocked = true;
    for seq in 1..=5 {
        machine::<Sender>(world).handle_submit(GUEST, seq, &[b"one batch each"]);
        world.run_for(MOMENT).unwrap();
    }
    let backup = world.senders.hosts[0].disk.snapshot();
    recover(world);
    write_much(world, 40);
    world.forward.weather.is_blocked = true;
    let last = guests_counts(world).accepted_through + 1;
    machine::<Sender>(world).handle_submit(GUEST, last, &[b"open breaker 7"]);
    world.run_until("its acceptance", |world| guests_counts(world).accepted_through == last).unwrap();
    world.forward.forget();
    grow::<Sender>(world, 3);
    world.senders.hosts[1..].iter_mut().for_each(|host| host.disk = backup.snapshot());
    recover(world);
    assert_eq!(guests_output(world) as u64, last);
}

#[test]
fn nor_does_it_cut_a_receivers_log_back() {
    (0..6).for_each(grow_receiver_beside_backups);
}

/// If the logs tied, the `turn` would decide who wins.
fn grow_receiver_beside_backups(turn: u32) {
    let world = &mut running([1, 1]);
    world.dice = rand::SeedableRng::seed_from_u64(turn.into());
    let backup = world.receivers.hosts[0].disk.snapshot();
    recover(world);
    grow::<Receiver>(world, 5);
    world.receivers.hosts[1..].iter_mut().for_each(|host| host.disk = backup.snapshot());
    world.forward.weather.is_blocked = true;
    world.start_all();
    world.run_for(3 * SECOND).unwrap();
    assert_eq!(machine::<Receiver>(world).horizon().through, world.checker.output());
}

#[test]
fn a_members_folder_beside_the_anchor_of_a_lone_sender_costs_nothing_that_only_the_anchor_has() {
    let world = &mut running([1, 1]);
    let backup = world.senders.hosts[0].disk.snapshot();
    accept_unsaved(world);
    grow::<Sender>(world, 3);
    world.senders.hosts[0].disk = running([3, 1]).senders.hosts[0].disk.snapshot();
    let refusal = world.senders.start(0, &world.keys, &world.settings, &mut world.dice).err();
    restart_on::<Sender>(world, 0, backup);
    recover(world);
    assert_eq!(guests_output(world), 1);
    assert!(refusal.unwrap().to_string().contains("single sender"));
}

/// The first machine makes its folder a member's, and gets this one before the others have started.
fn grow_and_go_back<E: Side>(world: &mut World, disk: SimDisk) {
    grow::<E>(world, 3);
    let own = E::of(world).hosts[0].disk.clone();
    restart_on::<E>(world, 0, own);
    world.run_for(SECOND).unwrap();
    restart_on::<E>(world, 0, disk);
    world.lost_sites += 1;
}

#[test]
fn the_anchors_notice_backups_before_the_groups_have_met() {
    let world = &mut running([1, 1]);
    let old = (world.senders.hosts[0].disk.snapshot(), world.receivers.hosts[0].disk.snapshot());
    recover(world);
    grow_and_go_back::<Sender>(world, old.0);
    grow_and_go_back::<Receiver>(world, old.1);
    world.start_all();
    world.run_for(5 * SECOND).unwrap();
    assert_eq!(world.senders.report().unwrap().stop, Some(Stop::Outdated));
}

#[test]
fn they_name_what_was_accepted_if_the_folder_is_lost_then() {
    let world = &mut running([1, 1]);
    accept_unsaved(world);
    let position = world.checker.output() + 1;
    grow_and_go_back::<Sender>(world, SimDisk::default());
    recover(world);
    assert_eq!(Vec::from_iter(world.senders.report().unwrap().unsaved_lost.iter()), [Span::new(position, position)]);
}
