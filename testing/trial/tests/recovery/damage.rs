//! Disks that are full, damaged or of another stream.

use rand::SeedableRng;
use scree_trial::Dice;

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
    let world = &mut world()?;
    world.followers.clear();
    let disk = world.receiver.disk.clone();
    let size = |name| disk.open(name).unwrap().size().unwrap();
    assert_eq!(sender(world).handle_submit("early", 1, &[b"x"]), None);
    disk.remove("reserve").unwrap();
    disk.set_capacity(Some(disk.used_bytes() + 60));
    world.run_for(A_WHILE)?;
    assert_ne!(size("checkpoint.0"), size("checkpoint.1"));
    world.start_receiver().unwrap();
    world.run_until("service", |world| receiver(world).horizon().caught_up)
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
    for _ in 0..2 {
        restart_sender_on(world, damaged.clone());
        assert!(matches!(await_stop(world)?, Stop::Damaged { .. }));
    }
    Ok(())
}

/// Seed 205116: the power cut took the entry that vouched for the last commit, so its rot passed for a torn tail.
#[test]
fn damage_to_a_message_accepted_just_before_a_power_cut_is_reported() -> Outcome {
    const LAST_WORDS: &[u8] = b"accepted at the last moment";
    for seed in 0..16 {
        let world = &mut world()?;
        accept_unsent(world, LAST_WORDS);
        world.sites[0].host.cut_power(&mut Dice::seed_from_u64(seed));
        let (name, offset) = find_text(&world.sites[0].host.disk, LAST_WORDS);
        world.sites[0].host.disk.flip_bit(&name, 8 * offset);
        world.start_sender(0).unwrap();
        assert!(matches!(await_stop(world)?, Stop::Damaged { .. }));
    }
    Ok(())
}

/// The sector takes the entry that vouched for the message too, so what is left looks like a torn tail.
#[test]
fn a_bad_sector_at_the_end_of_the_senders_log_is_reported_at_every_start() -> Outcome {
    const LAST_WORDS: &[u8] = b"accepted at the last moment";
    let world = &mut world()?;
    accept_unsent(world, LAST_WORDS);
    let disk = world.sites[0].host.disk.clone();
    let (name, offset) = find_text(&disk, LAST_WORDS);
    (offset..offset + 64).for_each(|offset| disk.spoil_sector(&name, offset));
    world.sites[0].host.cut_power(&mut world.dice);
    for _ in 0..2 {
        world.start_sender(0).unwrap();
        assert!(matches!(await_stop(world)?, Stop::Damaged { .. }));
    }
    Ok(())
}

/// The receiver has the first message of the sector, and not the last.
#[test]
fn a_bad_sector_that_takes_saved_and_unsent_messages_is_reported() -> Outcome {
    const SAVED: &[u8] = b"saved in time";
    const LAST_WORDS: &[u8] = b"accepted at the last moment";
    let world = &mut world()?;
    begin_segment(world)?;
    assert_eq!(sender(world).handle_submit("early", 1, &[SAVED]), None);
    let disk = world.sites[0].host.disk.clone();
    world.followers.clear();
    world.run_for(A_WHILE)?;
    accept_unsent(world, LAST_WORDS);
    let ((name, first), (same_name, last)) = (find_text(&disk, SAVED), find_text(&disk, LAST_WORDS));
    assert_eq!(name, same_name);
    (first..last + 64).for_each(|offset| disk.spoil_sector(&name, offset));
    world.sites[0].host.cut_power(&mut world.dice);
    world.start_sender(0).unwrap();
    world.run_for(A_WHILE)?;
    let report = sender_report(world);
    assert!(report.stop.is_some() || report.detail.is_some() || report.lost_messages > 0, "{report:?}");
    Ok(())
}

/// The trailer lies in the next sector, and tells how far the log went.
#[test]
fn one_bad_sector_at_the_end_stops_the_sender_only_if_it_took_what_the_receiver_lacks() -> Outcome {
    const SAVED: &[u8] = b"saved in time";
    for is_all_sent in [true, false] {
        let world = &mut world()?;
        begin_segment(world)?;
        assert_eq!(sender(world).handle_submit("early", 1, &[SAVED]), None);
        world.followers.clear();
        world.run_for(A_WHILE)?;
        if !is_all_sent {
            accept_unsent(world, b"accepted at the last moment");
        }
        let (disk, head) = (world.sites[0].host.disk.clone(), sender_report(world).synced_through);
        let (name, first) = find_text(&disk, SAVED);
        let trailer = disk.open(&name).map(|file| last_entry(&*file)).unwrap();
        (first..trailer).for_each(|offset| disk.spoil_sector(&name, offset));
        world.sites[0].host.cut_power(&mut world.dice);
        world.start_sender(0).unwrap();
        if is_all_sent {
            drain(world)?;
            assert_eq!((sender_report(world).saved_through, sender_report(world).only_one_copy), (head, false));
        } else {
            assert_eq!(await_stop(world)?, Stop::Damaged { first: head, last: head });
        }
    }
    Ok(())
}

fn last_entry(file: &dyn scree_log::File) -> u64 {
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes.windows(4).rposition(|window| window == b"\xa7Scr").unwrap() as u64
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
    let world = &mut world()?;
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
            anchor.flip_bit("reach", 100)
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
