//! `scree sender`, `scree receiver` and `scree relay`

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use scree::Config;
use scree_base::NodeId;
use scree_mesh::Relay;
use scree_net::{EventLoop, Tcp};

#[derive(clap::Args)]
pub struct Node {
    /// The node's config.toml, as `scree init` wrote it
    #[arg(long)]
    config: PathBuf,
}

impl Node {
    pub fn run_endpoint(self, role: NodeId) -> Result<()> {
        let config = self.start(|node| node == role)?;
        let identity = config.identity()?;
        // Before any port, so that a second process on the same folder is told just that.
        let disk = scree::lock_data(&config.endpoint()?.data)?;
        let wire = Tcp::new(config.listen()?, &identity)?;
        scree::run_endpoint(&config, identity, wire, disk, || {})
    }

    pub fn run_relay(self) -> Result<()> {
        let config = self.start(NodeId::is_relay)?;
        let identity = config.identity()?;
        let wire = Tcp::new(config.listen()?, &identity)?;
        tracing::info!("{} is relaying on {}", config.node, config.listen);
        let relay = Relay::new(identity.charter.clone(), identity.key.clone(), rand::random());
        EventLoop::new(relay, wire, identity).run(|_, _| {}).context("the mesh loop failed")
    }

    fn start(&self, fits: impl Fn(NodeId) -> bool) -> Result<Config> {
        scree::process::prepare()?;
        let config = Config::load(&self.config)?;
        ensure!(
            fits(config.node),
            "{} is the config of {}, which this command does not run",
            self.config.display(),
            config.node
        );
        Ok(config)
    }
}
