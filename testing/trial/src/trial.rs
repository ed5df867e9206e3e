//! One seed's run: a storm of faults, a calm in which all must finish, and then the mishaps.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use scree_log::SimDisk;

use crate::clients::{Follower, Violation, require};
use crate::expiry::Expiry;
use crate::groups::mishaps;
use crate::nemesis::Nemesis;
use crate::plan::{ATTENTION, CALM_MAX, STORM, draw_settings};
use crate::{Dice, Tally, World};

pub fn run_trial(seed: u64) -> Result<Tally, Violation> {
    // The world has dice of its own, which must not roll the same.
    let mut dice = Dice::seed_from_u64(!seed);
    let mut world = World::new(seed, draw_settings(seed, &mut dice), dice.random_range(1..6));
    let mut nemesis = Nemesis::default();
    world.guards_copies = true;
    world.load = dice.random_range(0.02..0.2);
    world.twins.load = dice.random_range(0.0..0.05);
    storm(&mut world, &mut nemesis, dice.random_range(0.003..0.04))?;
    (world.load, world.twins.load) = (0.0, 0.0);
    calm(&mut world, &mut nemesis)?;
    read_again(&mut world)?;
    world.tally.add("runs that pruned", world.receiver.report().is_some_and(|report| report.pruned_through > 0).into());
    read_the_senders_copy(&mut world)?;
    world.checker.check_stream(world.sites[0].disk_id)?;
    world.twins.check(&world.checker.twin_output)?;
    world.tally.add("messages", world.checker.output());
    world.tally.merge(&mishaps::play(seed, [1, 1])?);
    Ok(world.tally)
}

/// `violence` is the chance of a fault in each step.
fn storm(world: &mut World, nemesis: &mut Nemesis, violence: f64) -> Result<(), Violation> {
    let mut expiry = Expiry::default();
    while world.now.since_start() < STORM {
        if world.dice.random_bool(violence) {
            nemesis.strike(world);
        }
        if world.dice.random_bool(ATTENTION) {
            nemesis.attend(world)?;
        }
        world.step()?;
        expiry.check(world)?;
        nemesis.check_removals(world)?;
    }
    Ok(())
}

fn calm(world: &mut World, nemesis: &mut Nemesis) -> Result<(), Violation> {
    let deadline = world.now + CALM_MAX;
    loop {
        nemesis.attend(world)?;
        nemesis.relent(world);
        let is_read = world.twins.running() == 0 && world.checker.output() >= world.receiver_synced;
        if !nemesis.is_impaired() && world.checker.is_drained() && is_read && world.is_healthy() {
            return Ok(());
        }
        require!(world.now < deadline, "stalled", "{:#?}", world.reports());
        world.run_for(Duration::from_millis(200))?;
    }
}

fn read_again(world: &mut World) -> Result<(), Violation> {
    world.followers.truncate(1);
    world.followers.push(Follower::new(1, false));
    world.run_until("a second read", |world| world.followers[1].position() > world.checker.output())
}

/// An empty receiver can get the stream only from the sender's log.
fn read_the_senders_copy(world: &mut World) -> Result<(), Violation> {
    world.receiver.replace_disk(SimDisk::default());
    world.start_receiver().expect("an empty disk has no faults");
    read_again(world)
}
