//! Which host runs which nodes, and on which ports.

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use scree_base::NodeId;
use scree_faults::{ENDS, Members, Spread};

use crate::launcher::Service;

const FIRST_PORT_DEFAULT: u16 = 7000;
/// A host's ports, from its first: the injector's, an endpoint's API and admin address, then one for each node.
const API_OFFSET: u16 = 1;
const ADMIN_OFFSET: u16 = 2;
const NODES_OFFSET: u16 = 3;
/// A member is the only node on its host, so the next port is free.
const PEERS_OFFSET: u16 = NODES_OFFSET + 1;

/// The members of the sender have a host each, then those of the receiver. The relays share the rest.
pub struct HostList {
    hosts: Vec<SocketAddr>,
    members: Members,
    spread: Spread,
}

impl HostList {
    pub fn read(path: &Path, relays: u32, members: Members) -> Result<HostList> {
        let read = || HostList::parse(&std::fs::read_to_string(path)?, relays, members);
        read().with_context(|| format!("cannot use the host list {}", path.display()))
    }

    fn parse(text: &str, relays: u32, members: Members) -> Result<HostList> {
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        let hosts = lines.map(resolve).collect::<Result<Vec<_>>>()?;
        let of_ends = members.of_both_ends().count();
        ensure!(hosts.len() > of_ends, "it must name {of_ends} hosts for the endpoints, and at least one for relays");
        let spread = Spread { relays, machines: (hosts.len() - of_ends) as u32 };
        let ports = u32::from(PEERS_OFFSET) + relays.div_ceil(spread.machines);
        ensure!(hosts.iter().all(|host| u32::from(host.port()) + ports < 1 << 16), "a host needs {ports} ports");
        Ok(HostList { hosts, members, spread })
    }

    /// Where each takes the injector's call.
    pub fn hosts(&self) -> &[SocketAddr] {
        &self.hosts
    }

    pub fn host_of(&self, node: NodeId) -> usize {
        self.place(node).0
    }

    pub fn share(&self, host: usize) -> BTreeSet<NodeId> {
        match host.checked_sub(self.hosts_of_ends()) {
            Some(machine) => self.spread.share(machine as u32).map(NodeId::relay).collect(),
            None => self.members.of_both_ends().skip(host).take(1).collect(),
        }
    }

    pub fn members(&self) -> Members {
        self.members
    }

    /// Whether it runs a member of a group. Such a host may be lost, and come back.
    pub fn is_in_group(&self, host: usize) -> bool {
        !self.members.is_lone() && host < self.hosts_of_ends()
    }

    pub(crate) fn address(&self, node: NodeId, service: Service) -> SocketAddr {
        let (host, rank) = self.place(node);
        let offset = match service {
            Service::Links => NODES_OFFSET + rank,
            Service::Api => API_OFFSET,
            Service::Admin => ADMIN_OFFSET,
            Service::Peers => PEERS_OFFSET,
        };
        SocketAddr::new(self.hosts[host].ip(), self.hosts[host].port() + offset)
    }

    /// Its host, and its rank among that host's nodes.
    fn place(&self, node: NodeId) -> (usize, u16) {
        let Some(number) = node.end().index().checked_sub(ENDS.len()) else {
            return (node.end().index() * self.members.count() + usize::from(node.seat()), 0);
        };
        let machine = self.spread.machine_of(number as u32);
        (self.hosts_of_ends() + machine as usize, self.spread.slot_of(number as u32) as u16)
    }

    fn hosts_of_ends(&self) -> usize {
        ENDS.len() * self.members.count()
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
        let further = String::from_iter((1..=8).map(|host| format!("127.0.1.{host}\n")));
        for (members, text, addresses) in
            [(Members::LONE, text, 12 + 5 + 6), (Members::FIVE, &(further + text), 20 + 13 + 30)]
        {
            let list = HostList::parse(text, 10, members).unwrap();
            let mut all = BTreeSet::from_iter(list.hosts().iter().copied());
            for node in members.and_relays(&scree_base::Topology { relays: 10, links: vec![] }) {
                assert!(list.share(list.host_of(node)).contains(&node));
                let services = [Service::Links, Service::Api, Service::Admin, Service::Peers].into_iter();
                all.extend(services.take(if node.is_relay() { 1 } else { 4 }).map(|it| list.address(node, it)));
            }
            assert_eq!(all.len(), addresses);
        }
    }

    #[test]
    fn a_list_without_room_for_the_relays_is_refused() {
        assert!(HostList::parse("127.0.0.1\n127.0.0.2\n", 1, Members::LONE).is_err());
        assert!(HostList::parse("127.0.0.1\n127.0.0.2\n127.0.0.3:65500\n", 100, Members::LONE).is_err());
    }
}
