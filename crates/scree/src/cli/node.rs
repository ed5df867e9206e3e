//! `scree sender`, `scree receiver` and `scree relay`

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use scree_base::NodeId;
use scree_endpoint::{Folders, lock_folders, lock_members_folders};
use scree_mesh::Relay;
use scree_net::{Dual, EventLoop, Identity, Network, Tcp, TransportKind, Udp};
use scree_node::Config;
use scree_node::courier::{Courier, Direct};
use scree_node::membership::serials;
use scree_node::process::Lookout;

#[derive(clap::Args)]
pub struct Node {
    /// The node's config.toml, as `scree init` wrote it
    #[arg(long)]
    config: PathBuf,
    /// What to call neighbours with
    #[arg(long, value_enum, default_value = "auto")]
    links: Links,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Links {
    /// QUIC, and TCP on links where UDP is blocked or throttled
    Auto,
    // It gains a node that needs no UDP port. It is off because a chain with 0.1% loss then saves a quarter of the full
    // rate or less. Choose it where UDP is unwanted. See journal/quic-first.md.
    /// TCP alone. Calls over QUIC are not answered
    Tcp,
    // It gains a full line the few seconds that each trial of TCP costs. It is off because a link then carries little or
    // nothing where UDP is throttled or blocked. Choose it where neither can happen. See journal/quic-first.md.
    /// QUIC alone. Calls over TCP are still answered
    Quic,
}

impl Node {
    pub fn run_endpoint(self, role: NodeId) -> Result<()> {
        let config = scree_endpoint::without_hung_folders(self.prepare(|node| node.end() == role)?)?;
        let identity = scree_node::catch_up::identity(&config)?;
        config.endpoint()?.check_exposure()?;
        if scree_endpoint::starts_as_member(&config, &identity) {
            let folders = Folders::lock(&config, lock_members_folders)?;
            let (network, courier) = self.network(&config, &identity)?;
            return scree_endpoint::run_member(&config, identity, network, courier, folders, || false, || {});
        }
        let folders = Folders::lock(&config, lock_folders)?;
        let (network, courier) = self.network(&config, &identity)?;
        scree_endpoint::run_endpoint(&config, identity, network, courier, folders, || {})
    }

    pub fn run_relay(self) -> Result<()> {
        let config = self.prepare(NodeId::is_relay)?;
        let identity = config.identity()?;
        serials::claim_for_relay(&config, &identity.charter)?;
        let (network, courier) = self.network(&config, &identity)?;
        serve_relay(&config, network, courier, identity)
    }

    fn network(&self, config: &Config, identity: &Identity) -> Result<(impl Network + use<>, Courier)> {
        let mut wire = Tcp::new(config.listen()?, identity)?;
        let mut courier = Courier::beside(&mut wire, config.listen, Direct)?;
        let datagrams = (self.links != Links::Tcp).then(|| Udp::beside(&wire)).transpose();
        let mut datagrams = datagrams.with_context(|| format!("cannot listen for UDP on {}", config.listen))?;
        let only = match self.links {
            Links::Auto => None,
            Links::Tcp => Some(TransportKind::Tcp),
            Links::Quic => Some(TransportKind::Quic),
        };
        datagrams.iter_mut().try_for_each(|udp| courier.share(udp, only))?;
        Ok((Dual { wire, datagrams, only }, courier))
    }

    fn prepare(&self, fits: impl Fn(NodeId) -> bool) -> Result<Config> {
        scree_node::process::prepare()?;
        let config = scree_node::running_config::load(&self.config)?;
        ensure!(
            fits(config.node),
            "{} is the config of {}, which this command does not run",
            self.config.display(),
            config.node
        );
        Ok(config)
    }
}

fn serve_relay(config: &Config, network: impl Network, courier: Courier, identity: Identity) -> Result<()> {
    let serial = identity.charter.edition.serial;
    tracing::info!(node = %config.node, serial, listen = %config.listen, "relaying");
    let mut relay = Relay::new(identity.charter.clone(), identity.key.clone(), rand::random());
    relay.slide_mut().forwarder.held_bytes_max = config.guarantee_bytes;
    let mesh = EventLoop::new(relay, network, identity.clone());
    let handle = mesh.handle();
    scree_node::reload::start(config, identity, courier, move |config, identity| {
        serials::claim_for_relay(config, &identity.charter)?;
        handle.reload(identity, Relay::reload);
        Ok(())
    })?;
    let mut lookout = Lookout::start();
    mesh.run(|_, _| lookout.check()).context("the mesh loop failed")
}
