//! `scree reinstate`

use std::path::PathBuf;

use anyhow::{Result, ensure};
use scree::Config;

#[derive(clap::Args)]
pub struct Reinstate {
    /// The config.toml of the endpoint, which must not be running
    #[arg(long)]
    config: PathBuf,
    /// Go on even if both data folders have missed a part of the stream. What was saved in that part is given up, and
    /// its positions go to other messages
    #[arg(long)]
    overrule: bool,
}

impl Reinstate {
    pub fn run(self) -> Result<()> {
        let config = Config::load(&self.config)?;
        let data = &config.endpoint()?.data;
        let (disk, node) = (scree::lock_data(data)?, config.node);
        if self.overrule {
            scree_stream::overrule(disk.clone(), scree::lock_anchor(&config, &disk)?)?;
        }
        let was_fenced = scree_stream::reinstate(disk)?;
        ensure!(was_fenced || self.overrule, "{} is not the folder of a fenced {node}", data.display());
        outln!("At its next start this {node} takes the stream back, and fences any other.")?;
        Ok(())
    }
}
