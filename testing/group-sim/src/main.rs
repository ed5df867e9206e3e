//! Plays many seeds on all cores, and counts what happened.

use std::panic::catch_unwind;
use std::process::ExitCode;
use std::sync::Mutex;
use std::thread;

use clap::Parser;
use scree_group_sim::{Tally, play};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 200)]
    seeds: u64,
}

fn main() -> ExitCode {
    let Arguments { first, seeds } = Arguments::parse();
    let (left, outcomes) = (Mutex::new(first..first + seeds), Mutex::new(Vec::new()));
    let work = || {
        for seed in std::iter::from_fn(|| left.lock().unwrap().next()) {
            let outcome = catch_unwind(|| play(seed)).inspect_err(|_| println!("seed {seed} failed"));
            outcomes.lock().unwrap().extend(outcome);
        }
    };
    thread::scope(|scope| {
        (0..thread::available_parallelism().map_or(1, usize::from)).for_each(|_| drop(scope.spawn(work)))
    });
    let (passed, mut total) = (outcomes.into_inner().unwrap(), Tally::new());
    passed.iter().flatten().for_each(|(what, count)| *total.entry(what).or_default() += count);
    total.iter().for_each(|(what, count)| println!("{count:>10} {what}"));
    let failed = seeds - passed.len() as u64;
    println!("{failed} of {seeds} seeds failed");
    ExitCode::from(u8::from(failed > 0))
}
