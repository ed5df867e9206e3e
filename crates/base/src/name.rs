//! Who a node is, and which of its starts is speaking.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng;
use serde::{Deserialize, Serialize};

/// `sender`, `receiver`, or a relay `r0`, `r1`...
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct NodeId(u32);

impl NodeId {
    pub const SENDER: NodeId = NodeId(0);
    pub const RECEIVER: NodeId = NodeId(1);
    const ENDPOINTS: u32 = 2;

    pub const fn relay(number: u32) -> NodeId {
        NodeId(number + Self::ENDPOINTS)
    }

    /// Nodes are numbered without holes: the sender, the receiver, then the relays.
    pub const fn index(self) -> usize {
        self.0 as usize
    }

    pub const fn from_index(index: usize) -> NodeId {
        NodeId(index as u32)
    }

    pub const fn is_relay(self) -> bool {
        self.0 >= Self::ENDPOINTS
    }

    /// The other end of the stream, or `None` for a relay.
    pub const fn far_end(self) -> Option<NodeId> {
        match self {
            NodeId::SENDER => Some(NodeId::RECEIVER),
            NodeId::RECEIVER => Some(NodeId::SENDER),
            _ => None,
        }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            NodeId::SENDER => f.pad("sender"),
            NodeId::RECEIVER => f.pad("receiver"),
            NodeId(id) => f.pad(&format!("r{}", id - Self::ENDPOINTS)),
        }
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a node name: expected sender, receiver, r0, r1...")]
pub struct BadName(String);

impl FromStr for NodeId {
    type Err = BadName;

    fn from_str(name: &str) -> Result<NodeId, BadName> {
        let node = match name {
            "sender" => Some(NodeId::SENDER),
            "receiver" => Some(NodeId::RECEIVER),
            _ => name.strip_prefix('r').and_then(|n| n.parse::<u32>().ok()?.checked_add(Self::ENDPOINTS)).map(NodeId),
        };
        node.filter(|node| node.to_string() == name).ok_or_else(|| BadName(name.to_owned()))
    }
}

impl TryFrom<String> for NodeId {
    type Error = BadName;

    fn try_from(name: String) -> Result<NodeId, BadName> {
        name.parse()
    }
}

impl From<NodeId> for String {
    fn from(node: NodeId) -> String {
        node.to_string()
    }
}

/// One start of a node. It is drawn at random and never stored, so no disk can bring an old one back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Life(u128);

impl Life {
    pub fn draw(rng: &mut impl Rng) -> Life {
        Life(rng.random())
    }
}

impl fmt::Debug for Life {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_node_has_exactly_one_name() {
        for node in [NodeId::SENDER, NodeId::RECEIVER, NodeId::relay(0), NodeId::relay(599)] {
            assert_eq!(node.to_string().parse::<NodeId>().unwrap(), node);
        }
        for name in ["", "r", "r01", "r+1", "r-1", "R1", "r4294967295"] {
            assert!(name.parse::<NodeId>().is_err(), "{name}");
        }
    }
}
