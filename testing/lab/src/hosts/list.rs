//! Which host runs which nodes, and on which ports.

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use scree_base::{NodeId, Topology};
use scree_faults::Spread;

const FIRST_PORT_DEFAULT: u16 = 7000;
/// A host's ports, from its first: the injector's, an endpoint's API and admin address, then one for each node.
const API_OFFSET: u16 = 1;
const ADMIN_OFFSET: u16 = 2;
const NODES_OFFSET: u16 = 3;
/// Each has a host to itself, whose index is its own.
const ENDPOINTS: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];

pub struct HostList {
    hosts: Vec<SocketAddr>,
    spread: Spread,
}

impl HostList {
    pub fn read(path: &Path, relays: u32) -> Result<HostList> {
        let read = || HostList::parse(&std::fs::read_to_string(path)?, relays);
        read().with_context(|| format!("cannot use the host list {}", path.display()))
    }

    fn parse(text: &str, relays: u32) -> Result<HostList> {
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        let hosts = lines.map(resolve).collect::<Result<Vec<_>>>()?;
        ensure!(hosts.len() > ENDPOINTS.len(), "it must name a host for each endpoint, and at least one for relays");
        let spread = Spread { relays, machines: (hosts.len() - ENDPOINTS.len()) as u32 };
        let ports = u32::from(NODES_OFFSET) + relays.div_ceil(spread.machines);
        ensure!(hosts.iter().all(|host| u32::from(host.port()) + ports < 1 << 16), "a host needs {ports} ports");
        Ok(HostList { hosts, spread })
    }

    /// Where each takes the injector's call.
    pub fn hosts(&self) -> &[SocketAddr] {
        &self.hosts
    }

    pub fn host_of(&self, node: NodeId) -> usize {
        self.place(node).0
    }

    pub fn share(&self, host: usize) -> BTreeSet<NodeId> {
        match host.checked_sub(ENDPOINTS.len()) {
            Some(machine) => self.spread.share(machine as u32).map(NodeId::relay).collect(),
            None => BTreeSet::from([ENDPOINTS[host]]),
        }
    }

    /// The sender's, then the receiver's.
    pub fn apis(&self) -> [SocketAddr; 2] {
        ENDPOINTS.map(|end| self.address(end.index(), API_OFFSET))
    }

    pub fn admins(&self) -> [SocketAddr; 2] {
        ENDPOINTS.map(|end| self.address(end.index(), ADMIN_OFFSET))
    }

    /// Where each node listens for its neighbours.
    pub fn addresses(&self, topology: &Topology) -> Vec<SocketAddr> {
        let places = topology.nodes().map(|node| self.place(node));
        places.map(|(host, rank)| self.address(host, NODES_OFFSET + rank)).collect()
    }

    /// Its host, and its rank among that host's nodes.
    fn place(&self, node: NodeId) -> (usize, u16) {
        let Some(number) = node.index().checked_sub(ENDPOINTS.len()) else { return (node.index(), 0) };
        let machine = self.spread.machine_of(number as u32);
        (ENDPOINTS.len() + machine as usize, self.spread.slot_of(number as u32) as u16)
    }

    fn address(&self, host: usize, offset: u16) -> SocketAddr {
        SocketAddr::new(self.hosts[host].ip(), self.hosts[host].port() + offset)
    }
}

fn resolve(line: &str) -> Result<SocketAddr> {
    let found = line.to_socket_addrs().or_else(|_| (line, FIRST_PORT_DEFAULT).to_socket_addrs());
    found.ok().and_then(|mut addresses| addresses.next()).with_context(|| format!("cannot find the host {line}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_has_one_host_and_an_address_of_its_own() {
        let text = "# The endpoints\n127.0.0.1\n127.0.0.1:8000\n\n127.0.0.2\n127.0.0.3\n127.0.0.4\n";
        let (list, topology) = (HostList::parse(text, 10).unwrap(), Topology { relays: 10, links: vec![] });
        assert!(topology.nodes().all(|node| list.share(list.host_of(node)).contains(&node)));
        let all = [&list.addresses(&topology)[..], list.hosts(), &list.apis(), &list.admins()].concat();
        assert_eq!(all.iter().collect::<BTreeSet<_>>().len(), 12 + 5 + 4);
    }

    #[test]
    fn a_list_without_room_for_the_relays_is_refused() {
        assert!(HostList::parse("127.0.0.1\n127.0.0.2\n", 1).is_err());
        assert!(HostList::parse("127.0.0.1\n127.0.0.2\n127.0.0.3:65500\n", 100).is_err());
    }
}
