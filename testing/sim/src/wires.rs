//! Both directions of every link, and the nodes' lines.

use std::time::Duration;

use scree_base::{NodeId, Topology};
use scree_faults::{ByNode, Lines, Link, LinkChange, Links, Members, Shape};

pub struct Wires {
    pub lines: Lines,
    members: Members,
    /// As [`Members::neighbours`] gives them.
    neighbours: Vec<Vec<NodeId>>,
    /// Outwards, in the order of `neighbours`.
    links: ByNode<Vec<Link>>,
}

impl Wires {
    pub fn new(topology: &Topology, members: Members, seed: u64, shape: impl Fn([NodeId; 2]) -> Shape) -> Wires {
        let (lines, neighbours) = (Lines::new(topology.nodes().count()), members.neighbours(topology));
        let link = |node, peer| {
            let mut link = Link::new(node, peer, seed).on(&lines);
            link.reshape(Duration::ZERO, shape([node, peer]));
            link
        };
        let outwards = |node: NodeId| neighbours[node.end().index()].iter().map(|&peer| link(node, peer)).collect();
        let links = ByNode::new(neighbours.len(), outwards);
        Wires { lines, members, neighbours, links }
    }

    pub fn change(&mut self, now: Duration, links: &Links, change: LinkChange) {
        let Links::Pairs(pairs) = links else {
            return self.links.values_mut().flatten().for_each(|link| link.apply(now, change));
        };
        let members = self.members;
        for (a, b) in pairs.iter().flat_map(|&pair| members.links(pair)) {
            self.link([a, b]).apply(now, change);
            self.link([b, a]).apply(now, change);
        }
    }

    /// False too if there is no such link.
    pub fn stayed_up(&mut self, [from, to]: [NodeId; 2], since: Duration, now: Duration) -> bool {
        self.neighbours(from).binary_search(&to).is_ok() && self.link([from, to]).stayed_up(since, now)
    }

    pub fn link(&mut self, [from, to]: [NodeId; 2]) -> &mut Link {
        let rank = self.neighbours(from).binary_search(&to).expect("a node only talks to its neighbours");
        &mut self.links[from.index()][rank]
    }

    pub fn neighbours(&self, node: NodeId) -> &[NodeId] {
        &self.neighbours[node.end().index()]
    }
}
