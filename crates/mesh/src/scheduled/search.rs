//! Proposes paths for new flows. The proof needs none of this: it is here to find a good path in seconds.
//!
//! Corrupt relays choose where a packet seems to fail, and gain most from a link that other packets are about to fail on
//! anyway. So the paths on trial are spread over as many links as they can be.

use rand::Rng;
use rand::seq::IndexedRandom;
use scree_base::{Instant, NodeId};

use super::graph::{Graph, Hop, Link};
use super::strikes::{Strikes, allowance};
use super::tuning::{
    DETOUR_COST, FAILURE_COST, FAILURES_COUNTED_MAX, REFRESH_PER_LINK, TRIAL_COST, TRIALS_COUNTED_MAX, TRIALS_CROWDED,
};

#[derive(Debug)]
pub struct Search {
    links: Vec<Record>,
    /// By class.
    fields: Vec<Field>,
}

/// By [place](Graph::place), the least cost from there to the goal.
#[derive(Clone, Debug, Default)]
struct Field {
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
    pub fn new(graph: &Graph, classes: usize) -> Search {
        Search { links: vec![Record::default(); graph.link_count], fields: vec![Field::default(); classes] }
    }

    pub fn redraw(&mut self, graph: &Graph) {
        self.links.resize(graph.link_count, Record::default());
        self.fields.fill(Field::default());
    }

    pub fn begin_trial(&mut self, path: &[Hop]) {
        path.iter().for_each(|hop| self.links[hop.link].trials += 1);
    }

    pub fn end_trial(&mut self, path: &[Hop]) {
        path.iter().for_each(|hop| self.links[hop.link].trials -= 1);
    }

    /// The path has delivered a run of full packets.
    pub fn handle_carried(&mut self, path: &[Hop]) {
        path.iter().for_each(|hop| self.links[hop.link].failures = 0);
    }

    pub fn handle_failure(&mut self, now: Instant, link: Link, sent_at: Instant) {
        let record = &mut self.links[link];
        if sent_at >= record.failed_at && record.trials < TRIALS_CROWDED {
            (record.failures, record.failed_at) = (record.failures.saturating_add(1), now);
        }
    }

    /// A random walk, each step of which comes nearer to the goal. `None` if no links lead there.
    pub fn draw(
        &mut self,
        now: Instant,
        graph: &Graph,
        (class, strikes): (usize, &Strikes),
        rng: &mut impl Rng,
    ) -> Option<Vec<Hop>> {
        let cost = |link: Link| allowance(strikes.count(link)).as_millis() as u64 + self.links[link].cost();
        let Field { distances, refresh_at } = &mut self.fields[class];
        if now >= *refresh_at {
            (*distances, *refresh_at) = (graph.distances(cost), now + REFRESH_PER_LINK * graph.link_count as u32);
        }
        let (mut path, mut node) = (Vec::new(), graph.origin);
        while node != graph.goal {
            let distance = |node: NodeId| distances[graph.place(node)];
            let onward =
                graph.hops_from(node).iter().filter(|hop| hop.to != graph.origin && distance(hop.to) < distance(node));
            let costs: Vec<_> = onward.map(|hop| (*hop, cost(hop.link) + distance(hop.to))).collect();
            let least = costs.iter().map(|&(_, cost)| cost).min()?;
            let weight = |&(_, cost): &(Hop, u64)| (-((cost - least) as f32) / DETOUR_COST).exp();
            let &(hop, _) = costs.choose_weighted(rng, weight).ok()?;
            node = hop.to;
            path.push(hop);
        }
        Some(path)
    }
}

impl Record {
    fn cost(self) -> u64 {
        FAILURE_COST * u64::from(self.failures.min(FAILURES_COUNTED_MAX))
            + TRIAL_COST * u64::from(self.trials.min(TRIALS_COUNTED_MAX))
    }
}
