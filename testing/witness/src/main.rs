//! `scree-witness` checks Scree from outside. It shares no code with the product or the lab.
//!
//! [`clients`] load a mesh and write a [`record`], which [`judge`] holds against the promises. [`drills`] start meshes
//! and harm them, either as [`plain`] processes or under the [`lab`]. The exit status is 0 if all held, and 1 otherwise.

mod clients;
mod drills;
mod judge;
mod lab;
mod offline_ca;
mod plain;
mod record;
mod system;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

use clients::Clients;
use record::Event;
use system::{Verifier, sleep_s};

/// Checks Scree's promises from what its clients see
#[derive(Parser)]
enum Command {
    /// Start small meshes on this machine, harm them, and check each
    Drill {
        /// Only these drills
        names: Vec<String>,
        /// How many run at once
        #[arg(long, default_value_t = 4)]
        jobs: usize,
    },
    /// Time how fast each endpoint backfills an empty disk, on a workload's mesh and under its faults
    #[command(name = "refill")]
    Backfill {
        /// A folder with topology.json and faults.jsonl
        #[arg(long)]
        workload: PathBuf,
        /// The history to backfill, at about 1 KB each
        #[arg(long, default_value_t = 500_000)]
        messages: u64,
    },
    /// Load a running mesh that has no other producers, while you harm it
    Watch(Watch),
    /// Check a record that was written earlier
    Judge { record: PathBuf },
}

#[derive(clap::Args)]
struct Watch {
    /// The sender's API, as HOST:PORT
    #[arg(long)]
    sender: String,
    /// The receiver's API, as HOST:PORT
    #[arg(long)]
    receiver: String,
    /// The file with the root's public key, for checking receipts
    #[arg(long)]
    root_key: PathBuf,
    /// How long the load lasts
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Messages a second
    #[arg(long, default_value_t = 40_000.0)]
    rate: f64,
    /// The position that the next message will get
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    from: u64,
    // It gains a verdict with no false alarm when the sender loses its disk. It is off because it would excuse a real
    // loss; turn it on only for such a run. Nothing was measured. See journal/witness.md.
    /// The sender's disk will be replaced, so what is accepted and not saved may be lost
    #[arg(long)]
    sender_disk_doubted: bool,
    /// Write the record here, as JSON lines
    #[arg(long)]
    record: Option<PathBuf>,
}

fn main() -> Result<ExitCode> {
    let held = match Command::parse() {
        Command::Drill { names, jobs } => drills::run_all(&names, jobs)?,
        Command::Backfill { workload, messages } => {
            drills::run_one("refill", |scene| drills::backfill(scene, &workload, messages))
        }
        Command::Watch(watch) => watch.run()?,
        Command::Judge { record } => report(&record::read(&record)?),
    };
    Ok(if held { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Watch {
    fn run(self) -> Result<bool> {
        let clients = Clients::start(&self.receiver, self.from)?;
        clients.note(Event::SenderDiskDoubted(self.sender_disk_doubted));
        clients.produce(&[&self.sender], 16, self.rate);
        for second in 1..=self.seconds {
            sleep_s(1.0);
            println!("{second} s: {} saved, output through {}", clients.saved_messages(), clients.followed_through());
        }
        let ended = clients.drain().and_then(|()| clients.reread(self.from));
        let record = clients.into_record(&Verifier { root_key: self.root_key })?;
        self.record.iter().try_for_each(|path| record::write(path, &record))?;
        let held = report(&record);
        ended.map(|()| held)
    }
}

fn report(record: &[record::Entry]) -> bool {
    let verdict = judge::judge(record);
    println!("{}: {verdict}", if verdict.is_clean() { "ok" } else { "FAILED" });
    verdict.is_clean()
}
