//! Which relays make up the part of a vast mesh that the fallback modes keep to.
//!
//! The proof needs only that the part gives way to the whole on time. The choice is here to find a path before that.

use std::collections::{BTreeSet, VecDeque};

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use scree_base::{NodeId, Topology};

use crate::limits::PART_RELAYS_MAX;

/// It only grows, and by whole paths: one by each of the far end's neighbours, and then the shortest.
#[derive(Debug)]
pub struct Confines {
    relays: BTreeSet<NodeId>,
    /// The paths that come next.
    paths: VecDeque<Vec<NodeId>>,
    /// That it was last asked to have.
    size: usize,
}

/// By node, the fewest links to one end that do not lead through the other.
struct Depths(Vec<u32>);

impl Confines {
    pub fn new(topology: &Topology, [origin, goal]: [NodeId; 2], rng: &mut impl Rng) -> Confines {
        let neighbours = topology.neighbours();
        let depths = [origin, goal].map(|end| Depths::new(&neighbours, end));
        let length = |relay: &NodeId| depths[0].0[relay.index()].checked_add(depths[1].0[relay.index()]);
        let is_door = |relay: &NodeId| depths[1].0[relay.index()] == 1;
        let mut order = Vec::from_iter(topology.nodes().filter(|node| node.is_relay() && length(node).is_some()));
        order.shuffle(rng);
        order.sort_by_key(|relay| (!is_door(relay), length(relay)));

        let (mut confines, mut taken) =
            (Confines { relays: BTreeSet::new(), paths: VecDeque::new(), size: 0 }, BTreeSet::new());
        for relay in order {
            if taken.len() < PART_RELAYS_MAX && !taken.contains(&relay) {
                let path = depths.iter().map(|it| it.descend(&neighbours, relay, rng)).collect::<Vec<_>>().concat();
                taken.extend(path.iter().copied());
                if is_door(&relay) { _ = confines.admit(&path) } else { confines.paths.push_back(path) }
            }
        }
        confines
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// In order.
    pub fn relays(&self) -> Vec<NodeId> {
        self.relays.iter().copied().collect()
    }

    /// Returns whether it has grown.
    pub fn widen(&mut self, size: usize) -> bool {
        let before = self.relays.len();
        self.size = size;
        while self.relays.len() < size
            && let Some(path) = self.paths.pop_front()
        {
            self.admit(&path);
        }
        self.relays.len() > before
    }

    /// Takes in the relays of a path if there is room for all, and returns whether it has grown.
    pub fn admit(&mut self, path: &[NodeId]) -> bool {
        let new = BTreeSet::from_iter(path.iter().filter(|node| node.is_relay() && !self.relays.contains(node)));
        let grows = !new.is_empty() && self.relays.len() + new.len() <= PART_RELAYS_MAX;
        grows.then(|| self.relays.extend(new)).is_some()
    }

    /// The links among its relays and the ends.
    pub fn cut(&self, topology: &Topology) -> Topology {
        let mut is_inside = Vec::from_iter(topology.nodes().map(|node| !node.is_relay()));
        self.relays
            .iter()
            .filter(|relay| relay.index() < topology.node_count())
            .for_each(|relay| is_inside[relay.index()] = true);
        let links = topology.links.iter().filter(|(a, b)| is_inside[a.index()] && is_inside[b.index()]);
        Topology { relays: topology.relays, links: links.copied().collect() }
    }
}

impl Depths {
    fn new(neighbours: &[Vec<NodeId>], end: NodeId) -> Depths {
        let (mut depths, mut nearest) = (vec![u32::MAX; neighbours.len()], VecDeque::from([end]));
        depths[end.index()] = 0;
        while let Some(node) = nearest.pop_front() {
            for &next in neighbours[node.index()].iter().filter(|next| next.is_relay()) {
                if depths[next.index()] == u32::MAX {
                    depths[next.index()] = depths[node.index()] + 1;
                    nearest.push_back(next);
                }
            }
        }
        Depths(depths)
    }

    /// The relays of a shortest way from this one to the end, drawn at random.
    fn descend(&self, neighbours: &[Vec<NodeId>], relay: NodeId, rng: &mut impl Rng) -> Vec<NodeId> {
        let step = |node: &NodeId| {
            let is_nearer = |next: &&NodeId| next.is_relay() && self.0[next.index()] < self.0[node.index()];
            Vec::from_iter(neighbours[node.index()].iter().filter(is_nearer)).choose(rng).map(|&&next| next)
        };
        std::iter::successors(Some(relay), step).collect()
    }
}
