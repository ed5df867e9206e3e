//! Where an exclusive reader begins, once the receiver has had other settings or another machine.

use scree_stream::Applicant;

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
fn a_rollback_is_announced_once_although_the_receiver_later_moves() -> Outcome {
    let world = &mut world()?;
    list(world, ["archive", "scada"])?;
    let backups = folders(world);
    offer(world, 5).and_then(|()| drain(world))?;
    let world = &mut restored(world, backups);
    overrule_stop(world, Stop::Outdated).and_then(|()| world.run_for(A_WHILE))?;
    assert_eq!(standbys_start(world, "scada"), Err(ConfirmError::RolledBack));
    receiver(world).reset_reader("scada").unwrap();
    world.receiver = Host::new(SimDisk::default());
    world.replace_key(NodeId::RECEIVER);
    world.start_receiver().unwrap();
    world.run_for(A_WHILE)?;
    assert!(matches!(standbys_start(world, "scada"), Err(ConfirmError::Forgotten { .. })));
    Ok(())
}
