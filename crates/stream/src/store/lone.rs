//! The files that only a lone end has: its anchor, and the registers that a member has in its group's log.

mod open;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use scree_log::{Appender, BadFile, Cut, Log, Span, Spans};

use super::anchor::{Anchor, of_anchor};
use super::extents::VerifiedExtents;
use super::kept::Kept;
use super::lock;
use super::milestone::{Milestone, Milestones};
use super::mirror::Mirror;
use super::pruned::{EpochWatermarks, Pruned};
use super::reach::Reach;
use super::unconfirmed_tail::UnconfirmedTail;
use crate::batch::Batch;
use crate::checkpoint::Checkpoint;
use crate::job::{Commit, Term};
use crate::progress::ReaderRecords;
use crate::recovery::base::Base;
use crate::recovery::lineage::Lineage;
use crate::recovery::writer_epochs::Saved;
use crate::retention::Watermarks;
use crate::{Mark, Revision};

pub struct Lone {
    log: Log,
    extents: Arc<Mutex<VerifiedExtents>>,
    head: Mutex<Appender>,
    term: Mutex<Kept<Term>>,
    anchor: Mutex<Anchor>,
    reach: Reach,
    /// The sender's. What the receiver loses is sent again.
    mirror: Option<Mutex<Mirror>>,
    pruned: Mutex<Pruned>,
    /// The sender's. If it is lost, the receiver gives it again.
    revision: Mutex<Kept<Revision>>,
    /// The receiver's.
    readers: Mutex<Kept<ReaderRecords>>,
    /// The receiver's. If it is lost, the sender gives it again.
    deposit: Mutex<Kept<bytes::Bytes>>,
    checkpoint: Mutex<Kept<Checkpoint>>,
    milestones: Mutex<Milestones>,
    milestone_bytes: u64,
    unconfirmed_tail: Mutex<UnconfirmedTail>,
    has_appended: AtomicBool,
}

impl Lone {
    pub fn commit(&self, commit: &Commit) -> io::Result<()> {
        match commit {
            Commit::Term(term) => {
                lock(&self.term).set(*term)?;
                lock(&self.anchor).keep_term(*term)
            }
            Commit::Lineage(lineage) => self.keep_lineage(*lineage),
            Commit::Anchor(state) => lock(&self.anchor).keep_state(**state),
            Commit::Revision(revision) => lock(&self.revision).set(*revision).map_err(of_anchor),
            Commit::Readers(records) => lock(&self.readers).set(records.clone()).map_err(of_anchor),
            Commit::Deposit(value) => lock(&self.deposit).set(value.clone()).map_err(of_anchor),
            Commit::ConfirmTail => self.log.confirm_tail().and_then(|()| lock(&self.unconfirmed_tail).end()),
            Commit::Append(batches, saved) => self.append(batches, *saved),
            Commit::Handoff(_) => unreachable!("a lone end has no successor"),
            Commit::Restore(saved, batches, given_up) => self.restore(*saved, batches, given_up),
            Commit::Saved { saved, has_credit } => {
                self.reach.note_saved(*saved, *has_credit).map(|()| self.mirror().release(*saved))
            }
            Commit::Checkpoint(checkpoint) => self.keep_checkpoint(checkpoint),
            Commit::Vouch => self.reach.sync(),
            Commit::Adopt { checkpoint, cut_after, trusted } => {
                lock(&self.extents).note_true(trusted.iter().copied().collect());
                if let Some(position) = *cut_after {
                    lock(&self.head).finish();
                    // What a sender gives up may have been accepted.
                    self.log
                        .cut_after(position, if self.mirror.is_some() { Cut::Doubtful } else { Cut::Superseded })?;
                }
                self.keep_checkpoint(checkpoint)
            }
        }
    }

    /// Both workers write checkpoints, and the one that comes second may have the older.
    pub fn keep_checkpoint(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        let mut kept = lock(&self.checkpoint);
        let is_newer = kept.get().is_none_or(|old| old.mark.position < checkpoint.mark.position);
        if is_newer {
            lock(&self.extents).keep_checkpoint(checkpoint)?;
            kept.set(checkpoint.clone())?;
        }
        Ok(())
    }

    /// The register must have `checkpoint`, or a later one.
    pub fn keep_milestone_if_due(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        let mut milestones = lock(&self.milestones);
        if self.log.followed_by(self.milestone_bytes, checkpoint.mark.position) <= milestones.position {
            return Ok(());
        }
        let extents = lock(&self.extents).to_through();
        milestones.keep(Milestone { checkpoint: checkpoint.clone(), extents })
    }

    /// A commit that is under way looks for itself.
    pub fn watch_head(&self) -> io::Result<()> {
        self.head.try_lock().map_or(Ok(()), |mut head| head.watch())
    }

    /// A commit that is under way leaves that to the next tending.
    pub fn finish_segment_if(&self, is_due: &dyn Fn(Span, u64) -> bool) -> io::Result<()> {
        self.head.try_lock().map_or(Ok(()), |mut head| head.finish_if(is_due))
    }

    pub fn erase_pruned(&self, position: u64) -> io::Result<()> {
        self.mirror.iter().try_for_each(|mirror| lock(mirror).erase_through(position))
    }

    /// Not left to the scrubber, since an anchor has no second folder to be backfilled from.
    pub fn watch_anchor(&self) -> io::Result<()> {
        self.reach.put_back_if_removed()?;
        lock(&self.anchor).put_back_if_removed()?;
        lock(&self.revision).put_back_if_removed().map_err(of_anchor)?;
        lock(&self.readers).put_back_if_removed().map_err(of_anchor)?;
        lock(&self.deposit).put_back_if_removed().map_err(of_anchor)?;
        self.mirror.iter().try_for_each(|mirror| lock(mirror).tend())
    }

    /// Whether somebody has copied in a later folder than this process knows.
    pub fn is_overtaken(&self) -> bool {
        let has_later_generation = lock(&self.anchor).is_folder_overtaken();
        has_later_generation || lock(&self.checkpoint).is_overtaken(Checkpoint::is_before)
    }

    /// A log that has been backfilled is no copy without them. In the order in which they are written.
    pub fn watch_registers(&self, is_current: bool) -> io::Result<()> {
        lock(&self.term).watch(is_current)?;
        lock(&self.unconfirmed_tail).watch(is_current)?;
        lock(&self.extents).watch(is_current)?;
        lock(&self.checkpoint).watch(is_current)?;
        lock(&self.anchor).watch_generation(is_current)
    }

    pub fn mend_registers(&self) -> io::Result<()> {
        lock(&self.term).mend()?;
        lock(&self.unconfirmed_tail).mend()?;
        lock(&self.extents).mend()?;
        lock(&self.checkpoint).mend()?;
        lock(&self.anchor).mend()?;
        lock(&self.revision).mend().map_err(of_anchor)?;
        lock(&self.readers).mend().map_err(of_anchor)?;
        lock(&self.deposit).mend().map_err(of_anchor)?;
        self.reach.mend()
    }

    pub fn checkpoint(&self) -> Option<Checkpoint> {
        lock(&self.checkpoint).get().cloned()
    }

    pub fn checkpoint_mark(&self) -> Option<Mark> {
        lock(&self.checkpoint).get().map(|checkpoint| checkpoint.mark)
    }

    pub fn base(&self) -> Base {
        Base::of(lock(&self.checkpoint).get())
    }

    pub fn checkpoint_position(&self) -> u64 {
        self.checkpoint_mark().map_or(0, |mark| mark.position)
    }

    pub fn leave(&self, file: BadFile) -> io::Result<()> {
        lock(&self.head).leave(file)
    }

    pub fn anchor_watermarks(&self, watermarks: Watermarks) -> io::Result<()> {
        let watermarks =
            lock(&self.checkpoint).get().and_then(|checkpoint| EpochWatermarks::of(watermarks, checkpoint));
        watermarks.map_or(Ok(()), |watermarks| lock(&self.pruned).keep(watermarks))
    }

    /// A folder that has caught up must not look short after a crash, even if the stream was rolled back.
    fn keep_lineage(&self, lineage: Lineage) -> io::Result<()> {
        let end = self.log.held().iter().next_back().map_or(0, |span| span.last).max(self.checkpoint_position());
        let end = self.reach.ring().filter(|_| self.mirror.is_some()).map_or(end, |ring| ring.synced.position);
        self.reach.sync()?;
        let is_of_another_stream = lock(&self.anchor).is_foreign();
        // An old folder joins only after its first commits. Those count, whatever has failed to be read since.
        let written = Some(self.reach.written()).filter(|it| it.generation == lineage.folder && !is_of_another_stream);
        let end = written.filter(|it| it.generation == lineage.anchor).map_or(end, |it| end.max(it.position));
        if is_of_another_stream || !lineage.is_short && self.reach.is_beyond(end) {
            self.reach.cut_back(end)?;
        }
        let is_contradicted = |saved| lock(&self.checkpoint).get().is_some_and(|it| it.contradicts(saved));
        self.reach.forget_saved_if(|saved| saved.mark.position > end || is_contradicted(saved))?;
        let stream = lock(&self.checkpoint).get().map(|checkpoint| checkpoint.stream);
        lock(&self.anchor).keep_lineage(lineage, stream)?;
        self.reach.begin(lineage, (lineage.folder == lineage.anchor).then_some(end))
    }

    /// The first batch of a start follows on from a mark that both ends have agreed on, which settles what earlier starts
    /// have left. Verified extents beyond the checkpoint count for nothing at a start, so that mark need not be saved
    /// yet.
    fn append(&self, batches: &[Batch], saved: Option<Saved>) -> io::Result<()> {
        let (Some(first), Some(&Batch { end, .. })) = (batches.first(), batches.last()) else { return Ok(()) };
        let records = &Vec::from_iter(batches.iter().map(Batch::record));
        if !self.has_appended.load(Ordering::Relaxed) {
            lock(&self.extents).keep_saved(first.before)?;
            self.has_appended.store(true, Ordering::Relaxed);
        }
        let (head, reach) = (&mut *lock(&self.head), &self.reach);
        match &self.mirror {
            Some(mirror) => lock(mirror).commit((head, reach), (records, end), saved)?,
            None => {
                // The log may now drop what a failed commit has synced, so no note of that may be left.
                reach.sync()?;
                head.append_with(records, |sync_commit_marker| {
                    reach.note_output(end.position, saved, sync_commit_marker)
                })?;
            }
        }
        Ok(())
    }

    /// The ring goes first, since the log may have to be cut.
    fn restore(&self, saved: Mark, batches: &[Batch], given_up: &Spans) -> io::Result<()> {
        let (head, mut mirror) = (&mut *lock(&self.head), self.mirror());
        mirror.set_aside(&self.log, &self.reach, given_up)?;
        mirror.restore_ring(&self.reach, saved, batches)?;
        mirror.restore_log((&self.log, head), batches, |written| lock(&self.extents).note_unsaved(written))
    }

    fn mirror(&self) -> MutexGuard<'_, Mirror> {
        lock(self.mirror.as_ref().expect("only the sender asks for this"))
    }
}
