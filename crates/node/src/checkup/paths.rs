//! Draws a path over a given relay. The work for one does not grow with the mesh.

use rand::Rng;
use rand::seq::IndexedRandom;
use scree_base::{NodeId, Topology};

/// On each side of the relay. One that lies deeper is not checked.
const LINKS_MAX: usize = 24;
/// Of a relay's neighbours, besides one that is nearer.
const CHOICES_MAX: usize = 32;
/// In links: what chance adds to a step at most, so that a relay is not always reached by the same neighbour, and what
/// a relay costs that has lately missed a check.
const CHANCE_LINKS: f32 = 1.5;
const MISSING_LINKS: f32 = 3.0;
const ENDS: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fitness {
    Fit,
    Missing,
    Barred,
}

pub struct Paths {
    /// By [`NodeId::index`], as are the hops.
    neighbours: Vec<Vec<NodeId>>,
    hops: [Vec<Option<u32>>; 2],
}

impl Paths {
    pub fn new(topology: &Topology) -> Paths {
        let neighbours = topology.neighbours();
        Paths { hops: ENDS.map(|end| Topology::hops_from(end, &neighbours)), neighbours }
    }

    /// Its relays, from the sender on. `None` if this draw has met a dead end.
    pub fn over(&self, relay: NodeId, fitness: impl Fn(NodeId) -> Fitness, rng: &mut impl Rng) -> Option<Vec<NodeId>> {
        let mut path = vec![relay];
        for (end, hops) in ENDS.into_iter().zip(&self.hops) {
            path.reverse();
            let (mut here, length_max) = (relay, path.len() + LINKS_MAX);
            while here != end {
                let peers = &self.neighbours[here.index()];
                let nearer =
                    peers.iter().find(|peer| hops[peer.index()].is_some_and(|it| Some(it) < hops[here.index()]));
                let choices = peers.choose_multiple(rng, CHOICES_MAX).chain(nearer);
                let price = |&peer: &NodeId| {
                    let links = hops[peer.index()].filter(|_| !path.contains(&peer))? as f32;
                    let fitness = Some(fitness(peer)).filter(|&it| it != Fitness::Barred)?;
                    let extra = if fitness == Fitness::Missing { MISSING_LINKS } else { 0.0 };
                    Some((links + extra + CHANCE_LINKS * rng.random::<f32>(), peer))
                };
                (_, here) = choices.filter_map(price).min_by(|one, other| one.0.total_cmp(&other.0))?;
                path.extend(here.is_relay().then_some(here));
                (path.len() <= length_max).then_some(())?;
            }
        }
        Some(path)
    }
}
