//! Visits the far end over each of its links in turn.
//!
//! A second machine with its key may answer on some of them. A receiver only answers, and flows keep to the paths that
//! work, so that machine would otherwise never be heard, and could not be fenced. Visits neither earn nor heed strikes,
//! since a link that has long been closed may be the one that leads there.

use std::collections::BTreeMap;

use scree_base::Instant;

use super::graph::{Graph, Hop, Link};
use super::tuning::{REFRESH_PER_LINK, VISIT_INTERVAL};

#[derive(Debug, Default)]
pub struct Visits {
    count: usize,
    next_at: Instant,
    failures: BTreeMap<Link, u64>,
}

impl Visits {
    /// If a visit is due: the path to the next link on which the fewest have failed.
    pub fn poll_path(&mut self, now: Instant, graph: &Graph) -> Option<Vec<Hop>> {
        let last_hops = Some(graph.hops_from(graph.goal)).filter(|hops| hops.len() > 1 && now >= self.next_at)?;
        self.next_at = now + VISIT_INTERVAL.max(REFRESH_PER_LINK * graph.link_count as u32);
        self.count = (self.count + 1) % last_hops.len();
        let mut costs = vec![1; graph.link_count];
        self.failures.iter().for_each(|(&link, failures)| costs[link] += failures);
        last_hops.iter().for_each(|hop| costs[hop.link] = u64::MAX);
        costs[last_hops[self.count].link] = 1;
        graph.shortest_path(|link| costs[link])
    }

    pub fn handle_failure(&mut self, link: Link) {
        *self.failures.entry(link).or_default() += 1;
    }
}
