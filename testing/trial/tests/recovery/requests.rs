//! A request is accepted whole or not at all, also one that takes several batches.

use rand::SeedableRng;
use scree_stream::wire::{Item, Kind};
use scree_trial::Dice;

use super::*;

/// Four requests of 1 MiB, the most that the API promises to take, are more than one commit.
#[test]
fn a_crash_between_two_commits_accepts_no_front_of_a_request() -> Outcome {
    let world = &mut quiet_world()?;
    [1, 17, 33, 49].into_iter().for_each(|first_seq| submit(world, first_seq));
    let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
    drop(store.run(endpoint.poll_job(world.now, Worker::Commit).unwrap()));
    assert_eq!(saved_after_a_start(world)?, 48);
    Ok(())
}

#[test]
fn a_torn_commit_accepts_no_front_of_a_request() -> Outcome {
    let world = &mut quiet_world()?;
    submit(world, 1);
    let disk = world.sites[0].host.disk.clone();
    disk.set_capacity(Some(disk.used_bytes() + 16 * PAYLOAD_BYTES_MAX as u64 - 10_000));
    run_commits(world);
    disk.set_capacity(None);
    assert_eq!(saved_after_a_start(world)?, 0);

    // The torn batch is still in the log, and reaches further than the one that takes its place.
    assert_eq!(sender(world).handle_submit("last", 1, &[b"x"]), None);
    run_commits(world);
    world.sites[0].host.cut_power(&mut Dice::seed_from_u64(0));
    assert_eq!(saved_after_a_start(world)?, 1);
    Ok(())
}

#[test]
fn the_receiver_signs_for_no_front_of_a_request() -> Outcome {
    for is_torn in [false, true] {
        let world = &mut quiet_world()?;
        let (disk, before) = (world.receiver.disk.clone(), world.checker.signed());
        submit(world, 1);
        if is_torn {
            disk.set_capacity(Some(disk.used_bytes() + 16 * PAYLOAD_BYTES_MAX as u64 - 10_000));
        } else {
            world.forward.weather.loss = 1.0;
            world.run_for(A_WHILE)?;
            let front = world.forward.history().iter().rfind(|parcel| is_front(parcel)).unwrap().clone();
            world.receiver.deliver(&[front]);
        }
        world.run_for(A_WHILE)?;
        world.sites[0].host.kill();
        if is_torn {
            disk.set_capacity(None);
            world.start_receiver().unwrap();
        }
        world.forward.weather.loss = 0.0;
        assert_eq!((world.checker.signed(), receiver(world).report().synced_through), (before, before));
        world.replace_sender_disk(0, SimDisk::default());
        assert_eq!(saved_after_a_start(world)?, 16);
    }
    Ok(())
}

fn is_front(parcel: &Parcel) -> bool {
    let Parcel::Item(item) = parcel else { return false };
    Item::decode(item).is_ok_and(|item| matches!(item.kind, Kind::Batch(_)) && item.body.len() > 2 * PAYLOAD_BYTES_MAX)
}

fn quiet_world() -> Result<World, Violation> {
    let mut world = world_with(without_parity())?;
    world.followers.clear();
    world.twins.guests = vec!["last"];
    Ok(world)
}

fn submit(world: &mut World, first_seq: u64) {
    assert_eq!(sender(world).handle_submit("last", first_seq, &vec![vec![7; PAYLOAD_BYTES_MAX]; 16]), None);
}

fn saved_after_a_start(world: &mut World) -> Result<u64, Violation> {
    world.start_sender(0).unwrap();
    world.run_until("service", |world| world.is_healthy())?;
    world.run_for(A_WHILE)?;
    Ok(sender(world).handle_submit("last", 1, &[[]; 0]).unwrap().saved.seq)
}
