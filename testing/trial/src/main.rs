//! Runs many seeds of the stream's fault simulation.

use std::panic::catch_unwind;
use std::process::ExitCode;
use std::sync::Mutex;
use std::thread;

use clap::Parser;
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
}

fn main() -> ExitCode {
    let Args { from, seeds, groups } = Args::parse();
    let (queue, results) = (Mutex::new(from..from + seeds), Mutex::new(Results::default()));
    let next_seed = || queue.lock().expect("nothing panics with the lock").next();
    let work = || {
        while let Some(seed) = next_seed() {
            let outcome = run_caught(seed, groups);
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
fn run_caught(seed: u64, has_groups: bool) -> Result<Tally, String> {
    match catch_unwind(|| if has_groups { groups::run_trial(seed) } else { run_trial(seed) }) {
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
