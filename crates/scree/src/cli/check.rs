//! `scree check`, which changes nothing, and may run beside the node.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use scree_base::{Charter, Labels, Topology};
use scree_endpoint::access::Policy;
use scree_node::expiry::Expiry;
use scree_node::membership::topology_file::TopologyFile;
use scree_node::membership::{serials, strength};
use scree_node::{Config, EndpointConfig, config, labels, process};

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Check {
    /// A node's config, with the files, folders and addresses that it names. Run this as the node's user
    #[arg(long)]
    config: Option<PathBuf>,
    /// A topology by itself, as for `scree init`
    #[arg(long)]
    topology: Option<PathBuf>,
}

impl Check {
    pub fn run(self) -> Result<()> {
        match (self.config, self.topology) {
            (Some(config), _) => check_node(&config),
            (None, topology) => {
                let file = TopologyFile::read(&topology.context("there is nothing to check")?)?;
                show_members(file.members.into())?;
                check_topology(&file.topology(), &file.labels)
            }
        }
    }
}

/// Takes the steps of a start, up to the recovery of the log. An expiry is no failure, since the node would run.
fn check_node(path: &Path) -> Result<()> {
    process::log_to_stderr();
    let config = Config::load(path)?;
    let identity = config.identity()?;
    let charter = &identity.charter;
    let mut expiries = vec![Expiry::of_charter(charter)];
    if let Some(endpoint) = &config.endpoint {
        endpoint.check_exposure()?;
        endpoint.kafka.iter().try_for_each(|kafka| kafka.check_members(charter.members(config.node).count()))?;
        scree_endpoint::check_data(&config, charter)?;
        expiries.extend(Policy::of(endpoint)?.into_iter().flat_map(|policy| policy.expiries));
    } else {
        serials::check_relay(&config, charter)?;
    }
    outln!("node: {}\nkey: {}\nserial: {}", config.node, identity.key.public().signing, charter.edition.serial)?;
    outln!("neighbours: {}", charter.neighbours.len())?;
    show_members(charter.members(config.node).count())?;
    for successor in charter.successors.iter().map(|successor| successor.unverified()) {
        outln!("note: the {} is changing to key {}", successor.node, successor.keys.signing)?;
    }
    for expiry in expiries {
        outln!("{}: {expiry}", if expiry.is_near() { "warning" } else { "note" })?;
    }
    check_addresses(&config, charter)?;
    charter.topology.as_ref().map_or(Ok(()), |topology| check_topology(topology, &labels::load(&config, charter)))
}

fn check_addresses(config: &Config, charter: &Charter) -> Result<()> {
    // A relay locks nothing, so its own port looks like another program's.
    let may_be_running = || config.endpoint.as_ref().is_none_or(is_running);
    let is_free = |address: SocketAddr, callers| match config::bind(address, callers) {
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::AddrInUse) && may_be_running() => {
            outln!("note: {address} is in use, which stops a start unless this node is what uses it").map(|()| false)
        }
        bound => bound.map(|_| true),
    };
    if is_free(config.listen, "neighbours")? {
        UdpSocket::bind(config.listen).with_context(|| format!("cannot listen for UDP on {}", config.listen))?;
    }
    if let Some(endpoint) = &config.endpoint {
        is_free(endpoint.api, "clients")?;
        is_free(endpoint.admin, "operators")?;
    }
    config.group_address(charter).map(|address| is_free(address, "the other members")).transpose()?;
    Ok(())
}

/// An endpoint takes its lock before any port. So once a port is in use, asking turns away no start.
fn is_running(endpoint: &EndpointConfig) -> bool {
    File::open(&endpoint.data).is_ok_and(|folder| matches!(folder.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

fn show_members(members: usize) -> Result<()> {
    if members > 1 { outln!("members: {members}, of which {} may fail", members / 2) } else { Ok(()) }
}

fn check_topology(topology: &Topology, labels: &Labels) -> Result<()> {
    outln!("relays: {}\n{}", topology.relays, strength(topology, labels)?)
}
