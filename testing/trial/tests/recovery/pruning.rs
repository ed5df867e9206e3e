//! What may not be enough to delete a saved message.

use scree_stream::wire::{Item, Kind};

use super::damage::damaged_copy;
use scree_stream::Seen;

use super::*;

const KEEP: Duration = Duration::from_secs(20);

fn by_age() -> Settings {
    Settings { keep_seconds: Some(KEEP.as_secs()), ..settings() }
}

/// The sender's and the receiver's.
fn watermarks(world: &World) -> Vec<u64> {
    world.reports().into_iter().flatten().map(|report| report.pruned_through).collect()
}

fn segments(disk: &SimDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")).collect()
}

/// The sender alone gets a limit.
fn restart_sender_keeping_nothing(world: &mut World) {
    world.settings.keep_bytes = Some(0);
    world.start_sender(0).unwrap();
    world.settings.keep_bytes = None;
}

#[test]
fn a_leap_of_the_clocks_prunes_nothing_and_the_time_that_then_passes_does() -> Outcome {
    let world = &mut world_with(by_age())?;
    world.now += Duration::from_secs(2 * 86_400);
    world.run_for(A_WHILE)?;
    assert_eq!(watermarks(world), [0, 0]);
    world.run_for(KEEP)?;
    assert!(watermarks(world).iter().all(|&watermark| watermark > 100));
    Ok(())
}

/// The sender is down, so that only the receiver counts.
#[test]
fn the_time_for_which_a_receiver_is_frozen_is_no_age_but_that_of_a_slow_chore_is() -> Outcome {
    for is_frozen in [true, false] {
        let world = &mut world_with(by_age())?;
        world.sites[0].host.kill();
        for _ in 0..8 {
            world.receiver.paused_until = world.now + if is_frozen { KEEP / 4 } else { Duration::ZERO };
            world.receiver.process.as_mut().unwrap().hangs_in_job = Some(Worker::Background);
            world.run_for(KEEP / 4)?;
            world.receiver.process.as_mut().unwrap().hangs_in_job = None;
            world.run_for(Duration::from_millis(300))?;
        }
        assert_eq!(watermarks(world) == [0], is_frozen);
    }
    Ok(())
}

#[test]
fn ends_that_restart_twice_a_second_still_prune_by_age() -> Outcome {
    let world = &mut world_with(by_age())?;
    for incarnation in 0..70 {
        world.start_sender(0).and(world.start_receiver()).unwrap();
        world.run_for(Duration::from_millis(500))?;
        assert!(incarnation > 25 || watermarks(world) == [0, 0]);
    }
    assert!(watermarks(world).iter().all(|&watermark| watermark > 100));
    Ok(())
}

#[test]
fn damaged_ages_only_make_the_log_younger() -> Outcome {
    let world = &mut world_with(by_age())?;
    world.receiver.kill();
    ["ages.0", "ages.1"].into_iter().for_each(|name| world.receiver.disk.flip_bit(name, 100));
    world.start_receiver().unwrap();
    let before = segments(&world.receiver.disk);
    world.run_for(KEEP - Duration::from_secs(1))?;
    assert_eq!(segments(&world.receiver.disk), before);
    world.run_for(A_WHILE)?;
    assert_ne!(segments(&world.receiver.disk), before);
    Ok(())
}

/// Or the new disk would have to hold twice as much.
#[test]
fn a_backfill_brings_the_ages_along() -> Outcome {
    for end in 0..2 {
        let world = &mut world_with(by_age())?;
        world.run_for(KEEP / 2)?;
        [restart_sender_on, restart_receiver_on][end](world, SimDisk::default());
        let bytes = |world: &World| world.reports()[end].as_ref().unwrap().log_bytes;
        world.run_for(A_WHILE)?;
        let backfilled = bytes(world);
        assert!(watermarks(world) == [0, 0] && backfilled > 0);
        world.run_for(KEEP / 2)?;
        assert!(bytes(world) < backfilled / 2, "{} of {backfilled} bytes are left", bytes(world));
    }
    Ok(())
}

/// The sender keeps everything. The receiver has lost a file meanwhile, or its last messages.
#[test]
fn a_backfill_does_not_make_downtime_count_as_age() -> Outcome {
    for is_restored in [false, true] {
        let world = &mut world()?;
        let backup = world.receiver.disk.snapshot();
        offer(world, 2000).and_then(|()| drain(world))?;
        world.receiver.kill();
        world.run_for(6 * KEEP)?;
        let disk = if is_restored { backup } else { world.receiver.disk.clone() };
        disk.remove(&segments(&disk)[1]).unwrap();
        world.settings.keep_seconds = Some(5 * KEEP.as_secs());
        restart_receiver_on(world, disk);
        drain(world)?;
        assert!(watermarks(world) == [0, 0] && receiver(world).report().refilled_bytes > 0);
    }
    Ok(())
}

/// The sender has the same limit, and the only copy.
#[test]
fn nor_does_the_downtime_of_a_receiver_that_comes_back_empty() -> Outcome {
    let world = &mut world_with(by_age())?;
    world.receiver.kill();
    world.run_for(2 * KEEP)?;
    restart_receiver_on(world, SimDisk::default());
    world.run_until("two copies", |world| world.is_healthy())?;
    world.run_for(A_WHILE)?;
    assert_eq!(watermarks(world), [0, 0]);
    world.run_for(KEEP)?;
    assert!(watermarks(world).iter().all(|&position| position > 0));
    Ok(())
}

#[test]
fn nor_does_the_time_that_it_has_run_on_a_dead_disk() -> Outcome {
    let world = &mut world_with(by_age())?;
    world.receiver.disk.fail_syncs(u32::MAX);
    receiver(world).set_disk_dead(true);
    world.run_for(2 * KEEP)?;
    restart_receiver_on(world, SimDisk::default());
    world.run_until("two copies", |world| world.is_healthy())?;
    assert_eq!(watermarks(world), [0, 0]);
    Ok(())
}

/// That disk can grant no session, and so cannot say that it is dead.
#[test]
fn nor_does_that_count_at_a_sender_that_restarts_meanwhile() -> Outcome {
    let world = &mut world_with(by_age())?;
    world.receiver.disk.fail_syncs(u32::MAX);
    receiver(world).set_disk_dead(true);
    world.start_sender(0).unwrap();
    world.run_for(2 * KEEP)?;
    restart_receiver_on(world, SimDisk::default());
    world.run_until("two copies", |world| world.is_healthy())?;
    world.run_for(A_WHILE)?;
    assert_eq!(watermarks(world), [0, 0]);
    Ok(())
}

/// Nobody can read for twice `KEEP`, and then an empty receiver takes over the sender's ages.
fn demand_no_ageing(begin_outage: impl Fn(&mut World) -> Outcome, is_receiver_emptied: bool) -> Outcome {
    let world = &mut world_with(by_age())?;
    begin_outage(world)?;
    world.run_for(2 * KEEP)?;
    [&world.sites[0].host.disk, &world.receiver.disk].iter().for_each(|disk| disk.set_capacity(None));
    let disk = if is_receiver_emptied { SimDisk::default() } else { world.receiver.disk.clone() };
    restart_receiver_on(world, disk);
    if world.sites[0].host.process.is_none() {
        world.start_sender(0).unwrap();
    }
    world.run_until("two copies", |world| world.is_healthy())?;
    world.run_for(A_WHILE)?;
    assert_eq!(watermarks(world), [0, 0]);
    world.run_for(KEEP)?;
    assert!(watermarks(world).iter().all(|&position| position > 0));
    Ok(())
}

/// As when the receiver's site has no leader, or has been fenced.
#[test]
fn a_stream_that_runs_and_is_not_served_does_not_age_at_either_end() -> Outcome {
    let set_aside = |world: &mut World| {
        receiver(world).set_served(false);
        Ok(())
    };
    demand_no_ageing(set_aside, false).and_then(|()| demand_no_ageing(set_aside, true))
}

/// The receiver serves all that it has, and a live message lies beyond its hole.
#[test]
fn what_waits_for_a_backfill_does_not_age_while_the_sender_is_out_of_reach() -> Outcome {
    let world = &mut world_with(by_age())?;
    (world.followers, world.forward.bytes_per_s) = (Vec::new(), Some(5_000));
    world.twins.guests.push("filler");
    restart_receiver_on(world, SimDisk::default());
    let end = sender_report(world).saved_through;
    assert_eq!(sender(world).handle_submit("filler", 1, &[b"live"]), None);
    world.run_until("the live message", |world| {
        sender_report(world).saved_through > end && read(world, end + 1, false).is_ok_and(|it| it > 0)
    })?;
    (world.forward.weather.is_blocked, world.back.weather.is_blocked) = (true, true);
    world.run_for(2 * KEEP)?;
    assert!(!receiver(world).report().missing.is_empty() && watermarks(world) == [0, 0]);
    (world.forward.weather.is_blocked, world.back.weather.is_blocked, world.forward.bytes_per_s) = (false, false, None);
    world.run_until("two copies", |world| world.is_healthy())?;
    assert_eq!(watermarks(world), [0, 0]);
    world.run_until("pruning", |world| watermarks(world).iter().all(|&position| position >= end))
}

/// The statuses pass, and no item does.
#[test]
fn nor_does_it_while_the_sender_answers_and_no_backfill_gets_through() -> Outcome {
    let world = &mut world_with(by_age())?;
    (world.followers, world.forward.bytes_per_s) = (Vec::new(), Some(5_000));
    restart_receiver_on(world, SimDisk::default());
    world.run_until("service", |world| receiver(world).horizon().is_serving)?;
    let end = world.now + 2 * KEEP;
    world.run_until("the time to pass", |world| {
        world.forward.clear_bulk();
        world.now >= end
    })?;
    assert!(!receiver(world).report().missing.is_empty() && watermarks(world) == [0, 0]);
    Ok(())
}

#[test]
fn nor_does_it_while_the_sender_cannot_read_the_only_copy() -> Outcome {
    let world = &mut world_with(by_age())?;
    world.followers.clear();
    world.sites[0].host.disk.fail_reads(true);
    restart_receiver_on(world, SimDisk::default());
    world.run_for(2 * KEEP)?;
    assert!(matches!(read(world, 1, false), Err(ReadError::Unreadable { .. })));
    world.sites[0].host.disk.fail_reads(false);
    world.run_until("two copies", |world| world.is_healthy())?;
    assert_eq!(watermarks(world), [0, 0]);
    world.run_until("pruning", |world| watermarks(world).iter().all(|&position| position > 0))
}

#[test]
fn a_reader_without_a_name_gets_through_a_hole_that_there_is_no_room_for_before_that_ages() -> Outcome {
    let mut world = World::new(1, Settings { segment_bytes: 20_000, ..by_age() }, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["filler"]);
    save_more_than_the_limit(&mut world)?;
    let (disk, end) = (SimDisk::default(), sender_report(&mut world).saved_through);
    disk.set_capacity(Some(300_000));
    restart_receiver_on(&mut world, disk);
    world.run_for(A_WHILE)?;
    assert!(!receiver(&mut world).report().missing.is_empty());
    read_slowly(&mut world, 1, end, Duration::from_millis(10)).unwrap();
    world.run_until("room", |world| world.is_healthy())
}

/// The leader's config lacks a reader's name, which the other members have.
#[test]
fn a_full_sender_prunes_nothing_for_a_receiver_whose_readers_are_disputed() -> Outcome {
    let world = &mut World::new(1, Settings { keep_bytes: Some(0), ..without_parity() }, 3);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["filler"]);
    receiver(world).set_readers_disputed(true);
    offer(world, 300).and_then(|()| world.run_for(A_WHILE))?;
    world.sites[0].host.disk.set_capacity(Some(world.sites[0].host.disk.used_bytes()));
    submit_filler(world, 1..=400).and_then(|()| world.run_for(A_WHILE))?;
    assert!(sender_report(world).pruned_through > 0);
    assert_eq!(world.receiver_status().unwrap().grant.unwrap().holdings.watermarks.receiver, 0);
    Ok(())
}

/// The receiver runs throughout, and refuses every reader.
#[test]
fn a_stream_that_has_stopped_does_not_age() -> Outcome {
    let world = &mut world_with(by_age())?;
    world.followers.clear();
    world.sites[0].host.kill();
    let (own, other) = (world.sites[0].host.disk.clone(), &mut World::new(2, by_age(), 3));
    offer(other, 300).and_then(|()| drain(other))?;
    restart_sender_on(world, other.sites[0].host.disk.snapshot());
    world.run_until("a stop", |world| matches!(read(world, 1, false), Err(ReadError::Stopped(_))))?;
    world.run_for(2 * KEEP)?;
    restart_sender_on(world, own);
    world.run_until("two copies", |world| world.is_healthy())?;
    world.run_for(A_WHILE)?;
    assert_eq!(watermarks(world), [0, 0]);
    Ok(())
}

#[test]
fn a_sender_whose_writes_fail_does_not_count_the_receivers_downtime() -> Outcome {
    let begin_outage = |world: &mut World| {
        world.receiver.kill();
        world.sites[0].host.disk.set_capacity(Some(world.sites[0].host.disk.used_bytes()));
        (world.followers, world.twins.guests) = (Vec::new(), vec!["early", "filler"]);
        assert_eq!(sender(world).handle_submit("filler", 1, &[[7; 50_000]]), None);
        world.run_until("a full disk", |world| sender_report(world).state == State::StorageFailed)
    };
    demand_no_ageing(begin_outage, true)
}

/// A sender that has restarted cannot say that the receiver has all that was saved.
#[test]
fn a_full_receiver_lets_its_readers_in_since_only_their_time_makes_room() -> Outcome {
    let world = &mut world_with(by_age())?;
    world.followers.clear();
    world.twins.guests.push("filler");
    assert_eq!(sender(world).handle_submit("filler", 1, &[[7; 20_000]]), None);
    world.run_for(A_WHILE)?;
    world.receiver.disk.set_capacity(Some(world.receiver.disk.used_bytes()));
    submit_filler(world, 2..=400)?;
    assert_eq!(receiver(world).report().state, State::StorageFailed);
    world.start_sender(0).and(world.start_receiver()).unwrap();
    world.run_for(A_WHILE)?;
    assert!(read(world, 1, false).is_ok_and(|count| count > 0));
    world.run_until("room", |world| world.is_healthy())
}

/// Or the disk would have to hold the backup's messages beside all that is to be kept.
#[test]
fn the_time_that_the_stream_has_run_since_a_backup_does_count() -> Outcome {
    let world = &mut world_with(Settings { keep_seconds: Some(5 * KEEP.as_secs()), ..settings() })?;
    let (backup, end) = (world.receiver.disk.snapshot(), world.checker.output());
    offer(world, 100).and_then(|()| world.run_for(2 * KEEP))?;
    offer(world, 500).and_then(|()| drain(world))?;
    world.followers.clear();
    (world.settings, world.forward.bytes_per_s) = (by_age(), Some(50_000));
    restart_receiver_on(world, backup);
    world.run_for(A_WHILE)?;
    assert!(watermarks(world)[1] >= end);
    Ok(())
}

#[test]
fn a_missing_file_is_backfilled_and_not_taken_for_expired() -> Outcome {
    for end in 0..2 {
        let world = &mut world_with(by_age())?;
        let disk = [&world.sites[0].host.disk, &world.receiver.disk][end];
        disk.remove(&segments(disk)[0]).unwrap();
        world.run_for(A_WHILE)?;
        assert_eq!(watermarks(world), [0, 0]);
        read_again(world, false)?;
    }
    Ok(())
}

#[test]
fn a_backlog_ages_from_when_it_is_saved() -> Outcome {
    let world = &mut World::new(1, by_age(), 3);
    world.run_until("service", |world| world.is_healthy())?;
    world.forward.weather.is_blocked = true;
    offer(world, 300)?;
    world.run_for(KEEP + A_WHILE)?;
    world.forward.weather.is_blocked = false;
    drain(world)?;
    assert_eq!(watermarks(world), [0, 0]);
    restart_receiver_on(world, SimDisk::default());
    read_again(world, false)
}

#[test]
fn a_backlog_does_not_count_towards_the_size_limit() -> Outcome {
    let world = &mut world_with(Settings { keep_bytes: Some(200_000), window_messages: 5000, ..settings() })?;
    world.forward.weather.is_blocked = true;
    offer(world, 4000)?;
    world.run_for(A_WHILE)?;
    assert!(sender_report(world).log_bytes > 250_000);
    assert_eq!(watermarks(world), [0, 0]);
    Ok(())
}

#[test]
fn a_folder_of_another_stream_has_nothing_pruned() -> Outcome {
    let settings = Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() };
    let other = &mut World::new(2, settings.clone(), 3);
    offer(other, 600)?;
    other.run_for(A_WHILE)?;
    let world = &mut World::new(1, settings, 3);
    world.followers.clear();
    offer(world, 300)?;
    world.run_for(A_WHILE)?;

    restart_receiver_on(world, other.receiver.disk.snapshot());
    world.start_sender(0).unwrap();
    assert_eq!(await_stop(world)?, Stop::OtherStream);
    restart_receiver_on(world, SimDisk::default());
    world.start_sender(0).unwrap();
    world.run_until("the backfill", |world| world.is_healthy())?;
    assert!(read(world, 1, false).is_ok_and(|count| count > 0));
    Ok(())
}

#[test]
fn an_end_prunes_nothing_until_the_far_end_has_agreed_with_its_log() -> Outcome {
    let world = &mut world()?;
    (world.forward.weather.is_blocked, world.back.weather.is_blocked) = (true, true);
    (world.settings.keep_bytes, world.settings.drop_unconfirmed) = (Some(0), true);
    world.start_sender(0).and(world.start_receiver()).unwrap();
    world.run_for(A_WHILE)?;
    assert_eq!(watermarks(world), [0, 0]);
    (world.forward.weather.is_blocked, world.back.weather.is_blocked) = (false, false);
    world.run_until("pruning", |world| watermarks(world).iter().all(|&watermark| watermark > 100))
}

#[test]
fn the_sender_keeps_what_an_emptied_receiver_has_yet_to_get() -> Outcome {
    let world = &mut world()?;
    restart_receiver_on(world, SimDisk::default());
    world.receiver.disk_speed = 0.02;
    restart_sender_keeping_nothing(world);
    world.run_until("pruning", |world| sender_report(world).pruned_through > 100)?;
    read_again(world, false)
}

/// The backup lacks the checkpoints of its last second, as any does.
#[test]
fn a_restored_receiver_keeps_a_saved_tail_that_the_sender_has_pruned() -> Outcome {
    for is_senders_mark in [true, false] {
        let world = &mut world()?;
        let checkpoints = world.receiver.disk.snapshot();
        offer(world, 100)?;
        drain(world)?;
        let backup = world.receiver.disk.snapshot();
        hold_checkpoint_back(&checkpoints, &backup);
        let end = world.checker.output();
        restart_sender_keeping_nothing(world);
        world.run_until("pruning", |world| sender_report(world).pruned_through == end && world.is_healthy())?;
        if !is_senders_mark {
            offer(world, 1)?;
            drain(world)?;
        }
        restart_receiver_on(world, backup);
        world.run_for(A_WHILE)?;
        assert!(read(world, end, false).is_ok_and(|count| count > 0), "{:?}", world.reports());
    }
    Ok(())
}

#[test]
fn a_damaged_sender_does_not_ask_to_be_emptied_while_it_has_the_only_copy() -> Outcome {
    for is_empty in [true, false] {
        let world = &mut world()?;
        let receivers_disk = if is_empty { SimDisk::default() } else { world.receiver.disk.snapshot() };
        offer(world, 50)?;
        drain(world)?;
        world.receiver.kill();
        offer(world, 150)?;
        let (disk, head) = (world.sites[0].host.disk.clone(), sender_report(world).synced_through);
        let damaged = damaged_copy(world, &disk, head);
        lose_the_ring(world);
        restart_sender_on(world, damaged);
        restart_receiver_on(world, receivers_disk);
        let advice = await_stop(world)?.to_string();
        assert!(advice.contains("keep the sender's data folder") && !advice.contains("empty the"), "{advice}");
    }
    Ok(())
}

/// The next session waits for the write that failed, so pruning must not wait for that session.
#[test]
fn a_full_receiver_is_cured_by_pruning_although_its_session_has_ended() -> Outcome {
    let world = &mut World::new(1, Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() }, 3);
    world.followers.clear();
    offer(world, 300)?;
    world.run_for(A_WHILE)?;
    world.receiver.disk.set_capacity(Some(world.receiver.disk.used_bytes()));
    world.twins.guests.push("early");
    assert_eq!(sender(world).handle_submit("early", 1, &[[7; 100]; 100]), None);
    world.run_until("a full disk", |world| receiver(world).report().state == State::StorageFailed)?;
    world.start_sender(0).unwrap();
    world.run_for(A_WHILE)?;
    receiver(world).handle_confirm("reader", 300).unwrap();
    world.run_until("room", |world| world.is_healthy())
}

#[test]
fn a_sender_that_is_cut_off_does_not_prune_on_the_receivers_old_terms() -> Outcome {
    let world = &mut world_with(by_age())?;
    (world.forward.weather.is_blocked, world.back.weather.loss) = (true, 1.0);
    world.followers.clear();
    world.settings.readers = vec!["reader".into()];
    world.start_receiver().unwrap();
    world.run_for(KEEP + A_WHILE)?;
    (world.forward.weather.is_blocked, world.back.weather.loss) = (false, 0.0);
    drain(world)?;
    assert_eq!(watermarks(world), [0, 0]);
    Ok(())
}

/// The reader is the world's own, which fails at a pruned position.
#[test]
fn a_backlog_beyond_the_limit_is_not_pruned_while_readers_are_held_for_it() -> Outcome {
    let world = &mut world_with(Settings { keep_bytes: Some(50_000), window_messages: 5000, ..settings() })?;
    world.receiver.kill();
    offer(world, 3000)?;
    restart_receiver_on(world, SimDisk::default());
    world.forward.bytes_per_s = Some(100_000);
    drain(world)?;
    world.run_until("pruning", |world| watermarks(world).iter().all(|&watermark| watermark > 1000))
}

/// An emptied receiver is about to get a backlog of several times its limit. Gives where the backlog begins.
fn world_with_a_long_catch_up() -> Result<(World, u64), Violation> {
    let mut world = world_with(Settings { keep_bytes: Some(50_000), window_messages: 5000, ..settings() })?;
    world.followers.clear();
    world.receiver.kill();
    let first = sender_report(&mut world).saved_through + 1;
    offer(&mut world, 3000)?;
    restart_receiver_on(&mut world, SimDisk::default());
    world.forward.bytes_per_s = Some(100_000);
    Ok((world, first))
}

/// Takes one batch in each `period`.
fn read_slowly(world: &mut World, first: u64, last: u64, period: Duration) -> Result<(), ReadError> {
    let mut reader = world.receiver.process.as_ref().unwrap().store.reader(first, false);
    while reader.position() <= last {
        reader.read(&receiver(world).horizon(), 1)?;
        world.run_for(period).unwrap();
    }
    Ok(())
}

/// The sender would prune it for both ends, as soon as the backlog has crossed.
#[test]
fn a_held_reader_gets_what_has_yet_to_be_backfilled_from_before_the_backlog() -> Outcome {
    let (world, backlog) = &mut world_with_a_long_catch_up()?;
    world.receiver.disk_speed = 0.1;
    read_slowly(world, *backlog - 100, *backlog, Duration::from_millis(20)).unwrap();
    world.run_until("pruning", |world| watermarks(world).iter().all(|&watermark| watermark > 1000))
}

#[test]
fn a_held_reader_that_is_slower_than_the_mesh_gets_the_whole_backlog() -> Outcome {
    let (world, backlog) = &mut world_with_a_long_catch_up()?;
    read_slowly(world, *backlog, *backlog + 2900, Duration::from_millis(30)).unwrap();
    world.run_for(A_WHILE)?;
    assert!(watermarks(world).iter().all(|&watermark| watermark > 1000));
    Ok(())
}

#[test]
fn a_held_reader_that_stalls_puts_off_pruning_by_no_more_than_a_minute() -> Outcome {
    let (world, backlog) = &mut world_with_a_long_catch_up()?;
    let mut stalled = world.receiver.process.as_ref().unwrap().store.reader(*backlog, false);
    world.run_until("a message", |world| !stalled.read(&receiver(world).horizon(), 1).unwrap().is_empty())?;
    world.run_for(Duration::from_secs(60) + A_WHILE)?;
    assert!(watermarks(world).iter().all(|&watermark| watermark > 1000));
    Ok(())
}

#[test]
fn a_receiver_whose_disk_fills_while_it_catches_up_prunes_all_the_same() -> Outcome {
    let world = &mut world_with(Settings { keep_bytes: Some(50_000), window_messages: 20_000, ..settings() })?;
    world.followers.clear();
    world.receiver.kill();
    offer(world, 3000)?;
    restart_receiver_on(world, SimDisk::default());
    world.receiver.disk.set_capacity(Some(300_000));
    world.forward.bytes_per_s = Some(50_000);
    world.run_until("a full disk", |world| receiver(world).report().state == State::StorageFailed)?;
    world.run_until("the catch-up", |world| world.is_healthy())
}

/// A named reader has let the disk of that end fill.
fn world_with_a_full_disk(end: usize) -> Result<World, Violation> {
    seeded_world_with_a_full_disk(1, end)
}

fn seeded_world_with_a_full_disk(seed: u64, end: usize) -> Result<World, Violation> {
    let mut world =
        World::new(seed, Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..without_parity() }, 3);
    world.followers.clear();
    world.run_until("two copies", |world| world.is_healthy())?;
    // Pruning is to free more than the five pages of an anchor's note, as on any real disk.
    assert_eq!(sender(&mut world).handle_submit("filler", 1, &[[7; 20_000]]), None);
    world.twins.guests.push("filler");
    offer(&mut world, 300)?;
    world.run_for(A_WHILE)?;
    let disk = [&world.sites[0].host.disk, &world.receiver.disk][end];
    disk.set_capacity(Some(disk.used_bytes()));
    submit_filler(&mut world, 2..=130)?;
    world.run_until("a full disk", |world| world.reports()[end].as_ref().unwrap().state == State::StorageFailed)?;
    world.run_for(Duration::from_millis(500))?;
    Ok(world)
}

/// Not by the dice, which now and then draw a message that is larger than the whole disk.
fn submit_filler(world: &mut World, mut seqs: std::ops::RangeInclusive<u64>) -> Outcome {
    seqs.try_for_each(|seq| {
        sender(world).handle_submit("filler", seq, &[[7; 50]]);
        world.step()
    })
}

fn demand_a_cure(world: &mut World) -> Outcome {
    world.run_until("a confirmation", |world| receiver(world).handle_confirm("reader", 300).is_ok())?;
    world.run_until("room", |world| world.is_healthy() && watermarks(world).iter().all(|&watermark| watermark > 200))
}

#[test]
fn a_full_disk_is_cured_by_a_confirmation_whichever_ends_restart() -> Outcome {
    for (end, restarts) in (0..2).flat_map(|end| ["s", "r", "sr", "rs", "rsrs"].map(|restarts| (end, restarts))) {
        let world = &mut world_with_a_full_disk(end)?;
        for restart in restarts.chars() {
            if restart == 's' { world.start_sender(0) } else { world.start_receiver() }.unwrap();
            world.run_for(A_WHILE)?;
        }
        demand_a_cure(world)?;
    }
    Ok(())
}

/// And how far the stream went, none of which is confirmed.
fn world_with_too_small_a_new_disk() -> Result<(World, u64), Violation> {
    let settings =
        Settings { readers: vec!["reader".into()], keep_bytes: Some(0), window_messages: 200, ..without_parity() };
    let mut world = World::new(1, settings, 3);
    world.followers.clear();
    offer(&mut world, 1000)?;
    world.run_for(A_WHILE)?;
    let (disk, head) = (SimDisk::default(), receiver(&mut world).report().synced_through);
    disk.set_capacity(Some(world.receiver.disk.used_bytes() * 3 / 4));
    restart_receiver_on(&mut world, disk);
    Ok((world, head))
}

/// The backfill has no room for what it holds.
#[test]
fn a_full_receiver_mends_rot_behind_its_backfill() -> Outcome {
    let (world, _) = &mut world_with_too_small_a_new_disk()?;
    world.run_for(A_WHILE)?;
    let disk = world.receiver.disk.clone();
    disk.flip_bit(segments(&disk).iter().min().unwrap(), 8 * 40);
    assert_eq!(read(world, 1, false).unwrap(), 0);
    world.run_until("its backfill", |world| read(world, 1, false).is_ok_and(|messages| messages > 0))
}

/// Reading confirms nothing, so the room stays with messages that it will never ask for.
#[test]
fn a_reader_that_has_confirmed_less_than_it_has_had_goes_on_at_a_full_receiver() {
    let (world, head) = &mut world_with_too_small_a_new_disk().unwrap();
    world.run_for(A_WHILE).unwrap();
    let outcome = world.run_until("a read", |world| read(world, *head - 10, false).is_ok_and(|messages| messages > 0));
    assert!(outcome.is_ok(), "the reader waits");
}

/// Each read is a new call, whose mark may be of a message that never was on this disk.
#[test]
fn a_reader_that_seldom_confirms_gets_through_a_hole_that_there_is_no_room_for() -> Outcome {
    for (restarts, has_monitor) in [("", false), ("srsr", false), ("", true)] {
        let (world, head) = &mut world_with_too_small_a_new_disk()?;
        let (mut seen, mut restarts, mut monitor) = (None::<Seen>, restarts.chars(), *head / 2);
        let deadline = world.now + Duration::from_secs(300);
        world.load = 0.5;
        while let next = seen.map_or(1, |seen| seen.position + 1)
            && next <= *head + 300
        {
            assert!(world.now < deadline, "the reader is stuck at {next}: {:#?}", world.reports());
            world.run_for(Duration::from_millis(250))?;
            monitor += if has_monitor { read(world, monitor, true).unwrap_or(0) as u64 } else { 0 };
            let Process { endpoint, store, .. } = world.receiver.process.as_ref().unwrap();
            let messages = store.reader(next, false).after(seen).read(&endpoint.horizon(), 3000).unwrap();
            for (position, message) in (next..).zip(messages) {
                assert_eq!(message.position, position);
                world.checker.check_message(&message)?;
                seen = Some(Seen { position, digest: message.digest });
                match (position % 250 == 0).then(|| restarts.next()).flatten() {
                    Some('s') => world.start_sender(0).unwrap(),
                    Some(_) => world.start_receiver().unwrap(),
                    None => {}
                }
            }
            let done = if next > *head { next - 1 } else { 0 };
            assert!(done > 0 || watermarks(world) == [0, 0], "what is not confirmed was pruned");
            receiver(world).handle_confirm("reader", done).ok();
        }
    }
    Ok(())
}

fn read_unconfirmed(world: &mut World, last: u64) -> Outcome {
    let mut next = 1;
    world.run_until("a read of all", |world| {
        next += read(world, next, false).unwrap() as u64;
        next > last
    })
}

/// A commit has failed after its first batch, and a backfill has spent its room. Gives the sender's folder from before.
fn fail_a_commit_beside_a_backfill(world: &mut World, last_bytes: usize) -> Result<SimDisk, Violation> {
    world.followers.clear();
    offer(world, 300).and_then(|()| begin_segment(world))?;
    let (disk, backup) = (world.receiver.disk.clone(), world.sites[0].host.disk.snapshot());
    disk.set_capacity(Some(disk.used_bytes()));
    world.forward.weather.is_blocked = true;
    for (seq, bytes) in [(3, 1), (4, last_bytes)] {
        assert_eq!(sender(world).handle_submit("filler", seq, &[vec![7; bytes]]), None);
        world.run_for(Duration::from_millis(200))?;
    }
    world.receiver.paused_until = world.now + Duration::from_millis(200);
    world.forward.weather.is_blocked = false;
    world.run_until("a full disk", |world| receiver(world).report().state == State::StorageFailed)?;
    for name in segments(&disk) {
        (400..content(&disk, &name).len() as u64).for_each(|byte| disk.flip_bit(&name, 8 * byte));
    }
    read_unconfirmed(world, 300).and_then(|()| world.run_for(A_WHILE))?;
    Ok(backup)
}

/// What that commit has left on the disk turns up at the receiver's next start.
#[test]
fn a_commit_that_has_failed_is_written_before_another_sender_gets_its_positions() -> Outcome {
    let world = &mut World::new(1, Settings { readers: vec!["reader".into()], ..without_parity() }, 3);
    let backup = fail_a_commit_beside_a_backfill(world, 5000)?;
    restart_sender_on(world, backup);
    world.twins.guests.push("late");
    let accepted = |world: &mut World| sender(world).handle_submit("late", 1, &[[]; 0]).unwrap().accepted_through;
    world.run_until("it is taken", |world| sender(world).handle_submit("late", 1, &[b"open 17"]).is_none())?;
    world.run_until("it is accepted", |world| accepted(world) == 1)?;
    world.receiver.disk.set_capacity(None);
    world.start_receiver().unwrap();
    world.run_for(A_WHILE)?;
    assert_eq!((sender_report(world).stop, accepted(world)), (None, 1));
    Ok(())
}

/// No session begins until that commit is written, and without one the reader gets nothing more to confirm.
#[test]
fn a_backfill_leaves_room_for_a_commit_that_has_failed() -> Outcome {
    begin_a_session_after_a_failed_commit(5000)
}

/// The room is four segments, so this commit has to be undone.
#[test]
fn so_it_does_for_one_of_many_segments() -> Outcome {
    begin_a_session_after_a_failed_commit(20_000)
}

fn begin_a_session_after_a_failed_commit(bytes: usize) -> Outcome {
    let world = &mut World::new(1, Settings { readers: vec!["reader".into()], ..without_parity() }, 3);
    fail_a_commit_beside_a_backfill(world, bytes)?;
    let sessions = receiver(world).report().sessions;
    world.forward.weather.loss = 1.0;
    assert_eq!(sender(world).handle_submit("filler", 5, &[[7]]), None);
    world.run_for(A_WHILE)?;
    world.forward.weather.loss = 0.0;
    world.run_until("a new session", |world| receiver(world).report().sessions > sessions)
}

/// What a reader got from memory is still missing.
#[test]
fn a_hole_that_a_reader_has_bypassed_is_backfilled_once_there_is_room() -> Outcome {
    let (world, head) = &mut world_with_too_small_a_new_disk()?;
    read_unconfirmed(world, *head)?;
    world.run_for(A_WHILE)?;
    assert!(!receiver(world).report().missing.is_empty());
    assert!(world.reports().into_iter().flatten().all(|report| report.only_one_copy));
    world.receiver.disk.set_capacity(None);
    world.run_until("the backfill", |world| world.is_healthy())?;
    restart_sender_on(world, SimDisk::default());
    read_again(world, false)
}

/// The reader is slow, and live messages would take all the room that its confirmations make.
#[test]
fn a_full_receiver_backfills_the_hole_that_its_reader_waits_at() -> Outcome {
    for (restarts, has_monitor) in
        [("", false), ("s", false), ("r", false), ("rsrsrsrs", false), ("", true), ("rr", true)]
    {
        let (world, head) = &mut world_with_too_small_a_new_disk()?;
        let head = *head;
        world.load = 0.5;
        let (mut next, mut restarts) = (1, restarts.chars());
        let deadline = world.now + Duration::from_secs(300);
        let mut monitor = head / 4;
        while next <= head + 300 {
            assert!(world.now < deadline, "the reader is stuck at {next}: {:#?}", world.reports());
            let second = world.now + Duration::from_secs(1);
            world.run_until("a second", |world| {
                monitor += if has_monitor { read(world, monitor, true).unwrap_or(0) as u64 } else { 0 };
                world.now >= second
            })?;
            (0..5).for_each(|_| next += read(world, next, false).unwrap() as u64);
            receiver(world).handle_confirm("reader", next - 1).ok();
            match (receiver(world).report().state == State::StorageFailed).then(|| restarts.next()).flatten() {
                Some('s') => world.start_sender(0).unwrap(),
                Some(_) => world.start_receiver().unwrap(),
                None => {}
            }
        }
        assert_eq!(restarts.next(), None);
    }
    Ok(())
}

/// Readers are held for the backlog, and only they could make room.
#[test]
fn a_backfill_does_not_take_the_room_of_the_backlog() -> Outcome {
    let world = &mut World::new(1, Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() }, 3);
    world.followers.clear();
    offer(world, 1000)?;
    world.run_for(A_WHILE)?;
    world.receiver.kill();
    offer(world, 900)?;
    let disk = SimDisk::default();
    disk.set_capacity(Some(world.receiver.disk.used_bytes() * 9 / 8));
    world.forward.bytes_per_s = Some(20_000);
    restart_receiver_on(world, disk);
    world.run_until("a first read", |world| read(world, 1, false).is_ok_and(|messages| messages > 0))
}

/// Only the status lets it prune, and a write that fails keeps the next session from beginning.
#[test]
fn a_full_receiver_is_cured_although_it_got_a_dead_senders_batches_and_not_its_status() -> Outcome {
    let world = &mut world_with_a_full_disk(1)?;
    world.start_receiver().unwrap();
    let sent = world.forward.history().len();
    let items = |world: &World| -> Vec<Parcel> {
        world.forward.history()[sent..].iter().filter(|parcel| matches!(parcel, Parcel::Item(_))).cloned().collect()
    };
    world.run_until("the batches", |world| items(world).len() > 5)?;
    world.forward.flush();
    world.receiver.deliver(&items(world));
    world.start_sender(0).unwrap();
    world.run_for(A_WHILE)?;
    demand_a_cure(world)
}

/// A folder from before these registers has none of them, and no room has been left for them.
#[test]
fn a_disk_that_an_earlier_version_has_filled_is_cured() -> Outcome {
    for end in 0..2 {
        let world = &mut world_with_a_full_disk(end)?;
        let disk = [&world.sites[0].host.disk, &world.receiver.disk][end].clone();
        let is_new = |name: &&String| ["ages", "generation", "ties", "reserve"].iter().any(|new| name.starts_with(new));
        disk.list().unwrap().iter().filter(is_new).for_each(|name| disk.remove(name).unwrap());
        disk.set_capacity(Some(disk.used_bytes()));
        if end == 0 { world.start_sender(0) } else { world.start_receiver() }.unwrap();
        demand_a_cure(world)?;
    }
    Ok(())
}

/// An earlier version kept no anchor, and the new one lies on the disk that it has filled.
#[test]
fn a_full_disk_is_cured_although_it_has_to_take_a_new_anchor() {
    let world = &mut world_with_a_full_disk(1).unwrap();
    world.receiver.anchor = world.receiver.disk.clone();
    world.sites[0].host.anchor = SimDisk::default();
    for disk in [&world.sites[0].host.disk, &world.receiver.disk] {
        scree_log::Register::discard(disk, "generation").unwrap();
    }
    world.receiver.disk.remove("reserve").unwrap();
    // The room of a spare, which the dice may not have left it.
    world.receiver.disk.set_capacity(Some(world.receiver.disk.used_bytes() + settings().segment_bytes));
    world.start_sender(0).and(world.start_receiver()).unwrap();
    // The start has freed the spare, which would be room enough.
    world.receiver.disk.set_capacity(Some(world.receiver.disk.used_bytes()));
    demand_a_cure(world).unwrap();
}

/// A reader that has yet to read what fills the disk can confirm none of it.
#[test]
fn a_full_receiver_serves_its_readers_after_both_ends_restart() {
    let world = &mut world_with_a_full_disk(1).unwrap();
    world.start_sender(0).and(world.start_receiver()).unwrap();
    world.run_for(KEEP).unwrap();
    let read = read(world, 1, false);
    assert!(matches!(read, Ok(1..)), "the reader is held: {read:?}");
}

/// What becomes of the receiver's anchor.
enum Anchor {
    Kept,
    Lost,
    Restored,
}

/// Both ends restart. The receiver is full and lacks saved messages, which the sender's checkpoint is too early to show.
/// It must serve no reader until it has got past those. Gives its report, and whether it is still short of them.
fn read_at_a_full_receiver(is_old: bool, anchor: Anchor) -> Result<(Report, bool), Violation> {
    let world = &mut World::new(1, Settings { readers: vec!["reader".into()], ..without_parity() }, 3);
    world.followers.clear();
    offer(world, 200).and_then(|()| world.run_for(A_WHILE))?;
    let (old, old_anchor) = (world.receiver.disk.snapshot(), world.receiver.anchor.snapshot());
    let checkpoints = [&world.sites[0].host.disk, &world.receiver.disk].map(|disk| (disk.snapshot(), disk.clone()));
    offer(world, 150).and_then(|()| world.run_for(A_WHILE))?;
    let head = sender_report(world).saved_through;
    checkpoints.iter().for_each(|(earlier, disk)| hold_checkpoint_back(earlier, disk));
    let disk = if is_old { old } else { world.receiver.disk.snapshot() };
    if !is_old {
        disk.remove(segments(&disk).iter().nth_back(1).unwrap()).unwrap();
    }
    if !matches!(anchor, Anchor::Restored) {
        hold_receipts_back(world);
    }
    match anchor {
        Anchor::Kept => {}
        Anchor::Lost => world.receiver.anchor = SimDisk::default(),
        Anchor::Restored => world.receiver.anchor = old_anchor,
    }
    if !matches!(anchor, Anchor::Kept) {
        world.receiver.overrule().unwrap();
    }
    world.start_sender(0).unwrap();
    restart_receiver_on(world, disk.clone());
    if !matches!(anchor, Anchor::Kept) {
        vouch(world)?;
        world.start_receiver().unwrap();
    }
    disk.set_capacity(Some(disk.used_bytes()));
    let end = world.now + KEEP;
    world.run_until("the time to pass", |world| {
        let is_behind = receiver(world).report().synced_through < head;
        assert!(!is_behind || read(world, 1, false).unwrap() == 0, "it has served");
        world.now >= end
    })?;
    let report = receiver(world).report();
    let is_short = report.synced_through < head;
    Ok((report, is_short))
}

/// Seed 10019424 had the damage.
#[test]
fn an_old_or_damaged_receiver_holds_its_readers_although_it_is_full() -> Outcome {
    for (is_old, anchor) in [(true, Anchor::Kept), (true, Anchor::Lost), (false, Anchor::Kept)] {
        let (report, is_short) = read_at_a_full_receiver(is_old, anchor)?;
        assert!(report.state == State::StorageFailed && is_short);
    }
    Ok(())
}

/// Only the sender's anchor then shows that more was saved.
#[test]
fn a_full_receiver_holds_its_readers_although_its_anchor_was_restored_too() -> Outcome {
    let (Report { missing, detail, .. }, is_short) = read_at_a_full_receiver(true, Anchor::Restored)?;
    assert!(!is_short && !missing.is_empty() && detail.is_some(), "it is to have a hole, and no room to fill it");
    Ok(())
}

/// The sender dies before it has sent its list of refused readers, and a failed write would bar the next session.
#[test]
fn a_restored_receiver_that_fills_before_it_has_the_refusals_is_cured() -> Outcome {
    for backlog in [0, 200] {
        let settings = Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() };
        let world = &mut World::new(1, settings, 3);
        world.followers.clear();
        offer(world, 300).and_then(|()| world.run_for(A_WHILE))?;
        let backup = world.receiver.disk.snapshot();
        receiver(world).refuse_reader("reader", 1).unwrap_err();
        world.run_until("the reset", |world| receiver(world).reset_reader("reader").is_ok())?;
        world.start_sender(0).unwrap();
        world.run_until("two copies", |world| world.is_healthy())?;
        world.twins.guests.push("filler");
        submit_filler(world, 1..=100).and_then(|()| world.run_for(A_WHILE))?;
        world.receiver.kill();
        offer(world, backlog)?;
        let sent = world.forward.history().len();
        restart_receiver_on(world, backup.clone());
        backup.set_capacity(Some(backup.used_bytes()));
        let is_piece =
            |it: &Parcel| matches!(it, Parcel::Item(it) if matches!(Item::decode(it).unwrap().kind, Kind::Piece(_)));
        world.run_until("the checkpoint", |world| world.forward.history()[sent..].iter().any(is_piece))?;
        if backlog > 0 {
            // The list is sent after the next chore, and that hangs.
            world.sites[0].host.process.as_mut().unwrap().hung = Some(Worker::Background);
            world.run_for(A_WHILE)?;
        }
        world.start_sender(0).unwrap();
        world.run_until("a confirmation", |world| receiver(world).handle_confirm("reader", 300).is_ok())?;
        if backlog == 0 {
            demand_a_cure(world)?;
        }
    }
    Ok(())
}

#[test]
fn a_restored_receiver_keeps_an_unvouched_commit_that_the_sender_has_pruned() -> Outcome {
    restore_an_unvouched_commit(1)
}

#[test]
fn a_restored_receiver_keeps_an_unvouched_commit_from_before_the_senders_last_256_starts() -> Outcome {
    restore_an_unvouched_commit(257)
}

fn restore_an_unvouched_commit(starts: u32) -> Outcome {
    let world = &mut world()?;
    let vouched = world.checker.output();
    world.receiver.disk.fail_syncs(u32::MAX);
    offer(world, 5)?;
    world.run_for(A_WHILE)?;
    let backup = world.receiver.disk.snapshot();
    world.receiver.disk.fail_syncs(0);
    for _ in 0..starts {
        restart_sender_keeping_nothing(world);
        offer(world, 1)?;
    }
    offer(world, 100)?;
    drain(world)?;
    assert!(sender_report(world).pruned_through > vouched + 50);
    restart_receiver_on(world, backup);
    assert!(receiver(world).horizon().through == vouched && receiver(world).report().synced_through > vouched);
    world.run_for(A_WHILE)?;
    assert!(read(world, vouched + 1, false).unwrap() > 0);
    Ok(())
}

#[test]
fn a_damaged_sender_goes_on_with_an_empty_receiver() {
    let world = &mut world().unwrap();
    world.receiver.kill();
    offer(world, 150).unwrap();
    let (disk, head) = (world.sites[0].host.disk.clone(), sender_report(world).synced_through);
    let damaged = damaged_copy(world, &disk, head);
    restart_sender_on(world, damaged);
    restart_receiver_on(world, SimDisk::default());
    world.run_for(A_WHILE).unwrap();
    assert_eq!(sender_report(world).stop, None);
    drain(world).and_then(|()| read_again(world, false)).unwrap();
}

/// The sender has accepted 150 messages and heard no receipt. Its last segment then rots, and both its ring and the
/// receiver's machine are lost. Neither end is started.
fn world_with_the_only_copy_damaged(have_arrived: bool) -> Result<World, Violation> {
    let mut world = world()?;
    (world.forward.weather.is_blocked, world.back.weather.is_blocked) = (true, true);
    offer(&mut world, 150)?;
    world.run_for(A_WHILE)?;
    world.sites[0].host.kill();
    let (disk, head) = (world.sites[0].host.disk.clone(), world.checker.output() + 150);
    let damaged = damaged_copy(&mut world, &disk, head);
    world.forward.weather.is_blocked = !have_arrived;
    world.run_for(A_WHILE)?;
    world.forward.flush();
    world.back.flush();
    (world.forward.weather.is_blocked, world.back.weather.is_blocked) = (false, false);
    world.receiver = Host::new(SimDisk::default());
    world.receiver.overrule().unwrap();
    world.replace_sender_disk(0, damaged);
    lose_the_ring(&world);
    Ok(world)
}

/// So a sender that went on in the one world would, in the other, give positions that were read to other messages.
#[test]
fn no_disk_shows_whether_the_damaged_messages_were_read() -> Outcome {
    let (unread, read) = (world_with_the_only_copy_damaged(false)?, world_with_the_only_copy_damaged(true)?);
    assert!(read.checker.output() >= unread.checker.output() + 150);
    let files = |world: &World| {
        let disks =
            [&world.sites[0].host.disk, &world.sites[0].host.anchor, &world.receiver.disk, &world.receiver.anchor];
        disks.map(|disk| Vec::from_iter(disk.list().unwrap().into_iter().map(|name| (content(disk, &name), name))))
    };
    assert!(files(&unread) == files(&read));
    Ok(())
}

/// As `docs/recovery.md` has it.
#[test]
fn an_operator_can_give_up_the_damaged_messages_and_keep_the_rest() -> Outcome {
    let world = &mut world_with_the_only_copy_damaged(false)?;
    world.start_sender(0).and(world.start_receiver()).unwrap();
    vouch(world)?;
    let Stop::OnlyCopyDamaged { first, .. } = await_stop(world)? else { panic!("another stop") };
    let Host { disk, anchor, .. } = &world.sites[0].host;
    let disk = disk.snapshot();
    let is_earlier =
        |name: &str| name.split('-').nth(1).and_then(|last| last.parse().ok()).is_some_and(|last: u64| last < first);
    let is_of_log = |name: &str| [".log", ".open", ".unread"].iter().any(|end| name.ends_with(end));
    disk.list()
        .unwrap()
        .iter()
        .filter(|name| is_of_log(name) && !is_earlier(name))
        .for_each(|name| disk.remove(name).unwrap());
    let named = world.sites[0].host.report().unwrap().stop_id;
    overrule(Arc::new(disk.clone()), Arc::new(anchor.clone()), named).unwrap().unwrap();
    // That voids what was only accepted.
    world.sites[0].disk_id = u32::MAX;
    restart_sender_on(world, disk);
    world.run_until("two copies", |world| world.is_healthy())?;
    world.receiver.allow_plain_clients().and_then(|()| world.start_receiver()).unwrap();
    drain(world)?;
    read_again(world, false)
}

/// A Kafka group commits, and an exclusive reader gets its lease, only in a session.
#[test]
fn a_full_receiver_meets_a_sender_that_has_restarted() -> Outcome {
    // In some, the last batch fits and the entry that vouches for it does not.
    (1..=30).try_for_each(|seed| {
        let world = &mut seeded_world_with_a_full_disk(seed, 1)?;
        world.start_sender(0).unwrap();
        let sessions = receiver(world).report().sessions;
        world.run_until("a session", |world| receiver(world).report().sessions > sessions)?;
        world.run_until("a lease", |world| receiver(world).may_appoint("reader"))?;
        demand_a_cure(world)
    })
}

#[test]
fn a_start_needs_no_free_space_where_each_write_takes_some() -> Outcome {
    start_on_a_full_disk_that_copies(|_| ())
}

#[test]
fn a_start_needs_no_free_space_where_shortening_a_file_takes_some() -> Outcome {
    start_on_a_full_disk_that_copies(|world| world.receiver.disk.need_room_to_truncate())
}

fn start_on_a_full_disk_that_copies(prepare: impl FnOnce(&World)) -> Outcome {
    let settings = Settings { readers: vec!["reader".into()], keep_bytes: Some(0), segment_bytes: 8000, ..settings() };
    let world = &mut World::new(1, settings, 3);
    world.followers.clear();
    offer(world, 600).and_then(|()| world.run_for(A_WHILE))?;
    world.start_receiver().unwrap();
    world.receiver.kill();
    prepare(world);
    world.receiver.disk.copy_on_write();
    world.receiver.disk.set_capacity(Some(world.receiver.disk.used_bytes()));
    world.start_receiver().unwrap();
    world.run_until("a confirmation", |world| receiver(world).handle_confirm("reader", 600).is_ok())?;
    world.run_until("room", |world| world.is_healthy() && watermarks(world)[1] > 0)
}

#[test]
fn a_restored_receiver_serves_its_readers_once_it_is_as_full_as_it_was() -> Outcome {
    let world = &mut World::new(1, Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() }, 3);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["filler"]);
    offer(world, 300).and_then(|()| world.run_for(A_WHILE))?;
    let backup = world.receiver.disk.snapshot();
    submit_filler(world, 1..=10).and_then(|()| world.run_for(A_WHILE))?;
    world.receiver.kill();
    submit_filler(world, 11..=600).and_then(|()| world.run_for(A_WHILE))?;
    backup.set_capacity(Some(backup.used_bytes() + 4000));
    restart_receiver_on(world, backup);
    world.run_until("a full disk", |world| receiver(world).report().state == State::StorageFailed)?;
    world.run_until("a message", |world| read(world, 1, false).is_ok_and(|count| count > 0))?;
    assert!(!receiver(world).horizon().caught_up, "it names an end");
    Ok(())
}

/// Its anchor has gone back too, so only the sender knows what was saved.
#[test]
fn so_does_one_whose_whole_machine_was_restored() -> Outcome {
    let world = &mut World::new(1, Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() }, 3);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["filler"]);
    offer(world, 3000).and_then(|()| world.run_for(A_WHILE))?;
    let (backup, anchor) = (world.receiver.disk.snapshot(), world.receiver.anchor.snapshot());
    submit_filler(world, 1..=10).and_then(|()| world.run_for(A_WHILE))?;
    world.receiver.kill();
    submit_filler(world, 11..=600).and_then(|()| world.run_for(A_WHILE))?;
    backup.set_capacity(Some(backup.used_bytes() + 4000));
    world.receiver.anchor = anchor;
    restart_receiver_on(world, backup);
    world.run_until("a full disk", |world| receiver(world).report().state == State::StorageFailed)?;
    assert!(!receiver(world).horizon().caught_up, "it names an end");
    read_and_confirm_all(world, false)
}

/// That alone must make room for the sender's backlog.
fn read_and_confirm_all(world: &mut World, allow_behind: bool) -> Outcome {
    let (mut done, end) = (0, sender_report(world).synced_through);
    world.run_until("the reader to make room", |world| {
        done += read(world, done + 1, allow_behind).unwrap() as u64;
        receiver(world).handle_confirm("reader", done).is_ok() && done == end
    })
}

/// A sender that has restarted cannot tell how much of its backlog was saved, so that remedy has to work.
#[test]
fn a_full_receiver_that_may_lack_saved_messages_is_cured_by_a_reader_that_allows_that() -> Outcome {
    beside_a_full_receiver_that_may_lack_saved_messages(|world| {
        assert_eq!(read(world, 1, false).unwrap(), 0);
        read_and_confirm_all(world, true)
    })
}

/// Known issue (`journal/bugs/restored-full-receiver-holds-its-reader.md`).
#[test]
#[should_panic(expected = "the reader is held")]
fn so_it_is_by_any_other_reader() {
    let story = |world: &mut World| {
        assert!(read(world, 1, false).unwrap() > 0, "the reader is held");
        read_and_confirm_all(world, false)
    };
    beside_a_full_receiver_that_may_lack_saved_messages(story).unwrap();
}

fn beside_a_full_receiver_that_may_lack_saved_messages(story: impl FnOnce(&mut World) -> Outcome) -> Outcome {
    let world = &mut World::new(1, Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() }, 3);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["filler"]);
    offer(world, 3000).and_then(|()| world.run_for(A_WHILE))?;
    let [senders, backup] = super::overrules::folders(world);
    submit_filler(world, 1..=600).and_then(|()| world.run_for(A_WHILE))?;
    hold_checkpoint_back(&senders, &world.sites[0].host.disk);
    hold_receipts_back(world);
    world.start_sender(0).unwrap();
    backup.set_capacity(Some(backup.used_bytes()));
    restart_receiver_on(world, backup);
    world.run_for(A_WHILE)?;
    assert_eq!(receiver(world).report().state, State::StorageFailed);
    story(world)
}

#[test]
fn a_disk_with_the_room_that_the_manual_asks_for_does_not_fill_for_good() -> Outcome {
    let (keep, window, segment) = (400_000, 10_000, 40_000);
    let settings = Settings {
        readers: vec!["reader".into()],
        keep_bytes: Some(keep),
        window_bytes: window,
        segment_bytes: segment,
        ..settings()
    };
    let world = &mut World::new(1, settings, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["filler"]);
    world.receiver.disk.set_capacity(Some(keep + window + 4 * segment + 2000));
    world.run_until("two copies", |world| world.is_healthy())?;
    world.run_until("three times that", |world| {
        let saved = sender_report(world).saved_through;
        sender(world).handle_submit("filler", saved + 1, &[[7; 4000]]);
        receiver(world).handle_confirm("reader", saved).unwrap();
        saved > 300
    })
}

#[test]
fn a_read_that_hangs_does_not_hold_up_the_checkpoints() -> Outcome {
    let world = &mut World::new(1, Settings { segment_bytes: 16 << 20, ..settings() }, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["filler"]);
    world.run_until("two copies", |world| world.is_healthy()).and_then(|()| world.run_for(A_WHILE))?;
    world.sites[0].host.process.as_mut().unwrap().hung = Some(Worker::Background);
    world.receiver.process.as_mut().unwrap().hung = Some(Worker::Background);
    let checkpoints =
        |world: &World| [&world.sites[0].host.disk, &world.receiver.disk].map(|it| content(it, "checkpoint.0"));
    let before = checkpoints(world);
    for first_seq in (1..2900).step_by(50) {
        assert_eq!(sender(world).handle_submit("filler", first_seq, &vec![[7; 60_000]; 50]), None);
        world.run_until("the save", |world| sender_report(world).saved_through == first_seq + 49)?;
    }
    assert!(checkpoints(world).iter().zip(&before).all(|(now, before)| now != before));
    Ok(())
}

/// Another program may fill the anchor's disk before a reader first comes.
#[test]
fn the_readers_records_have_their_files_from_the_first_start() {
    let world = World::new(1, Settings { readers: vec!["reader".into()], ..settings() }, 0);
    assert!(["readers.0", "readers.1"].iter().all(|name| !content(&world.receiver.anchor, name).is_empty()));
}

/// A power cut between the renaming and the shortening leaves them so.
#[test]
fn sealed_files_that_still_have_the_size_of_a_spare_give_that_room_back() -> Outcome {
    let world = &mut world()?;
    world.receiver.kill();
    let disk = world.receiver.disk.clone();
    let names = Vec::from_iter(disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")));
    let contents = || Vec::from_iter(names.iter().map(|name| content(&disk, name)));
    let sealed = contents();
    names.iter().for_each(|name| disk.open(name).unwrap().truncate(100_000).unwrap());
    world.start_receiver().unwrap();
    drain(world)?;
    assert!(!sealed.is_empty() && contents() == sealed);
    Ok(())
}

#[test]
fn mended_damage_does_not_fill_the_disk_for_good() -> Outcome {
    for end in 0..2 {
        let world = &mut world_at_its_limit()?;
        let disk = super::overrules::folders(world)[end].clone();
        segments(&disk).iter().for_each(|name| disk.open(name).unwrap().write_at(5000, &[0; 10_000]).unwrap());
        demand_a_backfill_within_the_sizing(world, end, disk)?;
    }
    Ok(())
}

/// Its files are due only once the backfill is nearly whole.
#[test]
fn nor_does_a_backup_whose_messages_have_been_pruned_since() -> Outcome {
    for end in 0..2 {
        let world = &mut world_at_its_limit()?;
        let backup = super::overrules::folders(world)[end].clone();
        save_more_than_the_limit(world)?;
        demand_a_backfill_within_the_sizing(world, end, backup)?;
    }
    Ok(())
}

fn world_at_its_limit() -> Result<World, Violation> {
    let settings = Settings { keep_bytes: Some(400_000), window_bytes: 10_000, segment_bytes: 20_000, ..settings() };
    let mut world = World::new(1, settings, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["filler"]);
    save_more_than_the_limit(&mut world).map(|()| world)
}

fn save_more_than_the_limit(world: &mut World) -> Outcome {
    let goal = sender_report(world).saved_through + 150;
    world.run_until("more to be saved", |world| {
        let saved = sender_report(world).saved_through;
        sender(world).handle_submit("filler", saved + 1, &[[7; 4000]]);
        saved >= goal
    })?;
    world.run_for(A_WHILE)
}

fn demand_a_backfill_within_the_sizing(world: &mut World, end: usize, disk: SimDisk) -> Outcome {
    let Settings { keep_bytes, window_bytes, segment_bytes, .. } = world.settings;
    disk.set_capacity(keep_bytes.map(|kept| kept + window_bytes + 4 * segment_bytes));
    [restart_sender_on, restart_receiver_on][end](world, disk);
    world.run_for(A_WHILE)?;
    world.run_until("two copies", |world| world.is_healthy())?;
    save_more_than_the_limit(world)
}

/// A member's snapshots wait for the same worker.
#[test]
fn a_long_backlog_is_pruned_in_many_short_chores() -> Outcome {
    let readers = vec!["reader".into()];
    let mut world = World::new(1, Settings { readers, keep_bytes: Some(0), ..without_parity() }, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["filler"]);
    (0..3).try_for_each(|_| save_more_than_the_limit(&mut world))?;
    let files = |world: &World| [&world.sites[0].host.disk, &world.receiver.disk].map(|disk| segments(disk).len());
    let (mut before, end) = (files(&world), sender_report(&mut world).saved_through);
    assert!(before.iter().all(|&files| files > 400), "{before:?}");
    receiver(&mut world).confirm_by_order("reader", end).unwrap();
    world.run_until("the pruning", |world| {
        let after = files(world);
        assert!((0..2).all(|end| before[end] <= after[end] + 130), "from {before:?} to {after:?}");
        before = after;
        after.iter().all(|&files| files < 3)
    })
}

#[test]
fn a_held_reader_that_stalls_takes_neither_disk_beyond_its_sizing() -> Outcome {
    let world = &mut world_at_its_limit()?;
    let Settings { keep_bytes, window_bytes, segment_bytes, .. } = world.settings;
    restart_receiver_on(world, SimDisk::default());
    let mut stalled = world.receiver.process.as_ref().unwrap().store.reader(120, false);
    world.run_until("a message", |world| !stalled.read(&receiver(world).horizon(), 1).unwrap().is_empty())?;
    let began = world.now;
    save_more_than_the_limit(world)?;
    assert!(world.now - began < Duration::from_secs(50), "the reader is no longer spared");
    let sizing = keep_bytes.unwrap() + window_bytes + 4 * segment_bytes;
    let sizes = Vec::from_iter(world.reports().into_iter().flatten().map(|report| report.log_bytes));
    assert!(sizes.iter().all(|&bytes| bytes <= sizing), "{sizes:?}");
    Ok(())
}
