//! What charters say, in lines that an operator can hold against what was meant.

use std::fmt;
use std::net::SocketAddr;

use scree_base::{Charter, NodeId, PublicKey};

use crate::expiry::Expiry;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    Key(NodeId, [u8; 32]),
    Address(NodeId, SocketAddr),
    Link(NodeId, NodeId),
    Expiry(Expiry),
}

impl Claim {
    /// Leaves out what another node's charter says at first hand.
    pub(super) fn all_of(charter: &Charter) -> impl Iterator<Item = Claim> {
        let (node, peers) = (charter.node, charter.neighbours.iter().copied());
        let keys = charter.accepted_keys(node).map(move |keys| Claim::Key(node, keys.signing.0));
        let addresses = peers.clone().zip(&charter.addresses).map(|(peer, &address)| Claim::Address(peer, address));
        let links = peers.map(move |peer| Claim::Link(node.min(peer), node.max(peer)));
        keys.chain(addresses).chain(links).chain([Claim::Expiry(Expiry::of_charter(charter))])
    }
}

impl fmt::Display for Claim {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Claim::Key(node, key) => write!(f, "{node} has key {}", PublicKey(*key)),
            Claim::Address(node, address) => write!(f, "{node} is at {address}"),
            Claim::Link(node, peer) => write!(f, "{node} is linked to {peer}"),
            Claim::Expiry(expiry) => expiry.fmt(f),
        }
    }
}
