//! `scree reload`, which the systemd units run.

use std::path::PathBuf;

use anyhow::{Context, Result};
use rustix::process::Pid;
use scree_node::reload_answer;

#[derive(clap::Args)]
pub struct Reload {
    /// The config that the node is to take
    #[arg(long)]
    config: PathBuf,
    /// The node's process
    #[arg(long, value_parser = clap::value_parser!(i32).range(1..))]
    pid: i32,
}

impl Reload {
    pub fn run(self) -> Result<()> {
        reload_answer::ask(Pid::from_raw(self.pid).context("no process has that number")?, &self.config)?;
        outln!("the node has taken {}", self.config.display())
    }
}
