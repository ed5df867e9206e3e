//! What a node knows about itself and its neighbours before it speaks to any.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use scree_base::{Charter, NodeId, PublicKeys, SecretKey, Verified};

#[derive(Clone)]
pub struct Identity {
    pub charter: Verified<Charter>,
    pub key: SecretKey,
    /// Where each neighbour listens. An address is only a hint: the key decides who answered.
    pub addresses: BTreeMap<NodeId, SocketAddr>,
}

impl Identity {
    /// `None` for all but the neighbours in the charter.
    pub(crate) fn neighbour_keys(&self, peer: NodeId) -> Option<&PublicKeys> {
        self.charter.keys(peer).filter(|_| self.charter.is_neighbour(peer))
    }
}
