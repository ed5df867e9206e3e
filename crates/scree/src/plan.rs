//! What a new mesh is to look like, and which address each node gets.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use scree_base::{Labels, NodeId, Topology};

const ENDS: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];
// The sender's ports, counted from the first. The receiver's are each one higher.
const API_PORT: usize = 0;
const ADMIN_PORT: usize = 2;
const LINK_PORT: usize = 4;
const PEER_PORT: usize = 6;
/// From one member's ports to the next one's, so that the last digit says what a port is for.
const MEMBER_PORTS: usize = 10;

/// All that the operator decides.
#[derive(Clone)]
pub struct Plan {
    pub topology: Topology,
    pub labels: Labels,
    /// Where each relay and each member of an end listens for its neighbours.
    pub addresses: BTreeMap<NodeId, SocketAddr>,
    /// Of each member of an end.
    pub apis: BTreeMap<NodeId, SocketAddr>,
    pub admins: BTreeMap<NodeId, SocketAddr>,
    /// Where each member of a group listens for the others. A lone end has none.
    pub peer_addresses: BTreeMap<NodeId, SocketAddr>,
    pub stream: scree_stream::Settings,
    /// Beside `main`. Each has the settings of `stream`.
    pub streams: BTreeMap<String, scree_node::PlannedStream>,
    pub mesh: scree_mesh::Settings,
}

impl Plan {
    /// For lone ends. All three lists go by [`NodeId::index`].
    pub fn new(topology: Topology, addresses: Vec<SocketAddr>, apis: [SocketAddr; 2], admins: [SocketAddr; 2]) -> Plan {
        let [apis, admins] = [apis, admins].map(|addresses| ENDS.into_iter().zip(addresses).collect());
        Plan { addresses: topology.nodes().zip(addresses).collect(), apis, admins, ..Plan::without_addresses(topology) }
    }

    /// Puts the sender's members on the first hosts and the receiver's on the next, and deals the relays out to the
    /// others, or to all if there are no others. The services listen on loopback, until they are given TLS.
    pub fn spread(topology: Topology, members: u8, hosts: &[IpAddr], first_port: u16) -> Result<Plan> {
        let members = usize::from(members);
        ensure!(!hosts.is_empty(), "a mesh needs at least one host");
        ensure!(
            hosts.len() == 1 || hosts.len() >= 2 * members,
            "name a host for each of the sender's {members} members, and then for each of the receiver's"
        );
        let at = |host: IpAddr, offset: usize| {
            let port = u16::try_from(usize::from(first_port) + offset);
            let port = port.context("the nodes need ports beyond 65535: start lower, or add hosts");
            port.map(|port| SocketAddr::new(host, port))
        };
        let mut plan = Plan::without_addresses(topology);
        for (node, &host) in ENDS.into_iter().flat_map(|end| end.seats().take(members)).zip(hosts.iter().cycle()) {
            let first = MEMBER_PORTS * usize::from(node.seat()) + node.end().index();
            plan.apis.insert(node, at(Ipv4Addr::LOCALHOST.into(), first + API_PORT)?);
            plan.admins.insert(node, at(Ipv4Addr::LOCALHOST.into(), first + ADMIN_PORT)?);
            plan.addresses.insert(node, at(host, first + LINK_PORT)?);
            if members > 1 {
                plan.peer_addresses.insert(node, at(host, first + PEER_PORT)?);
            }
        }
        let relay_hosts = if hosts.len() > 2 * members { &hosts[2 * members..] } else { hosts };
        let first_of_relays = if members > 1 { MEMBER_PORTS * members } else { PEER_PORT };
        // A host may be named more than once.
        let mut last_offsets = BTreeMap::new();
        for (relay, &host) in (0..plan.topology.relays).map(NodeId::relay).zip(relay_hosts.iter().cycle()) {
            let offset = last_offsets.entry(host).and_modify(|offset| *offset += 1).or_insert(first_of_relays);
            plan.addresses.insert(relay, at(host, *offset)?);
        }
        Ok(plan)
    }

    /// The relays, and every member of both ends.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.addresses.keys().copied()
    }

    fn without_addresses(topology: Topology) -> Plan {
        let (labels, addresses, apis, admins, peer_addresses, stream, streams, mesh) = Default::default();
        Plan { topology, labels, addresses, apis, admins, peer_addresses, stream, streams, mesh }
    }
}
