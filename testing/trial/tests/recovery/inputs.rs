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
