//! Damage is found while the far end can still mend it.

use super::*;

const PAYLOAD_BYTES: usize = 40_000;

/// The scrubber is resting, and the next commit comes at once.
#[test]
fn files_that_are_deleted_or_emptied_under_a_running_end_are_back_within_seconds() -> Outcome {
    for (end, suffix, is_deleted) in
        [0, 1].into_iter().flat_map(|end| [(end, ".open", true), (end, ".open", false), (end, ".log", true)])
    {
        let world = &mut world()?;
        let disk = [&world.sites[0].host.disk, &world.receiver.disk][end].clone();
        for name in disk.list().unwrap().iter().filter(|name| name.ends_with(suffix)) {
            if is_deleted { disk.remove(name) } else { disk.open(name).unwrap().truncate(0) }.unwrap();
        }
        offer(world, 5)?;
        drain(world)?;
        [restart_receiver_on, restart_sender_on][end](world, SimDisk::default());
        if end == 1 {
            world.start_receiver().unwrap();
        }
        read_again(world, false)?;
    }
    Ok(())
}

/// The other disk goes as soon as both ends say that it may.
#[test]
fn a_folder_that_is_emptied_under_a_running_end_is_whole_once_it_is_called_so() -> Outcome {
    for end in 0..2 {
        let world = &mut world()?;
        let disk = [&world.sites[0].host.disk, &world.receiver.disk][end].clone();
        disk.list().unwrap().iter().for_each(|name| disk.remove(name).unwrap());
        world.run_until("a warning", |world| !world.is_healthy())?;
        world.run_until("two copies", |world| world.is_healthy())?;
        [restart_receiver_on, restart_sender_on][end](world, SimDisk::default());
        if end == 0 { world.start_sender(0) } else { world.start_receiver() }.unwrap();
        drain(world)?;
        read_again(world, false)?;
    }
    Ok(())
}

fn put_back(backup: &SimDisk, disk: &SimDisk) {
    backup.list().unwrap().iter().for_each(|name| scree_trial::copy_file(backup, disk, name).unwrap());
}

#[test]
fn a_folder_that_goes_back_under_a_running_end_is_whole_once_it_is_called_so() -> Outcome {
    for end in 0..2 {
        let world = &mut world()?;
        let disk = [&world.sites[0].host.disk, &world.receiver.disk][end].clone();
        let backup = disk.snapshot();
        let lose_other_disk =
            |world: &mut World| [restart_receiver_on, restart_sender_on][end](world, SimDisk::default());
        lose_other_disk(world);
        offer(world, 200)?;
        drain(world)?;
        put_back(&backup, &disk);
        drain(world)?;
        lose_other_disk(world);
        if end == 0 { world.start_sender(0) } else { world.start_receiver() }.unwrap();
        drain(world)?;
        read_again(world, false)?;
    }
    Ok(())
}

#[test]
fn so_is_one_that_gets_a_longer_backup_of_another_history() -> Outcome {
    let (world, other) = (&mut world()?, &mut World::new(2, settings(), 3));
    offer(other, 400).and_then(|()| drain(other))?;
    let own = content(&world.receiver.disk, "checkpoint.0");
    hold_checkpoint_back(&other.receiver.disk, &world.receiver.disk);
    drain(world)?;
    assert_eq!(content(&world.receiver.disk, "checkpoint.0"), own);
    Ok(())
}

/// An end that waits or has stopped knows no better than the operator.
#[test]
fn a_later_folder_that_is_copied_under_a_stopped_end_is_left_as_it_is() -> Outcome {
    let world = &mut world()?;
    let old = world.sites[0].host.disk.snapshot();
    restart_receiver_on(world, SimDisk::default());
    offer(world, 200)?;
    drain(world)?;
    let current = world.sites[0].host.disk.snapshot();
    restart_receiver_on(world, SimDisk::default());
    restart_sender_on(world, old.clone());
    await_stop(world)?;
    put_back(&current, &old);
    world.run_for(A_WHILE)?;
    assert_eq!(content(&old, "checkpoint.0"), content(&current, "checkpoint.0"));
    Ok(())
}

#[test]
fn nor_is_one_that_is_copied_under_an_end_that_was_displaced_unawares() -> Outcome {
    let world = &mut world()?;
    let (disk, mut standby) = (world.receiver.disk.clone(), self::world()?);
    restart_receiver_on(&mut standby, disk.snapshot());
    offer(&mut standby, 200)?;
    drain(&mut standby)?;
    for name in ["checkpoint.0", "checkpoint.1", "generation.0", "generation.1"] {
        scree_trial::copy_file(&standby.receiver.disk, &disk, name).unwrap();
        world.run_for(A_WHILE)?;
        assert_eq!(content(&disk, name), content(&standby.receiver.disk, name));
        assert!(receiver(world).report().only_one_copy);
    }
    put_back(&standby.receiver.disk, &disk);
    world.run_for(A_WHILE)?;
    assert_eq!(content(&disk, "checkpoint.0"), content(&standby.receiver.disk, "checkpoint.0"));
    Ok(())
}

/// All is backfilled, or turns out to be intact. A disk that is sized for one log has no room for two.
#[test]
fn read_errors_everywhere_do_not_double_the_log() -> Outcome {
    for errors_s in [1, 60] {
        let world = &mut world()?;
        offer(world, 2000)?;
        drain(world)?;
        let (disk, bytes) = (world.receiver.disk.clone(), receiver(world).report().log_bytes);
        spoil_segments(&disk);
        world.run_until("damage", |world| !receiver(world).report().missing.is_empty())?;
        world.run_for(Duration::from_secs(errors_s))?;
        disk.heal_sectors();
        drain(world)?;
        let after = receiver(world).report().log_bytes;
        assert!(after < bytes + 4 * settings().segment_bytes, "the log has grown from {bytes} to {after}");
        read_again(world, false)?;
    }
    Ok(())
}

/// Its writes work, and a reader tries each new copy at once.
#[test]
fn a_disk_whose_reads_fail_is_not_backfilled_again_and_again() -> Outcome {
    let world = &mut world()?;
    let (disk, end) = (world.receiver.disk.clone(), world.now + Duration::from_secs(20));
    world.run_until("the time to pass", |world| {
        for name in disk.list().unwrap().iter().filter(|name| name.ends_with(".log") || name.ends_with(".open")) {
            disk.spoil_sector(name, 0);
            disk.evict(name);
        }
        read(world, 1, true).ok();
        world.now >= end
    })?;
    let Report { refilled_bytes, log_bytes, .. } = receiver(world).report();
    assert!(
        refilled_bytes < sender_report(world).log_bytes,
        "{refilled_bytes} were backfilled, and it has {log_bytes}"
    );
    disk.heal_sectors();
    drain(world)?;
    read_again(world, false)
}

/// The files are away until they have been backfilled. The sender keeps less than the receiver.
#[test]
fn mended_damage_neither_holds_pruning_up_nor_escapes_it() -> Outcome {
    let world = &mut world()?;
    let (disk, first) = (world.sites[0].host.disk.clone(), sender_report(world).saved_through);
    world.settings.keep_bytes = Some(2 * sender_report(world).log_bytes);
    world.start_sender(0).unwrap();
    let names: Vec<String> = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")).collect();
    names.iter().for_each(|name| disk.rename(name, &format!("{name}~")).unwrap());
    drain(world)?;
    names.iter().for_each(|name| disk.rename(&format!("{name}~"), name).unwrap());
    offer(world, 2000)?;
    world.run_for(A_WHILE)?;
    assert!(sender_report(world).pruned_through > first + 1000, "pruning waits");
    assert!(!disk.list().unwrap().iter().any(|name| names.contains(name)), "they are never pruned");
    Ok(())
}

/// Every sector of the sealed ones, which it names.
pub fn spoil_segments(disk: &SimDisk) -> Vec<String> {
    let names: Vec<String> = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")).collect();
    for name in &names {
        (0..disk.open(name).unwrap().size().unwrap()).step_by(100).for_each(|offset| disk.spoil_sector(name, offset));
        disk.evict(name);
    }
    names
}

/// The log holds 8 s of the stream. A scrubber that stays at its floor sees the damage only as that is pruned.
#[test]
fn rot_is_mended_under_load_long_before_it_is_pruned() -> Outcome {
    let settings =
        Settings { segment_bytes: 1 << 20, keep_bytes: Some(64 << 20), parity: false, ..Settings::default() };
    let world = &mut World::new(1, settings, 0);
    world.followers.clear();
    world.twins.guests = vec!["last"];
    world.run_until("service", |world| world.is_healthy())?;
    let disk = world.sites[0].host.disk.clone();
    disk.flip_bit("term.0", 100);
    let (end, mut seq, mut rotten, mut lead) = (world.now + Duration::from_secs(60), 0, Vec::new(), 0);
    while world.now < end {
        seq += 1;
        assert_eq!(sender(world).handle_submit("last", seq, &[vec![7; PAYLOAD_BYTES]]), None);
        world.step()?;
        if seq > 2000 && seq % 200 == 0 {
            rotten.extend(disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".log")));
            disk.flip_bit(rotten.last().unwrap(), 8 * 100);
        }
        let Report { missing, pruned_through, .. } = sender_report(world);
        lead = lead.max(missing.iter().next_back().map_or(0, |hole| hole.first.saturating_sub(pruned_through)));
    }
    assert_eq!(content(&disk, "term.0"), content(&disk, "term.1"));
    assert!(lead > 400, "damage was found at most {lead} messages ahead of the low watermark");
    Ok(())
}

/// One start reads the oldest 256 MiB and some 20 MB more.
#[test]
fn rot_at_the_end_of_a_long_log_is_found_although_the_end_keeps_restarting() -> Outcome {
    let world = &mut World::new(1, Settings { segment_bytes: 4 << 20, ..without_parity() }, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["last"]);
    world.run_until("service", |world| world.is_healthy())?;
    for first_seq in (1..8900).step_by(100) {
        assert_eq!(sender(world).handle_submit("last", first_seq, &vec![[7; PAYLOAD_BYTES]; 100]), None);
        world.run_until("the save", |world| sender_report(world).saved_through == first_seq + 99)?;
    }
    world.run_for(A_WHILE)?;
    world.sites[0].host.kill();
    let disk = world.receiver.disk.clone();
    disk.flip_bit(
        &disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")).nth_back(1).unwrap(),
        8 * 100,
    );
    let mut is_found = || {
        world.start_receiver().unwrap();
        world.run_for(Duration::from_secs(7)).unwrap();
        !receiver(world).report().missing.is_empty()
    };
    assert!(!is_found(), "the log is too short for this story");
    assert!((0..8).any(|_| is_found()), "the scan never gets there");
    Ok(())
}
