//! What a node knows about itself and its neighbours before it speaks to any.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;

use scree_base::{Charter, NodeId, PublicKey, SecretKey, Verified};

use crate::peer::address::canonical;

#[derive(Clone)]
pub struct Identity {
    pub charter: Verified<Charter>,
    pub key: SecretKey,
    /// Where each neighbour listens. Packets go only there, and only if the neighbour's key answers.
    pub addresses: BTreeMap<NodeId, SocketAddr>,
}

impl Identity {
    pub(crate) fn address(&self, peer: NodeId) -> io::Result<SocketAddr> {
        self.addresses.get(&peer).copied().map(canonical).ok_or_else(|| io::Error::other("it has no address"))
    }

    /// Those that the neighbour may hold. `None` for all but the neighbours in the charter.
    pub(crate) fn neighbour_keys(&self, peer: NodeId) -> Option<Vec<PublicKey>> {
        self.charter.is_neighbour(peer).then(|| self.signing_keys(peer))
    }

    pub(crate) fn signing_keys(&self, node: NodeId) -> Vec<PublicKey> {
        self.charter.accepted_keys(node).map(|keys| keys.signing).collect()
    }

    /// Whether a connection to `peer` that was made under `earlier` may stay.
    pub(crate) fn keeps(&self, earlier: &Identity, peer: NodeId) -> bool {
        let charter = &self.charter;
        charter.is_neighbour(peer)
            && !charter.revokes(&earlier.charter, peer)
            && charter.accepts(charter.node, &earlier.key.public())
    }
}
