//! The limits hold although no file ever fills up, in every file that has had a message.

use super::*;

const KEEP: Duration = Duration::from_secs(80);
const SECRET: &[u8] = b"open breaker 17";

fn slow_world(settings: Settings) -> World {
    let mut world = World::new(1, Settings { segment_bytes: 1 << 20, parity: true, ..settings }, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["p"]);
    world.run_for(A_WHILE).unwrap();
    world
}

/// It comes at the end of a burst, so that no later write to the ring covers it.
fn submit_secret(world: &mut World) {
    assert_eq!(sender(world).handle_submit("p", 1, &[&[7; 5000], SECRET]), None);
}

/// One more message in each `A_WHILE`.
fn trickle(world: &mut World, time: Duration) -> Outcome {
    for _ in 0..time.as_secs() / A_WHILE.as_secs() {
        world.run_for(A_WHILE)?;
        let seq = sender_report(world).synced_through + 1;
        assert_eq!(sender(world).handle_submit("p", seq, &[b"next"]), None);
    }
    Ok(())
}

fn files_with_secret(world: &World) -> Vec<String> {
    let (sender, receiver) = (&world.sites[0].host, &world.receiver);
    let has_it = |disk, name: &String| content(disk, name).windows(SECRET.len()).any(|window| window == SECRET);
    let names = |disk| Disk::list(disk).unwrap().into_iter().filter(move |name| has_it(disk, name));
    [&sender.disk, &sender.anchor, &receiver.disk, &receiver.anchor].into_iter().flat_map(names).collect()
}

fn has_first_parity(world: &World) -> bool {
    let names = [&world.sites[0].host.disk, &world.receiver.disk].map(|disk| disk.list().unwrap()).concat();
    names.iter().any(|name| name.starts_with("00000000000000000001-") && name.ends_with(".parity"))
}

#[test]
fn a_message_leaves_every_file_soon_after_keep_seconds_and_no_sooner() -> Outcome {
    for (is_idle, is_restarted) in [(false, false), (true, false), (false, true)] {
        let world = &mut slow_world(Settings { keep_seconds: Some(KEEP.as_secs()), ..settings() });
        let pass = |world: &mut World, time| if is_idle { world.run_for(time) } else { trickle(world, time) };
        submit_secret(world);
        world.run_for(A_WHILE)?;
        is_restarted.then(|| world.start_sender(0).unwrap());
        world.run_for(A_WHILE)?;
        pass(world, KEEP - 3 * A_WHILE)?;
        let names = files_with_secret(world);
        assert!(names.len() == 3 && has_first_parity(world), "{names:?}");
        assert!(read(world, 2, false).unwrap() > 0);
        pass(world, KEEP / 4)?;
        assert_eq!((files_with_secret(world), has_first_parity(world)), (Vec::new(), false));
        assert!(matches!(read(world, 2, false), Err(ReadError::Pruned { .. })));
        world.start_receiver().and(world.start_sender(0)).unwrap();
        trickle(world, 3 * A_WHILE)?;
        world.run_until("two copies", |world| world.is_healthy())?;
    }
    Ok(())
}

#[test]
fn so_it_does_beyond_a_keep_bytes_that_is_less_than_one_file() -> Outcome {
    let world = &mut slow_world(Settings { keep_bytes: Some(1000), ..settings() });
    submit_secret(world);
    trickle(world, KEEP)?;
    assert_eq!(files_with_secret(world), [""; 0]);
    assert!(world.reports().into_iter().flatten().all(|report| (1000..3000).contains(&report.log_bytes)));
    Ok(())
}

#[test]
fn what_is_unsaved_or_unconfirmed_stays_in_all_its_files() -> Outcome {
    let limits = Settings { keep_seconds: Some(0), keep_bytes: Some(0), readers: vec!["reader".into()], ..settings() };
    let world = &mut slow_world(limits);
    assert_eq!(sender(world).handle_submit("p", 1, &[[7; 5000]]), None);
    world.run_for(KEEP / 4)?;
    world.forward.weather.is_blocked = true;
    assert_eq!(sender(world).handle_submit("p", 2, &[SECRET]), None);
    receiver(world).handle_confirm("reader", 1).unwrap();
    world.run_for(KEEP)?;
    assert_eq!(sender_report(world).pruned_through, 1);
    restart_sender_on(world, SimDisk::default());
    world.forward.weather.is_blocked = false;
    world.run_for(KEEP)?;
    assert_eq!(read(world, 2, false).unwrap(), 1);
    Ok(())
}

/// Each file that is sealed for its age would otherwise cost a whole spare of zeros.
#[test]
fn a_slow_streams_spare_files_are_small() -> Outcome {
    let mut world = World::new(1, Settings { segment_bytes: 8 << 20, keep_seconds: Some(3), ..settings() }, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["p"]);
    trickle(&mut world, KEEP / 2)?;
    assert!(world.receiver.disk.used_bytes() < 3 << 20);
    Ok(())
}

#[test]
fn a_message_that_was_backfilled_leaves_as_soon_as_one_that_was_not() -> Outcome {
    let world = &mut slow_world(Settings { keep_seconds: Some(KEEP.as_secs()), ..settings() });
    submit_secret(world);
    trickle(world, KEEP - 3 * A_WHILE)?;
    restart_receiver_on(world, SimDisk::default());
    trickle(world, A_WHILE)?;
    assert!(read(world, 2, false).unwrap() > 0);
    trickle(world, 2 * A_WHILE + KEEP / 4)?;
    assert_eq!(files_with_secret(world), [""; 0]);
    Ok(())
}
