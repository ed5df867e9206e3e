//! Runs of positions.

use std::fmt;

use serde::Serialize;

/// The positions from `first` to `last`, both included. It is empty if `last` is the smaller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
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

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} to {}", self.first, self.last)
    }
}

/// A set of positions, as spans that are in order and do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Spans(Vec<Span>);

impl Spans {
    pub fn insert(&mut self, span: Span) {
        if span.is_empty() {
            return;
        }
        let start = self.0.partition_point(|old| old.last.saturating_add(1) < span.first);
        let end = self.0.partition_point(|old| old.first <= span.last.saturating_add(1));
        let join = |all: Span, old: &Span| Span::new(all.first.min(old.first), all.last.max(old.last));
        let joined = self.0[start..end].iter().fold(span, join);
        self.0.splice(start..end, [joined]);
    }

    pub fn remove(&mut self, span: Span) {
        if span.is_empty() {
            return;
        }
        let remains = |old: Span| {
            let below = (old.first < span.first).then(|| Span::new(old.first, old.last.min(span.first - 1)));
            let above = (old.last > span.last).then(|| Span::new(old.first.max(span.last + 1), old.last));
            below.into_iter().chain(above)
        };
        self.0 = self.iter().flat_map(remains).collect();
    }

    /// The part of `span` that is not in this set.
    pub fn gaps_in(&self, span: Span) -> Spans {
        let mut gaps = Spans::from_iter([span]);
        self.iter().for_each(|held| gaps.remove(held));
        gaps
    }

    /// The span that contains `position`.
    pub fn around(&self, position: u64) -> Option<Span> {
        self.at_or_after(position).filter(|span| span.contains(position))
    }

    /// The span that contains `position`, or else the next one.
    pub fn at_or_after(&self, position: u64) -> Option<Span> {
        self.0.get(self.0.partition_point(|span| span.last < position)).copied()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Span> + '_ {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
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
            prop_assert!(spans.0.windows(2).all(|pair| pair[0].last + 1 < pair[1].first));
            let gaps = spans.gaps_in(Span::new(0, 255));
            for position in 0..=255 {
                prop_assert_eq!(spans.around(position).is_some(), model.contains(&position));
                prop_assert_ne!(gaps.around(position).is_some(), model.contains(&position));
            }
        }
    }
}
