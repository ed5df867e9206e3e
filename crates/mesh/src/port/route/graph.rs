//! The valley, which is the part of the mesh that plans are made from.
//!
//! It is the whole mesh unless that is vast or dense. Nothing here but its making costs more in a larger mesh.

use std::cell::OnceCell;

use itertools::Itertools;
use rand::Rng;
use rand::seq::SliceRandom;
use scree_base::{NodeId, Topology};

use super::atlas::Atlas;
pub use super::atlas::LinkIndex;
use super::bearings::Bearings;
use super::table::{Place, Table};
use super::tree::Adjacency;
pub use super::tree::Tree;
use crate::limits::VALLEY_NODES_MAX;

/// A node with more links than this has only some of them in the valley, so that planning does not cost the square of
/// the mesh.
const VALLEY_LINKS_MAX: usize = 64;
/// It then picks this many toward each endpoint, and as many at random.
const VALLEY_PICKS: usize = 8;
const ENDPOINTS: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];

#[derive(Debug)]
pub struct Graph {
    pub atlas: Atlas,
    edges: Table<Vec<Edge>>,
    adjacency: OnceCell<Adjacency>,
    /// Kept up by the terrain.
    pub link_costs: Table<f32>,
    /// What a link costs as it enters the valley.
    pub unknown_link_ms: f32,
    /// The scouts'. They are kept here so that they go before the valley changes, as copies of its tables have to.
    pub bearings: Option<Bearings>,
}

#[derive(Clone, Copy, Debug)]
struct Edge {
    peer: NodeId,
    link: u32,
    peer_place: Place,
    link_place: Place,
}

/// In milliseconds of round trip. Infinite bars the way, and is the cost of all that lies outside the valley.
#[derive(Clone, Debug)]
pub struct Costs {
    pub links: Table<f32>,
    pub nodes: Table<f32>,
}

impl Graph {
    /// The valley of a vast mesh starts as the endpoints alone, and that of a dense one without links.
    pub fn new(topology: &Topology, unknown_link_ms: f32) -> Graph {
        let atlas = Atlas::new(topology);
        let edges = Table::new(atlas.node_count(), Vec::new());
        let link_costs = Table::new(atlas.link_count(), f32::INFINITY);
        let mut graph = Graph { link_costs, edges, atlas, unknown_link_ms, bearings: None, adjacency: OnceCell::new() };
        let founders = topology.nodes().take(if graph.is_vast() { ENDPOINTS.len() } else { usize::MAX }).collect_vec();
        for node in &founders {
            graph.edges.admit(node.index(), Vec::new);
        }
        if !graph.is_dense() {
            founders.into_iter().for_each(|node| graph.join_all(node));
        }
        graph
    }

    /// Whether the mesh has more nodes than the valley may.
    pub fn is_vast(&self) -> bool {
        self.atlas.node_count() > VALLEY_NODES_MAX
    }

    /// Picks the valley's links afresh. Does nothing in a mesh that is not dense.
    pub fn draw_links(&mut self, rng: &mut impl Rng) {
        if !self.is_dense() {
            return;
        }
        self.begin_change();
        for link in self.link_costs.indices().collect_vec() {
            self.link_costs.remove(link);
        }
        self.edges.by_place.iter_mut().for_each(Vec::clear);
        for node in self.nodes().collect_vec() {
            self.pick_peers(node, rng).into_iter().for_each(|peer| self.join(node, peer));
        }
    }

    /// Adds `path`, if it is one, and the links between its new nodes and the rest of the valley.
    pub fn widen_valley(&mut self, path: &[NodeId]) {
        if self.path_links(path).is_none() {
            return;
        }
        for (from, to) in path.iter().copied().tuple_windows() {
            self.admit(from);
            self.admit(to);
            self.join(from, to);
        }
    }

    pub fn evict(&mut self, relay: NodeId) {
        self.begin_change();
        for edge in self.edges.remove(relay.index()).into_iter().flatten() {
            self.edges[edge.peer.index()].retain(|back| back.peer != relay);
            self.link_costs.remove(edge.link as usize);
        }
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.edges.contains(node.index())
    }

    /// Of the valley.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.edges.indices().map(NodeId::from_index)
    }

    pub fn node_count(&self) -> usize {
        self.edges.len()
    }

    /// Infinite outside the valley.
    pub fn per_node(&self, mut value: impl FnMut(NodeId) -> f32) -> Table<f32> {
        self.edges.project(f32::INFINITY, |index| value(NodeId::from_index(index)))
    }

    /// Within the valley.
    pub fn links(&self, node: NodeId) -> impl Iterator<Item = (NodeId, LinkIndex)> {
        self.edges[node.index()].iter().map(|edge| (edge.peer, edge.link as usize))
    }

    /// Anywhere in the mesh.
    pub fn link(&self, from: NodeId, to: NodeId) -> Option<LinkIndex> {
        self.atlas.link(from, to)
    }

    /// The links along `path`, if they all exist and it has no loop.
    pub fn path_links(&self, path: &[NodeId]) -> Option<Vec<LinkIndex>> {
        let looped = path.iter().enumerate().any(|(at, node)| path[..at].contains(node));
        path.windows(2).map(|pair| self.link(pair[0], pair[1]).filter(|_| !looped)).collect()
    }

    /// `root` must be in the valley, and `costs` made since that last changed.
    pub fn tree(&self, root: NodeId, costs: &Costs) -> Tree {
        debug_assert!(self.contains(root));
        let places =
            self.edges.by_place.iter().map(|edges| edges.iter().map(|edge| (edge.peer_place, edge.link_place)));
        Tree::grow(self.adjacency.get_or_init(|| Adjacency::new(places)), root, costs)
    }

    fn begin_change(&mut self) {
        (self.bearings, self.adjacency) = Default::default();
    }

    fn is_dense(&self) -> bool {
        !self.is_vast() && self.nodes().any(|node| self.atlas.peers(node).len() > VALLEY_LINKS_MAX)
    }

    fn pick_peers(&self, node: NodeId, rng: &mut impl Rng) -> Vec<NodeId> {
        let mut peers = self.atlas.peers(node).collect_vec();
        if peers.len() <= VALLEY_LINKS_MAX {
            return peers;
        }
        peers.shuffle(rng);
        let nearest =
            |end| peers.iter().copied().k_smallest_by_key(VALLEY_PICKS, move |&peer| self.atlas.hops(peer, end));
        ENDPOINTS.into_iter().flat_map(nearest).chain(peers[..VALLEY_PICKS].iter().copied()).collect()
    }

    fn admit(&mut self, node: NodeId) {
        if !self.contains(node) {
            self.begin_change();
            self.edges.admit(node.index(), Vec::new);
            self.join_all(node);
        }
    }

    fn join_all(&mut self, node: NodeId) {
        let peers = self.atlas.peers(node).filter(|&peer| self.contains(peer)).take(VALLEY_LINKS_MAX).collect_vec();
        peers.into_iter().for_each(|peer| self.join(node, peer));
    }

    fn join(&mut self, one: NodeId, other: NodeId) {
        let Some(link) = self.link(one, other).filter(|&link| !self.link_costs.contains(link)) else { return };
        self.begin_change();
        self.link_costs.admit(link, || self.unknown_link_ms);
        for (node, peer) in [(one, other), (other, one)] {
            let (peer_place, link_place) = (self.edges.place(peer.index()), self.link_costs.place(link));
            self.edges[node.index()].push(Edge { peer, link: link as u32, peer_place, link_place });
        }
    }
}

impl Costs {
    /// `extra` must have been made since the valley last changed.
    pub fn add_to_nodes(&mut self, extra: &Table<f32>, factor: f32) {
        let pairs = self.nodes.by_place.iter_mut().zip(&extra.by_place);
        pairs.filter(|(cost, _)| cost.is_finite()).for_each(|(cost, extra)| *cost = (*cost + factor * extra).max(0.0));
    }
}
