use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use scree_faults::{Load, Workload};
use scree_lab::{Interrupt, Mesh, demo, injector, node, read_topology, run};

/// How soon `up` notices a signal, or the death of the injector.
const WATCH_GAP: Duration = Duration::from_millis(50);

/// Scree's test rig. Exits with 1 if a promise broke, and with 2 if it could not do its job.
#[derive(Parser)]
#[command(name = "scree-lab", version)]
enum Command {
    /// Shows a mesh under load and attack, and checks every message.
    Demo,
    /// Starts a mesh, plays a workload, checks every message and prints the figures.
    Run {
        /// Holds topology.json, faults.jsonl and load.json.
        #[arg(long, value_name = "DIR")]
        workload: PathBuf,
        /// Also writes the figures here, with the waits of each 100 ms and the use of the machine every 10 s.
        #[arg(long, value_name = "FILE")]
        json: Option<PathBuf>,
        /// Each endpoint prunes its log beyond this size. Without it, all is kept.
        #[arg(long, value_name = "BYTES")]
        keep_bytes: Option<u64>,
    },
    /// Starts a mesh and its fault injector, writes DIR/mesh.json, and stays until SIGTERM or SIGINT.
    Up {
        #[arg(long, value_name = "FILE")]
        topology: PathBuf,
        /// Gets a folder for each node.
        #[arg(long)]
        dir: PathBuf,
        /// How many messages may be accepted and not yet saved.
        #[arg(long, value_name = "MESSAGES", default_value_t = Load::WINDOW_DEFAULT)]
        #[arg(value_parser = clap::value_parser!(u64).range(1..))]
        window: u64,
        /// Each endpoint prunes its log beyond this size. Without it, all is kept.
        #[arg(long, value_name = "BYTES")]
        keep_bytes: Option<u64>,
    },
    #[command(hide = true)]
    Injector(injector::Args),
    #[command(hide = true)]
    Node(node::Args),
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::from(1),
        Err(error) => {
            eprintln!("scree-lab: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// Returns whether all promises held.
fn execute(command: Command) -> Result<bool> {
    let program = std::env::current_exe()?;
    match command {
        Command::Demo => demo::show(&program),
        Command::Run { workload, json, keep_bytes } => play(&program, &workload, keep_bytes, json.as_deref()),
        Command::Up { topology, dir, window, keep_bytes } => {
            up(&program, &topology, &dir, window, keep_bytes).map(|()| true)
        }
        Command::Injector(args) => injector::serve(&args).map(|()| true),
        Command::Node(args) => node::run(&args).map(|()| true),
    }
}

fn up(program: &Path, topology: &Path, dir: &Path, window: u64, keep_bytes: Option<u64>) -> Result<()> {
    let interrupt = Interrupt::catch()?;
    let mut mesh = Mesh::start(program, &read_topology(topology)?, dir, window, keep_bytes)?;
    eprintln!("The mesh is up: see {}. Ctrl-C ends it.", dir.join("mesh.json").display());
    while interrupt.sleep(WATCH_GAP).is_ok() {
        mesh.check()?;
    }
    Ok(())
}

fn play(program: &Path, workload: &Path, keep_bytes: Option<u64>, json: Option<&Path>) -> Result<bool> {
    let report =
        run::play(program, &Workload::read(workload)?, keep_bytes, &Interrupt::catch()?, |now| eprintln!("{now}"))?;
    print!("{report}");
    if let Some(path) = json {
        let text = serde_json::to_string_pretty(&report)? + "\n";
        std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(report.violations.is_empty())
}
