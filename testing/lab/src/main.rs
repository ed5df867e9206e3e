//! The `scree-lab` command.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use scree_faults::{Workload, read_topology};
use scree_lab::hosts::{Hosts, share};
use scree_lab::run::{Play, Report};
use scree_lab::{Addresses, Interrupt, Mesh, Retention, demo, draw, injector, node};

/// How soon `up` notices a signal, or the death of the injector.
const WATCH_GAP: Duration = Duration::from_millis(50);

/// Scree's test rig. Exits with 1 if a promise broke, and with 2 if it could not do its job.
#[derive(Parser)]
#[command(name = "scree-lab", version)]
enum Command {
    /// Shows a mesh under load and attack, and checks every message.
    Demo {
        #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(5..))]
        seconds: u32,
    },
    /// Starts a mesh, plays a workload, checks every message and prints the figures.
    Run(PlayArgs),
    /// Like `run`, on a mesh whose shares have been started with `host`. It is their one injector.
    Conduct {
        #[command(flatten)]
        args: PlayArgs,
        #[command(flatten)]
        hosts: Hosts,
    },
    /// Starts this host's share of a mesh across hosts, and stays until SIGTERM or SIGINT.
    Host(share::Args),
    /// Writes a workload for many machines: two thirds of the relays corrupt, all links flapping, and a hunter.
    Draw(draw::Args),
    /// Starts a mesh and its fault injector, writes DIR/mesh.json, and stays until SIGTERM or SIGINT.
    Up {
        #[arg(long, value_name = "FILE")]
        topology: PathBuf,
        /// Gets a folder for each node.
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        retention: Retention,
        // It gains Kafka's clients under the lab's faults. It is off because it opens two more ports; turn it on to try
        // such a client. See journal/kafka.md.
        /// Also serves Kafka's clients, at both ends.
        #[arg(long)]
        kafka: bool,
    },
    #[command(hide = true)]
    Injector(injector::Args),
    #[command(hide = true)]
    Node(node::Args),
}

#[derive(clap::Args)]
struct PlayArgs {
    /// Holds topology.json, faults.jsonl and load.json.
    #[arg(long, value_name = "DIR")]
    workload: PathBuf,
    /// Also writes the figures here, with the waits of each 100 ms and the use of the machines every 10 s.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Each endpoint prunes its log beyond this size. Without it, all is kept.
    #[arg(long, value_name = "BYTES")]
    keep_bytes: Option<u64>,
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::from(1),
        Err(error) => {
            scree_node::process::last_words(&format!("scree-lab: {error:#}"));
            ExitCode::from(2)
        }
    }
}

/// Returns whether all promises held.
fn execute(command: Command) -> Result<bool> {
    let program = std::env::current_exe()?;
    match command {
        Command::Demo { seconds } => demo::show(&program, seconds),
        Command::Run(args) => args.play(|play| {
            let extras = scree_node::input::TOPOLOGY.read_json(&args.workload.join(scree_faults::TOPOLOGY_FILE))?;
            play.on_this_machine(&program, extras)
        }),
        Command::Conduct { args, hosts } => args.play(|play| play.across(&hosts)),
        Command::Host(args) => share::serve(&args).map(|()| true),
        Command::Draw(args) => draw::write(&args).map(|()| true),
        Command::Up { topology, dir, retention, kafka } => {
            up(&program, &topology, &dir, &retention, kafka).map(|()| true)
        }
        Command::Injector(args) => injector::serve(&args).map(|()| true),
        Command::Node(args) => node::run(&args).map(|()| true),
    }
}

fn up(program: &Path, topology: &Path, dir: &Path, retention: &Retention, has_kafka: bool) -> Result<()> {
    let interrupt = Interrupt::catch()?;
    let ((topology, members), extras) = (read_topology(topology)?, scree_node::input::TOPOLOGY.read_json(topology)?);
    let mut mesh = Mesh::start(program, &topology, members, dir, retention, extras, has_kafka)?;
    eprintln!("The mesh is up: see {}. Ctrl-C ends it.", dir.join(Addresses::FILE).display());
    while interrupt.sleep(WATCH_GAP).is_ok() {
        mesh.check()?;
    }
    Ok(())
}

impl PlayArgs {
    /// Returns whether all promises held.
    fn play(&self, on_mesh: impl FnOnce(&Play) -> Result<Report>) -> Result<bool> {
        scree_lab::stamps::write_if_asked("clients")?;
        let report = on_mesh(&Play {
            workload: &Workload::read(&self.workload)?,
            keep_bytes: self.keep_bytes,
            interrupt: Interrupt::catch()?,
            on_progress: |progress| eprintln!("{progress}"),
        })?;
        print!("{report}");
        if let Some(path) = &self.json {
            let text = serde_json::to_string_pretty(&report)? + "\n";
            std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(report.violations.is_empty())
    }
}
