//! When a session may open, and what clients must show after an operator has had one open all the same.

use scree_stream::{NeedsMark, Seen};

use super::*;

#[test]
fn a_key_dies_with_its_anchor_and_a_new_one_needs_no_overrule() -> Outcome {
    for end in [NodeId::SENDER, NodeId::RECEIVER] {
        let world = &mut world()?;
        let start =
            |world: &mut World| if end == NodeId::SENDER { world.start_sender(0) } else { world.start_receiver() };
        *(if end == NodeId::SENDER { &mut world.sites[0].host.anchor } else { &mut world.receiver.anchor }) =
            SimDisk::default();
        for _ in 0..2 {
            start(world).unwrap();
            world.run_for(A_WHILE)?;
            let reports = Vec::from_iter(world.reports().into_iter().flatten());
            assert_eq!(reports[end.index()].stop, Some(Stop::OtherAnchor));
            let Report { stop, sessions, has_refused_far_end, only_one_copy, .. } = reports[1 - end.index()];
            assert_eq!((stop, sessions, has_refused_far_end, only_one_copy), (None, 1, true, true));
        }
        world.replace_key(end);
        if end == NodeId::SENDER {
            world.sites[0].host.allow_plain_clients().unwrap();
        }
        start(world).unwrap();
        offer(world, 50).and_then(|()| drain(world)).and_then(|()| read_again(world, false))?;
    }
    Ok(())
}

#[test]
fn so_does_a_key_that_was_changed_in_the_midst_of_a_session() -> Outcome {
    let world = &mut world()?;
    world.replace_key(NodeId::RECEIVER);
    world.run_for(A_WHILE)?;
    world.receiver.anchor = SimDisk::default();
    world.start_receiver().unwrap();
    world.run_for(A_WHILE)?;
    assert_eq!((receiver(world).report().stop, sender_report(world).sessions), (Some(Stop::OtherAnchor), 1));
    Ok(())
}

#[test]
fn a_machine_that_was_put_back_is_backfilled_only_by_one_that_has_kept_running() -> Outcome {
    for (is_sender, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let world = &mut world()?;
        let (sender, receiver) = (&world.sites[0].host, &world.receiver);
        let disks = if is_sender { [&sender.disk, &sender.anchor] } else { [&receiver.disk, &receiver.anchor] };
        let [disk, anchor] = disks.map(SimDisk::snapshot);
        offer(world, 50).and_then(|()| drain(world))?;
        if is_sender {
            world.sites[0].host = Host { anchor, ..Host::new(disk) };
            world.sites[0].host.allow_plain_clients().and_then(|()| world.start_sender(0)).unwrap();
        } else {
            world.receiver = Host { anchor, ..Host::new(disk) };
            world.start_receiver().unwrap();
        }
        if restarts {
            world.start_sender(0).and(world.start_receiver()).unwrap();
            assert_eq!(await_stop(world)?, Stop::Unvouched);
        } else {
            offer(world, 50).and_then(|()| drain(world))?;
        }
    }
    Ok(())
}

#[test]
fn a_receivers_machine_is_replaced_beside_a_sender_that_runs_on() -> Outcome {
    replace_the_receivers_machine(false)
}

/// Known issue (K25 of `journal/bugs/known-at-cdcd9d7f.md`).
#[test]
#[should_panic(expected = "Unvouched")]
fn so_it_is_beside_one_that_restarts_meanwhile() {
    replace_the_receivers_machine(true).unwrap();
}

fn replace_the_receivers_machine(restarts_sender: bool) -> Outcome {
    let world = &mut world()?;
    world.receiver = Host::new(SimDisk::default());
    world.replace_key(NodeId::RECEIVER);
    restarts_sender.then(|| world.start_sender(0).unwrap());
    world.start_receiver().unwrap();
    world.run_for(A_WHILE)?;
    assert_eq!(sender_report(world).stop, None);
    offer(world, 50).and_then(|()| drain(world))
}

/// The standby has saved fewer messages than the first had accepted, or more. The first comes back with either data folder.
#[test]
fn accepted_messages_that_a_standby_has_replaced_stop_their_sender_and_are_named() -> Outcome {
    for (others, has_own_folder) in [(10, true), (200, true), (10, false), (200, false)] {
        let world = &mut world()?;
        world.twins.guests.push("lost");
        let (first, last) = (world.checker.output() + 1, world.checker.output() + 100);
        assert_eq!(sender(world).handle_submit("lost", 1, &[b"x"; 100]), None);
        run_commits(world);
        world.add_site(SimDisk::default());
        let displaced = world.sites.remove(0);
        overrule_sender(world, 0);
        drain(world).and_then(|()| offer(world, others)).and_then(|()| drain(world))?;

        let standby = std::mem::replace(&mut world.sites[0], displaced);
        if !has_own_folder {
            world.sites[0].host.replace_disk(standby.host.disk);
        }
        world.replace_key(NodeId::SENDER);
        world.start_sender(0).unwrap();
        overrule_stop(world, Stop::AcceptedMissing { first, last })?;
        drain(world)?;
        let Report { unsaved_lost, rolled_back, .. } = sender_report(world);
        assert_eq!(Vec::from_iter(unsaved_lost.iter()), [Span::new(first, last)]);
        assert!(rolled_back.is_empty() && !receiver(world).report().refuses_plain_clients);
    }
    Ok(())
}

/// Seed 30003093. The second start finds a batch that is only in the page cache, and so was never accepted.
#[test]
fn a_failed_commit_that_a_start_has_seen_is_not_owed() -> Outcome {
    for seed in 0..16 {
        let world = &mut World::new(seed, settings(), 3);
        offer(world, 20).and_then(|()| drain(world))?;
        let anchor = world.sites[0].host.anchor.clone();
        anchor.fail_syncs(u32::MAX);
        assert_eq!(sender(world).handle_submit("failed", 1, &[b"x"]), None);
        run_commits(world);
        anchor.fail_syncs(0);
        (world.followers, world.twins.guests) = (Vec::new(), vec!["failed"]);
        restart_sender_on(world, SimDisk::default());
        run_commits(world);
        world.sites[0].host.cut_power(&mut world.dice);
        world.start_sender(0).unwrap();
        world.run_for(A_WHILE)?;
        assert_eq!(sender_report(world).stop, None);
    }
    Ok(())
}

#[test]
fn after_a_rollback_a_reader_resumes_among_the_reused_positions_only_with_a_mark() -> Outcome {
    let world = &mut world_with(Settings { readers: vec!["reader".into(), "other".into()], ..settings() })?;
    let (backups, first) =
        ([world.sites[0].host.disk.snapshot(), world.receiver.disk.snapshot()], world.checker.output() + 1);
    world.start_sender(0).unwrap();
    offer(world, 50).and_then(|()| drain(world))?;
    let (anchors, last) = ([world.sites[0].host.anchor.clone(), world.receiver.anchor.clone()], world.checker.output());

    let world = &mut World::new(2, world.settings.clone(), 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["new"]);
    [world.sites[0].host.anchor, world.receiver.anchor] = anchors;
    [world.sites[0].host.disk, world.receiver.disk] = backups;
    world.start_sender(0).and(world.start_receiver()).unwrap();
    overrule_stop(world, Stop::Outdated)?;
    world.run_until("two copies", |world| world.is_healthy())?;
    assert_eq!(sender(world).handle_submit("new", 1, &[b"x"; 100]), None);

    for loss in ["nothing", "the folder", "the machine"] {
        match loss {
            "the folder" => restart_receiver_on(world, SimDisk::default()),
            "the machine" => {
                world.receiver = Host::new(SimDisk::default());
                overrule_receiver(world);
            }
            _ => {}
        }
        world.run_for(A_WHILE).and_then(|()| world.run_until("two copies", |world| world.is_healthy()))?;
        assert!([1, first, last + 2].iter().all(|&position| read(world, position, false).is_ok_and(|it| it > 0)));
        for position in [first, last] {
            let refusal = NeedsMark { position, first };
            assert!(
                matches!(read(world, position + 1, false), Err(ReadError::NeedsMark(it)) if it == refusal),
                "{loss}"
            );
            assert_eq!(receiver(world).handle_confirm("other", position), Err(refusal.into()));
        }
        let Process { endpoint, store, .. } = world.receiver.process.as_ref().unwrap();
        let digest = store.reader(first, false).read(&endpoint.horizon(), 1).unwrap()[0].digest;
        let marked =
            store.reader(first + 1, false).after(Some(Seen { position: first, digest })).read(&endpoint.horizon(), 1);
        assert!(!marked.unwrap().is_empty());
    }
    world.receiver.allow_plain_clients().and_then(|()| world.start_receiver()).unwrap();
    world.run_for(A_WHILE)?;
    assert!(read(world, last, false).is_ok_and(|it| it > 0));
    Ok(())
}

#[test]
fn of_two_copies_of_a_receiver_one_stops_and_the_stream_goes_on() -> Outcome {
    for seed in 0..8 {
        let world = &mut World::new(seed, settings(), 3);
        offer(world, 20)?;
        let mut twin = Host { anchor: world.receiver.anchor.snapshot(), ..Host::new(world.receiver.disk.snapshot()) };
        twin.start(&world.keys, &world.settings, &mut world.dice).unwrap();
        world.standby = Some(twin);
        offer(world, 100).and_then(|()| world.run_for(A_WHILE))?;
        assert_eq!(world.standby.take().unwrap().report().unwrap().stop, Some(Stop::Displaced));
        drain(world)?;
    }
    Ok(())
}

#[test]
fn a_restarted_sender_that_meets_the_older_copy_first_does_not_dismiss_the_current_one() -> Outcome {
    for (seed, has_lost_folder) in (0..4).zip([false, true].into_iter().cycle()) {
        let world = &mut World::new(seed, settings(), 3);
        offer(world, 20)?;
        let mut twin = Host { anchor: world.receiver.anchor.snapshot(), ..Host::new(world.receiver.disk.snapshot()) };
        offer(world, 100).and_then(|()| drain(world))?;
        twin.start(&world.keys, &world.settings, &mut world.dice).unwrap();
        (world.standby, world.receiver.paused_until) = (Some(twin), world.now + A_WHILE);
        if has_lost_folder {
            world.replace_sender_disk(0, SimDisk::default());
        }
        world.start_sender(0).unwrap();
        world.run_until("the older copy's session", |world| sender_report(world).sessions == 1)?;
        let (now, status) = (world.now, world.receiver.process.as_ref().unwrap().status.clone().unwrap());
        sender(world).handle_status(now, status);
        world.run_for(A_WHILE).and_then(|()| offer(world, 20)).and_then(|()| drain(world))?;
        assert_eq!(world.standby.take().unwrap().report().unwrap().stop, Some(Stop::Displaced));
    }
    Ok(())
}

#[test]
fn an_overrule_beside_another_streams_folder_gives_up_nothing_of_the_anchors() -> Outcome {
    let world = &mut world()?;
    (world.followers, world.twins.guests) = (Vec::new(), vec!["last"]);
    assert_eq!(sender(world).handle_submit("last", 1, &[b"x"; 3]), None);
    run_commits(world);
    world.replace_sender_disk(0, World::new(2, settings(), 0).sites[0].host.disk.snapshot());
    overrule_sender(world, 0);
    assert_eq!(await_stop(world)?, Stop::OtherStream);
    restart_sender_on(world, SimDisk::default());
    world.run_until("them to be saved", |world| sender_report(world).saved_through == world.checker.output() + 3)
}

#[test]
fn nothing_is_read_from_a_folder_that_the_anchor_knows_for_another_streams() -> Outcome {
    let other = &mut World::new(2, settings(), 3);
    offer(other, 20).and_then(|()| drain(other))?;
    let world = &mut world()?;
    restart_receiver_on(world, other.receiver.disk.snapshot());
    assert!(matches!(read(world, 1, true), Err(ReadError::Stopped(Stop::OtherStream))));
    Ok(())
}

/// No fence is stored, so it comes back like any machine that was put back.
#[test]
fn a_fenced_copy_of_a_sender_that_restarts_drops_nothing_and_demands_bookmarks() -> Outcome {
    for unsaved in [0, 3] {
        let world = &mut world()?;
        world.twins.guests.push("unsaved");
        world.add_site(world.sites[0].host.disk.snapshot());
        world.sites[1].host.anchor = world.sites[0].host.anchor.snapshot();
        let first = world.checker.output() + 1;
        sender(world).handle_submit("unsaved", 1, &vec![b"x"; unsaved]);
        run_commits(world);
        let displaced = world.sites.remove(0);
        world.start_sender(0).unwrap();
        offer(world, 50).and_then(|()| drain(world))?;

        world.sites[0] = displaced;
        world.start_sender(0).unwrap();
        world.run_for(A_WHILE)?;
        let Report { stop, saved_through, refuses_plain_clients, .. } = sender_report(world);
        match unsaved {
            0 => assert_eq!((stop, saved_through, refuses_plain_clients), (None, world.checker.output(), true)),
            _ => assert_eq!(stop, Some(Stop::AcceptedMissing { first, last: first + 2 })),
        }
    }
    Ok(())
}

#[test]
fn an_anchor_that_has_lost_only_its_record_does_not_pass_for_whole() -> Outcome {
    let world = &mut world()?;
    scree_log::Register::discard(&world.sites[0].host.anchor, "anchor").unwrap();
    assert!(matches!(world.start_sender(0), Err(scree_stream::OpenError::DamagedAnchor(_))));
    Ok(())
}
