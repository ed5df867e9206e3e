//! The main job in one command, sized to the machine.

use std::path::Path;

use anyhow::Result;
use scree_faults::{Attack, Disk, ENDS, Layout, Load, Members, Recipe, Workload};

use crate::Interrupt;
use crate::run::Play;
use crate::usage::free_memory_mib;

const MEMBERS: Members = Members::THREE;
/// When the sender's leader and the receiver's lose power, and for how long, as shares of the demo's length.
const FAILOVERS_AT: [f64; 2] = [0.4, 0.7];
const DOWN_FOR: f64 = 0.15;
/// Each member keeps this much of the stream, so that a long demo needs no more disk than a short one.
const KEEP_SECONDS: f64 = 10.0;
const MESSAGE_BYTES: f64 = 1024.0;
/// The kinds of attack that pick packets pick one in this many.
const ONE_IN: u32 = 200;

/// From the largest down, with what each needs.
const SCALES: [Scale; 4] = [
    Scale { relays: 600, rate: 40_000.0, cores: 16, memory_gib: 6.0 },
    Scale { relays: 300, rate: 15_000.0, cores: 8, memory_gib: 3.0 },
    Scale { relays: 150, rate: 5_000.0, cores: 4, memory_gib: 1.5 },
    Scale { relays: 30, rate: 500.0, cores: 0, memory_gib: 0.0 },
];

#[derive(Clone, Copy, Debug, PartialEq)]
struct Scale {
    relays: u32,
    rate: f64,
    cores: usize,
    memory_gib: f64,
}

#[derive(Clone, Copy)]
struct Machine {
    cores: usize,
    memory_gib: f64,
    disk_gib: f64,
}

/// Returns whether all promises held.
pub fn show(program: &Path, seconds: u32) -> Result<bool> {
    let machine = Machine::measure()?;
    let scale = machine.largest_scale();
    if scale != SCALES[0] {
        machine.explain_shortfall();
    }
    scale.announce(seconds);
    let play = Play {
        workload: &scale.workload(seconds.into()),
        keep_bytes: Some(scale.keep_bytes() as u64),
        interrupt: Interrupt::catch()?,
        on_progress: |progress| println!("{progress}"),
    };
    let report = play.on_this_machine(program, Default::default())?;
    print!("\n{report}");
    let late = report.seconds.iter().filter(|second| second.is_behind());
    if let Some(behind_s) = late.map(|second| second.behind_s).reduce(f64::max) {
        print!("But the stream fell up to {behind_s:.1} s behind. ");
        println!("This machine may be too small or too busy for {} relays.", scale.relays);
    }
    Ok(report.violations.is_empty())
}

impl Scale {
    fn announce(self, seconds: u32) {
        let (Scale { relays, rate, .. }, corrupt, swaps) = (self, self.corrupt(), self.swaps_per_s());
        let (members, [first_s, second_s]) = (MEMBERS.count(), FAILOVERS_AT.map(|share| share * f64::from(seconds)));
        println!("Starting {relays} relays, and a sender and a receiver of {members} members each, all as processes.");
        println!("For {seconds} s, {rate} messages of 1 KiB a second cross the mesh while every link flaps.");
        print!("{corrupt} relays are corrupt at any time. ");
        println!("The adversary lets go of {swaps} a second, and takes as many others.");
        println!("The sender's leader loses power after {first_s:.0} s, and the receiver's after {second_s:.0} s.");
        println!("A message is saved once the sender holds the receiver's signed receipt. Its wait runs until then.\n");
    }

    /// On the smallest mesh the spared paths can take up all honest relays, and then none could change sides.
    fn workload(self, seconds: f64) -> Workload {
        let draw = || {
            let recipe = Recipe::new(rand::random(), Layout::Layered, self.relays, Load::steady(seconds, self.rate));
            let cut_power =
                |recipe: Recipe, (end, at)| recipe.failover(at * seconds, end, DOWN_FOR * seconds, Disk::Kept);
            let recipe = ENDS.into_iter().zip(FAILOVERS_AT).fold(recipe.members(MEMBERS), cut_power);
            recipe.flap().siege(self.corrupt(), self.swaps_per_s().into(), &Attack::catalogue(ONE_IN))
        };
        let can_move = |recipe: &Recipe| recipe.spared().count() + self.corrupt() < self.relays as usize;
        std::iter::repeat_with(draw).find(can_move).expect("the draws never end").build()
    }

    fn corrupt(self) -> usize {
        self.relays as usize * 2 / 3
    }

    /// As in the main job, one relay in 60.
    fn swaps_per_s(self) -> u32 {
        (self.relays / 60).max(1)
    }

    fn keep_bytes(self) -> f64 {
        KEEP_SECONDS * self.rate * MESSAGE_BYTES
    }

    /// All members keep the stream, and as much again leaves room for their spare segments.
    fn disk_gib(self) -> f64 {
        gib(2.0 * MEMBERS.of_both_ends().count() as f64 * self.keep_bytes())
    }
}

impl Machine {
    fn measure() -> Result<Machine> {
        let disk = rustix::fs::statvfs(std::env::temp_dir())?;
        Ok(Machine {
            cores: std::thread::available_parallelism()?.get(),
            memory_gib: free_memory_mib() / 1024.0,
            disk_gib: gib(disk.f_bavail as f64 * disk.f_frsize as f64),
        })
    }

    fn largest_scale(self) -> Scale {
        let [larger @ .., smallest] = SCALES;
        let fits = |scale: &Scale| {
            scale.cores <= self.cores && scale.memory_gib <= self.memory_gib && scale.disk_gib() <= self.disk_gib
        };
        larger.into_iter().find(fits).unwrap_or(smallest)
    }

    fn explain_shortfall(self) {
        let (Machine { cores, memory_gib, disk_gib }, full) = (self, SCALES[0]);
        print!("This machine has {cores} cores, ");
        println!("{memory_gib:.1} GiB of free memory and {disk_gib:.1} GiB of free disk.");
        print!("The full demo of {} relays needs {}, ", full.relays, full.cores);
        println!("{:.1} and {:.1}, so this one is smaller.\n", full.memory_gib, full.disk_gib());
    }
}

fn gib(bytes: f64) -> f64 {
    bytes / f64::from(1 << 30)
}

#[cfg(test)]
mod tests {
    use scree_faults::Fault;

    use super::*;

    #[test]
    fn the_attack_moves_on_the_smallest_mesh_too() {
        let [.., smallest] = SCALES;
        for workload in (0..50).map(|_| smallest.workload(5.0)) {
            assert!(workload.faults.iter().any(|timed| matches!(timed.fault, Fault::Heal { .. })));
        }
    }
}
