//! Which links exist.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The operator's description of a mesh, as in `topology.json`. Links are two-way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Topology {
    pub relays: u32,
    pub links: Vec<(NodeId, NodeId)>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTopology {
    #[error("a link names {0}, which the mesh does not have")]
    NoSuchNode(NodeId),
    #[error("a link joins {0} to itself")]
    Loop(NodeId),
    #[error("a mesh has at most {} relays", NodeId::RELAYS_MAX)]
    TooLarge,
    #[error("the {0} has {1} members, and an end has 1, 3 or 5")]
    Seats(NodeId, usize),
}

impl Topology {
    pub fn check(&self) -> Result<(), BadTopology> {
        if self.relays > NodeId::RELAYS_MAX {
            return Err(BadTopology::TooLarge);
        }
        self.links.iter().try_for_each(|&(a, b)| match a.max(b) {
            last if last.index() >= self.node_count() => Err(BadTopology::NoSuchNode(last)),
            _ if a == b => Err(BadTopology::Loop(a)),
            _ => Ok(()),
        })
    }

    /// The relays that the mesh has. One that was removed keeps its number, and has no links.
    pub fn linked_relays(&self) -> impl Iterator<Item = NodeId> + use<> {
        let mut is_linked = vec![false; self.node_count()];
        self.links.iter().flat_map(|&(a, b)| [a, b]).for_each(|node| is_linked[node.index()] = true);
        self.nodes().filter(move |node| node.is_relay() && is_linked[node.index()])
    }

    /// For tables by [`NodeId::index`]: both endpoints, and every relay that there has ever been.
    pub fn node_count(&self) -> usize {
        self.relays as usize + 2
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.node_count()).map(NodeId::from_index)
    }

    /// Each node's neighbours in order and without repeats, by [`NodeId::index`].
    pub fn neighbours(&self) -> Vec<Vec<NodeId>> {
        let mut neighbours = vec![Vec::new(); self.node_count()];
        for &(a, b) in &self.links {
            neighbours[a.index()].push(b);
            neighbours[b.index()].push(a);
        }
        for list in &mut neighbours {
            list.sort_unstable();
            list.dedup();
        }
        neighbours
    }

    /// The fewest links from `end` to each relay, over relays alone. Both lists are by [`NodeId::index`].
    pub fn hops_from(end: NodeId, neighbours: &[Vec<NodeId>]) -> Vec<Option<u32>> {
        let (mut hops, mut queue) = (vec![None; neighbours.len()], VecDeque::from([(end, 0)]));
        hops[end.index()] = Some(0);
        while let Some((node, distance)) = queue.pop_front() {
            for &peer in &neighbours[node.index()] {
                if peer.is_relay() && hops[peer.index()].is_none() {
                    hops[peer.index()] = Some(distance + 1);
                    queue.push_back((peer, distance + 1));
                }
            }
        }
        hops
    }
}
