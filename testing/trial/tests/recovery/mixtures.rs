//! Folders that hold the files of several times: slow or incremental backups, and restores over a folder.

use rand::SeedableRng;
use scree_trial::{Dice, copy_file};

use super::*;

/// A backup program gets the log from before the sender's recovery, and the checkpoint from after it.
#[test]
fn a_backup_that_spans_an_adoption_can_be_restored() -> Outcome {
    for (seed, is_copied) in (0..8).zip([is_small, |name: &str| name.starts_with("checkpoint")].into_iter().cycle()) {
        let (world, old) = &mut world_and_backup_with_a_dead_branch(seed, 1)?;
        restart_sender_on(world, old.clone());
        let backup = old.snapshot();
        world.run_until("the backfill", |world| world.is_healthy())?;
        copy(old, &backup, is_copied);
        restart_sender_on(world, backup);
        demand_a_true_copy(world)?;
    }
    Ok(())
}

/// The long branch takes more than one backfill, so its front was served before any writer epoch showed the fork.
#[test]
fn a_backup_that_is_copied_over_a_backfilled_folder_changes_no_position() -> Outcome {
    for (seed, messages) in (0..8).zip([160, 3, 400].into_iter().cycle()) {
        let (world, old) = &mut world_and_backup_with_a_dead_branch(seed, messages)?;
        let folder = world.sites[0].host.disk.snapshot();
        copy(old, &folder, if seed < 6 { |_| true } else { |name| !is_small(name) });
        restart_sender_on(world, folder);
        demand_a_true_copy(world)?;
    }
    Ok(())
}

#[test]
fn a_confirmation_beyond_a_rollback_releases_no_new_message() -> Outcome {
    let (world, end, _) = &mut world_after_a_rollback(|name| name.starts_with("retention"))?;
    assert_eq!(receiver(world).report().confirmed_through, Some(*end));
    Ok(())
}

#[test]
fn nor_does_it_if_that_backup_is_restored_again() -> Outcome {
    let (world, end, backup) = &mut world_after_a_rollback(|name| name.starts_with("retention"))?;
    world.twins.guests = vec!["new"];
    assert_eq!(sender(world).handle_submit("new", 1, &[b"x"; 400]), None);
    world.run_for(A_WHILE)?;
    restart_receiver_on(world, backup.snapshot());
    world.run_until("the backfill", |world| world.is_healthy())?;
    assert_eq!(receiver(world).report().confirmed_through, Some(*end));
    Ok(())
}

/// The backup has its checkpoint from before a rollback's end, and its verified extents and a file beyond a gap from
/// after that.
#[test]
fn late_verified_extents_vouch_for_no_file_of_an_abandoned_history() -> Outcome {
    let save = |world: &mut World, word: &str, seqs: std::ops::Range<u64>| {
        seqs.into_iter().try_for_each(|seq| {
            assert_eq!(sender(world).handle_submit("p", seq, &[format!("{word} {seq:<2000}")]), None);
            world.run_for(A_WHILE)
        })
    };
    let new_world = |seed| {
        let mut world = World::new(seed, settings(), 0);
        (world.followers, world.twins.guests) = (Vec::new(), vec!["p"]);
        world
    };
    for is_senders in [false, true] {
        let world = &mut new_world(1);
        world.run_until("two copies", |world| world.is_healthy())?;
        save(world, "both", 1..3)?;
        let [senders, receivers] = [&world.sites[0].host.disk, &world.receiver.disk].map(SimDisk::snapshot);
        save(world, "dead", 3..7)?;
        let (disk, backup) = match is_senders {
            true => (&world.sites[0].host.disk, senders.snapshot()),
            false => (&world.receiver.disk, receivers.snapshot()),
        };
        copy(disk, &backup, |name| name.starts_with("ties") || name.starts_with("00000000000000000005-"));

        let world = &mut new_world(2);
        restart_sender_on(world, senders);
        restart_receiver_on(world, receivers);
        choose_rollback(world)?;
        world.run_until("the rollback", |world| world.is_healthy())?;
        save(world, "true", 3..9)?;
        [restart_receiver_on, restart_sender_on][usize::from(is_senders)](world, backup);
        world.run_for(3 * A_WHILE)?;
        let Process { store, endpoint, .. } = world.receiver.process.as_ref().unwrap();
        let messages = store.reader(5, true).read(&endpoint.horizon(), 1).unwrap();
        assert!(messages[0].payload.starts_with(b"true"), "a dead message is read");
        assert!(world.is_healthy(), "it has stopped");
    }
    Ok(())
}

/// An update of the backup after a rollback broke off before the verified extents. Either history may be the longer.
#[test]
fn nor_do_early_ones() -> Outcome {
    let mut cases = (0..2).flat_map(|end| [(end, 6, true), (end, 12, true), (end, 6, false)]);
    cases.try_for_each(|(end, last_dead, is_stamped)| restore_early_extents(end, last_dead, is_stamped))
}

/// Nothing but the hash chain tells them from the late verified extents of the true history.
#[test]
fn nor_do_those_of_an_earlier_version_that_go_beyond_the_checkpoint() -> Outcome {
    (0..2).try_for_each(|end| restore_early_extents(end, 12, false))
}

/// Leaves the verified extents as an earlier version had them: for all of each start's files, and without a history.
fn strip_history(disk: &SimDisk) {
    let ends = scree_log::Log::open(Arc::new(disk.snapshot()), 0, [0; 32]).unwrap().written();
    let extents = Vec::from_iter(ends.iter().map(|(&writer, spans)| (writer, spans.iter().next_back().unwrap().last)));
    scree_log::Register::discard(disk, "ties.proven").unwrap();
    super::upgrades::store(disk, "ties", encode(&extents));
}

fn restore_early_extents(end: usize, last_dead: u64, is_stamped: bool) -> Outcome {
    let world = &mut quiet_world(1, settings());
    save_each(world, "both", 1..=2)?;
    let pair = snapshots(world);
    save_each(world, "dead", 3..=last_dead)?;
    let backup = snapshots(world)[end].clone();
    if !is_stamped {
        strip_history(&backup);
    }

    let world = &mut roll_back(pair, settings());
    save_each(world, "true", 3..=8)?;
    copy(&snapshots(world)[end], &backup, |name| !name.starts_with("ties"));
    // Otherwise chance would decide which of two files is read.
    let names = snapshots(world)[end].list().unwrap();
    backup.remove(names.iter().find(|name| name.starts_with("00000000000000000005-")).unwrap()).unwrap();
    [restart_sender_on, restart_receiver_on][end](world, backup);
    world.run_for(3 * A_WHILE)?;
    if end == 0 {
        restart_receiver_on(world, SimDisk::default());
        world.run_for(3 * A_WHILE)?;
    }
    assert!((3..=8).all(|position| !begins_with(world, position, "dead")), "a dead message is read");
    assert!((3..=8).all(|position| begins_with(world, position, "true")) && world.is_healthy());
    Ok(())
}

/// There was no rollback, and the sender no longer has that place. The receiver restarts before they meet.
#[test]
fn late_verified_extents_of_the_true_history_vouch_for_a_last_copy_beyond_a_gap() -> Outcome {
    let world = &mut quiet_world(1, settings());
    save_each(world, "true", 1..=2)?;
    let backup = world.receiver.disk.snapshot();
    save_each(world, "true", 3..=6)?;
    copy(&world.receiver.disk, &backup, |name| name.starts_with("ties") || name.starts_with("00000000000000000005-"));
    save_each(world, "true", 7..=8)?;
    demand_the_last_copy_of_5(world, backup)
}

/// A backup of a running earlier version, whose checkpoint was copied a moment after the rest.
#[test]
fn so_do_the_writer_epochs_for_an_earlier_versions_files() -> Outcome {
    let world = &mut quiet_world(1, settings());
    save_each(world, "true", 1..=2)?;
    world.start_sender(0).unwrap();
    save_each(world, "true", 3..=5)?;
    let backup = world.receiver.disk.snapshot();
    strip_history(&backup);
    save_each(world, "true", 6..=6)?;
    copy(&world.receiver.disk, &backup, |name| name.starts_with("checkpoint"));
    save_each(world, "true", 7..=8)?;
    demand_the_last_copy_of_5(world, backup)
}

/// An earlier version has run in between, and the file at the end of its incarnation is gone.
#[test]
fn so_do_those_that_an_earlier_version_has_written_beside_an_old_history() -> Outcome {
    let world = &mut quiet_world(1, settings());
    save_each(world, "true", 1..=2)?;
    let before = world.receiver.disk.snapshot();
    world.start_receiver().unwrap();
    save_each(world, "true", 3..=6)?;
    world.start_receiver().unwrap();
    save_each(world, "true", 7..=8)?;
    let folder = world.receiver.disk.snapshot();
    copy(&before, &folder, |name| name.starts_with("ties.proven"));
    let is_gone = |name: &&String| name.starts_with("00000000000000000006-") || name.contains("milestone");
    folder.list().unwrap().iter().filter(is_gone).for_each(|name| folder.remove(name).unwrap());
    demand_the_last_copy_of_5(world, folder)
}

/// The folder's history of the verified extents knows nothing of that backup's files.
#[test]
fn so_do_those_of_an_earlier_versions_backup_that_is_copied_over_a_folder() -> Outcome {
    let world = &mut quiet_world(1, settings());
    save_each(world, "true", 1..=5)?;
    let backup = world.receiver.disk.snapshot();
    save_each(world, "true", 6..=7)?;
    restart_receiver_on(world, SimDisk::default());
    save_each(world, "true", 8..=14)?;
    let folder = SimDisk::default();
    copy(&world.receiver.disk, &folder, |name| is_small(name) || name.starts_with("0000000000000000001"));
    copy(&backup, &folder, |name| !name.starts_with("ties.proven") && !name.contains("milestone"));
    demand_the_last_copy_of_5(world, folder)
}

/// The abandoned history has gone on from position 2 in the same incarnation, or in another. Nobody has the true files.
#[test]
fn the_writer_epochs_prove_an_abandoned_historys_files_only_up_to_the_fork() -> Outcome {
    for is_restarted in [false, true] {
        let world = &mut quiet_world(1, settings());
        save_each(world, "both", 1..=2)?;
        let pair = snapshots(world);
        is_restarted.then(|| world.start_sender(0).unwrap());
        save_each(world, "dead", 3..=6)?;
        let backup = world.receiver.disk.snapshot();
        strip_history(&backup);

        let world = &mut roll_back(pair, settings());
        save_each(world, "true", 3..=8)?;
        copy(&world.receiver.disk, &backup, |name| name.starts_with("checkpoint"));
        restore_the_last_copy(world, backup)?;
        assert!((3..=6).all(|position| matches!(read(world, position, true), Err(ReadError::Lost { .. }))));
        assert!((1..=2).all(|position| begins_with(world, position, "both")), "the last copy is hidden");
    }
    Ok(())
}

/// Its last copy is not removed, and counts once the files after it are back.
#[test]
fn a_last_copy_between_two_gaps_waits_for_the_hash_chain() -> Outcome {
    let world = &mut quiet_world(1, settings());
    let whole = restore_5_between_two_gaps(world)?;
    assert!(matches!(read(world, 5, true), Err(ReadError::Unvouched { .. })));
    world.receiver.kill();
    copy(&whole, &world.receiver.disk, |name| !is_small(name) && name > "00000000000000000006");
    world.start_receiver().unwrap();
    assert!(begins_with(world, 5, "true"), "the last copy is hidden");
    Ok(())
}

#[test]
fn a_last_copy_between_two_gaps_is_never_called_lost_and_is_served_on_an_operators_word() -> Outcome {
    let world = &mut quiet_world(1, settings());
    restore_5_between_two_gaps(world)?;
    for report in world.reports().into_iter().flatten() {
        assert!(report.unproven.iter().eq([Span::new(2, 5)]) && report.lost.within(&report.unproven).is_empty());
    }
    super::upgrades::vouch_at_receiver(world).unwrap();
    for _ in 0..2 {
        world.run_for(A_WHILE)?;
        assert!(begins_with(world, 5, "true"), "the last copy is hidden");
        world.start_receiver().unwrap();
    }
    Ok(())
}

#[test]
fn files_that_are_put_back_are_proven_from_below_the_low_watermark_too() -> Outcome {
    let settings = Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() };
    let world = &mut quiet_world(1, settings);
    save_each(world, "true", 1..=6)?;
    let backup = world.receiver.disk.snapshot();
    save_each(world, "true", 7..=10)?;
    receiver(world).handle_confirm("reader", 2).unwrap();
    world.run_for(A_WHILE)?;
    assert_eq!(receiver(world).report().pruned_through, 2);
    world.settings.keep_bytes = None;
    restore_the_last_copy(world, SimDisk::default())?;
    assert!(matches!(read(world, 3, true), Err(ReadError::Lost { .. })));
    world.receiver.kill();
    copy(&backup, &world.receiver.disk, |name| name.ends_with(".log"));
    world.start_receiver().unwrap();
    world.run_for(3 * A_WHILE)?;
    assert!((3..=5).all(|position| begins_with(world, position, "true")), "the last copy is hidden");
    Ok(())
}

/// It is beyond the retention's limits from the start.
#[test]
fn nor_is_it_pruned_before_every_disk_has_been_asked() -> Outcome {
    for seed in 0..4 {
        let world = &mut quiet_world(seed, settings());
        save_each(world, "true", 1..=5)?;
        let backup = SimDisk::default();
        copy(&world.receiver.disk, &backup, |name| !name.starts_with("00000000000000000001-"));
        strip_history(&backup);
        save_each(world, "true", 6..=6)?;
        copy(&world.receiver.disk, &backup, |name| name.starts_with("checkpoint"));
        save_each(world, "true", 7..=8)?;
        world.settings.keep_bytes = Some(0);
        restore_the_last_copy(world, backup)?;
        for seq in 9..=12 {
            assert_eq!(sender(world).handle_submit("p", seq, &[[7; 2000]]), None);
            world.run_for(A_WHILE)?;
        }
        let report = receiver(world).report();
        assert!(report.unproven.iter().eq([Span::new(2, 5)]) && report.pruned_through > 8, "{report:?}");
        assert!((2..=5).all(|position| world.receiver.disk.records().any(|it| it.span.contains(position))));
    }
    Ok(())
}

/// Gives a folder that has all files.
fn restore_5_between_two_gaps(world: &mut World) -> Result<SimDisk, scree_trial::clients::Violation> {
    save_each(world, "true", 1..=5)?;
    let backup = SimDisk::default();
    copy(&world.receiver.disk, &backup, |name| !name.starts_with("00000000000000000001-"));
    strip_history(&backup);
    save_each(world, "true", 6..=6)?;
    copy(&world.receiver.disk, &backup, |name| name.starts_with("checkpoint"));
    save_each(world, "true", 7..=8)?;
    let whole = world.sites[0].host.disk.snapshot();
    restore_the_last_copy(world, backup).map(|()| whole)
}

fn demand_the_last_copy_of_5(world: &mut World, backup: SimDisk) -> Outcome {
    restore_the_last_copy(world, backup)?;
    assert!(begins_with(world, 5, "true"), "the last copy is hidden");
    Ok(())
}

fn restore_the_last_copy(world: &mut World, backup: SimDisk) -> Outcome {
    world.sites[0].host.kill();
    let senders = world.sites[0].host.disk.clone();
    senders.list().unwrap().iter().filter(|name| name.ends_with(".log")).for_each(|name| senders.remove(name).unwrap());
    restart_receiver_on(world, backup);
    world.start_receiver().and(world.start_sender(0)).unwrap();
    world.run_for(3 * A_WHILE)
}

/// Each of the small files in turn, and then all but the checkpoint, is of a history in which the reader had confirmed
/// and both ends had pruned. The log is the true one, with the true checkpoint or that from before the rollback.
#[test]
fn no_small_file_of_an_abandoned_history_takes_a_message_from_a_named_reader() -> Outcome {
    let settings = Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() };
    let world = &mut quiet_world(1, settings.clone());
    save_each(world, "both", 1..=2)?;
    let pair = snapshots(world);
    save_each(world, "dead", 3..=7)?;
    receiver(world).handle_confirm("reader", 6).unwrap();
    world.run_for(A_WHILE)?;
    let dead = world.receiver.disk.snapshot();

    let choices =
        ["retention", "floor", "ties", "doubt", "alarms", "ages", "milestone", "retention floor ties milestone"];
    for (choice, is_overlaid) in choices.into_iter().flat_map(|choice| [(choice, false), (choice, true)]) {
        let world = &mut roll_back([pair[0].snapshot(), pair[1].snapshot()], settings.clone());
        save_each(world, "true", 3..=14)?;
        let folder = world.receiver.disk.snapshot();
        if is_overlaid {
            copy(&pair[1], &folder, |_| true);
        }
        let is_chosen = |name: &&String| choice.split(' ').any(|part| name.contains(part));
        dead.list().unwrap().iter().filter(is_chosen).for_each(|name| copy_file(&dead, &folder, name).unwrap());
        restart_receiver_on(world, folder);
        world.run_for(3 * A_WHILE)?;
        assert!((3..=14).all(|position| begins_with(world, position, "true")), "lost by {choice}, {is_overlaid}");
    }
    Ok(())
}

/// The receiver's anchor has forgotten them by the second session.
#[test]
fn a_rollback_names_what_a_dead_backlog_replaces_and_all_beyond_it_in_any_session() -> Outcome {
    for (backlog, has_anchor) in [3, 9].into_iter().flat_map(|backlog| [(backlog, false), (backlog, true)]) {
        let world = &mut quiet_world(1, settings());
        save_each(world, "both", 1..=2)?;
        assert_eq!(sender(world).handle_submit("p", 3, &vec![b"dead"; backlog]), None);
        without_the_anchor(world, run_commits);
        let backup = world.sites[0].host.disk.snapshot();
        restart_sender_on(world, SimDisk::default());
        world.forward.flush();
        save_each(world, "true", 3..=8)?;
        let anchor = if has_anchor { world.sites[0].host.anchor.clone() } else { SimDisk::default() };
        let receivers = Host { anchor: world.receiver.anchor.clone(), ..Host::new(SimDisk::default()) };

        let world = &mut quiet_world(2, settings());
        (world.sites[0].host, world.receiver) =
            (Host { anchor: anchor.clone(), ..Host::new(backup.clone()) }, receivers);
        if !has_anchor {
            world.replace_key(NodeId::SENDER);
        }
        world.start_sender(0).and(world.start_receiver()).unwrap();
        for stop in (!has_anchor && backlog >= 6).then_some(Stop::Unvouched).into_iter().chain([Stop::Outdated]) {
            assert_eq!(await_stop(world)?, stop);
            world.sites[0].host.overrule_only().unwrap();
            world.start_sender(0).unwrap();
        }
        world.run_until("the backlog", |world| world.reports()[1].as_ref().unwrap().synced_through > 2)?;
        world.back.flush();
        world.start_receiver().unwrap();
        world.run_until("two copies", |world| world.is_healthy())?;
        assert_eq!(
            Vec::from_iter(sender_report(world).rolled_back.iter()),
            [Span::new(if has_anchor { 3 } else { 1 }, 8)]
        );
    }
    Ok(())
}

/// Like seed 19200337. The backup has a file far below the low watermark that it learns, and the receiver dies once
/// that is written.
#[test]
fn a_low_watermark_that_was_learnt_from_the_sender_outlasts_a_crash() -> Outcome {
    let world = &mut quiet_world(1, Settings { keep_bytes: Some(5000), ..settings() });
    save_each(world, "true", 1..=1)?;
    let backup = world.receiver.disk.snapshot();
    save_each(world, "true", 2..=9)?;
    let (watermark, old) = (receiver(world).report().pruned_through, content(&backup, "floor.0"));
    world.settings.keep_bytes = None;
    restart_receiver_on(world, backup.clone());
    world.run_until("the low watermark", |_| content(&backup, "floor.0") != old)?;
    world.start_receiver().unwrap();
    assert_eq!(receiver(world).report().pruned_through, watermark);
    Ok(())
}

#[test]
fn a_low_watermark_beyond_a_rollback_hides_no_new_message() -> Outcome {
    let (world, end, _) =
        &mut world_after_a_rollback(|name| name.starts_with("retention") || name.starts_with("floor"))?;
    world.twins.guests = vec!["new"];
    assert_eq!(sender(world).handle_submit("new", 1, &[b"x"]), None);
    world.run_for(A_WHILE)?;
    assert!(world.is_healthy() && sender_report(world).saved_through == *end + 1);
    restart_receiver_on(world, SimDisk::default());
    world.run_for(A_WHILE)?;
    assert_eq!(read(world, *end + 1, false).unwrap(), 1);
    Ok(())
}

#[test]
fn a_dead_branch_among_the_receivers_files_is_shown_to_no_reader() -> Outcome {
    for seed in 0..8 {
        let (world, old) = &mut world_and_backup_with_a_dead_branch(seed, 3)?;
        world.sites[0].host.kill();
        let folder = world.receiver.disk.snapshot();
        copy(old, &folder, |name| !is_small(name));
        restart_receiver_on(world, folder);
        read_again(world, true)?;
        world.followers.push(Follower::new(sender_position(old) - 1, true));
        world.run_for(A_WHILE)?;
    }
    Ok(())
}

/// The sender's segments have unsaved messages too, and nothing in their names says so.
#[test]
fn a_senders_dead_branch_that_follows_on_from_the_receivers_log_is_shown_to_no_reader() -> Outcome {
    for (is_sealed, is_current) in [(true, false), (false, false), (true, true)] {
        let world = &mut world()?;
        let (mut folder, checkpoint) = (world.receiver.disk.snapshot(), world.receiver.disk.snapshot());
        without_the_anchor(world, |world| super::damage::accept_unsent(world, b"dead"));
        if is_sealed {
            without_the_anchor(world, |world| world.start_sender(0)).unwrap();
        }
        let senders = world.sites[0].host.disk.snapshot();
        restart_sender_on(world, SimDisk::default());
        world.forward.flush();
        world.run_until("the backfill", |world| world.is_healthy())?;
        offer(world, 20).and_then(|()| drain(world))?;
        if is_current {
            folder = world.receiver.disk.snapshot();
            hold_checkpoint_back(&checkpoint, &folder);
        }
        copy(&senders, &folder, |name| !is_small(name));

        world.sites[0].host.kill();
        restart_receiver_on(world, folder);
        world.followers = vec![Follower::new(1, true)];
        world.run_for(A_WHILE)?;
        world.start_sender(0).unwrap();
        drain(world)?;
        read_again(world, false)?;
    }
    Ok(())
}

/// It has the last generation, and a dead branch that goes further than the stream.
#[test]
fn a_backup_whose_dead_branch_covers_what_is_saved_backfills_no_empty_receiver() -> Outcome {
    let world = &mut world()?;
    world.followers.clear();
    assert_eq!(sender(world).handle_submit("dead", 1, &[b"x"; 900]), None);
    without_the_anchor(world, run_commits);
    let backup = world.sites[0].host.disk.snapshot();
    restart_sender_on(world, SimDisk::default());
    world.run_until("the backfill", |world| world.is_healthy())?;
    copy(&world.sites[0].host.disk, &backup, |_| true);
    offer(world, 20).and_then(|()| world.run_for(A_WHILE))?;
    restart_sender_on(world, backup);
    restart_receiver_on(world, SimDisk::default());
    world.run_for(A_WHILE)?;
    assert_eq!(sender_report(world).stop, Some(Stop::Outdated));
    Ok(())
}

/// Its log was copied before the last messages, and its generation after a later session. Either anchor shows that.
#[test]
fn a_slow_backup_with_the_last_generation_backfills_no_empty_sender() -> Outcome {
    for loses_senders_anchor in [false, true] {
        let world = &mut world()?;
        world.followers.clear();
        let backup = world.receiver.disk.snapshot();
        offer(world, 20).and_then(|()| world.run_for(A_WHILE))?;
        world.start_sender(0).unwrap();
        world.run_for(A_WHILE)?;
        copy(&world.receiver.disk, &backup, |name| name.starts_with("generation") || name.starts_with("term"));
        let lost = if loses_senders_anchor { &mut world.sites[0].host.anchor } else { &mut world.receiver.anchor };
        *lost = SimDisk::default();
        world.replace_key(if loses_senders_anchor { NodeId::SENDER } else { NodeId::RECEIVER });
        restart_sender_on(world, SimDisk::default());
        restart_receiver_on(world, backup);
        world.run_for(A_WHILE)?;
        assert_eq!(sender_report(world).stop, Some(Stop::Outdated));
    }
    Ok(())
}

/// A backup is restored over a folder that has lost a file, and the sender's folder is lost. The steps are the guide's.
#[test]
fn an_operator_can_give_up_what_follows_a_gap_in_the_receivers_only_copy() -> Outcome {
    let world = &mut World::new(1, settings(), 0);
    world.followers.clear();
    world.twins.guests = vec!["early", "late"];
    let (disk, mut backup) = (world.receiver.disk.clone(), SimDisk::default());
    for seq in 1..=3 {
        world.run_until("health", |world| world.is_healthy())?;
        assert_eq!(sender(world).handle_submit("early", seq, &[[7; 2000]]), None);
        world.run_for(A_WHILE)?;
        backup = if seq == 1 { disk.snapshot() } else { backup };
    }
    world.receiver.kill();
    disk.remove(disk.list().unwrap().iter().find(|name| name.starts_with("00000000000000000002-")).unwrap()).unwrap();
    copy(&backup, &disk, is_small);
    world.start_receiver().unwrap();
    restart_sender_on(world, SimDisk::default());
    assert_eq!(await_stop(world)?, Stop::Lost { first: 2, last: 3 });

    world.receiver.kill();
    let is_kept = |name: &str| is_small(name) || name.contains("-00000000000000000001-");
    disk.list().unwrap().iter().filter(|name| !is_kept(name)).for_each(|name| disk.remove(name).unwrap());
    world.receiver.overrule_only().unwrap();
    world.start_receiver().unwrap();
    world.run_until("two copies", |world| world.is_healthy())?;
    assert_eq!(Vec::from_iter(sender_report(world).rolled_back.iter()), [Span::new(2, 3)]);
    Ok(())
}

/// An end that is cut off puts its own back, if a slow copy brings them before the checkpoint and the generation.
#[test]
fn no_earlier_small_file_spoils_the_only_copy_of_a_pruned_log() -> Outcome {
    let choices = ["term", "ties", "doubt", "floor", "retention", "alarms", "term ties doubt floor retention alarms"];
    for (end, choice) in (0..2).flat_map(|end| choices.map(|choice| (end, choice))) {
        let world = &mut quiet_world(1, Settings { keep_bytes: Some(5000), ..settings() });
        save_each(world, "true", 1..=2)?;
        let earlier = snapshots(world)[end].clone();
        world.start_sender(0).and(world.start_receiver()).unwrap();
        save_each(world, "true", 3..=12)?;
        let mut folders = snapshots(world);
        let is_chosen = |name: &&String| choice.split(' ').any(|part| name.starts_with(part));
        earlier.list().unwrap().iter().filter(is_chosen).for_each(|it| copy_file(&earlier, &folders[end], it).unwrap());
        folders[1 - end] = SimDisk::default();
        let [senders, receivers] = folders;
        restart_sender_on(world, senders);
        restart_receiver_on(world, receivers);
        world.run_for(3 * A_WHILE)?;
        assert_eq!(sender(world).handle_submit("p", 13, &[b"true"]), None, "{end} {choice}");
        world.run_for(A_WHILE)?;
        assert!((11..=13).all(|position| begins_with(world, position, "true")), "{end} {choice}");
        assert!(
            world.reports().into_iter().flatten().all(|it| it.lost.is_empty()),
            "{end} {choice}: pruned is not lost"
        );
    }
    Ok(())
}

/// It holds one file under its open name and its sealed one.
#[test]
fn a_backup_that_was_updated_without_deleting_can_be_restored() -> Outcome {
    let world = &mut world()?;
    let backups = [world.sites[0].host.disk.snapshot(), world.receiver.disk.snapshot()];
    offer(world, 100)?;
    drain(world)?;
    copy(&world.sites[0].host.disk, &backups[0], |_| true);
    copy(&world.receiver.disk, &backups[1], |_| true);
    let [sender_disk, receiver_disk] = backups;
    restart_sender_on(world, sender_disk);
    restart_receiver_on(world, receiver_disk);
    drain(world)?;
    assert!(world.reports().into_iter().flatten().all(|report| report.refilled_bytes == 0));
    read_again(world, false)
}

/// A start on the earlier backup seals the file that was open in it. The later one has more under the same salt.
#[test]
fn a_file_that_is_put_back_is_not_dropped_for_a_shorter_version_of_itself() -> Outcome {
    for (before, between) in [1, 5, 9].into_iter().flat_map(|before| [(before, 1), (before, 100)]) {
        let world = &mut world()?;
        offer(world, before)?;
        drain(world)?;
        let earlier = world.receiver.disk.snapshot();
        offer(world, between)?;
        drain(world)?;
        let later = world.receiver.disk.snapshot();
        world.sites[0].host.kill();
        world.followers.clear();
        restart_receiver_on(world, earlier.clone());
        world.receiver.kill();
        copy(&later, &earlier, |name| !is_small(name));
        world.start_receiver().unwrap();
        assert_eq!(receiver(world).report().synced_through, world.checker.output(), "{before} {between}");
        read_again(world, true)?;
    }
    Ok(())
}

/// The copy of the later version broke off, and its name still claims all of it.
#[test]
fn a_file_is_not_dropped_for_a_later_version_that_was_cut_short() -> Outcome {
    mix_with_harmed_later_versions(|disk, name| disk.open(name).unwrap().truncate(10).unwrap())
}

#[test]
fn a_file_is_not_dropped_for_a_later_version_that_has_rotted() -> Outcome {
    mix_with_harmed_later_versions(|disk, name| disk.flip_bit(name, 100))
}

fn mix_with_harmed_later_versions(harm: fn(&SimDisk, &str)) -> Outcome {
    let world = &mut world()?;
    offer(world, 5)?;
    drain(world)?;
    let (folder, end) = (world.receiver.disk.snapshot(), world.checker.output());
    offer(world, 100)?;
    drain(world)?;
    let (later, known) = (world.receiver.disk.snapshot(), folder.list().unwrap());
    for name in later.list().unwrap().iter().filter(|name| name.ends_with(".log") && !known.contains(name)) {
        harm(&later, name);
        copy_file(&later, &folder, name).unwrap();
    }
    world.sites[0].host.kill();
    restart_receiver_on(world, folder);
    for position in 1..=end {
        assert!(read(world, position, true).is_ok_and(|count| count > 0), "the intact version has gone");
    }
    Ok(())
}

/// Each start on a backup seals its open file, so the three folders have three sealed versions of one.
#[test]
fn folders_of_three_times_give_the_latest_whichever_were_started() -> Outcome {
    for (end, started) in (0..2).flat_map(|end| (0..8).map(move |started| (end, started))) {
        let (world, mut backups) = (&mut world()?, Vec::new());
        for _ in 0..3 {
            offer(world, 1 + started % 3)?;
            drain(world)?;
            backups.push([&world.sites[0].host.disk, &world.receiver.disk][end].snapshot());
        }
        let (restart, folder) = ([restart_sender_on, restart_receiver_on][end], backups[0].snapshot());
        for (index, backup) in backups.iter().enumerate() {
            if started >> index & 1 == 1 {
                restart(world, backup.clone());
            }
            copy(backup, &folder, |name| !is_small(name));
        }
        restart(world, folder);
        assert_eq!(world.reports()[end].as_ref().unwrap().synced_through, world.checker.output(), "{end} {started}");
        demand_a_true_copy(world)?;
    }
    Ok(())
}

/// The program listed the folder before it had a checkpoint, and copied the spare once that was in use.
#[test]
fn a_backup_that_began_on_an_empty_folder_can_be_restored() -> Outcome {
    let world = &mut world()?;
    for (end, restart) in [restart_sender_on, restart_receiver_on].into_iter().enumerate() {
        let (disk, backup) = ([&world.sites[0].host.disk, &world.receiver.disk][end], SimDisk::default());
        copy(disk, &backup, |name| name.ends_with(".open"));
        restart(world, backup);
        offer(world, 50)?;
        drain(world)?;
    }
    read_again(world, false)
}

/// Seed 3001970. The program reads the front of each copy before a write, and the rest after it.
#[test]
fn a_backup_that_caught_each_copy_of_a_register_in_a_write_can_be_restored() -> Outcome {
    let world = &mut world()?;
    let (disk, backup) = (world.receiver.disk.clone(), world.receiver.disk.snapshot());
    for name in ["checkpoint.0", "checkpoint.1"] {
        let (source, mut bytes) = (disk.open(name).unwrap(), content(&disk, name));
        offer(world, 20)?;
        drain(world)?;
        source.read_at(50, &mut bytes[50..]).unwrap();
        backup.open(name).unwrap().write_at(0, &bytes).unwrap();
    }
    restart_receiver_on(world, backup);
    drain(world)?;
    read_again(world, false)
}

#[test]
fn a_backup_that_is_restored_over_a_long_log_takes_no_more_memory_than_the_window() -> Outcome {
    let world = &mut world()?;
    let (disk, backup) = (world.sites[0].host.disk.clone(), world.sites[0].host.disk.snapshot());
    offer(world, 2 * settings().window_messages).and_then(|()| drain(world))?;
    world.sites[0].host.kill();
    copy(&backup, &disk, is_small);
    world.start_sender(0).unwrap();
    let fill = sender(world).fill();
    assert!(fill.taken_through - fill.saved_through <= settings().window_messages, "the whole log is in memory");
    demand_a_true_copy(world)
}

#[test]
fn a_backup_of_another_stream_over_a_long_log_is_not_read_into_memory() -> Outcome {
    let other = &mut World::new(2, settings(), 3);
    offer(other, 20).and_then(|()| drain(other))?;
    let world = &mut world()?;
    offer(world, 2000).and_then(|()| drain(world))?;
    world.settings.window_bytes = 10_000;
    world.sites[0].host.kill();
    copy(&other.sites[0].host.disk, &world.sites[0].host.disk, |_| true);
    let error = world.start_sender(0).expect_err("the whole log is in memory");
    assert!(error.to_string().contains("restore into an empty folder"));
    Ok(())
}

/// The files between the two have been pruned, so no replay leads from the backup's checkpoint to the folder's end.
#[test]
fn a_receiver_goes_on_from_its_own_log_if_a_backup_is_restored_over_that() -> Outcome {
    let world = &mut world_with(Settings { keep_bytes: Some(40_000), ..settings() })?;
    let (disk, backup) = (world.receiver.disk.clone(), world.receiver.disk.snapshot());
    offer(world, 2000).and_then(|()| drain(world))?;
    world.sites[0].host.kill();
    world.receiver.kill();
    copy(&backup, &disk, |_| true);
    world.start_receiver().unwrap();
    assert_eq!(receiver(world).report().synced_through, world.checker.output());
    world.start_sender(0).unwrap();
    offer(world, 20).and_then(|()| drain(world))
}

/// Another start wrote it, and only its marks can link it to this folder.
#[test]
fn a_lost_file_can_be_replaced_by_those_of_the_other_end() -> Outcome {
    let world = &mut world()?;
    world.sites[0].host.kill();
    let folder = world.receiver.disk.snapshot();
    folder.remove(folder.list().unwrap().iter().find(|name| name.ends_with(".log")).unwrap()).unwrap();
    copy(&world.sites[0].host.disk, &folder, |name| name.ends_with(".log"));
    restart_receiver_on(world, folder);
    read_again(world, true)
}

/// A folder of an earlier version counts as far as the hash chain verifies it, and no further.
#[test]
fn a_longer_version_of_a_file_from_before_the_upgrade_changes_no_position() -> Outcome {
    let world = &mut world()?;
    let folder = world.sites[0].host.disk.snapshot();
    without_the_anchor(world, |world| super::damage::accept_unsent(world, b"dead"));
    let later = world.sites[0].host.disk.snapshot();
    restart_sender_on(world, folder.clone());
    world.run_until("health", |world| world.is_healthy())?;
    offer(world, 50)?;
    drain(world)?;
    world.sites[0].host.kill();
    scree_log::Register::discard(&folder, "ties.proven").unwrap();
    world.start_sender(0).unwrap();
    world.sites[0].host.kill();
    copy(&later, &folder, |name| !is_small(name));
    restart_sender_on(world, folder);
    demand_a_true_copy(world)
}

/// It has no clients, and the checker would not accept a rollback in the same one.
fn quiet_world(seed: u64, settings: Settings) -> World {
    let mut world = World::new(seed, settings, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["p"]);
    world
}

fn roll_back([senders, receivers]: [SimDisk; 2], settings: Settings) -> World {
    let mut world = quiet_world(2, settings);
    restart_sender_on(&mut world, senders);
    restart_receiver_on(&mut world, receivers);
    choose_rollback(&mut world).unwrap();
    world
}

/// Each has a file of its own.
fn save_each(world: &mut World, word: &str, seqs: std::ops::RangeInclusive<u64>) -> Outcome {
    world.run_until("two copies", |world| world.is_healthy())?;
    seqs.into_iter().try_for_each(|seq| {
        assert_eq!(sender(world).handle_submit("p", seq, &[format!("{word} {seq:<2000}")]), None);
        world.run_for(A_WHILE)
    })
}

fn snapshots(world: &World) -> [SimDisk; 2] {
    [&world.sites[0].host.disk, &world.receiver.disk].map(SimDisk::snapshot)
}

fn begins_with(world: &World, position: u64, word: &str) -> bool {
    let Process { store, endpoint, .. } = world.receiver.process.as_ref().unwrap();
    let messages = store.reader(position, true).read(&endpoint.horizon(), 1).unwrap_or_default();
    messages.first().is_some_and(|message| message.payload.starts_with(word.as_bytes()))
}

/// Both ends are rolled back, and the receiver's backup was slow: some of its files are from after its log. Gives the
/// stream's end too.
fn world_after_a_rollback(is_late: fn(&str) -> bool) -> Result<(World, u64, SimDisk), Violation> {
    let world = &mut World::new(1, Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() }, 3);
    world.followers.clear();
    offer(world, 100)?;
    world.run_for(A_WHILE)?;
    let end = sender_report(world).saved_through;
    receiver(world).handle_confirm("reader", end).unwrap();
    world.run_for(A_WHILE)?;
    let [sender_disk, receiver_disk] = [&world.sites[0].host.disk, &world.receiver.disk].map(SimDisk::snapshot);
    offer(world, 200)?;
    world.run_for(A_WHILE)?;
    receiver(world).handle_confirm("reader", 300).unwrap();
    world.run_until("the confirmation", |world| sender_report(world).confirmed_through == Some(300))?;
    world.run_for(Duration::from_millis(200))?;
    copy(&world.receiver.disk, &receiver_disk, is_late);

    // The checker would not accept a rollback.
    let mut world = World::new(1, world.settings.clone(), 0);
    world.followers.clear();
    restart_sender_on(&mut world, sender_disk);
    restart_receiver_on(&mut world, receiver_disk.snapshot());
    choose_rollback(&mut world)?;
    world.run_until("service", |world| world.is_healthy())?;
    Ok((world, end, receiver_disk))
}

/// The backup has messages that were accepted and never sent. The disk is lost, and others take their positions.
fn world_and_backup_with_a_dead_branch(seed: u64, messages: usize) -> Result<(World, SimDisk), Violation> {
    let mut world = world()?;
    world.dice = Dice::seed_from_u64(seed);
    let payloads = vec![vec![7; if messages == 160 { PAYLOAD_BYTES_MAX } else { 10 }]; messages];
    assert_eq!(sender(&mut world).handle_submit("last", 1, &payloads), None);
    without_the_anchor(&mut world, run_commits);
    let old = world.sites[0].host.disk.snapshot();
    restart_sender_on(&mut world, SimDisk::default());
    world.run_until("the backfill", |world| world.is_healthy())?;
    offer(&mut world, 300)?;
    drain(&mut world)?;
    Ok((world, old))
}

#[test]
fn a_senders_dead_branch_is_shown_to_no_reader_although_the_first_entry_of_its_segment_is_damaged() {
    let world = &mut world().unwrap();
    let (folder, saved) = (world.receiver.disk.snapshot(), world.checker.output());
    without_the_anchor(world, |world| super::damage::accept_unsent(world, b"dead"));
    without_the_anchor(world, |world| world.start_sender(0)).unwrap();
    let senders = world.sites[0].host.disk.snapshot();
    senders.flip_bit(&super::damage::find_text(&senders, b"dead").0, 0);
    restart_sender_on(world, SimDisk::default());
    world.forward.flush();
    world.run_until("the backfill", |world| world.is_healthy()).unwrap();
    offer(world, 20).and_then(|()| drain(world)).unwrap();
    copy(&senders, &folder, |name| !is_small(name));

    world.sites[0].host.kill();
    world.followers.clear();
    restart_receiver_on(world, folder);
    world.run_for(A_WHILE).unwrap();
    assert_eq!(read(world, saved + 1, true).unwrap_or(0), 0, "a reader got the sender's dead branch");
}

/// Nothing then shows how much of that log was saved. Either remedy works.
#[test]
fn a_backup_over_a_long_log_takes_no_more_memory_although_both_copies_of_the_milestone_are_damaged() -> Outcome {
    let world = &mut world()?;
    let (disk, backup) = long_log_without_milestones(world);
    let anchor = std::mem::take(&mut world.sites[0].host.anchor);
    copy(&backup, &disk, is_small);
    world.settings.window_bytes = 4 * settings().segment_bytes;
    assert!(matches!(world.start_sender(0), Err(scree_stream::OpenError::TwoHistories)), "the whole log is in memory");
    (world.settings, world.sites[0].host.anchor) = (settings(), anchor);
    for folder in [disk, backup] {
        restart_sender_on(world, folder);
        offer(world, 20).and_then(|()| drain(world))?;
    }
    Ok(())
}

/// Known issue (`journal/bugs/s4-restore-over-a-long-log.md`).
#[test]
#[should_panic(expected = "TwoHistories")]
fn such_a_folder_starts_without_a_remedy() {
    let world = &mut world().unwrap();
    let (disk, backup) = long_log_without_milestones(world);
    copy(&backup, &disk, is_small);
    world.settings.window_bytes = 4 * settings().segment_bytes;
    world.start_sender(0).unwrap();
    offer(world, 20).and_then(|()| drain(world)).unwrap();
}

/// Gives the folder of the sender, which is down, and a backup from before that log.
fn long_log_without_milestones(world: &mut World) -> (SimDisk, SimDisk) {
    let (disk, backup) = (world.sites[0].host.disk.clone(), world.sites[0].host.disk.snapshot());
    offer(world, 2 * settings().window_messages).and_then(|()| drain(world)).unwrap();
    world.sites[0].host.kill();
    for name in disk.list().unwrap().iter().filter(|name| name.contains(".milestone")) {
        (0..content(&disk, name).len() as u64).for_each(|byte| disk.flip_bit(name, 8 * byte));
    }
    (disk, backup)
}

/// Once both ends say that there are two copies, the receiver's may go.
fn demand_a_true_copy(world: &mut World) -> Outcome {
    world.run_for(A_WHILE)?;
    assert_eq!(sender_report(world).stop, None);
    offer(world, 20)?;
    drain(world)?;
    world.start_sender(0).unwrap();
    drain(world)?;
    restart_receiver_on(world, SimDisk::default());
    // The checker would print the whole payload.
    read_again(world, false).map_err(|Violation { check, detail }| Violation { check, detail: format!("{detail:.80}") })
}

fn sender_position(disk: &SimDisk) -> u64 {
    scree_log::Log::open(Arc::new(disk.snapshot()), 0, [0; 32]).unwrap().reach()
}

fn is_small(name: &str) -> bool {
    !name.ends_with(".log") && !name.ends_with(".open")
}

fn copy(from: &SimDisk, to: &SimDisk, is_copied: fn(&str) -> bool) {
    from.list().unwrap().iter().filter(|name| is_copied(name)).for_each(|name| copy_file(from, to, name).unwrap());
}
