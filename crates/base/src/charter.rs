//! What the operator's root key signs: who holds which key, and who is linked to whom.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BadTopology, NodeId, PublicKeys, SecretKey, Signable, Signed, Topology};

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
    /// In order. No other link exists.
    pub neighbours: Vec<NodeId>,
    /// Where each of `neighbours` listens. Empty in a mesh that has no addresses, such as a simulated one.
    pub addresses: Vec<SocketAddr>,
    /// In order of name: the node itself, both endpoints, and every node that it may hear from.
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
        in_place.or_else(|| Some(&self.certificates[self.certificates.binary_search_by_key(&node, holder).ok()?]))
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

    pub fn is_neighbour(&self, node: NodeId) -> bool {
        self.neighbours.binary_search(&node).is_ok()
    }
}

/// Issues the charters of one mesh.
pub struct Authority {
    root: SecretKey,
    topology: Topology,
    neighbours: Vec<Vec<NodeId>>,
    certificates: Vec<Signed<Certificate>>,
    edition: Edition,
    addresses: Vec<SocketAddr>,
    successors: Vec<Signed<Certificate>>,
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
            addresses: Vec::new(),
            successors: Vec::new(),
        })
    }

    pub fn with_edition(self, edition: Edition) -> Authority {
        Authority { edition, ..self }
    }

    /// One for each node, by [`NodeId::index`].
    pub fn with_addresses(self, addresses: Vec<SocketAddr>) -> Authority {
        assert_eq!(addresses.len(), self.topology.node_count());
        Authority { addresses, ..self }
    }

    pub fn with_successor(mut self, endpoint: NodeId, keys: PublicKeys) -> Authority {
        assert!(!endpoint.is_relay(), "a relay's key is replaced at once");
        self.successors.push(self.root.sign(Certificate { node: endpoint, keys }));
        self
    }

    pub fn charter(&self, node: NodeId) -> Signed<Charter> {
        let neighbours = self.neighbours[node.index()].clone();
        let (certificates, topology) = if node.is_relay() {
            let mut known = [&neighbours[..], &[NodeId::SENDER, NodeId::RECEIVER, node]].concat();
            known.sort_unstable();
            known.dedup();
            (known.iter().map(|node| self.certificate(*node).clone()).collect(), None)
        } else {
            (self.certificates.clone(), Some(self.topology.clone()))
        };
        let addresses = neighbours.iter().filter_map(|other| self.addresses.get(other.index()).copied()).collect();
        let (edition, successors) = (self.edition, self.successors.clone());
        self.root.sign(Charter { node, edition, neighbours, addresses, certificates, successors, topology })
    }

    fn certificate(&self, node: NodeId) -> &Signed<Certificate> {
        let found = self.certificates.binary_search_by_key(&node, |certificate| certificate.unverified().node);
        &self.certificates[found.expect("a charter names only nodes that are known")]
    }
}
