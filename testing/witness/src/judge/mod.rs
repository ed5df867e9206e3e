//! Holds a record against the promises. It needs nothing but the record.

mod answers;
mod leases;
mod output;
mod particulars;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use crate::record::{Entry, Event};

/// Each way in which a promise can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    /// A read skipped or repeated a position.
    Gap,
    /// One message stands at two positions.
    Duplicate,
    /// A producer's message stands before an earlier one of its own, or without it.
    Reordered,
    /// A message stands before one that was accepted before it was first submitted.
    Overtaken,
    /// Two reads disagree about a position.
    Forked,
    /// A message was output with another payload than it was submitted with.
    Altered,
    /// A message was output that nobody had submitted by then.
    Forged,
    /// A saved message was never output.
    Lost,
    /// A producer was told that its message is saved, and the stream has another under that number.
    Mistaken,
    /// With no loss of the sender's disk to excuse it.
    AcceptedWentBack,
    SavedWentBack,
    /// The counts do not obey saved <= accepted <= submitted.
    ImpossibleCounts,
    /// A message was saved though the receiver had been away since before it was submitted.
    SavedEarly,
    /// A receipt is missing or invalid, or stops short of the message that it was given for.
    BadReceipt,
    WindowExceeded,
    /// A legal request was refused as illegal, or a refusal points at a message that is accepted.
    FalseRefusal,
    /// A read said that the stream ends before something that was known to be in it.
    StaleRead,
    /// A position that should be readable gave an error.
    Unreadable,
    /// A producer was told a wrong position, or none for a message that was still kept.
    Misplaced,
    /// A time of acceptance is missing, differs between reads, or is not between submission and output.
    Misdated,
    /// A heartbeat called a sender alive that had been away for 2 s.
    FalselyAlive,
    /// The stream was said to go further than it ever did.
    FalseEnd,
    /// A new holder's token is no higher than an earlier one's.
    TokenFell,
    /// A lease went to a standby while another's still ran.
    TwoActive,
    /// A confirmation was taken under a token that had been superseded.
    Unfenced,
    /// A new holder was started beyond both its own position and what had been confirmed.
    Skipped,
    /// A relay was excluded that had never been corrupted.
    HonestExcluded,
    /// An exclusion has no end, or lasts over a year.
    ExcludedForGood,
    /// The evidence for an exclusion does not verify, or names another relay.
    BadEvidence,
}

#[derive(Default)]
pub struct Verdict {
    /// How often each occurred, and its first case.
    pub breaches: BTreeMap<Breach, (u64, String)>,
    /// How much there was to judge.
    pub counts: BTreeMap<&'static str, u64>,
}

/// The record must end with the stream drained and read to its end, or what was still under way counts as lost.
pub fn judge(record: &[Entry]) -> Verdict {
    let mut verdict = Verdict::default();
    let stream = output::rebuild_stream(record, &mut verdict);
    answers::check(record, &stream, &mut verdict);
    particulars::check(record, &stream, &mut verdict);
    leases::check(record, &mut verdict);
    check_exclusions(record, &mut verdict);
    verdict
}

fn check_exclusions(record: &[Entry], verdict: &mut Verdict) {
    const YEAR_S: f64 = 366.0 * 86_400.0;
    let mut corrupted = HashSet::new();
    for entry in record {
        match &entry.event {
            Event::Corrupted { relay } => _ = corrupted.insert(relay),
            Event::Excluded { relay, term_s, convicts } => {
                verdict.count("exclusions", 1);
                let is_named = |text: &String| text.split(|c: char| !c.is_alphanumeric()).any(|word| word == &**relay);
                verdict.require(corrupted.contains(relay), Breach::HonestExcluded, entry);
                verdict.require(term_s.is_some_and(|term_s| term_s <= YEAR_S), Breach::ExcludedForGood, entry);
                verdict.require(convicts.as_ref().is_some_and(is_named), Breach::BadEvidence, entry);
            }
            _ => {}
        }
    }
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.breaches.is_empty()
    }

    fn require(&mut self, holds: bool, breach: Breach, entry: &Entry) {
        if !holds {
            let (count, _) = self.breaches.entry(breach).or_insert_with(|| (0, describe(entry)));
            *count += 1;
        }
    }

    fn count(&mut self, what: &'static str, more: u64) {
        *self.counts.entry(what).or_default() += more;
    }
}

/// Cut short, since a run can hold hundreds of digests.
fn describe(entry: &Entry) -> String {
    format!("at {:.3} s: {:?}", entry.at_s, entry.event).chars().take(300).collect()
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let counts: Vec<_> = self.counts.iter().map(|(what, count)| format!("{count} {what}")).collect();
        write!(out, "{}", counts.join(", "))?;
        self.breaches
            .iter()
            .try_for_each(|(breach, (count, first))| write!(out, "\n  BREACH {breach:?}, {count} times, first {first}"))
    }
}
