//! Runs many seeds of the stream's fault simulation.

use std::panic::catch_unwind;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use clap::Parser;
use scree_trial::{Tally, run_trial};

/// Faults both ends of the stream from seeds, and checks the promises. Exits 1 if any seed fails.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
}

fn main() -> ExitCode {
    let Args { from, seeds } = Args::parse();
    let (next, failures, total) = (AtomicU64::new(from), AtomicU64::new(0), Mutex::new(Tally::default()));
    let work = || {
        for seed in
            std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|seed| seed - from < seeds)
        {
            match catch_unwind(|| run_trial(seed).map_err(|violation| violation.to_string())) {
                Ok(Ok(tally)) => total.lock().expect("merging cannot panic").merge(&tally),
                failed => {
                    failures.fetch_add(1, Ordering::Relaxed);
                    println!("seed {seed}: {}", failed.ok().and_then(Result::err).as_deref().unwrap_or("panic"));
                }
            }
        }
    };
    thread::scope(|scope| {
        (0..thread::available_parallelism().map_or(1, usize::from)).for_each(|_| drop(scope.spawn(work)))
    });
    let failures = failures.into_inner();
    println!("{}{failures} of {seeds} seeds failed", total.into_inner().expect("merging cannot panic"));
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
