//! Threads whose work is not played, and that only take cores: gRPC, the load's clients and unrelated programs.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use scree_base::NodeId;

use super::meter::{Price, Work};
use super::{Placement, Thread};

/// The loads at which the cores below were measured.
const LOADS_MBIT_S: [f64; 4] = [0.0, 33.0, 328.0, 1900.0];
const SENDER_GRPC: [f64; 4] = [0.0, 0.21, 1.0, 1.3];
const RECEIVER_GRPC: [f64; 4] = [0.0, 0.05, 0.25, 0.55];
const LOAD_CLIENTS: [f64; 4] = [0.0, 0.29, 1.3, 1.7];

const CORES_PER_THREAD_MAX: f64 = 0.5;
const PERIOD_US: Range<u64> = 250..750;
/// The kernel would take the core away by then.
const TURN_MAX: Duration = Duration::from_millis(3);

pub struct Background {
    pub thread: Thread,
    work: Work,
    cores: f64,
    last_turn_at: Duration,
}

impl Background {
    /// `other_cores` are taken on each machine.
    pub fn all(placement: Placement, load_mbit_s: f64, other_cores: f64) -> Vec<Background> {
        let at_load = |cores| interpolate(cores, load_mbit_s);
        let mut programs = vec![
            (placement.machine(NodeId::SENDER), Work::Stream, at_load(SENDER_GRPC)),
            (placement.machine(NodeId::RECEIVER), Work::Stream, at_load(RECEIVER_GRPC)),
        ];
        programs.extend((!placement.is_rented()).then_some((0, Work::OtherPrograms, at_load(LOAD_CLIENTS))));
        let other_cores = other_cores + placement.service_cores();
        programs.extend((0..placement.count).map(|machine| (machine, Work::OtherPrograms, other_cores)));
        let mut all = Vec::new();
        for (machine, work, cores) in programs {
            let threads = (cores / CORES_PER_THREAD_MAX).ceil();
            for _ in 0..threads as usize {
                let thread = Thread::Background(machine, all.len());
                all.push(Background { thread, work, cores: cores / threads, last_turn_at: Duration::ZERO });
            }
        }
        all
    }

    /// Does the work that has come since the last turn, and returns when to take the next.
    pub fn take_turn(&mut self, now: Duration, rng: &mut impl Rng) -> Duration {
        let work = (now - std::mem::replace(&mut self.last_turn_at, now)).mul_f64(self.cores).min(TURN_MAX);
        Price(self.work, work.as_nanos() as f64).charge(1);
        now + Duration::from_micros(rng.random_range(PERIOD_US))
    }
}

fn interpolate(cores: [f64; 4], mbit_s: f64) -> f64 {
    let steps = LOADS_MBIT_S.windows(2).zip(cores.windows(2));
    steps.map(|(load, cores)| (cores[1] - cores[0]) * ((mbit_s - load[0]) / (load[1] - load[0])).clamp(0.0, 1.0)).sum()
}
