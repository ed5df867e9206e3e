//! One class's strikes against links, and the paths that they leave open.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use scree_base::Instant;

use super::graph::{Graph, Hop, Link, Path};
use super::tuning::{
    ALLOWANCE_MIN, ALLOWANCE_RATIO, CEILING_LIFE, CEILING_MAX, CEILING_MIN, REFRESH_PER_LINK, SETTLING_TIME,
    STRIKES_PER_PARDON,
};

/// A strike multiplies the time that a link is allowed. A path is *open* while its allowances add up to no more than
/// the ceiling.
#[derive(Clone, Debug)]
pub struct Strikes {
    /// By link.
    counts: Vec<u8>,
    /// When each link got a strike after which one more would close it.
    warned_at: BTreeMap<Link, Instant>,
    ceiling: Duration,
    ceiling_since: Instant,
    /// Strikes that have not paid for a pardon yet.
    unspent: u32,
    /// It is used for as long as it is open.
    shortest: Option<Path>,
    refresh_at: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoPath {
    /// The last has just closed, and it is too soon to look for another.
    ForNow,
    Exhausted,
}

pub fn allowance(strikes: u8) -> Duration {
    ALLOWANCE_MIN.saturating_mul(ALLOWANCE_RATIO.saturating_pow(strikes.into()))
}

impl Strikes {
    pub fn new(now: Instant, graph: &Graph) -> Strikes {
        let (counts, ceiling) = (vec![0; graph.link_count], CEILING_MIN);
        Strikes {
            counts,
            warned_at: BTreeMap::new(),
            ceiling,
            ceiling_since: now,
            unspent: 0,
            shortest: None,
            refresh_at: now,
        }
    }

    pub fn redraw(&mut self, graph: &Graph) {
        self.counts.resize(graph.link_count, 0);
        self.shortest.take_if(|path| !graph.has(path));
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

    /// Whether a strike would close a link that has `count`.
    pub fn closes(&self, count: u8) -> bool {
        allowance(count + 1) > self.ceiling
    }

    /// A link that has just come into use collects its strikes faster than its connection can get up to speed.
    pub fn is_settling(&self, link: Link, count: u8, sent_at: Instant) -> bool {
        self.closes(count) && self.warned_at.get(&link).is_some_and(|&at| sent_at < at + SETTLING_TIME)
    }

    pub fn unsettle(&mut self, now: Instant, links: &BTreeSet<Link>) {
        self.warned_at.extend(links.iter().map(|&link| (link, now)));
    }

    /// A packet failed here that was allowed the time for `count` strikes. Others sent with it add nothing.
    pub fn strike(&mut self, now: Instant, link: Link, count: u8) {
        if self.counts[link] <= count {
            if self.closes(count + 1) && !self.closes(count) {
                self.warned_at.insert(link, now);
            }
            self.unspent = self.unspent.saturating_add(1);
            self.counts[link] = count + 1;
        }
    }

    /// Takes strikes back until the path is open, as far as later strikes have paid for that. So a path that has had
    /// an outage is tried again long before all others have run out.
    pub fn pardon(&mut self, path: &[Hop]) {
        while !self.is_open(path)
            && let Some(left) = self.unspent.checked_sub(STRIKES_PER_PARDON)
            && let Some(worst) = path.iter().map(|hop| hop.link).max_by_key(|&link| self.counts[link])
            && let Some(count) = self.counts[worst].checked_sub(1)
        {
            (self.unspent, self.counts[worst]) = (left, count);
        }
    }

    /// An open path. If there is none, then some strike is out of date, or every path is too narrow for the class or
    /// needs more time. So it starts afresh, and now and then with a higher ceiling.
    pub fn open_path(&mut self, now: Instant, graph: &Graph) -> Result<Path, NoPath> {
        let open = |strikes: &Strikes| strikes.shortest.clone().filter(|path| strikes.is_open(path));
        if open(self).is_some() || now < self.refresh_at {
            return open(self).ok_or(NoPath::ForNow);
        }
        self.refresh_at = now + REFRESH_PER_LINK * graph.link_count as u32;
        self.shortest = graph.shortest_path(|link| allowance(self.counts[link]).as_millis() as u64).map(Path::from);
        open(self).ok_or_else(|| {
            self.counts.fill(0);
            self.warned_at.clear();
            self.raise_ceiling(now);
            NoPath::Exhausted
        })
    }

    /// The ceiling may be too low. It doubles if it has had its time.
    pub fn raise_ceiling(&mut self, now: Instant) {
        if now >= self.ceiling_since + CEILING_LIFE * self.ceiling {
            (self.ceiling, self.ceiling_since) = (CEILING_MAX.min(2 * self.ceiling), now);
        }
    }
}
