//! Requests that are wrong, and items or statuses that are stale or spliced.

use super::*;

#[test]
fn bad_requests_are_refused_whole() -> Outcome {
    let world = &mut world()?;
    let (sender, long) = (sender(world), vec![0; PAYLOAD_BYTES_MAX + 1]);
    assert_eq!(reason(sender.handle_submit("q", 2, &[b"x"])), Some(Reason::OutOfSequence));
    assert_eq!(reason(sender.handle_submit("q", 0, &[b"x"])), Some(Reason::OutOfSequence));
    assert_eq!(reason(sender.handle_submit("q", 1, &[&long[..1], &long])), Some(Reason::TooLarge));
    assert_eq!(reason(sender.handle_submit(&"q".repeat(256), 1, &[b"x"])), Some(Reason::TooLarge));
    assert_eq!(reason(sender.handle_submit("q", 1, &[b"x"; 1001])), Some(Reason::TooLarge));
    assert_eq!(sender.handle_submit("q", 1, &[b"x"; 999]), None);
    let refusal = sender.handle_submit("q", 999, &[b"x"; 3]).unwrap().refusal.unwrap();
    assert_eq!((refusal.reason, refusal.next_seq), (Reason::WindowFull, 1000));
    assert_eq!(sender.handle_submit("q", 999, &[b"x"; 2]), None);
    Ok(())
}

#[test]
fn room_that_comes_free_is_kept_for_all_that_was_offered_first() -> Outcome {
    let world = &mut world()?;
    world.followers.clear();
    world.twins.guests.extend(["filler", "first", "second"]);
    let submit =
        |world: &mut World, (name, seq, count)| reason(sender(world).handle_submit(name, seq, &vec![b"x"; count]));
    let position = sender_report(world).saved_through + 20;
    assert_eq!(submit(world, ("filler", 1, 20)), None);
    world.run_until("their arrival", |world| receiver(world).report().synced_through >= position)?;
    let (full, second) = (Some(Reason::WindowFull), ("second", 1, 5));
    let offers = [("filler", 21, 980), ("first", 1, 10), ("first", 11, 10), second];
    assert_eq!(offers.map(|it| submit(world, it)), [None, full, Some(Reason::OutOfSequence), full]);
    world.run_until("their receipt", |world| sender_report(world).saved_through >= position)?;
    assert_eq!([second, offers[1], second, offers[2]].map(|it| submit(world, it)), [full, None, full, None]);
    Ok(())
}

#[test]
fn a_restarted_receiver_holds_readers_until_it_hears_afresh() -> Outcome {
    let world = &mut world()?;
    world.sites[0].host.kill();
    world.start_receiver().unwrap();
    world.forward.weather.replay = 1.0;
    world.run_for(A_WHILE)?;
    assert_eq!(read(world, 1, false).unwrap(), 0);
    assert!(read(world, 1, true).unwrap() > 0);
    world.start_sender(0).unwrap();
    world.run_until("a read", |world| read(world, 1, false).unwrap() > 0)
}

/// As relays could do with the packets of a sender that was resumed from a snapshot of its memory.
#[test]
fn a_batch_spliced_from_two_is_not_output() -> Outcome {
    let world = &mut world()?;
    let sent = world.forward.history().len();
    world.forward.weather.is_blocked = true;
    offer(world, 20)?;
    let item = |parcel: &Parcel| if let Parcel::Item(item) = parcel { Some(item.to_vec()) } else { None };
    let mut spliced = world.forward.history()[sent..].iter().find_map(item).unwrap();
    *spliced.last_mut().unwrap() ^= 1;
    world.receiver.deliver(&[Parcel::Item(spliced.into())]);
    world.forward.weather.is_blocked = false;
    drain(world)
}
