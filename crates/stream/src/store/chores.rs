//! The jobs of the background worker.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use scree_log::{Appender, Cursor, Log, ParityKeeper, Span, Spans};

use super::ages::Ages;
use super::extents::VerifiedExtents;
use super::memory::Memory;
use super::offcuts::{Offcuts, Yardstick};
use super::retries::Retries;
use super::scrubber::{Scrubbed, Scrubber};
use super::stamps::Released;
use super::vintages::Vintages;
use super::{Head, Store, invalid, lock};
use crate::batch::Batch;
use crate::job::{Chore, Inventory, Kinship, Replacement, Tend, Yield};
use crate::limits::{REMOVED_BYTES_PER_TENDING, REMOVED_FILES_PER_TENDING};
use crate::recovery::base::Base;
use crate::retention::{Age, Limits, Retention, Watermarks};
use crate::wire::Backfill;
use crate::{Mark, Role, Settings};

pub struct Chores {
    role: Role,
    log: Log,
    limits: Limits,
    memory: Memory,
    ages: Ages,
    offcuts: Offcuts,
    prunable_through: u64,
    /// The log's files and bytes after the last tending.
    tended_size: (usize, u64),
    filler: Appender,
    /// Spares reading back the batch that was last filled in.
    filled: Option<Mark>,
    vintages: Vintages,
    missed_through: u64,
    /// The end of what readers were last given from memory.
    bypassed: Option<Mark>,
    fetcher: Cursor,
    scrubber: Scrubber,
    parity: ParityKeeper,
    retries: Retries,
    /// What may be in a file that the start could not read to its end, and has not been held since.
    unread_at_start: Spans,
    /// What a member was asked for and lacked. It counts as a find if a peer brings that after all.
    lacked: Spans,
    late_fills: u32,
    is_overtaken: bool,
    /// A member's snapshot has been replaced since the last inventory, and so the next chore was chosen for another log.
    replacement: Option<Replacement>,
    /// The rest of the folder has yet to be brought in step with that snapshot.
    is_suspended: bool,
}

impl Chores {
    pub fn new(role: Role, log: &Log, settings: &Settings, memory: Memory, ages: Ages) -> Chores {
        let (filler, fetcher) = (Appender::background(log), Cursor::new(log, 1));
        let scrubber = Scrubber::new(log, memory.damaged(), memory.scan_place());
        let (log, limits) = (log.clone(), Limits::of(settings));
        let (prunable_through, filled, bypassed, retries) = (0, None, None, Retries::default());
        let unread_at_start = log.held().gaps_in(Span::new(memory.watermarks().of(role) + 1, log.unread_through()));
        Chores {
            unread_at_start,
            tended_size: (log.files(), log.bytes()),
            role,
            offcuts: Offcuts::open(&log),
            parity: ParityKeeper::new(&log, settings.parity, limits.keep_bytes()),
            log,
            limits,
            memory,
            ages,
            prunable_through,
            filler,
            filled,
            vintages: Vintages::default(),
            missed_through: 0,
            bypassed,
            fetcher,
            scrubber,
            retries,
            lacked: Spans::default(),
            late_fills: 0,
            is_overtaken: false,
            replacement: None,
            is_suspended: false,
        }
    }

    pub fn run(&mut self, store: &Store, chore: Chore) -> io::Result<Yield> {
        if let Some(replacement) = self.replacement.take() {
            return Ok(Yield::Replaced(replacement));
        }
        match chore {
            // Pruning may be what lets it go on.
            Chore::Fetch { .. } | Chore::Fill { .. } if self.is_suspended => {
                Err(io::Error::other("a snapshot is being stored"))
            }
            Chore::Tend(tend) => self.tend(store, *tend),
            Chore::Prepare => Ok(Yield::Tended { spare_is_unfinished: store.tend_log()? }),
            Chore::Compare(mark) => self.compare(mark).map(|kinship| Yield::Compared(mark, kinship)),
            Chore::Fetch { want, span, bytes } => self.fetch(store, want, span, bytes).map(Yield::Fetched),
            Chore::GiveChecksums => Ok(Yield::Checksums(store.pruned_checksums().export())),
            Chore::TakeChecksums(bytes) => {
                store.pruned_checksums().import(&bytes, &store.base());
                Ok(Yield::Checksums(Bytes::new()))
            }
            Chore::Fill { batches, saved, makes_room, far_ages } => {
                far_ages.iter().for_each(|far| self.note_far_ages(far));
                let mut fill = || self.fill(store, batches.clone(), saved).inspect_err(|_| self.filler.finish());
                if makes_room { store.0.reserve.spend_room_on(fill) } else { fill() }
            }
            Chore::Check { batches, saved } => {
                let outcome = self.check(batches, saved)?;
                if let Yield::Checked(batches) = &outcome {
                    self.bypassed = batches.last().map(|batch| batch.end);
                }
                Ok(outcome)
            }
        }
    }

    /// Precedes the storing of a snapshot that the log may not lead to. No backfill is read or written until
    /// [`Chores::resume`].
    pub fn suspend(&mut self) {
        self.filler.finish();
        (self.filled, self.bypassed, self.prunable_through, self.is_suspended) = (None, None, 0, true);
    }

    /// That snapshot is stored. Gives what is released of its history.
    pub fn note_replaced(&mut self, fork: Option<u64>) -> io::Result<Released> {
        let earlier = self.replacement.and_then(|replacement| replacement.fork);
        self.replacement = Some(Replacement { fork: fork.into_iter().chain(earlier).min() });
        let mut retention = self.memory.retention();
        if let Some(position) = fork {
            retention.cut_after(position);
            self.ages.cut_after(position);
            self.memory.cut_watermarks(retention.watermarks)?;
            self.memory.keep_pruning(retention.watermarks, retention.confirmations.clone())?;
        }
        Ok(Released::of(&retention))
    }

    pub fn resume(&mut self) {
        self.is_suspended = false;
    }

    pub fn inventory(&self, store: &Store) -> Inventory {
        let checkpoint_position = store.checkpoint_position();
        let extents = lock(&store.0.extents);
        Inventory {
            held: self.log.held().without(self.scrubber.suspects()),
            suspects: self.scrubber.suspects().clone(),
            unreadable: self.unreadable(&extents),
            bytes: self.log.bytes(),
            bytes_without_parity: self.log.bytes_without_parity(),
            lacks_room_for_parity: self.parity.lacks_room(),
            flawed: self.log.flawed(),
            mended_files: self.log.mended_files(),
            missed_through: self.missed_through,
            unscanned_hours: self.memory.scan_age.hours(),
            finds: self.finds(&extents),
            last_hidden: extents.last_hidden(&self.log.held().gaps_in(Span::new(1, checkpoint_position))),
            untied: extents.untied(self.watermark()),
            unproven: extents.unproven(self.watermark()),
            set_aside: self.offcuts.reported.clone(),
            ages: self.ages.list(),
            is_overtaken: self.is_overtaken,
            is_opening_files: self.scrubber.is_opening_files(),
            lacks_room: store.0.reserve.lacks_room(),
            watermarks: self.memory.watermarks(),
            refusals: self.memory.refusals(),
            checkpoint_position,
            base: store.member().map(|member| member.base()),
            prunable_through: self.prunable_through,
            awaited: store.0.awaited.swap(0, Ordering::Relaxed),
            least_awaited: store.0.least_awaited.swap(u64::MAX, Ordering::Relaxed),
            has_delayed_readers: Arc::strong_count(&store.0.delayed) > 1,
        }
    }

    /// Tries every part whatever became of the others, since pruning is what cures a full disk.
    fn tend(&mut self, store: &Store, tend: Tend) -> io::Result<Yield> {
        if !tend.is_filling {
            self.filler.finish();
        }
        self.unread_at_start = self.unread_at_start.without(&self.log.held());
        let (reserve, appended_bytes) = (&store.0.reserve, store.0.appended_bytes.swap(0, Ordering::Relaxed));
        let fullness = reserve.take_fullness();
        self.parity.make_way(fullness.is_folder_full);
        let mut released =
            Released { confirmations: tend.retention.confirmations.clone(), watermarks: self.memory.watermarks() };
        // The far end's low watermarks are stamped before they are written, since this folder may still have files
        // below them.
        released.watermarks.raise(tend.retention.watermarks);
        lock(&store.0.extents).note_released(released);
        let checkpointed = store.lone().zip(tend.checkpoint.as_ref()).map_or(Ok(()), |(lone, checkpoint)| {
            reserve.spend_on(|| lone.keep_checkpoint(checkpoint)).and_then(|()| lone.keep_milestone_if_due(checkpoint))
        });
        // The next start needs all that follows the checkpoint.
        let needless = store.checkpoint_position();
        let keep_age = self.limits.keep_age().unwrap_or_default();
        let receivers_limits = tend.consent.map(|it| it.receivers_limits).unwrap_or_default();
        let lag = self.limits.ageing_lag(receivers_limits).filter(|_| self.role == Role::Sender).unwrap_or_default();
        self.ages.advance(tend.now, tend.ageing_since, needless, keep_age, lag);
        tend.far_ages.iter().for_each(|far| self.note_far_ages(far));
        tend.far_ages.iter().for_each(|far| self.ages.merge(far, &self.log.held(), needless, keep_age, lag));
        let Retention { watermarks, confirmations, .. } = &tend.retention;
        // One that was displaced while it was cut off still counts as agreed.
        self.is_overtaken = store.lone().is_some_and(|lone| lone.is_overtaken());
        let is_current = tend.consent.is_some() && !self.is_overtaken;
        let passed = Span::new(self.watermark() + 1, watermarks.of(self.role).min(needless));
        self.missed_through = self.log.held().gaps_in(passed).hull().map_or(self.missed_through, |span| span.last);
        // Nothing is backfilled below the far end's low watermark, and a full disk cannot wait for a backfill.
        let mut unobtainable = tend.unobtainable.clone();
        unobtainable.insert(Span::new(1, watermarks.of(self.role)));
        if fullness.has_refused && tend.consent.is_some() {
            unobtainable.insert(Span::new(1, self.expired(self.limits, tend.saved_position, fullness.is_log_full())));
        }
        let outcomes = [
            checkpointed,
            reserve.spend_on(|| lock(&store.0.extents).keep_released()),
            reserve.spend_on(|| lock(&store.0.extents).keep_spared(self.watermark(), &unobtainable)),
            reserve.spend_on(|| self.memory.keep_pruning(watermarks.at_most(needless), confirmations.clone())),
            self.retries.tend(&self.log, Span::new(1, needless)),
            reserve.spend_on(|| self.prune(store, &tend, needless, fullness.is_log_full())),
            reserve.spend_on(|| lock(&store.0.extents).prove()),
            store.lone().filter(|_| is_current).map_or(Ok(()), |lone| lone.anchor_watermarks(self.memory.watermarks())),
            store.watch_head(),
            self.finish_old_segment(store),
            store.lone().map_or(Ok(()), |lone| lone.erase_pruned(self.watermark())),
            self.memory.watch(is_current).and(store.watch_registers(is_current)),
            self.ages.keep(),
            if self.is_suspended { Ok(()) } else { self.tend_offcuts(store) },
            self.scrub(store, appended_bytes),
            reserve.spend_on(|| self.memory.keep_scan_place(self.scrubber.place)),
            reserve.spend_on(|| self.memory.keep_alarms(&self.damaged(), &tend.retention)),
        ];
        self.tended_size = (self.log.files(), self.log.bytes());
        let has_pass_ended = self.scrubber.take_has_pass_ended() | store.0.ordered_scans.take_has_ended();
        self.memory.scan_age.advance(tend.now, has_pass_ended);
        let age_kept = reserve.spend_on(|| self.memory.scan_age.keep());
        reserve.replenish(!tend.lends_room);
        let tended = store.tend_log();
        self.parity.set_starting(self.scrubber.is_opening_files());
        self.parity.step(appended_bytes as u64);
        let spare_is_unfinished = tended?;
        outcomes
            .into_iter()
            .chain([age_kept])
            .collect::<io::Result<()>>()
            .map(|()| Yield::Tended { spare_is_unfinished })
    }

    fn prune(&mut self, store: &Store, tend: &Tend, needless: u64, is_full: bool) -> io::Result<()> {
        self.prunable_through = 0;
        let Some(consent) = tend.consent else { return Ok(()) };
        self.log.drop_replaced(needless)?;
        let let_go = |limits: Limits, is_full| {
            let expired = self.expired(limits.eased_by(consent.leeway), tend.saved_position, is_full);
            expired.min(limits.released(consent.confirmed))
        };
        let (own, receivers) =
            (let_go(self.limits, is_full), let_go(consent.receivers_limits, is_full && self.role == Role::Receiver));
        let unwanted = receivers.max(self.memory.watermarks().receiver);
        let undecided = lock(&store.0.extents).undecided(self.watermark()).at_or_after(0);
        let due = own.min(needless).min(if consent.is_receiver_short { unwanted } else { u64::MAX });
        let due = undecided.map_or(due, |files| due.min(files.first - 1));
        // Whatever kept these from the receiver may pass. Their files stay, and hold up no others.
        // Only a file that is unwanted as a whole raises the receiver's low watermark.
        let wanted = self.log.files_in(Span::new(unwanted, unwanted + 1)).into_iter().filter(|it| it.1.last > unwanted);
        let excused = wanted.map(|(_, file)| file.first - 1).fold(unwanted, u64::min);
        let mut owed = tend.denied.clone();
        owed.remove(Span::new(0, excused.max(self.memory.watermarks().receiver)));
        // A file that the start could not read whole may have any position that is lacked.
        let lacked = self.log.held().gaps_in(Span::new(due.max(self.memory.watermarks().of(self.role)) + 1, needless));
        if !owed.is_empty() || !lacked.is_empty() {
            self.log.partly_read().iter().for_each(|file| owed.insert(file));
        }
        lock(&store.0.extents).spared().iter().for_each(|untied| owed.insert(untied));
        let keep_age = self.limits.keep_age().filter(|_| self.role == Role::Sender);
        let aged_through = keep_age.map(|age| self.ages.older_than(age));
        let mut checksums = store.pruned_checksums().begin_pruning(is_full, aged_through);
        let (mut passed, mut files) = (Watermarks::default(), 0);
        for last in self.log.oldest_files_but(&owed, self.pruning_share()).into_iter().take_while(|&last| last <= due) {
            if last > consent.through {
                self.prunable_through = due;
                break;
            }
            let is_behind = self.log.segment_around(last + 1).is_some_and(|next| next.last <= due);
            if self.role == Role::Sender && !checksums.take_from_file(last, is_behind, || store.base()) {
                break;
            }
            // The sender prunes for the receiver too, where that would do the same.
            passed.raise(Watermarks { sender: last, receiver: if last <= receivers { last } else { 0 } });
            files += 1;
        }
        if files > 0 {
            // The low watermarks go first, or a crash would make this look like a hole.
            self.memory.keep_pruning(passed, self.memory.confirmations())?;
        }
        (0..files).try_for_each(|_| self.log.drop_oldest_but(&owed, passed.sender))?;
        // A file that is away may reach beyond the low watermark.
        let pruned = self.watermark();
        let is_lacked = pruned < needless && self.log.held().around(pruned + 1).is_none();
        if is_lacked { Ok(()) } else { self.log.drop_orphans(pruned) }
    }

    /// The files and the bytes that one tending may remove. Those that have come since the last are on top, so that
    /// pruning gains on a log at any rate.
    fn pruning_share(&self) -> (usize, u64) {
        let (files, bytes) = self.tended_size;
        let (new_files, new_bytes) = (self.log.files().saturating_sub(files), self.log.bytes().saturating_sub(bytes));
        (REMOVED_FILES_PER_TENDING + new_files, REMOVED_BYTES_PER_TENDING + new_bytes)
    }

    /// Only a sealed segment is pruned or has parity, and a slow stream takes months to fill one.
    fn finish_old_segment(&self, store: &Store) -> io::Result<()> {
        let is_due = |span: Span, bytes| span.first <= self.ages.stored_longer_than(self.limits.open_age_max(bytes));
        match &store.0.head {
            Head::Lone(lone) => lone.finish_segment_if(&is_due),
            Head::Member(member) => member.group.finish_segment_if(&is_due),
        }
    }

    /// How far the log is beyond either limit. A backlog counts for neither, since the receiver does not have it.
    /// Second copies push no message out, unless the disk `is_full`.
    fn expired(&self, limits: Limits, saved_position: u64, is_full: bool) -> u64 {
        // The filter spares most tendings a walk through the whole log.
        let exceeded = limits.keep_bytes().filter(|&bytes| bytes <= self.log.bytes_after_oldest());
        let by_size = exceeded.map(|bytes| self.log.followed_by_counting(bytes, saved_position, is_full));
        by_size.max(limits.keep_age().map(|age| self.ages.older_than(age))).unwrap_or(0)
    }

    fn tend_offcuts(&mut self, store: &Store) -> io::Result<()> {
        let (saved, recovery_epoch) = match &store.0.head {
            Head::Member(member) => {
                let point = member.group.compacted();
                (member.base().mark, if point.is_renewed() { point.recovery_epoch() } else { 0 })
            }
            Head::Lone(lone) => (lone.checkpoint_mark().unwrap_or(Base::of(None).mark), 0),
        };
        let (log, pruned_through, mut bytes_read) = (self.log.clone(), self.memory.watermarks().of(self.role), 0);
        loop {
            let held = log.held().without(self.scrubber.suspects());
            let is_senders = self.role == Role::Sender;
            let yardstick = Yardstick { log: &log, held, pruned_through, saved, recovery_epoch, is_senders };
            let Some(batches) = self.offcuts.tend(&yardstick, &mut bytes_read)? else { return Ok(()) };
            let filled = self.fill(store, batches.into_iter().map(|batch| batch.bytes).collect(), saved);
            self.filler.finish();
            filled?;
        }
    }

    fn scrub(&mut self, store: &Store, appended_bytes: usize) -> io::Result<()> {
        match self.scrubber.scrub(appended_bytes)? {
            Scrubbed::Slice => Ok(()),
            Scrubbed::SmallFilesAreDue => {
                // A read error that has since passed may have broken the chain.
                let followed = lock(&store.0.extents).follow_chain();
                self.memory.mend().and(self.ages.mend()).and(store.mend_registers()).and(followed)
            }
            Scrubbed::Bad(file) => self.filler.leave(file).and(store.leave(file)),
        }
    }

    fn watermark(&self) -> u64 {
        self.memory.watermarks().of(self.role)
    }

    fn finds(&self, extents: &VerifiedExtents) -> u32 {
        self.retries.finds.saturating_add(extents.finds).saturating_add(self.late_fills)
    }

    /// What the log does not hold, and yet may have.
    fn unreadable(&self, extents: &VerifiedExtents) -> Spans {
        let causes = [self.log.unreadable(), extents.unjudged(), self.unread_at_start.clone()];
        causes.iter().flat_map(Spans::iter).collect::<Spans>().without(&self.log.held())
    }

    fn damaged(&self) -> Spans {
        let mut damaged: Spans = self.log.damaged().iter().chain(self.scrubber.suspects().iter()).collect();
        damaged.remove(Span::new(0, self.memory.watermarks().of(self.role)));
        damaged
    }

    fn fetch(
        &mut self,
        store: &Store,
        want: u32,
        span: Span,
        bytes_wanted: usize,
    ) -> io::Result<Vec<(Backfill, Bytes)>> {
        let (mut found, mut bytes, watermarks, finds) =
            (Vec::new(), 0, self.memory.watermarks(), self.finds(&lock(&store.0.extents)));
        self.fetcher.seek(span.first);
        while bytes < bytes_wanted && span.contains(self.fetcher.position()) {
            let first = self.fetcher.position();
            let Some(record) = self.fetcher.read()? else {
                let last = self.log.held().at_or_after(first).map_or(span.last, |held| span.last.min(held.first - 1));
                store.member().into_iter().for_each(|_| self.lacked.insert(Span::new(first, last)));
                if first <= last {
                    let mut denial = Backfill { want, first, last, watermarks, finds, excuse: None };
                    let extents = lock(&store.0.extents);
                    denial.excuse_with(&self.unreadable(&extents), &extents.untied(self.watermark()));
                    found.push((denial, Bytes::new()));
                }
                break;
            };
            bytes += record.body.len();
            found
                .push((Backfill { want, first, last: record.span.last, watermarks, finds, excuse: None }, record.body));
        }
        self.fetcher.rest();
        Ok(found)
    }

    fn check(&self, bodies: Vec<Bytes>, saved: Mark) -> io::Result<Yield> {
        let Ok(batches) = bodies.into_iter().map(Batch::parse).collect::<Result<Vec<_>, _>>() else {
            return Ok(Yield::Malformed);
        };
        Ok(self.find_fork(&batches, saved)?.map_or(Yield::Checked(batches), |position| Yield::Forked { position }))
    }

    fn fill(&mut self, store: &Store, bodies: Vec<Bytes>, saved: Mark) -> io::Result<Yield> {
        let batches = match self.check(bodies, saved)? {
            Yield::Checked(batches) => batches,
            unfit => return Ok(unfit),
        };
        let bytes = batches.iter().map(|batch| batch.bytes.len() as u64).sum();
        // The damage has passed since they were asked for.
        let held = self.log.held().without(self.scrubber.suspects());
        if batches.iter().all(|batch| held.gaps_in(batch.span()).is_empty()) {
            return Ok(Yield::Filled { bytes });
        }
        lock(&store.0.extents).cover(batches.last().map_or(0, |batch| batch.end.position), saved)?;
        let runs =
            Vec::from_iter(batches.chunk_by(|one, next| self.vintages.are_alike(one.end.position, next.end.position)));
        // A retry after a failure may find the first of them written.
        for run in runs.into_iter().filter(|run| run.iter().any(|batch| !held.gaps_in(batch.span()).is_empty())) {
            if !self.vintages.are_alike(run[0].before.position, run[0].end.position) {
                self.filler.finish();
            }
            self.filler.append(&run.iter().map(Batch::record).collect::<Vec<_>>())?;
        }
        lock(&store.0.extents).note_true(batches.iter().flat_map(|batch| [batch.before, batch.end]).collect());
        self.filled = batches.last().map(|batch| batch.end);
        if batches.iter().any(|batch| self.lacked.around(batch.end.position).is_some()) {
            (self.lacked, self.late_fills) = (Spans::default(), self.late_fills.saturating_add(1));
        }
        if batches.first().is_some_and(|first| held.around(first.before.position).is_none()) {
            lock(&store.0.extents).follow_chain()?;
        }
        Ok(Yield::Filled { bytes })
    }

    fn note_far_ages(&mut self, far: &[Age]) {
        if self.limits.keep_age().is_some() {
            self.vintages = Vintages::of(far, self.limits.open_age_max(0));
        }
    }

    fn compare(&self, mark: Mark) -> io::Result<Kinship> {
        let own = match self.batch_at(mark.position)? {
            Some(batch) => Some(batch.end),
            None => self.batch_at(mark.position.saturating_add(1))?.map(|batch| batch.before),
        };
        Ok(own.map_or(Kinship::Unknown, |own| if own == mark { Kinship::Same } else { Kinship::Forked }))
    }

    /// Compares the marks at every writer epoch: between the batches, with the log on either side, and with `saved`.
    fn find_fork(&self, batches: &[Batch], saved: Mark) -> io::Result<Option<u64>> {
        let (Some(first), Some(last)) = (batches.first(), batches.last()) else { return Ok(None) };
        let below = match self.filled.filter(|filled| filled.position == first.before.position) {
            None => self.batch_at(first.before.position)?.map(|batch| batch.end),
            filled => filled,
        };
        let above = match last.end.position < saved.position {
            true => self.batch_at(last.end.position + 1)?.map(|batch| batch.before),
            false => Some(saved),
        };
        // A batch of another history can begin at a common mark, well below the hole.
        let within = self.batch_at(first.span().first)?.map(|batch| batch.end);
        let inner = batches.windows(2).map(|pair| (Some(pair[0].end), pair[1].before));
        let given = self.bypassed.filter(|mark| mark.position == first.before.position);
        let mut writer_epochs =
            inner.chain([(below, first.before), (given, first.before), (within, first.end), (above, last.end)]);
        Ok(writer_epochs
            .find(|(known, claimed)| known.is_some_and(|known| known != *claimed))
            .map(|(_, mark)| mark.position))
    }

    fn batch_at(&self, position: u64) -> io::Result<Option<Batch>> {
        Cursor::new(&self.log, position).read()?.map(|record| Batch::parse(record.body)).transpose().map_err(invalid)
    }
}
