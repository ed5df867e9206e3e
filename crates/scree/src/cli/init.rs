//! `scree init`

use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use scree::Plan;
use scree_base::NodeId;
use scree_node::key_file;
use scree_node::membership::topology_file::TopologyFile;
use scree_node::membership::{Claim, Roster};
use tokio_rustls::rustls::pki_types::ServerName;

use super::values;

#[derive(clap::Args)]
pub struct Init {
    /// JSON such as {"relays": 1, "links": [["sender", "r0"], ["r0", "receiver"]]}. With "members": 3 or 5, each end is
    /// a group
    #[arg(long)]
    topology: PathBuf,
    /// Gets the root key, and a folder for each node
    #[arg(long, value_parser = values::new_folder())]
    dir: PathBuf,
    /// Holds NODE.pub for each node, from `scree keygen`. Without it, all keys are made here
    #[arg(long)]
    keys: Option<PathBuf>,
    /// The host of each member of the sender, then of the receiver, then those that share the relays. By default
    /// those that `scree plan` has put in the topology, or else 127.0.0.1
    #[arg(long, value_delimiter = ',', value_parser = values::host)]
    hosts: Vec<ServerName<'static>>,
    /// The sender's API gets this port, the receiver's the next, their admin addresses two more, and the links the
    /// rest. Each further member's ports are 10 higher
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    first_port: u16,
    /// How many messages may be accepted and not yet saved
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=i64::MAX as u64))]
    window: Option<u64>,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let file = TopologyFile::read(&self.topology)?;
        let hosts = match (self.hosts.is_empty(), file.hosts.is_empty()) {
            (true, true) => vec![IpAddr::from(Ipv4Addr::LOCALHOST).into()],
            (true, false) => hosts_in(&file)?,
            (false, true) => self.hosts,
            (false, false) => bail!("the topology names the hosts, so leave out --hosts"),
        };
        let plan = Plan::spread(file.topology(), file.members, &resolve(&hosts)?, self.first_port)?;
        let paths = file.strength()?;
        let mut plan = Plan { labels: file.labels, streams: file.streams, ..plan };
        plan.stream.window_messages = self.window.unwrap_or(plan.stream.window_messages);
        let roster = match &self.keys {
            Some(keys) => {
                let read = |node| key_file::read_node_key(&keys.join(format!("{node}.pub")));
                scree::enrol(&self.dir, &plan, plan.nodes().map(read).collect::<Result<_>>()?)?
            }
            None => scree::init(&self.dir, &plan)?,
        };
        show(&roster)?;
        outln!("{paths}")?;
        outln!("Created a mesh of {} relays. Each node needs only its own folder:", plan.topology.relays)?;
        // The endpoints, and one relay as an example.
        for node in plan.nodes().filter(|node| node.end() <= NodeId::relay(0)).sorted_by_key(|node| node.end()) {
            let command = if node.is_relay() { "relay".to_owned() } else { node.end().to_string() };
            let config = scree_node::config_path(&self.dir, node);
            outln!("  scree {command} --config {}", shlex::try_quote(&config.to_string_lossy())?)?;
        }
        if self.keys.is_some() {
            outln!("Put each node's secret into its folder as node.key, on its own machine.")?;
        }
        outln!("No node needs root.key. Keep it off their machines, and with roster.json.")?;
        Ok(())
    }
}

fn show(roster: &Roster) -> Result<()> {
    let neighbours = roster.topology.neighbours();
    for (node, member) in &roster.members {
        let peers = &neighbours[node.end().index()];
        let peers = if peers.is_empty() { "nothing".to_owned() } else { peers.iter().join(" ") };
        let claim =
            format!("{node} is at {}, has key {} and is linked to {peers}", member.address, member.key.0.signing);
        outln!("signed: {}", roster.labels.annotate(&claim))?;
        member.peer_address.into_iter().try_for_each(|at| outln!("signed: {}", Claim::PeerAddress(*node, at)))?;
    }
    Ok(())
}

/// In the order of `--hosts`.
fn hosts_in(file: &TopologyFile) -> Result<Vec<ServerName<'static>>> {
    let members = [NodeId::SENDER, NodeId::RECEIVER].into_iter().flat_map(|end| end.seats().take(file.members.into()));
    let host = |node| {
        let host = file.hosts.get(&node).context("there is none").and_then(|host| values::host(host));
        host.with_context(|| format!("the host of {node} in the topology"))
    };
    let hosts: Vec<_> = members.chain((0..file.relays).map(NodeId::relay)).map(host).try_collect()?;
    ensure!(hosts.len() == file.hosts.len(), "the topology has a host for a node that the mesh does not have");
    Ok(hosts)
}

/// Charters have addresses, so a name is looked up only now.
fn resolve(hosts: &[ServerName]) -> Result<Vec<IpAddr>> {
    let look_up = |name: &str| (name, 0).to_socket_addrs()?.next().context("it has no address");
    let ip =
        |name: &str| look_up(name).map(|found| found.ip()).with_context(|| format!("cannot look up the host {name}"));
    let ips: Vec<IpAddr> = hosts.iter().map(|host| ip(&host.to_str())).try_collect()?;
    // Debian gives a machine's own name a loopback address.
    let find = |is_loopback| hosts.iter().zip(&ips).find(|(_, ip)| ip.to_canonical().is_loopback() == is_loopback);
    if let Some(((host, ip), (_, remote))) = find(true).zip(find(false)) {
        bail!("the host {} has the loopback address {ip}: give the one by which {remote} reaches it", host.to_str());
    }
    Ok(ips)
}
