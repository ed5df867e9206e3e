//! However long an item takes, it is sent once. It goes again only if it was lost.

use scree_stream::wire::{Item, Kind};

use super::*;

const AN_OUTAGE: Duration = Duration::from_secs(200);

#[test]
fn an_outage_repeats_no_batch() -> Outcome {
    let world = &mut world()?;
    world.forward.weather.is_blocked = true;
    offer(world, 20)?;
    world.run_for(AN_OUTAGE)?;
    world.forward.weather.is_blocked = false;
    drain(world)?;
    assert_eq!(sender_report(world).sessions, 1);
    Ok(())
}

#[test]
fn a_lost_last_batch_is_sent_again() -> Outcome {
    let world = &mut world()?;
    world.forward.weather.loss = 1.0;
    offer(world, 20)?;
    world.run_for(AN_OUTAGE)?;
    world.forward.weather.loss = 0.0;
    world.run_for(A_WHILE)?;
    assert!(world.checker.is_drained());
    Ok(())
}

#[test]
fn a_lost_backfill_is_sent_again_in_either_direction() -> Outcome {
    let world = &mut world()?;
    for (end, restart) in [restart_sender_on, restart_receiver_on].into_iter().enumerate() {
        restart(world, SimDisk::default());
        world.run_until("a hole", |world| !world.reports()[end].as_ref().unwrap().missing.is_empty())?;
        [&mut world.back, &mut world.forward][end].weather.loss = 1.0;
        world.run_for(A_WHILE)?;
        [&mut world.back, &mut world.forward][end].weather.loss = 0.0;
        drain(world)?;
    }
    Ok(())
}

#[test]
fn an_outage_repeats_no_backfill() -> Outcome {
    backfills_once(|world| world.run_for(AN_OUTAGE))
}

#[test]
fn a_reader_further_on_repeats_no_backfill() -> Outcome {
    backfills_once(|world| {
        world.run_for(A_WHILE / 10)?;
        assert_eq!(read(world, 150, true).unwrap(), 0);
        world.run_for(A_WHILE / 10)
    })
}

#[test]
fn a_failed_write_repeats_no_backfill() -> Outcome {
    backfills_once(|world| {
        world.run_for(A_WHILE / 10)?;
        world.receiver.disk.set_capacity(Some(world.receiver.disk.used_bytes()));
        world.forward.weather.is_blocked = false;
        world.run_for(A_WHILE)?;
        assert_eq!(receiver(world).report().refilled_bytes, 0);
        world.receiver.disk.set_capacity(None);
        Ok(())
    })
}

/// The receiver has lost its disk, and its backfill is held up on the way while `meanwhile` runs.
fn backfills_once(meanwhile: impl FnOnce(&mut World) -> Outcome) -> Outcome {
    let world = &mut world()?;
    world.followers.clear();
    restart_receiver_on(world, SimDisk::default());
    world.run_until("a hole", |world| !receiver(world).report().missing.is_empty())?;
    world.forward.weather.is_blocked = true;
    meanwhile(world)?;
    world.forward.weather.is_blocked = false;
    world.run_until("the backfill", |world| world.is_healthy())?;
    let backfill = |parcel: &Parcel| {
        let Parcel::Item(item) = parcel else { return None };
        if let Kind::Backfill(backfill) = Item::decode(item).unwrap().kind { Some(backfill.last) } else { None }
    };
    let mut lasts: Vec<u64> = world.forward.history().iter().filter_map(backfill).collect();
    lasts.sort_unstable();
    assert!(lasts.len() > 1 && lasts.is_sorted_by(|one, next| one < next), "{lasts:?}");
    read_again(world, false)
}
