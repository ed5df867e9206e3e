//! Where an exclusive reader begins, once the receiver has had other settings or another machine.

use scree_stream::{Applicant, FencingToken};

use super::overrules::{folders, restored};
use super::*;

fn list(world: &mut World, names: [&str; 2]) -> Outcome {
    world.settings.readers = names.map(str::to_owned).into();
    world.start_receiver().unwrap();
    world.run_for(A_WHILE)?;
    offer(world, 10).and_then(|()| drain(world))
}

fn standbys_start(world: &mut World, name: &str) -> Result<u64, ConfirmError> {
    let standby = Applicant { token: None, from_position: 1, done_through: None, given_under: None };
    receiver(world).appoint(name, standby).map(|appointment| appointment.unwrap().from_position)
}

#[test]
fn a_standby_repeats_nothing_once_its_name_is_listed_again() -> Outcome {
    for is_site_lost in [false, true] {
        let world = &mut world()?;
        list(world, ["archive", "scada"])?;
        assert_eq!(standbys_start(world, "scada"), Ok(1));
        receiver(world).handle_confirm("scada", 100).unwrap();
        world.run_for(A_WHILE)?;
        if is_site_lost {
            world.receiver = Host::new(SimDisk::default());
            world.replace_key(NodeId::RECEIVER);
        }
        list(world, ["archive", "scda"])?;
        assert!(is_site_lost || standbys_start(world, "scda") == Ok(1));
        list(world, ["archive", "scada"])?;
        match standbys_start(world, "scada") {
            Err(ConfirmError::Forgotten { .. }) if is_site_lost => {}
            start => assert_eq!(start, Ok(101)),
        }
    }
    Ok(())
}

#[test]
fn a_rollback_is_announced_until_the_reset_although_the_receiver_moves() -> Outcome {
    for is_reset in [false, true] {
        let world = &mut world()?;
        list(world, ["archive", "scada"])?;
        let backups = folders(world);
        offer(world, 5).and_then(|()| drain(world))?;
        let world = &mut restored(world, backups);
        overrule_stop(world, Stop::Outdated).and_then(|()| world.run_for(A_WHILE))?;
        assert_eq!(standbys_start(world, "scada"), Err(ConfirmError::RolledBack));
        if is_reset {
            receiver(world).reset_reader("scada").unwrap();
        }
        world.run_for(A_WHILE)?;
        world.receiver = Host::new(SimDisk::default());
        world.replace_key(NodeId::RECEIVER);
        world.start_receiver().unwrap();
        world.run_for(A_WHILE)?;
        match standbys_start(world, "scada") {
            Err(ConfirmError::Forgotten { .. }) if is_reset => {}
            start => assert!(start == Err(ConfirmError::RolledBack) && !is_reset, "{start:?}"),
        }
    }
    Ok(())
}

#[test]
fn a_refusal_outlasts_a_start_without_its_name_and_can_be_reset_meanwhile() -> Outcome {
    let world = &mut world()?;
    list(world, ["archive", "scada"])?;
    receiver(world).refuse_reader("scada", 1).ok();
    world.run_for(A_WHILE)?;
    list(world, ["archive", "scda"]).and_then(|()| list(world, ["archive", "scada"]))?;
    assert!(matches!(receiver(world).handle_confirm("scada", 1), Err(ConfirmError::Refused(_))));
    list(world, ["archive", "scda"])?;
    receiver(world).reset_reader("scada").unwrap();
    world.run_until("a good status", |world| receiver(world).report().refused_readers == 0)
}

#[test]
fn nor_does_a_standby_repeat_if_the_senders_disk_goes_while_its_name_is_unlisted() -> Outcome {
    let world = &mut world()?;
    list(world, ["archive", "scada"])?;
    assert_eq!(standbys_start(world, "scada"), Ok(1));
    world.run_for(A_WHILE)?;
    world.receiver = Host::new(SimDisk::default());
    world.replace_key(NodeId::RECEIVER);
    list(world, ["archive", "scda"])?;
    restart_sender_on(world, SimDisk::default());
    drain(world).and_then(|()| list(world, ["archive", "scada"]))?;
    assert!(matches!(standbys_start(world, "scada"), Err(ConfirmError::Forgotten { .. })));
    Ok(())
}

#[test]
fn a_second_rollback_takes_back_no_confirmation_of_what_it_keeps() -> Outcome {
    let world = &mut world()?;
    list(world, ["archive", "scada"])?;
    let backups = folders(world);
    offer(world, 5).and_then(|()| drain(world))?;
    let world = &mut restored(world, backups);
    overrule_stop(world, Stop::Outdated).and_then(|()| world.run_for(A_WHILE))?;
    let save =
        |world: &mut World, seq| (sender(world).handle_submit("new", seq, &[b"x"; 10]), world.run_for(A_WHILE)).1;
    save(world, 1)?;
    let (backups, kept) = (folders(world), sender_report(world).saved_through);
    receiver(world).reset_reader("scada").and(receiver(world).handle_confirm("scada", kept)).unwrap();
    save(world, 11)?;
    let world = &mut restored(world, backups);
    overrule_stop(world, Stop::Outdated).and_then(|()| world.run_for(A_WHILE))?;
    assert_eq!(standbys_start(world, "scada"), Err(ConfirmError::RolledBack));
    receiver(world).reset_reader("scada").unwrap();
    assert_eq!(standbys_start(world, "scada"), Ok(kept + 1));
    Ok(())
}

/// The sender restarts while the receiver's machine is put back, so an overrule puts all later positions in doubt.
fn after_an_overrule_without_a_known_end() -> Result<World, Violation> {
    let mut world = world()?;
    list(&mut world, ["archive", "scada"])?;
    world.followers.clear();
    let image = [world.receiver.disk.snapshot(), world.receiver.anchor.snapshot()];
    offer(&mut world, 5).and_then(|()| world.run_for(A_WHILE))?;
    world.receiver.kill();
    [world.receiver.disk, world.receiver.anchor] = image;
    let mut world = restored(&world, folders(&world));
    vouch(&mut world).and_then(|()| world.run_for(A_WHILE))?;
    receiver(&mut world).reset_reader("scada").unwrap();
    save_ten(&mut world, 1).map(|()| world)
}

fn save_ten(world: &mut World, seq: u64) -> Outcome {
    assert_eq!(sender(world).handle_submit("new", seq, &[b"x"; 10]), None);
    world.run_for(A_WHILE)
}

#[test]
fn a_rollback_among_the_positions_of_an_earlier_one_is_announced_to_a_restored_anchor() -> Outcome {
    let world = &mut after_an_overrule_without_a_known_end()?;
    let (backups, anchor) = (folders(world), world.receiver.anchor.snapshot());
    save_ten(world, 11)?;
    world.receiver.anchor = anchor;
    let world = &mut restored(world, backups);
    overrule_stop(world, Stop::Outdated).and_then(|()| world.run_for(A_WHILE))?;
    assert_eq!(standbys_start(world, "scada"), Err(ConfirmError::RolledBack));
    Ok(())
}

#[test]
fn a_crash_among_those_positions_is_no_rollback() -> Outcome {
    for steps in 0..40 {
        let world = &mut after_an_overrule_without_a_known_end()?;
        world.start_sender(0).unwrap();
        world.run_for(A_WHILE)?;
        let anchor = world.receiver.anchor.snapshot();
        sender(world).handle_submit("new", 11, &[b"x"]);
        let synced = receiver(world).report().synced_through;
        for _ in 0..steps {
            world.step()?;
        }
        if receiver(world).report().synced_through > synced {
            return Ok(());
        }
        // The anchor is written after the batch.
        world.receiver.anchor = anchor;
        world.start_receiver().unwrap();
        world.run_for(A_WHILE)?;
        assert_ne!(standbys_start(world, "scada"), Err(ConfirmError::RolledBack), "{steps}");
    }
    panic!("the batch was never written")
}

#[test]
fn a_rollback_after_the_leave_for_plain_clients_is_announced_to_a_machine_from_before_that() {
    let story = || {
        let world = &mut after_an_overrule_without_a_known_end()?;
        let (backups, senders_anchor) = (folders(world), world.sites[0].host.anchor.snapshot());
        let image = [world.receiver.disk.snapshot(), world.receiver.anchor.snapshot()];
        world.receiver.allow_plain_clients().and_then(|()| world.start_receiver()).unwrap();
        world.run_for(A_WHILE).and_then(|()| save_ten(world, 11))?;
        world.sites[0].host.anchor = senders_anchor;
        let world = &mut restored(world, backups);
        overrule_stop(world, Stop::Outdated).and_then(|()| world.run_for(A_WHILE))?;
        assert_eq!(standbys_start(world, "scada"), Err(ConfirmError::RolledBack));
        world.receiver.kill();
        [world.receiver.disk, world.receiver.anchor] = image;
        world.start_receiver().unwrap();
        world.run_for(A_WHILE).map(|()| standbys_start(world, "scada"))
    };
    assert_eq!(story().unwrap(), Err(ConfirmError::RolledBack), "the rollback is forgotten");
}

fn token_for(world: &mut World, token: Option<FencingToken>) -> Result<FencingToken, ConfirmError> {
    let applicant = Applicant { token, from_position: 1, done_through: Some(0), given_under: None };
    let appointment = receiver(world).appoint("scada", applicant)?;
    world.run_for(A_WHILE).unwrap();
    Ok(appointment.unwrap().token)
}

#[test]
fn a_successor_that_no_disk_knows_of_proves_a_restore() -> Outcome {
    for is_displaced_first in [false, true] {
        let world = &mut world()?;
        list(world, ["archive", "scada"])?;
        world.followers.clear();
        offer(world, 5).and_then(|()| world.run_for(A_WHILE))?;
        let displaced = token_for(world, None).unwrap();
        let image = [world.receiver.disk.snapshot(), world.receiver.anchor.snapshot()];
        world.back.weather.is_blocked = true;
        let successor = token_for(world, None).unwrap();
        world.receiver.kill();
        [world.receiver.disk, world.receiver.anchor] = image;
        world.back.forget();
        world.back.weather.is_blocked = false;
        world.start_receiver().unwrap();
        world.run_for(A_WHILE)?;
        let displaced = if is_displaced_first { token_for(world, Some(displaced)).unwrap() } else { displaced };
        let holders = |world: &mut World| [displaced, successor].map(|it| receiver(world).is_holder("scada", it));
        assert_eq!(holders(world), [Ok(true), Ok(false)]);

        // One name's holder says nothing of another's.
        receiver(world).note_token("archive", displaced);
        assert!(standbys_start(world, "archive").is_ok());
        receiver(world).note_token("scada", successor);
        assert_eq!(holders(world), [Ok(false), Ok(false)]);
        assert!(matches!(token_for(world, Some(displaced)), Err(ConfirmError::Forgotten { first: 1, .. })));

        receiver(world).repeat_forgotten("scada").unwrap();
        receiver(world).note_token("scada", successor);
        assert!(token_for(world, Some(successor)).unwrap() > displaced.max(successor));
    }
    Ok(())
}

fn move_receiver(world: &mut World) -> Outcome {
    world.receiver = Host::new(SimDisk::default());
    world.replace_key(NodeId::RECEIVER);
    offer(world, 5)?;
    world.start_receiver().unwrap();
    drain(world).and_then(|()| world.run_for(A_WHILE))
}

/// The holder has confirmed position 7.
fn stopped_in_good_order() -> Result<(World, FencingToken), Violation> {
    let mut world = world()?;
    list(&mut world, ["archive", "scada"])?;
    let holder = token_for(&mut world, None).unwrap();
    receiver(&mut world).handle_confirm("scada", 7).unwrap();
    world.run_until("the sender's answer", |world| receiver(world).leave())?;
    assert_eq!(receiver(&mut world).handle_confirm("scada", 8), Err(ConfirmError::Leaving));
    Ok((world, holder))
}

#[test]
fn the_first_holder_of_a_name_goes_on_after_a_planned_move() -> Outcome {
    let world = &mut world()?;
    list(world, ["archive", "scada"])?;
    world.run_until("a confirmation", |world| receiver(world).handle_confirm("scada", 7).is_ok())?;
    world.run_until("the sender's answer", |world| receiver(world).leave())?;
    move_receiver(world)?;
    assert_eq!(standbys_start(world, "scada"), Ok(8));
    Ok(())
}

#[test]
fn a_receiver_that_stops_in_good_order_leaves_its_successor_nothing_to_doubt() -> Outcome {
    let (world, holder) = &mut stopped_in_good_order()?;
    move_receiver(world)?;
    assert_eq!(receiver(world).is_holder("scada", *holder), Ok(true));
    assert_eq!(standbys_start(world, "scada"), Ok(8));
    Ok(())
}

#[test]
fn its_farewell_is_void_once_it_has_run_again_however_little_the_sender_has_heard() -> Outcome {
    for steps in 0..12 {
        let (world, holder) = &mut stopped_in_good_order()?;
        world.start_receiver().unwrap();
        world.run_until("a session", |world| receiver(world).synced_confirmation("scada") == 7)?;
        (0..steps).try_for_each(|_| world.step())?;
        world.back.weather.is_blocked = true;
        world.back.forget();
        world.run_until("an answer", |world| receiver(world).handle_confirm("scada", 8).is_ok())?;
        world.receiver.kill();
        world.back.weather.is_blocked = false;
        move_receiver(world)?;
        assert_eq!(receiver(world).is_holder("scada", *holder), Ok(false), "{steps}");
        assert!(matches!(standbys_start(world, "scada"), Err(ConfirmError::Forgotten { first: 8, .. })), "{steps}");
    }
    Ok(())
}
