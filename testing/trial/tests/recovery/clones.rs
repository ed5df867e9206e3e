//! Two senders on one stream.

use std::task::Poll;

use scree_stream::{Bookmark, Lookup, Verifier};
use scree_trial::clients::submit_plainly;

use super::*;

#[test]
fn a_fenced_sender_stays_fenced_and_backfills_nobody() -> Outcome {
    let world = &mut world_with_a_fenced_sender()?;
    world.sites[1].host.kill();
    world.sites[0].host.cut_power(&mut world.dice);
    world.start_sender(0).unwrap();
    restart_receiver_on(world, SimDisk::default());
    assert_eq!(await_stop(world)?, Stop::OtherAnchor);
    assert_eq!(receiver(world).report().sessions, 0);
    Ok(())
}

#[test]
fn a_fenced_sender_with_the_only_copy_is_reinstated_without_loss() -> Outcome {
    let world = &mut world_with_a_fenced_sender()?;
    world.sites.truncate(1);
    restart_receiver_on(world, SimDisk::default());

    // The anchors show that the clone has saved nothing.
    overrule_sender(world, 0);
    vouch(world)?;
    offer(world, 50)?;
    drain(world)?;
    read_again(world, false)
}

/// The receiver has made a promise to a clone, and the stream has gone on with the older sender.
#[test]
fn a_clone_that_never_served_cannot_fence_the_survivor_later() -> Outcome {
    for restores_backup in [true, false] {
        let world = &mut world()?;
        let (backup, status) = outlive_a_clone(world)?;
        offer(world, 40)?;
        drain(world)?;
        if restores_backup {
            restart_receiver_on(world, backup);
        } else {
            world.sites[0].host.deliver(&[status]);
        }
        world.run_for(A_WHILE)?;
        assert_eq!(sender_report(world).stop, None);
        offer(world, 40)?;
        drain(world)?;
    }
    Ok(())
}

/// A clone has saved a message of `p`, while the first sender is cut off.
fn world_with_a_sender_that_is_behind() -> Result<World, Violation> {
    let mut world = world()?;
    world.followers.clear();
    world.twins.guests.push("p");
    world.sites[0].host.paused_until = world.now + 100 * A_WHILE;
    start_clone(&mut world);
    let clone = |world: &mut World, payloads: &[&[u8]]| {
        world.sites[1].host.process.as_mut().unwrap().endpoint.handle_submit("p", 1, payloads)
    };
    world.run_until("it to be saved", |world| clone(world, &[b"open 17"]).is_some_and(|it| it.saved.seq == 1))?;
    Ok(world)
}

#[test]
fn a_bookmark_beyond_the_counts_is_refused_only_on_the_receivers_word() -> Outcome {
    let world = &mut world_with_a_sender_that_is_behind()?;
    assert!(sender(world).may_be_behind("p", 1) && !sender(world).may_be_behind("p", 0));
    world.sites.remove(0);
    assert!(!sender(world).may_be_behind("p", 1) && sender(world).may_be_behind("p", 2));
    world.run_until("the receiver's word", |world| !sender(world).may_be_behind("p", 2))
}

/// What the first site's sender says to a plain call's first request.
fn resend(world: &mut World, first_seq: u64, payloads: &[&str]) -> Option<Answer> {
    let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
    submit_plainly(endpoint, store, "p", first_seq, payloads).expect("nothing is in the way")
}

#[test]
fn a_message_that_a_displaced_sender_has_numbered_is_refused_by_the_standby() -> Outcome {
    let world = &mut world_with_a_sender_that_is_behind()?;
    assert_eq!(resend(world, 1, &["close 4"]), None);
    world.sites.remove(0);
    assert_eq!(reason(resend(world, 1, &["close 4"])), Some(Reason::Conflict));
    assert_eq!(resend(world, 1, &["open 17"]).map(|it| (it.saved.seq, it.refusal)), Some((1, None)));
    Ok(())
}

#[test]
fn a_sender_that_is_cut_off_compares_and_takes_what_a_plain_call_resends() -> Outcome {
    let world = &mut world()?;
    world.followers.clear();
    world.twins.guests.push("p");
    assert_eq!(resend(world, 1, &["a", "b"]), None);
    world.run_for(A_WHILE)?;
    world.receiver.kill();
    assert_eq!(resend(world, 1, &[]).map(|it| (it.saved.seq, it.refusal)), Some((2, None)));
    assert_eq!(resend(world, 3, &["c"]), None);
    world.run_for(A_WHILE)?;
    // Now b is saved, c is accepted, and d is not even synced.
    assert_eq!(resend(world, 4, &["d"]), None);
    assert_eq!(reason(resend(world, 2, &["x", "c", "d", "e"])), Some(Reason::Conflict));
    // A standby may have saved these.
    for other in [["b", "x", "d", "e"], ["b", "c", "x", "e"]] {
        assert_eq!(reason(resend(world, 2, &other)), Some(Reason::CatchingUp), "{other:?}");
    }
    assert_eq!(resend(world, 2, &["b", "c", "d", "e"]), None);
    world.start_receiver().unwrap();
    world.run_until("all to be saved", |world| resend(world, 1, &[]).is_some_and(|it| it.saved.seq == 5))
}

/// The one that is cut off has taken a namesake's message, which will never be saved.
#[test]
fn a_displaced_sender_tells_no_producer_that_the_stream_has_other_messages() -> Outcome {
    let world = &mut world_with_a_sender_that_is_behind()?;
    assert_eq!(sender(world).handle_submit("p", 1, &[b"a namesake's"]), None);
    run_commits(world);
    let saved = world.sites[1].host.process.as_mut().unwrap().endpoint.handle_submit("p", 1, &[[]; 0]).unwrap().saved;
    let resumed = &mut Verifier::new("p", Bookmark { seq: 1, checksum: Some(saved.checksum) });
    assert_eq!(reason(sender(world).handle_verified_submit(resumed, 2, &[b"next"])), Some(Reason::CatchingUp));
    let repeated = &mut Verifier::new("p", Bookmark::default());
    assert_eq!(reason(sender(world).handle_verified_submit(repeated, 1, &[b"x", b"y"])), Some(Reason::CatchingUp));
    Ok(())
}

/// The other program may always have something unsaved.
#[test]
fn a_conflict_is_told_as_soon_as_the_other_message_is_saved() -> Outcome {
    let world = &mut world()?;
    world.followers.clear();
    world.twins.guests.push("p");
    let resend = |world: &mut World| {
        let verifier = &mut Verifier::new("p", Bookmark::default());
        reason(sender(world).handle_verified_submit(verifier, 1, &[b"x", b"y", b"z"]))
    };
    assert_eq!(sender(world).handle_submit("p", 1, &[b"a"]), None);
    assert_eq!(resend(world), Some(Reason::CatchingUp));
    world.run_for(A_WHILE)?;
    assert_eq!(sender(world).handle_submit("p", 2, &[b"b"]), None);
    assert_eq!(resend(world), Some(Reason::Conflict));
    Ok(())
}

#[test]
fn a_plain_resend_is_compared_across_a_hole() -> Outcome {
    let world = &mut world_with(without_parity())?;
    world.followers.clear();
    world.twins.guests.push("p");
    for (seq, word) in (1..).zip(["first", "second", "third", "fourth"]) {
        assert_eq!(resend(world, seq, &[&format!("{word:<2000}")]), None);
        world.run_for(A_WHILE)?;
    }
    forget_checksums(world)?;
    let (name, offset) = super::damage::find_text(&world.sites[0].host.disk, b"third");
    world.sites[0].host.disk.flip_bit(&name, 8 * offset);
    // The first lookup finds the damage, and the second knows of it.
    assert!((0..2).all(|_| is_held_up(world, 2, "other")));
    world.run_for(A_WHILE)?;
    assert_eq!(reason(resend(world, 2, &["other"])), Some(Reason::Conflict));
    Ok(())
}

/// A sender that has restarted must look up what it had in memory.
fn forget_checksums(world: &mut World) -> Outcome {
    world.start_sender(0).unwrap();
    world.run_for(A_WHILE)
}

/// Message 2 has rotted, and message 1 is several steps of a lookup further back.
fn world_with_a_hole_far_from_the_message_before() -> Result<World, Violation> {
    let mut world = world_with(Settings { segment_bytes: 1 << 20, window_messages: 2000, ..without_parity() })?;
    world.followers.clear();
    world.twins.guests.extend(["p", "filler"]);
    assert_eq!(resend(&mut world, 1, &["first"]), None);
    for first_seq in (1..3000).step_by(50) {
        assert_eq!(sender(&mut world).handle_submit("filler", first_seq, &vec![[7; 50_000]; 50]), None);
        world.run_for(Duration::from_millis(100))?;
    }
    assert_eq!(resend(&mut world, 2, &["second"]), None);
    world.run_for(A_WHILE)?;
    forget_checksums(&mut world)?;
    let (name, offset) = super::damage::find_text(&world.sites[0].host.disk, b"second");
    world.sites[0].host.disk.flip_bit(&name, 8 * offset);
    Ok(world)
}

/// Whether no number of lookups gets the request an answer, while nothing is backfilled.
fn is_held_up(world: &mut World, seq: u64, payload: &str) -> bool {
    let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
    let lookup = &mut Lookup::new("p");
    (0..100)
        .all(|_| endpoint.handle_plain_submit(lookup, seq, &[payload]).is_pending() && lookup.look_up(store).is_ok())
}

#[test]
fn another_payload_for_a_message_in_a_hole_waits_for_the_backfill_and_is_refused() -> Outcome {
    let world = &mut world_with_a_hole_far_from_the_message_before()?;
    assert!(is_held_up(world, 2, "other"));
    world.run_for(A_WHILE)?;
    assert_eq!(reason(resend(world, 2, &["other"])), Some(Reason::Conflict));
    Ok(())
}

/// Takes one step of the lookup, unless the request is answered.
fn step(world: &mut World, lookup: &mut Lookup, seq: u64, payloads: &[&str]) -> Poll<Option<Reason>> {
    let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
    lookup.look_up(store).unwrap();
    endpoint.handle_plain_submit(lookup, seq, payloads).map(|outcome| outcome.err().map(|it| it.reason))
}

#[test]
fn a_lookup_waits_at_a_hole_until_that_is_backfilled_and_no_longer() -> Outcome {
    let world = &mut world_with_a_hole_far_from_the_message_before()?;
    let mut calls = [(1, "other", Some(Reason::Conflict)), (2, "second", None)].map(|it| (Lookup::new("p"), it));
    for (lookup, (seq, payload, _)) in &mut calls {
        assert!((0..10).all(|_| step(world, lookup, *seq, &[payload]).is_pending()));
    }
    world.run_for(A_WHILE)?;
    for (lookup, (seq, payload, refusal)) in &mut calls {
        assert_eq!(step(world, lookup, *seq, &[payload]), Poll::Ready(*refusal));
    }
    Ok(())
}

#[test]
fn what_is_saved_during_a_lookup_across_a_hole_is_compared_too() -> Outcome {
    let world = &mut world_with_a_hole_far_from_the_message_before()?;
    let (late, payloads) = (&mut Lookup::new("p"), &["second", "third"]);
    assert!((0..5).all(|_| step(world, late, 2, payloads).is_pending()));
    assert_eq!(resend(world, 3, &["another"]), None);
    world.run_for(A_WHILE)?;
    assert_eq!(step(world, late, 2, payloads), Poll::Ready(Some(Reason::Conflict)));
    Ok(())
}

/// W11. A sender has to answer while it is cut off, and a plain call brings its successor nothing to compare with.
#[test]
fn a_message_that_is_numbered_from_an_old_count_never_passes_for_saved() -> Outcome {
    for case in ["new key", "overruled", "put back"] {
        let world = &mut World::new(1, settings(), 0);
        (world.followers, world.twins.guests) = (Vec::new(), vec!["p", "q"]);
        world.run_until("two copies", |world| world.is_healthy()).and_then(|()| world.run_for(A_WHILE))?;
        let image = world.sites[0].host.anchor.snapshot();
        assert_eq!(sender(world).handle_submit("q", 1, &[b"x"]), None);
        world.run_for(A_WHILE)?;
        let mut first = std::mem::replace(&mut world.sites[0].host, Host::new(SimDisk::default()));
        let Host { disk, anchor, .. } = &mut world.sites[0].host;
        match case {
            "new key" => world.replace_key(NodeId::SENDER),
            "overruled" => {
                assert_eq!(overrule(Arc::new(disk.clone()), Arc::new(anchor.clone()), None).unwrap(), Ok(None))
            }
            _ => *anchor = image,
        }
        world.start_sender(0).unwrap();
        let send = |world: &mut World, payload: &str| {
            sender(world).handle_verified_submit(&mut Verifier::new("p", Bookmark::default()), 1, &[payload])
        };
        world.run_until("it to be saved", |world| send(world, "open 17").is_some_and(|it| it.saved.seq == 1))?;

        let old = first.process.as_mut().unwrap().endpoint.handle_submit("p", 1, &[[]; 0]).unwrap();
        assert_eq!((old.saved.seq, old.refusal), (0, None), "it cannot know that it has been replaced");
        for _ in 0..2 {
            assert_eq!(reason(resend(world, 1, &[])), Some(Reason::NeedsBookmark), "{case}");
            assert_eq!(reason(resend(world, 1, &["close 4"])), Some(Reason::NeedsBookmark));
            assert_eq!(reason(send(world, "close 4")), Some(Reason::Conflict));
            restart_sender_on(world, SimDisk::default());
            world.run_until("the backfill", |world| world.is_healthy())?;
        }
        world.sites[0].host.allow_plain_clients().and_then(|()| world.start_sender(0)).unwrap();
        world.run_until("a count", |world| resend(world, 1, &[]).is_some_and(|it| it.saved.seq == 1))?;
    }
    Ok(())
}

/// Such a copy passes for a restart, so it demands no bookmark, and a plain call may still be misled.
#[test]
fn beside_a_copy_of_the_current_anchor_a_bookmark_shows_up_an_old_count() -> Outcome {
    let world = &mut World::new(1, settings(), 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["p"]);
    world.run_until("two copies", |world| world.is_healthy()).and_then(|()| world.run_for(A_WHILE))?;
    let Host { disk, anchor, .. } = &world.sites[0].host;
    let copy = Host { anchor: anchor.snapshot(), ..Host::new(disk.snapshot()) };
    let mut first = std::mem::replace(&mut world.sites[0].host, copy);
    world.start_sender(0).unwrap();
    let send = |sender: &mut Sender, payload: &str| {
        sender.handle_verified_submit(&mut Verifier::new("p", Bookmark::default()), 1, &[payload])
    };
    world.run_until("it to be saved", |world| send(sender(world), "open 17").is_some_and(|it| it.saved.seq == 1))?;

    let old = first.process.as_mut().unwrap().endpoint.handle_submit("p", 1, &[[]; 0]).unwrap();
    assert_eq!((old.saved.seq, old.refusal), (0, None));
    assert_eq!(reason(send(sender(world), "close 4")), Some(Reason::Conflict));
    Ok(())
}

/// The first sender has been outbid by its clone, which runs at the second site.
fn world_with_a_fenced_sender() -> Result<World, Violation> {
    let mut world = world()?;
    start_clone(&mut world);
    assert_eq!(await_stop(&mut world)?, Stop::Fenced);
    Ok(world)
}

fn start_clone(world: &mut World) {
    world.add_site(world.sites[0].host.disk.snapshot());
    overrule_sender(world, 1);
}

/// Gives a backup that caught the clone's agreement before its sync, and the status that granted its session.
/// The clone dies, the receiver loses that write, and the first sender hears of none of it.
fn outlive_a_clone(world: &mut World) -> Result<(SimDisk, Parcel), Violation> {
    let promised = |world: &World| world.receiver_status().and_then(|status| status.promised);
    let first = promised(world);
    world.sites[0].host.paused_until = world.now + 100 * A_WHILE;
    start_clone(world);
    world.run_until("the clone's session", |world| promised(world) > first)?;
    let (current, status) = (world.receiver.disk.snapshot(), encode(&world.receiver_status().unwrap()));
    world.receiver.disk.fail_syncs(u32::MAX);
    world.run_for(A_WHILE)?;
    let backup = world.receiver.disk.snapshot();

    world.sites.truncate(1);
    world.forward.flush();
    world.back.flush();
    restart_receiver_on(world, current);
    world.sites[0].host.process.as_mut().unwrap().inbox.clear();
    world.sites[0].host.paused_until = world.now;
    Ok((backup, Parcel::Status(status.into())))
}

/// One file has more of its messages than a lookup holds at a time.
#[test]
fn a_lookup_goes_back_through_a_long_file_in_parts() -> Outcome {
    let world = &mut World::new(1, Settings { segment_bytes: 64 << 20, window_messages: 300_000, ..settings() }, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["p"]);
    world.run_until("two copies", |world| world.is_healthy()).and_then(|()| world.run_for(A_WHILE))?;
    let payloads = Vec::from_iter((0..300_000u32).map(u32::to_le_bytes));
    assert_eq!(sender(world).handle_submit("p", 1, &payloads), None);
    world.run_until("the save", |world| sender_report(world).saved_through == 300_000)?;
    forget_checksums(world)?;
    let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
    for (first, refusal) in [(payloads[0], None), (payloads[1], Some(Reason::Conflict))] {
        let verifier = &mut Verifier::new("p", Bookmark::default());
        endpoint.handle_verified_submit(verifier, 1, &[first]);
        verifier.look_up(store).unwrap();
        assert_eq!(reason(endpoint.handle_verified_submit(verifier, 2, &[[]; 0])), refusal);
        assert_eq!(verifier.needs_lookup(), refusal.is_some());
    }
    Ok(())
}
