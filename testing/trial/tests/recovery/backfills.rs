//! Disks that come back empty, with and without pruning.

use super::*;

#[test]
fn either_end_resumes_on_an_empty_disk_before_it_has_backfilled() -> Outcome {
    let world = &mut world()?;
    for (end, restart) in [restart_sender_on, restart_receiver_on].into_iter().enumerate() {
        restart(world, SimDisk::default());
        world.run_until("service", |world| world.reports()[end].as_ref().unwrap().state == State::Running)?;
        let report = world.reports().swap_remove(end).unwrap();
        assert!(report.only_one_copy && !report.missing.is_empty());
        offer(world, 50)?;
        drain(world)?;
    }
    read_again(world, false)
}

#[test]
fn the_sender_shows_one_copy_for_as_long_as_the_receiver_backfills() -> Outcome {
    let world = &mut world()?;
    restart_receiver_on(world, SimDisk::default());
    world.run_until("a new session", |world| sender_report(world).sessions == 2)?;
    world.run_until("two copies", |world| !sender_report(world).only_one_copy)?;
    let report = receiver(world).report();
    assert!(report.refilled_bytes > 0 && report.missing.is_empty());
    Ok(())
}

#[test]
fn two_empty_disks_stop_until_one_is_restored() -> Outcome {
    let world = &mut world()?;
    let backup = world.receiver.disk.snapshot();
    restart_sender_on(world, SimDisk::default());
    restart_receiver_on(world, SimDisk::default());
    assert_eq!(await_stop(world)?, Stop::BothEmpty);
    assert!(matches!(read(world, 1, false), Err(ReadError::Stopped(Stop::BothEmpty))));
    restart_receiver_on(world, backup);
    offer(world, 300)?;
    drain(world)
}

#[test]
fn pruning_waits_for_named_readers_and_survives_empty_disks() -> Outcome {
    let world = &mut World::new(1, Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() }, 3);
    let watermarks =
        |world: &World| world.reports().into_iter().flatten().map(|r| r.pruned_through).collect::<Vec<_>>();
    world.followers.clear();
    offer(world, 300)?;
    world.run_for(A_WHILE)?;
    assert_eq!(watermarks(world), [0, 0]);

    receiver(world).handle_confirm("reader", 150).unwrap();
    for restart in [restart_receiver_on, restart_sender_on, restart_receiver_on] {
        world.run_for(A_WHILE)?;
        restart(world, SimDisk::default());
        world.run_until("the backfill", |world| world.is_healthy())?;
        let watermark = watermarks(world)[0];
        assert!((1..=150).contains(&watermark));
        assert!(
            matches!(read(world, 1, false), Err(ReadError::Pruned { first_kept, .. }) if first_kept == watermark + 1)
        );
        assert!(read(world, 151, false).unwrap() > 0);
    }
    Ok(())
}

/// Seeds 2110 and 5879: a hole that the far end has pruned is excused only once this end's disk knows it.
#[test]
fn a_pruned_hole_counts_until_the_low_watermark_is_synced() -> Outcome {
    let world = &mut world_with(Settings { keep_bytes: Some(0), ..settings() })?;
    world.followers.clear();
    restart_receiver_on(world, SimDisk::default());
    world.run_until("the backfill", |world| world.is_healthy())?;
    world.receiver.cut_power(&mut world.dice);
    world.start_receiver().unwrap();
    assert_eq!(receiver(world).report().pruned_through, sender_report(world).pruned_through);
    Ok(())
}

/// The end that is to take the backfill, and then the one that is to give it, does one step of each chore in 55 ms.
#[test]
fn a_backfill_advances_although_each_chore_outlasts_the_tending_period() -> Outcome {
    for is_supplier_slow in [false, true] {
        let world = &mut world()?;
        world.followers.clear();
        let restart = if is_supplier_slow { restart_sender_on } else { restart_receiver_on };
        restart(world, SimDisk::default());
        // The host's dice would now and then let a job through faster.
        world.receiver.disk_speed = 1.0;
        for _ in 0..200 {
            world.step()?;
            world.receiver.paused_until = world.now + Duration::from_millis(55);
            world.run_for(Duration::from_millis(50))?;
        }
        assert!(world.is_healthy(), "{:?}", world.reports());
    }
    Ok(())
}

#[test]
fn live_messages_do_not_wait_long_behind_a_backfill_on_a_narrow_path() -> Outcome {
    backfill_beside_live_messages(0)
}

#[test]
fn live_messages_do_not_wait_long_if_the_path_narrows_in_the_midst_of_a_backfill() -> Outcome {
    backfill_beside_live_messages(2_000_000)
}

/// The producers keep the window full, so 20 s of live batches are always waiting.
#[test]
fn a_backfill_gets_a_fixed_share_of_a_path_that_the_live_stream_overloads() -> Outcome {
    backfill_beside_a_full_window(1000)
}

#[test]
fn a_backfill_gets_that_share_behind_a_backlog_of_its_own_size() -> Outcome {
    backfill_beside_a_full_window(4000)
}

/// All of the backfill fits the requester's credit, and is on its way before the reader is back. It takes over half a
/// minute.
#[test]
fn a_reader_does_not_wait_behind_the_backfill_that_was_under_way_when_it_came() -> Outcome {
    let world = &mut world()?;
    offer(world, 30_000)?;
    drain(world)?;
    world.followers.clear();
    let end = sender_report(world).saved_through;
    restart_receiver_on(world, SimDisk::default());
    world.forward.bytes_per_s = Some(125_000);
    world.run_until("the backfill", |world| receiver(world).report().refilled_bytes > 0)?;
    world.followers.push(Follower::new(end - 100, false));
    let came_at = world.now;
    world.run_until("the reader", |world| world.followers[0].position() > end)?;
    assert!(world.now - came_at < Duration::from_secs(6), "the reader waited {:?}", world.now - came_at);
    world.run_until("the rest", |world| world.is_healthy())?;
    assert_eq!(receiver(world).report().sessions, 1);
    read_again(world, false)
}

/// A wide path that stands still for 4 s at a time.
#[test]
fn a_backfill_is_not_slowed_by_a_delay_that_varies_by_seconds() -> Outcome {
    let world = &mut world()?;
    offer(world, 30_000)?;
    drain(world)?;
    restart_receiver_on(world, SimDisk::default());
    world.run_until("the backfill", |world| receiver(world).report().refilled_bytes > 0)?;
    for (is_blocked, ms) in [(true, 4000), (false, 100)].repeat(5) {
        world.forward.weather.is_blocked = is_blocked;
        world.run_for(Duration::from_millis(ms))?;
    }
    assert!(receiver(world).report().missing.is_empty());
    Ok(())
}

/// No later item of its lane shows the gap, and the other lane is never idle.
#[test]
fn the_loss_of_a_backfills_last_item_shows_beside_live_messages() -> Outcome {
    let world = &mut world()?;
    restart_receiver_on(world, SimDisk::default());
    let wants = |world: &mut World| world.receiver_status()?.grant?.holdings.want;
    world.run_until("the want", |world| wants(world).is_some())?;
    world.forward.weather.is_blocked = true;
    world.run_for(Duration::from_millis(500))?;
    world.forward.flush();
    (world.forward.weather.is_blocked, world.load) = (false, 1.0);
    world.run_for(Duration::from_secs(5))?;
    assert!(receiver(world).report().missing.is_empty());
    Ok(())
}

fn backfill_beside_a_full_window(window_messages: u64) -> Outcome {
    const BYTES_PER_S: u64 = 10_000;
    let world = &mut world_with(Settings { window_messages, ..settings() })?;
    offer(world, 4000)?;
    drain(world)?;
    let alone_s = sender_report(world).log_bytes / BYTES_PER_S;
    restart_receiver_on(world, SimDisk::default());
    (world.forward.bytes_per_s, world.load) = (Some(BYTES_PER_S), 1.0);
    let began = world.now;
    world.run_until("the backfill", |world| world.is_healthy())?;
    assert!((world.now - began).as_secs() < alone_s * 4, "the backfill took {:?} for {alone_s} s", world.now - began);
    Ok(())
}

fn backfill_beside_live_messages(narrows_after_bytes: u64) -> Outcome {
    const BYTES_PER_S: u64 = 125_000;
    let world = &mut world()?;
    offer(world, 30_000)?;
    drain(world)?;
    let backfill_s = sender_report(world).log_bytes / BYTES_PER_S;
    assert!(backfill_s > 30);
    restart_receiver_on(world, SimDisk::default());
    world.run_until("the narrowing", |world| receiver(world).report().refilled_bytes >= narrows_after_bytes)?;
    (world.forward.bytes_per_s, world.load) = (Some(BYTES_PER_S), 0.05);
    let began = world.now;
    while world.now < began + A_WHILE || !world.is_healthy() {
        let (goal, since) = (sender_report(world).synced_through + 1, world.now);
        world.run_until("a live message", |world| sender_report(world).saved_through >= goal)?;
        assert!(world.now - since < Duration::from_secs(5), "a live message waited {:?}", world.now - since);
    }
    assert!((world.now - began).as_secs() < backfill_s * 5 / 4, "the path was not kept full");
    Ok(())
}
