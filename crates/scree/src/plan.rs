//! What a new mesh is to look like, and which address each node gets.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use scree_base::Topology;

/// The ports from the first on: the two APIs, the two admin addresses, then the links.
const SERVICE_PORTS: usize = 4;

/// All that the operator decides.
#[derive(Clone)]
pub struct Plan {
    pub topology: Topology,
    /// Where each node listens for its neighbours, by [`scree_base::NodeId::index`].
    pub addresses: Vec<SocketAddr>,
    /// The sender's, then the receiver's.
    pub apis: [SocketAddr; 2],
    pub admins: [SocketAddr; 2],
    pub stream: scree_stream::Settings,
    pub mesh: scree_mesh::Settings,
}

impl Plan {
    /// Puts the sender on the first host and the receiver on the second, and deals the relays out to the others, or to
    /// all if there are no others. The services listen on loopback, until they are given TLS.
    pub fn spread(topology: Topology, hosts: &[IpAddr], first_port: u16) -> Result<Plan> {
        ensure!(!hosts.is_empty(), "a mesh needs at least one host");
        let at = |host: IpAddr, offset: usize| {
            let port = u16::try_from(usize::from(first_port) + offset);
            Ok(SocketAddr::new(host, port.context("the nodes need ports beyond 65535: start lower, or add hosts")?))
        };
        let endpoints = (0..2).map(|index| at(hosts[index % hosts.len()], SERVICE_PORTS + index));
        let relay_hosts = if hosts.len() > 2 { &hosts[2..] } else { hosts };
        // A host may be named more than once.
        let mut last_offsets = BTreeMap::new();
        let relays = relay_hosts.iter().cycle().take(topology.relays as usize).map(|&host| {
            at(host, *last_offsets.entry(host).and_modify(|offset| *offset += 1).or_insert(SERVICE_PORTS + 2))
        });
        let local = |offset| at(Ipv4Addr::LOCALHOST.into(), offset);
        Ok(Plan {
            addresses: endpoints.chain(relays).collect::<Result<_>>()?,
            apis: [local(0)?, local(1)?],
            admins: [local(2)?, local(3)?],
            topology,
            stream: Default::default(),
            mesh: Default::default(),
        })
    }
}
