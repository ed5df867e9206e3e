//! Named readers that claim more than the stream has.

use super::*;

fn named() -> Settings {
    Settings { readers: vec!["reader".into(), "other".into()], ..settings() }
}

/// Asks again until the answer is on disk, as the daemon does.
fn confirm(world: &mut World, position: u64) -> Result<Result<(), ConfirmError>, Violation> {
    let ask = |world: &mut World| receiver(world).handle_confirm("other", position);
    world.run_until("an answer", |world| ask(world) != Err(ConfirmError::Unsynced))?;
    Ok(ask(world))
}

fn alarms(world: &World) -> Vec<u32> {
    world.reports().into_iter().flatten().map(|report| report.refused_readers).collect()
}

#[test]
fn a_confirm_beyond_the_end_refuses_only_that_reader_until_it_is_reset() -> Outcome {
    let world = &mut world_with(named())?;
    let beyond = world.checker.output() + 10;
    let refusal = confirm(world, beyond)?;
    assert!(matches!(refusal, Err(ConfirmError::Refused(_))));
    world.receiver.cut_power(&mut world.dice);
    world.start_receiver().and(world.start_sender(0)).unwrap();
    offer(world, 50)?;
    drain(world)?;
    assert_eq!([confirm(world, beyond)?, confirm(world, 1)?], [refusal.clone(), refusal]);
    assert_eq!((alarms(world), receiver(world).report().confirmed_through), (vec![1, 1], Some(0)));
    receiver(world).handle_confirm("reader", beyond).unwrap();

    world.run_until("the reset", |world| receiver(world).reset_reader("other").is_ok())?;
    world.receiver.cut_power(&mut world.dice);
    world.start_receiver().unwrap();
    drain(world)?;
    assert_eq!((confirm(world, beyond)?, alarms(world)), (Ok(()), vec![0, 0]));
    Ok(())
}

#[test]
fn a_refusal_outlasts_the_receivers_disk_although_the_sender_was_cut_off() {
    let world = &mut world_with(named()).unwrap();
    world.back.weather.is_blocked = true;
    receiver(world).refuse_reader("other", 1).ok();
    assert!(matches!(confirm(world, 1).unwrap(), Err(ConfirmError::Refused(_))));
    assert!(receiver(world).report().only_one_copy);
    restart_receiver_on(world, SimDisk::default());
    world.back.flush();
    world.back.weather.is_blocked = false;
    drain(world).unwrap();
    assert!(confirm(world, 1).unwrap().is_err(), "the refusal has gone");
}

/// As after an upgrade.
#[test]
fn so_does_one_that_a_start_has_found_only_in_the_data_folder() -> Outcome {
    let world = &mut world_with(named())?;
    world.back.weather.is_blocked = true;
    receiver(world).refuse_reader("other", 1).ok();
    let refusal = confirm(world, 1)?;
    scree_log::Register::discard(&world.receiver.anchor, "refusals").unwrap();
    world.start_receiver().unwrap();
    restart_receiver_on(world, SimDisk::default());
    world.back.flush();
    world.back.weather.is_blocked = false;
    drain(world)?;
    assert!(refusal.is_err() && confirm(world, 1)? == refusal);
    Ok(())
}

#[test]
fn a_refusal_and_its_reset_outlast_the_receivers_disk() -> Outcome {
    let world = &mut world_with(named())?;
    let (beyond, innocent) = (world.checker.output() + 10, world.receiver.disk.snapshot());
    let refusal = confirm(world, beyond)?;
    offer(world, 50)?;
    drain(world)?;
    let refusing = world.receiver.disk.snapshot();
    for disk in [innocent, SimDisk::default()] {
        restart_sender_on(world, SimDisk::default());
        drain(world)?;
        world.start_sender(0).unwrap();
        restart_receiver_on(world, disk);
        world.run_until("service", |world| receiver(world).horizon().is_serving)?;
        assert_eq!(confirm(world, beyond)?, refusal);
        drain(world)?;
        assert_eq!(alarms(world), [1, 1]);
    }
    world.run_until("the reset", |world| receiver(world).reset_reader("other").is_ok())?;
    drain(world)?;
    restart_receiver_on(world, refusing);
    drain(world)?;
    assert_eq!((confirm(world, beyond)?, alarms(world)), (Ok(()), vec![0, 0]));
    Ok(())
}

#[test]
fn a_reader_shows_up_a_rollback_of_both_ends() -> Outcome {
    let world = &mut world_with(named())?;
    let backups = [world.sites[0].host.disk.snapshot(), world.receiver.disk.snapshot()];
    let anchors = (world.sites[0].host.anchor.snapshot(), world.receiver.anchor.snapshot());
    offer(world, 50)?;
    drain(world)?;
    let (seen, [sender_disk, receiver_disk]) = (world.checker.output(), backups);
    let world = &mut World::new(1, world.settings.clone(), 0);
    (world.sites[0].host.anchor, world.receiver.anchor) = anchors;
    restart_sender_on(world, sender_disk);
    restart_receiver_on(world, receiver_disk);
    world.followers.clear();
    world.run_until("service", |world| world.is_healthy())?;
    assert!(matches!(read(world, seen + 1, false), Err(ReadError::Ahead { .. })));
    assert!(matches!(confirm(world, seen)?, Err(ConfirmError::Refused(_))));
    world.run_for(A_WHILE)?;
    assert_eq!(alarms(world), [1, 1]);
    Ok(())
}

#[test]
fn a_claim_during_the_catching_up_is_judged_by_where_the_stream_ended_then() -> Outcome {
    for (excess, is_refused) in [(0, false), (1, true)] {
        let world = &mut world_with(named())?;
        let claim = world.checker.output() + excess;
        restart_receiver_on(world, SimDisk::default());
        assert_eq!(confirm(world, claim)?, Err(ConfirmError::CatchingUp));
        drain(world)?;
        offer(world, 50)?;
        drain(world)?;
        assert_eq!(confirm(world, claim)?.is_err(), is_refused);
    }
    Ok(())
}

/// What the receiver says of a reader, and to its reset, before it has heard the sender.
#[test]
fn a_restored_receiver_answers_for_no_reader_until_it_has_the_senders_refusals() -> Outcome {
    for is_empty in [false, true] {
        let world = &mut world_with(named())?;
        let backup = if is_empty { SimDisk::default() } else { world.receiver.disk.snapshot() };
        let refusal = confirm(world, world.checker.output() + 10)?;
        drain(world)?;
        world.forward.weather.is_blocked = true;
        restart_receiver_on(world, backup);
        world.run_for(A_WHILE)?;
        assert_eq!(receiver(world).handle_confirm("other", 100), Err(ConfirmError::CatchingUp));
        assert_eq!(receiver(world).reset_reader("other"), Err(ConfirmError::CatchingUp));
        world.forward.weather.is_blocked = false;
        drain(world)?;
        assert_eq!((confirm(world, 100)?, receiver(world).report().confirmed_through), (refusal, Some(0)));
    }
    Ok(())
}

#[test]
fn a_session_that_ends_before_the_refusals_have_arrived_leaves_them_awaited() -> Outcome {
    let world = &mut world_with(named())?;
    let backup = world.receiver.disk.snapshot();
    assert!(confirm(world, world.checker.output() + 10)?.is_err());
    drain(world)?;
    restart_receiver_on(world, backup);
    // The sender's status gets through, and the chore that sends the list is never done.
    world.sites[0].host.disk_speed = 0.0;
    world.run_for(A_WHILE)?;
    world.sites[0].host.disk_speed = 1.0;
    world.start_sender(0).unwrap();
    world.run_until("an answer", |world| {
        let answer = receiver(world).handle_confirm("other", 100);
        assert!(answer.is_err() && (answer != Err(ConfirmError::CatchingUp) || !receiver(world).horizon().is_serving));
        matches!(answer, Err(ConfirmError::Refused(_)))
    })
}

#[test]
fn a_stopped_receiver_says_so_to_a_confirmation_and_a_reset() -> Outcome {
    let world = &mut world_with(named())?;
    restart_receiver_on(world, World::new(2, named(), 1).receiver.disk);
    let stopped = Err(ConfirmError::Stopped(await_stop(world)?));
    assert_eq!([confirm(world, 0)?, confirm(world, 100)?], [stopped.clone(), stopped.clone()]);
    assert_eq!(receiver(world).reset_reader("other"), stopped);
    Ok(())
}

/// The backup's list and the sender's have one version, and differ.
#[test]
fn a_reset_that_only_a_backup_knows_of_ends_no_later_refusal() -> Outcome {
    let world = &mut world_with(named())?;
    world.followers.clear();
    let beyond = world.checker.output() + 10;
    assert!(confirm(world, beyond)?.is_err());
    drain(world)?;
    world.back.weather.loss = 1.0;
    let _ = receiver(world).reset_reader("other");
    world.run_for(A_WHILE)?;
    let (backup, answer) = (world.receiver.disk.snapshot(), receiver(world).reset_reader("other"));

    world.back.weather.loss = 0.0;
    world.receiver = Host::new(SimDisk::default());
    overrule_receiver(world);
    drain(world)?;
    let is_refused =
        |world: &mut World, name| matches!(receiver(world).handle_confirm(name, beyond), Err(ConfirmError::Refused(_)));
    world.run_until("a second refusal", |world| is_refused(world, "reader"))?;
    drain(world)?;
    restart_receiver_on(world, backup);
    drain(world)?;
    assert_eq!(alarms(world), [2, 2]);
    assert_eq!(answer, Err(ConfirmError::Unsynced), "the reset was answered while one disk had it");
    Ok(())
}
