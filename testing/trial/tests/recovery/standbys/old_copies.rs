//! A displaced machine, or a backup, does not pass for the current copy.

use super::*;

#[test]
fn a_displaced_receiver_backfills_no_empty_or_old_sender() -> Outcome {
    for (age, restarts) in (0..3).flat_map(|age| [(age, false), (age, true)]) {
        let world = &mut world()?;
        let before = world.sites[0].host.disk.snapshot();
        let displaced = displace_receiver(world)?;
        let disk = [SimDisk::default(), before, world.sites[0].host.disk.snapshot()][age].clone();
        save_unheard(world)?;
        let current = std::mem::replace(&mut world.receiver, displaced);
        world.followers.clear();
        restart_sender_on(world, disk);
        if restarts {
            world.start_receiver().unwrap();
        }
        assert_refused(world, if restarts { Stop::OtherAnchor } else { Stop::Displaced })?;

        world.standby = Some(current);
        world.followers.push(Follower::new(1, false));
        await_fence(world)?;
        offer(world, 50)?;
        drain(world)?;
    }
    Ok(())
}

/// W1. Each replacement has a new key, and the last of the old machines had the charter that retires the other's.
#[test]
fn two_displaced_machines_do_not_go_on_with_each_other() -> Outcome {
    for (has_new_keys, is_sender_first) in [(true, true), (true, false), (false, true), (false, false)] {
        let world = &mut world()?;
        let (mut sender, mut receiver) = (None, None);
        for is_sender in [is_sender_first, !is_sender_first] {
            let own_keys = Some(world.keys.clone());
            if is_sender {
                world.add_site(world.sites[0].host.disk.snapshot());
                sender = Some(Host { own_keys, ..world.sites.remove(0).host });
                world.sites[0].host.allow_plain_clients().unwrap();
            } else {
                receiver =
                    Some(Host { own_keys, ..std::mem::replace(&mut world.receiver, Host::new(SimDisk::default())) });
            }
            match (has_new_keys, is_sender) {
                (true, _) => world.replace_key(if is_sender { NodeId::SENDER } else { NodeId::RECEIVER }),
                (false, true) => world.sites[0].host.overrule().unwrap(),
                (false, false) => world.receiver.overrule().unwrap(),
            }
            if is_sender { world.start_sender(0) } else { world.start_receiver() }.unwrap();
            save_unheard(world)?;
        }
        demand_that_nothing_is_saved(sender.unwrap(), receiver.unwrap());
    }
    Ok(())
}

/// W1. The old two may be going on with each other, and no anchor would show that.
#[test]
fn two_standbys_at_once_do_not_go_on_with_each_other() -> Outcome {
    for has_new_keys in [false, true] {
        let world = &mut world()?;
        world.receiver = Host::new(SimDisk::default());
        world.sites[0].host = Host::new(world.sites[0].host.disk.snapshot());
        [NodeId::SENDER, NodeId::RECEIVER].into_iter().filter(|_| has_new_keys).for_each(|end| world.replace_key(end));
        for _ in 0..2 {
            world.start_sender(0).and(world.start_receiver()).unwrap();
            assert_eq!(await_stop(world)?, Stop::Unvouched);
        }
    }
    Ok(())
}

/// W1. Under its old key that receiver is refused, and of a new one the displaced sender has not heard.
#[test]
fn a_displaced_sender_backfills_no_receiver_that_has_lost_its_anchor_too() -> Outcome {
    for has_new_key in [false, true] {
        let world = &mut world()?;
        let displaced = Host { own_keys: Some(world.keys.clone()), ..displace_sender(world)?.host };
        if has_new_key {
            world.replace_key(NodeId::RECEIVER);
        }
        let mut receiver = Host { own_keys: Some(world.keys.clone()), ..Host::new(SimDisk::default()) };
        receiver.start(&world.keys, &world.settings, &mut world.dice).unwrap();
        demand_that_nothing_is_saved(displaced, receiver);
    }
    Ok(())
}

/// The power fails as the disk is lost, and the backup is from just before the last commit.
#[test]
fn a_power_cut_lets_no_recent_backup_pass_for_current() -> Outcome {
    for seed in 0..8 {
        let world = &mut World::new(seed, settings(), 3);
        offer(world, 20)?;
        drain(world)?;
        let displaced = displace_sender(world)?;
        let (backup, output) = (world.receiver.disk.snapshot(), world.checker.output());
        world.load = 0.5;
        world.run_until("more to be read", |world| world.checker.output() > output)?;
        world.receiver.cut_power(&mut world.dice);
        world.sites[0] = displaced;
        restart_receiver_on(world, backup);
        overrule_sender(world, 0);
        assert_eq!(await_stop(world)?, Stop::Outdated);
    }
    Ok(())
}

/// No end has restarted since the backup, and the standby's anchor is new or a copy. So only the far end's knows better.
#[test]
fn a_standby_on_a_backup_from_the_last_generation_backfills_no_empty_or_old_end() -> Outcome {
    for case in 0..8 {
        let [is_senders, has_anchor, is_far_empty] = [1, 2, 4].map(|bit| case & bit > 0);
        let world = &mut world()?;
        let copy = |disk: &SimDisk, is_copied| if is_copied { disk.snapshot() } else { SimDisk::default() };
        let senders = copy(&world.sites[0].host.disk, is_senders || !is_far_empty);
        offer(world, if is_far_empty { 0 } else { 20 }).and_then(|()| drain(world))?;
        let receivers = copy(&world.receiver.disk, !is_senders || !is_far_empty);
        let anchor = copy(if is_senders { &world.sites[0].host.anchor } else { &world.receiver.anchor }, has_anchor);
        save_unheard(world)?;
        world.followers.clear();
        *(if is_senders { &mut world.sites[0].host.anchor } else { &mut world.receiver.anchor }) = anchor;
        if !has_anchor {
            world.replace_key(if is_senders { NodeId::SENDER } else { NodeId::RECEIVER });
        }
        restart_receiver_on(world, receivers);
        restart_sender_on(world, senders);
        assert_eq!(await_stop(world)?, Stop::Outdated, "case {case}");
    }
    Ok(())
}

/// The first receiver has output them, and its receipt never arrived.
#[test]
fn a_standby_receiver_gives_no_unsaved_positions_to_an_emptied_sender() -> Outcome {
    let world = &mut world()?;
    let standby = Host::new(world.receiver.disk.snapshot());
    world.back.weather.is_blocked = true;
    offer(world, 20).and_then(|()| world.run_for(A_WHILE))?;
    world.followers.clear();
    world.back.flush();
    (world.receiver, world.back.weather.is_blocked) = (standby, false);
    world.start_receiver().unwrap();
    restart_sender_on(world, SimDisk::default());
    assert_refused_under_either_key(world)
}

/// The first receiver has output a backlog from an earlier generation, and its receipts may never have arrived.
/// The standby's anchor is new, or from a drill.
#[test]
fn a_standby_receiver_gives_no_positions_that_were_output_to_an_emptied_sender() -> Outcome {
    for (is_saved, has_served) in [(true, false), (false, false), (false, true)] {
        let world = &mut world()?;
        let anchor = if has_served { world.receiver.anchor.snapshot() } else { SimDisk::default() };
        world.receiver.kill();
        offer(world, 20).and_then(|()| world.run_for(A_WHILE))?;
        world.forward.flush();
        world.start_receiver().unwrap();
        world.run_until("an agreement", |world| {
            world.receiver_status().and_then(|it| it.grant).is_some_and(|it| it.is_open)
        })?;
        let standby = Host { anchor, ..Host::new(world.receiver.disk.snapshot()) };
        let output = world.checker.output();
        world.run_until("the backlog", |world| receiver(world).report().synced_through > output)?;
        world.back.weather.is_blocked = !is_saved;
        world.run_for(A_WHILE)?;
        assert!(world.checker.output() > output && is_saved == (sender_report(world).saved_through > output));
        world.followers.clear();
        world.back.flush();
        (world.receiver, world.back.weather.is_blocked) = (standby, false);
        world.start_receiver().unwrap();
        restart_sender_on(world, SimDisk::default());
        match has_served {
            true => assert_eq!(await_stop(world)?, Stop::Unvouched),
            false => assert_refused_under_either_key(world)?,
        }
    }
    Ok(())
}

/// It cannot sync its bid or its promise, so nothing ends the last session.
#[test]
fn no_end_reports_two_copies_beside_an_empty_one_that_cannot_write() -> Outcome {
    for end in 0..2 {
        let (world, disk) = (&mut world()?, SimDisk::default());
        world.followers.clear();
        [restart_sender_on, restart_receiver_on][end](world, disk.clone());
        disk.fail_syncs(u32::MAX);
        world.run_for(A_WHILE)?;
        assert!(world.reports()[1 - end].as_ref().unwrap().only_one_copy, "end {end} has no copy");
        disk.fail_syncs(0);
        world.run_until("two copies", |world| world.is_healthy())?;
    }
    Ok(())
}

/// Or a backup from that time would pass for current.
#[test]
fn nothing_is_saved_that_an_anchor_has_failed_to_note() -> Outcome {
    for seed in 0..8 {
        let world = &mut World::new(seed, settings(), 3);
        offer(world, 20)?;
        drain(world)?;
        let anchor = [&world.receiver.anchor, &world.sites[0].host.anchor][seed as usize % 2].clone();
        let output = world.checker.output();
        anchor.fail_syncs(u32::MAX);
        world.load = 0.5;
        world.run_for(Duration::from_secs(5))?;
        assert_eq!(world.checker.output(), output, "seed {seed}");
        anchor.fail_syncs(0);
        world.run_until("more to be read", |world| world.checker.output() > output)?;
        world.load = 0.0;
        drain(world)?;
    }
    Ok(())
}

/// The receiver's folder has then joined the new generation, and its anchor still has the note of the last.
#[test]
fn a_pair_of_backups_goes_on_after_a_crash_in_their_first_agreement() -> Outcome {
    for steps in 0..50 {
        let world = &mut World::new(steps, settings(), 3);
        offer(world, 20)?;
        drain(world)?;
        let [senders, receivers] = [world.sites[0].host.disk.snapshot(), world.receiver.disk.snapshot()];
        offer(world, 20)?;
        drain(world)?;
        let anchors = [world.sites[0].host.anchor.clone(), world.receiver.anchor.clone()];

        let world = &mut World::new(steps, settings(), 0);
        world.followers.clear();
        [world.sites[0].host.anchor, world.receiver.anchor] = anchors;
        restart_sender_on(world, senders);
        restart_receiver_on(world, receivers);
        overrule_stop(world, Stop::Outdated)?;
        (0..steps).try_for_each(|_| world.step())?;
        world.start_sender(0).and(world.start_receiver()).unwrap();
        world.run_until("two copies", |world| world.is_healthy())?;
    }
    Ok(())
}

#[test]
fn saved_messages_that_go_in_a_rollback_are_not_called_unsaved() -> Outcome {
    let world = &mut world()?;
    let ([senders, receivers], first) =
        ([world.sites[0].host.disk.snapshot(), world.receiver.disk.snapshot()], world.checker.output() + 1);
    save_unheard(world)?;
    let (anchors, last) = ([world.sites[0].host.anchor.clone(), world.receiver.anchor.clone()], world.checker.output());

    let world = &mut World::new(1, settings(), 0);
    world.followers.clear();
    [world.sites[0].host.anchor, world.receiver.anchor] = anchors;
    restart_sender_on(world, senders);
    restart_receiver_on(world, receivers);
    overrule_stop(world, Stop::Outdated)?;
    world.run_until("two copies", |world| world.is_healthy())?;
    let Report { unsaved_lost, rolled_back, .. } = sender_report(world);
    assert!(unsaved_lost.is_empty(), "they were saved");
    assert_eq!(Vec::from_iter(rolled_back.iter()), [Span::new(first, last)]);
    Ok(())
}

/// Only the receiver's anchor knows of them.
#[test]
fn they_are_named_also_if_the_senders_anchor_has_gone_back_or_is_new() -> Outcome {
    for (has_anchor, is_receiver_empty) in [(true, true), (true, false), (false, true), (false, false)] {
        let world = &mut world()?;
        let (host, first) = (&world.sites[0].host, world.checker.output() + 1);
        let anchor = if has_anchor { host.anchor.snapshot() } else { SimDisk::default() };
        let senders = Host { anchor, ..Host::new(host.disk.snapshot()) };
        let disk = if is_receiver_empty { SimDisk::default() } else { world.receiver.disk.snapshot() };
        save_unheard(world)?;
        let (receivers, last) =
            (Host { anchor: world.receiver.anchor.clone(), ..Host::new(disk) }, world.checker.output());

        let world = &mut World::new(2, settings(), 0);
        world.followers.clear();
        (world.sites[0].host, world.receiver) = (senders, receivers);
        if !has_anchor {
            world.replace_key(NodeId::SENDER);
        }
        world.start_sender(0).and(world.start_receiver()).unwrap();
        overrule_stop(world, Stop::Outdated)?;
        world.run_until("two copies", |world| world.is_healthy())?;
        let Report { unsaved_lost, rolled_back, .. } = sender_report(world);
        assert!(unsaved_lost.is_empty(), "they were saved");
        assert_eq!(Vec::from_iter(rolled_back.iter()), [Span::new(first, last)]);
    }
    Ok(())
}
