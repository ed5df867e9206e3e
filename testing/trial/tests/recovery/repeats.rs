//! Messages that are sent again under their numbers, once the sender has restarted or pruned them.

use scree_stream::{Bookmark, Verifier};
use scree_trial::clients::submit_plainly;

use super::*;

fn world_with_guests(settings: Settings) -> Result<World, Violation> {
    let mut world = world_with(settings)?;
    world.followers.clear();
    world.twins.guests.extend(["p", "filler"]);
    Ok(world)
}

fn words(word: &str, seqs: std::ops::RangeInclusive<u64>) -> Vec<String> {
    seqs.map(|seq| format!("{word} {seq}")).collect()
}

/// Why a plain call's first request is refused.
fn send(world: &mut World, word: &str, seqs: std::ops::RangeInclusive<u64>) -> Option<Reason> {
    let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
    reason(submit_plainly(endpoint, store, "p", *seqs.start(), &words(word, seqs)).expect("nothing is in the way"))
}

fn restart(world: &mut World) -> Outcome {
    world.start_sender(0).unwrap();
    world.run_for(A_WHILE)
}

/// The sender prunes all that is saved so far, and then restarts.
fn prune(world: &mut World) -> Outcome {
    world.run_for(A_WHILE)?;
    let end = sender_report(world).saved_through;
    world.sites[0].host.keeps_nothing = true;
    restart(world)?;
    world.load = 0.5;
    world.run_until("the pruning", |world| sender_report(world).pruned_through >= end)?;
    world.load = 0.0;
    world.run_for(A_WHILE)?;
    world.sites[0].host.cut_power(&mut world.dice);
    restart(world)
}

#[test]
fn pruned_repeats_are_compared_after_a_restart() -> Outcome {
    let world = &mut world_with_guests(settings())?;
    assert_eq!(send(world, "open", 1..=9), None);
    prune(world)?;
    assert_eq!(send(world, "open", 10..=12), None);
    prune(world)?;
    for seqs in [1..=1, 2..=2, 3..=10, 12..=12, 11..=13] {
        assert_eq!(send(world, "close", seqs.clone()), Some(Reason::Conflict), "{seqs:?}");
        assert_eq!(send(world, "open", seqs), None);
    }
    Ok(())
}

#[test]
fn repeats_are_compared_at_any_distance_within_one_file() -> Outcome {
    let settings = Settings { segment_bytes: 1 << 20, window_messages: 20_000, ..settings() };
    let world = &mut world_with_guests(settings)?;
    for first in (1..12_000).step_by(500) {
        assert_eq!(send(world, "open", first..=first + 499), None);
        assert_eq!(sender(world).handle_submit("filler", first / 500 + 1, &[b"x"]), None);
        world.run_for(Duration::from_millis(20))?;
    }
    world.run_for(A_WHILE)?;
    restart(world)?;
    // Round the ends of the first two strides too.
    for seq in [12_000, 6000, 1].into_iter().chain(10_970..10_985).chain(3805..3825) {
        assert_eq!(send(world, "close", seq..=seq), Some(Reason::Conflict), "{seq}");
        assert_eq!(send(world, "open", seq..=seq), None, "{seq}");
    }
    Ok(())
}

#[test]
fn a_bookmark_among_pruned_messages_is_verified_one_message_at_a_time() -> Outcome {
    let world = &mut world_with_guests(settings())?;
    assert_eq!(send(world, "open", 1..=9), None);
    prune(world)?;
    let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
    let verifier = &mut Verifier::new("p", Bookmark::default());
    for (seq, word) in [(1, "open"), (2, "open"), (3, "close")] {
        endpoint.handle_verified_submit(verifier, seq, &words(word, seq..=seq));
        verifier.look_up(store).unwrap();
        let mut answer = endpoint.handle_verified_submit(verifier, 1, &[[]; 0]).unwrap();
        assert_eq!(verifier.judge(&mut answer).verified_through, seq.min(2));
        assert_eq!(reason(Some(answer)), (seq == 3).then_some(Reason::Conflict));
    }
    Ok(())
}

#[test]
fn repeats_whose_checksums_are_gone_are_refused_whatever_they_hold() -> Outcome {
    let world = &mut world_with_guests(settings())?;
    assert_eq!(send(world, "open", 1..=9), None);
    prune(world)?;
    world.sites[0].host.kill();
    ["checksums.0", "checksums.1"].iter().for_each(|name| world.sites[0].host.disk.flip_bit(name, 200));
    restart(world)?;
    for word in ["open", "close"] {
        assert_eq!(send(world, word, 9..=10), Some(Reason::Unverifiable));
    }
    assert_eq!([send(world, "close", 1..=9), send(world, "open", 1..=10)], [Some(Reason::Conflict), None]);
    Ok(())
}

/// They would confirm a guess at a message. One is pruned by its age, and the other earlier, by the log's size.
#[test]
fn no_checksum_of_a_message_outlasts_keep_seconds() -> Outcome {
    const KEEP: Duration = Duration::from_secs(120);
    for is_pruned_early in [false, true] {
        let world = &mut world_with_guests(Settings { keep_seconds: Some(KEEP.as_secs()), ..settings() })?;
        assert_eq!(send(world, "open", 1..=9), None);
        if is_pruned_early {
            prune(world)?;
            assert_eq!(send(world, "close", 2..=2), Some(Reason::Conflict));
        }
        world.run_for(2 * KEEP)?;
        restart(world)?;
        assert_eq!(["open", "close"].map(|word| send(world, word, 2..=2)), [Some(Reason::Unverifiable); 2]);
    }
    Ok(())
}

#[test]
fn a_names_fresh_checksums_outlast_its_expired_ones() -> Outcome {
    const KEEP: Duration = Duration::from_secs(120);
    let world = &mut world_with_guests(Settings { keep_seconds: Some(KEEP.as_secs()), ..settings() })?;
    for seqs in [1..=3, 4..=6] {
        assert_eq!(send(world, "open", seqs), None);
        prune(world)?;
        world.run_for(KEEP * 5 / 8)?;
    }
    restart(world)?;
    assert_eq!(["open", "close"].map(|word| send(world, word, 2..=2)), [Some(Reason::Unverifiable); 2]);
    assert_eq!(["open", "close"].map(|word| send(world, word, 4..=6)), [None, Some(Reason::Conflict)]);
    Ok(())
}

/// See `journal/comparing-repeats.md`.
#[test]
#[should_panic(expected = "a guess is confirmed")]
fn nor_does_a_names_last_one() {
    let world = &mut world_with_guests(Settings { keep_seconds: Some(0), ..settings() }).unwrap();
    assert_eq!(send(world, "open", 1..=1), None);
    prune(world).unwrap();
    assert_eq!(send(world, "open", 1..=1), send(world, "close", 1..=1), "a guess is confirmed");
}

/// A restore that is copied over the folder leaves the register there.
#[test]
fn checksums_of_a_history_that_was_rolled_back_count_for_nothing() -> Outcome {
    let world = &mut World::new(1, settings(), 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["p", "filler"]);
    world.sites[0].host.keeps_nothing = true;
    let fill = |world: &mut World| {
        (0..20).try_for_each(|_| {
            let next = sender(world).handle_submit("filler", 1, &[[]; 0]).unwrap().accepted_through + 1;
            assert_eq!(sender(world).handle_submit("filler", next, &[[7; 1000]]), None);
            world.run_for(A_WHILE / 6)
        })
    };
    restart(world).and_then(|()| fill(world))?;
    let backups = [world.sites[0].host.disk.snapshot(), world.receiver.disk.snapshot()];
    assert_eq!(send(world, "open", 1..=9), None);
    fill(world).and_then(|()| restart(world))?;
    assert_eq!(send(world, "close", 4..=4), Some(Reason::Conflict));
    let abandoned = world.sites[0].host.disk.snapshot();

    let [senders, receivers] = backups;
    *world = World::new(1, settings(), 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["p", "filler"]);
    (world.sites[0].host, world.receiver) = (Host::new(senders), Host::new(receivers));
    // The rolled-back start must draw another writer epoch than the first did.
    (0..9).try_for_each(|_| world.start_sender(0).and(world.start_receiver())).unwrap();
    overrule_sender(world, 0);
    choose_rollback(world)?;
    assert_eq!(send(world, "close", 1..=9), None);
    world.run_for(A_WHILE)?;
    for is_pruned in [false, true] {
        world.sites[0].host.keeps_nothing = is_pruned;
        restart(world).and_then(|()| fill(world))?;
        world.sites[0].host.kill();
        for name in ["checksums.0", "checksums.1"] {
            let (from, to) = (abandoned.open(name).unwrap(), world.sites[0].host.disk.create(name).unwrap());
            let mut bytes = vec![0; from.size().unwrap() as usize];
            from.read_at(0, &mut bytes).and(to.truncate(0)).and(to.write_at(0, &bytes)).and(to.sync()).unwrap();
        }
        restart(world)?;
        let refusal = if is_pruned { Reason::Unverifiable } else { Reason::Conflict };
        assert_eq!(send(world, "open", 4..=4), Some(refusal));
        assert_eq!(send(world, "close", 4..=4), is_pruned.then_some(Reason::Unverifiable));
    }
    Ok(())
}

/// There are more of them than the sender keeps checksums of in memory.
#[test]
fn a_long_resend_is_compared_with_the_log_and_the_backlog() -> Outcome {
    let world = &mut world_with_guests(Settings { segment_bytes: 20_000, window_messages: 20_000, ..settings() })?;
    for first in (1..12_000).step_by(1000) {
        assert_eq!(send(world, "open", first..=first + 999), None);
        world.run_for(A_WHILE / 6)?;
        if first == 3001 {
            world.receiver.kill();
        }
    }
    assert_eq!(sender(world).handle_submit("p", 1, &[[]; 0]).map(|it| it.saved.seq), Some(4000));
    let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
    let (lookup, mut steps) = (&mut scree_stream::Lookup::new("p"), 0);
    for first in (2..12_000).step_by(7) {
        let refusal = if first <= 4000 { Reason::Conflict } else { Reason::CatchingUp };
        for (word, refusal) in [("close", Some(refusal)), ("open", None)] {
            let outcome = loop {
                match endpoint.handle_plain_submit(lookup, first, &words(word, first..=first + 6)) {
                    std::task::Poll::Ready(outcome) => break outcome,
                    std::task::Poll::Pending => steps += usize::from(lookup.look_up(store).unwrap()),
                }
            };
            assert_eq!(outcome.err().map(|it| it.reason), refusal, "{first}");
        }
    }
    assert!(steps < 35, "it has gone to the disk {steps} times");
    Ok(())
}
