//! The files that only a lone end has: its anchor, and the registers that a member has in its group's log.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use scree_base::NodeId;
use scree_log::{Appender, BadFile, Cut, Disk, Log, Origin, Record, Span, Spans, is_full};

use super::ages::Ages;
use super::anchor::{Anchor, of_anchor};
use super::chores::Chores;
use super::extents::VerifiedExtents;
use super::kept::Kept;
use super::legacy::registers as legacy;
use super::memory::{Memory, gone_through};
use super::milestone::{Milestone, Milestones};
use super::mirror::Mirror;
use super::pruned::{EpochWatermarks, Pruned};
use super::reach::{Reach, Standing};
use super::reserve::Reserve;
use super::stamps::{Released, Stamps};
use super::unconfirmed_tail::UnconfirmedTail;
use super::unsaved::writer_epoch_of;
use super::{Head, OpenError, Recovered, Store, invalid, lock};
use crate::batch::{Batch, chain};
use crate::checkpoint::Checkpoint;
use crate::job::{Commit, Term};
use crate::limits::{MILESTONE_SEGMENTS, REPLAY_BYTES};
use crate::progress::ReaderRecords;
use crate::recovery::admission::Tip;
use crate::recovery::base::Base;
use crate::recovery::lineage::Lineage;
use crate::recovery::writer_epochs::Saved;
use crate::retention::Watermarks;
use crate::{Mark, Revision, Settings};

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

impl Store {
    pub(crate) fn open(
        node: NodeId,
        disk: Arc<dyn Disk>,
        anchor_disk: Arc<dyn Disk>,
        settings: &Settings,
        seed: [u8; 32],
    ) -> Result<(Store, Recovered), OpenError> {
        Reserve::lend_to_start(&*disk, seed, |seed| {
            Store::try_open(node, disk.clone(), anchor_disk.clone(), settings, seed)
        })
    }

    fn try_open(
        node: NodeId,
        disk: Arc<dyn Disk>,
        anchor_disk: Arc<dyn Disk>,
        settings: &Settings,
        seed: [u8; 32],
    ) -> Result<(Store, Recovered), OpenError> {
        if scree_group::is_founded(disk.clone())? {
            return Err(OpenError::NotLone);
        }
        let term = Kept::<Term>::open(disk.clone(), "term")?;
        let mut checkpoint = Kept::<Checkpoint>::open(disk.clone(), "checkpoint")?;
        let mut stamps = Stamps::open(disk.clone(), legacy::stamps(disk.clone())?)?;
        let milestones = Milestones::open(disk.clone(), &mut checkpoint, &mut stamps)?;
        let anchor = Anchor::open(disk.clone(), anchor_disk.clone(), checkpoint.get().map(|it| it.stream))?;
        let anchored_reach = Reach::open(anchor_disk.clone(), anchor.lineage(), anchor.may_have_lost_note())?;
        let mut unconfirmed_tail = UnconfirmedTail::open(disk.clone())?;
        let files = scree_log::drop_earlier_versions(&*disk)?;
        let checkpoint_position = checkpoint.get().map_or(0, |checkpoint| checkpoint.mark.position);
        let unvouched = if node == NodeId::RECEIVER { scree_log::unvouched(&*disk, &files)? } else { Vec::new() };
        unconfirmed_tail.begin(unvouched, checkpoint_position)?;
        let origin = if node == NodeId::RECEIVER { Origin::Final } else { Origin::Tentative };
        let log =
            Log::open_with_unconfirmed(disk.clone(), files, settings.segment_bytes, seed, origin, |_, unvouched| {
                unconfirmed_tail.covers(unvouched)
            })?;
        // Otherwise the note says how far the log went.
        let is_unnoted = anchor.stream().is_none() || anchor.lineage().folder > anchor.lineage().anchor;
        let unreadable_end = (node == NodeId::SENDER && is_unnoted && log.has_unreadable_end()).then_some(0);
        let head = Appender::urgent(&log);
        let ages = Ages::open(disk.clone(), checkpoint_position)?;
        let mut memory = Memory::open(node, disk.clone(), &log.held())?;
        let stream = checkpoint.get().map(|it| it.stream).or(anchor.stream());
        let has_anchored_refusals = node == NodeId::RECEIVER && memory.anchor_refusals(anchor_disk.clone(), stream)?;
        let gone = gone_through(&log);
        memory.cut_watermarks(checkpoint.get().map(|it| stamps.watermarks_in(it, gone)).unwrap_or_default())?;
        let mut revision = Kept::open(anchor_disk.clone(), "revision").map_err(Anchor::refuse)?;
        let lacks_origin =
            || node == NodeId::SENDER && revision.get().is_none() && Anchor::is_of_format_4(anchor_disk.clone());
        if let Some(stream) = anchor.stream().filter(|_| lacks_origin()) {
            // Format 4 kept none before the first change. If this fails it counts as lost, which is safe.
            revision.set(Revision::origin(stream)).ok();
        }
        let readers = open_readers(&anchor_disk, node == NodeId::RECEIVER && !settings.readers.is_empty())
            .map_err(Anchor::refuse)?;
        let pruned = Pruned::open(anchor_disk.clone())?;
        let deposit = Kept::open_or_discard(anchor_disk.clone(), "deposit").map_err(Anchor::refuse)?;
        if let Some(checkpoint) = checkpoint.get() {
            memory.raise_watermarks(pruned.watermarks_in(checkpoint).at_most(gone.min(checkpoint_position)))?;
        }
        let retention = stamps.limit(memory.retention(), checkpoint.get());
        let start = checkpoint.get().map(|checkpoint| checkpoint.mark);
        // A backup that began on an empty folder has one segment and no checkpoint. All of it is read into memory.
        if start.is_none() && log.bytes() > settings.segment_bytes.saturating_add(REPLAY_BYTES) {
            return Err(OpenError::NoCheckpoint);
        }
        if start.is_some_and(|it| log.followed_by(settings.window_bytes, milestones.unproven_position) > it.position) {
            return Err(OpenError::TwoHistories);
        }
        let (mut extents, mut batches, own_through) =
            VerifiedExtents::open(node, stamps, &log, checkpoint.get(), Released::of(&retention))?;
        let (written, mut ring, mut mirror) = (anchored_reach.written(), Vec::new(), None);
        let mut tips = [Tip::default(); 2];
        if node == NodeId::SENDER {
            let (noted, salt) = (
                (anchored_reach.ring(), anchor.lineage(), anchor.is_overruled()),
                ChaCha20Rng::from_seed(seed).random(),
            );
            let (mut opened, unsaved) = Mirror::open(anchor_disk, noted, (start, batches), salt)?;
            unsaved.dead_after.into_iter().for_each(|position| extents.hide_after(position));
            let saved = anchored_reach.saved().map(|(_, saved)| saved);
            tips = [written.position, opened.sent_through(&anchored_reach)]
                .map(|position| Tip { position, writer_epoch: writer_epoch_of(position, saved, &unsaved.all_noted) });
            if let Some(start) = start.filter(|_| !anchor.is_foreign() && !anchored_reach.is_lost()) {
                opened.fill(&anchored_reach, start, &unsaved.batches)?;
            }
            (batches, ring, mirror) = (unsaved.batches, unsaved.noted, Some(Mutex::new(opened)));
        }
        let mirrored = batches.last().filter(|_| mirror.is_some()).map_or(0, |last| last.end.position);
        let reach = log.reach().max(mirrored);
        if node == NodeId::RECEIVER {
            // Nothing links what follows a gap to the receipt, and the sender sends those positions again.
            extents.hide_after(
                start.map_or(0, |start| chain(&batches, start).last().map_or(start, |batch| batch.end).position),
            );
        }
        if extents.are_stored() {
            legacy::remove_leftovers(&*disk)?;
        }
        let due = Span::new(memory.watermarks().of(node) + 1, checkpoint_position);
        let output = anchored_reach.saved().map(|(generation, saved)| (generation, saved.into())).unwrap_or_default();
        let id = ChaCha20Rng::from_seed(seed).random();
        let [state, if_sent] = tips.map(|accepted| anchor.state(id, [output, (written.generation, accepted)]));
        let recovered = Recovered {
            term: anchor.restore(term.get().copied().unwrap_or_default()),
            lineage: Lineage {
                is_short: anchored_reach.is_beyond(reach.max(start.map_or(0, |start| start.position))),
                ..anchor.lineage()
            },
            anchor: state,
            sent: if_sent.accepted,
            anchored_stream: anchor.stream(),
            is_drained: false,
            anchored_agreement: anchor.agreed(),
            has_anchored_refusals,
            revision: revision.get().copied(),
            deposit: deposit.get().cloned().unwrap_or_default(),
            readers: readers
                .get()
                .map(|it| if anchor.is_foreign() { ReaderRecords::lost() } else { it.clone() })
                .unwrap_or_default(),
            is_foreign: anchor.is_foreign(),
            retention,
            checkpoint: checkpoint.get().cloned(),
            holes: log.held().without(&memory.damaged()).gaps_in(due),
            held: log.held().without(&memory.damaged()),
            batches,
            ring,
            own_through,
            reach,
            unread_through: log.unreadable().iter().map(|span| span.last).fold(log.unread_through(), u64::max),
            anchored_saved: anchor.stream().and(anchored_reach.saved()),
            has_credit: anchored_reach.ring().is_some_and(|marks| marks.standing == Standing::MayBeSaved),
            unconfirmed_from: unconfirmed_tail.first().or(unreadable_end),
        };
        let extents = Arc::new(Mutex::new(extents));
        let lone = Lone {
            log: log.clone(),
            head: if node == NodeId::RECEIVER { head.vouching() } else { head }.into(),
            milestones: milestones.into(),
            milestone_bytes: settings.segment_bytes.saturating_mul(MILESTONE_SEGMENTS),
            unconfirmed_tail: unconfirmed_tail.into(),
            extents: extents.clone(),
            has_appended: AtomicBool::new(false),
            term: term.into(),
            anchor: anchor.into(),
            reach: anchored_reach,
            pruned: pruned.into(),
            revision: revision.into(),
            readers: readers.into(),
            deposit: deposit.into(),
            mirror,
            checkpoint: checkpoint.into(),
        };
        let (reserve, chores) = (Reserve::open(disk, node, settings), Chores::new(node, &log, settings, memory, ages));
        Ok((Store::new(log, Head::Lone(lone.into()), extents, reserve, chores), recovered))
    }
}

/// The stream can do without them, so damage only keeps exclusive readers waiting for an operator.
/// If they will be needed, the files are made now, while there may be room.
fn open_readers(anchor: &Arc<dyn Disk>, are_needed: bool) -> io::Result<Kept<ReaderRecords>> {
    match Kept::open(anchor.clone(), "readers") {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            let mut kept = Kept::open_or_discard(anchor.clone(), "readers")?;
            kept.set(ReaderRecords::lost()).map(|()| kept)
        }
        Ok(mut kept) if are_needed && kept.get().is_none() => match kept.set(ReaderRecords::default()) {
            Err(error) if !is_full(&error) => Err(error),
            _ => Ok(kept),
        },
        opened => opened,
    }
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
            Commit::Append(batches, saved) => self.append(&Vec::from_iter(batches.iter().map(Batch::record)), *saved),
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
    fn append(&self, records: &[Record], saved: Option<Saved>) -> io::Result<()> {
        if let Some(first) = records.first().filter(|_| !self.has_appended.load(Ordering::Relaxed)) {
            lock(&self.extents).keep_saved(Batch::parse(first.body.clone()).map_err(invalid)?.before)?;
            self.has_appended.store(true, Ordering::Relaxed);
        }
        let (head, reach) = (&mut *lock(&self.head), &self.reach);
        let position = records.last().map_or(0, |last| last.span.last);
        match &self.mirror {
            Some(mirror) => lock(mirror).commit((head, reach), records, saved)?,
            None => {
                // The log may now drop what a failed commit has synced, so no note of that may be left.
                reach.sync()?;
                head.append_with(records, |sync_commit_marker| reach.note_output(position, saved, sync_commit_marker))?;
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
