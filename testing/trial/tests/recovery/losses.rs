//! Saved messages that are gone, and the difference between that and pruning.

use super::damage::damaged_copy;
use super::scrubbing::spoil_segments;
use super::*;

/// The receiver keeps everything, and the sender next to nothing.
pub fn world_with_one_copy() -> Result<World, Violation> {
    let mut world = world_with(without_parity())?;
    world.settings.keep_bytes = Some(0);
    world.start_sender(0).unwrap();
    world.settings.keep_bytes = None;
    world.run_until("pruning", |world| sender_report(world).pruned_through > 100)?;
    drain(&mut world)?;
    Ok(world)
}

fn is_named_as_lost(world: &mut World, position: u64) -> bool {
    matches!(read(world, position, true), Err(ReadError::Lost { span }) if span.contains(position))
        && receiver(world).report().lost.around(position).is_some()
}

fn is_unreadable(world: &mut World, position: u64) -> bool {
    matches!(read(world, position, true), Err(ReadError::Unreadable { span }) if span.contains(position))
        && receiver(world).report().unreadable.around(position).is_some()
}

/// The operator then gives it up, by copying the file with zeros in its place.
#[test]
fn a_dead_sector_holds_up_neither_the_backfill_nor_pruning_and_its_file_is_kept() -> Outcome {
    for is_given_up in [false, true] {
        let world = &mut world_with(without_parity())?;
        let disk = world.sites[0].host.disk.clone();
        let files = || Vec::from_iter(disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")));
        let first = files().remove(0);
        disk.spoil_sector(&first, 40);
        disk.evict(&first);
        world.receiver.replace_disk(SimDisk::default());
        for _ in 0..2 {
            world.settings.keep_bytes = Some(0);
            world.start_sender(0).unwrap();
            world.settings.keep_bytes = None;
            world.start_receiver().unwrap();
            world.run_for(10 * A_WHILE)?;
            assert!(is_unreadable(world, 1) && read(world, 100, false).unwrap() > 0);
            assert_eq!(files(), [first.as_str()]);
        }
        disk.heal_sectors();
        if is_given_up {
            disk.open(&first).unwrap().write_at(0, &[0; 41]).unwrap();
            world.run_until("the loss", |world| is_named_as_lost(world, 1) && world.is_healthy())?;
        } else {
            drain(world).and_then(|()| read_again(world, false))?;
        }
    }
    Ok(())
}

/// The sender's clock is ahead, and has raised the receiver's low watermark.
#[test]
fn what_the_receiver_still_holds_after_its_downtime_is_not_called_pruned() -> Outcome {
    let world = &mut world_with(Settings { keep_seconds: Some(60), ..settings() })?;
    lose_receivers_ages(world)?;
    world.run_for(25 * A_WHILE)?;
    for _ in 0..2 {
        world.start_receiver().unwrap();
        assert_eq!(receiver(world).horizon().first_kept(), 1);
        world.run_until("pruning", |world| sender_report(world).pruned_through > 100).and_then(|()| drain(world))?;
        assert_eq!((receiver(world).horizon().first_kept(), receiver(world).report().pruned_through), (1, 0));
    }
    Ok(())
}

#[test]
fn rot_below_what_the_sender_keeps_is_a_loss_at_both_ends_and_after_a_restart() -> Outcome {
    let world = &mut world_with_one_copy()?;
    let intact = world.receiver.disk.snapshot();
    let damaged = damaged_copy(world, &intact, 1);
    restart_receiver_on(world, damaged);
    world.run_for(A_WHILE)?;
    assert!(is_named_as_lost(world, 1));
    assert_eq!(sender_report(world).lost, receiver(world).report().lost);

    world.sites[0].host.kill();
    world.start_receiver().unwrap();
    assert!(is_named_as_lost(world, 1));
    world.run_for(A_WHILE)?;
    assert!(is_named_as_lost(world, 1));

    // The operator finds the file in a backup.
    world.receiver.kill();
    let first = world.receiver.disk.list().unwrap().into_iter().find(|name| name.ends_with(".log")).unwrap();
    world.receiver.disk.flip_bit(&first, 8 * 40);
    world.start_receiver().and(world.start_sender(0)).unwrap();
    drain(world)?;
    assert!(world.reports().into_iter().flatten().all(|report| report.lost.is_empty()));
    read_again(world, false)
}

#[test]
fn a_lost_disk_is_a_loss_of_all_that_only_it_kept() -> Outcome {
    for keep_bytes in [None, Some(1 << 30)] {
        let world = &mut world_with_one_copy()?;
        world.settings.keep_bytes = keep_bytes;
        restart_receiver_on(world, SimDisk::default());
        world.run_for(A_WHILE)?;
        assert!(is_named_as_lost(world, 1) && is_named_as_lost(world, 100));
        offer(world, 50)?;
        drain(world)?;
    }
    Ok(())
}

/// The backup is beyond the sender's limit, and the receiver has given up on those positions.
#[test]
fn a_senders_backup_is_not_pruned_before_it_has_mended_a_loss() -> Outcome {
    let world = &mut world()?;
    let backup = world.sites[0].host.disk.snapshot();
    world.settings.keep_bytes = Some(0);
    world.start_sender(0).unwrap();
    world.run_until("pruning", |world| sender_report(world).pruned_through > 100)?;
    world.settings.keep_bytes = None;
    restart_receiver_on(world, SimDisk::default());
    world.run_until("the loss", |world| is_named_as_lost(world, 1) && world.is_healthy())?;

    (world.settings.keep_bytes, world.receiver.disk_speed) = (Some(0), 0.02);
    restart_sender_on(world, backup);
    world.run_until("pruning", |world| {
        !world.sites[0].host.disk.list().unwrap().iter().any(|it| it.ends_with(".log"))
    })?;
    assert_eq!(receiver(world).report().lost_messages, 0);
    read_again(world, false)
}

/// The reader overtakes the backfill.
#[test]
fn a_loss_is_no_longer_named_once_the_sender_has_got_it_back() -> Outcome {
    let world = &mut world()?;
    let backup = world.sites[0].host.disk.snapshot();
    world.settings.keep_bytes = Some(0);
    world.start_sender(0).unwrap();
    world.run_until("pruning", |world| sender_report(world).pruned_through > 100)?;
    world.settings.keep_bytes = None;
    restart_receiver_on(world, SimDisk::default());
    world.run_until("the loss", |world| is_named_as_lost(world, 100) && world.is_healthy())?;

    world.receiver.disk_speed = 0.02;
    restart_sender_on(world, backup);
    world.run_until("a want", |world| world.receiver_status().and_then(|it| it.grant?.holdings.want).is_some())?;
    assert_eq!(read(world, 100, false).unwrap(), 0);
    read_again(world, false)
}

/// As when a cable is loose. Only that end has those messages, and the sender would rather prune them.
#[test]
fn read_errors_that_pass_are_no_loss() -> Outcome {
    for (end, are_files_away) in [(0, false), (0, true), (1, false), (1, true)] {
        let world = &mut if end == 0 { world_with(without_parity())? } else { world_with_one_copy()? };
        let disk = [&world.sites[0].host.disk, &world.receiver.disk][end].clone();
        if end == 0 {
            world.receiver.replace_disk(SimDisk::default());
            world.settings.keep_bytes = Some(0);
            world.start_sender(0).unwrap();
            world.settings.keep_bytes = None;
        }
        let names = spoil_segments(&disk);
        names.iter().filter(|_| are_files_away).for_each(|name| disk.rename(name, &format!("{name}~")).unwrap());
        if end == 0 {
            world.start_receiver().unwrap();
        }
        world.run_until("the loss", |world| {
            if are_files_away { is_named_as_lost(world, 1) } else { is_unreadable(world, 1) }
        })?;
        for _ in 0..100 {
            world.run_for(A_WHILE)?;
            assert!(
                are_files_away || world.reports().iter().flatten().all(|it| it.lost.is_empty() && it.only_one_copy)
            );
        }

        disk.heal_sectors();
        names.iter().filter(|_| are_files_away).for_each(|name| disk.rename(&format!("{name}~"), name).unwrap());
        world.run_until("its end", |world| world.reports().iter().flatten().all(|report| report.lost.is_empty()))?;
        drain(world)?;
        read_again(world, false)?;
    }
    Ok(())
}

/// Statuses pass, and say that the receiver wants nothing.
#[test]
fn a_sender_keeps_what_it_has_found_intact_until_the_receiver_has_heard() -> Outcome {
    let world = &mut world_with(without_parity())?;
    world.receiver.replace_disk(SimDisk::default());
    world.settings.keep_bytes = Some(0);
    world.start_sender(0).unwrap();
    world.settings.keep_bytes = None;
    spoil_segments(&world.sites[0].host.disk);
    world.start_receiver().unwrap();
    world.run_until("the errors", |world| is_unreadable(world, 1)).and_then(|()| world.run_for(A_WHILE))?;
    world.forward.bytes_per_s = Some(10);
    offer(world, 10)?;
    world.sites[0].host.disk.heal_sectors();
    world.run_for(10 * A_WHILE)?;
    world.forward.bytes_per_s = None;
    world.run_until("its end", |world| receiver(world).report().missing.is_empty())?;
    read_again(world, false)
}

#[test]
fn an_empty_sender_is_not_backfilled_with_what_it_had_pruned() -> Outcome {
    let world = &mut world_with_one_copy()?;
    let pruned_through = sender_report(world).pruned_through;
    restart_sender_on(world, SimDisk::default());
    drain(world)?;
    let report = sender_report(world);
    assert!(report.pruned_through == pruned_through && report.lost.is_empty());
    Ok(())
}

#[test]
fn a_bad_sector_under_the_page_cache_is_found_and_backfilled_at_either_end() -> Outcome {
    let world = &mut world_with(without_parity())?;
    for (end, disk) in [world.sites[0].host.disk.clone(), world.receiver.disk.clone()].into_iter().enumerate() {
        // The page cache keeps the newest.
        disk.spoil_sector(disk.list().unwrap().iter().rfind(|name| name.ends_with(".log")).unwrap(), 100);
        let report = |world: &World| world.reports().swap_remove(end).unwrap();
        world.run_until("a warning", |world| report(world).only_one_copy)?;
        drain(world)?;
        assert!(report(world).refilled_bytes > 0);
    }
    read_again(world, false)
}

/// The scrubber may take days to come back to it.
#[test]
fn damage_is_still_known_after_a_restart() -> Outcome {
    let world = &mut world_with(without_parity())?;
    offer(world, 20_000)?;
    drain(world)?;
    world.sites[0].host.kill();
    let (disk, position) = (world.receiver.disk.clone(), receiver(world).report().synced_through - 2000);
    let damaged = damaged_copy(world, &disk, position);
    restart_receiver_on(world, damaged);
    world.run_until("the damage to be found", |world| !receiver(world).report().missing.is_empty())?;
    world.run_for(A_WHILE)?;
    let missing = receiver(world).report().missing;
    world.start_receiver().unwrap();
    world.run_for(Duration::from_millis(100))?;
    assert_eq!(receiver(world).report().missing, missing);
    Ok(())
}
