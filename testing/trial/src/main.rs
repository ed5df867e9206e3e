//! Runs many seeds of the stream's fault simulation.

use std::panic::catch_unwind;
use std::process::ExitCode;
use std::sync::Mutex;
use std::thread;

use clap::Parser;
use scree_trial::clients::Violation;
use scree_trial::{Tally, groups, run_trial};

/// Faults both ends of the stream from seeds, and checks the promises. Exits 1 if any seed fails.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    // It gains elections and repairs between members. It is off because a run plays only one kind of end; run both
    // after any change to the stream. See journal/groups-in-the-rigs.md.
    /// Play ends of 1, 3 and 5 members, in place of lone ends and their standbys.
    #[arg(long)]
    groups: bool,
    // It gains the time of the storms. It is off because those find other bugs; turn it on after a change to cuts,
    // pruning or overrules. See journal/siblings-rigs.md.
    /// Play only the last part of each seed: wrong folders, passing read errors and needless overrules.
    #[arg(long)]
    mishaps: bool,
}

fn main() -> ExitCode {
    let Args { from, seeds, groups, mishaps } = Args::parse();
    let play = match (groups, mishaps) {
        (false, false) => run_trial,
        (true, false) => groups::run_trial,
        (false, true) => |seed| groups::mishaps::play(seed, [1, 1]),
        (true, true) => |seed| groups::mishaps::play(seed, groups::seats_of(seed)),
    };
    let (queue, results) = (Mutex::new(from..from + seeds), Mutex::new(Results::default()));
    let next_seed = || queue.lock().expect("nothing panics with the lock").next();
    let work = || {
        while let Some(seed) = next_seed() {
            let outcome = run_caught(seed, play);
            results.lock().expect("nothing panics with the lock").note(seed, outcome);
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(work);
        }
    });
    let Results { total, failures } = results.into_inner().expect("nothing panics with the lock");
    println!("{total}{failures} of {seeds} seeds failed");
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// An assertion in the product fails its seed, and the other seeds still run.
fn run_caught(seed: u64, play: fn(u64) -> Result<Tally, Violation>) -> Result<Tally, String> {
    match catch_unwind(|| play(seed)) {
        Ok(outcome) => outcome.map_err(|violation| violation.to_string()),
        Err(_) => Err("panic".to_owned()),
    }
}

#[derive(Default)]
struct Results {
    total: Tally,
    failures: u64,
}

impl Results {
    fn note(&mut self, seed: u64, outcome: Result<Tally, String>) {
        match outcome {
            Ok(tally) => self.total.merge(&tally),
            Err(reason) => {
                self.failures += 1;
                println!("seed {seed}: {reason}");
            }
        }
    }
}
