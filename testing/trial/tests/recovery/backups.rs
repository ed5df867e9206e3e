//! Disks that go back in time, and writes that were never synced.

use scree_trial::copy_file;

use super::*;

#[test]
fn readers_wait_for_what_was_saved_and_not_for_the_backlog() -> Outcome {
    let world = &mut world()?;
    let backup = world.receiver.disk.snapshot();
    offer(world, 50)?;
    drain(world)?;
    let saved = world.checker.output();
    world.receiver.kill();
    offer(world, 40)?;
    world.start_receiver().unwrap();
    world.run_until("readers to be served", |world| receiver(world).horizon().is_serving)?;
    assert!(!receiver(world).horizon().caught_up);
    assert!(read(world, saved, false).is_ok_and(|count| count > 0));
    assert!(matches!(read(world, saved + 10, false), Ok(0)), "it cannot yet say where the stream ends");

    restart_receiver_on(world, backup);
    world.run_until("readers to be served", |world| receiver(world).horizon().is_serving)?;
    assert!(receiver(world).horizon().through >= saved);
    drain(world)
}

#[test]
fn a_receiver_that_is_seen_to_have_gone_back_holds_readers_until_it_has_the_backlog_too() -> Outcome {
    for is_empty in [false, true] {
        let world = &mut world()?;
        let disk = if is_empty { SimDisk::default() } else { world.receiver.disk.snapshot() };
        offer(world, 50)?;
        drain(world)?;
        world.receiver.kill();
        offer(world, 40)?;
        restart_receiver_on(world, disk);
        world.run_until("readers to be served", |world| receiver(world).horizon().is_serving)?;
        assert!(receiver(world).horizon().caught_up);
        drain(world)?;
    }
    Ok(())
}

/// Seeds 6277 and 8186: the backup has a batch that was never synced, and the stream went on without it.
#[test]
fn a_dead_branch_in_a_receivers_backup_is_dropped() -> Outcome {
    for restarts_sender in [false, true] {
        let world = &mut world()?;
        let backup = back_up_a_dead_branch(world)?;
        world.receiver.kill();
        offer(world, 40)?;
        restart_receiver_on(world, backup);
        if restarts_sender {
            world.start_sender(0).unwrap();
        }
        world.followers.push(Follower::new(1, false));
        drain(world)?;
    }
    Ok(())
}

/// Seed 5368: the write that the backup caught is not shown, even before a sender is heard.
#[test]
fn allow_behind_never_shows_a_dead_branch() -> Outcome {
    let world = &mut world()?;
    let synced = world.receiver_synced;
    let backup = back_up_a_dead_branch(world)?;
    offer(world, 40)?;
    world.followers.push(Follower::new(1, false));
    drain(world)?;

    world.sites[0].host.kill();
    restart_receiver_on(world, backup);
    world.followers = vec![Follower::new(1, true)];
    world.run_for(A_WHILE)?;
    assert_eq!(world.followers[0].position(), synced + 1);

    world.followers.clear();
    world.start_sender(0).unwrap();
    world.run_until("a sender's word", |world| receiver(world).horizon().caught_up)?;
    read_again(world, true)
}

/// The sender's site is lost at the very moment that it reports a commit saved which a crash had left unvouched.
#[test]
fn allow_behind_shows_all_that_is_saved() -> Outcome {
    let world = &mut world()?;
    let vouched = world.receiver_synced;
    world.followers.clear();
    world.receiver.disk.fail_syncs(u32::MAX);
    offer(world, 20)?;
    world.run_for(A_WHILE)?;
    restart_receiver_on(world, world.receiver.disk.snapshot());
    assert!(receiver(world).report().synced_through > vouched);
    assert_eq!(receiver(world).horizon().through, vouched);

    world.run_until("more to be saved", |world| sender_report(world).saved_through > vouched)?;
    let saved = sender_report(world).saved_through;
    world.sites[0].host.kill();
    world.forward.flush();
    world.receiver.cut_power(&mut world.dice);
    world.start_receiver().unwrap();
    assert!(read(world, saved, true).unwrap() > 0);
    Ok(())
}

/// The backup catches a write before its sync. The receiver loses that write, and then the sender loses its disk.
fn back_up_a_dead_branch(world: &mut World) -> Result<SimDisk, Violation> {
    let current = world.receiver.disk.snapshot();
    world.followers.clear();
    world.back.weather.loss = 1.0;
    world.receiver.disk.fail_syncs(u32::MAX);
    offer(world, 20)?;
    world.run_for(A_WHILE)?;
    let backup = world.receiver.disk.snapshot();

    world.back.weather.loss = 0.0;
    restart_receiver_on(world, current);
    restart_sender_on(world, SimDisk::default());
    world.run_until("the backfill", |world| world.is_healthy())?;
    Ok(backup)
}

/// The folder's own files have the same positions, and must not be taken to vouch for that write.
#[test]
fn a_dead_branch_is_unconfirmed_also_if_the_backup_is_copied_over_the_folder() -> Outcome {
    let world = &mut world()?;
    let earlier = world.receiver.disk.snapshot();
    offer(world, 20)?;
    drain(world)?;
    world.start_receiver().unwrap();
    drain(world)?;
    let backup = back_up_a_dead_branch(world)?;
    // With a checkpoint that lags, a start prefers the branch of the writer that was verified last.
    hold_checkpoint_back(&earlier, &backup);
    offer(world, 200)?;
    world.followers.push(Follower::new(1, false));
    drain(world)?;

    world.sites[0].host.kill();
    let folder = world.receiver.disk.snapshot();
    backup.list().unwrap().iter().for_each(|name| copy_file(&backup, &folder, name).unwrap());
    restart_receiver_on(world, folder);
    world.followers = vec![Follower::new(1, true)];
    world.run_for(A_WHILE)?;
    world.start_sender(0).unwrap();
    drain(world)?;
    read_again(world, false)
}

/// The first start seals the write. The second copy then takes away the register's doubt, and leaves the sealed file.
#[test]
fn a_dead_branch_stays_in_doubt_if_a_backup_is_restored_over_it() -> Outcome {
    for is_earlier in [false, true] {
        let world = &mut world()?;
        let earlier = world.receiver.disk.snapshot();
        let backup = back_up_a_dead_branch(world)?;
        offer(world, 200)?;
        world.followers.push(Follower::new(1, false));
        drain(world)?;

        world.sites[0].host.kill();
        let (folder, second) = (backup.snapshot(), if is_earlier { earlier } else { backup });
        restart_receiver_on(world, folder.clone());
        second.list().unwrap().iter().for_each(|name| copy_file(&second, &folder, name).unwrap());
        restart_receiver_on(world, folder);
        world.followers = vec![Follower::new(1, true)];
        world.run_for(A_WHILE)?;
        world.start_sender(0).unwrap();
        drain(world)?;
        read_again(world, false)?;
    }
    Ok(())
}

/// A start on the backup has found the write. Only its segments are then put into an earlier folder.
#[test]
fn a_dead_branch_stays_in_doubt_if_its_file_is_moved_to_another_folder() -> Outcome {
    let world = &mut world()?;
    let folder = world.receiver.disk.snapshot();
    let backup = back_up_a_dead_branch(world)?;
    offer(world, 200)?;
    world.followers.push(Follower::new(1, false));
    drain(world)?;

    world.sites[0].host.kill();
    restart_receiver_on(world, backup.clone());
    let is_segment = |name: &&String| [".log", ".unread"].iter().any(|suffix| name.ends_with(suffix));
    backup.list().unwrap().iter().filter(is_segment).for_each(|name| copy_file(&backup, &folder, name).unwrap());
    restart_receiver_on(world, folder);
    world.followers = vec![Follower::new(1, true)];
    world.run_for(A_WHILE)?;
    world.start_sender(0).unwrap();
    drain(world)?;
    read_again(world, false)
}

#[test]
fn a_receiver_in_doubt_starts_with_its_quota_used_up() -> Outcome {
    let world = &mut world()?;
    let backup = back_up_a_dead_branch(world)?;
    // The start would like to write both.
    backup.remove("checkpoint.1").and_then(|()| scree_log::Register::discard(&backup, "ties")).unwrap();
    backup.use_up_quota();
    restart_receiver_on(world, backup.clone());
    backup.set_capacity(None);
    world.followers.push(Follower::new(1, false));
    drain(world)
}

/// Why the next is open. If the sender's folder had been lost just before the receiver wrote, the three disks that are left
/// would be the very same, and the stream would have to go on by itself.
#[test]
fn output_without_a_receipt_leaves_no_trace_in_the_senders_anchor() -> Outcome {
    let world = &mut world()?;
    let files = |disk: &SimDisk| Vec::from_iter(disk.list().unwrap().into_iter().map(|it| (content(disk, &it), it)));
    let saved = world.checker.output();
    (world.forward.weather.is_blocked, world.back.weather.is_blocked) = (true, true);
    offer(world, 20)?;
    world.run_for(A_WHILE)?;
    let before = files(&world.sites[0].host.anchor);
    let receiver = Host { anchor: world.receiver.anchor.snapshot(), ..Host::new(world.receiver.disk.snapshot()) };
    assert_eq!(world.checker.output(), saved);
    world.forward.weather.is_blocked = false;
    world.run_for(A_WHILE)?;
    assert!(world.checker.output() > saved && files(&world.sites[0].host.anchor) == before);

    let emptied = Host { anchor: world.sites[0].host.anchor.snapshot(), ..Host::new(SimDisk::default()) };
    let world = &mut World::new(2, settings(), 0);
    (world.sites[0].host, world.receiver) = (emptied, receiver);
    world.followers.clear();
    world.start_sender(0).and(world.start_receiver()).unwrap();
    world.run_until("two copies", |world| world.is_healthy())
}

/// Its receipts never arrived, so only the sender's ring still has those messages.
#[test]
fn a_receiver_that_is_put_back_with_its_anchor_gives_no_positions_that_were_output_to_an_emptied_sender() {
    let world = &mut world().unwrap();
    let receiver = Host { anchor: world.receiver.anchor.snapshot(), ..Host::new(world.receiver.disk.snapshot()) };
    let saved = world.checker.output();
    world.back.weather.is_blocked = true;
    offer(world, 20).and_then(|()| world.run_for(A_WHILE)).unwrap();
    assert!(world.checker.output() > saved && sender_report(world).saved_through == saved);

    // They are given no chance to resend.
    let emptied = Host { anchor: world.sites[0].host.anchor.snapshot(), ..Host::new(SimDisk::default()) };
    let later = &mut World::new(2, settings(), 0);
    (later.sites[0].host, later.receiver, later.twins.guests) = (emptied, receiver, vec!["late", "p0", "p1", "p2"]);
    later.followers.clear();
    later.start_sender(0).and(later.start_receiver()).unwrap();
    later.run_until("two copies", |world| world.is_healthy()).unwrap();
    assert_eq!(sender(later).handle_submit("late", 1, &[b"close 4"]), None);
    later.run_for(A_WHILE).unwrap();
    let [before, after] = [world, later].map(|world| {
        let Process { endpoint, store, .. } = world.receiver.process.as_ref().unwrap();
        store.reader(saved + 1, false).read(&endpoint.horizon(), usize::MAX).unwrap()
    });
    assert!(after.starts_with(&before), "a position that was read was given to another message");
    assert_eq!(after.len(), before.len() + 1);
}
