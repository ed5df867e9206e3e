//! `scree reinstate`

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_uid};
use scree_node::Config;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("order").required(true).multiple(true)))]
pub struct Reinstate {
    /// The config.toml of the endpoint, which must not be running
    #[arg(long)]
    config: PathBuf,
    // It gains a stream that goes on when no current folder or anchor is left. It is off because it can give up saved
    // messages. Turn it on only once every current disk and backup is known to be gone. See journal/admission.md.
    /// Take this end although its key has served with another anchor, and go on even if both data folders have missed
    /// a part of the stream. What was in that part is given up, and its positions go to other messages
    #[arg(long, group = "order")]
    overrule: bool,
    // It gains service for clients that keep only numbers. It is off because such a client can then be given a wrong
    // answer. Turn it on once nothing is left that could mislead one. See journal/admission.md.
    /// At a sender, take calls without a bookmark: the machine that it replaces can never run again. At a receiver,
    /// take readers without a mark: none is left from before the rollback
    #[arg(long, group = "order")]
    allow_plain_clients: bool,
}

impl Reinstate {
    pub fn run(self) -> Result<()> {
        let config = Config::load(&self.config)?;
        let data = &config.endpoint()?.data;
        become_owner_of(data).with_context(|| format!("cannot act as the owner of {}", data.display()))?;
        let (disk, node) = (scree_endpoint::lock_data(data)?, config.node);
        let anchor = scree_endpoint::lock_used_anchor(&config, &disk)?;
        if self.overrule {
            scree_stream::overrule(disk.clone(), anchor.clone())?;
            outln!("At its next start this {node} takes the stream, and shuts out any other.")?;
        }
        if self.allow_plain_clients {
            scree_stream::allow_plain_clients(disk, anchor)?;
            outln!("From its next start this {node} takes calls without a bookmark or a mark.")?;
        }
        Ok(())
    }
}

/// The endpoint's user could not open a file that root has made.
fn become_owner_of(folder: &Path) -> rustix::io::Result<()> {
    let Some(owner) = folder.metadata().ok().filter(|owner| geteuid().is_root() && owner.uid() != 0) else {
        return Ok(());
    };
    set_thread_gid(Gid::from_raw(owner.gid()))?;
    set_thread_uid(Uid::from_raw(owner.uid()))
}
