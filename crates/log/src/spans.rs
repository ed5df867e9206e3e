//! Runs of positions.

use std::fmt;
use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The positions from `first` to `last`, both included. It is empty if `last` is the smaller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub first: u64,
    pub last: u64,
}

impl Span {
    pub const fn new(first: u64, last: u64) -> Span {
        Span { first, last }
    }

    pub const fn is_empty(self) -> bool {
        self.last < self.first
    }

    pub const fn contains(self, position: u64) -> bool {
        self.first <= position && position <= self.last
    }
}

impl From<&RangeInclusive<u64>> for Span {
    fn from(range: &RangeInclusive<u64>) -> Span {
        Span::new(*range.start(), *range.end())
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} to {}", self.first, self.last)
    }
}

/// A set of positions, as spans that are in order and do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Spans(RangeInclusiveSet<u64>);

impl Spans {
    pub fn insert(&mut self, span: Span) {
        if !span.is_empty() {
            self.0.insert(span.first..=span.last);
        }
    }

    pub fn remove(&mut self, span: Span) {
        if !span.is_empty() {
            self.0.remove(span.first..=span.last);
        }
    }

    /// The part of `span` that is not in this set.
    pub fn gaps_in(&self, span: Span) -> Spans {
        Spans::from_iter([span]).without(self)
    }

    pub fn within(&self, other: &Spans) -> Spans {
        self.without(&self.without(other))
    }

    pub fn without(&self, other: &Spans) -> Spans {
        let mut rest = self.clone();
        other.iter().for_each(|span| rest.remove(span));
        rest
    }

    pub fn positions(&self) -> u64 {
        self.iter().map(|span| span.last - span.first).fold(0, |sum, more| sum.saturating_add(more).saturating_add(1))
    }

    /// The span that contains `position`.
    pub fn around(&self, position: u64) -> Option<Span> {
        self.0.get(&position).map(Span::from)
    }

    /// The span that contains `position`, or else the next one.
    pub fn at_or_after(&self, position: u64) -> Option<Span> {
        self.0.overlapping(position..=u64::MAX).next().map(Span::from)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Span> + '_ {
        self.0.iter().map(Span::from)
    }

    /// From the first position to the last.
    pub fn hull(&self) -> Option<Span> {
        Some(Span::new(self.iter().next()?.first, self.iter().next_back()?.last))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Serialize for Spans {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Spans {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Spans, D::Error> {
        Vec::<Span>::deserialize(deserializer).map(Spans::from_iter)
    }
}

impl FromIterator<Span> for Spans {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Spans {
        let mut set = Spans::default();
        spans.into_iter().for_each(|span| set.insert(span));
        set
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn spans_behave_like_a_set(changes: Vec<(bool, u8, u8)>) {
            let (mut spans, mut model) = (Spans::default(), BTreeSet::new());
            for (insert, first, last) in changes {
                let span = Span::new(first.into(), last.into());
                if insert {
                    spans.insert(span);
                    model.extend(span.first..=span.last);
                } else {
                    spans.remove(span);
                    model.retain(|&position| !span.contains(position));
                }
            }
            prop_assert!(spans.iter().is_sorted_by(|one, next| one.last + 1 < next.first));
            let gaps = spans.gaps_in(Span::new(0, 255));
            for position in 0..=255 {
                prop_assert_eq!(spans.around(position).is_some(), model.contains(&position));
                prop_assert_ne!(gaps.around(position).is_some(), model.contains(&position));
            }
        }
    }
}
