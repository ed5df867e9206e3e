//! What the operator's root key signs: who holds which key, and who is linked to whom.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BadTopology, NodeId, PublicKeys, SecretKey, Signable, Signed, Topology};

/// Binds a name to its keys.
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
    /// In order. No other link exists.
    pub neighbours: Vec<NodeId>,
    /// In order of name: the node itself, both endpoints, and every node that it may hear from.
    pub certificates: Vec<Signed<Certificate>>,
    pub topology: Option<Topology>,
}

impl Signable for Charter {
    const TAG: &'static str = "scree 1 charter";
}

impl Charter {
    pub fn certificate(&self, node: NodeId) -> Option<&Signed<Certificate>> {
        let found = self.certificates.binary_search_by_key(&node, |certificate| certificate.unverified().node);
        found.ok().map(|index| &self.certificates[index])
    }

    /// The charter's own signature vouches for the certificates in it.
    pub fn keys(&self, node: NodeId) -> Option<&PublicKeys> {
        self.certificate(node).map(|certificate| &certificate.unverified().keys)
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
}

impl Authority {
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
        Ok(Authority { root, neighbours: topology.neighbours(), topology, certificates })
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
        self.root.sign(Charter { node, neighbours, certificates, topology })
    }

    fn certificate(&self, node: NodeId) -> &Signed<Certificate> {
        let found = self.certificates.binary_search_by_key(&node, |certificate| certificate.unverified().node);
        &self.certificates[found.expect("a charter names only nodes that are known")]
    }
}
