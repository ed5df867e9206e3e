//! What a displaced receiver may say, and who cannot fence an end.

use super::*;

#[test]
fn two_receivers_that_have_both_lost_messages_do_not_take_turns_for_ever() -> Outcome {
    let world = &mut world_with_one_copy()?;
    world.followers.clear();
    restart_receiver_on(world, SimDisk::default());
    drain(world)?;
    start_standby_receiver(world);
    world.run_for(PATIENCE)?;
    let sessions = sender_report(world).sessions;
    world.run_for(PATIENCE)?;
    assert_eq!(sender_report(world).sessions, sessions);
    // N16.
    let states = [&world.receiver, world.standby.as_ref().unwrap()].map(|host| host.report().unwrap().state);
    assert_eq!(states, [State::Running, State::Stopped], "the one that was left says that it serves");
    Ok(())
}

/// N18. The displaced receiver has a loss, and is heard meanwhile.
#[test]
fn a_receiver_that_is_paused_twice_still_backfills_the_sender() -> Outcome {
    let world = &mut world()?;
    let displaced = displace_receiver(world)?;
    save_in_bulk(world)?;
    restart_sender_on(world, SimDisk::default());
    world.sites[0].host.disk_speed = 0.1;
    world.run_until("the backfill", |world| sender_report(world).refilled_bytes > 0)?;
    world.standby = Some(displaced);
    for _ in 0..2 {
        world.receiver.paused_until = world.now + PATIENCE;
        world.run_for(PATIENCE)?;
        let Report { lost, refilled_bytes, .. } = sender_report(world);
        assert!(lost.is_empty());
        world.run_until("the return", |world| sender_report(world).refilled_bytes > refilled_bytes)?;
    }
    world.run_until("the end of the backfill", |world| world.is_healthy() && sender_report(world).lost.is_empty())
}

#[test]
fn a_receiver_that_has_what_its_standby_lacks_for_good_takes_the_stream_back() -> Outcome {
    let world = &mut world_with_one_copy()?;
    start_standby_receiver(world);
    let mut first = await_fence(world)?;
    assert!(!receiver(world).report().lost.is_empty());
    first.overrule().and_then(|()| first.start(&world.keys, &world.settings, &mut world.dice)).unwrap();
    world.standby = Some(first);
    await_fence(world)?;
    drain(world)?;
    read_again(world, false)
}

/// Each end in turn dies after so many steps of a handshake, and one of them comes back without its data.
#[test]
fn a_disk_that_is_lost_in_the_midst_of_an_agreement_is_backfilled() -> Outcome {
    for (steps, loses_senders) in (0..50).flat_map(|steps| [(steps, true), (steps, false)]) {
        let world = &mut World::new(steps, settings(), 3);
        offer(world, 20)?;
        world.run_until("two copies", |world| world.checker.is_drained() && world.is_healthy())?;
        world.start_sender(0).unwrap();
        (0..steps).try_for_each(|_| world.step())?;
        world.sites[0].host.cut_power(&mut world.dice);
        world.receiver.cut_power(&mut world.dice);
        if loses_senders {
            world.replace_sender_disk(0, SimDisk::default());
        } else {
            world.restore_receiver(SimDisk::default(), 0);
        }
        world.start_sender(0).and(world.start_receiver()).unwrap();
        world.run_until("the backfill", |world| world.is_healthy())?;
    }
    Ok(())
}

#[test]
fn the_senders_anchor_waits_for_a_current_receivers_folder() -> Outcome {
    let world = &mut world()?;
    world.start_receiver().unwrap();
    let current = world.receiver.disk.snapshot();
    world.receiver.disk.fail_syncs(u32::MAX);
    world.run_for(A_WHILE)?;
    restart_receiver_on(world, current);
    restart_sender_on(world, SimDisk::default());
    drain(world)
}

#[test]
fn a_displaced_receiver_names_no_end_and_refuses_no_reader() -> Outcome {
    let world = &mut world_with(Settings { readers: vec!["reader".into(), "other".into()], ..settings() })?;
    let held_back = world.sites[0].host.process.as_ref().unwrap().status.clone().unwrap();
    let mut displaced = displace_by_twin(world)?;
    let (seen, process) = (world.checker.output(), displaced.process.as_mut().unwrap());
    let question = process.endpoint.ask();
    let horizon = |receiver: &Receiver| -> Horizon { receiver.horizon().since(question, seen + 1) };
    assert!(!horizon(&process.endpoint).caught_up);
    assert!(process.store.reader(seen + 1, false).read(&horizon(&process.endpoint), 1).unwrap().is_empty());
    assert_eq!(process.endpoint.handle_confirm("other", seen), Err(ConfirmError::Unsynced));
    process.endpoint.handle_status(world.now, held_back);

    // The standby is gone for good, and so the first takes the stream back.
    world.receiver.kill();
    world.standby = Some(displaced);
    world.start_sender(0).unwrap();
    overrule_stop(world, Stop::Unvouched)?;
    offer(world, 50)?;
    drain(world)?;
    assert!(horizon(receiver(world)).caught_up && horizon(receiver(world)).through > seen);
    assert_eq!(receiver(world).handle_confirm("other", seen), Ok(()));
    Ok(())
}

/// Seed 16003617. The next session no longer finds its folder old.
#[test]
fn a_displaced_receiver_names_no_early_end_after_a_sender_has_died_in_its_catch_up() -> Outcome {
    let world = &mut world()?;
    world.receiver = displace_by_twin(world)?;
    world.followers.clear();
    let (question, seen) = (receiver(world).ask(), world.checker.output());
    let has_joined = |status: ReceiverStatus| {
        status.grant.is_some_and(|it| it.testimony.lineage.folder > it.testimony.lineage.anchor)
    };
    overrule_sender(world, 0);
    vouch(world)?;
    let sessions = receiver(world).report().sessions;
    world.run_until("a session", |world| receiver(world).report().sessions > sessions)?;
    world.sites[0].host.anchor.fail_syncs(u32::MAX);
    world.run_until("the joining", |world| world.receiver_status().is_some_and(has_joined))?;
    world.sites[0].host.anchor.fail_syncs(0);
    world.sites[0].host.cut_power(&mut world.dice);
    world.start_sender(0).unwrap();
    world.run_until("two copies", |world| world.is_healthy())?;
    assert_eq!(receiver(world).horizon().since(question, seen + 1).through, seen);
    Ok(())
}

#[test]
fn a_displaced_receiver_names_no_early_end_to_a_sender_that_has_lost_its_anchor() -> Outcome {
    let world = &mut world()?;
    let standby = Host::new(world.receiver.disk.snapshot());
    let displaced = std::mem::replace(&mut world.receiver, standby);
    overrule_receiver(world);
    offer(world, 10)?;
    let before = sender_report(world).saved_through;
    world.run_until("a receipt", |world| sender_report(world).saved_through > before)?;
    let saved = sender_report(world).saved_through;
    (world.receiver, world.sites[0].host.anchor) = (displaced, SimDisk::default());
    world.followers.clear();
    world.forward.flush();
    overrule_sender(world, 0);
    let question = receiver(world).ask();
    world.run_until("an end", |world| {
        let horizon = world.receiver.process.as_ref().unwrap().endpoint.horizon().since(question, 1);
        assert!(!horizon.caught_up || horizon.through >= saved, "the stream was said to end before what is saved");
        horizon.caught_up
    })
}

/// No endpoint has restarted between the backups, so they are of one generation.
#[test]
fn backups_of_different_ages_are_no_pair() -> Outcome {
    for is_senders_first in [false, true] {
        let world = &mut world()?;
        let mut disks = Vec::new();
        for is_senders in [is_senders_first, !is_senders_first] {
            world.run_for(A_WHILE)?;
            disks.push(if is_senders { world.sites[0].host.disk.snapshot() } else { world.receiver.disk.snapshot() });
            save_unheard(world)?;
        }
        world.followers.clear();
        restart_sender_on(world, disks.remove(usize::from(!is_senders_first)));
        restart_receiver_on(world, disks.remove(0));
        assert_eq!(await_stop(world)?, Stop::Outdated);
    }
    Ok(())
}

#[test]
fn of_two_receivers_the_older_is_fenced_until_it_is_reinstated() -> Outcome {
    let world = &mut world()?;
    start_standby_receiver(world);
    world.load = 0.5;
    let mut first = await_fence(world)?;
    assert_eq!((sender_report(world).sessions, receiver(world).report().sessions), (2, 1));

    first.cut_power(&mut world.dice);
    first.start(&world.keys, &world.settings, &mut world.dice).unwrap();
    world.standby = Some(first);
    let mut first = await_fence(world)?;
    assert_eq!((first.report().unwrap().stop, sender_report(world).sessions), (Some(Stop::OtherAnchor), 2));
    first.overrule().unwrap();
    first.start(&world.keys, &world.settings, &mut world.dice).unwrap();
    (world.standby, world.load) = (Some(first), 0.0);
    await_fence(world)?;
    drain(world)
}

#[test]
fn the_claim_of_a_dead_clone_fences_nobody() -> Outcome {
    let world = &mut world()?;
    let before = world.forward.history().len();
    let claim = |world: &World| {
        let is_claim = |it: &&Parcel| status(it).is_some_and(|status| status.claim.is_some());
        world.forward.history()[before..].iter().find(is_claim).cloned()
    };
    world.forward.weather.loss = 1.0;
    add_twin(world, world.sites[0].host.disk.snapshot());
    world.start_sender(1).unwrap();
    world.run_until("the clone's claim", |world| claim(world).is_some())?;
    world.sites.truncate(1);
    world.forward.weather.loss = 0.0;

    world.receiver.deliver(&[claim(world).unwrap()]);
    world.run_for(PATIENCE)?;
    assert_eq!((sender_report(world).stop, receiver(world).report().sessions > 2), (None, true));
    offer(world, 50)?;
    drain(world)
}

#[test]
fn the_receiver_of_another_stream_fences_nobody() -> Outcome {
    let other = &mut World::new(2, settings(), 0);
    for _ in 0..3 {
        other.start_sender(0).unwrap();
        other.run_for(A_WHILE)?;
    }
    let world = &mut world()?;
    let own = world.receiver.disk.snapshot();
    world.followers.clear();
    restart_receiver_on(world, other.receiver.disk.snapshot());
    assert_eq!(await_stop(world)?, Stop::OtherStream);

    restart_receiver_on(world, own);
    world.followers.push(Follower::new(1, false));
    offer(world, 50)?;
    drain(world)
}

#[test]
fn the_anchor_of_another_stream_is_named_when_it_stops_a_backfill() -> Outcome {
    let other = &mut World::new(2, settings(), 0);
    other.run_for(A_WHILE)?;
    let world = &mut world()?;
    world.followers.clear();
    world.receiver.anchor = other.receiver.anchor.clone();
    restart_receiver_on(world, SimDisk::default());
    assert!(await_stop(world)?.to_string().contains("anchor"));

    world.receiver.anchor = SimDisk::default();
    restart_receiver_on(world, SimDisk::default());
    overrule_receiver(world);
    world.start_sender(0).unwrap();
    vouch(world)?;
    world.run_until("the backfill", |world| world.is_healthy())
}

#[test]
fn a_thief_of_either_key_cannot_use_up_the_epochs() -> Outcome {
    let world = &mut world()?;
    let mut grant = world.receiver_status().unwrap();
    let ballot = Ballot { epoch: u64::MAX, ..grant.promised.unwrap() };
    let mut bid = world.forward.history().iter().filter_map(status).find(|it| it.claim.is_some()).unwrap();
    bid.claim.iter_mut().for_each(|claim| (claim.ballot, claim.challenge) = (ballot, grant.challenge));
    world.receiver.deliver(&[Parcel::Status(encode(&bid).into())]);
    world.run_for(A_WHILE)?;

    grant = ReceiverStatus { promised: Some(ballot), ..grant };
    world.start_sender(0).unwrap();
    world.sites[0].host.deliver(&[Parcel::Status(encode(&grant).into())]);
    offer(world, 50)?;
    drain(world)?;
    assert!(world.reports().into_iter().flatten().all(|report| report.epoch < 10));
    Ok(())
}
