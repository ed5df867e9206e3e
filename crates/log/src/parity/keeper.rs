//! Makes, checks and gives up parity files, and writes anew the segments that have needed theirs. All goes in slices.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Bound::{self, Excluded, Unbounded};

use super::code::{Encoder, Shape, Table};
use super::mended::Mended;
use crate::record::{Scanner, UnmendedUntil};
use crate::segment::{DRAFT, Segment, SegmentId};
use crate::{File, Log, Spans, is_damage, is_full};

/// Of segments, in one step. With ten steps a second, an earlier version's log gets its parity at 40 MB/s.
const STEP_BYTES: u64 = 4 << 20;
/// Each step checks the parity of this much of the log, and of as much again as was appended, like the scrubber.
const CHECK_BYTES: u64 = 512 << 10;
/// In steps: after a failure, before the segments that have failed get another try, and between two rounds of checks.
const FAILURE_REST: u64 = 10;
const RETRY_REST: u64 = 600;
const CHECK_REST: u64 = 300;
/// A quota does not show in the free room. So parity grows no further for this many steps after a write has found none.
const FULL_REST: u64 = 36_000;
/// In segments: the free room that no new parity takes, and that below which some is given up.
const ROOM_KEPT: u64 = 4;
const ROOM_NEEDED: u64 = 2;

/// A log has at most one. Nothing that it fails at is an error: [`Log::bytes_without_parity`] shows the outcome.
pub struct ParityKeeper {
    log: Log,
    is_starting: bool,
    steps: u64,
    rests_until: u64,
    job: Option<(Segment, Job)>,
    failed: BTreeSet<SegmentId>,
    /// How much of the log may have parity, and until which step.
    limit: Option<(u64, u64)>,
    checked: Bound<SegmentId>,
    check_credit: u64,
    checks_from: u64,
}

enum Job {
    Encode(Box<Scanner>, Encoder),
    /// A bad sector cannot be mended in place, and a backup may have a link to the file.
    Rewrite {
        source: Box<Mended>,
        draft: Box<dyn File>,
        offset: u64,
    },
}

impl ParityKeeper {
    pub fn new(log: &Log) -> ParityKeeper {
        let (log, failed, checked) = (log.clone(), BTreeSet::new(), Unbounded);
        let (is_starting, steps, rests_until, check_credit, checks_from) = Default::default();
        ParityKeeper {
            log,
            is_starting,
            steps,
            rests_until,
            job: None,
            failed,
            limit: None,
            checked,
            check_credit,
            checks_from,
        }
    }

    /// While a start is still checking the earlier files, their parity waits, or that would take longer.
    pub fn set_starting(&mut self, is_starting: bool) {
        self.is_starting = is_starting;
    }

    /// Gives up parity if the log needs the room. `was_full` says that a write to this disk has found none since the last call.
    pub fn make_way(&mut self, was_full: bool) {
        if !was_full && self.has_room(ROOM_NEEDED, 0) || self.log.index().bytes_with_parity() == 0 {
            return;
        }
        self.drop_job();
        // The other end is the likeliest to have the newest messages too.
        let mut wanted = self.log.segment_bytes().saturating_mul(ROOM_NEEDED);
        for segment in self.log.newest_first().filter(|it| it.has_parity) {
            self.log.remove_parity(&segment);
            wanted = wanted.saturating_sub(Shape::of(&segment).file_bytes());
            if wanted == 0 {
                break;
            }
        }
        // Some file systems give the room back only now.
        self.log.disk().sync().ok();
        if was_full {
            self.limit = Some((self.log.index().bytes_with_parity(), self.steps + FULL_REST));
        }
    }

    /// Does one share of the work, given how much the log has grown since the last. It gains on a log at any rate.
    pub fn step(&mut self, appended_bytes: u64) {
        self.steps += 1;
        self.limit.take_if(|(_, until)| *until <= self.steps);
        if self.steps.is_multiple_of(RETRY_REST) {
            self.failed.iter().for_each(|&id| self.log.index().note_parity_due(id));
            self.failed.clear();
        }
        if self.job.as_ref().is_some_and(|(segment, _)| self.log.index().get(segment.id).is_none()) {
            self.drop_job();
        }
        self.check(appended_bytes);
        let mut spent = 0;
        while self.rests_until <= self.steps {
            let Some(segment) = self.job.as_ref().map(|(segment, _)| segment.clone()).or_else(|| self.choose()) else {
                break;
            };
            // Only what this start has written is in the page cache. The rest competes with commits for the device.
            let bytes = STEP_BYTES + if self.is_own(&segment) { 2 * appended_bytes } else { 0 };
            if spent >= bytes {
                break;
            }
            match self.work(&segment, bytes - spent) {
                // A small file costs its sync.
                Ok(done) => spent += done.max(CHECK_BYTES),
                Err(error) => {
                    self.drop_job();
                    self.log.index().note_tried(segment.id);
                    self.failed.insert(segment.id);
                    self.rests_until = self.steps + FAILURE_REST;
                    if is_full(&error) {
                        self.limit = Some((self.log.index().bytes_with_parity(), self.steps + FULL_REST));
                    }
                }
            }
        }
    }

    /// Rewrites go first, and then the newest segments, which are still cached.
    fn choose(&self) -> Option<Segment> {
        let index = self.log.index();
        let (flawed, due, covered) = (index.flawed().cloned(), index.parity_due().cloned(), index.bytes_with_parity());
        drop(index);
        let is_allowed =
            |it: &Segment| it.has_parity || self.limit.is_none_or(|(max, _)| it.bytes <= max.saturating_sub(covered));
        let due = due.filter(|it| !self.is_starting || self.is_own(it));
        let flawed = flawed.filter(|it| self.has_room(ROOM_NEEDED, it.bytes));
        flawed.or_else(|| due.filter(|it| is_allowed(it) && self.has_room(ROOM_KEPT, Shape::of(it).file_bytes())))
    }

    /// Gives how much of the segment it has read.
    fn work(&mut self, segment: &Segment, bytes: u64) -> io::Result<u64> {
        let (log, mut job) = (self.log.clone(), self.job.take().map_or_else(|| self.begin(segment), |it| Ok(it.1))?);
        let read = match &mut job {
            Job::Encode(scanner, encoder) => {
                let start = scanner.offset();
                while scanner.offset() - start < bytes {
                    let Some(entry) = scanner.next(segment.bytes)? else {
                        let read = scanner.offset() - start;
                        return self.finish(segment, job).map(|()| read);
                    };
                    encoder.add(entry.offset, &entry.bytes);
                }
                bytes
            }
            Job::Rewrite { source, draft, offset } => {
                let mut buffer = vec![0; bytes.min(STEP_BYTES).min(segment.bytes - *offset) as usize];
                // A read error may pass, so nothing is put in the place of what neither file gives.
                let copied = source.read_at(*offset, &mut buffer).and_then(|_| draft.write_at(*offset, &buffer));
                copied.inspect_err(|_| drop(log.disk().remove(DRAFT)))?;
                *offset += buffer.len() as u64;
                if *offset == segment.bytes {
                    return self.finish(segment, job).map(|()| buffer.len() as u64);
                }
                buffer.len() as u64
            }
        };
        self.job = Some((segment.clone(), job));
        Ok(read)
    }

    fn begin(&self, segment: &Segment) -> io::Result<Job> {
        let (disk, name) = (self.log.disk(), segment.sealed_name());
        if self.log.index().is_flawed(segment.id) && self.has_room(ROOM_NEEDED, segment.bytes) {
            let source = Mended::open(&self.log, segment, UnmendedUntil::default())?.ok_or(ErrorKind::NotFound)?.into();
            return Ok(Job::Rewrite { source, draft: self.new_draft()?, offset: 0 });
        }
        let file = if self.is_own(segment) { disk.open_to_read(&name) } else { disk.open_uncached(&name) }?;
        // The encoder's memory goes by the name, which may claim anything.
        if file.size()? < segment.bytes {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        Ok(Job::Encode(self.log.mending_scanner(file, segment.id).into(), Encoder::new(segment)))
    }

    fn finish(&self, segment: &Segment, job: Job) -> io::Result<()> {
        let outcome = match job {
            // What the old parity covers would be given up.
            Job::Encode(scanner, _) if scanner.blind_until() > 0 && segment.has_parity => {
                Err(ErrorKind::InvalidData.into())
            }
            Job::Encode(_, encoder) => self.store_parity(segment, encoder),
            Job::Rewrite { draft, .. } => self.store_segment(segment, draft),
        };
        outcome.inspect_err(|_| drop(self.log.disk().remove(DRAFT)))
    }

    /// The folder is not synced, since a start makes again what a power cut has taken.
    fn store_parity(&self, segment: &Segment, encoder: Encoder) -> io::Result<()> {
        let (content, draft) = (encoder.finish().ok_or(ErrorKind::InvalidData)?, self.new_draft()?);
        draft.write_at(0, &content).and_then(|()| draft.sync())?;
        self.log.disk().evict(DRAFT);
        self.log.adopt_draft(segment.id, Segment::parity_name, |index| index.set_parity(segment.id, true))
    }

    /// The copy must have each record that the log counts on.
    fn store_segment(&self, segment: &Segment, draft: Box<dyn File>) -> io::Result<()> {
        draft.sync()?;
        let (mut scanner, mut intact) = (Scanner::new(draft, segment.id.salt), Spans::default());
        while let Some(entry) = scanner.next(segment.bytes)? {
            intact.insert(entry.record.span);
        }
        let held = self.log.index().get(segment.id).map(|it| it.damaged.gaps_in(it.span())).unwrap_or_default();
        if !held.without(&intact).is_empty() {
            return Err(ErrorKind::InvalidData.into());
        }
        self.log.adopt_draft(segment.id, Segment::sealed_name, |index| index.note_rewritten(segment.id))?;
        self.log.disk().sync()
    }

    /// Reads the next parity file from the device once enough has been saved up for that.
    fn check(&mut self, appended_bytes: u64) {
        if self.steps < self.checks_from {
            return;
        }
        self.check_credit += CHECK_BYTES + appended_bytes;
        let Some(segment) = self.log.index().range((self.checked, Unbounded)).next().cloned() else {
            (self.checked, self.check_credit, self.checks_from) = (Unbounded, 0, self.steps + CHECK_REST);
            return;
        };
        if segment.has_parity && self.check_credit < segment.bytes {
            return;
        }
        (self.checked, self.check_credit) = (Excluded(segment.id), 0);
        match segment.has_parity.then(|| self.is_parity_whole(&segment)) {
            Some(Ok(false)) => self.log.index().note_parity_due(segment.id),
            Some(Err(error)) if is_damage(&error) => self.log.index().note_parity_due(segment.id),
            Some(Err(error)) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
                self.log.index().set_parity(segment.id, false)
            }
            _ => {}
        }
    }

    /// One that leaves out blocks is not, once their damage has passed.
    fn is_parity_whole(&self, segment: &Segment) -> io::Result<bool> {
        let (file, shape) = (self.log.disk().open_uncached(&segment.parity_name())?, Shape::of(segment));
        let Some(table) = Table::read(&*file, segment)? else { return Ok(false) };
        let mut checks = vec![0; shape.check_bytes()];
        file.read_at(0, &mut checks)?;
        let covers_all = table.blocks.iter().all(Option::is_some) || !segment.damaged.is_empty();
        Ok(covers_all && checks.chunks(shape.block_bytes).map(crc32fast::hash).eq(table.checks))
    }

    fn new_draft(&self) -> io::Result<Box<dyn File>> {
        let draft = self.log.disk().create(DRAFT)?;
        draft.truncate(0).map(|()| draft)
    }

    fn drop_job(&mut self) {
        if let Some((_, Job::Rewrite { .. })) = self.job.take() {
            self.log.disk().remove(DRAFT).ok();
        }
    }

    fn is_own(&self, segment: &Segment) -> bool {
        segment.id.writer() == self.log.writer()
    }

    fn has_room(&self, segments: u64, bytes: u64) -> bool {
        let needed = self.log.segment_bytes().saturating_mul(segments).saturating_add(bytes);
        self.log.disk().free_bytes().is_none_or(|free| free >= needed)
    }
}
