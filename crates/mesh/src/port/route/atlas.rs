//! The whole topology. It is built once, and afterwards only looked up.

use std::collections::VecDeque;

use rand::Rng;
use scree_base::{NodeId, Topology};

/// Numbers the two-way links without holes.
pub type LinkIndex = usize;

#[derive(Debug)]
pub struct Atlas {
    /// By node, in order of neighbour.
    links: Vec<Vec<(NodeId, u32)>>,
    link_count: usize,
    /// By node, the fewest links to the sender and to the receiver, over relays alone.
    hops: Vec<[u16; 2]>,
}

impl Atlas {
    pub fn new(topology: &Topology) -> Atlas {
        let neighbours = topology.neighbours();
        let links = neighbours.iter().map(|peers| Vec::with_capacity(peers.len())).collect();
        let mut atlas = Atlas { links, link_count: 0, hops: vec![[u16::MAX; 2]; topology.node_count()] };
        for (node, neighbours) in topology.nodes().zip(neighbours) {
            for peer in neighbours.into_iter().filter(|&peer| peer > node) {
                atlas.links[node.index()].push((peer, atlas.link_count as u32));
                atlas.links[peer.index()].push((node, atlas.link_count as u32));
                atlas.link_count += 1;
            }
        }
        atlas.count_hops(NodeId::SENDER);
        atlas.count_hops(NodeId::RECEIVER);
        atlas
    }

    pub fn node_count(&self) -> usize {
        self.links.len()
    }

    pub fn link_count(&self) -> usize {
        self.link_count
    }

    pub fn peers(&self, node: NodeId) -> impl ExactSizeIterator<Item = NodeId> {
        self.links[node.index()].iter().map(|&(peer, _)| peer)
    }

    /// The first that fits, from a random place in the list on.
    pub fn any_peer(&self, node: NodeId, rng: &mut impl Rng, fits: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let links = &self.links[node.index()];
        let (before, after) = links.split_at(rng.random_range(0..=links.len()));
        after.iter().chain(before).map(|&(peer, _)| peer).find(|&peer| fits(peer))
    }

    pub fn link(&self, from: NodeId, to: NodeId) -> Option<LinkIndex> {
        let links = self.links.get(from.index())?;
        links.binary_search_by_key(&to, |&(peer, _)| peer).ok().map(|at| links[at].1 as usize)
    }

    pub fn hops(&self, node: NodeId, endpoint: NodeId) -> u16 {
        self.hops[node.index()][endpoint.index()]
    }

    fn count_hops(&mut self, endpoint: NodeId) {
        let mut frontier = VecDeque::from([endpoint]);
        self.hops[endpoint.index()][endpoint.index()] = 0;
        while let Some(node) = frontier.pop_front() {
            let further = self.hops(node, endpoint).saturating_add(1);
            for &(peer, _) in &self.links[node.index()] {
                let hops = &mut self.hops[peer.index()][endpoint.index()];
                if further < *hops && peer.is_relay() {
                    *hops = further;
                    frontier.push_back(peer);
                }
            }
        }
    }
}
