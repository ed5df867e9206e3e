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
    world.sites[0].host.disk.set_capacity(Some(0));
    world.load = 0.5;
    world.run_until("a refusal", |world| world.tally.get("refused: storage failed") > 10)?;
    assert_eq!(sender_report(world).state, State::StorageFailed);
    world.sites[0].host.disk.set_capacity(None);
    offer(world, 50)?;
    drain(world)
}

/// The disk fills between the two copies of a checkpoint that has grown. Only a running receiver can prune.
#[test]
fn a_receiver_starts_on_a_full_disk() -> Outcome {
    let mut filled_between = 0;
    for room in (0..=120).step_by(10) {
        let world = &mut world_with(without_parity())?;
        world.followers.clear();
        let disk = world.receiver.disk.clone();
        let size = |name| disk.open(name).unwrap().size().unwrap();
        assert_eq!(sender(world).handle_submit("early", 1, &[b"x"]), None);
        disk.remove("reserve").unwrap();
        disk.set_capacity(Some(disk.used_bytes() + room));
        world.run_for(A_WHILE)?;
        if size("checkpoint.0") != size("checkpoint.1") {
            filled_between += 1;
            world.start_receiver().unwrap();
            world.run_until("service", |world| receiver(world).horizon().caught_up)?;
        }
    }
    assert!(filled_between > 0);
    Ok(())
}

#[test]
fn damage_to_unsaved_messages_is_reported_at_every_start() -> Outcome {
    let world = &mut world()?;
    world.receiver.kill();
    offer(world, 150)?;
    let (disk, head) = (world.sites[0].host.disk.clone(), sender_report(world).synced_through);
    let damaged = damaged_copy(world, &disk, head);
    world.start_receiver().unwrap();
    world.forward.flush();
    lose_the_ring(world);
    for _ in 0..2 {
        restart_sender_on(world, damaged.clone());
        assert!(matches!(await_stop(world)?, Stop::Damaged { .. }));
    }
    Ok(())
}

/// Each character is a message past the checkpoints, which has rotted at the sender, the receiver or both.
#[test]
fn rot_at_both_ends_stops_the_stream_only_where_it_took_both_copies() -> Outcome {
    let cases = ["sr-", "rs-", "-rs", "r-s", "rsrs-", "srsr", "rrss", "rb-", "rsb-"].map(|case| (case, 0));
    for (case, senders_lead) in cases.into_iter().chain([("rs-", 1), ("r-s", 2), ("rsrs", 1), ("rb-", 1)]) {
        let world = &mut World::new(1, Settings { segment_bytes: 20_000, ..settings() }, 0);
        world.followers.clear();
        world.twins.guests = vec!["last"];
        world.run_until("health", |world| world.is_healthy())?;
        let (texts, mut early) = ((1..=case.len()).map(|n| format!("message {n}")).collect::<Vec<_>>(), None);
        // The first message is followed by a checkpoint at once, and the next is a second later.
        for (seq, text) in (1..).zip(["first"].into_iter().chain(texts.iter().map(String::as_str))) {
            sender(world).handle_submit("last", seq, &[text]);
            world.run_until("the save", |world| sender_report(world).saved_through == seq)?;
            world.run_for(Duration::from_millis(if seq == 1 { 200 } else { 0 }))?;
            early.get_or_insert_with(|| world.receiver.disk.snapshot());
            world.run_for(Duration::from_millis(if seq > 1 && seq == 1 + senders_lead { 1000 } else { 0 }))?;
        }
        let disks = [world.sites[0].host.disk.clone(), world.receiver.disk.clone()];
        hold_checkpoint_back(early.as_ref().unwrap(), &disks[1]);
        for (disk, end) in disks.iter().zip(['s', 'r']) {
            for (text, _) in texts.iter().zip(case.chars()).filter(|(_, harm)| [end, 'b'].contains(harm)) {
                let (name, offset) = find_text(disk, text.as_bytes());
                disk.flip_bit(&name, 8 * offset);
            }
        }
        world.start_sender(0).and(world.start_receiver()).unwrap();
        if case.contains('b') {
            assert!(matches!(await_stop(world)?, Stop::Lost { .. }), "{case}");
            continue;
        }
        world.run_for(A_WHILE)?;
        assert!(world.is_healthy(), "{case}: {:?}", world.reports());
        let Process { endpoint, store, .. } = world.receiver.process.as_ref().unwrap();
        let messages = store.reader(2, false).read(&endpoint.horizon(), usize::MAX).unwrap();
        assert!(messages.iter().map(|message| &message.payload[..]).eq(texts.iter().map(String::as_bytes)), "{case}");
    }
    Ok(())
}

#[test]
fn damage_at_both_ends_is_named_to_readers() -> Outcome {
    let world = &mut world_with(without_parity())?;
    let disks = [world.sites[0].host.disk.clone(), world.receiver.disk.clone()];
    let [sender_disk, receiver_disk] = disks.map(|disk| damaged_copy(world, &disk, 1));
    restart_sender_on(world, sender_disk);
    restart_receiver_on(world, receiver_disk);
    world.run_for(A_WHILE)?;
    assert!(matches!(read(world, 1, false), Err(ReadError::Lost { span: Span { first: 1, .. } })));
    assert!(world.reports().into_iter().flatten().all(|report| !report.lost.is_empty()));
    Ok(())
}

/// Damages the first record of the segment that has `position`, after sealing it on a copy of the disk.
pub fn damaged_copy(world: &mut World, disk: &SimDisk, position: u64) -> SimDisk {
    let copy = disk.snapshot();
    drop(scree_log::Log::open(Arc::new(copy.clone()), world.settings.segment_bytes, [0; 32]));
    let last_position = |name: &str| name.split('-').nth(1).unwrap().parse::<u64>().unwrap();
    let is_holder = |name: &&String| name.ends_with(".log") && last_position(name) >= position;
    copy.flip_bit(copy.list().unwrap().iter().find(is_holder).unwrap(), 8 * 40);
    copy
}

/// Runs the sender's commits, and nothing else, until it has said that the payload is accepted.
pub fn accept_unsent(world: &mut World, payload: &[u8]) {
    let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
    assert_eq!(endpoint.handle_submit("last", 1, &[payload]), None);
    while endpoint.poll_answer().is_none_or(|(_, answer)| answer.accepted_through == 0) {
        let job = endpoint.poll_job(world.now, Worker::Commit).unwrap();
        endpoint.handle_done(world.now, store.run(job));
    }
}

pub fn find_text(disk: &SimDisk, text: &[u8]) -> (String, u64) {
    let find_in = |name: String| {
        let bytes = content(disk, &name);
        Some((name, bytes.windows(text.len()).position(|window| window == text)? as u64))
    };
    disk.list().unwrap().into_iter().find_map(find_in).unwrap()
}

/// The file is padded to the sector's end, since some file systems read all of a block in order to change any of it.
#[test]
fn a_bad_sector_under_the_anchors_note_fails_no_commit() -> Outcome {
    let world = &mut world()?;
    for anchor in [&world.sites[0].host.anchor, &world.receiver.anchor] {
        let note = anchor.open("reach").unwrap();
        let end = note.size().unwrap().next_multiple_of(note.sector_bytes() as u64);
        note.truncate(end).unwrap();
        anchor.spoil_sector("reach", end - 1);
        anchor.evict("reach");
    }
    offer(world, 20)?;
    drain(world)
}

/// Without it, a backup and an empty disk would give saved positions to other messages.
#[test]
fn the_anchors_note_is_put_back_if_it_is_removed_or_rots() -> Outcome {
    for (is_removed, is_idle) in [(true, false), (true, true), (false, true)] {
        let world = &mut world()?;
        let (backup, anchor) = (world.sites[0].host.disk.snapshot(), world.sites[0].host.anchor.clone());
        offer(world, 20)?;
        drain(world)?;
        if is_removed {
            anchor.list().unwrap().iter().for_each(|name| anchor.remove(name).unwrap())
        } else {
            (1..5).for_each(|page| anchor.flip_bit("reach", 8 * 4096 * page + 100))
        }
        offer(world, u64::from(!is_idle))?;
        world.run_for(Duration::from_secs(if is_removed { 1 } else { 40 }))?;
        restart_receiver_on(world, SimDisk::default());
        restart_sender_on(world, backup);
        world.run_for(A_WHILE)?;
        assert_eq!(sender_report(world).stop, Some(Stop::Outdated), "{is_removed} {is_idle}");
    }
    Ok(())
}

/// Seed 9712144: a bad sector is taken for zeros, so a record that had only zeros there is intact.
#[test]
fn a_receiver_starts_with_a_bad_sector_among_the_zeros_of_an_unvouched_commit() -> Outcome {
    let world = &mut world()?;
    world.followers.clear();
    world.receiver.disk.fail_syncs(u32::MAX);
    assert_eq!(sender(world).handle_submit("early", 1, &[[&b"zeros follow"[..], &[0; 200]].concat()]), None);
    world.run_for(A_WHILE)?;
    let backup = world.receiver.disk.snapshot();
    let find = |name: String| Some((content(&backup, &name).windows(12).position(|it| it == b"zeros follow")?, name));
    let (offset, name) = backup.list().unwrap().into_iter().find_map(find).unwrap();
    backup.spoil_sector(&name, offset as u64 + 100);
    backup.evict(&name);
    restart_receiver_on(world, backup);
    drain(world)?;
    assert_eq!(read(world, world.checker.output() + 1, false).unwrap(), 1);
    Ok(())
}
