//! One class's strikes against links, and the paths that they leave open.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use scree_base::{Instant, NodeId};

use super::graph::{Graph, Hop, Link};
use super::tuning::{
    ALLOWANCE_MIN, ALLOWANCE_RATIO, CEILING_LIFE, CEILING_MAX, CEILING_MIN, DETOUR_SCALE, REFRESH_PER_LINK,
    STRIKES_PER_PARDON,
};

/// A strike multiplies the time that a link is allowed. A path is *open* while its allowances add up to no more than
/// the ceiling.
#[derive(Clone, Debug)]
pub struct Strikes {
    /// By link.
    counts: Vec<u8>,
    ceiling: Duration,
    ceiling_since: Instant,
    /// Strikes that have not paid for a pardon yet.
    unspent: u32,
    /// By node: the least allowance from there to the goal, as of the latest refresh.
    distances: Arc<[Duration]>,
    /// `None` while the distances are up to date.
    refresh_at: Option<Instant>,
}

pub fn allowance(strikes: u8) -> Duration {
    ALLOWANCE_MIN.saturating_mul(ALLOWANCE_RATIO.saturating_pow(strikes.into()))
}

impl Strikes {
    pub fn new(now: Instant, graph: &Graph) -> Strikes {
        let counts = vec![0; graph.link_count];
        let distances = distances(graph, &counts);
        Strikes { counts, ceiling: CEILING_MIN, ceiling_since: now, unspent: 0, distances, refresh_at: None }
    }

    pub fn count(&self, link: Link) -> u8 {
        self.counts[link]
    }

    pub fn ceiling(&self) -> Duration {
        self.ceiling
    }

    pub fn is_open(&self, path: &[Hop]) -> bool {
        path.iter().map(|hop| allowance(self.counts[hop.link])).sum::<Duration>() <= self.ceiling
    }

    /// A packet failed here that was allowed the time for `count` strikes. Others sent with it add nothing.
    pub fn strike(&mut self, now: Instant, link: Link, count: u8) {
        if self.counts[link] <= count {
            self.unspent = self.unspent.saturating_add(1);
            self.set(now, link, count + 1);
        }
    }

    /// Takes strikes back until the path is open, as far as later strikes have paid for that. So a path that has had
    /// an outage is tried again long before all others have run out.
    pub fn pardon(&mut self, now: Instant, path: &[Hop]) {
        while !self.is_open(path)
            && let Some(left) = self.unspent.checked_sub(STRIKES_PER_PARDON)
            && let Some(worst) = path.iter().map(|hop| hop.link).max_by_key(|&link| self.counts[link])
            && let Some(count) = self.counts[worst].checked_sub(1)
        {
            self.unspent = left;
            self.set(now, worst, count);
        }
    }

    /// An open path, drawn at random with a liking for short ones. `None` while the distances are too stale to find
    /// one.
    pub fn draw(&mut self, now: Instant, graph: &Graph, rng: &mut impl Rng) -> Option<Vec<Hop>> {
        if self.refresh_at.take_if(|at| *at <= now).is_some() {
            self.distances = distances(graph, &self.counts);
        }
        if self.distances[graph.origin.index()] > self.ceiling {
            self.start_afresh(now);
            return None;
        }
        let (mut path, mut node, mut left) = (Vec::<Hop>::new(), graph.origin, self.ceiling);
        while node != graph.goal {
            let hop = self.draw_hop(graph, node, left, rng)?;
            (node, left) = (hop.to, left - allowance(self.counts[hop.link]));
            match path.iter().position(|earlier| earlier.to == node) {
                Some(first_visit) => path.truncate(first_visit + 1),
                None => path.push(hop),
            }
        }
        Some(path)
    }

    fn draw_hop(&self, graph: &Graph, node: NodeId, left: Duration, rng: &mut impl Rng) -> Option<Hop> {
        let length = |hop: &Hop| allowance(self.counts[hop.link]).saturating_add(self.distances[hop.to.index()]);
        let open = graph.hops_from(node).iter().filter(|hop| hop.to != graph.origin);
        let open: Vec<_> = open.map(|hop| (*hop, length(hop))).filter(|&(_, length)| length <= left).collect();
        let least = open.iter().map(|&(_, length)| length).min()?;
        let drawn = open.choose_weighted(rng, |&(_, length)| (-(length - least).div_duration_f32(DETOUR_SCALE)).exp());
        drawn.ok().map(|&(hop, _)| hop)
    }

    /// No path is open. So some strike is out of date, or every path is too narrow for the class or needs more time.
    fn start_afresh(&mut self, now: Instant) {
        if self.refresh_at.is_some() {
            return;
        }
        if now >= self.ceiling_since + CEILING_LIFE * self.ceiling {
            (self.ceiling, self.ceiling_since) = (CEILING_MAX.min(2 * self.ceiling), now);
        }
        self.counts.fill(0);
        self.note_change(now);
    }

    fn set(&mut self, now: Instant, link: Link, count: u8) {
        self.counts[link] = count;
        self.note_change(now);
    }

    fn note_change(&mut self, now: Instant) {
        self.refresh_at.get_or_insert(now + REFRESH_PER_LINK * self.counts.len() as u32);
    }
}

/// Dijkstra's algorithm, from the goal. No path leads through the origin.
fn distances(graph: &Graph, counts: &[u8]) -> Arc<[Duration]> {
    let mut distances = vec![Duration::MAX; graph.node_count()];
    distances[graph.goal.index()] = Duration::ZERO;
    let mut nearest = BinaryHeap::from([Reverse((Duration::ZERO, graph.goal))]);
    while let Some(Reverse((distance, node))) = nearest.pop() {
        if node == graph.origin || distance > distances[node.index()] {
            continue;
        }
        for hop in graph.hops_from(node) {
            let further = distance + allowance(counts[hop.link]);
            if further < distances[hop.to.index()] {
                distances[hop.to.index()] = further;
                nearest.push(Reverse((further, hop.to)));
            }
        }
    }
    distances.into()
}
