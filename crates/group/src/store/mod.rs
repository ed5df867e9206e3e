//! The blocking half of a member. It decides nothing: it runs jobs against a disk.
//!
//! | where | what |
//! |---|---|
//! | segments | the batches, written once, where readers find them |
//! | the register `snapshot` | the application's state, and its point |
//! | the register `raft` | the term, the roster, and the few entries that are not batches |
//! | the slate `vouched` | a point that was committed, if the application has asked for one |
//!
//! A batch is stored without index or term. A start finds those by counting on from the snapshot, and checks them by the
//! batch's tag. Each file is synced before the next is touched, so wherever a crash falls the folder holds a prefix of a
//! log that the member had.

mod head;
mod recovery;
mod snapshots;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};

use bytes::Bytes;
use scree_base::{NodeId, Signed};
use scree_log::{Appender, BadFile, Cut, Disk, Log, Record, Slate, Span, is_full};

use self::head::Head;
use self::snapshots::Snapshots;
use crate::entry::{Entry, Kind, Label, Point, Rank, Snapshot, recovery_epoch_of};
use crate::job::{Batches, Done, Job, Step, Worker};
use crate::limits::{APPEND_BYTES, WRITE_BYTES};
use crate::roster::Roster;
use crate::stranded::{Stranded, batch_after};

/// One member's folder. Clones are handles to it, for the threads of the two workers.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    log: Log,
    head: Mutex<Head>,
    snapshots: Mutex<Snapshots>,
    /// With the last point that was written.
    commit_marker: Mutex<(Slate<Point>, Point)>,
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
    pub vouched: Point,
    /// The positions that were set aside since they are damaged, or follow damage.
    pub dropped: Option<Span>,
    pub stranded: Stranded,
}

/// For an application that keeps the segments up to the snapshot, and more files beside them.
pub trait Hooks {
    /// A compaction has been stored. No later snapshot is stored meanwhile.
    fn compacted(&self, _: &Snapshot) -> io::Result<()> {
        Ok(())
    }

    /// A snapshot is about to be stored that the segments may not lead to. Those up to its position are not cut.
    fn replacing(&self, _: &Snapshot) -> io::Result<()> {
        Ok(())
    }

    /// That snapshot has been stored. Further batches are those of a new writer.
    fn replaced(&self, _: &Snapshot) -> io::Result<()> {
        Ok(())
    }

    /// Syncs the label of a commit marker while `other` runs. If it fails, it need not have run that.
    fn keep_label(&self, _: &Label, other: &mut dyn FnMut()) -> io::Result<()> {
        other();
        Ok(())
    }

    /// Runs any write but one of batches. It may make room on a full disk, and run it again.
    fn with_room(&self, write: &dyn Fn() -> io::Result<()>) -> io::Result<()> {
        write()
    }

    /// The same for batches that hold up an election or a note. It may take a leader and a session to cure a full disk.
    fn with_room_for_batches(&self, write: &dyn Fn() -> io::Result<()>) -> io::Result<()> {
        write()
    }
}

impl Hooks for () {}

/// What a start does if the batches after the snapshot are damaged. Read errors fail it in either case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnDamage {
    /// Keeps what comes before, and sets the rest aside. To a group that is just an old disk.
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
    #[error(
        "the data folder is that of the {0}; put this end's own in its place, or an empty one to catch up from the others"
    )]
    OtherEnd(NodeId),
    #[error(
        "far more of the log follows the snapshot than the window allows; if a backup was restored over this data folder, \
         restore it into an empty one, and otherwise start once with the earlier window_bytes"
    )]
    TooLong,
    #[error("the log is damaged after position {0}")]
    Damaged(u64),
    #[error(
        "read errors may hide what the log holds after position {0}; mend the disk, or if the other members are \
         current, empty the data folder to catch up from them"
    )]
    Unreadable(u64),
    #[error("the data folder cannot be used: {0}")]
    Disk(#[from] io::Error),
}

/// Makes a folder a member's, with the application's `state` at `position`. Its log then beats an empty one in any
/// election. It may be called again after a crash.
pub fn found(disk: Arc<dyn Disk>, position: u64, state: Bytes) -> Result<(), OpenError> {
    found_after(disk, position, state, None, |_| Ok(()))
}

/// The same for a folder that has a `log`, with the batches that follow `position`. They are written again, with tags.
/// The first start cuts all others beyond that position. Of two such folders, the one with the higher `rank` wins.
pub fn found_with_batches(
    disk: Arc<dyn Disk>,
    log: &Log,
    (position, state): (u64, Bytes),
    rank: Rank,
    records: impl IntoIterator<Item = Record>,
) -> Result<(), OpenError> {
    found_after(disk, position, state, Some(rank), |mut end| {
        let (mut appender, mut records) = (Appender::background(log), records.into_iter().peekable());
        while records.peek().is_some() {
            let mut batches = Batches::default();
            while let Some(record) = records.next_if(|_| batches.bytes < WRITE_BYTES) {
                let entry = batch_after(end, record).expect("the batches follow on");
                batches.push(&entry);
                end = entry.point;
            }
            batches.append_to(&mut appender)?;
        }
        appender.finish();
        Ok(())
    })
}

/// The snapshot is written last, since that is what makes the folder a member's.
fn found_after(
    disk: Arc<dyn Disk>,
    position: u64,
    state: Bytes,
    inherited: Option<Rank>,
    prepare: impl FnOnce(Point) -> io::Result<()>,
) -> Result<(), OpenError> {
    let first = Point { term: 1, inherited, ..Point::default() }.next(Kind::Adopt { position }, state);
    let Entry { point, body: state, .. } = first.ok_or_else(|| io::Error::other("the state is too large"))?;
    match Snapshots::open(disk)? {
        (_, Some(stored)) if stored.point != point => Err(OpenError::AlreadyFounded),
        (mut snapshots, _) => {
            Ok(prepare(point).and_then(|()| snapshots.store(0, &Snapshot { point, state })).map(drop)?)
        }
    }
}

/// Precedes whatever else a start does. Both ends have the same stream, so only the roster tells their folders apart.
pub fn check_end(disk: Arc<dyn Disk>, end: NodeId) -> Result<(), OpenError> {
    let stored = Head::stored_promises(disk)?.1.map(|roster| roster.unverified().end);
    stored.filter(|&stored| stored != end).map_or(Ok(()), |other| Err(OpenError::OtherEnd(other)))
}

/// Whether a member has run on the folder.
pub fn has_served(disk: Arc<dyn Disk>) -> io::Result<bool> {
    Ok(Head::stored_promises(disk)?.1.is_some())
}

/// That of the last term which the folder has seen.
pub fn stored_recovery_epoch(disk: Arc<dyn Disk>) -> io::Result<u32> {
    Head::stored_promises(disk).map(|(term, _)| recovery_epoch_of(term))
}

/// Whether the folder has a snapshot.
pub fn is_founded(disk: Arc<dyn Disk>) -> io::Result<bool> {
    Ok(stored_snapshot(disk)?.is_some())
}

pub fn stored_snapshot(disk: Arc<dyn Disk>) -> io::Result<Option<Snapshot>> {
    Ok(Snapshots::open(disk)?.1)
}

impl Store {
    /// `log` must be that of `disk`. Beyond the snapshot's position only this store may write to it.
    pub fn open(disk: Arc<dyn Disk>, log: Log, on_damage: OnDamage) -> Result<(Store, Recovered), OpenError> {
        Store::open_within(disk, log, on_damage, usize::MAX)
    }

    /// The same, but fails if more than `bytes_max` follow the snapshot, since all of that is read into memory.
    pub fn open_within(
        disk: Arc<dyn Disk>,
        log: Log,
        on_damage: OnDamage,
        bytes_max: usize,
    ) -> Result<(Store, Recovered), OpenError> {
        let (snapshots, snapshot) = Snapshots::open(disk.clone())?;
        if snapshot.is_none() && log.reach() > 0 {
            return Err(OpenError::NoSnapshot);
        }
        let (slate, vouched) = open_commit_marker(disk.clone())?;
        let (mut head, snapshot) = (Head::open(disk, &log)?, snapshot.unwrap_or_default());
        let recovery::Replay { entries, position, is_damaged, is_unreadable } =
            recovery::replay(&log, snapshot.point, head.entries(), bytes_max)?;
        if is_unreadable {
            return Err(OpenError::Unreadable(position));
        } else if is_damaged && on_damage == OnDamage::Refuse {
            return Err(OpenError::Damaged(position));
        }
        let dropped = Some(Span::new(position + 1, log.reach())).filter(|_| is_damaged);
        let (index, (term, roster)) = (snapshot.point.index + entries.len() as u64, head.promises());
        // In a backup the snapshot can be later than the register.
        let end = entries.last().map_or(snapshot.point, |entry| entry.point);
        let term = term.max(end.term);
        if is_damaged || log.offcuts()?.iter().any(|offcut| recovery::may_follow(offcut, position)) {
            head.strand_after(index);
        }
        let cut = match is_damaged {
            true if end.recovery_epoch() == recovery_epoch_of(term) => Cut::Stranded(end.recovery_epoch()),
            true => Cut::Doubtful,
            false => cut_for_adoption(snapshot.point),
        };
        recovery::cut_dead_copies(&log, snapshot.point, &entries, cut)?;
        let (head, snapshots, compacted) = (head.into(), snapshots.into(), snapshot.point.index.into());
        let commit_marker = Mutex::new((slate, vouched));
        let store =
            Store(Arc::new(Shared { log, head, snapshots, commit_marker, compacted, sealing: RwLock::default() }));
        // What is left over would otherwise be counted into the log that grows over it.
        store.take(&Step::Cut { index, position: Some(position), cut }, &())?;
        lock(&store.0.head).sync(snapshot.point.index)?;
        let bytes_left = bytes_max.saturating_sub(entries.iter().map(Entry::bytes).sum());
        let batches = recovery::stranded(&store.0.log, position, bytes_left)?;
        let stranded = Stranded { batches, registered: lock(&store.0.head).stranded().to_vec() };
        Ok((store, Recovered { term, roster, snapshot, entries, vouched, dropped, stranded }))
    }

    /// Blocks until the job is done or has failed.
    pub fn run(&self, job: Job) -> Done {
        self.run_with(job, &())
    }

    pub fn run_with(&self, mut job: Job, hooks: &dyn Hooks) -> Done {
        let (label, mut result) = (job.label.clone(), None);
        let mut run = || match job.commit_marker {
            Some(point) => self.vouch_beside(point, &mut job, hooks),
            None => self.take_all(&mut job, hooks),
        };
        // By itself the label may have the room that is kept for small files.
        let kept = label.map_or(Ok(()), |label| {
            let beside = hooks.keep_label(&label, &mut || result = Some(run()));
            beside.or_else(|_| hooks.with_room(&|| hooks.keep_label(&label, &mut || ())))
        });
        let result = result.unwrap_or_else(run).and(kept);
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

    /// See [`scree_log::Appender::finish_if`]. It does nothing while a job is being written.
    pub fn finish_segment_if(&self, is_due: &dyn Fn(scree_log::Span, u64) -> bool) -> io::Result<()> {
        self.0.head.try_lock().map_or(Ok(()), |mut head| head.appender.finish_if(is_due))
    }

    pub fn snapshot(&self) -> Option<Snapshot> {
        lock(&self.0.snapshots).stored().cloned()
    }

    /// Puts back what another program has removed or replaced. It leaves out whatever is being written.
    pub fn watch(&self) -> io::Result<()> {
        self.0.head.try_lock().map_or(Ok(()), |mut head| head.watch())?;
        if let Ok((slate, point)) = self.0.commit_marker.try_lock().as_deref_mut() {
            slate.put_back_if_removed(*point)?;
        }
        self.0.snapshots.try_lock().map_or(Ok(()), |mut snapshots| snapshots.watch())
    }

    /// Reads the small files from the device, and writes them again if they are damaged.
    pub fn mend(&self) -> io::Result<()> {
        lock(&self.0.head).mend()?;
        lock(&self.0.snapshots).mend()?;
        let (slate, point) = &mut *lock(&self.0.commit_marker);
        slate.mend(*point)
    }

    /// Writes no more batches to that file.
    pub fn leave(&self, file: BadFile) -> io::Result<()> {
        lock(&self.0.head).appender.leave(file)
    }

    fn vouch_beside(&self, point: Point, job: &mut Job, hooks: &dyn Hooks) -> io::Result<()> {
        lock(&self.0.commit_marker).1 = point;
        let mut taken = None;
        if !job.steps.is_empty() && job.steps.iter().all(|step| matches!(step, Step::Batches(_))) {
            let take = || {
                taken = Some(self.take_all(job, hooks));
                Ok(())
            };
            let is_vouched = lock(&self.0.commit_marker).0.write_beside(point, take).is_ok();
            job.commit_marker.take_if(|_| is_vouched);
        }
        // By itself it may have the room that is kept for small files.
        job.commit_marker.iter().try_for_each(|_| hooks.with_room(&|| lock(&self.0.commit_marker).0.write(point)))?;
        taken.unwrap_or_else(|| self.take_all(job, hooks))
    }

    fn take_all(&self, job: &mut Job, hooks: &dyn Hooks) -> io::Result<()> {
        while let Some(front) = job.steps.front_mut() {
            // A disk may have room for only a few segments beyond what it keeps.
            if let Step::Batches(batches) = front
                && let Some(rest) = batches.split_after(APPEND_BYTES.max(self.0.log.segment_bytes() as usize))
            {
                job.steps.insert(1, Step::Batches(rest));
            }
            let step = &job.steps[0];
            match step {
                Step::Batches(batches) => {
                    hooks.with_room(&|| self.sync_register())?;
                    let take = || self.take(step, hooks);
                    if job.is_blocking { hooks.with_room_for_batches(&take) } else { take() }?;
                    job.reached = batches.points.last().copied();
                }
                _ => hooks.with_room(&|| self.take(step, hooks))?,
            }
            job.steps.pop_front();
        }
        if job.worker == Worker::Commit { hooks.with_room(&|| self.sync_register()) } else { Ok(()) }
    }

    /// A step that has failed can be taken again. Changes to the register gather until another file is touched.
    fn take(&self, step: &Step, hooks: &dyn Hooks) -> io::Result<()> {
        let head = || lock(&self.0.head);
        match step {
            Step::Term(term) => head().set_term(*term),
            Step::Roster(roster) => head().set_roster(roster.clone()),
            Step::Entry(entry) => head().push(entry.clone()),
            Step::Batches(batches) => batches.append_to(&mut head().appender)?,
            // It may fail, since later writes must not wait for it. The application then finds the damage again.
            Step::Rewrite(batches) => {
                let mut appender = Appender::background(&self.0.log);
                batches.append_to(&mut appender).ok();
                appender.finish();
            }
            // The term that orders it goes first, and then the segments. Dead batches would pass for damage.
            Step::Cut { index, position, cut } => {
                if let Some(position) = position {
                    head().sync(0)?;
                    self.cut_segments(*position, *cut)?;
                }
                head().cut_after(*index);
            }
            Step::Clear { version } => {
                let position = lock(&self.0.snapshots).settle(*version)?.position;
                self.take(&Step::Cut { index: 0, position: Some(position), cut: Cut::Doubtful }, hooks)?;
            }
            Step::Compact { version, snapshot } => {
                if let Some(_snapshots) = self.store_snapshot(*version, snapshot)? {
                    hooks.compacted(snapshot)?;
                }
            }
            // The batches lead to the adoption, so they go last. Until they have, its entry tells a start to cut them.
            Step::Adopt { version, snapshot } => {
                head().sync(0)?;
                hooks.replacing(snapshot)?;
                self.store_snapshot(*version, snapshot)?;
                self.cut_segments(snapshot.point.position, cut_for_adoption(snapshot.point))?;
                self.begin_history(snapshot, hooks)?;
            }
            Step::Install { version, snapshot } => {
                hooks.replacing(snapshot)?;
                self.cut_segments(snapshot.point.position, Cut::Doubtful)?;
                self.sync_register()?;
                self.store_snapshot(*version, snapshot)?;
                self.begin_history(snapshot, hooks)?;
            }
        }
        Ok(())
    }

    fn begin_history(&self, snapshot: &Snapshot, hooks: &dyn Hooks) -> io::Result<()> {
        lock(&self.0.head).appender.finish();
        self.0.log.change_writer();
        hooks.replaced(snapshot)
    }

    fn sync_register(&self) -> io::Result<()> {
        lock(&self.0.head).sync(self.0.compacted.load(Ordering::Acquire))
    }

    /// Gives the lock, unless the other worker has been quicker with a later one.
    fn store_snapshot(&self, version: u64, snapshot: &Snapshot) -> io::Result<Option<MutexGuard<'_, Snapshots>>> {
        let mut snapshots = lock(&self.0.snapshots);
        let is_latest = snapshots.store(version, snapshot)?;
        self.0.compacted.store(snapshots.point().index, Ordering::Release);
        Ok(is_latest.then_some(snapshots))
    }

    fn cut_segments(&self, position: u64, cut: Cut) -> io::Result<()> {
        let log = &self.0.log;
        let goes_further = !log.files_in(Span::new(position + 1, u64::MAX)).is_empty();
        let _sealing = self.0.sealing.write();
        if goes_further {
            lock(&self.0.head).appender.finish();
            // A backup may have these files as they were, beside the next.
            log.change_writer();
            // A position of another history can lie within a batch of this one.
            log.cut_where(position, cut, |_| true)?;
        }
        log.cut_after(position, cut)
    }
}

/// A log that the far end has agreed with adopts only to drop what was never accepted.
fn cut_for_adoption(point: Point) -> Cut {
    if point.is_renewed() { Cut::Superseded } else { Cut::Doubtful }
}

/// One that is damaged makes an old disk.
fn open_commit_marker(disk: Arc<dyn Disk>) -> io::Result<(Slate<Point>, Point)> {
    let mut slate = Slate::new(disk, "vouched", |error| error);
    let found = match slate.read() {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => None,
        found => found?,
    };
    // What was read may be unsynced.
    match found.map_or(Ok(()), |point| slate.write(point)) {
        Err(error) if !is_full(&error) => Err(error),
        _ => Ok((slate, found.unwrap_or_default())),
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a worker has panicked")
}
