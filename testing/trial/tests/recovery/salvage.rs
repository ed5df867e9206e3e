//! What a replaced sender had accepted is kept, and has a way in.

use scree_stream::salvage::Fate;
use scree_trial::{Salvager, Site};

use super::*;

const LOST: &str = "twin-lost";

fn payloads(count: u8) -> Vec<[u8; 1]> {
    (0..count).map(|number| [number]).collect()
}

/// The first sender has accepted 100 messages in two requests, and its successor is running. Gives the first one.
fn replaced(settings: Settings) -> Result<(World, Site), Violation> {
    let mut world = world_with(settings)?;
    world.twins.guests.push(LOST);
    for (first_seq, part) in [1, 51].into_iter().zip(payloads(100).chunks(50)) {
        assert_eq!(sender(&mut world).handle_submit(LOST, first_seq, part), None);
        run_commits(&mut world);
    }
    world.add_site(SimDisk::default());
    let displaced = world.sites.remove(0);
    overrule_sender(&mut world, 0);
    drain(&mut world)?;
    Ok((world, displaced))
}

fn salvage(world: &mut World, mut salvager: Salvager) -> Result<Vec<Fate>, Violation> {
    world.run_until("the salvage", |world| {
        let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
        salvager.step(endpoint, store)
    })?;
    drain(world).map(|()| salvager.fates_of(LOST))
}

fn output(world: &World) -> usize {
    world.checker.twin_output.get(LOST.as_bytes()).map_or(0, Vec::len)
}

/// With another's data folder or an empty one, only the ring has them. The stream may have pruned their positions.
#[test]
fn what_a_replaced_sender_has_accepted_is_kept_once_it_is_back_and_gets_in_once() -> Outcome {
    for (others, folder, keep_bytes) in
        itertools::iproduct!([10, 900], ["own", "successor's", "empty"], [None, Some(1)])
    {
        let (mut world, displaced) = replaced(Settings { keep_bytes, ..settings() })?;
        let world = &mut world;
        offer(world, others).and_then(|()| drain(world))?;
        let successor = std::mem::replace(&mut world.sites[0], displaced);
        match folder {
            "successor's" => world.sites[0].host.replace_disk(successor.host.disk),
            "empty" => world.sites[0].host.replace_disk(SimDisk::default()),
            _ => {}
        }
        world.replace_key(NodeId::SENDER);
        world.start_sender(0).unwrap();
        give_up_accepted(world).and_then(|()| drain(world))?;
        offer(world, 900).and_then(|()| drain(world))?;
        world.start_sender(0).unwrap();
        drain(world)?;
        let case = format!("{others}, {folder}, {keep_bytes:?}");
        assert_eq!((sender_report(world).set_aside.positions(), output(world)), (100, 0), "{case}");
        for _ in 0..2 {
            let salvager = Salvager::of_set_aside(&world.sites[0].host.disk);
            assert_eq!((salvage(world, salvager)?, output(world)), (vec![Fate::Saved], 100), "{case}");
        }
    }
    Ok(())
}

/// Its producer has resent none, a part of a request, all, or all and more.
#[test]
fn either_folder_of_one_that_never_returns_gives_what_was_not_resent() -> Outcome {
    for (resent, is_anchor) in itertools::iproduct!([0, 30, 100, 130], [false, true]) {
        let (mut world, Site { host, .. }) = replaced(settings())?;
        let world = &mut world;
        sender(world).handle_submit(LOST, 1, &payloads(resent));
        drain(world)?;
        let salvager = Salvager::of_folders(&[if is_anchor { &host.anchor } else { &host.disk }]);
        assert_eq!((salvage(world, salvager)?, output(world)), (vec![Fate::Saved], resent.max(100).into()));
    }
    Ok(())
}

#[test]
fn nothing_gets_in_behind_other_messages_under_its_numbers() -> Outcome {
    for others in [1, 50, 100, 130] {
        let (mut world, Site { host, .. }) = replaced(settings())?;
        let world = &mut world;
        sender(world).handle_submit(LOST, 1, &vec![b"other"; others]);
        drain(world)?;
        let fates = salvage(world, Salvager::of_folders(&[&host.disk, &host.anchor]))?;
        assert!(matches!(&fates[..], [Fate::Refused(why)] if why.contains("other messages")), "{fates:?}");
        assert_eq!(output(world), others);
    }
    Ok(())
}

#[test]
fn a_request_that_spans_batches_gets_in_whole() -> Outcome {
    let world = &mut world()?;
    world.twins.guests.push(LOST);
    assert_eq!(sender(world).handle_submit(LOST, 1, &vec![vec![7; PAYLOAD_BYTES_MAX]; 40]), None);
    run_commits(world);
    world.add_site(SimDisk::default());
    let Site { host, .. } = world.sites.remove(0);
    overrule_sender(world, 0);
    drain(world)?;
    assert_eq!((salvage(world, Salvager::of_folders(&[&host.disk]))?, output(world)), (vec![Fate::Saved], 40));
    Ok(())
}
