//! The root key at work.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use crate::{
    BadTopology, Certificate, Change, Charter, Edition, Enrolment, NodeId, PublicKeys, SEATS_MAX, SecretKey, Signed,
    Topology,
};

/// Issues the charters of one mesh.
pub struct Authority {
    root: SecretKey,
    topology: Topology,
    neighbours: Vec<Vec<NodeId>>,
    certificates: Vec<Signed<Certificate>>,
    edition: Edition,
    addresses: BTreeMap<NodeId, SocketAddr>,
    /// By end, and then by seat.
    peer_addresses: BTreeMap<NodeId, Vec<SocketAddr>>,
    successors: Vec<Signed<Certificate>>,
}

/// A further member of an end.
#[derive(Clone, Copy, Debug)]
pub struct Seat {
    pub keys: PublicKeys,
    /// Where its neighbours reach it, in a mesh that has addresses.
    pub address: Option<SocketAddr>,
}

impl Authority {
    /// For a first edition that never expires.
    pub fn new(
        root: SecretKey,
        topology: Topology,
        keys_of: impl FnMut(NodeId) -> PublicKeys,
    ) -> Result<Authority, BadTopology> {
        let nodes = topology.nodes();
        Authority::partial(root, topology, nodes, keys_of)
    }

    /// Certifies only the nodes `known`, which come in order. It can issue the charters that name no others.
    pub fn partial(
        root: SecretKey,
        topology: Topology,
        known: impl Iterator<Item = NodeId>,
        mut keys_of: impl FnMut(NodeId) -> PublicKeys,
    ) -> Result<Authority, BadTopology> {
        topology.check()?;
        let certificates = known.map(|node| root.sign(Certificate { node, keys: keys_of(node) })).collect();
        let (neighbours, edition) = (topology.neighbours(), Edition { serial: 1, expires_unix_s: u64::MAX });
        Ok(Authority {
            root,
            neighbours,
            topology,
            certificates,
            edition,
            addresses: BTreeMap::new(),
            peer_addresses: BTreeMap::new(),
            successors: Vec::new(),
        })
    }

    pub fn with_edition(self, edition: Edition) -> Authority {
        Authority { edition, ..self }
    }

    /// One for each node, by [`NodeId::index`].
    pub fn with_addresses(mut self, addresses: Vec<SocketAddr>) -> Authority {
        assert_eq!(addresses.len(), self.topology.node_count());
        self.addresses.extend(self.topology.nodes().zip(addresses));
        self
    }

    /// Makes a group of a lone end, which keeps seat 0. `peer_addresses` are for all seats, or empty.
    pub fn with_group(
        mut self,
        end: NodeId,
        further: &[Seat],
        peer_addresses: Vec<SocketAddr>,
    ) -> Result<Authority, BadTopology> {
        assert!(!end.is_relay() && self.members(end).eq([end]), "{end} is no lone end");
        let seats = 1 + further.len();
        if seats.is_multiple_of(2) || seats > SEATS_MAX.into() {
            return Err(BadTopology::Seats(end, seats));
        }
        assert!([0, seats].contains(&peer_addresses.len()));
        for (node, &Seat { keys, address }) in end.seats().skip(1).zip(further) {
            self.certificates.push(self.root.sign(Certificate { node, keys }));
            self.addresses.extend(address.map(|address| (node, address)));
        }
        self.certificates.sort_by_key(|certificate| certificate.unverified().node);
        self.peer_addresses.insert(end, peer_addresses);
        Ok(self)
    }

    pub fn with_successor(mut self, endpoint: NodeId, keys: PublicKeys) -> Authority {
        assert!(!endpoint.is_relay(), "a relay's key is replaced at once");
        self.successors.push(self.root.sign(Certificate { node: endpoint, keys }));
        self
    }

    pub fn charter(&self, node: NodeId) -> Signed<Charter> {
        let links = &self.neighbours[node.end().index()];
        let neighbours = self.add_members(links.clone());
        let (certificates, topology) = if node.is_relay() {
            let known = self.add_members([&links[..], &[NodeId::SENDER, NodeId::RECEIVER, node]].concat());
            let certificate = |node| self.certificate(node).expect("a charter names only nodes that are known");
            (known.into_iter().map(certificate).cloned().collect(), None)
        } else {
            (self.certificates.clone(), Some(self.topology.clone()))
        };
        let mut addresses: Vec<_> = neighbours.iter().filter_map(|other| self.addresses.get(other).copied()).collect();
        assert!(self.addresses.is_empty() || addresses.len() == neighbours.len(), "all have addresses, or none");
        addresses.extend(self.peer_addresses.get(&node.end()).into_iter().flatten());
        let (edition, successors) = (self.edition, self.successors.clone());
        self.root.sign(Charter { node, edition, neighbours, addresses, certificates, successors, topology })
    }

    /// The change that states the whole mesh, which must have addresses.
    pub fn statement(&self) -> Change {
        let enrol = |certificate: &Signed<Certificate>| {
            let node = certificate.unverified().node;
            let peer_address = self.peer_addresses.get(&node.end()).and_then(|all| all.get(usize::from(node.seat())));
            let (address, peer_address) = (self.addresses[&node], peer_address.copied());
            (node, Enrolment { certificate: certificate.clone(), address, peer_address })
        };
        Change {
            edition: self.edition,
            relays: self.topology.relays,
            members: self.certificates.iter().map(enrol).collect(),
            links: self.topology.nodes().zip(self.neighbours.iter().cloned()).collect(),
            successors: self.successors.clone(),
            groups: BTreeMap::new(),
            labels: Default::default(),
            lineage: Default::default(),
        }
    }

    /// Adds the further members of the ends among `nodes`, and puts all in order.
    fn add_members(&self, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        let further: Vec<_> = nodes.iter().flat_map(|&node| self.members(node).skip(1)).collect();
        nodes.extend(further);
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    fn members(&self, end: NodeId) -> impl Iterator<Item = NodeId> {
        end.seats().take_while(|&member| member.seat() == 0 || self.certificate(member).is_some())
    }

    fn certificate(&self, node: NodeId) -> Option<&Signed<Certificate>> {
        let found = self.certificates.binary_search_by_key(&node, |certificate| certificate.unverified().node);
        Some(&self.certificates[found.ok()?])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SENDER: NodeId = NodeId::SENDER;

    fn address(port: u16) -> SocketAddr {
        ([192, 0, 2, 1], port).into()
    }

    fn keys(number: usize) -> PublicKeys {
        SecretKey::from_seed([number as u8; 32]).public()
    }

    /// The sender, `r0`, `r1` and the receiver in a row.
    fn lone_ends() -> Authority {
        let row = [SENDER, NodeId::relay(0), NodeId::relay(1), NodeId::RECEIVER];
        let topology = Topology { relays: 2, links: row.windows(2).map(|link| (link[0], link[1])).collect() };
        let authority = Authority::new(SecretKey::from_seed([99; 32]), topology, |node| keys(node.index()));
        authority.unwrap().with_addresses((0..4).map(address).collect())
    }

    fn seats(count: u16) -> Vec<Seat> {
        (11..11 + count).map(|port| Seat { keys: keys(port.into()), address: Some(address(port)) }).collect()
    }

    fn charter(name: &str) -> Charter {
        let authority = lone_ends().with_group(SENDER, &seats(2), (20..23).map(address).collect()).unwrap();
        authority.charter(name.parse().unwrap()).unverified().clone()
    }

    #[test]
    fn every_relay_has_the_members_keys_and_their_neighbours_have_their_addresses() {
        let (near, far) = (charter("r0"), charter("r1"));
        assert_eq!(
            format!("{:?} {:?}", near.neighbours, near.links()),
            "[sender, r1, sender.1, sender.2] [sender, r1]"
        );
        assert_eq!(near.addresses, [0, 3, 11, 12].map(address));
        assert_eq!(far.addresses, [1, 2].map(address));
        assert!(far.accepted_of_end(SENDER).map(|it| it.unverified().keys).eq([0, 11, 12].map(keys)));
        assert!(far.is_group(SENDER) && !far.is_group(NodeId::RECEIVER) && !far.is_group(far.node));
    }

    #[test]
    fn a_member_has_its_ends_links_and_its_peers_addresses() {
        let member = charter("sender.2");
        assert_eq!(member.neighbours, [NodeId::relay(0)]);
        assert!(member.peer_addresses().map(|(peer, at)| (peer.seat(), at.port())).eq([(0, 20), (1, 21), (2, 22)]));
        assert_eq!(charter("receiver").peer_addresses().count(), 0);
    }

    #[test]
    fn an_end_has_one_three_or_five_members_and_no_link_names_one() {
        let is_allowed = |&further: &u16| lone_ends().with_group(SENDER, &seats(further), Vec::new()).is_ok();
        assert!((0..8).filter(is_allowed).eq([0, 2, 4]));
        let member = SENDER.member(1).unwrap();
        let topology = Topology { relays: NodeId::RELAYS_MAX, links: vec![(member, NodeId::RECEIVER)] };
        assert_eq!(topology.check(), Err(BadTopology::NoSuchNode(member)));
        assert_eq!(Topology { relays: NodeId::RELAYS_MAX + 1, ..topology }.check(), Err(BadTopology::TooLarge));
    }
}
