//! Offers one producer's messages at a fixed rate, reads them all back, and prints the figures.
//!
//! A wait runs from when a message is due until it and all before it are confirmed.

mod load;
mod nats;
mod scree;

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};

use crate::load::Load;

/// For what is under way when the load ends, and for reading all back.
const PATIENCE: Duration = Duration::from_secs(90);

#[derive(Parser)]
struct Args {
    system: System,
    /// Where to send, with commas between the addresses.
    to: String,
    /// Where to read.
    from: String,
    #[command(flatten)]
    load: Load,
}

#[derive(Clone, Copy, ValueEnum)]
enum System {
    Scree,
    Nats,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let Args { system, to, from, load } = Args::parse();
    let play = async {
        match system {
            System::Scree => scree::play(&to, &from, load).await,
            System::Nats => nats::play(&to, &from, load).await,
        }
    };
    let (run, check) = tokio::time::timeout(load.length() + PATIENCE, play).await??;
    println!("{run} {check}");
    ensure!(check.has_held(), "what was read is not what was confirmed");
    Ok(())
}
