//! Faults of a minority that nobody mends. The others must carry the stream meanwhile.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use scree_base::NodeId;
use scree_stream::{Machine, Worker};

use super::{End, World, read_again};
use crate::clients::{Follower, Violation, require};
use crate::{Dice, Host, Role};

/// The longest patience of a leader, and the time to find a hung job.
const YIELD_MAX: Duration = Duration::from_secs(45);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    FailingSyncs,
    Hung(Worker),
    FailingReads,
    /// Reads and syncs.
    DeadDisk,
    DeadAnchor,
    FullDisk,
    /// Not even an overwrite succeeds.
    FullCopyOnWrite,
    /// Its machine is off.
    Down,
}

pub const FAULTS: [Fault; 4] =
    [Fault::FailingSyncs, Fault::Hung(Worker::Commit), Fault::Hung(Worker::Background), Fault::FailingReads];
/// A leader may bear some of these for long, in files that it has already.
const FURTHER_FAULTS: [Fault; 5] =
    [Fault::DeadDisk, Fault::DeadAnchor, Fault::FullDisk, Fault::FullCopyOnWrite, Fault::Down];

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
    fault.begin(&mut end(world).hosts[seat]);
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
    mend(&mut end(world).hosts[seat]);
    Ok(())
}

/// Any minority of both groups gets faults, one after the other. Each is likely to strike the leader of that moment,
/// and its victim may be restarted beside it. The stream must go on after each.
pub fn strike_minorities(world: &mut World) -> Result<(), Violation> {
    let mut struck = [Vec::new(), Vec::new()];
    world.followers.splice(1.., []);
    world.followers[0].bears_read_errors = true;
    for _ in 0..world.senders.seats.max(world.receivers.seats) / 2 {
        strike_another(world, |world| &mut world.senders, &mut struck[0]);
        strike_another(world, |world| &mut world.receivers, &mut struck[1]);
        let (goal, deadline) = (world.checker.output() + 200, world.now + 2 * YIELD_MAX);
        world.load = 0.2;
        while world.checker.output() < goal {
            require!(world.now < deadline, "stalled", "beside {struck:?}{}", world.describe());
            world.step()?;
        }
    }
    world.load = 0.0;
    world.run_until(&format!("all to be saved beside {struck:?}"), |world| world.is_drained())?;
    read_again(world, true)?;
    world.senders.hosts.iter_mut().for_each(mend);
    world.receivers.hosts.iter_mut().for_each(mend);
    Ok(())
}

fn strike_another<E: Machine + Role>(world: &mut World, end: Pick<E>, struck: &mut Vec<(usize, Fault, bool)>) {
    let (keys, settings, dice) = (world.keys.clone(), world.settings.clone(), &mut Dice::from_rng(&mut world.dice));
    let end = end(world);
    if struck.len() == end.seats / 2 {
        return;
    }
    let is_sound = |seat: &usize| struck.iter().all(|it| it.0 != *seat);
    let any = (0..end.seats).filter(is_sound).choose(dice).expect("most are");
    let seat = end.leader().filter(|leader| is_sound(leader) && dice.random()).unwrap_or(any);
    let (fault, restarts) =
        (FAULTS.into_iter().chain(FURTHER_FAULTS).choose(dice).expect("there are some"), dice.random_bool(0.3));
    fault.begin(&mut end.hosts[seat]);
    if restarts {
        end.hosts[seat].kill();
        end.start(seat, &keys, &settings, dice).ok();
        fault.begin(&mut end.hosts[seat]);
    }
    struck.push((seat, fault, restarts));
    world.tally.note("lasting faults of minorities");
}

impl Fault {
    fn begin<E: Role>(self, host: &mut Host<E>) {
        match self {
            Fault::FailingSyncs => host.disk.fail_syncs(u32::MAX),
            Fault::Hung(worker) => host.process.iter_mut().for_each(|process| process.hangs_in_job = Some(worker)),
            Fault::FailingReads => host.disk.fail_reads(true),
            Fault::DeadDisk => [Fault::FailingSyncs, Fault::FailingReads].into_iter().for_each(|it| it.begin(host)),
            Fault::DeadAnchor => host.anchor.fail_syncs(u32::MAX),
            Fault::FullDisk => host.disk.set_capacity(Some(host.disk.used_bytes())),
            Fault::FullCopyOnWrite => {
                host.disk.copy_on_write();
                Fault::FullDisk.begin(host);
            }
            Fault::Down => host.kill(),
        }
    }
}

pub(super) fn mend<E>(host: &mut Host<E>) {
    for disk in [&host.disk, &host.anchor] {
        disk.crash_after(None);
        disk.fail_syncs(0);
        disk.set_capacity(None);
        disk.fail_reads(false);
        disk.heal_sectors();
    }
    host.process.iter_mut().for_each(|process| process.hangs_in_job = None);
}
