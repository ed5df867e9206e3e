//! `scree sender`, `scree receiver` and `scree relay`

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use scree::Config;
use scree_base::NodeId;
use scree_mesh::Relay;
use scree_net::{EventLoop, Identity, Network, Quic, Tcp};

#[derive(clap::Args)]
pub struct Node {
    /// The node's config.toml, as `scree init` wrote it
    #[arg(long)]
    config: PathBuf,
    /// Every node of a mesh must be given the same
    #[arg(long, value_enum, default_value = "tcp")]
    links: Links,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Links {
    Tcp,
    /// For links that lose packets
    Quic,
}

impl Node {
    pub fn run_endpoint(self, role: NodeId) -> Result<()> {
        let config = self.start(|node| node == role)?;
        let identity = config.identity()?;
        config.endpoint()?.check_exposure()?;
        // Before any port, so that a second process on the same folder is told just that.
        let disk = scree::lock_data(&config.endpoint()?.data)?;
        match self.quic(&config, &identity)? {
            Some(quic) => scree::run_endpoint(&config, identity, quic, disk, || {}),
            None => scree::run_endpoint(&config, identity.clone(), Tcp::new(config.listen()?, &identity)?, disk, || {}),
        }
    }

    pub fn run_relay(self) -> Result<()> {
        let config = self.start(NodeId::is_relay)?;
        let identity = config.identity()?;
        match self.quic(&config, &identity)? {
            Some(quic) => relay(&config, quic, identity),
            None => relay(&config, Tcp::new(config.listen()?, &identity)?, identity),
        }
    }

    fn quic(&self, config: &Config, identity: &Identity) -> Result<Option<Quic>> {
        let bind = || Quic::bind(config.listen, identity.clone());
        let quic = (self.links == Links::Quic).then(bind).transpose();
        quic.with_context(|| format!("cannot listen for neighbours on {}", config.listen))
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

fn relay(config: &Config, network: impl Network, identity: Identity) -> Result<()> {
    tracing::info!(node = %config.node, listen = %config.listen, "relaying");
    let relay = Relay::new(identity.charter.clone(), identity.key.clone(), rand::random());
    EventLoop::new(relay, network, identity).run(|_, _| {}).context("the mesh loop failed")
}
