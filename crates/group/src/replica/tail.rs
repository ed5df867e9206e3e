//! The log in memory: a snapshot, the entries after it, and some before it for followers that lag.

use std::collections::VecDeque;

use scree_log::Cut;

use crate::entry::{Entry, Kind, Point, Snapshot};
use crate::job::Step;

/// Invariant: `start.index <= snapshot.point.index <= end().index`, and the entries follow `start` without a gap.
pub struct Tail {
    snapshot: Snapshot,
    start: Point,
    /// Each with the bytes of all that came before it.
    entries: VecDeque<(u64, Entry)>,
    bytes: u64,
    /// The indices of the [`Kind::Adopt`] entries.
    adoptions: Vec<u64>,
}

impl Tail {
    pub fn new(snapshot: Snapshot) -> Tail {
        Tail { start: snapshot.point, snapshot, entries: VecDeque::new(), bytes: 0, adoptions: Vec::new() }
    }

    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    /// The point before the first entry.
    pub fn start(&self) -> Point {
        self.start
    }

    pub fn end(&self) -> Point {
        self.entries.back().map_or(self.start, |(_, entry)| entry.point)
    }

    pub fn entry(&self, index: u64) -> Option<&Entry> {
        self.slot(index).map(|(_, entry)| entry)
    }

    /// Those after the snapshot.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.range((self.snapshot.point.index - self.start.index) as usize..).map(|(_, entry)| entry)
    }

    pub fn point(&self, index: u64) -> Option<Point> {
        if index == self.start.index { Some(self.start) } else { self.entry(index).map(|entry| entry.point) }
    }

    pub fn holds(&self, point: Point) -> bool {
        self.point(point.index) == Some(point)
    }

    pub fn bytes_after(&self, index: u64) -> usize {
        self.slot(index.max(self.start.index) + 1).map_or(0, |(before, _)| (self.bytes - before) as usize)
    }

    pub fn is_adopting(&self) -> bool {
        !self.adoptions.is_empty()
    }

    pub fn push(&mut self, entry: Entry) {
        assert_eq!(entry.point.index, self.end().index + 1, "the log has no gaps");
        self.adoptions.extend(matches!(entry.kind, Kind::Adopt { .. }).then_some(entry.point.index));
        let before = self.bytes;
        self.bytes += entry.bytes() as u64;
        self.entries.push_back((before, entry));
    }

    /// Gives the step that does the same on disk. `successor` is a point of the log that takes their place, and
    /// `cut` holds only if that log is sure to have whatever was committed.
    pub fn cut_after(&mut self, index: u64, successor: Point, cut: Cut) -> Step {
        assert!(index >= self.snapshot.point.index, "what is committed stays");
        self.bytes -= self.bytes_after(index) as u64;
        self.adoptions.retain(|&adoption| adoption <= index);
        let dropped = self.entries.drain((index - self.start.index) as usize..);
        let batches: Vec<_> = dropped.filter_map(|(_, entry)| Some((entry.span()?, entry.point))).collect();
        let cut = if batches.iter().all(|&(_, point)| successor.supersedes(point)) { cut } else { Cut::Doubtful };
        Step::Cut { index, position: batches.first().map(|(span, _)| span.first - 1), cut }
    }

    /// Of the entries that the snapshot covers it keeps `slack_bytes`, and those after `synced`.
    pub fn compact(&mut self, snapshot: Snapshot, synced: u64, slack_bytes: usize) {
        assert!(self.holds(snapshot.point));
        let kept_bytes = self.bytes_after(snapshot.point.index) + slack_bytes;
        while self.start.index < synced && self.bytes_after(0) > kept_bytes {
            self.start = self.entries.pop_front().expect("it has bytes").1.point;
        }
        self.snapshot = snapshot;
    }

    /// Makes the last adoption that is committed the snapshot. No entry before it is kept, so that no append holds
    /// both an adoption and a batch that follows it.
    pub fn adopt(&mut self, committed: u64) -> Option<Snapshot> {
        let index = self.adoptions.extract_if(.., |adoption| *adoption <= committed).last()?;
        let Entry { point, body, .. } = self.entry(index).expect("an adoption is in the log").clone();
        self.compact(Snapshot { point, state: body }, index, 0);
        Some(self.snapshot.clone())
    }

    fn slot(&self, index: u64) -> Option<&(u64, Entry)> {
        self.entries.get(usize::try_from(index.checked_sub(self.start.index + 1)?).ok()?)
    }
}
