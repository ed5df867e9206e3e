//! Random meshes of several families, so that the protocol is not tuned to one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::RangeInclusive;

use rand::Rng;
use rand::seq::IndexedRandom;
use scree_base::{NodeId, Topology};

use crate::{Fault, Links, Shape};

/// Delays are whole multiples of this, which keeps the timeline down to a few events.
const TICK_MS: f64 = 0.5;
/// The delay of a link within one region.
pub(crate) const METRO_TICKS: RangeInclusive<u32> = 3..=10;
/// A door is a relay that is linked to an endpoint.
const DOORS_MAX: usize = 24;
const WIDE_AREA_WIDTH_TICKS: f64 = 80.0;
const WIDE_AREA_LINKS: usize = 6;
const WIDE_AREA_DOORS: usize = 12;

/// Every family is connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// Up to five wide ranks between the endpoints, each linked to the next and within itself.
    Layered,
    /// About six links a relay, to anywhere.
    Sparse,
    /// A few hubs hold most of the links.
    Lopsided,
    /// Ranks of six, so every path has many hops.
    Long,
    /// Sites on a map 40 ms across, each linked to those nearest and to one far off.
    WideArea,
}

/// The links of a mesh, each with its delay in ticks.
#[derive(Clone, Debug)]
pub(crate) struct Plan {
    relays: u32,
    ticks: BTreeMap<(NodeId, NodeId), u32>,
}

impl Layout {
    pub const ALL: [Layout; 5] = [Layout::Layered, Layout::Sparse, Layout::Lopsided, Layout::Long, Layout::WideArea];

    pub(crate) fn draw(self, relays: u32, rng: &mut impl Rng) -> Plan {
        assert!(relays > 0, "a layout needs a relay");
        let mut plan = Plan { relays, ticks: BTreeMap::new() };
        let all: Vec<NodeId> = (0..relays).map(NodeId::relay).collect();
        match self {
            Layout::Layered => plan.ranks(&all, all.len().div_ceil(5).max(4), 10, rng),
            Layout::Long => plan.ranks(&all, 6, 3, rng),
            Layout::Sparse => plan.grow(&all, false, rng),
            Layout::Lopsided => plan.grow(&all, true, rng),
            Layout::WideArea => plan.scatter(&all, rng),
        }
        plan
    }
}

impl Plan {
    /// Of a link that is given twice, the later delay counts.
    pub fn new(relays: u32, links: impl Iterator<Item = (NodeId, NodeId, u32)>) -> Plan {
        Plan { relays, ticks: links.map(|(a, b, ticks)| (ends(a, b), ticks)).collect() }
    }

    pub fn topology(&self) -> Topology {
        Topology { relays: self.relays, links: self.ticks.keys().copied().collect() }
    }

    pub fn delay_ms(&self, a: NodeId, b: NodeId) -> f64 {
        f64::from(self.ticks[&ends(a, b)]) * TICK_MS
    }

    /// The events that give each link its delay, and the rest of `shape`.
    pub fn shapes(&self, shape: Shape) -> impl Iterator<Item = Fault> + use<> {
        let mut by_ticks: BTreeMap<u32, Vec<_>> = BTreeMap::new();
        self.ticks.iter().for_each(|(&link, &ticks)| by_ticks.entry(ticks).or_default().push(link));
        by_ticks.into_iter().map(move |(ticks, pairs)| Fault::Shape {
            links: Links::Pairs(pairs),
            shape: Shape { delay_ms: f64::from(ticks) * TICK_MS, ..shape },
        })
    }

    /// The cheapest path from sender to receiver, both included. `cost` is given a hop's far node and delay in ticks.
    ///
    /// Some costs are random draws, so the order of the calls is part of what a seed means. No library promises one.
    pub fn path(&self, mut cost: impl FnMut(NodeId, u32) -> Option<u32>) -> Option<Vec<NodeId>> {
        let neighbours = self.topology().neighbours();
        let mut came_from = vec![None; neighbours.len()];
        let mut frontier = BinaryHeap::from([Reverse((0, NodeId::RECEIVER, NodeId::RECEIVER))]);
        while let Some(Reverse((total, node, from))) = frontier.pop() {
            if came_from[node.index()].is_some() {
                continue;
            }
            came_from[node.index()] = Some(from);
            for &next in &neighbours[node.index()] {
                let step = cost(next, self.ticks[&ends(node, next)]);
                frontier.extend(step.map(|step| Reverse((total + step, next, node))));
            }
        }
        came_from[NodeId::SENDER.index()]?;
        let onward = |&node: &NodeId| came_from[node.index()].filter(|_| node != NodeId::RECEIVER);
        Some(std::iter::successors(Some(NodeId::SENDER), onward).collect())
    }

    fn ranks(&mut self, all: &[NodeId], width: usize, fan_out: usize, rng: &mut impl Rng) {
        let ranks: Vec<&[NodeId]> = all.chunks(width).collect();
        for (depth, rank) in ranks.iter().enumerate() {
            for &relay in *rank {
                self.join(relay, rank, fan_out / 2, rng);
                self.join(relay, ranks.get(depth + 1).unwrap_or(rank), fan_out / 2 + 1, rng);
                self.join(relay, ranks[depth.saturating_sub(1)], fan_out / 2, rng);
            }
        }
        self.join(NodeId::SENDER, ranks[0], DOORS_MAX, rng);
        self.join(NodeId::RECEIVER, ranks[ranks.len() - 1], DOORS_MAX, rng);
    }

    /// Each relay joins three earlier ones. With `favour_hubs`, the odds of being picked grow with being picked.
    fn grow(&mut self, all: &[NodeId], favour_hubs: bool, rng: &mut impl Rng) {
        let mut tickets = Vec::new();
        for &relay in all {
            let picked = self.join(relay, &tickets, 3, rng);
            tickets.extend(picked.iter().filter(|_| favour_hubs).flat_map(|&hub| [hub; 2]));
            tickets.push(relay);
        }
        let doors = all.len().isqrt().clamp(3, DOORS_MAX);
        let (older, newer) = all.split_at(all.len() / 2);
        self.join(NodeId::SENDER, newer, doors, rng);
        self.join(NodeId::RECEIVER, if older.is_empty() { newer } else { older }, doors, rng);
    }

    /// Places are on a unit square, with the endpoints at its left and right edges. Each joins earlier relays only.
    fn scatter(&mut self, all: &[NodeId], rng: &mut impl Rng) {
        let mut sites: Vec<(NodeId, f64, f64)> = Vec::new();
        let mut places: Vec<_> =
            all.iter().map(|&relay| (relay, rng.random(), rng.random(), WIDE_AREA_LINKS)).collect();
        places.extend([(NodeId::SENDER, 0.0, 0.5, WIDE_AREA_DOORS), (NodeId::RECEIVER, 1.0, 0.5, WIDE_AREA_DOORS)]);
        for (node, x, y, links) in places {
            let ticks_to = |to_x: f64, to_y: f64| 1 + (WIDE_AREA_WIDTH_TICKS * f64::hypot(x - to_x, y - to_y)) as u32;
            let mut nearest: Vec<_> = sites.iter().map(|&(site, to_x, to_y)| (ticks_to(to_x, to_y), site)).collect();
            nearest.sort_unstable();
            for &(ticks, site) in nearest.iter().take(links).chain(nearest.choose(rng)) {
                self.ticks.insert(ends(node, site), ticks);
            }
            sites.extend(node.is_relay().then_some((node, x, y)));
        }
    }

    /// Links `node` to up to `count` random others, and says which.
    fn join(&mut self, node: NodeId, among: &[NodeId], count: usize, rng: &mut impl Rng) -> Vec<NodeId> {
        let peers: Vec<NodeId> = among.choose_multiple(rng, count).copied().filter(|&peer| peer != node).collect();
        for &peer in &peers {
            self.ticks.insert(ends(node, peer), rng.random_range(METRO_TICKS));
        }
        peers
    }
}

/// Names a link the same way from either side.
fn ends(a: NodeId, b: NodeId) -> (NodeId, NodeId) {
    (a.min(b), a.max(b))
}
