//! What a member asks of its disk, and what comes back.

use std::collections::VecDeque;
use std::io;

use scree_base::Signed;
use scree_log::Record;

use crate::entry::{Entry, Point, Snapshot};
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
    /// Where the stored log ends afterwards.
    pub(crate) end: Point,
}

/// For [`Member::handle_done`](crate::Member::handle_done).
#[must_use]
pub struct Done {
    pub(crate) job: Job,
    pub(crate) result: io::Result<()>,
}

pub enum Step {
    Term(u64),
    Roster(Signed<Roster>),
    /// Consecutive ones, for one write and one sync.
    Batches {
        records: Vec<Record>,
        bytes: usize,
    },
    /// Any but a batch.
    Entry(Entry),
    /// Forgets the entries after `index`. The batches among them, if any, are those after `position`.
    Cut {
        index: u64,
        position: Option<u64>,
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
