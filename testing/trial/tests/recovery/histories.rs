//! Both disks were once rolled back, and the stream went on. One end is then restored from the abandoned history.

use scree_log::Register;
use scree_stream::{Checkpoint, WRITER_EPOCHS_MAX};

use super::*;

const COMMON: u64 = 10;

#[test]
fn an_end_with_an_abandoned_history_stops_both_and_spoils_nothing() -> Outcome {
    for (end, dead, live) in [(0, 100, 20), (1, 100, 20), (0, 20, 100), (1, 20, 100)] {
        let (world, backups) = &mut world_after_a_rollback(dead, live, None)?;
        let restart = [restart_sender_on, restart_receiver_on][end];
        restart_both_with(world, restart, backups[end].snapshot());
        watch_for_dead_messages(world)?;
        await_stop(world)?;

        restart_both_with(world, restart, SimDisk::default());
        world.run_until("the backfill", |world| world.is_healthy())?;
        assert_eq!(sender_report(world).saved_through, COMMON + live);
        watch_for_dead_messages(world)?;
    }
    Ok(())
}

/// Alone, it is still refused, and the receiver says so.
#[test]
fn a_stray_sender_of_an_abandoned_history_ends_no_reads_beside_the_current_one() -> Outcome {
    let (world, [backup, _]) = &mut world_after_a_rollback(20, 100, None)?;
    world.add_site(backup.snapshot());
    world.start_sender(1).unwrap();
    let end = world.now + 5 * A_WHILE;
    world.run_until("the time to pass", |world| {
        assert_eq!(receiver(world).report().stop, None, "readers are sent away");
        world.now >= end
    })?;
    world.sites.remove(0);
    world.start_sender(0).unwrap();
    assert_eq!(await_stop(world)?, Stop::OtherAnchor);
    assert!(receiver(world).report().has_refused_far_end);
    Ok(())
}

/// As the current sender is without the fast router.
#[test]
fn nor_does_it_beside_one_that_is_slow_to_claim() -> Outcome {
    let world = &mut world_with_a_stray_beside_a_slow_sender()?;
    let end = world.now + 30 * A_WHILE;
    world.run_until("the time to pass", |world| {
        assert!(read(world, 1, false).is_ok() && receiver(world).check_running().is_ok(), "readers are sent away");
        world.now >= end
    })?;
    assert_eq!((sender_report(world).state, receiver(world).report().state), (State::Running, State::Running));
    Ok(())
}

#[test]
fn nor_does_it_if_it_is_the_first_to_reach_a_restarted_receiver() -> Outcome {
    let world = &mut world_with_a_stray_beside_a_slow_sender()?;
    world.run_for(A_WHILE)?;
    world.start_receiver().unwrap();
    world.run_until("the current sender", |world| {
        assert!(read(world, 1, false).is_ok(), "readers are sent away");
        receiver(world).report().state == State::Running
    })
}

#[test]
fn nor_does_the_receivers_status_show_its_stop() {
    let world = &mut world_with_a_stray_beside_a_slow_sender().unwrap();
    world.run_for(A_WHILE).unwrap();
    assert_eq!(receiver(world).report().stop, None, "the status shows a stop");
}

/// Until the current sender bids again, this is just that machine on the wrong folder. So is one of another stream.
#[test]
fn nor_does_that_of_one_with_a_copy_of_the_anchor() -> Outcome {
    for is_other_stream in [false, true] {
        let (world, [backup, _]) = &mut world_after_a_rollback(20, 100, None)?;
        world.add_site(if is_other_stream {
            World::new(2, settings(), 0).sites[0].host.disk.snapshot()
        } else {
            backup.snapshot()
        });
        world.sites[1].host.anchor = world.sites[0].host.anchor.snapshot();
        world.start_sender(1).unwrap();
        for state in [State::Stopped, State::Running] {
            let end = world.now + Duration::from_secs(1);
            world.run_until("the next state", |world| {
                assert!(
                    read(world, 1, false).is_ok() && receiver(world).check_running().is_ok(),
                    "readers are sent away"
                );
                assert!(world.now < end, "the status shows a stop, or never did");
                receiver(world).report().state == state
            })?;
        }
        for _ in 0..3 {
            world.run_for(A_WHILE)?;
            assert_eq!(receiver(world).report().state, State::Running);
        }
    }
    Ok(())
}

/// Known issue (`journal/bugs/stray-sender-holds-up-the-stream.md`).
#[test]
#[should_panic(expected = "readers are sent away")]
fn nor_does_that_one_beside_a_sender_that_is_slow_to_claim() {
    let (world, [backup, _]) = &mut world_after_a_rollback(20, 100, None).unwrap();
    world.add_site(backup.snapshot());
    world.sites[1].host.anchor = world.sites[0].host.anchor.snapshot();
    world.start_sender(1).unwrap();
    world.sites[0].host.paused_until = world.now + 2 * A_WHILE;
    world.run_for(A_WHILE).unwrap();
    assert!(read(world, 1, false).is_ok(), "readers are sent away");
}

#[test]
fn the_stop_of_the_machine_that_served_last_does_end_reads() -> Outcome {
    let (world, [backup, _]) = &mut world_after_a_rollback(20, 100, None)?;
    restart_sender_on(world, backup.snapshot());
    world.run_until("a stop", |world| matches!(read(world, 1, false), Err(ReadError::Stopped(_))))
}

fn world_with_a_stray_beside_a_slow_sender() -> Result<World, Violation> {
    let (mut world, [backup, _]) = world_after_a_rollback(20, 100, None)?;
    world.add_site(backup);
    world.start_sender(1).unwrap();
    world.sites[0].host.paused_until = world.now + 20 * A_WHILE;
    Ok(world)
}

/// Only the last agreement shows which folder is the later, as with those of an earlier version.
#[test]
fn an_abandoned_history_displaces_nothing_although_there_are_no_generations_and_no_anchors() -> Outcome {
    for dead in [10, 20, 100] {
        let (world, [_, backup]) = &mut world_after_a_rollback(dead, 0, None)?;
        assert_eq!(sender(world).handle_submit("live", 1, &[[7; 100]; 20]), None);
        world.run_until("the receipt", |world| sender_report(world).saved_through == COMMON + 20)?;
        for disk in [&world.sites[0].host.disk, &*backup] {
            Register::discard(disk, "generation").unwrap();
        }
        (world.sites[0].host.anchor, world.receiver.anchor) = Default::default();
        restart_both_with(world, restart_receiver_on, backup.snapshot());
        watch_for_dead_messages(world)?;
        await_stop(world)?;
    }
    Ok(())
}

/// The sender's disk does not yet know that those messages are saved, so they look like ones that were replaced.
#[test]
fn an_abandoned_history_does_not_displace_what_was_saved_since_the_last_checkpoint() -> Outcome {
    for (dead, is_noted) in [10, 20, 100].into_iter().flat_map(|dead| [(dead, false), (dead, true)]) {
        let (world, [_, backup]) = &mut world_after_a_rollback(dead, 0, None)?;
        save_and_restore_at_once(world, backup, is_noted)?;
        await_stop(world)?;

        restart_both_with(world, restart_receiver_on, SimDisk::default());
        world.run_until("the backfill", |world| world.is_healthy())?;
        assert_eq!(sender_report(world).saved_through, COMMON + 20);
    }
    Ok(())
}

/// That batch had the writer epoch, so only the marks of those behind it show the fork.
#[test]
fn an_abandoned_history_displaces_nothing_although_the_first_batch_since_the_checkpoint_is_damaged() -> Outcome {
    for (dead, first) in [(10, 5), (10, 10), (20, 10), (100, 10)] {
        let (world, [_, backup]) = &mut world_after_a_rollback(dead, 0, None)?;
        save_with_the_first_batch_damaged(world, first)?;
        hold_receipts_back(world);
        demand_a_stop_beside(world, backup)?;
    }
    Ok(())
}

/// The anchors went back too, so the abandoned history has the later generation.
#[test]
fn the_history_of_two_machines_that_were_put_back_whole_displaces_nothing_either() -> Outcome {
    for dead in [10, 20, 100] {
        let (abandoned, [_, backup]) = &mut world_after_a_rollback(dead, 0, None)?;
        restart_both_with(abandoned, restart_receiver_on, backup.snapshot());
        save(abandoned, "dead", 0)?;
        let (world, _) = &mut world_after_a_rollback(0, 0, None)?;
        save_and_restore_at_once(world, &abandoned.receiver.disk, true)?;
        await_stop(world)?;

        let (world, _) = &mut world_after_a_rollback(0, 0, None)?;
        save_with_the_first_batch_damaged(world, 10)?;
        demand_a_stop_beside(world, &abandoned.receiver.disk)?;
    }
    Ok(())
}

/// Here and in the next three no disk is current, and only the sender's anchor tells that generation from a successor's.
#[test]
fn such_a_history_is_known_to_a_sender_that_has_lost_its_folder() {
    let (world, _) = &mut world_after_a_rollback(0, 20, None).unwrap();
    restart_sender_on(world, SimDisk::default());
    demand_a_stop_beside_a_later_generation(world, None).unwrap();
}

#[test]
fn such_a_history_is_known_to_a_sender_on_an_old_folder() {
    let (world, [backup, _]) = &mut world_after_a_rollback(0, 20, None).unwrap();
    restart_sender_on(world, backup.snapshot());
    demand_a_stop_beside_a_later_generation(world, None).unwrap();
}

#[test]
fn such_a_history_is_known_after_its_place_was_pruned_although_the_senders_writer_epoch_is_damaged() {
    let (world, _) = &mut world_after_a_rollback(0, 0, None).unwrap();
    save_with_the_first_batch_damaged(world, 10).unwrap();
    demand_a_stop_beside_a_later_generation(world, Some(4000)).unwrap();
}

/// It ends before what was saved. Or it is in the sender's folder, beside an empty receiver, whose anchor is enough.
#[test]
fn such_a_history_is_taken_only_on_purpose_whatever_its_length_and_its_end() -> Outcome {
    for (end, dead, is_whole_machine) in
        [10, 300].into_iter().flat_map(|it| [(1, it, false), (0, it, false), (0, it, true)])
    {
        let (world, _) = &mut world_after_a_rollback(0, 20, None)?;
        let abandoned = world_of_a_later_generation(dead, None)?;
        let mut disks = [abandoned.sites[0].host.disk.snapshot(), abandoned.receiver.disk.snapshot()];
        disks[1 - end] = SimDisk::default();
        let [senders, receivers] = disks;
        if is_whole_machine {
            world.sites[0].host.anchor = abandoned.sites[0].host.anchor.snapshot();
        }
        restart_sender_on(world, senders);
        restart_receiver_on(world, receivers);
        watch_for_dead_messages(world)?;
        let stop = if dead == 10 { Stop::Outdated } else { Stop::Unvouched };
        assert_eq!(sender_report(world).stop, Some(stop), "{dead} messages at end {end}");
        if stop == Stop::Unvouched {
            overrule_the_receiver(world);
            watch_for_dead_messages(world)?;
            assert_eq!(sender_report(world).stop, Some(Stop::Outdated), "{dead} messages at end {end}");
        }

        overrule_the_receiver(world);
        world.run_until("the backfill", |world| world.is_healthy())?;
        restart_both_with(world, restart_sender_on, SimDisk::default());
        world.run_until("a plain backfill", |world| world.is_healthy())?;
        assert_eq!(sender_report(world).saved_through, COMMON + dead);
    }
    Ok(())
}

#[test]
fn a_reader_that_may_be_behind_gets_nothing_of_an_abandoned_history() -> Outcome {
    for (dead, live) in [(20, 100), (100, 20), (20, 0)] {
        let (world, [_, backup]) = &mut world_after_a_rollback(dead, live, None)?;
        world.sites[0].host.kill();
        world.start_receiver().unwrap();
        assert!(read(world, COMMON + live.min(1), true).is_ok_and(|it| it > 0));
        restart_receiver_on(world, backup.snapshot());
        assert!(read(world, COMMON, true).is_ok_and(|it| it == 1));
        assert!(matches!(read(world, COMMON + 1, true), Err(ReadError::Unproven { .. })));
    }
    Ok(())
}

/// It is shorter than the stream, as an earlier backup would be.
#[test]
fn a_rollback_to_an_abandoned_history_is_named_from_the_fork() -> Outcome {
    let (world, [senders, receivers]) = &mut world_after_a_rollback(20, 100, None)?;
    restart_sender_on(world, senders.snapshot());
    restart_receiver_on(world, receivers.snapshot());
    overrule_stop(world, Stop::Outdated)?;
    world.run_until("two copies", |world| world.is_healthy())?;
    assert_eq!(Vec::from_iter(sender_report(world).rolled_back.iter()), [Span::new(COMMON + 1, COMMON + 100)]);
    Ok(())
}

#[test]
fn an_abandoned_history_is_adopted_if_the_stream_has_not_gone_on_without_it() -> Outcome {
    let (world, [_, backup]) = &mut world_after_a_rollback(100, 0, None)?;
    restart_both_with(world, restart_receiver_on, backup.snapshot());
    world.run_until("the backfill", |world| world.is_healthy())?;
    assert_eq!(sender_report(world).saved_through, COMMON + 100);
    Ok(())
}

#[test]
fn an_abandoned_history_is_known_after_its_place_was_pruned() -> Outcome {
    for (end, dead, live) in [(0, 300, 20), (1, 300, 20), (0, 20, 300), (1, 20, 300)] {
        let (world, backups) = &mut world_after_a_rollback(dead, live, Some(4000))?;
        restart_both_with(world, [restart_sender_on, restart_receiver_on][end], backups[end].snapshot());
        watch_for_dead_messages(world)?;
        await_stop(world)?;
    }
    Ok(())
}

#[test]
fn an_abandoned_history_is_known_after_its_place_was_pruned_and_many_starts() -> Outcome {
    let (world, [_, backup]) = &mut world_after_a_rollback(20, 300, Some(4000))?;
    for seq in 301..560 {
        world.start_sender(0).unwrap();
        world.run_until("health", |world| world.is_healthy())?;
        assert_eq!(sender(world).handle_submit("live", seq, &[b"x"]), None);
        world.run_until("the receipt", |world| sender_report(world).saved_through == COMMON + seq)?;
    }
    restart_both_with(world, restart_receiver_on, backup.snapshot());
    watch_for_dead_messages(world)?;
    await_stop(world).map(drop)
}

#[test]
fn an_abandoned_history_does_not_pass_for_true_after_more_starts_than_are_remembered() -> Outcome {
    for end in 0..2 {
        let (world, backups) = &mut world_after_a_rollback(20, 300, Some(4000))?;
        outlive_the_writer_epochs(world)?;
        restart_both_with(world, [restart_sender_on, restart_receiver_on][end], backups[end].snapshot());
        watch_for_dead_messages(world)?;
        assert_eq!(sender_report(world).stop, Some(Stop::TooOld { position: COMMON + 20 }));
        restart_both_with(world, [restart_sender_on, restart_receiver_on][end], SimDisk::default());
        world.run_until("the backfill", |world| world.is_healthy())?;
    }
    Ok(())
}

/// Nothing of the fork is left, so a true backup from before the upgrade is refused too.
#[test]
fn an_abandoned_history_from_before_there_were_writer_epochs_is_known_after_its_place_was_pruned() {
    let (world, [_, backup]) = &mut world_after_a_rollback(20, 300, Some(4000)).unwrap();
    let disks = [&world.sites[0].host.disk, &world.receiver.disk, backup];
    edit_checkpoints(disks, |checkpoint| checkpoint.counts.writer_epochs = Default::default());
    world.settings.keep_bytes = None;
    restart_both_with(world, restart_receiver_on, backup.snapshot());
    watch_for_dead_messages(world).unwrap();
}

#[test]
fn a_true_backup_from_before_there_were_writer_epochs_is_taken_on_the_operators_word() -> Outcome {
    for end in 0..2 {
        let (world, backups) = &mut world_after_a_rollback(0, 300, Some(4000))?;
        let disks = [&world.sites[0].host.disk, &world.receiver.disk, &backups[end]];
        edit_checkpoints(disks, |checkpoint| checkpoint.counts.writer_epochs = Default::default());
        restart_both_with(world, [restart_sender_on, restart_receiver_on][end], backups[end].snapshot());
        assert_eq!(await_stop(world)?, Stop::TooOld { position: COMMON });
        overrule_the_receiver(world);
        // The anchors still name the writer epochs that were edited out.
        world.run_for(A_WHILE)?;
        assert_eq!(sender_report(world).stop, Some(Stop::Outdated));
        overrule_the_receiver(world);
        world.run_until("the backfill", |world| world.is_healthy())?;
    }
    Ok(())
}

/// If the sender's log still has the place, that vouches for it. Otherwise nothing does, and it may be the last copy.
#[test]
fn a_backups_last_commit_is_kept_after_more_starts_than_are_remembered() -> Outcome {
    for keep_bytes in [None, Some(4000)] {
        let (world, _) = &mut world_after_a_rollback(20, 20, keep_bytes)?;
        world.receiver.disk.fail_syncs(u32::MAX);
        assert_eq!(sender(world).handle_submit("live", 21, &[b"last copy"]), None);
        world.run_for(A_WHILE)?;
        let backup = world.receiver.disk.snapshot();
        world.receiver.disk.fail_syncs(0);
        outlive_the_writer_epochs(world)?;
        restart_both_with(world, restart_receiver_on, backup);
        world.run_until("a verdict", |world| world.is_healthy() || sender_report(world).stop.is_some())?;
        if keep_bytes.is_some() {
            assert_eq!(receiver(world).report().synced_through, COMMON + 21, "the commit has gone");
        }
        assert_eq!(sender_report(world).stop.is_some(), keep_bytes.is_some());
    }
    Ok(())
}

/// Saves many messages, and makes both checkpoints say that each had an incarnation of its own.
fn outlive_the_writer_epochs(world: &mut World) -> Outcome {
    world.settings.window_messages = 2 * WRITER_EPOCHS_MAX as u64;
    world.twins.guests.push("many");
    world.start_sender(0).unwrap();
    world.run_until("health", |world| world.is_healthy())?;
    for first_seq in (1..WRITER_EPOCHS_MAX as u64).step_by(4096) {
        assert_eq!(sender(world).handle_submit("many", first_seq, &[[]; 4096]), None);
        world.run_for(Duration::from_millis(50))?;
    }
    world.run_for(A_WHILE)?;
    edit_checkpoints([&world.sites[0].host.disk, &world.receiver.disk], |checkpoint| {
        // The anchors know the last.
        let writer_epoch = checkpoint.counts.writer_epochs.at(checkpoint.mark.position).unwrap();
        for position in (0..checkpoint.mark.position).rev().take(WRITER_EPOCHS_MAX) {
            checkpoint.counts.writer_epochs.insert(position, writer_epoch);
        }
    });
    Ok(())
}

fn edit_checkpoints<const N: usize>(disks: [&SimDisk; N], edit: fn(&mut Checkpoint)) {
    for disk in disks {
        let (mut register, bytes) = Register::open(Arc::new(disk.clone()), "checkpoint").unwrap();
        let mut checkpoint = scree_base::decode(&bytes.unwrap()).unwrap();
        edit(&mut checkpoint);
        register.store(&encode(&checkpoint)).unwrap();
    }
}

/// Gives the abandoned disks too.
fn world_after_a_rollback(dead: u64, live: u64, keep_bytes: Option<u64>) -> Result<(World, [SimDisk; 2]), Violation> {
    let mut world = World::new(1, Settings { keep_bytes, ..settings() }, 0);
    world.followers.clear();
    world.twins.guests = vec!["common", "dead", "live"];
    let snapshots = |world: &World| [world.sites[0].host.disk.snapshot(), world.receiver.disk.snapshot()];
    save(&mut world, "common", COMMON)?;
    let [senders, receivers] = snapshots(&world);
    save(&mut world, "dead", dead)?;
    let abandoned = snapshots(&world);
    restart_receiver_on(&mut world, receivers);
    restart_sender_on(&mut world, senders);
    if dead > 0 {
        overrule_stop(&mut world, Stop::Outdated)?;
    }
    save(&mut world, "live", live)?;
    Ok((world, abandoned))
}

fn save(world: &mut World, name: &str, messages: u64) -> Outcome {
    world.run_until("health", |world| world.is_healthy())?;
    for first_seq in (1..=messages).step_by(10) {
        assert_eq!(sender(world).handle_submit(name, first_seq, &[[7; 100]; 10]), None);
        world.run_for(Duration::from_millis(50))?;
    }
    world.run_for(A_WHILE)
}

fn save_and_restore_at_once(world: &mut World, receivers: &SimDisk, is_noted: bool) -> Outcome {
    assert_eq!(sender(world).handle_submit("live", 1, &[[7; 100]; 20]), None);
    world.run_until("the receipt", |world| sender_report(world).saved_through == COMMON + 20)?;
    if !is_noted {
        hold_receipts_back(world);
    }
    restart_both_with(world, restart_receiver_on, receivers.snapshot());
    watch_for_dead_messages(world)
}

fn save_with_the_first_batch_damaged(world: &mut World, first: usize) -> Outcome {
    let (disk, earlier) = (world.sites[0].host.disk.clone(), world.sites[0].host.disk.snapshot());
    for (seq, payloads) in [(1, vec![b"the first"; first]), (first as u64 + 1, vec![b"the later"; 20 - first])] {
        assert_eq!(sender(world).handle_submit("live", seq, &payloads), None);
        world.run_for(A_WHILE)?;
    }
    hold_checkpoint_back(&earlier, &disk);
    let (name, offset) = super::damage::find_text(&disk, b"the first");
    disk.flip_bit(&name, 8 * offset);
    Ok(())
}

fn demand_a_stop_beside(world: &mut World, receivers: &SimDisk) -> Outcome {
    restart_both_with(world, restart_receiver_on, receivers.snapshot());
    watch_for_dead_messages(world)?;
    await_stop(world)?;
    super::damage::find_text(&world.sites[0].host.disk, b"the later");
    Ok(())
}

/// From before both machines were put back whole.
fn world_of_a_later_generation(dead: u64, keep_bytes: Option<u64>) -> Result<World, Violation> {
    let (mut abandoned, _) = world_after_a_rollback(0, 0, keep_bytes)?;
    for _ in 0..3 {
        abandoned.start_sender(0).and(abandoned.start_receiver()).unwrap();
        save(&mut abandoned, "dead", 0)?;
    }
    save(&mut abandoned, "dead", dead).map(|()| abandoned)
}

fn overrule_the_receiver(world: &mut World) {
    world.receiver.overrule_only().unwrap();
    world.start_receiver().unwrap();
}

fn demand_a_stop_beside_a_later_generation(world: &mut World, keep_bytes: Option<u64>) -> Outcome {
    let abandoned = world_of_a_later_generation(300, keep_bytes)?;
    restart_both_with(world, restart_receiver_on, abandoned.receiver.disk.snapshot());
    world.run_until("a verdict", |world| world.is_healthy() || sender_report(world).stop.is_some())?;
    assert!(sender_report(world).saved_through < COMMON + 300, "the abandoned history was taken");
    await_stop(world).map(drop)
}

fn restart_both_with(world: &mut World, restart: fn(&mut World, SimDisk), disk: SimDisk) {
    world.start_sender(0).and(world.start_receiver()).unwrap();
    restart(world, disk);
}

fn watch_for_dead_messages(world: &mut World) -> Outcome {
    let end = world.now + A_WHILE;
    world.run_until("the time to pass", |world| {
        let Process { endpoint, store, .. } = world.receiver.process.as_ref().unwrap();
        let messages = store.reader(COMMON + 1, false).read(&endpoint.horizon(), 1).unwrap_or_default();
        assert!(messages.iter().all(|message| message.producer != "dead"), "a reader got the abandoned history");
        world.now >= end
    })
}
