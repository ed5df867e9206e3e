//! Ties a process to its parent, so that no way of ending the launcher leaves anything behind.

use std::os::unix::process::parent_id;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};

#[derive(clap::Args)]
pub struct Tether {
    #[arg(long)]
    parent: u32,
}

impl Tether {
    /// Runs a subcommand of the lab. The child is tied to the *thread* that spawns it.
    pub fn command(program: &Path, subcommand: &str) -> Command {
        let mut command = Command::new(program);
        command.args([subcommand, "--parent", &std::process::id().to_string()]);
        command
    }

    /// SIGKILL, because it is the one signal that also ends a stopped process.
    pub fn fasten(&self) -> Result<()> {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(parent_id() == self.parent, "the process that started this one has already ended");
        Ok(())
    }
}
