//! Makes, checks and gives up parity files, and writes anew the segments that have needed theirs. All goes in slices.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Bound::{self, Excluded, Unbounded};

use super::code::Shape;
use super::jobs::Job;
use super::room::{Allowance, Usage};
use crate::segment::{Segment, SegmentId};
use crate::{Log, is_full};

/// Of segments, in one step. With ten steps a second, an earlier version's log gets its parity at 40 MB/s.
const STEP_BYTES: u64 = 4 << 20;
/// Each step checks the parity of this much of the log, and of as much again as was appended, like the scrubber.
const CHECK_BYTES: u64 = 512 << 10;
/// Of segments that are read in one call so that their parity can go. That frees room as fast as the rated load takes it.
const RELEASE_BYTES: u64 = 128 << 20;
/// In steps: after a failure, before the segments that have failed get another try, and between two rounds of checks.
const FAILURE_REST: u64 = 10;
const RETRY_REST: u64 = 600;
const CHECK_REST: u64 = 300;

/// A log has at most one. Nothing that it fails at is an error: [`Log::bytes_without_parity`] and [`Log::flawed`] show the
/// outcome.
pub struct ParityKeeper {
    log: Log,
    /// Flawed segments are written anew in any case.
    makes_parity: bool,
    allowance: Allowance,
    is_starting: bool,
    is_barred: bool,
    steps: u64,
    rests_until: u64,
    job: Option<Job>,
    /// Until their next try.
    failed: BTreeSet<SegmentId>,
    /// Their parity could not go when it was last wanted.
    unreleased: BTreeSet<SegmentId>,
    checked: Bound<SegmentId>,
    check_credit: u64,
    checks_from: u64,
}

impl ParityKeeper {
    /// The log is pruned from `keep_bytes` on.
    pub fn new(log: &Log, makes_parity: bool, keep_bytes: Option<u64>) -> ParityKeeper {
        ParityKeeper {
            log: log.clone(),
            makes_parity,
            allowance: Allowance::new(log.segment_bytes(), keep_bytes),
            is_starting: false,
            is_barred: false,
            steps: 0,
            rests_until: 0,
            job: None,
            failed: BTreeSet::new(),
            unreleased: BTreeSet::new(),
            checked: Unbounded,
            check_credit: 0,
            checks_from: 0,
        }
    }

    /// While a start is still checking the earlier files, their parity waits, or that would take longer.
    pub fn set_starting(&mut self, is_starting: bool) {
        self.is_starting = is_starting;
    }

    /// Whether more of the log than two files lacks parity, and gets none for want of room.
    pub fn lacks_room(&self) -> bool {
        self.is_barred && self.log.bytes_without_parity() > self.log.segment_bytes().saturating_mul(2)
    }

    /// Gives up parity if the log needs the room. `was_full` says that a write to this disk has found none since the last call.
    pub fn make_way(&mut self, was_full: bool) {
        let is_short = self.allowance.is_short(self.steps, self.usage(self.log.disk().free_bytes()));
        // The room that a rewrite takes is only borrowed.
        if self.job.as_ref().is_some_and(Job::is_rewrite) {
            if was_full {
                self.drop_job();
                self.rests_until = self.steps + FAILURE_REST;
            }
            return;
        }
        if (was_full || is_short) && self.log.index().bytes_with_parity() > 0 {
            self.drop_job();
            self.release();
        }
        if was_full {
            self.allowance.note_full(self.steps, self.usage(self.log.disk().free_bytes()));
        }
    }

    /// Does one share of the work, given how much the log has grown since the last. It gains on a log at any rate.
    pub fn step(&mut self, appended_bytes: u64) {
        self.steps += 1;
        if self.steps.is_multiple_of(RETRY_REST) {
            (self.failed, self.unreleased) = Default::default();
        }
        if self.job.as_ref().is_some_and(|job| self.log.index().get(job.segment.id).is_none()) {
            self.drop_job();
        }
        if self.makes_parity {
            self.check(appended_bytes);
        }
        let mut spent = 0;
        while self.rests_until <= self.steps {
            let Some(segment) = self.job.as_ref().map(|job| job.segment.clone()).or_else(|| self.choose()) else {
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
                Err(error) => self.handle_failure(&segment, &error),
            }
        }
    }

    /// The newest goes first, since the other end is the likeliest to have those messages too.
    fn release(&mut self) {
        let (mut wanted, mut read, log) = (self.allowance.share(), 0, self.log.clone());
        for segment in log.newest_first().filter(|it| it.has_parity) {
            if self.unreleased.contains(&segment.id) {
                continue;
            }
            read = segment.bytes.saturating_add(read);
            if log.release_parity(&segment) {
                wanted = wanted.saturating_sub(Shape::of(&segment).file_bytes());
            } else {
                self.unreleased.insert(segment.id);
            }
            if wanted == 0 || read >= RELEASE_BYTES {
                break;
            }
        }
        // Some file systems give the room back only now.
        if read > 0 {
            log.disk().sync().ok();
        }
    }

    /// Rewrites go first, then parity that falls short, and then the newest segments, which are still cached.
    fn choose(&mut self) -> Option<Segment> {
        let index = self.log.index();
        let is_due = |it: &&Segment| !self.failed.contains(&it.id);
        let is_wanted = |it: &&Segment| self.makes_parity && is_due(it) && !index.is_flawed(it.id);
        // A read error may pass, and the old parity would then be needed.
        let weak = index.weak().filter(is_wanted).find(|it| index.is_held_elsewhere(it.id, &it.damaged)).cloned();
        let (flawed, bare) = (index.flawed().find(is_due).cloned(), index.bare().find(is_wanted).cloned());
        drop(index);
        self.is_barred = false;
        flawed.as_ref().or(weak.as_ref()).or(bare.as_ref())?;
        let (usage, parity_bytes) = (self.usage(self.log.disk().room_bytes()), |it: &_| Shape::of(it).file_bytes());
        // A draft replaces a file, and so is no growth that a floor would refuse.
        let borrowed = self.usage(self.log.disk().free_bytes());
        let is_admitted = |it: &Segment| self.allowance.admits(self.steps, usage, it.bytes, parity_bytes(it));
        self.is_barred = bare.as_ref().is_some_and(|it| !is_admitted(it));
        let flawed = flawed.filter(|it| !it.has_parity || self.allowance.admits_draft(borrowed, it.bytes));
        let weak = weak.filter(|it| self.allowance.admits_draft(borrowed, parity_bytes(it)));
        flawed.or(weak).or(bare.filter(|it| !self.is_barred && (!self.is_starting || self.is_own(it))))
    }

    /// Gives how much of the segment it has read.
    fn work(&mut self, segment: &Segment, bytes: u64) -> io::Result<u64> {
        let job = match self.job.take() {
            Some(job) => job,
            None if self.log.index().is_flawed(segment.id) => Job::rewrite(&self.log, segment)?,
            None => Job::encode(&self.log, segment, self.is_own(segment) && !segment.has_parity)?,
        };
        let (read, rest) = job.work(bytes)?;
        self.job = rest;
        Ok(read)
    }

    fn handle_failure(&mut self, segment: &Segment, error: &io::Error) {
        self.failed.insert(segment.id);
        self.rests_until = self.steps + FAILURE_REST;
        if is_full(error) {
            return self.allowance.note_full(self.steps, self.usage(self.log.disk().free_bytes()));
        }
        // It has more damage than was known, or its parity has gone. A backfill must then make up for that.
        let is_unmended = matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound);
        if is_unmended && self.log.index().is_flawed(segment.id) {
            self.log.index().note_beyond_mending(segment.id);
            self.log.read_through(segment).unwrap_or_else(|_| self.log.index().note_flawed(segment.id));
        }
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
        if !segment.has_parity || self.check_credit >= segment.bytes {
            (self.checked, self.check_credit) = (Excluded(segment.id), 0);
            self.log.check_parity_of(&segment);
        }
    }

    fn drop_job(&mut self) {
        self.job.take().into_iter().for_each(Job::abandon);
    }

    fn is_own(&self, segment: &Segment) -> bool {
        segment.id.writer() == self.log.writer()
    }

    fn usage(&self, free_bytes: Option<u64>) -> Usage {
        let index = self.log.index();
        Usage { log_bytes: index.bytes(), covered_bytes: index.bytes_with_parity(), free_bytes }
    }
}
