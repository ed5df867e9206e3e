//! The trial with groups: 1, 3 or 5 machines at each end, with a network of their own.

mod demand;
mod end;
pub mod lasting;
pub mod mishaps;
mod nemesis;
mod world;

use std::time::Duration;

use rand::{Rng, SeedableRng};
use scree_log::SimDisk;

pub use self::end::{End, Leader};
use self::nemesis::{BULK_MESSAGES, BULK_PRODUCERS, Nemesis};
pub use self::world::World;
use crate::clients::{Follower, Violation, require};
use crate::plan::{ATTENTION, CALM_MAX, STORM, draw_settings};
use crate::{Dice, Tally};

const SHAPES: [[usize; 2]; 8] = [[3, 3], [3, 1], [1, 3], [5, 5], [3, 3], [5, 3], [3, 5], [1, 1]];

/// The sender's and the receiver's.
pub fn seats_of(seed: u64) -> [usize; 2] {
    SHAPES[seed as usize % SHAPES.len()]
}

/// One seed's run: a storm of faults, a calm in which all must finish, lasting faults at each group, and [`mishaps`].
pub fn run_trial(seed: u64) -> Result<Tally, Violation> {
    let mut dice = Dice::seed_from_u64(!seed);
    let seats = seats_of(seed);
    let mut world = World::new(seed, seats, draw_settings(seed, &mut dice), dice.random_range(1..6));
    let mut nemesis = Nemesis::new(seats, BULK_PRODUCERS.into_iter().filter(|_| dice.random_bool(0.1)).collect());
    (world.load, world.twins.load) = (dice.random_range(0.02..0.2), dice.random_range(0.0..0.05));
    world.guards_copies = true;
    world.twins.guests.extend(BULK_PRODUCERS);
    let violence = dice.random_range(0.003..0.025);
    while world.now.since_start() < STORM {
        if world.dice.random_bool(violence) {
            nemesis.strike(&mut world);
        }
        if world.dice.random_bool(ATTENTION) {
            nemesis.attend(&mut world)?;
        }
        world.step()?;
    }
    world.tally.add("messages output in the storm", world.checker.output());
    (world.load, world.twins.load) = (0.0, 0.0);
    calm(&mut world, &mut nemesis)?;
    lasting::strike_leader(&mut world, |world| &mut world.senders)?;
    calm(&mut world, &mut nemesis)?;
    lasting::strike_leader(&mut world, |world| &mut world.receivers)?;
    calm(&mut world, &mut nemesis)?;
    read_again(&mut world, false)?;
    lasting::strike_minorities(&mut world)?;
    calm(&mut world, &mut nemesis)?;
    world.tally.add("runs that pruned", world.receivers.report().is_some_and(|it| it.pruned_through > 0).into());
    read_the_senders_copy(&mut world)?;
    check_output(&mut world)?;
    world.tally.merge(&mishaps::play(seed, seats)?);
    Ok(world.tally)
}

fn calm(world: &mut World, nemesis: &mut Nemesis) -> Result<(), Violation> {
    let deadline = world.now + CALM_MAX;
    loop {
        nemesis.attend(world)?;
        nemesis.relent(world);
        if !nemesis.is_impaired() && world.is_drained() && world.is_healthy() {
            return Ok(());
        }
        require!(world.now < deadline, "stalled", "drained: {}, {nemesis}{}", world.is_drained(), world.describe());
        world.run_for(Duration::from_millis(200))?;
    }
}

fn read_again(world: &mut World, bears_read_errors: bool) -> Result<(), Violation> {
    world.followers.splice(1.., [Follower::new(1, false)]);
    world.followers[1].bears_read_errors = bears_read_errors;
    world.run_until("a second read", |world| world.followers[1].position() > world.checker.output())
}

/// An empty receiver can get the stream only from the sender's log.
fn read_the_senders_copy(world: &mut World) -> Result<(), Violation> {
    let do_reads_fail = lasting::fail_senders_reads(world);
    for host in &mut world.receivers.hosts {
        host.kill();
        host.disk = SimDisk::default();
    }
    world.start_all();
    read_again(world, do_reads_fail)
}

fn check_output(world: &mut World) -> Result<(), Violation> {
    world.tally.add("messages", world.checker.output());
    for name in BULK_PRODUCERS {
        let count = world.checker.twin_output.remove(name.as_bytes()).map_or(0, |payloads| payloads.len());
        require!([0, BULK_MESSAGES].contains(&count), "request torn", "{count} of {name}'s messages are output");
    }
    world.checker.check_stream(world.lost_sites)?;
    world.twins.check(&world.checker.twin_output)
}
