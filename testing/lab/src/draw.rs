//! Writes the main job for many machines, as a workload folder.

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use scree_faults::{Attack, Blow, Load, Members, Reaper, Recipe, Spread, write_topology};

const RELAYS_PER_MACHINE: u32 = 200;
/// Each relay changes sides about this often.
const SWAP_GAP_S: f64 = 60.0;
const HUNTED_PER_S: usize = 2;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// How many run relays, which is all of the host list but the endpoints' hosts.
    #[arg(long, value_parser = clap::value_parser!(u32).range(i64::from(Spread::MESH_MACHINES_MIN)..))]
    machines: u32,
    /// [default: 200 a machine]
    #[arg(long)]
    relays: Option<u32>,
    /// Of each end. However many there are, only eight are sure to stay honest.
    #[arg(long, default_value_t = Spread::DOORS)]
    neighbours: usize,
    /// Halfway through, freezes so many of the busiest machines until the load ends.
    #[arg(long, value_name = "MACHINES")]
    lose_machines: Option<usize>,
    /// Of each end: 1, 3 or 5.
    #[arg(long, default_value = "1")]
    members: Members,
    #[arg(long)]
    seed: u64,
    #[arg(long, default_value_t = 60.0)]
    seconds: f64,
    /// Messages of 1 KiB a second.
    #[arg(long, default_value_t = 40_000.0)]
    rate: f64,
    // It gains each host the copying of 65 MB: drawing 200,000 relays takes 1.4 s. It is off because a run needs the
    // other files too; turn it on at the hosts of a lab of many machines. See journal/many-machines.md.
    /// Writes only topology.json, which is all that a host needs and is quicker drawn than copied.
    #[arg(long)]
    topology_only: bool,
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub fn write(args: &Args) -> Result<()> {
    let relays = args.relays.unwrap_or(args.machines * RELAYS_PER_MACHINE);
    ensure!(relays >= args.machines, "each machine needs a relay");
    ensure!(args.neighbours > 0, "each end needs a neighbour");
    let reaper = args.lose_machines.map(|count| {
        let (every_s, machines) = (args.seconds / 2.0, NonZeroUsize::new(args.machines as usize));
        Reaper { every_s, count, machines, blow: Blow::Pause, down_s: every_s - Reaper::WATCH_S }
    });
    let load = Load { reaper, ..Load::steady(args.seconds, args.rate) };
    let spread = Spread { relays, machines: args.machines };
    let recipe = Recipe::across_with_doors(args.seed, spread, args.neighbours, load);
    if args.topology_only {
        fs::create_dir_all(&args.out)?;
        return Ok(write_topology(&args.out, recipe.topology(), args.members)?);
    }
    let corrupt = relays as usize * 2 / 3;
    let recipe =
        recipe.members(args.members).flap().open_siege(corrupt, f64::from(relays) / SWAP_GAP_S, &Attack::main_job());
    Ok(recipe.hunter(HUNTED_PER_S, corrupt).build().write(&args.out)?)
}
