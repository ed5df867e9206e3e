//! Rot in a sealed file, at a time when no other disk has those messages.

use super::*;

fn rot_every_sealed_file(disk: &SimDisk) {
    let names = Vec::from_iter(disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")));
    assert!(names.len() > 3);
    names.iter().for_each(|name| disk.flip_bit(name, 8 * 60));
}

/// The scan rests for 30 s between two passes, so both ends count as copies.
#[test]
fn rot_that_no_scan_has_found_loses_nothing_with_the_other_ends_disk() -> Outcome {
    for is_senders in [false, true] {
        let world = &mut world()?;
        rot_every_sealed_file(if is_senders { &world.sites[0].host.disk } else { &world.receiver.disk });
        assert!(world.is_healthy());
        (if is_senders { restart_receiver_on } else { restart_sender_on })(world, SimDisk::default());
        drain(world)?;
        read_again(world, false)?;
        assert!(world.reports().into_iter().flatten().any(|report| report.mended_files > 3));
    }
    Ok(())
}

/// A sealed file of the receiver's is zeroed as a whole, and the sender's disk goes once both ends say that it may.
fn zero_a_file_and_replace_the_other_disk(scans: bool) -> Outcome {
    let world = &mut world_with(without_parity())?;
    let disk = world.receiver.disk.clone();
    let file = disk.open(&disk.list().unwrap().into_iter().find(|name| name.ends_with(".log")).unwrap()).unwrap();
    file.write_at(0, &vec![0; file.size().unwrap() as usize]).and_then(|()| file.sync()).unwrap();
    if scans {
        let scan = |first| world.receiver.process.as_ref().unwrap().store.scan(Span::new(first, u64::MAX)).unwrap();
        let last = std::iter::successors(Some(scan(1)), |step| step.next.map(scan)).last().unwrap();
        assert!(!last.damaged.is_empty());
    }
    world.run_for(Duration::from_secs(1))?;
    world.run_until("two copies", |world| world.is_healthy())?;
    restart_sender_on(world, SimDisk::default());
    world.run_for(A_WHILE)?;
    assert!(world.reports().into_iter().flatten().all(|report| report.lost.is_empty()), "messages are lost");
    read_again(world, false)
}

#[test]
fn damage_beyond_the_parity_loses_nothing_with_the_other_ends_disk_after_a_scan() -> Outcome {
    zero_a_file_and_replace_the_other_disk(true)
}

/// See `journal/bugs/status-ok-for-a-copy-that-is-gone.md`.
#[test]
#[should_panic(expected = "messages are lost")]
fn nor_does_it_without_one() {
    zero_a_file_and_replace_the_other_disk(false).unwrap();
}

#[test]
fn the_files_of_an_earlier_version_get_parity_and_outlast_rot_in_what_the_sender_has_pruned() -> Outcome {
    let world = &mut world_with(without_parity())?;
    let Report { bytes_without_parity, log_bytes, .. } = receiver(world).report();
    assert_eq!(bytes_without_parity, log_bytes);
    world.settings.parity = true;
    world.start_receiver().unwrap();
    world.settings.keep_bytes = Some(0);
    world.start_sender(0).unwrap();
    drain(world)?;
    assert_eq!((receiver(world).report().bytes_without_parity, sender_report(world).log_bytes), (0, 0));
    rot_every_sealed_file(&world.receiver.disk);
    read_again(world, false)
}

#[test]
fn the_last_file_of_a_slow_stream_has_parity_within_an_hour() -> Outcome {
    let world = &mut world_with(Settings { segment_bytes: 1 << 20, ..settings() })?;
    let is_covered = |world: &mut World| world.reports().into_iter().flatten().all(|it| it.bytes_without_parity == 0);
    assert!(!is_covered(world));
    (0..61).try_for_each(|_| world.run_for(Duration::from_secs(60)))?;
    assert!(is_covered(world));
    Ok(())
}

/// The disk was sized for a version without parity.
#[test]
fn parity_never_keeps_the_log_from_reaching_its_limit() -> Outcome {
    let world = &mut world()?;
    let (disk, log_bytes) = (world.receiver.disk.clone(), receiver(world).report().log_bytes);
    disk.set_capacity(Some(disk.used_bytes()));
    world.load = 0.1;
    world.run_until("the log to grow", |world| receiver(world).report().log_bytes > log_bytes + log_bytes / 2)
}

/// After the restart nothing knows of the rot. Each removal is checked.
#[test]
fn a_full_disk_takes_no_parity_from_the_only_copy_of_a_rotten_file() -> Outcome {
    let world = &mut world()?;
    world.guards_copies = true;
    world.replace_sender_disk(0, SimDisk::default());
    let disk = world.receiver.disk.clone();
    rot_every_sealed_file(&disk);
    disk.set_capacity(Some(disk.used_bytes()));
    world.start_receiver().unwrap();
    world.run_for(A_WHILE)?;
    assert!(!receiver(world).report().flawed.is_empty());
    disk.set_capacity(None);
    world.start_sender(0).unwrap();
    drain(world)?;
    read_again(world, false)
}
