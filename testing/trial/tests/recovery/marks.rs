//! Readers that come back with the mark of what they last read.

use scree_stream::{Seen, ShortDigest};

use super::*;

/// One for each message that the receiver has.
fn marks(world: &World) -> Vec<Seen> {
    let process = world.receiver.process.as_ref().unwrap();
    let messages = process.store.reader(1, false).read(&process.endpoint.horizon(), usize::MAX).unwrap();
    messages.iter().map(|message| Seen { position: message.position, digest: message.digest }).collect()
}

/// The first position that it gives, and whether it has got to the end.
fn read_after(world: &World, seen: Seen) -> Result<(Option<u64>, bool), ReadError> {
    let process = world.receiver.process.as_ref().unwrap();
    let (mut reader, horizon) =
        (process.store.reader(seen.position + 1, false).after(Some(seen)), process.endpoint.horizon());
    let first = reader.read(&horizon, usize::MAX)?.first().map(|message| message.position);
    Ok((first, reader.has_passed(horizon.through)))
}

fn is_refused(world: &World, seen: Seen) -> bool {
    matches!(read_after(world, seen), Err(ReadError::OtherHistory { position }) if position == seen.position)
}

fn foreign(seen: Seen) -> Seen {
    Seen { digest: ShortDigest([0; 16]), ..seen }
}

#[test]
fn every_position_is_told_from_the_same_of_another_history() -> Outcome {
    let world = &mut world()?;
    let marks = marks(world);
    assert!(marks.windows(3).any(|three| three[0].digest == three[2].digest), "no batch has a middle");
    for &seen in &marks {
        let next = Some(seen.position + 1).filter(|&next| next <= marks.len() as u64);
        assert_eq!(read_after(world, seen).unwrap(), (next, true));
        assert!(is_refused(world, foreign(seen)));
    }
    Ok(())
}

#[test]
fn a_mark_in_a_hole_is_checked_before_anything_is_read() -> Outcome {
    let world = &mut world()?;
    let marks = marks(world);
    let (early, last) = (marks[10], marks[marks.len() - 1]);
    world.followers.clear();
    restart_receiver_on(world, SimDisk::default());
    world.run_until("service", |world| receiver(world).horizon().caught_up)?;
    assert_eq!(read_after(world, foreign(early)).unwrap(), (None, false));
    assert_eq!(read_after(world, last).unwrap(), (None, true));
    assert!(is_refused(world, foreign(last)));
    world.run_until("the backfill", |world| is_refused(world, foreign(early)))
}

#[test]
fn the_last_mark_that_was_pruned_is_still_checked() -> Outcome {
    let world = &mut world_with(Settings {
        keep_bytes: Some(0),
        readers: vec!["reader".into(), "other".into()],
        ..settings()
    })?;
    let marks = marks(world);
    world.run_until("pruning", |world| {
        receiver(world).handle_confirm("other", 100).ok();
        read(world, 2, false).is_err()
    })?;
    world.run_for(A_WHILE)?;
    let Err(ReadError::Pruned { first_kept, .. }) = read(world, 1, false) else { panic!("nothing is pruned") };
    let watermark = first_kept - 1;
    let (gone, last) = (marks[watermark as usize - 2], marks[watermark as usize - 1]);
    assert_eq!(read_after(world, last).unwrap().0, Some(watermark + 1));
    assert!(is_refused(world, foreign(last)));
    assert!(matches!(read_after(world, gone), Err(ReadError::Pruned { .. })));
    Ok(())
}

#[test]
fn the_mark_before_a_write_in_doubt_is_checked_although_its_batch_is_not_held() -> Outcome {
    let world = &mut world()?;
    let last = *marks(world).last().unwrap();
    world.followers.clear();
    restart_receiver_on(world, SimDisk::default());
    world.run_until("service", |world| receiver(world).horizon().caught_up)?;
    world.receiver.disk.fail_syncs(u32::MAX);
    offer(world, 5)?;
    world.run_for(A_WHILE)?;
    restart_receiver_on(world, world.receiver.disk.snapshot());
    let process = world.receiver.process.as_ref().unwrap();
    let horizon = process.endpoint.horizon();
    assert!(horizon.through == last.position && process.endpoint.report().synced_through > last.position);
    let check = |seen| process.store.reader(1, true).check(&horizon, seen);
    assert!(matches!((check(last), check(foreign(last))), (Ok(true), Err(ReadError::OtherHistory { .. }))));
    Ok(())
}

#[test]
fn a_batch_of_very_many_messages_is_read_in_parts_and_can_be_left_in_the_middle() -> Outcome {
    const COUNT: usize = 30_000;
    let world = &mut world_with(Settings { window_messages: 100_000, ..settings() })?;
    world.followers.clear();
    world.twins.guests = vec!["last"];
    let first = sender_report(world).synced_through + 1;
    let last = first + COUNT as u64 - 1;
    assert_eq!(sender(world).handle_submit("last", 1, &[[]; COUNT]), None);
    world.run_until("its output", |world| receiver(world).horizon().through == last)?;

    let process = world.receiver.process.as_ref().unwrap();
    let horizon = process.endpoint.horizon();
    let whole = process.store.reader(first, false).read(&horizon, usize::MAX).unwrap();
    let mut reader = process.store.reader(first, false);
    let parts = Vec::from_iter(std::iter::from_fn(|| reader.read(&horizon, 1).ok().filter(|it| !it.is_empty())));
    assert!(parts.iter().all(|part| size_of_val(&part[..]) < 1 << 20));
    assert!(whole.len() == COUNT && parts.concat() == whole);

    let mut reader = process.store.reader(first, false);
    let given = reader.read(&horizon, 1).unwrap().len() as u64;
    assert!(reader.position() == first + given && !reader.has_passed(last));
    reader.skip_through(last - 1, &horizon);
    assert!(reader.read(&horizon, 1).unwrap().iter().map(|it| it.position).eq([last]));
    Ok(())
}
