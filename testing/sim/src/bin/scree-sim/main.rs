//! `scree-sim`: runs workloads and campaigns on the virtual clock.

mod campaigns;
mod run;

use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::{Parser, Subcommand};
use scree_sim::{MeshEndpoints, Reversed, Streams, ThreeStreams};

#[derive(Parser)]
#[command(about = "Runs Scree's protocol code on a virtual clock. The same seed gives the same run.")]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    // It gains a check of promises 1 to 3 with the mesh, which was not measured. It is off because the logs in memory
    // keep runs short; turn it on after a change to the endpoints. See journal/simulator.md.
    /// Runs the real endpoints on simulated disks too, and not the mesh layer alone. Their logs are held in memory.
    /// Groups are always played so
    #[arg(long, global = true)]
    whole: bool,
    // It gains the product's own scheme. It is off because 20 s of `corvane` then take 37.6 s of CPU, and not 20.4.
    // Turn it on to rule the hash out as the cause of a failure. See journal/cheap-signatures.md.
    /// Signs with Ed25519, and not with a keyed hash. The run is the same, and slower
    #[arg(long, global = true)]
    real_signatures: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Plays one workload folder and prints its figures as JSON
    Run(Box<run::Run>),
    /// Throws every fault at small meshes, one for each seed, and checks the promises
    Chaos(campaigns::Chaos),
    /// Puts a lone, slow dropper of each kind on the busiest route
    Droppers(campaigns::Droppers),
}

fn main() -> Result<ExitCode> {
    let Arguments { command, whole, real_signatures } = Arguments::parse();
    if !real_signatures {
        scree_sim::use_cheap_signatures();
    }
    let held = match command {
        Command::Run(run) if real_signatures && run.machines.is_some() => {
            bail!("--machines cannot charge for --real-signatures")
        }
        Command::Run(run) => run.play(whole)?,
        Command::Chaos(chaos) if chaos.three_streams => chaos.play::<Streams<ThreeStreams>>(),
        Command::Chaos(chaos) if chaos.reversed => chaos.play::<Streams<Reversed>>(),
        Command::Chaos(chaos) if whole || !chaos.members.is_lone() => chaos.play::<Streams>(),
        Command::Chaos(chaos) => chaos.play::<MeshEndpoints>(),
        Command::Droppers(_) if whole => bail!("droppers are pursued on the mesh layer alone"),
        Command::Droppers(droppers) => droppers.play(),
    };
    Ok(if held { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
