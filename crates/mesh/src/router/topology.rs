//! The whole signed topology. Of a large one, plans use a working set that moves to where the good paths are.

use std::collections::VecDeque;

use itertools::Itertools;
use rand::Rng;
use rand::seq::IteratorRandom;
use scree_base::NodeId;

use super::graph::Graph;
use super::tuning::*;
use crate::limits::{FLOOD_LINKS_MAX, WORKING_LINKS_MAX, WORKING_NODES_MAX};

#[derive(Debug)]
pub struct Topology {
    ends: [NodeId; 2],
    /// By [`NodeId::index`], as are `hops`.
    neighbours: Vec<Vec<NodeId>>,
    /// The fewest links to each endpoint, over relays alone.
    hops: [Vec<u16>; 2],
    link_count: usize,
    /// What a flood through all of it costs.
    pub flood_frames: f64,
}

impl Topology {
    pub fn new(topology: &scree_base::Topology, ends: [NodeId; 2]) -> Topology {
        let neighbours = topology.neighbours();
        Topology {
            ends,
            hops: ends.map(|end| count_hops(&neighbours, end)),
            link_count: topology.links.len(),
            flood_frames: neighbours.iter().map(|peers| peers.len().min(FLOOD_LINKS_MAX) as f64).sum(),
            neighbours,
        }
    }

    pub fn is_large(&self) -> bool {
        self.neighbours.len() > WORKING_NODES_MAX || self.link_count > WORKING_LINKS_MAX
    }

    /// Whether these nodes follow each other from the origin on.
    pub fn has_path(&self, nodes: &[NodeId]) -> bool {
        self.ends[..1].iter().chain(nodes).tuple_windows().all(|(&from, &to)| self.are_linked(from, to))
    }

    /// `relays` and `links` are those that are worth keeping, the best first.
    pub fn draw(&self, relays: &[NodeId], links: &[(NodeId, NodeId)], rng: &mut impl Rng) -> Graph {
        if !self.is_large() {
            let nodes = (0..self.neighbours.len()).map(NodeId::from_index);
            return Graph::new(self.ends, nodes.flat_map(|node| self.peers(node).map(move |peer| (node, peer))));
        }
        let kept = relays.iter().take((KEPT_SHARE * WORKING_NODES_MAX as f64) as usize);
        let mut nodes =
            self.ends.iter().chain(kept).copied().filter(|node| node.index() < self.neighbours.len()).collect_vec();
        let mut is_in = vec![false; self.neighbours.len()];
        nodes.iter().for_each(|node| is_in[node.index()] = true);
        let is_kept = |&(a, b): &(NodeId, NodeId)| {
            is_in.get(a.index()) == Some(&true) && self.are_linked(a, b) && is_in[b.index()]
        };
        let mut links = links.iter().copied().filter(is_kept).take(WORKING_LINKS_MAX / 4).collect_vec();

        // Each walk takes one step anywhere, so that every path can be reached in the end, and then heads for an endpoint.
        for walk in 0..WORKING_NODES_MAX {
            let (side, mut from) = (walk % 2, nodes[(rng.random::<f64>().powi(3) * nodes.len() as f64) as usize]);
            let mut next = self.peers(from).filter(|peer| !is_in[peer.index()]).choose(rng);
            while let Some(to) = next {
                links.push((from, to));
                if std::mem::replace(&mut is_in[to.index()], true) {
                    break;
                }
                nodes.push(to);
                (from, next) = (to, self.peers(to).filter(|&peer| self.is_nearer(side, peer, to)).choose(rng));
            }
            if nodes.len() >= WORKING_NODES_MAX {
                break;
            }
        }
        for (&node, side) in nodes.iter().cartesian_product([0, 1]) {
            let peers = self.peers(node).filter(|peer| is_in[peer.index()]);
            let count = if node.is_relay() { DRAWN_LINKS } else { FLOOD_LINKS_MAX };
            let nearest =
                peers.map(|peer| (self.hops[side][peer.index()], rng.random::<u16>(), peer)).k_smallest(count);
            links.extend(nearest.map(|(.., peer)| (node, peer)));
        }
        Graph::new(self.ends, links)
    }

    fn peers(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.neighbours[node.index()].iter().copied()
    }

    fn are_linked(&self, one: NodeId, other: NodeId) -> bool {
        self.neighbours[one.index()].binary_search(&other).is_ok()
    }

    fn is_nearer(&self, side: usize, one: NodeId, other: NodeId) -> bool {
        self.hops[side][one.index()] < self.hops[side][other.index()]
    }
}

fn count_hops(neighbours: &[Vec<NodeId>], end: NodeId) -> Vec<u16> {
    let (mut hops, mut frontier) = (vec![u16::MAX; neighbours.len()], VecDeque::from([end]));
    hops[end.index()] = 0;
    while let Some(node) = frontier.pop_front() {
        let further = hops[node.index()].saturating_add(1);
        for &peer in &neighbours[node.index()] {
            if peer.is_relay() && further < hops[peer.index()] {
                hops[peer.index()] = further;
                frontier.push_back(peer);
            }
        }
    }
    hops
}
