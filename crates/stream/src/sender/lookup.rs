//! Finds the running checksum that the stream has for a name after a given message.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use scree_log::{Cursor, Span};

use super::backlog::Backlog;
use crate::backfill::Backfiller;
use crate::batch::{runs_in, unpack};
use crate::limits::{LOOKUP_BYTES, LOOKUP_CHECKSUMS_MAX, LOOKUP_STEPS_MAX};
use crate::producers::{Count, Step, checksum_after};
use crate::recovery::admission::Tip;
use crate::recovery::tenure::Tenure;
use crate::store::invalid;
use crate::{ProducerId, Store};

const RESULTS_MAX: usize = 3;
/// Most repeats are of the last few messages, and to pass over a batch costs far less than to unpack it. So a walk back
/// covers this many positions, or so many times as far as it has come.
const STRIDE_MIN: u64 = 1024;
const STRIDE_GROWTH: u64 = 7;

/// Belongs to one call. It holds only facts about the stream, which stay true for as long as its sender runs.
pub struct Lookup {
    name: Arc<str>,
    producer: ProducerId,
    goal: Option<Goal>,
    /// The checksums that were last of use. A request needs those at both of its ends, and the next begins at one of them.
    results: VecDeque<(u64, u128)>,
    /// The last that it has come across, since the next request is likely to need those.
    passed: VecDeque<(u64, u128)>,
    /// How far the walk through the log has come.
    walked: Option<Count>,
    /// The position that the last walk could not read.
    missing: Option<u64>,
    /// The seq whose checksum nothing can tell any more.
    gone: Option<u64>,
    /// What pruning has kept for the goal, until the sender has found it to be of its own history.
    kept: Option<(u64, u128, Tip)>,
    foreign: Option<Tip>,
    /// How far the log has what is saved. A leader's own disk may lag, and may still have another term's entries.
    stored_through: u64,
    /// The seq before the last unsaved run that it has needed, and where that run ends.
    unsaved: (u64, u64),
}

#[derive(Clone, Copy)]
struct Goal {
    seq: u64,
    /// The name's count when the goal was set, which is no earlier.
    saved: Count,
}

impl Lookup {
    pub fn new(name: &str) -> Lookup {
        Lookup {
            name: name.into(),
            producer: ProducerId::of(name),
            goal: None,
            results: VecDeque::new(),
            passed: VecDeque::new(),
            walked: None,
            missing: None,
            gone: None,
            kept: None,
            foreign: None,
            stored_through: 0,
            unsaved: (0, 0),
        }
    }

    /// Blocks while it reads about [`LOOKUP_BYTES`] of the sender's log, from the producer's last message back. Says
    /// whether it has got any further. If not, it waits for a backfill or for this member's disk.
    pub fn look_up(&mut self, store: &Store) -> io::Result<bool> {
        let Some(goal) = self.goal.filter(|goal| goal.saved.position <= self.stored_through) else { return Ok(false) };
        let mut bytes = 0;
        while self.get(goal.seq).is_none() && !self.recall(store, goal.seq) && self.missing.is_none() {
            if bytes >= LOOKUP_BYTES {
                return Ok(true);
            }
            self.walked = Some(self.walk_segment(store, goal, &mut bytes)?);
        }
        self.hold(goal.seq);
        Ok(self.missing.is_none())
    }

    pub(super) fn name(&self) -> Arc<str> {
        self.name.clone()
    }

    pub(super) fn producer(&self) -> ProducerId {
        self.producer
    }

    /// Judges what the last step has found, or has missed.
    pub(super) fn review(&mut self, backlog: &Backlog, backfiller: &Backfiller, tenure: Option<&Tenure>) {
        self.stored_through = tenure.map_or(u64::MAX, |tenure| tenure.stored);
        match self.kept.take() {
            Some((seq, checksum, tip)) if backlog.has_saved(tip) => self.note_result(seq, checksum),
            Some((.., tip)) => self.foreign = Some(tip),
            None => {}
        }
        let is_final = self.missing.take().is_some_and(|position| backfiller.absences().is_final(position));
        // If it was heading forwards, the way back may still be whole.
        if let Some(goal) = self.goal.filter(|_| is_final)
            && self.walked.take_if(|walked| walked.seq < goal.seq).is_none()
        {
            self.gone = Some(goal.seq);
        }
    }

    pub(super) fn get(&self, seq: u64) -> Option<u128> {
        let walked = self.walked.map(|walked| (walked.seq, walked.checksum));
        let mut known = self.results.iter().chain(&walked).chain(&self.passed);
        known.find(|(at, _)| *at == seq).map(|&(_, checksum)| checksum)
    }

    /// Like [`Lookup::get`], and keeps it through the next walk.
    pub(super) fn hold(&mut self, seq: u64) -> Option<u128> {
        self.get(seq).inspect(|&checksum| self.note_result(seq, checksum))
    }

    /// Has the next steps look for a message that is `saved`, or for nothing.
    pub(super) fn seek(&mut self, seq: Option<u64>, saved: Count) {
        self.goal = self.goal.filter(|goal| Some(goal.seq) == seq).or(seq.map(|seq| Goal { seq, saved }));
    }

    pub(super) fn is_gone(&self, seq: u64) -> bool {
        self.gone == Some(seq)
    }

    /// For a message that is in one of the backlog's batches.
    pub(super) fn find_unsaved(&mut self, backlog: &Backlog, seq: u64) -> Option<u128> {
        let from = if self.unsaved.0 < seq { self.unsaved.1 } else { 0 };
        let (batch, mut found) = (backlog.batch_with(self.producer, seq, from)?, None);
        let walk = runs_in(&batch.bytes, |run| {
            if run.producer == &*self.name && run.seqs().contains(seq) {
                self.unsaved = (run.seqs().first - 1, run.end.position);
                let onwards = (self.unsaved.0..).zip(run.checksums()).skip_while(|&(at, _)| at < seq);
                self.passed = onwards.take(LOOKUP_CHECKSUMS_MAX).collect();
                found = self.get(seq);
            }
        });
        walk.ok().and(found)
    }

    fn note_result(&mut self, seq: u64, checksum: u128) {
        self.results.retain(|&(at, _)| at != seq);
        self.results.push_front((seq, checksum));
        self.results.truncate(RESULTS_MAX);
    }

    fn note_passed(&mut self, count: Count) {
        self.passed.drain(..usize::from(self.passed.len() == LOOKUP_CHECKSUMS_MAX));
        self.passed.push_back((count.seq, count.checksum));
    }

    /// Follows each miss too, since pruning may have come in between.
    fn recall(&mut self, store: &Store, seq: u64) -> bool {
        let kept = store.pruned_checksums().get(self.producer, seq).filter(|&(_, tip)| Some(tip) != self.foreign);
        self.kept = kept.map(|(checksum, tip)| (seq, checksum, tip));
        self.missing.take_if(|_| kept.is_some());
        kept.is_some()
    }

    /// Moves towards the goal. The log can be searched only by the segment, and only forwards.
    fn walk_segment(&mut self, store: &Store, Goal { seq: goal, saved }: Goal, bytes: &mut usize) -> io::Result<Count> {
        let from = self.walked.unwrap_or(saved);
        if from.seq == goal {
            return Ok(from);
        }
        let (name, is_back) = (self.name(), goal < from.seq);
        let (log, next) = (store.log(), from.position + u64::from(!is_back));
        let Some(segment) = log.segment_around(next) else {
            if is_back {
                store.note_awaited_back(next, saved.position)
            } else {
                store.note_awaited(next)
            }
            self.missing = Some(next);
            return Ok(from);
        };
        let stride = STRIDE_MIN.max(saved.position.saturating_sub(next).saturating_mul(STRIDE_GROWTH));
        let earliest = segment.first.max(next.saturating_sub(stride));
        let span = if is_back { Span::new(earliest, next) } else { Span::new(next, segment.last) };
        let target = if is_back { goal } else { saved.seq.min(goal + LOOKUP_CHECKSUMS_MAX as u64 - 1) };
        let mut to = Count { position: if is_back { span.first - 1 } else { span.last }, ..from };
        let (mut cursor, mut steps, mut messages) = (Cursor::new(log, span.first), VecDeque::new(), Vec::new());
        while span.contains(cursor.position()) && to.seq != target {
            let first = cursor.position();
            let Some(record) = cursor.read()? else { return Ok(from) };
            *bytes += record.body.len();
            unpack(&record.body, first, &mut messages).map_err(invalid)?;
            for message in messages.drain(..).filter(|message| message.producer == *name) {
                if (target + 1..=from.seq).contains(&message.seq) {
                    steps.push_back((message.position, Step::of(&message)));
                } else if (from.seq + 1..=target).contains(&message.seq) {
                    (to.seq, to.checksum) = (to.seq + 1, checksum_after(to.checksum, &message));
                    self.note_passed(to);
                }
                if message.seq == target {
                    to.position = message.position;
                }
                // The next walk begins there.
                if steps.len() > LOOKUP_STEPS_MAX {
                    steps.pop_front().into_iter().for_each(|(position, _)| to.position = position);
                }
            }
        }
        for (_, step) in steps.iter().rev() {
            (to.seq, to.checksum) = (to.seq - 1, step.undo(to.checksum));
            self.note_passed(to);
        }
        Ok(to)
    }
}
