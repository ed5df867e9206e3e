//! The topology, and shortest paths in it.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use itertools::Itertools;
use rand::Rng;
use rand::seq::SliceRandom;
use scree_base::{NodeId, Topology};

/// A node with more links than this has only some of them in the valley, so that planning does not cost the square of
/// the mesh.
const VALLEY_LINKS_MAX: usize = 64;
/// It then picks this many toward each endpoint, and as many at random.
const VALLEY_PICKS: usize = 8;

/// Numbers the two-way links without holes.
pub type LinkIndex = usize;

#[derive(Debug)]
pub struct Graph {
    /// By node, in order of neighbour.
    links: Vec<Vec<(NodeId, u32)>>,
    /// The links that plans are made from. They are all of them, unless the mesh is dense.
    valley: Vec<Vec<(NodeId, u32)>>,
    link_count: usize,
}

/// In milliseconds of round trip. Infinite bars the way.
#[derive(Clone, Debug)]
pub struct Costs {
    pub links: Vec<f32>,
    pub nodes: Vec<f32>,
}

/// The cheapest way from every node to one root. It never leads through an endpoint.
#[derive(Debug)]
pub struct Tree {
    /// Without the cost of the node itself.
    distances: Vec<f32>,
    next: Vec<Option<NodeId>>,
}

impl Graph {
    pub fn new(topology: &Topology) -> Graph {
        let mut graph = Graph { links: vec![Vec::new(); topology.node_count()], valley: Vec::new(), link_count: 0 };
        for (node, neighbours) in topology.nodes().zip(topology.neighbours()) {
            for peer in neighbours.into_iter().filter(|&peer| peer > node) {
                graph.links[node.index()].push((peer, graph.link_count as u32));
                graph.links[peer.index()].push((node, graph.link_count as u32));
                graph.link_count += 1;
            }
        }
        graph.valley = graph.links.clone();
        graph
    }

    /// Picks the valley afresh. Does nothing in a mesh that is not dense.
    pub fn draw_valley(&mut self, rng: &mut impl Rng) {
        if self.links.iter().all(|links| links.len() <= VALLEY_LINKS_MAX) {
            return;
        }
        let hops = [NodeId::SENDER, NodeId::RECEIVER].map(|end| self.hops_from(end));
        self.valley.iter_mut().for_each(Vec::clear);
        for node in self.nodes() {
            let mut peers: Vec<_> = self.links[node.index()].iter().map(|&(peer, _)| peer).collect();
            if peers.len() > VALLEY_LINKS_MAX {
                peers.shuffle(rng);
                let nearest =
                    |hops: &Vec<u32>| peers.iter().copied().k_smallest_by_key(VALLEY_PICKS, |peer| hops[peer.index()]);
                peers = hops.iter().flat_map(nearest).chain(peers[..VALLEY_PICKS].iter().copied()).collect();
            }
            peers.into_iter().for_each(|peer| self.widen_valley(&[node, peer]));
        }
    }

    /// Adds those links of `path` that exist.
    pub fn widen_valley(&mut self, path: &[NodeId]) {
        for (from, to) in path.windows(2).flat_map(|pair| [(pair[0], pair[1]), (pair[1], pair[0])]) {
            if let Some(link) = self.link(from, to)
                && let Err(at) = self.valley[from.index()].binary_search_by_key(&to, |&(peer, _)| peer)
            {
                self.valley[from.index()].insert(at, (to, link as u32));
            }
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.links.len()).map(NodeId::from_index)
    }

    pub fn link_count(&self) -> usize {
        self.link_count
    }

    /// Within the valley.
    pub fn links(&self, node: NodeId) -> impl Iterator<Item = (NodeId, LinkIndex)> {
        self.valley[node.index()].iter().map(|&(peer, link)| (peer, link as usize))
    }

    pub fn link(&self, from: NodeId, to: NodeId) -> Option<LinkIndex> {
        let links = self.links.get(from.index())?;
        links.binary_search_by_key(&to, |&(peer, _)| peer).ok().map(|at| links[at].1 as usize)
    }

    /// The links along `path`, if they all exist and it has no loop.
    pub fn path_links(&self, path: &[NodeId]) -> Option<Vec<LinkIndex>> {
        let looped = path.iter().enumerate().any(|(at, node)| path[..at].contains(node));
        path.windows(2).map(|pair| self.link(pair[0], pair[1]).filter(|_| !looped)).collect()
    }

    /// Dijkstra's algorithm.
    pub fn tree(&self, root: NodeId, costs: &Costs) -> Tree {
        let mut tree = Tree { distances: vec![f32::INFINITY; self.links.len()], next: vec![None; self.links.len()] };
        tree.distances[root.index()] = 0.0;
        // The bits of a float that is not negative sort as the float does.
        let mut frontier = BinaryHeap::from([Reverse((0, root))]);
        while let Some(Reverse((bits, node))) = frontier.pop() {
            let distance = f32::from_bits(bits);
            if distance > tree.distance(node) || (node != root && !node.is_relay()) {
                continue;
            }
            let through = distance + if node == root { 0.0 } else { costs.nodes[node.index()] };
            for (peer, link) in self.links(node) {
                let candidate = through + costs.links[link];
                if candidate < tree.distances[peer.index()] {
                    (tree.distances[peer.index()], tree.next[peer.index()]) = (candidate, Some(node));
                    frontier.push(Reverse((candidate.to_bits(), peer)));
                }
            }
        }
        tree
    }

    fn hops_from(&self, root: NodeId) -> Vec<u32> {
        let mut hops = vec![u32::MAX; self.links.len()];
        let mut frontier = VecDeque::from([(root, 0)]);
        hops[root.index()] = 0;
        while let Some((node, distance)) = frontier.pop_front() {
            for &(peer, _) in &self.links[node.index()] {
                if hops[peer.index()] == u32::MAX {
                    hops[peer.index()] = distance + 1;
                    frontier.push_back((peer, distance + 1));
                }
            }
        }
        hops
    }
}

impl Tree {
    pub fn distance(&self, node: NodeId) -> f32 {
        self.distances[node.index()]
    }

    /// From `node` to the root, both included.
    pub fn walk(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        std::iter::successors(Some(node), |node| self.next[node.index()])
    }

    pub fn path(&self, node: NodeId) -> Option<Vec<NodeId>> {
        self.distance(node).is_finite().then(|| self.walk(node).collect())
    }
}
