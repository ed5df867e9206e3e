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

    /// Gives the step that does the same on disk. `successor` is a point of the log that takes their place.
    pub fn cut_after(&mut self, index: u64, successor: Point) -> Step {
        assert!(index >= self.snapshot.point.index, "what is committed stays");
        let end = self.end().rank();
        self.bytes -= self.bytes_after(index) as u64;
        self.adoptions.retain(|&adoption| adoption <= index);
        let mut dropped = self.entries.drain((index - self.start.index) as usize..).map(|(_, entry)| entry);
        let first_batch = dropped.find_map(|entry| Some((entry.span()?.first - 1, entry.point.term)));
        let cut =
            match first_batch.is_some_and(|(_, term)| successor.supersedes(term) && successor.supersedes(end.term)) {
                true if successor.index == index + 1 => Cut::Void,
                // A snapshot covers batches that it does not bring.
                true => Cut::Superseded,
                false => Cut::Doubtful,
            };
        Step::Cut { index, position: first_batch.map(|(position, _)| position), cut }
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
