//! What the operator's root key signs: who holds which key, and who is linked to whom.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{NodeId, PublicKeys, Signable, Signed, Topology};

/// Binds a name to its keys. It never expires, so that what a key has signed can be checked for ever. Whether the key
/// is still in use is for the newest [`Charter`] to say.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub node: NodeId,
    pub keys: PublicKeys,
}

impl Signable for Certificate {
    const TAG: &'static str = "scree 1 certificate";
}

/// One node's share of the signed topology. A relay's covers its own links, an endpoint's the whole mesh.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    pub node: NodeId,
    pub edition: Edition,
    /// In order, with every member of a neighbouring end. No other link exists.
    pub neighbours: Vec<NodeId>,
    /// Where each of `neighbours` listens, and in a member's charter then [`Charter::peer_addresses`]. Empty in a mesh
    /// that has no addresses, such as a simulated one.
    pub addresses: Vec<SocketAddr>,
    /// In order of name: the node itself, all members of both ends, and every node that it may hear from.
    pub certificates: Vec<Signed<Certificate>>,
    /// The next keys of endpoints that are changing theirs. Until a later charter settles it, either key counts.
    pub successors: Vec<Signed<Certificate>>,
    pub topology: Option<Topology>,
}

/// What the charters of one issue have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Edition {
    /// Rises with each issue. A node never goes back to a lower one.
    pub serial: u64,
    /// When the operator should have issued another. Only warnings depend on it, since a node may have any clock.
    pub expires_unix_s: u64,
}

impl Signable for Charter {
    const TAG: &'static str = "scree 1 charter";
}

impl Charter {
    pub fn certificate(&self, node: NodeId) -> Option<&Signed<Certificate>> {
        let holder = |certificate: &Signed<Certificate>| certificate.unverified().node;
        // An endpoint's charter usually lists every node, and a search through so many is slow.
        let in_place = self.certificates.get(node.index()).filter(|certificate| holder(certificate) == node);
        in_place.or_else(|| {
            // As for the second member of a lone end, which each turn asks about.
            self.certificates.last().filter(|&last| holder(last) >= node)?;
            Some(&self.certificates[self.certificates.binary_search_by_key(&node, holder).ok()?])
        })
    }

    /// The charter's own signature vouches for the certificates in it.
    pub fn keys(&self, node: NodeId) -> Option<&PublicKeys> {
        self.certificate(node).map(|certificate| &certificate.unverified().keys)
    }

    /// The node's certificate, then its successor if it has one.
    pub fn accepted(&self, node: NodeId) -> impl Iterator<Item = &Signed<Certificate>> {
        let successor = self.successors.iter().find(|successor| successor.unverified().node == node);
        self.certificate(node).into_iter().chain(successor)
    }

    pub fn accepted_keys(&self, node: NodeId) -> impl Iterator<Item = &PublicKeys> {
        self.accepted(node).map(|certificate| &certificate.unverified().keys)
    }

    pub fn accepts(&self, node: NodeId, keys: &PublicKeys) -> bool {
        self.accepted_keys(node).any(|accepted| accepted == keys)
    }

    /// Whether a key that `earlier` accepted for this node counts no longer.
    pub fn revokes(&self, earlier: &Charter, node: NodeId) -> bool {
        !earlier.accepted_keys(node).all(|keys| self.accepts(node, keys))
    }

    /// Apart from the serial, and from the order in which the topology lists its links.
    pub fn says_same(&self, other: &Charter) -> bool {
        let rest =
            |it: &Charter| Charter { edition: Edition { serial: 0, ..it.edition }, topology: None, ..it.clone() };
        rest(self) == rest(other) && self.has_same_topology(other)
    }

    pub fn has_same_topology(&self, other: &Charter) -> bool {
        let neighbours = |it: &Charter| it.topology.as_ref().map(Topology::neighbours);
        self.topology == other.topology || neighbours(self) == neighbours(other)
    }

    pub fn is_neighbour(&self, node: NodeId) -> bool {
        self.neighbours.binary_search(&node).is_ok()
    }

    /// The neighbours as the topology has them, so an end comes once however many members it has.
    pub fn links(&self) -> &[NodeId] {
        &self.neighbours[..self.neighbours.partition_point(|node| node.seat() == 0)]
    }

    /// Those of the end that `node` belongs to, by seat. A relay or a lone end is its own only member.
    pub fn members(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        node.seats().take_while(|&member| self.certificate(member).is_some())
    }

    /// Whether `node` belongs to an end with several members.
    pub fn is_group(&self, node: NodeId) -> bool {
        self.members(node).nth(1).is_some()
    }

    /// What is [`Charter::accepted`] of all members of an end.
    pub fn accepted_of_end(&self, end: NodeId) -> impl Iterator<Item = &Signed<Certificate>> {
        self.members(end).flat_map(|member| self.accepted(member))
    }

    /// Where each member of this node's own group listens for the others, itself included.
    pub fn peer_addresses(&self) -> impl Iterator<Item = (NodeId, SocketAddr)> {
        self.members(self.node).zip(self.addresses.iter().skip(self.neighbours.len()).copied())
    }
}
