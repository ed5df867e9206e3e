//! Shortest paths in the valley.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use scree_base::NodeId;

use super::graph::Costs;
use super::table::{Place, Table};

/// The cheapest way from every node of the valley to one root. It never leads through an endpoint.
#[derive(Debug)]
pub struct Tree {
    /// Without the cost of the node itself.
    distances: Table<f32>,
    /// By place. Place 0 ends a way.
    next: Vec<Place>,
}

/// The valley's links by place, packed into one run of memory. Fetching them was two thirds of a search.
#[derive(Debug)]
pub struct Adjacency {
    /// Where the steps of each place start, and where the last end.
    starts: Vec<u32>,
    /// The places of a peer and of the link to it.
    steps: Vec<(Place, Place)>,
}

impl Tree {
    /// Dijkstra's algorithm.
    pub fn grow(adjacency: &Adjacency, root: NodeId, costs: &Costs) -> Tree {
        let mut tree = Tree { distances: costs.nodes.filled(f32::INFINITY), next: vec![0; costs.nodes.by_place.len()] };
        let [root, ends @ ..] =
            [root, NodeId::SENDER, NodeId::RECEIVER].map(|node| costs.nodes.place(node.index()) as usize);
        let (distances, node_costs, link_costs) =
            (&mut tree.distances.by_place[..], &costs.nodes.by_place[..], &costs.links.by_place[..]);
        distances[root] = 0.0;
        // A node is queued with its own cost added, so the many dear ones come last and seldom improve on anything.
        // The bits of a float that is not negative sort as the float does.
        let key = |through: f32, place: usize| Reverse(u64::from(through.to_bits()) << 32 | place as u64);
        let mut frontier = BinaryHeap::with_capacity(2 * distances.len());
        frontier.push(key(0.0, root));
        while let Some(Reverse(bits)) = frontier.pop() {
            let (through, place) = (f32::from_bits((bits >> 32) as u32), bits as u32 as usize);
            if place != root && (through > distances[place] + node_costs[place] || ends.contains(&place)) {
                continue;
            }
            for (peer, link) in adjacency.steps(place) {
                let candidate = through + link_costs[link];
                if candidate < distances[peer] {
                    (distances[peer], tree.next[peer]) = (candidate, place as Place);
                    frontier.push(key(candidate + node_costs[peer], peer));
                }
            }
        }
        tree
    }

    pub fn distance(&self, node: NodeId) -> f32 {
        self.distances[node.index()]
    }

    /// From `node` to the root, both included.
    pub fn walk(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let next = |node: &NodeId| self.next[self.distances.place(node.index()) as usize];
        std::iter::successors(Some(node), move |node| self.distances.holder(next(node)).map(NodeId::from_index))
    }

    pub fn path(&self, node: NodeId) -> Option<Vec<NodeId>> {
        self.distance(node).is_finite().then(|| self.walk(node).collect())
    }
}

impl Adjacency {
    /// For each place in turn, the places of its peers and of the links to them.
    pub fn new(places: impl Iterator<Item = impl Iterator<Item = (Place, Place)>>) -> Adjacency {
        let mut adjacency = Adjacency { starts: vec![0], steps: Vec::new() };
        for steps in places {
            adjacency.steps.extend(steps);
            adjacency.starts.push(adjacency.steps.len() as u32);
        }
        adjacency
    }

    fn steps(&self, place: usize) -> impl Iterator<Item = (usize, usize)> {
        let steps = &self.steps[self.starts[place] as usize..self.starts[place + 1] as usize];
        steps.iter().map(|&(peer, link)| (peer as usize, link as usize))
    }
}
