//! Ends that are groups: how many members they have, and the roles by which a timeline names them.

use std::fmt;

use scree_base::{NodeId, Topology};
use serde::{Deserialize, Serialize};

pub const ENDS: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];

/// How many members each end has: 1, 3 or 5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct Members(u8);

/// A name such as `sender.leader`. Which member it stands for is settled when its event falls due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The member of this end that leads, or that last did.
    Leader(NodeId),
    /// Another one that runs.
    Follower(NodeId),
    /// The one that either of those last stood for.
    Victim(NodeId),
}

impl Members {
    pub const LONE: Members = Members(1);
    pub const THREE: Members = Members(3);
    pub const FIVE: Members = Members(5);

    pub fn count(self) -> usize {
        self.0.into()
    }

    pub fn majority(self) -> usize {
        self.count() / 2 + 1
    }

    pub fn is_lone(&self) -> bool {
        *self == Members::LONE
    }

    /// Those of the end that `node` belongs to, by seat. A relay is its own only member.
    pub fn of(self, node: NodeId) -> impl Iterator<Item = NodeId> {
        node.seats().take(self.count())
    }

    /// The sender's, then the receiver's.
    pub fn of_both_ends(self) -> impl Iterator<Item = NodeId> {
        ENDS.into_iter().flat_map(move |end| self.of(end))
    }

    /// Every member and relay of a mesh.
    pub fn and_relays(self, topology: &Topology) -> impl Iterator<Item = NodeId> + use<> {
        topology.nodes().flat_map(move |node| self.of(node))
    }

    /// Those that a `line` event for `nodes` means. There an end's name stands for all its members.
    pub fn on_lines(self, nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
        nodes.iter().flat_map(move |&node| self.of(node).filter(move |&member| node.seat() == 0 || member == node))
    }

    /// The links between machines that one link of the topology stands for.
    pub fn links(self, (a, b): (NodeId, NodeId)) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.of(a).flat_map(move |a| self.of(b).map(move |b| (a, b)))
    }

    /// Like [`Topology::neighbours`], with all members of an end that is a neighbour. That is how charters list them.
    pub fn neighbours(self, topology: &Topology) -> Vec<Vec<NodeId>> {
        let mut neighbours = topology.neighbours();
        for list in neighbours.iter_mut().filter(|list| list.first().is_some_and(|first| !first.is_relay())) {
            *list = list.iter().flat_map(|&peer| self.of(peer)).collect();
            list.sort_unstable();
        }
        neighbours
    }
}

impl Default for Members {
    fn default() -> Members {
        Members::LONE
    }
}

impl TryFrom<u8> for Members {
    type Error = &'static str;

    fn try_from(count: u8) -> Result<Members, &'static str> {
        matches!(count, 1 | 3 | 5).then_some(Members(count)).ok_or("an end has 1, 3 or 5 members")
    }
}

impl std::str::FromStr for Members {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Members, &'static str> {
        text.parse::<u8>().unwrap_or_default().try_into()
    }
}

impl Role {
    pub fn end(self) -> NodeId {
        let (Role::Leader(end) | Role::Follower(end) | Role::Victim(end)) = self;
        end
    }

    pub(crate) fn parse(name: &str) -> Option<Role> {
        let (end, role) = name.split_once('.')?;
        let end = end.parse().ok().filter(|end| ENDS.contains(end))?;
        match role {
            "leader" => Some(Role::Leader(end)),
            "follower" => Some(Role::Follower(end)),
            "victim" => Some(Role::Victim(end)),
            _ => None,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Role::Leader(end) => write!(f, "{end}.leader"),
            Role::Follower(end) => write!(f, "{end}.follower"),
            Role::Victim(end) => write!(f, "{end}.victim"),
        }
    }
}
