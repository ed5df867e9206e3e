//! Finds the fewest nodes, providers and regions that explain why checks have failed.
//!
//! A failure shows only on a link, so both of its ends are in question. And crowded cores or flapping links fail checks
//! everywhere. So a suspect is named only if its links fail far more often than the others do at the same time.

use std::collections::BTreeMap;

use scree_base::NodeId;

/// Of the G statistic, less what is due for picking one suspect among many. Chance reaches it about once in a
/// million tries.
const EVIDENCE_MIN: f64 = 22.0;
/// The share of a culprit's crossings that fail, at least: outright, and as a multiple of the others' share in the same periods.
const FAILURES_MIN: f64 = 0.04;
const CONTRAST_MIN: f64 = 3.0;
/// In which it stands out, at least. One pause of its machine is no fault.
const PERIODS_MIN: usize = 3;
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
    pub fate: Fate,
    /// Crossings are compared only within one, since checks crowd round a suspect just when all are failing.
    pub period: u64,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Fate {
    Passed,
    Late,
    Lost,
}

/// By period.
type Counts = BTreeMap<u64, Count>;

#[derive(Clone, Copy, Default)]
struct Count {
    all: f64,
    failed: f64,
}

/// Each is named on the crossings that the earlier ones have no part in.
/// Those fail whose fate is `failure` or worse. `peers` says how many of a suspect's kind there are.
pub fn find(mut crossings: Vec<&Crossing>, failure: Fate, peers: impl Fn(Suspect) -> usize) -> Vec<Suspect> {
    let next = || {
        let culprit = likeliest(&crossings, failure, &peers)?;
        crossings.retain(|crossing| !crossing.suspects.contains(&culprit));
        Some(culprit)
    };
    std::iter::from_fn(next).take(CULPRITS_MAX).collect()
}

fn likeliest(crossings: &[&Crossing], failure: Fate, peers: impl Fn(Suspect) -> usize) -> Option<Suspect> {
    let failed = crossings.iter().filter(|it| it.fate >= failure).flat_map(|crossing| &crossing.suspects);
    let (mut counts, mut totals) = (BTreeMap::from_iter(failed.map(|&it| (it, Counts::new()))), Counts::new());
    for crossing in crossings {
        let add = |counts: &mut Counts| {
            let count = counts.entry(crossing.period).or_default();
            (count.all, count.failed) = (count.all + 1.0, count.failed + f64::from(crossing.fate >= failure));
        };
        add(&mut totals);
        for suspect in &crossing.suspects {
            counts.get_mut(suspect).into_iter().for_each(add);
        }
    }
    let weigh = |(suspect, own): (Suspect, Counts)| {
        let evidence = evidence(&own, &totals)? - 2.0 * (peers(suspect) as f64).ln();
        (evidence >= EVIDENCE_MIN).then_some((evidence, suspect))
    };
    counts.into_iter().filter_map(weigh).max_by(|one, other| one.0.total_cmp(&other.0)).map(|(_, it)| it)
}

/// The G statistic, if the suspect stands out at all.
fn evidence(own: &Counts, totals: &Counts) -> Option<f64> {
    let (mut by_chance, mut like_others, mut bad_periods) = (0.0, 0.0, 0);
    for (period, own) in own {
        let Count { all, failed } = totals[period];
        by_chance += own.all * failed / all;
        let expected = own.all * (failed - own.failed) / (all - own.all).max(1.0);
        like_others += expected;
        bad_periods += usize::from(own.failed > CONTRAST_MIN * expected);
    }
    let (own, total) = (sum(own), sum(totals));
    let excess = own.failed - by_chance;
    let (others_failed, own_passed) = (total.failed - own.failed, own.all - own.failed);
    let others_passed = total.all - own.all - others_failed;
    let cells = [(own.failed, excess), (own_passed, -excess), (others_failed, -excess), (others_passed, excess)];
    let term = |(seen, excess): (f64, f64)| if seen > 0.0 { seen * (seen / (seen - excess)).ln() } else { 0.0 };
    let stands_out = excess > 0.0 && own.failed >= (FAILURES_MIN * own.all).max(CONTRAST_MIN * like_others);
    (stands_out && bad_periods >= PERIODS_MIN).then(|| 2.0 * cells.into_iter().map(term).sum::<f64>())
}

fn sum(counts: &Counts) -> Count {
    Count { all: counts.values().map(|it| it.all).sum(), failed: counts.values().map(|it| it.failed).sum() }
}
