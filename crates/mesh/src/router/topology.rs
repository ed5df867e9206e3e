//! The whole signed topology. Of a large one, plans use a working set that moves to where the good paths are.

use std::collections::{BTreeMap, VecDeque};
use std::iter::repeat_with;

use itertools::{Itertools, chain};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use scree_base::NodeId;

use super::graph::{GOAL, Graph};
use super::tuning::*;
use crate::limits::{END_LINKS_MAX, FLOOD_LINKS_MAX, WORKING_LINKS_MAX, WORKING_NODES_MAX};

#[derive(Debug)]
pub struct Topology {
    ends: [NodeId; 2],
    /// By [`NodeId::index`], as are `hops`.
    neighbours: Vec<Vec<NodeId>>,
    /// The fewest links to each endpoint, over relays alone.
    hops: [Vec<u16>; 2],
    /// The ends, and the relays that the mesh has.
    node_count: usize,
    link_count: usize,
    /// What a flood through all of it costs.
    pub flood_frames: f64,
    /// The relays that the last draw has added.
    newest: Vec<NodeId>,
    /// How often each relay that the search has reached has had its neighbours drawn.
    expansions: BTreeMap<NodeId, u32>,
}

/// What a draw is to keep, the best first.
pub struct Known {
    pub relays: Vec<NodeId>,
    pub links: Vec<(NodeId, NodeId)>,
    /// Where the search's trials have got to, while it is on.
    pub reached: Vec<NodeId>,
}

/// A working set as it grows.
struct Draft {
    nodes: Vec<NodeId>,
    /// By [`NodeId::index`].
    is_in: Vec<bool>,
    links: Vec<(NodeId, NodeId)>,
}

impl Topology {
    pub fn new(topology: &scree_base::Topology, ends: [NodeId; 2]) -> Topology {
        let neighbours = topology.neighbours();
        Topology {
            ends,
            hops: ends.map(|end| count_hops(&neighbours, end)),
            node_count: ends.len() + topology.linked_relays().count(),
            link_count: topology.links.len(),
            flood_frames: neighbours.iter().map(|peers| peers.len().min(FLOOD_LINKS_MAX) as f64).sum(),
            neighbours,
            newest: Vec::new(),
            expansions: BTreeMap::new(),
        }
    }

    pub fn is_vast(&self) -> bool {
        self.node_count > WORKING_NODES_MAX
    }

    /// A dense one can be, too.
    pub fn is_large(&self) -> bool {
        self.is_vast() || self.link_count > WORKING_LINKS_MAX
    }

    /// Whether these nodes follow each other from the origin on.
    pub fn has_path(&self, nodes: &[NodeId]) -> bool {
        self.ends[..1].iter().chain(nodes).tuple_windows().all(|(&from, &to)| self.are_linked(from, to))
    }

    pub fn draw(&mut self, Known { relays, links, reached }: &Known, rng: &mut impl Rng) -> Graph {
        if !self.is_large() {
            let nodes = (0..self.neighbours.len()).map(NodeId::from_index);
            return Graph::new(self.ends, nodes.flat_map(|node| self.peers(node).map(move |peer| (node, peer))));
        }
        let exists = |node: &NodeId| node.index() < self.neighbours.len();
        let reached = reached.iter().copied().filter(exists).take(REACHED_MAX).collect_vec();
        // Every path passes the endpoints' neighbours, so a bad one that was left out would soon be back, with a clean record.
        let at_ends = self.ends.into_iter().flat_map(|end| self.peers(end).take(END_LINKS_MAX));
        // The search's trials of the last draw's relays may still be under way.
        let on_trial = self.newest.iter().copied().filter(|_| !reached.is_empty());
        let kept = chain!(self.ends, at_ends, reached.iter().copied(), on_trial, relays.iter().copied().filter(exists));
        let mut draft = Draft { nodes: Vec::new(), is_in: vec![false; self.neighbours.len()], links: Vec::new() };
        kept.unique().take(WORKING_NODES_MAX - NEW_NODES).for_each(|node| _ = draft.add(node));
        let is_kept = |&(a, b): &(NodeId, NodeId)| exists(&a) && self.are_linked(a, b) && draft.has(a) && draft.has(b);
        draft.links = links.iter().copied().filter(is_kept).take(WORKING_LINKS_MAX / 4).collect();

        let kept_count = draft.nodes.len();
        for relay in self.frontier(&reached) {
            for peer in self.peers(relay).choose_multiple(rng, FLOOD_LINKS_MAX) {
                self.walk(&mut draft, (relay, peer), GOAL, rng);
            }
        }
        let choices = (self.node_count / NODES_PER_CHOICE).clamp(1, WALK_CHOICES_MAX);
        for walk in 0..WORKING_NODES_MAX {
            let from = draft.nodes[(rng.random::<f64>().powi(3) * draft.nodes.len() as f64) as usize];
            let (side, choices) = (walk % 2, if rng.random_bool(BLIND_WALKS) { 1 } else { choices });
            let steps = repeat_with(|| self.neighbours[from.index()].choose(rng)).take(choices).flatten().copied();
            if let Some(to) = steps.filter(|&peer| !draft.has(peer)).min_by_key(|peer| self.hops[side][peer.index()]) {
                self.walk(&mut draft, (from, to), side, rng);
            }
            if draft.is_full() {
                break;
            }
        }
        let Draft { nodes, is_in, mut links } = draft;
        self.newest = nodes[kept_count..].iter().copied().take(NEW_NODES).collect();
        for &node in &nodes {
            let peers = self.peers(node).filter(|peer| is_in[peer.index()]).collect_vec();
            let count = if node.is_relay() { DRAWN_LINKS } else { END_LINKS_MAX };
            if peers.len() <= count {
                links.extend(peers.into_iter().map(|peer| (node, peer)));
                continue;
            }
            for hops in &self.hops {
                let ranked = peers.iter().map(|&peer| (hops[peer.index()], rng.random::<u16>(), peer));
                links.extend(ranked.k_smallest(count).map(|(.., peer)| (node, peer)));
            }
        }
        Graph::new(self.ends, links)
    }

    /// Those of the relays that have least often had their neighbours drawn. A lone path goes on from the last one reached.
    fn frontier(&mut self, reached: &[NodeId]) -> Vec<NodeId> {
        self.expansions.retain(|relay, _| reached.contains(relay));
        let relays = reached.iter().copied().sorted_by_key(|relay| self.expansions.get(relay).copied());
        let relays = relays.take(FRONTIER_RELAYS).collect_vec();
        relays.iter().for_each(|&relay| *self.expansions.entry(relay).or_default() += 1);
        relays
    }

    /// Adds the link, and from there a shortest way toward one endpoint until that meets the draft.
    fn walk(&self, draft: &mut Draft, link: (NodeId, NodeId), side: usize, rng: &mut impl Rng) {
        let mut next = Some(link).filter(|_| !draft.is_full());
        while let Some(link @ (_, to)) = next.take() {
            draft.links.push(link);
            if draft.add(to) {
                next = self.peers(to).filter(|&peer| self.is_nearer(side, peer, to)).choose(rng).map(|peer| (to, peer));
            }
        }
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

impl Draft {
    fn has(&self, node: NodeId) -> bool {
        self.is_in[node.index()]
    }

    fn is_full(&self) -> bool {
        self.nodes.len() >= WORKING_NODES_MAX
    }

    /// Returns whether it is new.
    fn add(&mut self, node: NodeId) -> bool {
        let is_new = !std::mem::replace(&mut self.is_in[node.index()], true);
        self.nodes.extend(is_new.then_some(node));
        is_new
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removed_relays_make_no_mesh_large() {
        let ends = [NodeId::SENDER, NodeId::RECEIVER];
        let links = ends.map(|end| (end, NodeId::relay(0))).into();
        assert!(!Topology::new(&scree_base::Topology { relays: 5000, links }, ends).is_large());
    }
}
