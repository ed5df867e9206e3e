//! The asking side of a backfill.

use bytes::Bytes;
use scree_base::Instant;
use scree_log::Span;

use crate::Mark;
use crate::job::Chore;
use crate::limits::{BACKFILL_BYTES_MAX, BACKFILL_BYTES_MIN, FILL_BYTES_MAX, READER_PATIENCE};
use crate::wire::{Backfill, Want};

/// One want. It waits for as long as its session lasts, and keeps what arrives until that is written.
pub struct Pull {
    want: Want,
    /// The position after the last that was answered.
    next: u64,
    arrived: Vec<(Backfill, Bytes)>,
    /// How many of `arrived` are in the job that is out, or that failed.
    writing: usize,
    /// Fewer after a failure, since there may be room for few, and it may take those to make older files due for pruning.
    writing_max: usize,
    /// What this want has brought, and no longer holds.
    released_bytes: u64,
    /// Since when a reader has waited beyond `next`.
    skipped_at: Option<Instant>,
}

impl Pull {
    pub fn new(id: u32, span: Span) -> Pull {
        let want = Want { id, first: span.first, last: span.last, credit_bytes: BACKFILL_BYTES_MIN };
        Pull {
            want,
            next: span.first,
            arrived: Vec::new(),
            writing: 0,
            writing_max: usize::MAX,
            released_bytes: 0,
            skipped_at: None,
        }
    }

    pub fn want(&self) -> Want {
        self.want
    }

    /// Does nothing unless `span` lies ahead. What is already on its way still counts.
    pub fn skip_to(&mut self, span: Span) {
        if span.first > self.next.max(self.want.first) {
            (self.want.first, self.want.last) = (span.first, span.last.max(self.want.last));
        }
    }

    /// Whether a reader has waited too long behind what was on its way when the want skipped to it.
    pub fn poll_overdue(&mut self, now: Instant) -> bool {
        self.skipped_at = (self.next < self.want.first).then(|| self.skipped_at.unwrap_or(now));
        self.skipped_at.is_some_and(|at| now - at >= READER_PATIENCE)
    }

    /// Asks for the rest anew, and gives up what is on its way. On a narrow path that is the work of minutes.
    pub fn hurry(&mut self, id: u32) {
        let held_bytes: u64 = self.arrived.iter().map(|(_, body)| body.len() as u64).sum();
        self.want = Want { id, credit_bytes: BACKFILL_BYTES_MIN.saturating_sub(held_bytes), ..self.want };
        (self.next, self.skipped_at, self.released_bytes) = (self.want.first, None, 0);
    }

    pub fn handle_backfill(&mut self, backfill: Backfill, body: Bytes) {
        if backfill.want != self.want.id {
            return;
        }
        self.next = backfill.last.saturating_add(1);
        if !body.is_empty() {
            self.arrived.push((backfill, body));
        }
    }

    /// Pruning waits for the position that is `needed`.
    pub fn poll_fill(&mut self, saved: Mark, needed: Option<u64>) -> Option<Chore> {
        let run = first_run(&self.arrived).filter(|_| self.writing == 0)?;
        let run = &run[..run.len().min(self.writing_max)];
        self.writing = run.len();
        let makes_room =
            run.iter().any(|(backfill, _)| needed.is_some_and(|it| (backfill.first..=backfill.last).contains(&it)));
        Some(Chore::Fill {
            batches: run.iter().map(|(_, body)| body.clone()).collect(),
            saved,
            makes_room,
            far_ages: None,
        })
    }

    pub fn is_writing(&self) -> bool {
        self.writing > 0
    }

    /// For a reader that waits at `position`, once that has arrived.
    pub fn check_from(&self, position: u64, saved: Mark) -> Option<Chore> {
        let run = first_run(&self.arrived).filter(|_| self.is_at(position))?;
        Some(Chore::Check { batches: run.iter().map(|(_, body)| body.clone()).collect(), saved })
    }

    /// They stay a hole. Only while no job is out.
    pub fn discard_before(&mut self, position: u64) {
        self.release(self.arrived.partition_point(|(backfill, _)| backfill.last < position));
    }

    /// Renews the credit, and gives their positions.
    pub fn note_written(&mut self) -> Option<Span> {
        let span = Span::new(self.arrived.first()?.0.first, self.arrived[..self.writing].last()?.0.last);
        self.writing_max = self.writing_max.saturating_mul(2);
        self.release(self.writing);
        Some(span)
    }

    /// Only while no job is out.
    pub fn allow_retry(&mut self) {
        if self.writing > 0 {
            self.writing_max = self.writing.div_ceil(2);
        }
        self.writing = 0;
    }

    /// Whether `position` is the next that it would write.
    pub fn is_at(&self, position: u64) -> bool {
        self.arrived.first().map_or(self.next == position, |(first, _)| (first.first..=first.last).contains(&position))
    }

    pub fn is_over(&self) -> bool {
        self.next > self.want.last && self.arrived.is_empty()
    }

    fn release(&mut self, count: usize) {
        self.writing = self.writing.saturating_sub(count);
        let bytes: u64 = self.arrived.drain(..count).map(|(_, body)| body.len() as u64).sum();
        let allowed =
            |released: u64| released.saturating_sub(BACKFILL_BYTES_MIN).clamp(BACKFILL_BYTES_MIN, BACKFILL_BYTES_MAX);
        self.want.credit_bytes += bytes + allowed(self.released_bytes + bytes) - allowed(self.released_bytes);
        self.released_bytes += bytes;
    }
}

/// The first batches that follow each other without a gap, as far as one job takes them.
fn first_run(arrived: &[(Backfill, Bytes)]) -> Option<&[(Backfill, Bytes)]> {
    let mut bytes = 0;
    let goes_on = |(one, body): &(Backfill, Bytes), (next, _): &(Backfill, Bytes)| {
        bytes += body.len() as u64;
        one.last.saturating_add(1) == next.first && bytes < FILL_BYTES_MAX
    };
    arrived.chunk_by(goes_on).next()
}
