//! The signed topology, as the scheduled mode walks it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use scree_base::{NodeId, Topology};

/// Links are numbered from 0.
pub type Link = usize;

pub type Path = std::sync::Arc<[Hop]>;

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
    /// By [`NodeId::index`]. Nodes without links share one, so a search in a part of a mesh costs only as much as the part.
    places: Vec<usize>,
    /// By place, and then in order of name.
    hops: Vec<Vec<Hop>>,
}

impl Graph {
    pub fn new(topology: &Topology, [origin, goal]: [NodeId; 2]) -> Graph {
        let mut graph = Graph { origin, goal, link_count: 0, places: Vec::new(), hops: Vec::new() };
        graph.redraw(topology);
        graph
    }

    /// The links that stay keep their numbers, and no number is given out twice.
    pub fn redraw(&mut self, topology: &Topology) {
        let (neighbours, mut hops) = (topology.neighbours(), vec![Vec::new()]);
        let place = |(node, neighbours): (NodeId, &Vec<NodeId>)| {
            let is_placed = !node.is_relay() || !neighbours.is_empty();
            hops.extend(is_placed.then(Vec::new));
            if is_placed { hops.len() - 1 } else { 0 }
        };
        let places = Vec::from_iter(topology.nodes().zip(&neighbours).map(place));
        for (from, neighbours) in topology.nodes().zip(neighbours) {
            for to in neighbours.into_iter().filter(|&to| from < to) {
                let link = self.link(from, to).unwrap_or(self.link_count);
                hops[places[from.index()]].push(Hop { link, to });
                hops[places[to.index()]].push(Hop { link, to: from });
                self.link_count = self.link_count.max(link + 1);
            }
        }
        (self.places, self.hops) = (places, hops);
    }

    /// Whether all links of a path from the origin are still there.
    pub fn has(&self, path: &[Hop]) -> bool {
        let tails = [self.origin].into_iter().chain(path.iter().map(|hop| hop.to));
        tails.zip(path).all(|(from, hop)| self.link(from, hop.to) == Some(hop.link))
    }

    fn link(&self, from: NodeId, to: NodeId) -> Option<Link> {
        let hops = &self.hops[*self.places.get(from.index())?];
        Some(hops[hops.binary_search_by_key(&to, |hop| hop.to).ok()?].link)
    }

    pub fn place(&self, node: NodeId) -> usize {
        self.places[node.index()]
    }

    pub fn hops_from(&self, node: NodeId) -> &[Hop] {
        &self.hops[self.place(node)]
    }

    /// By place, the least cost from there to the goal: Dijkstra's algorithm. No path leads through the origin.
    pub fn distances(&self, cost: impl Fn(Link) -> u64) -> Vec<u64> {
        let mut distances = vec![u64::MAX; self.hops.len()];
        distances[self.place(self.goal)] = 0;
        let mut nearest = BinaryHeap::from([Reverse((0, self.goal))]);
        while let Some(Reverse((distance, node))) = nearest.pop() {
            if node == self.origin || distance > distances[self.place(node)] {
                continue;
            }
            for hop in self.hops_from(node) {
                let further = distance.saturating_add(cost(hop.link));
                if further < distances[self.place(hop.to)] {
                    distances[self.place(hop.to)] = further;
                    nearest.push(Reverse((further, hop.to)));
                }
            }
        }
        distances
    }

    /// Every link must cost something. `None` if the goal is out of reach.
    pub fn shortest_path(&self, cost: impl Fn(Link) -> u64) -> Option<Vec<Hop>> {
        let (distances, mut path, mut node) = (self.distances(&cost), Vec::new(), self.origin);
        while node != self.goal {
            let distance = Some(distances[self.place(node)]).filter(|&distance| distance < u64::MAX)?;
            let is_on_the_way = |hop: &&Hop| distances[self.place(hop.to)].saturating_add(cost(hop.link)) == distance;
            let hop = *self.hops_from(node).iter().filter(|hop| hop.to != self.origin).find(is_on_the_way)?;
            node = hop.to;
            path.push(hop);
        }
        Some(path)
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
