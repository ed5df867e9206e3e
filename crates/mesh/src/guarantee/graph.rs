//! The signed topology, as the ladder walks it.

use scree_base::{NodeId, Topology};

/// Links are numbered from 0.
pub type Link = usize;

/// One link, crossed one way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Hop {
    pub link: Link,
    pub to: NodeId,
}

#[derive(Debug)]
pub struct Graph {
    pub origin: NodeId,
    pub goal: NodeId,
    pub link_count: usize,
    /// By [`NodeId::index`].
    hops: Vec<Vec<Hop>>,
}

impl Graph {
    pub fn new(topology: &Topology, [origin, goal]: [NodeId; 2]) -> Graph {
        let (mut hops, mut link_count) = (vec![Vec::new(); topology.node_count()], 0);
        for (from, neighbours) in topology.nodes().zip(topology.neighbours()) {
            for to in neighbours.into_iter().filter(|&to| from < to) {
                hops[from.index()].push(Hop { link: link_count, to });
                hops[to.index()].push(Hop { link: link_count, to: from });
                link_count += 1;
            }
        }
        Graph { origin, goal, link_count, hops }
    }

    pub fn node_count(&self) -> usize {
        self.hops.len()
    }

    pub fn hops_from(&self, node: NodeId) -> &[Hop] {
        &self.hops[node.index()]
    }

    /// The hops from the origin by these relays to the goal, if those links exist and no node comes twice.
    pub fn path(&self, relays: &[NodeId]) -> Option<Vec<Hop>> {
        let mut path: Vec<Hop> = Vec::new();
        for &to in relays.iter().chain([&self.goal]) {
            let from = path.last().map_or(self.origin, |hop| hop.to);
            let is_new = to != self.origin && path.iter().all(|hop| hop.to != to);
            path.push(*self.hops_from(from).iter().find(|hop| hop.to == to && is_new)?);
        }
        Some(path)
    }
}
