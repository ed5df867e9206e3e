//! Proposes paths for new flows. The proof needs none of this: it is here to find a good path in seconds.
//!
//! Corrupt relays choose where a packet seems to fail, and gain most from a link that other packets are about to fail on
//! anyway. So the paths on trial are spread over as many links as they can be.

use rand::Rng;
use rand::seq::IndexedRandom;
use scree_base::Instant;

use super::graph::{Graph, Hop, Link};
use super::tuning::{DETOUR_COST, FAILURE_COST, HOP_COST, REFRESH_PER_LINK, TRIAL_COST, TRIALS_COUNTED_MAX};

#[derive(Debug)]
pub struct Search {
    links: Vec<Record>,
    /// By node: the least cost from there to the goal, as of the latest refresh.
    distances: Vec<u64>,
    refresh_at: Instant,
}

#[derive(Clone, Copy, Debug, Default)]
struct Record {
    /// In all classes. Those of packets that were under way together count as one.
    failures: u32,
    failed_at: Instant,
    /// Packets under way on paths that have not proved themselves.
    trials: u32,
}

impl Search {
    pub fn new(graph: &Graph) -> Search {
        Search { links: vec![Record::default(); graph.link_count], distances: Vec::new(), refresh_at: Instant::START }
    }

    pub fn begin_trial(&mut self, path: &[Hop]) {
        path.iter().for_each(|hop| self.links[hop.link].trials += 1);
    }

    pub fn end_trial(&mut self, path: &[Hop]) {
        path.iter().for_each(|hop| self.links[hop.link].trials -= 1);
    }

    pub fn handle_failure(&mut self, now: Instant, link: Link, sent_at: Instant) {
        let record = &mut self.links[link];
        if sent_at >= record.failed_at {
            (record.failures, record.failed_at) = (record.failures.saturating_add(1), now);
        }
    }

    /// A random walk that is drawn toward the goal, with its loops cut out. `None` if it loses its way.
    pub fn draw(&mut self, now: Instant, graph: &Graph, rng: &mut impl Rng) -> Option<Vec<Hop>> {
        if now >= self.refresh_at {
            self.refresh_at = now + REFRESH_PER_LINK * graph.link_count as u32;
            self.distances = graph.distances(|link| self.cost(link));
        }
        let (mut path, mut node) = (Vec::<Hop>::new(), graph.origin);
        for _ in 0..graph.node_count() {
            let cost = |hop: &Hop| self.cost(hop.link).saturating_add(self.distances[hop.to.index()]);
            let behind = path.iter().nth_back(1).map_or(graph.origin, |hop| hop.to);
            let onward = graph.hops_from(node).iter().filter(|hop| hop.to != graph.origin && hop.to != behind);
            let costs: Vec<_> = onward.map(|hop| (*hop, cost(hop))).collect();
            let least = costs.iter().map(|&(_, cost)| cost).min()?;
            let &(hop, _) =
                costs.choose_weighted(rng, |&(_, cost)| (-((cost - least) as f32) / *DETOUR_COST).exp()).ok()?;
            node = hop.to;
            match path.iter().position(|earlier| earlier.to == node) {
                Some(first_visit) => path.truncate(first_visit + 1),
                None => path.push(hop),
            }
            if node == graph.goal {
                return Some(path);
            }
        }
        None
    }

    fn cost(&self, link: Link) -> u64 {
        let Record { failures, trials, .. } = self.links[link];
        HOP_COST + *FAILURE_COST * u64::from(failures) + *TRIAL_COST * u64::from(trials.min(*TRIALS_COUNTED_MAX))
    }
}
