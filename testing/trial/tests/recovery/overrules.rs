//! An overrule gives up the loss that a stop has shown, and no other.

use scree_stream::NeedsMark;

use super::damage::find_text;
use super::*;

pub fn folders(world: &World) -> [SimDisk; 2] {
    [world.sites[0].host.disk.snapshot(), world.receiver.disk.snapshot()]
}

/// The same machines on those folders, with a checker that does not remember what is rolled back.
pub fn restored(earlier: &World, folders: [SimDisk; 2]) -> World {
    let mut world = World::new(2, earlier.settings.clone(), 0);
    // No two starts may draw the same incarnation.
    (world.followers, world.twins.guests, world.dice) = (Vec::new(), vec!["new"], earlier.dice.clone());
    world.sites[0].host.anchor = earlier.sites[0].host.anchor.snapshot();
    world.receiver.anchor = earlier.receiver.anchor.snapshot();
    [world.sites[0].host.disk, world.receiver.disk] = folders;
    world.start_sender(0).and(world.start_receiver()).unwrap();
    world
}

pub fn overrule_at(world: &mut World, end: NodeId) {
    if end == NodeId::SENDER { overrule_sender(world, 0) } else { overrule_receiver(world) }
}

#[test]
fn an_order_that_no_stop_has_asked_for_gives_up_nothing() -> Outcome {
    for end in [NodeId::SENDER, NodeId::RECEIVER] {
        let world = &mut world()?;
        let backups = folders(world);
        offer(world, 50).and_then(|()| drain(world))?;
        overrule_at(world, end);
        assert_eq!(await_stop(&mut restored(world, backups))?, Stop::Outdated);
    }
    Ok(())
}

/// The sender dies at each step in turn, for as long as neither end has reported the stop. In the last of them its
/// anchor has it already.
#[test]
fn an_order_does_not_cover_a_stop_that_was_synced_but_never_shown() {
    let earlier = &mut world().unwrap();
    let backups = folders(earlier);
    offer(earlier, 50).and_then(|()| drain(earlier)).unwrap();
    for steps in 0..1000 {
        let world = &mut restored(earlier, backups.each_ref().map(SimDisk::snapshot));
        (0..steps).try_for_each(|_| world.step()).unwrap();
        if world.reports().into_iter().flatten().any(|report| report.stop.is_some()) {
            return;
        }
        world.sites[0].host.kill();
        overrule_sender(world, 0);
        world.run_for(A_WHILE).unwrap();
        let Report { stop, rolled_back, .. } = sender_report(world);
        assert!(rolled_back.is_empty(), "saved messages are given up unseen, after {steps} steps: {rolled_back:?}");
        assert_eq!(stop, Some(Stop::Outdated));
    }
    panic!("no stop is reported");
}

#[test]
fn a_greater_loss_than_was_shown_stops_the_stream_again_and_is_named() -> Outcome {
    for end in [NodeId::SENDER, NodeId::RECEIVER] {
        let world = &mut world()?;
        let (older, kept) = (folders(world), world.checker.output());
        offer(world, 50).and_then(|()| drain(world))?;
        let old = folders(world);
        offer(world, 50).and_then(|()| drain(world))?;
        let world = &mut restored(world, old);
        assert_eq!(await_stop(world)?, Stop::Outdated);
        overrule_at(world, end);

        let world = &mut restored(world, older);
        assert_eq!(await_stop(world)?, Stop::Outdated);
        let is_named = |report: Report| report.detail.unwrap().ends_with(&format!("up to position {kept}"));
        assert!(world.reports().into_iter().flatten().all(is_named));
        overrule_at(world, end);
        world.run_until("two copies", |world| world.is_healthy())?;
    }
    Ok(())
}

/// That stop names no loss. The receiver's whole machine has been put back meanwhile.
#[test]
fn an_order_for_a_lost_anchor_does_not_vouch_for_the_far_end() -> Outcome {
    let world = &mut world()?;
    let (disk, anchor) = (world.receiver.disk.snapshot(), world.receiver.anchor.snapshot());
    offer(world, 50).and_then(|()| drain(world))?;
    world.receiver.anchor = anchor;
    world.sites[0].host.anchor = SimDisk::default();
    let world = &mut restored(world, [SimDisk::default(), disk]);
    overrule_stop(world, Stop::OtherAnchor)?;
    overrule_stop(world, Stop::Unvouched)?;
    world.run_until("two copies", |world| world.is_healthy())
}

/// The first sender comes back with a backlog that is longer than what its successor has saved at those positions.
#[test]
fn an_order_for_a_restart_gives_up_nothing_that_an_anchor_has_seen() -> Outcome {
    for (end, is_disk_lost) in [NodeId::SENDER, NodeId::RECEIVER].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let world = &mut world()?;
        (world.followers, world.twins.guests) = (Vec::new(), vec!["last", "new"]);
        let first = world.checker.output() + 1;
        assert_eq!(sender(world).handle_submit("last", 1, &[b"x"; 3]), None);
        run_commits(world);
        let Host { disk, anchor, .. } = std::mem::replace(&mut world.sites[0].host, Host::new(SimDisk::default()));
        world.forward.forget();
        world.replace_key(NodeId::SENDER);
        world.sites[0].host.allow_plain_clients().and_then(|()| world.start_sender(0)).unwrap();
        world.run_until("two copies", |world| world.is_healthy())?;
        assert_eq!(sender(world).handle_submit("new", 1, &[b"y"; 2]), None);
        world.run_for(A_WHILE)?;

        world.sites[0].host = Host { anchor, ..Host::new(disk) };
        restart_receiver_on(world, if is_disk_lost { SimDisk::default() } else { world.receiver.disk.clone() });
        world.replace_key(NodeId::SENDER);
        world.start_sender(0).unwrap();
        let loss = if is_disk_lost { Stop::Outdated } else { Stop::AcceptedMissing { first, last: first + 2 } };
        for stop in [Stop::Unvouched, loss] {
            world.run_for(A_WHILE)?;
            assert_eq!(sender_report(world).stop, Some(stop));
            overrule_at(world, end);
        }
        world.run_until("the loss to be named", |world| sender(world).has_given_up_messages())?;
        let Report { rolled_back, unsaved_lost, .. } = sender_report(world);
        let (named, last) = if is_disk_lost { (rolled_back, first + 1) } else { (unsaved_lost, first + 2) };
        assert_eq!(Vec::from_iter(named.iter()), [Span::new(first, last)]);
    }
    Ok(())
}

/// The receiver's folder is empty, and the sender is a machine of another stream, which is shorter.
#[test]
fn an_earlier_order_joins_no_other_stream_and_two_stops_in_a_row_take_two_orders() -> Outcome {
    for end in [NodeId::SENDER, NodeId::RECEIVER] {
        let (anchor, world) = (world()?.receiver.anchor.snapshot(), &mut World::new(5, settings(), 0));
        world.replace_key(NodeId::SENDER);
        world.start_sender(0).unwrap();
        world.run_until("two copies", |world| world.is_healthy())?;
        world.receiver.anchor = anchor;
        restart_receiver_on(world, SimDisk::default());
        for stop in [Stop::OtherStream, Stop::Outdated] {
            overrule_at(world, end);
            assert_eq!(await_stop(world)?, stop);
        }
        overrule_at(world, end);
        world.run_until("two copies", |world| world.is_healthy())?;
    }
    Ok(())
}

/// Both folders are moved to machines that have served another stream.
#[test]
fn an_order_works_although_both_anchors_are_of_another_stream() -> Outcome {
    for end in [NodeId::SENDER, NodeId::RECEIVER] {
        let (moved, other) = (folders(&world()?), &mut World::new(5, settings(), 0));
        other.run_until("two copies", |world| world.is_healthy())?;
        let world = &mut restored(other, moved);
        assert_eq!(await_stop(world)?, Stop::Unvouched);
        overrule_at(world, end);
        world.run_until("two copies", |world| world.is_healthy())?;
    }
    Ok(())
}

/// The checkpoint still goes as far as it did.
#[test]
fn files_that_are_moved_out_after_the_stop_stop_the_stream_again() -> Outcome {
    for end in [NodeId::SENDER, NodeId::RECEIVER] {
        let world = &mut world()?;
        let ([senders, _], kept) = (folders(world), world.checker.output());
        offer(world, 50).and_then(|()| drain(world))?;
        let [_, receivers] = folders(world);
        offer(world, 50).and_then(|()| drain(world))?;
        let world = &mut restored(world, [senders, receivers]);
        assert_eq!(await_stop(world)?, Stop::Outdated);
        world.receiver.kill();
        let (disk, is_log) = (&world.receiver.disk, |name: &String| name.ends_with(".log") || name.ends_with(".open"));
        disk.list().unwrap().into_iter().filter(is_log).for_each(|name| disk.remove(&name).unwrap());
        world.start_receiver().unwrap();
        overrule_at(world, end);

        assert_eq!(await_stop(world)?, Stop::Outdated);
        assert!(sender_report(world).detail.unwrap().ends_with(&format!("up to position {kept}")));
    }
    Ok(())
}

#[test]
fn giving_up_the_receivers_damaged_end_keeps_the_rest_of_its_file() -> Outcome {
    for end in [NodeId::SENDER, NodeId::RECEIVER] {
        let (mut world, [backup, early]) = world_with_six_messages()?;
        let world = &mut world;
        let damaged = world.receiver.disk.snapshot();
        hold_checkpoint_back(&early, &damaged);
        let (name, offset) = find_text(&damaged, b"message 4");
        damaged.flip_bit(&name, 8 * offset);

        let world = &mut restored(world, [backup, damaged]);
        assert_eq!(await_stop(world)?, Stop::Lost { first: 4, last: 6 });
        overrule_at(world, end);
        for _ in 0..2 {
            world.run_for(A_WHILE)?;
            assert!(world.is_healthy(), "{:?}", world.reports());
            assert_eq!(sender_report(world).saved_through, 3);
            assert!((1..=3).all(|position| read(world, position, false).is_ok_and(|count| count == 1)));
            world.start_receiver().unwrap();
        }
    }
    Ok(())
}

/// The other end is on an old backup. The errors hide one message, or all from there to the file's end.
#[test]
fn read_errors_at_a_start_are_not_called_a_loss_and_no_order_gives_up_what_they_hide() -> Outcome {
    for (end, hides_end) in [(1, false), (1, true), (0, true)] {
        let (world, backups) = &mut world_with_six_messages()?;
        let mut disks = backups.clone();
        disks[end] = folders(world)[end].clone();
        let failing = disks[end].clone();
        hold_checkpoint_back(&backups[end], &failing);
        let (name, offset) = find_text(&failing, b"message 4");
        let until = if hides_end { content(&failing, &name).len() as u64 } else { offset + 1 };
        (offset..until).for_each(|offset| failing.spoil_sector(&name, offset));
        failing.evict(&name);

        let world = &mut restored(world, disks);
        for _ in 0..2 {
            let stop = await_stop(world)?;
            assert!(
                matches!(stop, Stop::Unreadable { is_senders, first: ..=4 } if is_senders == (end == 0)),
                "{stop:?}"
            );
            assert_eq!(receiver(world).report().stop, Some(stop));
            [NodeId::SENDER, NodeId::RECEIVER].into_iter().for_each(|end| overrule_at(world, end));
        }
        failing.heal_sectors();
        if end == 0 { world.start_sender(0) } else { world.start_receiver() }.unwrap();
        world.run_for(A_WHILE)?;
        assert!(world.is_healthy() && (1..=6).all(|position| read(world, position, false).is_ok_and(|it| it == 1)));
    }
    Ok(())
}

/// Also gives the folders from before them.
fn world_with_six_messages() -> Result<(World, [SimDisk; 2]), Violation> {
    let mut world = World::new(1, Settings { segment_bytes: 20_000, ..settings() }, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["old"]);
    world.run_until("two copies", |world| world.is_healthy())?;
    let backups = folders(&world);
    for seq in 1..=6 {
        sender(&mut world).handle_submit("old", seq, &[format!("message {seq}")]);
        world.run_until("the save", |world| sender_report(world).saved_through == seq)?;
    }
    Ok((world, backups))
}

/// The sender's pruning has raised the receiver's low watermark past files that it still serves.
#[test]
fn a_reader_needs_a_mark_for_as_long_as_the_reused_positions_are_served() -> Outcome {
    let world = &mut world_with(Settings { keep_seconds: Some(60), ..settings() })?;
    let (backups, first) = (folders(world), world.checker.output() + 1);
    offer(world, 5).and_then(|()| drain(world))?;
    let world = &mut restored(world, backups);
    overrule_stop(world, Stop::Outdated).and_then(|()| world.run_for(A_WHILE))?;
    for first_seq in [1, 101, 201] {
        assert_eq!(sender(world).handle_submit("new", first_seq, &[[7; 30]; 100]), None);
        world.run_for(A_WHILE)?;
    }
    lose_receivers_ages(world)?;
    world.run_for(25 * A_WHILE)?;
    world.start_receiver().unwrap();
    world.run_until("pruning", |world| sender_report(world).pruned_through > first).and(world.run_for(A_WHILE))?;
    let refusal = NeedsMark { position: first, first };
    assert!(matches!(read(world, first + 1, false), Err(ReadError::NeedsMark(it)) if it == refusal));
    Ok(())
}
