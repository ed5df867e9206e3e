//! Faults that nobody mends. The lead must pass to a member with a path, which then commits, in bounded memory.

use bytes::Bytes;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use scree_group::{Fitness, Stranding};

use crate::{Millis, World};

/// Over the longest patience with a silent far end, twice, since the first heir may be unfit.
const YIELD_MAX: Millis = 150_000;
/// What a member queues for a disk that has stalled, by the manual's sizing.
const UNSYNCED_BYTES_MAX: usize = 64 << 20;
/// 200 of these are many times what a log may hold.
const BATCH_BYTES: usize = 4 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    HungDisk,
    FailingSyncs,
    NoCompaction,
    CutOff,
}

/// The group must be whole.
pub fn outlast(world: &mut World) {
    let mut machines = world.seated();
    // A disk that is merely slower than the others may queue as much as one that has stalled.
    world.machines.iter_mut().for_each(|machine| machine.sync_time = 1);
    world.run(200);
    machines.shuffle(&mut world.rng);
    let (sound, others) = machines.split_at(world.roster.majority());
    let with_path = &sound[..world.rng.random_range(1..=sound.len())];
    let faults = Vec::from_iter(others.iter().map(|&machine| (machine, strike(world, machine))));
    let seats = Vec::from_iter(with_path.iter().map(|&machine| world.member(machine).seat()));
    let (body, deadline) = (Bytes::from(vec![7; BATCH_BYTES]), world.now + YIELD_MAX);
    let goal = world.checker.committed().position + 200;
    while world.checker.committed().position < goal {
        assert!(world.now < deadline, "no member with a path commits beside {faults:?}");
        match world.leader() {
            Some(leader) if with_path.contains(&leader) => drop(world.propose_body(leader, 1, body.clone())),
            Some(leader) => world.member(leader).set_stranding(Some((Stranding::Silence, seats.clone()))),
            None => {}
        }
        world.step();
        for &machine in &machines {
            let fault = faults.iter().find(|it| it.0 == machine).map(|it| it.1);
            let queued =
                if matches!(fault, Some(Fault::HungDisk | Fault::FailingSyncs)) { UNSYNCED_BYTES_MAX } else { 0 };
            let bytes_max = queued + 4 * (world.machines[machine].config.log_bytes_max + BATCH_BYTES);
            let bytes = world.member(machine).report().memory_bytes;
            assert!(bytes <= bytes_max, "a member with {fault:?} holds {bytes} bytes");
        }
    }
    world.checker.count("lasting faults outlasted");
}

fn strike(world: &mut World, machine: usize) -> Fault {
    let faults = [Fault::HungDisk, Fault::FailingSyncs, Fault::NoCompaction, Fault::CutOff];
    let fault = *faults.choose(&mut world.rng).expect("there are some");
    match fault {
        Fault::HungDisk => world.machines[machine].disk_hangs_until = Millis::MAX,
        Fault::FailingSyncs => world.machines[machine].disk.fail_syncs(u32::MAX),
        Fault::NoCompaction => world.member(machine).set_fitness(Fitness::Hung),
        Fault::CutOff => world.isolate(&[machine]),
    }
    fault
}
