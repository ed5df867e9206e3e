//! `scree reinstate`

use std::path::PathBuf;

use anyhow::{Result, ensure};
use scree::Config;

#[derive(clap::Args)]
pub struct Reinstate {
    /// The config.toml of the fenced sender, which must not be running
    #[arg(long)]
    config: PathBuf,
}

impl Reinstate {
    pub fn run(self) -> Result<()> {
        let config = Config::load(&self.config)?;
        let data = &config.endpoint()?.data;
        let was_fenced = scree_stream::reinstate(scree::lock_data(data)?)?;
        ensure!(was_fenced, "{} is not the folder of a fenced sender", data.display());
        outln!("At its next start this sender takes the stream back, and fences any other.")?;
        Ok(())
    }
}
