//! Faults of a minority that nobody mends. The others must carry the stream meanwhile.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use scree_base::NodeId;
use scree_stream::{Machine, Worker};

use super::{End, World};
use crate::Role;
use crate::clients::{Follower, Violation, require};

/// The longest patience of a leader, and the time to find a hung job.
const YIELD_MAX: Duration = Duration::from_secs(45);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    FailingSyncs,
    Hung(Worker),
    FailingReads,
}

pub const FAULTS: [Fault; 4] =
    [Fault::FailingSyncs, Fault::Hung(Worker::Commit), Fault::Hung(Worker::Background), Fault::FailingReads];

/// Picks one end of the world.
pub type Pick<E> = fn(&mut World) -> &mut End<E>;

/// The leader of a healthy group gets a fault, and perhaps loses a link too.
pub fn strike_leader<E: Machine + Role>(world: &mut World, end: Pick<E>) -> Result<(), Violation> {
    let (fault, is_cut) = (*FAULTS.choose(&mut world.dice).expect("there are some"), world.dice.random());
    if end(world).seats > 1 && end(world).leader().is_some() {
        world.tally.note("lasting faults");
        outlast(world, end, fault, is_cut)?;
    }
    Ok(())
}

/// For good, at the leader of some groups, before the receiver needs the sender's log. Says whether it has struck.
pub fn fail_senders_reads(world: &mut World) -> bool {
    let seat = world.senders.leader().filter(|_| world.senders.seats > 1 && world.dice.random());
    seat.inspect(|&seat| world.senders.hosts[seat].disk.fail_reads(true)).is_some()
}

/// Demands that new messages are saved, and all are read, while the leader's fault lasts. It is mended only afterwards.
pub fn outlast<E: Machine + Role>(
    world: &mut World,
    end: Pick<E>,
    fault: Fault,
    is_cut: bool,
) -> Result<(), Violation> {
    let seat = end(world).leader().expect("it has a leader");
    if is_cut {
        let other = (seat + 1) % end(world).seats;
        end(world).network.cuts.extend([(seat, other), (other, seat)]);
    }
    let host = &mut end(world).hosts[seat];
    match fault {
        Fault::FailingSyncs => host.disk.fail_syncs(u32::MAX),
        Fault::Hung(worker) => host.process.as_mut().expect("it leads").hangs_in_job = Some(worker),
        Fault::FailingReads => host.disk.fail_reads(true),
    }
    let (goal, deadline) = (world.checker.output() + 50, world.now + YIELD_MAX);
    world.load = 0.2;
    world.followers.iter_mut().for_each(|follower| follower.bears_read_errors = true);
    // Nobody needs this sender's reads, which [`fail_senders_reads`] is for.
    let may_stay = fault == Fault::FailingReads && E::END == NodeId::SENDER;
    while world.checker.output() < goal || end(world).leader().is_none_or(|leader| leader == seat && !may_stay) {
        let what = format_args!("{fault:?} at seat {seat} of the {}", E::END);
        require!(world.now < deadline, "stalled", "{what}, with a cut link: {is_cut}{}", world.describe());
        world.step()?;
    }
    world.load = 0.0;
    world.followers.iter_mut().for_each(|follower| follower.bears_read_errors = false);
    world.run_until("all to be saved beside a lasting fault", |world| world.is_drained())?;
    world.followers.splice(1.., [Follower::new(1, false)]);
    world.run_until("a read beside a lasting fault", |world| world.followers[1].position() > world.checker.output())?;

    end(world).network.heal();
    let host = &mut end(world).hosts[seat];
    host.disk.fail_syncs(0);
    host.disk.fail_reads(false);
    host.process.as_mut().expect("it runs").hangs_in_job = None;
    Ok(())
}
