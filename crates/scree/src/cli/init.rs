//! `scree init`

use std::fs;
use std::net::{IpAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use scree::Plan;
use scree_base::{NodeId, Topology};
use scree_node::key_file;

#[derive(clap::Args)]
pub struct Init {
    /// JSON such as {"relays": 1, "links": [["sender", "r0"], ["r0", "receiver"]]}
    #[arg(long)]
    topology: PathBuf,
    /// Gets the root key, and a folder for each node
    #[arg(long)]
    dir: PathBuf,
    /// Holds NODE.pub for each node, from `scree keygen`. Without it, all keys are made here
    #[arg(long)]
    keys: Option<PathBuf>,
    /// The sender's host, the receiver's, then those that share the relays
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1", value_parser = resolve)]
    hosts: Vec<IpAddr>,
    /// The sender's API gets this port, the receiver's the next, their admin addresses two more, and the links the rest
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    first_port: u16,
    /// How many messages may be accepted and not yet saved
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    window: Option<u64>,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let mut plan = Plan::spread(read_topology(&self.topology)?, &self.hosts, self.first_port)?;
        plan.stream.window_messages = self.window.unwrap_or(plan.stream.window_messages);
        match &self.keys {
            Some(keys) => {
                let read = |node| key_file::read_node_key(&keys.join(format!("{node}.pub")));
                scree::enrol(&self.dir, &plan, plan.topology.nodes().map(read).collect::<Result<_>>()?)?;
            }
            None => scree::init(&self.dir, &plan)?,
        }
        outln!("Created a mesh of {} relays. Each node needs only its own folder:", plan.topology.relays)?;
        // The endpoints, and one relay as an example.
        for node in plan.topology.nodes().take_while(|&node| node <= NodeId::relay(0)) {
            let command = if node.is_relay() { "relay".to_owned() } else { node.to_string() };
            outln!("  scree {command} --config {}", scree_node::config_path(&self.dir, node).display())?;
        }
        if self.keys.is_some() {
            outln!("Put each node's secret into its folder as node.key, on its own machine.")?;
        }
        outln!("No node needs root.key. Keep it off their machines, and with roster.json.")?;
        Ok(())
    }
}

pub fn read_topology(path: &Path) -> Result<Topology> {
    let json = fs::read(path).with_context(|| format!("cannot read the topology {}", path.display()))?;
    serde_json::from_slice(&json).with_context(|| format!("the topology {} is broken", path.display()))
}

fn resolve(host: &str) -> Result<IpAddr> {
    Ok((host, 0).to_socket_addrs()?.next().context("the name has no address")?.ip())
}
