//! What a member asks of its disk, and what comes back.

use std::collections::VecDeque;
use std::io;

use scree_base::Signed;
use scree_log::{Appender, Cut, Record, Tag};

use crate::entry::{Entry, Label, Point, Snapshot};
use crate::limits::ENTRY_OVERHEAD_BYTES;
use crate::roster::Roster;

/// Who runs a job. Each has one at a time, and the two should run side by side.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Worker {
    /// The syncs that commits and elections wait for.
    Commit,
    /// Compaction.
    Background,
}

/// For [`Store::run`](crate::Store::run).
#[must_use]
pub struct Job {
    pub(crate) worker: Worker,
    /// Those that are left. A job that fails is run again before any other of its worker.
    pub(crate) steps: VecDeque<Step>,
    /// It is synced side by side with the steps.
    pub(crate) commit_marker: Option<Point>,
    pub(crate) label: Option<Box<Label>>,
    /// Where the stored log ends afterwards.
    pub(crate) end: Point,
    /// The last of its batches that is stored, should it fail before its end.
    pub(crate) reached: Option<Point>,
    /// An election or a note waits for its batches.
    pub(crate) is_blocking: bool,
}

/// For [`Member::handle_done`](crate::Member::handle_done).
#[must_use]
pub struct Done {
    pub(crate) job: Job,
    pub(crate) result: io::Result<()>,
}

impl Job {
    /// How much it appends to the segments.
    pub fn batch_bytes(&self) -> usize {
        self.steps.iter().map(|step| if let Step::Batches(batches) = step { batches.bytes } else { 0 }).sum()
    }

    /// Whether it may take something out of the log.
    pub fn cuts(&self) -> bool {
        self.steps.iter().any(Step::cuts)
    }

    /// Whether it puts a snapshot in place that the stored log may not lead to.
    pub fn replaces_state(&self) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::Adopt { .. } | Step::Install { .. }))
    }
}

impl Done {
    pub fn worker(&self) -> Worker {
        self.job.worker
    }
}

/// Consecutive batches. Each is tagged with its point's digest, so that a start cannot take it for another entry.
#[derive(Default)]
pub struct Batches {
    pub records: Vec<Record>,
    pub points: Vec<Point>,
    pub bytes: usize,
}

impl Batches {
    pub fn append_to(&self, appender: &mut Appender) -> io::Result<()> {
        let tags: Vec<Tag> = self.points.iter().map(|point| point.digest).collect();
        appender.append_tagged(&self.records, &tags)
    }

    /// Keeps as many as reach `bytes`, and gives any others.
    pub fn split_after(&mut self, bytes: usize) -> Option<Batches> {
        let mut kept = 0;
        let mut reaches = |record: &Record| (kept += ENTRY_OVERHEAD_BYTES + record.body.len(), kept >= bytes).1;
        let count = 1 + self.records.split_last()?.1.iter().position(&mut reaches)?;
        let rest = std::mem::replace(&mut self.bytes, kept) - kept;
        Some(Batches { records: self.records.split_off(count), points: self.points.split_off(count), bytes: rest })
    }

    /// Ignores any other entry than a batch.
    pub fn push(&mut self, entry: &Entry) {
        if let Some(span) = entry.span() {
            self.records.push(Record { span, body: entry.body.clone() });
            self.points.push(entry.point);
            self.bytes += entry.bytes();
        }
    }
}

pub enum Step {
    Term(u64),
    Roster(Signed<Roster>),
    /// For one write and one sync.
    Batches(Batches),
    /// A second copy of some that were stored before.
    Rewrite(Batches),
    /// Any but a batch.
    Entry(Entry),
    /// Forgets the entries after `index`. The batches among them, if any, are those after `position`.
    Cut {
        index: u64,
        position: Option<u64>,
        cut: Cut,
    },
    /// Forgets all entries after the stored snapshot, and lets none with a lower version follow.
    Clear {
        version: u64,
    },
    /// A snapshot that the stored log leads to. Of two snapshots, the one with the higher version stays.
    Compact {
        version: u64,
        snapshot: Snapshot,
    },
    /// A snapshot that a stored [`Kind::Adopt`](crate::Kind::Adopt) has become.
    Adopt {
        version: u64,
        snapshot: Snapshot,
    },
    /// A snapshot from the leader. A cut has left no entry beyond it.
    Install {
        version: u64,
        snapshot: Snapshot,
    },
}

impl Step {
    /// Whether it may take something out of the log.
    pub fn cuts(&self) -> bool {
        matches!(self, Step::Cut { .. } | Step::Clear { .. } | Step::Adopt { .. } | Step::Install { .. })
    }
}
