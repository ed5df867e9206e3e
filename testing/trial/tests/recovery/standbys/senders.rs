//! Which of several senders gets the stream.

use super::*;

/// The backup is from before the takeover, or from after it.
#[test]
fn a_displaced_sender_backfills_no_empty_or_old_receiver() -> Outcome {
    for (age, restarts) in (0..3).flat_map(|age| [(age, false), (age, true)]) {
        let world = &mut world()?;
        let before = world.receiver.disk.snapshot();
        let displaced = displace_sender(world)?;
        let disk = [SimDisk::default(), before, world.receiver.disk.snapshot()][age].clone();
        save_unheard(world)?;
        let current = std::mem::replace(&mut world.sites[0], displaced);
        restart_receiver_on(world, disk);
        if restarts {
            world.start_sender(0).unwrap();
        }
        assert_eq!(await_stop(world)?, if restarts { Stop::OtherAnchor } else { Stop::Fenced });

        // The one that has stopped still runs, and must not keep the other out.
        world.sites.insert(0, current);
        offer(world, 50)?;
        world.run_until("the drain", |world| world.checker.is_drained())?;
        read_again(world, false)?;
    }
    Ok(())
}

/// N17. The newest sender is started, as the stop asks, while the one that has stopped still runs.
#[test]
fn a_sender_that_has_stopped_does_not_take_the_stream_from_a_later_start() -> Outcome {
    let world = &mut world_in_a_backfill(|world| {
        world.start_sender(1).unwrap();
        world.run_until("a stop", |world| world.reports()[1].as_ref().unwrap().stop == Some(Stop::OtherAnchor))?;
        world.run_for(A_WHILE)
    })?;
    world.sites[1].host.paused_until = world.now;
    world.run_for(10 * PATIENCE)?;
    let Report { state, lost, .. } = sender_report(world);
    assert!(state == State::Running && lost.is_empty());
    Ok(())
}

/// N40. Each in turn has the mesh for a second, or until its bid has won.
#[test]
fn two_new_senders_do_not_outbid_each_other_for_ever() -> Outcome {
    const TURN: Duration = Duration::from_secs(1);
    let world = &mut world()?;
    add_twin(world, world.sites[0].host.disk.snapshot());
    (0..2).for_each(|site| world.start_sender(site).unwrap());
    let (started, is_running) = (world.now, |site: &Site| site.host.report().unwrap().state == State::Running);
    for waiting in (0..2).cycle() {
        if world.sites.iter().any(is_running) {
            break;
        }
        assert!(world.now < started + PATIENCE, "neither has the stream at epoch {}", receiver(world).report().epoch);
        let (epoch, ends_at) = (receiver(world).report().epoch, world.now + TURN);
        (world.sites[waiting].host.paused_until, world.sites[1 - waiting].host.paused_until) = (ends_at, world.now);
        world.run_until("a bid", |world| world.now >= ends_at || receiver(world).report().epoch > epoch)?;
    }
    Ok(())
}

/// Its statuses pass, as those of a machine do that relays have no address for. The checkpoint never reaches it.
#[test]
fn a_sender_that_cannot_get_through_its_handshake_leaves_most_of_the_time_to_one_that_works() -> Outcome {
    let world = &mut world()?;
    world.followers.clear();
    world.back.bytes_per_s = Some(1);
    add_twin(world, SimDisk::default());
    world.start_sender(1).unwrap();
    let saving_s = seconds_with_a_save(world, 60)?;
    assert!(saving_s > 30, "messages were saved in {saving_s} seconds of 60");
    Ok(())
}

/// Each start wins the promise from the sender that works, which gets it back by the withdrawal.
#[test]
fn a_sender_outlasts_any_number_of_starts_that_cannot_go_on() -> Outcome {
    let world = &mut world()?;
    world.followers.clear();
    world.back.bytes_per_s = Some(1);
    add_twin(world, SimDisk::default());
    for _ in 0..70 {
        let epoch = receiver(world).report().epoch;
        world.start_sender(1).unwrap();
        world.run_until("its promise", |world| receiver(world).report().epoch > epoch)?;
        world.sites[1].host.kill();
        world.run_for(2 * A_WHILE)?;
    }
    assert_eq!(seconds_with_a_save(world, 3)?, 3);
    Ok(())
}

#[test]
fn two_senders_that_have_stopped_do_not_keep_out_the_current_one() -> Outcome {
    let world = &mut world()?;
    let mut old = vec![displace_sender(world)?, displace_sender(world)?];
    old.iter_mut().for_each(|site| site.host.kill());
    let current = std::mem::replace(&mut world.sites, old).remove(0);
    restart_receiver_on(world, SimDisk::default());
    world.followers.clear();
    (0..2).for_each(|site| world.start_sender(site).unwrap());
    world.run_until("both stops", |world| world.sites.iter().all(|site| site.host.report().unwrap().stop.is_some()))?;
    world.sites.insert(0, current);
    world.run_for(PATIENCE)?;
    assert_eq!(seconds_with_a_save(world, 20)?, 20);
    Ok(())
}

/// It would fence the only copy.
#[test]
fn an_old_sender_is_refused_while_the_receiver_is_backfilled() -> Outcome {
    for restarts_receiver in [false, true] {
        let world = &mut world_in_a_backfill(|_| Ok(()))?;
        if restarts_receiver {
            world.start_receiver().unwrap();
        }
        world.sites[1].host.paused_until = world.now;
        world.start_sender(1).unwrap();
        world.run_for(3 * PATIENCE)?;
        assert!(receiver(world).report().missing.is_empty(), "the only copy is fenced");
        assert_eq!([0, 1].map(|site| world.sites[site].host.report().unwrap().stop), [None, Some(Stop::OtherAnchor)]);
    }
    Ok(())
}

/// N17. Nobody can tell that from a death.
#[test]
fn an_old_sender_does_not_fence_one_that_is_paused_in_a_backfill() -> Outcome {
    for case in ["paused", "receiver restarted", "receiver's anchor lost", "new sender"] {
        let world = &mut world_in_a_backfill(|_| Ok(()))?;
        world.sites[0].host.paused_until = world.now + PATIENCE;
        if case.contains("anchor") {
            world.receiver = Host::new(world.receiver.disk.clone());
            world.replace_key(NodeId::RECEIVER);
        }
        if case.contains("receiver") {
            world.start_receiver().unwrap();
        }
        if case == "new sender" {
            world.sites[1].host = Host::new(SimDisk::default());
        }
        world.sites[1].host.paused_until = world.now;
        world.start_sender(1).unwrap();
        let end = world.now + 5 * PATIENCE;
        world.run_until("the time to pass", |world| {
            assert_eq!(receiver(world).check_running(), Ok(()), "readers are sent away");
            assert!(receiver(world).report().stop.is_none_or(|it| it == Stop::Unvouched && case.contains("anchor")));
            let is_settled = world.now + A_WHILE > end;
            let Report { state, lost, only_one_copy, .. } = sender_report(world);
            let is_well = state == State::Running && lost.is_empty() && !only_one_copy;
            assert!(!is_settled || is_well, "the only copy is fenced: {case}");
            assert!(!is_settled || !receiver(world).report().only_one_copy, "the receiver warns for good");
            world.now >= end
        })?;
    }
    Ok(())
}

#[test]
fn an_old_sender_takes_over_from_one_that_has_died_in_a_backfill_once_it_is_told_to() -> Outcome {
    let world = &mut world_in_a_backfill(|_| Ok(()))?;
    world.sites.remove(0);
    world.forward.clear();
    world.sites[0].host.paused_until = world.now;
    world.start_sender(0).unwrap();
    world.run_for(PATIENCE / 2)?;
    assert_eq!(sender_report(world).stop, Some(Stop::OtherAnchor));
    let Host { disk, anchor, .. } = &world.sites[0].host;
    overrule(Arc::new(disk.clone()), Arc::new(anchor.clone()), None).unwrap().unwrap();
    world.start_sender(0).unwrap();
    world.run_for(PATIENCE / 2)?;
    assert_eq!(sender_report(world).state, State::Running);
    Ok(())
}

/// The backlog reaches beyond the receiver's hole, and is dead. A receiver that has a backlog of its own to take has
/// not joined the last generation, so without its anchor only its log shows the takeover.
#[test]
fn an_old_sender_with_a_backlog_does_not_fence_the_only_copy() -> Outcome {
    for (has_anchor, backlog) in [(true, 0), (false, 0), (true, 100), (false, 100)] {
        let world = &mut world()?;
        world.followers.clear();
        world.twins.guests = vec!["dead", "bulk"];
        let standby = Host::new(world.sites[0].host.disk.snapshot());
        assert_eq!(sender(world).handle_submit("dead", 1, &[b"x"; 900]), None);
        run_commits(world);
        let displaced = std::mem::replace(&mut world.sites[0].host, standby);
        overrule_sender(world, 0);
        world.run_until("two copies", |world| world.is_healthy()).and_then(|()| save_in_bulk(world))?;
        world.receiver.kill();
        sender(world).handle_submit("bulk", 401, &vec![[7; PAYLOAD_BYTES_MAX]; backlog]);
        world.run_for(A_WHILE)?;
        world.forward.flush();
        world.forward.bytes_per_s = Some(1_000_000);
        restart_receiver_on(world, SimDisk::default());
        world.run_until("a checkpoint", |world| receiver(world).report().synced_through > 0)?;
        world.run_for(Duration::from_millis(200))?;
        if !has_anchor {
            world.receiver.anchor = SimDisk::default();
        }
        world.sites[0].host = displaced;
        world.forward.flush();
        world.start_sender(0).and(world.start_receiver()).unwrap();
        world.run_for(PATIENCE)?;
        let Report { stop, synced_through, saved_through, .. } = sender_report(world);
        let stop = stop.or(receiver(world).report().stop);
        assert!(
            matches!(stop, Some(Stop::OtherAnchor | Stop::Unvouched | Stop::AcceptedMissing { .. })),
            "the only copy is fenced: {stop:?}"
        );
        assert_eq!(synced_through - saved_through, 900, "it has adopted");
    }
    Ok(())
}

/// Its folder is of the last generation, and goes as far as the stream.
#[test]
fn a_standby_sender_that_has_holes_or_has_pruned_fences_no_whole_copy() -> Outcome {
    for is_pruned in [false, true] {
        let world = &mut world()?;
        save_in_bulk(world)?;
        let (disk, whole) = (world.sites[0].host.disk.clone(), world.sites[0].host.disk.snapshot());
        if is_pruned {
            world.settings.keep_bytes = Some(0);
            world.start_sender(0).unwrap();
            world.run_until("pruning", |world| sender_report(world).pruned_through > 500)?;
            world.settings.keep_bytes = None;
            restart_sender_on(world, whole);
            world.run_until("two copies", |world| world.is_healthy())?;
        } else {
            disk.remove(disk.list().unwrap().iter().find(|name| name.ends_with(".log")).unwrap()).unwrap();
        }
        let standby = Host::new(disk.snapshot());
        world.forward.flush();
        restart_receiver_on(world, SimDisk::default());
        if is_pruned {
            world.forward.bytes_per_s = Some(1_000_000);
            world.run_until("the backfill", |world| receiver(world).report().refilled_bytes > 0)?;
        }
        world.sites[0].host = standby;
        world.start_sender(0).unwrap();
        world.run_for(PATIENCE)?;
        assert_eq!(sender_report(world).stop, Some(Stop::OtherAnchor), "pruned: {is_pruned}");
    }
    Ok(())
}

/// The receiver has then joined a generation that the sender's anchor has yet to note.
#[test]
fn the_only_sender_is_not_overtaken_by_its_own_incarnation_that_was_killed_in_a_handshake() -> Outcome {
    kill_in_handshakes(0)
}

#[test]
fn nor_is_it_if_the_next_incarnation_is_killed_just_after_its_bid() -> Outcome {
    [1, 2, 20].into_iter().try_for_each(kill_in_handshakes)
}

fn kill_in_handshakes(further_kills: u32) -> Outcome {
    let world = &mut world()?;
    world.settings.keep_bytes = Some(0);
    world.start_sender(0).unwrap();
    world.settings.keep_bytes = None;
    world.run_for(A_WHILE)?;
    save_in_bulk(world)?;
    assert!(sender_report(world).pruned_through > 100);
    world.sites[0].host.kill();
    restart_receiver_on(world, SimDisk::default());
    world.start_sender(0).unwrap();
    let has_joined =
        |status: ReceiverStatus| status.grant.is_some_and(|grant| grant.testimony.lineage.folder.epoch > 0);
    world.run_until("the joining", |world| world.receiver_status().is_some_and(has_joined))?;
    for _ in 0..further_kills {
        let promised = world.receiver_status().unwrap().promised;
        world.start_sender(0).unwrap();
        world.run_until("the bid", |world| world.receiver_status().is_some_and(|it| it.promised > promised))?;
    }
    world.start_sender(0).unwrap();
    world.run_for(PATIENCE)?;
    assert_eq!(sender_report(world).stop, None);
    Ok(())
}

#[test]
fn overruling_keeps_nothing_of_another_streams_anchor() -> Outcome {
    let other = world()?;
    let world = &mut World::new(2, settings(), 0);
    let host = &mut world.sites[0].host;
    host.anchor = other.sites[0].host.anchor.clone();
    overrule(Arc::new(host.disk.clone()), Arc::new(host.anchor.clone()), None).unwrap().unwrap();
    world.start_sender(0).unwrap();
    world.run_until("two copies", |world| world.is_healthy())?;
    let Report { unsaved_lost, rolled_back, .. } = sender_report(world);
    assert!(unsaved_lost.is_empty() && rolled_back.is_empty(), "it misses the other stream's messages");
    Ok(())
}

/// The newest machine turns up before the overruled one is started, and nothing is given up.
#[test]
fn an_overrule_covers_only_the_stop_that_the_operator_has_seen() -> Outcome {
    for is_senders in [true, false] {
        let world = &mut world()?;
        let (mut senders, mut receivers) = (None, None);
        match is_senders {
            true => senders = Some(displace_sender(world)?.host),
            false => receivers = Some(displace_receiver(world)?),
        }
        world.followers.clear();
        let mut change_over = |world: &mut World, loses_far_disk: bool| {
            senders.iter_mut().for_each(|host| std::mem::swap(host, &mut world.sites[0].host));
            receivers.iter_mut().for_each(|host| std::mem::swap(host, &mut world.receiver));
            if loses_far_disk {
                [restart_sender_on, restart_receiver_on][usize::from(is_senders)](world, SimDisk::default());
            }
            world.start_sender(0).and(world.start_receiver()).unwrap();
        };
        let overrule_it = |named, world: &World| {
            let (senders, receivers) = (&world.sites[0].host, &world.receiver);
            let (disk, anchor) =
                if is_senders { (&senders.disk, &senders.anchor) } else { (&receivers.disk, &receivers.anchor) };
            overrule(Arc::new(disk.clone()), Arc::new(anchor.clone()), named).unwrap().unwrap();
        };
        change_over(world, true);
        overrule_it(None, world);
        world.start_sender(0).and(world.start_receiver()).unwrap();
        assert_eq!(await_stop(world)?, Stop::Outdated);
        overrule_it(sender_report(world).stop_id, world);
        change_over(world, false);
        world.run_until("the backfill", |world| world.is_healthy())?;

        change_over(world, true);
        let mut named = None;
        for _ in 0..2 {
            world.run_for(A_WHILE)?;
            assert_eq!(sender_report(world).stop, Some(Stop::Outdated), "saved messages are given up unasked");
            named = sender_report(world).stop_id;
            world.start_sender(0).and(world.start_receiver()).unwrap();
        }
        overrule_it(named, world);
        let overruled = &mut World::new(2, settings(), 0);
        overruled.followers.clear();
        std::mem::swap(&mut overruled.sites[0].host, &mut world.sites[0].host);
        std::mem::swap(&mut overruled.receiver, &mut world.receiver);
        overruled.start_sender(0).and(overruled.start_receiver()).unwrap();
        overruled.run_until("the backfill", |world| world.is_healthy())?;
    }
    Ok(())
}

/// So it is with a fenced sender, which has no session to stop in.
#[test]
fn an_overrule_without_a_stop_gives_up_no_later_generation() -> Outcome {
    let world = &mut world()?;
    let displaced = displace_sender(world)?;
    overrule(Arc::new(displaced.host.disk.clone()), Arc::new(displaced.host.anchor.clone()), None).unwrap().unwrap();
    world.followers.clear();
    world.sites[0] = displaced;
    restart_receiver_on(world, SimDisk::default());
    world.start_sender(0).unwrap();
    world.run_for(A_WHILE)?;
    assert_eq!(sender_report(world).stop, Some(Stop::Outdated));
    Ok(())
}

/// The receiver's log is then of the newest generation, and its folder has yet to join that.
#[test]
fn an_overruled_sender_drops_its_unsaved_batches_for_a_receiver_that_was_catching_up() -> Outcome {
    let world = &mut world()?;
    super::damage::accept_unsent(world, b"dead");
    let mut displaced = std::mem::replace(&mut world.sites[0].host, Host::new(SimDisk::default()));
    world.replace_sender_disk(0, SimDisk::default());
    overrule_sender(world, 0);
    world.run_until("the backfill", |world| world.is_healthy()).and_then(|()| save_unheard(world))?;
    world.followers.clear();
    world.receiver.kill();
    world.twins.guests.push("bulk");
    assert_eq!(sender(world).handle_submit("bulk", 1, &vec![[7; PAYLOAD_BYTES_MAX]; 100]), None);
    world.run_for(A_WHILE)?;
    world.forward.flush();
    world.forward.bytes_per_s = Some(1_000_000);
    restart_receiver_on(world, SimDisk::default());
    world.run_until("a checkpoint", |world| receiver(world).report().synced_through > 0)?;
    world.run_for(Duration::from_millis(100))?;

    displaced.kill();
    let receivers = [world.receiver.disk.clone(), world.receiver.anchor.clone()];
    let world = &mut World::new(1, settings(), 0);
    world.followers.clear();
    (world.sites[0].host, [world.receiver.disk, world.receiver.anchor]) = (displaced, receivers);
    world.start_sender(0).and(world.start_receiver()).unwrap();
    await_stop(world)?;
    let Host { disk, anchor, .. } = &world.sites[0].host;
    overrule(Arc::new(disk.clone()), Arc::new(anchor.clone()), None).unwrap().unwrap();
    world.start_sender(0).and(world.start_receiver()).unwrap();
    vouch(world)?;
    give_up_accepted(world)?;
    world.run_for(PATIENCE)?;
    assert!(!sender_report(world).unsaved_lost.is_empty());
    assert_eq!((sender_report(world).stop, sender_report(world).state), (None, State::Running));
    Ok(())
}

/// It has all that the receiver lacks. Or it is on the machine that served last, so that no other has more.
#[test]
fn a_sender_needs_no_operator_to_take_over_in_a_backfill_if_it_fences_no_better_copy() -> Outcome {
    for is_standby in [true, false] {
        let world = &mut world_in_a_backfill(|_| Ok(()))?;
        world.sites.truncate(1);
        world.forward.clear();
        let disk = if is_standby { world.sites[0].host.disk.snapshot() } else { SimDisk::default() };
        if is_standby {
            world.sites[0].host.anchor = SimDisk::default();
            world.replace_key(NodeId::SENDER);
        }
        restart_sender_on(world, disk);
        world.run_for(PATIENCE / 2)?;
        assert_eq!(sender_report(world).state, State::Running);
    }
    Ok(())
}

/// It passes for the machine that served last, which may go on after it has lost its folder.
#[test]
fn a_sender_that_a_copy_of_its_anchor_has_fenced_in_a_backfill_ends_that_after_a_restart() -> Outcome {
    let world = &mut world_in_a_backfill(|_| Ok(()))?;
    world.sites[0].host.paused_until = world.now + PATIENCE;
    world.sites[1].host = Host { anchor: world.sites[0].host.anchor.snapshot(), ..Host::new(SimDisk::default()) };
    world.start_sender(1).unwrap();
    world.run_for(2 * PATIENCE)?;
    assert!(sender_report(world).stop == Some(Stop::Fenced) && !receiver(world).report().lost.is_empty());
    world.start_sender(0).unwrap();
    world.run_for(3 * PATIENCE)?;
    let Report { missing, lost, .. } = receiver(world).report();
    assert!(missing.is_empty() && lost.is_empty(), "the only copy is gone");
    Ok(())
}

/// Nobody knows of that damage until the successor's backfill gets there.
#[test]
fn a_fenced_sender_that_is_overruled_mends_damage_in_the_receivers_copy() -> Outcome {
    for restarts in [false, true] {
        let world = &mut world_with(without_parity())?;
        save_in_bulk(world)?;
        world.run_for(PATIENCE / 2)?;
        let disk = &world.receiver.disk;
        disk.flip_bit(disk.list().unwrap().iter().rfind(|name| name.ends_with(".log")).unwrap(), 8 * 100);
        world.add_site(SimDisk::default());
        overrule_sender(world, 1);
        world.run_until("the fence", |world| sender_report(world).stop == Some(Stop::Fenced))?;
        assert!(receiver(world).report().missing.is_empty());
        if restarts {
            world.run_for(Duration::from_millis(50))?;
            world.start_sender(0).unwrap();
        }
        world.run_until("the loss", |world| !receiver(world).report().lost.is_empty())?;
        overrule_sender(world, 0);
        world.run_for(PATIENCE)?;
        assert_eq!(sender_report(world).state, State::Running, "the only copy is fenced");
        assert_eq!(world.sites.remove(1).host.report().unwrap().stop, Some(Stop::Fenced));
        world.run_until("two copies", |world| world.is_healthy())?;
        let saved = sender_report(world).saved_through;
        assert!((1..=saved).all(|position| read(world, position, false).is_ok_and(|it| it > 0)));
    }
    Ok(())
}

/// The oldest positions are gone for good, and the receiver's status has room for only one span.
#[test]
fn a_fenced_sender_that_is_overruled_mends_its_part_of_a_loss() -> Outcome {
    for has_a_part in [true, false] {
        let world = &mut world()?;
        world.followers.clear();
        let remove = |disk: &SimDisk, places: &[usize]| {
            let files = Vec::from_iter(disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")));
            places.iter().for_each(|&place| disk.remove(&files[place]).unwrap());
        };
        remove(&world.receiver.disk, &[0, 2]);
        remove(&world.sites[0].host.disk, if has_a_part { &[0] } else { &[0, 1, 2, 3, 4] });
        world.run_for(if has_a_part { Duration::ZERO } else { A_WHILE })?;
        world.add_site(SimDisk::default());
        overrule_sender(world, 1);
        world.run_for(PATIENCE)?;
        assert_eq!(receiver(world).report().lost.iter().count(), 2);
        if has_a_part {
            overrule_sender(world, 0);
        }
        world.run_for(PATIENCE)?;
        let (served, fenced) = if has_a_part { (0, 1) } else { (1, 0) };
        let reports = Vec::from_iter(world.reports().into_iter().flatten());
        assert_eq!((reports[served].state, reports[fenced].stop), (State::Running, Some(Stop::Fenced)));
        assert_eq!(reports[2].lost.iter().count(), if has_a_part { 1 } else { 2 });
    }
    Ok(())
}

#[test]
fn a_sender_that_comes_back_keeps_the_last_copy_of_what_its_successor_has_saved() -> Outcome {
    for dead in [0, 2] {
        let (world, first) = &mut world_with_a_loss_that_a_dead_sender_can_mend(dead, 5)?;
        bring_back(world, first, dead)?;
        for _ in 0..2 {
            world.start_sender(0).unwrap();
            world.run_for(2 * PATIENCE)?;
            assert_lost_only(world, 5);
        }
    }
    Ok(())
}

/// They are verified once its successor's first batch has been backfilled, and the next session asks for them again.
#[test]
fn so_it_does_beyond_damage_in_its_own_log() -> Outcome {
    for dead in [0, 2] {
        let (world, first) = &mut world_with_a_loss_that_a_dead_sender_can_mend(dead, 4)?;
        let (name, offset) = super::damage::find_text(&first.host.disk, b"first 2");
        first.host.disk.flip_bit(&name, 8 * offset);
        bring_back(world, first, dead)?;
        for _ in 0..2 {
            world.start_sender(0).unwrap();
            world.run_for(2 * PATIENCE)?;
        }
        assert_lost_only(world, 2);
    }
    Ok(())
}

fn bring_back(world: &mut World, first: &mut Site, dead: u64) -> Outcome {
    std::mem::swap(&mut world.sites[0], first);
    world.start_sender(0).unwrap();
    if dead > 0 { give_up_accepted(world) } else { Ok(()) }
}
