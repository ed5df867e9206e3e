//! Disks that are full, damaged or of another stream.

use super::*;

#[test]
fn a_disk_of_another_stream_stops_both_ends() -> Outcome {
    let world = &mut world()?;
    restart_receiver_on(world, World::new(2, settings(), 1).receiver.disk);
    assert_eq!(await_stop(world)?, Stop::OtherStream);
    Ok(())
}

#[test]
fn a_full_disk_is_refused_until_there_is_room() -> Outcome {
    let world = &mut world()?;
    world.posts[0].host.disk.set_capacity(Some(0));
    world.load = 0.5;
    world.run_until("a refusal", |world| world.tally.get("refused: storage failed") > 10)?;
    assert_eq!(sender_report(world).state, State::StorageFailed);
    world.posts[0].host.disk.set_capacity(None);
    offer(world, 50)?;
    drain(world)
}

#[test]
fn damage_to_unsaved_messages_is_reported_at_every_start() -> Outcome {
    let world = &mut world()?;
    world.receiver.kill();
    offer(world, 150)?;
    let (disk, head) = (world.posts[0].host.disk.clone(), sender_report(world).synced_through);
    let damaged = damaged_copy(world, &disk, head);
    world.start_receiver().unwrap();
    world.forward.flush();
    for _ in 0..2 {
        restart_sender_on(world, damaged.clone());
        assert!(matches!(await_stop(world)?, Stop::Damaged { .. }));
    }
    Ok(())
}

#[test]
fn damage_at_both_ends_is_named_to_readers() -> Outcome {
    let world = &mut world()?;
    let disks = [world.posts[0].host.disk.clone(), world.receiver.disk.clone()];
    let [sender_disk, receiver_disk] = disks.map(|disk| damaged_copy(world, &disk, 1));
    restart_sender_on(world, sender_disk);
    restart_receiver_on(world, receiver_disk);
    world.run_for(A_WHILE)?;
    assert!(matches!(read(world, 1, false), Err(ReadError::Lost { span: Span { first: 1, .. } })));
    assert!(world.reports().into_iter().flatten().all(|report| !report.lost.is_empty()));
    Ok(())
}

/// Damages the first record of the segment that has `position`, after sealing it on a copy of the disk.
fn damaged_copy(world: &mut World, disk: &SimDisk, position: u64) -> SimDisk {
    let copy = disk.snapshot();
    drop(scree_log::Log::open(Arc::new(copy.clone()), world.settings.segment_bytes, [0; 32]));
    let is_holder = |name: &&String| name.ends_with(".log") && name[21..41].parse::<u64>().unwrap() >= position;
    copy.flip_bit(copy.list().unwrap().iter().find(is_holder).unwrap(), 8 * 40);
    copy
}
