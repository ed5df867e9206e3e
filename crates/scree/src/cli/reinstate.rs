//! `scree reinstate`

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_uid};
use scree_node::Config;

#[derive(clap::Args)]
pub struct Reinstate {
    /// The config.toml of the endpoint, which must not be running
    #[arg(long)]
    config: PathBuf,
    // It gains a stream that goes on when no current folder is left, which was not measured. It is off because it gives
    // up saved messages. Turn it on only once every current disk and backup is known to be gone. See
    // journal/bugs/w1-displaced-endpoints.md.
    /// Go on even if both data folders have missed a part of the stream. What was saved in that part is given up, and
    /// its positions go to other messages
    #[arg(long)]
    overrule: bool,
}

impl Reinstate {
    pub fn run(self) -> Result<()> {
        let config = Config::load(&self.config)?;
        let data = &config.endpoint()?.data;
        become_owner_of(data).with_context(|| format!("cannot act as the owner of {}", data.display()))?;
        let (disk, node) = (scree_endpoint::lock_data(data)?, config.node);
        if self.overrule {
            scree_stream::overrule(disk.clone(), scree_endpoint::lock_used_anchor(&config, &disk)?)?;
        }
        let was_fenced = scree_stream::reinstate(disk)?;
        ensure!(was_fenced || self.overrule, "{} is not the folder of a fenced {node}", data.display());
        outln!("At its next start this {node} takes the stream back, and fences any other.")?;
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
