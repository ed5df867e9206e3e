//! Finds the fewest nodes, providers and regions that explain why checks have failed.
//!
//! A failure shows only on a link, so both of its ends are in question. And crowded cores or flapping links fail checks
//! everywhere. So a suspect is named only if its links fail far more often than all the others do.

use std::collections::BTreeMap;

use scree_base::NodeId;

/// Of the G statistic, less what is due for picking one suspect among many. Chance reaches it about once in a million
/// tries. Four failures do among 600 relays, if 150 other crossings have passed.
const EVIDENCE_MIN: f64 = 22.0;
/// The share of a culprit's crossings that fail, at least: outright, and as a multiple of the others' share.
const FAILURES_MIN: f64 = 0.04;
const CONTRAST_MIN: f64 = 3.0;
const CULPRITS_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Suspect {
    /// A provider or a region, by its number.
    Group(usize),
    /// It may be an end, whose own line or machine is at fault.
    Node(NodeId),
}

/// A check's passage over one link.
pub struct Crossing {
    /// Each that has an end of the link, once.
    pub suspects: Vec<Suspect>,
    pub has_failed: bool,
}

#[derive(Clone, Copy, Default)]
struct Count {
    all: f64,
    failed: f64,
}

/// Each is named on the crossings that the earlier ones have no part in.
/// `peers` says how many of a suspect's kind there are.
pub fn find(mut crossings: Vec<&Crossing>, peers: impl Fn(Suspect) -> usize) -> Vec<Suspect> {
    let next = || {
        let culprit = likeliest(&crossings, &peers)?;
        crossings.retain(|crossing| !crossing.suspects.contains(&culprit));
        Some(culprit)
    };
    std::iter::from_fn(next).take(CULPRITS_MAX).collect()
}

fn likeliest(crossings: &[&Crossing], peers: impl Fn(Suspect) -> usize) -> Option<Suspect> {
    let failed = crossings.iter().filter(|crossing| crossing.has_failed);
    let mut counts: BTreeMap<Suspect, Count> =
        failed.flat_map(|it| &it.suspects).map(|&it| (it, Count::default())).collect();
    let mut total = Count::default();
    for crossing in crossings {
        total.add(crossing);
        for suspect in &crossing.suspects {
            counts.get_mut(suspect).into_iter().for_each(|count| count.add(crossing));
        }
    }
    let evidence = |(suspect, own): (Suspect, Count)| {
        let rest = Count { all: total.all - own.all, failed: total.failed - own.failed };
        let stands_out = own.share() >= FAILURES_MIN.max(CONTRAST_MIN * rest.share());
        let evidence = 2.0 * (own.likelihood() + rest.likelihood() - total.likelihood() - (peers(suspect) as f64).ln());
        (stands_out && evidence >= EVIDENCE_MIN).then_some((evidence, suspect))
    };
    counts.into_iter().filter_map(evidence).max_by(|one, other| one.0.total_cmp(&other.0)).map(|(_, it)| it)
}

impl Count {
    fn add(&mut self, crossing: &Crossing) {
        self.all += 1.0;
        self.failed += f64::from(crossing.has_failed);
    }

    fn share(self) -> f64 {
        self.failed / self.all.max(1.0)
    }

    /// Its logarithm, if all failed with the same probability.
    fn likelihood(self) -> f64 {
        let term = |count: f64| if count > 0.0 { count * (count / self.all).ln() } else { 0.0 };
        term(self.failed) + term(self.all - self.failed)
    }
}
