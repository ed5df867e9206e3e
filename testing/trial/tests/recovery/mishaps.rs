//! Seeded runs of long read errors on the only copy, and of an operator who errs in giving up messages.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use scree_trial::Dice;

use super::overrules::{folders, overrule_at, restored};
use super::*;

const SEEDS: u64 = 24;

/// The sender would rather prune, and has done so or has the only copy. Either end may restart meanwhile.
#[test]
fn nothing_is_called_lost_or_pruned_that_can_be_read_later() -> Outcome {
    for seed in 0..SEEDS / 3 {
        let (dice, world) = (&mut Dice::seed_from_u64(seed), &mut world()?);
        world.followers.clear();
        let is_at_sender = dice.random();
        if is_at_sender {
            world.receiver.replace_disk(SimDisk::default());
        }
        start_end(world, true);
        world.run_for(3 * A_WHILE)?;
        let disk = if is_at_sender { &world.sites[0].host.disk } else { &world.receiver.disk }.clone();
        spoil_some(&disk, dice);
        start_end(world, false);

        let end = world.now + Duration::from_secs(dice.random_range(1..600));
        while world.now < end {
            match dice.random_range(0..40) {
                0 => start_end(world, dice.random()),
                1..4 => world.forward.weather.is_blocked = dice.random_bool(0.3),
                _ => {}
            }
            let outcome = read(world, dice.random_range(1..200), true);
            assert!(matches!(outcome, Ok(_) | Err(ReadError::Unreadable { .. })), "seed {seed}: {outcome:?}");
            assert!(world.reports().iter().flatten().all(|report| report.lost.is_empty()), "seed {seed}");
            world.run_for(Duration::from_secs(2))?;
        }
        disk.heal_sectors();
        world.forward.weather.is_blocked = false;
        world.run_until("two copies", |world| world.is_healthy()).and_then(|()| read_again(world, false))?;
    }
    Ok(())
}

/// Only the sender has a limit.
fn start_end(world: &mut World, is_sender: bool) {
    world.settings.keep_bytes = is_sender.then_some(0);
    if is_sender { world.start_sender(0) } else { world.start_receiver() }.unwrap();
}

fn spoil_some(disk: &SimDisk, dice: &mut Dice) {
    let share = dice.random_range(0.2..1.0);
    for name in disk.list().unwrap().iter().filter(|name| name.ends_with(".log")) {
        let offsets = (0..disk.open(name).unwrap().size().unwrap()).step_by(500);
        offsets.filter(|_| dice.random_bool(share)).for_each(|offset| disk.spoil_sector(name, offset));
        disk.evict(name);
    }
}

/// Orders come early, late and twice, and other backups are put in place before the ends have met.
#[test]
fn no_more_is_given_up_than_a_stop_has_shown_before_the_order() -> Outcome {
    let mut rollbacks = 0;
    for seed in 0..SEEDS {
        let (dice, mut world) = (&mut Dice::seed_from_u64(seed), World::new(1, settings(), 0));
        (world.followers, world.twins.guests) = (Vec::new(), vec!["new"]);
        // The least that the stream may go on from, and what the last stop would leave.
        let (mut owed, mut shown, mut backups) = (0, None, Vec::new());
        for _ in 0..40 {
            match dice.random_range(0..5) {
                0 => {
                    overrule_at(&mut world, if dice.random() { NodeId::SENDER } else { NodeId::RECEIVER });
                    owed = shown.map_or(owed, |kept: u64| kept.min(owed));
                }
                1 if !backups.is_empty() => {
                    let (_, chosen): &(u64, [SimDisk; 2]) = backups.choose(dice).unwrap();
                    world = restored(&world, chosen.each_ref().map(SimDisk::snapshot));
                }
                _ => {
                    world.run_for(A_WHILE)?;
                    world.run_until("a verdict", |world| sender_report(world).state != State::CatchingUp)?;
                    let report = sender_report(&mut world);
                    if let Some(stop) = report.stop {
                        assert_eq!(stop, Stop::Outdated, "seed {seed}");
                        shown = report.detail.unwrap().rsplit(' ').next().unwrap().parse().ok();
                        continue;
                    }
                    let saved = report.saved_through;
                    assert!(saved >= owed, "seed {seed}: it went on from {saved}, and owed {owed}");
                    rollbacks += u32::from(backups.iter().any(|(position, _)| *position > saved));
                    backups.retain(|(position, _)| *position <= saved);
                    assert_eq!(sender(&mut world).handle_submit("new", saved + 1, &[[7]]), None);
                    world.run_for(A_WHILE)?;
                    (owed, shown) = (saved + 1, None);
                    backups.push((owed, folders(&world)));
                }
            }
        }
    }
    assert!(rollbacks > 10, "{rollbacks}");
    Ok(())
}
