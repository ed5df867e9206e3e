//! Machines that take over, and those that come back.

use scree_base::decode;
use scree_stream::Horizon;
use scree_stream::wire::{Ballot, ReceiverStatus, SenderStatus};
use scree_trial::Site;

use super::losses::world_with_one_copy;
use super::*;

/// Longer than either end waits for one that has taken over.
const PATIENCE: Duration = Duration::from_secs(20);

/// The backup is from before the takeover, or from after it.
#[test]
fn a_displaced_sender_refills_no_empty_or_old_receiver() -> Outcome {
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
    let world = &mut world_in_a_refill(|world| {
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
fn an_old_sender_is_refused_while_the_receiver_is_refilled() -> Outcome {
    for restarts_receiver in [false, true] {
        let world = &mut world_in_a_refill(|_| Ok(()))?;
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
fn an_old_sender_does_not_fence_one_that_is_paused_in_a_refill() -> Outcome {
    for case in ["paused", "receiver restarted", "receiver's anchor lost", "new sender"] {
        let world = &mut world_in_a_refill(|_| Ok(()))?;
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
fn an_old_sender_takes_over_from_one_that_has_died_in_a_refill_once_it_is_told_to() -> Outcome {
    let world = &mut world_in_a_refill(|_| Ok(()))?;
    world.sites.remove(0);
    world.forward.clear();
    world.sites[0].host.paused_until = world.now;
    world.start_sender(0).unwrap();
    world.run_for(PATIENCE / 2)?;
    assert_eq!(sender_report(world).stop, Some(Stop::OtherAnchor));
    let Host { disk, anchor, .. } = &world.sites[0].host;
    overrule(Arc::new(disk.clone()), Arc::new(anchor.clone())).unwrap();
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
            world.run_until("the refill", |world| receiver(world).report().refilled_bytes > 0)?;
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
fn the_only_sender_is_not_overtaken_by_its_own_life_that_was_killed_in_a_handshake() -> Outcome {
    kill_in_handshakes(0)
}

#[test]
fn nor_is_it_if_the_next_life_is_killed_just_after_its_bid() -> Outcome {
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
    overrule(Arc::new(host.disk.clone()), Arc::new(host.anchor.clone())).unwrap();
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
        let overrule_it = |world: &World| {
            let (senders, receivers) = (&world.sites[0].host, &world.receiver);
            let (disk, anchor) =
                if is_senders { (&senders.disk, &senders.anchor) } else { (&receivers.disk, &receivers.anchor) };
            overrule(Arc::new(disk.clone()), Arc::new(anchor.clone())).unwrap();
        };
        change_over(world, true);
        overrule_it(world);
        world.start_sender(0).and(world.start_receiver()).unwrap();
        assert_eq!(await_stop(world)?, Stop::Outdated);
        overrule_it(world);
        change_over(world, false);
        world.run_until("the refill", |world| world.is_healthy())?;

        change_over(world, true);
        for _ in 0..2 {
            world.run_for(A_WHILE)?;
            assert_eq!(sender_report(world).stop, Some(Stop::Outdated), "saved messages are given up unasked");
            world.start_sender(0).and(world.start_receiver()).unwrap();
        }
        overrule_it(world);
        let overruled = &mut World::new(2, settings(), 0);
        overruled.followers.clear();
        std::mem::swap(&mut overruled.sites[0].host, &mut world.sites[0].host);
        std::mem::swap(&mut overruled.receiver, &mut world.receiver);
        overruled.start_sender(0).and(overruled.start_receiver()).unwrap();
        overruled.run_until("the refill", |world| world.is_healthy())?;
    }
    Ok(())
}

/// So it is with a fenced sender, which has no session to stop in.
#[test]
fn an_overrule_without_a_stop_gives_up_no_later_generation() -> Outcome {
    let world = &mut world()?;
    let displaced = displace_sender(world)?;
    overrule(Arc::new(displaced.host.disk.clone()), Arc::new(displaced.host.anchor.clone())).unwrap();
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
    world.run_until("the refill", |world| world.is_healthy()).and_then(|()| save_unheard(world))?;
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
    overrule(Arc::new(disk.clone()), Arc::new(anchor.clone())).unwrap();
    world.start_sender(0).and(world.start_receiver()).unwrap();
    world.run_for(PATIENCE)?;
    assert_eq!((sender_report(world).stop, sender_report(world).state), (None, State::Running));
    Ok(())
}

/// It has all that the receiver lacks. Or it is on the machine that served last, so that no other has more.
#[test]
fn a_sender_needs_no_operator_to_take_over_in_a_refill_if_it_fences_no_better_copy() -> Outcome {
    for is_standby in [true, false] {
        let world = &mut world_in_a_refill(|_| Ok(()))?;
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
fn a_sender_that_a_copy_of_its_anchor_has_fenced_in_a_refill_ends_that_after_a_restart() -> Outcome {
    let world = &mut world_in_a_refill(|_| Ok(()))?;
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

/// Nobody knows of that damage until the successor's refill gets there.
#[test]
fn a_fenced_sender_that_is_overruled_mends_damage_in_the_receivers_copy() -> Outcome {
    for restarts in [false, true] {
        let world = &mut world()?;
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
        std::mem::swap(&mut world.sites[0], first);
        for _ in 0..2 {
            world.start_sender(0).unwrap();
            world.run_for(2 * PATIENCE)?;
            assert_lost_only(world, 5);
        }
    }
    Ok(())
}

/// They are tied once its successor's first batch has been refilled, and the next session asks for them again.
#[test]
fn so_it_does_beyond_damage_in_its_own_log() -> Outcome {
    for dead in [0, 2] {
        let (world, first) = &mut world_with_a_loss_that_a_dead_sender_can_mend(dead, 4)?;
        let (name, offset) = super::damage::find_text(&first.host.disk, b"first 2");
        first.host.disk.flip_bit(&name, 8 * offset);
        std::mem::swap(&mut world.sites[0], first);
        for _ in 0..2 {
            world.start_sender(0).unwrap();
            world.run_for(2 * PATIENCE)?;
        }
        assert_lost_only(world, 2);
    }
    Ok(())
}

/// That sender had no receipt for its four messages, and wrote `dead` more that never arrived. A standby has called the
/// four saved and added three, and both ends have lost the first `lost`.
fn world_with_a_loss_that_a_dead_sender_can_mend(dead: u64, lost: u64) -> Result<(World, Site), Violation> {
    let mut world = World::new(1, settings(), 0);
    world.followers.clear();
    world.twins.guests = vec!["p"];
    let submit = |world: &mut World, word: &str, seq: u64| {
        assert_eq!(sender(world).handle_submit("p", seq, &[format!("{word} {seq:<700}")]), None);
        world.run_for(A_WHILE)
    };
    world.run_until("two copies", |world| world.is_healthy())?;
    world.back.weather.is_blocked = true;
    (1..=4).try_for_each(|seq| submit(&mut world, "first", seq))?;
    world.forward.weather.is_blocked = true;
    (5..5 + dead).try_for_each(|seq| submit(&mut world, "dead", seq))?;
    world.add_site(SimDisk::default());
    let mut first = world.sites.remove(0);
    first.host.overrule().unwrap();
    for channel in [&mut world.forward, &mut world.back] {
        channel.flush();
        channel.weather.is_blocked = false;
    }

    overrule_sender(&mut world, 0);
    world.run_until("two copies", |world| world.is_healthy())?;
    (5..=lost).try_for_each(|seq| submit(&mut world, "later", seq))?;
    world.run_for(A_WHILE)?;
    for disk in [&world.sites[0].host.disk, &world.receiver.disk] {
        let is_segment = |name: &&String| name.ends_with(".log") || name.ends_with(".open");
        disk.list().unwrap().iter().filter(is_segment).for_each(|name| disk.remove(name).unwrap());
    }
    world.start_sender(0).and(world.start_receiver()).unwrap();
    world.run_until("the loss", |world| receiver(world).report().lost_messages == lost)?;
    (lost + 1..=7).try_for_each(|seq| submit(&mut world, "later", seq))?;
    Ok((world, first))
}

#[track_caller]
fn assert_lost_only(world: &mut World, lost: u64) {
    assert_eq!(Vec::from_iter(receiver(world).report().lost.iter()), [Span::new(lost, lost)]);
    assert_eq!(Vec::from_iter(sender_report(world).missing.iter()), [Span::new(lost, lost)]);
    assert!((1..=7).filter(|&it| it != lost).all(|position| read(world, position, false).is_ok_and(|it| it > 0)));
}

/// The first sender is slowly refilling an empty receiver. The second has an old folder, and is paused after `before`.
fn world_in_a_refill(before: fn(&mut World) -> Outcome) -> Result<World, Violation> {
    let mut world = world()?;
    let displaced = displace_sender(&mut world)?;
    save_in_bulk(&mut world)?;
    world.sites.push(displaced);
    world.sites.iter_mut().for_each(|site| site.host.kill());
    restart_receiver_on(&mut world, SimDisk::default());
    before(&mut world)?;
    world.sites[1].host.paused_until = world.now + 100 * PATIENCE;
    world.start_sender(0).unwrap();
    world.forward.bytes_per_s = Some(1_000_000);
    world.run_until("the refill", |world| receiver(world).report().refilled_bytes > 0)?;
    Ok(world)
}

#[test]
fn a_displaced_receiver_refills_no_empty_or_old_sender() -> Outcome {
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
fn a_displaced_sender_refills_no_receiver_that_has_lost_its_anchor_too() -> Outcome {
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
fn a_standby_on_a_backup_from_the_last_generation_refills_no_empty_or_old_end() -> Outcome {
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
fn a_receiver_that_is_paused_twice_still_refills_the_sender() -> Outcome {
    let world = &mut world()?;
    let displaced = displace_receiver(world)?;
    save_in_bulk(world)?;
    restart_sender_on(world, SimDisk::default());
    world.sites[0].host.disk_speed = 0.1;
    world.run_until("the refill", |world| sender_report(world).refilled_bytes > 0)?;
    world.standby = Some(displaced);
    for _ in 0..2 {
        world.receiver.paused_until = world.now + PATIENCE;
        world.run_for(PATIENCE)?;
        let Report { lost, refilled_bytes, .. } = sender_report(world);
        assert!(lost.is_empty());
        world.run_until("the return", |world| sender_report(world).refilled_bytes > refilled_bytes)?;
    }
    world.run_until("the end of the refill", |world| world.is_healthy() && sender_report(world).lost.is_empty())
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
fn a_disk_that_is_lost_in_the_midst_of_an_agreement_is_refilled() -> Outcome {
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
        world.run_until("the refill", |world| world.is_healthy())?;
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
    world.run_until("a session", |world| receiver(world).report().sessions > 1)?;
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
fn the_anchor_of_another_stream_is_named_when_it_stops_a_refill() -> Outcome {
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
    world.run_until("the refill", |world| world.is_healthy())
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

/// In a world of their own, whose checker does not know what the others have saved.
fn demand_that_nothing_is_saved(sender: Host<Sender>, receiver: Host<Receiver>) {
    let world = &mut World::new(2, settings(), 0);
    (world.sites[0].host, world.receiver, world.twins.guests) = (sender, receiver, vec!["late"]);
    world.followers.clear();
    let saved = sender_report(world).saved_through;
    world.now += 100 * PATIENCE;
    super::sender(world).handle_submit("late", 1, &[b"close 4"]);
    world.run_for(PATIENCE).unwrap();
    assert_eq!(sender_report(world).saved_through, saved, "a saved position was given to another message");
}

/// The receiver is turned away, and the sender gives no answer.
fn assert_refused(world: &mut World, stop: Stop) -> Outcome {
    world.run_for(A_WHILE)?;
    let Report { state, sessions, has_refused_far_end, .. } = sender_report(world);
    assert_eq!((state, sessions, has_refused_far_end), (State::CatchingUp, 0, true));
    assert_eq!(receiver(world).report().stop, Some(stop));
    Ok(())
}

/// A new key gets it past the first refusal, and not past a sender that has restarted.
fn assert_refused_under_either_key(world: &mut World) -> Outcome {
    assert_refused(world, Stop::OtherAnchor)?;
    world.replace_key(NodeId::RECEIVER);
    world.start_receiver().unwrap();
    await_stop(world).map(|stop| assert!(matches!(stop, Stop::Outdated | Stop::Unvouched), "{stop}"))
}

/// At the first sender, in the next so many.
fn seconds_with_a_save(world: &mut World, seconds: usize) -> Result<usize, Violation> {
    let mut saved = vec![sender_report(world).saved_through];
    world.load = 0.05;
    for _ in 0..seconds {
        world.run_for(Duration::from_secs(1))?;
        saved.push(sender_report(world).saved_through);
    }
    saved.dedup();
    Ok(saved.len() - 1)
}

/// Gives the first sender, which has heard nothing of the standby or of what that has saved.
fn displace_sender(world: &mut World) -> Result<Site, Violation> {
    world.add_site(world.sites[0].host.disk.snapshot());
    let displaced = world.sites.remove(0);
    overrule_sender(world, 0);
    save_unheard(world).map(|()| displaced)
}

/// A second sender with a copy of the first one's anchor, which the receiver cannot tell from it.
fn add_twin(world: &mut World, disk: SimDisk) {
    world.add_site(disk);
    world.sites[1].host.anchor = world.sites[0].host.anchor.snapshot();
}

fn start_standby_receiver(world: &mut World) {
    let mut standby = Host::new(SimDisk::default());
    standby.overrule().and_then(|()| standby.start(&world.keys, &world.settings, &mut world.dice)).unwrap();
    world.standby = Some(standby);
}

fn displace_receiver(world: &mut World) -> Result<Host<Receiver>, Violation> {
    let standby = Host::new(world.receiver.disk.snapshot());
    let displaced = std::mem::replace(&mut world.receiver, standby);
    overrule_receiver(world);
    save_unheard(world).map(|()| displaced)
}

/// The standby has a copy of the anchor too, so the sender would take either.
fn displace_by_twin(world: &mut World) -> Result<Host<Receiver>, Violation> {
    let twin = Host { anchor: world.receiver.anchor.snapshot(), ..Host::new(world.receiver.disk.snapshot()) };
    let displaced = std::mem::replace(&mut world.receiver, twin);
    world.start_receiver().unwrap();
    save_unheard(world).map(|()| displaced)
}

fn save_unheard(world: &mut World) -> Outcome {
    offer(world, 100)?;
    drain(world)?;
    world.forward.flush();
    world.back.flush();
    Ok(())
}

/// So much that a refill takes long.
fn save_in_bulk(world: &mut World) -> Outcome {
    world.followers.clear();
    world.twins.guests.push("bulk");
    assert_eq!(sender(world).handle_submit("bulk", 1, &vec![[7; PAYLOAD_BYTES_MAX]; 400]), None);
    world.run_for(PATIENCE)
}

/// Retires the receiver that is fenced.
fn await_fence(world: &mut World) -> Result<Host<Receiver>, Violation> {
    let stop = |world: &World| world.standby.as_ref()?.report()?.stop;
    world.run_until("a fence", |world| stop(world).is_some_and(Stop::is_dismissal))?;
    world.run_for(A_WHILE)?;
    Ok(world.standby.take().unwrap())
}

fn status(parcel: &Parcel) -> Option<SenderStatus> {
    if let Parcel::Status(status) = parcel { decode(status).ok() } else { None }
}
