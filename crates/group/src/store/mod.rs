//! The blocking half of a member. It decides nothing: it runs jobs against a disk.
//!
//! | where | what |
//! |---|---|
//! | segments | the batches, written once, where readers find them |
//! | the register `snapshot` | the application's state, and its point |
//! | the register `raft` | the term, the roster, and the few entries that are not batches |
//!
//! A batch is stored without index or term. A start finds those by counting on from the snapshot. So each file is
//! synced before the next is touched, and wherever a crash falls the folder holds a prefix of a log that the member had.

mod head;
mod recovery;
mod snapshots;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};

use bytes::Bytes;
use scree_base::Signed;
use scree_log::{Cursor, Disk, Log, Span};

use self::head::Head;
use self::snapshots::Snapshots;
use crate::entry::{Entry, Kind, Point, Snapshot};
use crate::job::{Done, Job, Step, Worker};
use crate::roster::Roster;

/// One member's folder. Clones are handles to it, for the threads of the two workers.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    log: Log,
    head: Mutex<Head>,
    snapshots: Mutex<Snapshots>,
    /// The index of the stored snapshot, which a commit can read while the next is being written.
    compacted: AtomicU64,
    /// A segment cannot be cut while it is being sealed. The cut is the writer, so that it goes ahead of more tending.
    sealing: RwLock<()>,
}

/// What a start finds, for [`Member::new`](crate::Member::new). All of it is synced.
pub struct Recovered {
    pub term: u64,
    pub roster: Option<Signed<Roster>>,
    pub snapshot: Snapshot,
    pub entries: Vec<Entry>,
    /// The positions that were given up since they are damaged, or follow damage.
    pub dropped: Option<Span>,
}

/// What a start does if the batches after the snapshot are damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnDamage {
    /// Keeps what comes before. To a group that is just an old disk.
    Truncate,
    /// For a lone member, which may have the only copy.
    Refuse,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the data folder has a log but no snapshot; restore it whole, or empty it to catch up from the others")]
    NoSnapshot,
    #[error("the data folder already belongs to a group")]
    AlreadyFounded,
    #[error("the log is damaged after position {0}")]
    Damaged(u64),
    #[error("the data folder cannot be used: {0}")]
    Disk(#[from] io::Error),
}

/// Makes a folder a member's, with the application's `state` at `position`. The batches that it has beyond that stay.
/// Its log then beats an empty one in any election. It may be called again after a crash.
pub fn found(disk: Arc<dyn Disk>, position: u64, state: Bytes) -> Result<(), OpenError> {
    let first = Point { term: 1, ..Point::default() }.next(Kind::Adopt { position }, state);
    let Entry { point, body: state, .. } = first.ok_or_else(|| io::Error::other("the state is too large"))?;
    match Snapshots::open(disk)? {
        (_, Some(stored)) if stored.point != point => Err(OpenError::AlreadyFounded),
        (mut snapshots, _) => Ok(snapshots.store(0, &Snapshot { point, state })?),
    }
}

impl Store {
    /// `log` must be that of `disk`. Beyond the snapshot's position only this store may write to it.
    pub fn open(disk: Arc<dyn Disk>, log: Log, on_damage: OnDamage) -> Result<(Store, Recovered), OpenError> {
        Store::open_vetting(disk, log, on_damage, |_, entries| entries.len())
    }

    /// The same, but `vet` says how many of the entries belong together, and the rest count as damage.
    ///
    /// No crash leaves a batch under the wrong index or term, but a backup of files from different moments can. Only
    /// the batch's own bytes can show that, such as by naming the [`Member::end`](crate::Member::end) that it followed.
    pub fn open_vetting(
        disk: Arc<dyn Disk>,
        log: Log,
        on_damage: OnDamage,
        vet: impl FnOnce(&Snapshot, &[Entry]) -> usize,
    ) -> Result<(Store, Recovered), OpenError> {
        let (snapshots, snapshot) = Snapshots::open(disk.clone())?;
        if snapshot.is_none() && log.reach() > 0 {
            return Err(OpenError::NoSnapshot);
        }
        let (head, snapshot) = (Head::open(disk, &log)?, snapshot.unwrap_or_default());
        let recovery::Replay { entries, position, is_damaged } =
            recovery::replay(&log, snapshot.point, head.entries(), |entries| vet(&snapshot, entries))?;
        if (is_damaged || log.has_unreadable_end()) && on_damage == OnDamage::Refuse {
            return Err(OpenError::Damaged(position));
        }
        let dropped = Some(Span::new(position + 1, log.reach())).filter(|_| is_damaged);
        let (index, (term, roster)) = (snapshot.point.index + entries.len() as u64, head.promises());
        let (head, snapshots, compacted) = (head.into(), snapshots.into(), snapshot.point.index.into());
        let store = Store(Arc::new(Shared { log, head, snapshots, compacted, sealing: RwLock::default() }));
        // What is left over would otherwise be counted into the log that grows over it.
        store.take(&Step::Cut { index, position: Some(position) })?;
        lock(&store.0.head).sync(snapshot.point.index)?;
        // In a backup the snapshot can be later than the register.
        let term = term.max(entries.last().map_or(snapshot.point, |entry| entry.point).term);
        Ok((store, Recovered { term, roster, snapshot, entries, dropped }))
    }

    /// Blocks until the job is done or has failed.
    pub fn run(&self, mut job: Job) -> Done {
        let result = self.take_all(&mut job);
        Done { job, result }
    }

    /// To be called in place of [`Log::tend`], off the commit worker's thread.
    pub fn tend(&self) -> io::Result<bool> {
        let _sealing = self.0.sealing.read();
        self.0.log.tend()
    }

    /// The point of the stored snapshot. A start needs no batch up to there, so those may be pruned.
    pub fn compacted(&self) -> Point {
        lock(&self.0.snapshots).point()
    }

    fn take_all(&self, job: &mut Job) -> io::Result<()> {
        while let Some(step) = job.steps.front() {
            self.take(step)?;
            job.steps.pop_front();
        }
        if job.worker == Worker::Commit { self.sync_register() } else { Ok(()) }
    }

    /// A step that has failed can be taken again. Changes to the register gather until another file is touched.
    fn take(&self, step: &Step) -> io::Result<()> {
        let head = || lock(&self.0.head);
        match step {
            Step::Term(term) => head().set_term(*term),
            Step::Roster(roster) => head().set_roster(roster.clone()),
            Step::Entry(entry) => head().push(entry.clone()),
            Step::Batches { records, .. } => {
                self.sync_register()?;
                head().appender.append(records)?;
            }
            // Segments first. Their batches would pass for those of whatever the register says next.
            Step::Cut { index, position } => {
                position.map_or(Ok(()), |position| self.cut_segments(position))?;
                head().cut_after(*index);
            }
            Step::Clear { version } => {
                let position = lock(&self.0.snapshots).settle(*version)?.position;
                self.take(&Step::Cut { index: 0, position: Some(position) })?;
            }
            Step::Compact { version, snapshot } => self.store_snapshot(*version, snapshot)?,
            // The batches lead to the adoption, so they go last. Until they have, its entry tells a start to cut them.
            Step::Adopt { version, snapshot } => {
                head().sync(0)?;
                self.store_snapshot(*version, snapshot)?;
                self.cut_segments(snapshot.point.position)?;
            }
            Step::Install { version, snapshot } => {
                self.cut_segments(snapshot.point.position)?;
                self.sync_register()?;
                self.store_snapshot(*version, snapshot)?;
            }
        }
        Ok(())
    }

    fn sync_register(&self) -> io::Result<()> {
        lock(&self.0.head).sync(self.0.compacted.load(Ordering::Acquire))
    }

    fn store_snapshot(&self, version: u64, snapshot: &Snapshot) -> io::Result<()> {
        let mut snapshots = lock(&self.0.snapshots);
        snapshots.store(version, snapshot)?;
        self.0.compacted.store(snapshots.point().index, Ordering::Release);
        Ok(())
    }

    fn cut_segments(&self, mut position: u64) -> io::Result<()> {
        if self.0.log.reach() > position {
            lock(&self.0.head).appender.finish();
            // A position of another history can lie within a batch of this one.
            position = Cursor::new(&self.0.log, position + 1).read()?.map_or(position, |record| record.span.first - 1);
        }
        let _sealing = self.0.sealing.write();
        self.0.log.cut_after(position)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a worker has panicked")
}
