//! The asking side of a refill.

use bytes::Bytes;
use scree_log::{Span, Spans};

use crate::Mark;
use crate::job::Chore;
use crate::limits::REFILL_BYTES_MAX;
use crate::wire::{Refill, Want};

/// One want, from its first position to its last. If an item goes missing or a write fails, the pull just stalls,
/// and is replaced when patience runs out.
pub struct Pull {
    want: Want,
    /// What has yet to arrive.
    rest: Span,
    arrived: Vec<Bytes>,
    /// Of the job that is out, or that failed.
    writing_bytes: u64,
}

impl Pull {
    pub fn new(id: u64, span: Span) -> Pull {
        let want = Want { id, first: span.first, last: span.last, credit_bytes: REFILL_BYTES_MAX };
        Pull { want, rest: span, arrived: Vec::new(), writing_bytes: 0 }
    }

    pub fn want(&self) -> Want {
        self.want
    }

    /// Says whether it was the next item. Positions that the far end lacks go into `absent`, and end the pull.
    pub fn handle_refill(&mut self, refill: Refill, body: Bytes, absent: &mut Spans) -> bool {
        if refill.want != self.want.id || refill.first != self.rest.first || self.rest.is_empty() {
            return false;
        }
        if body.is_empty() {
            absent.insert(Span::new(refill.first, refill.last));
            self.rest.last = 0;
        } else {
            self.arrived.push(body);
            self.rest.first = refill.last.saturating_add(1);
        }
        true
    }

    pub fn poll_fill(&mut self, saved: Mark) -> Option<Chore> {
        if self.arrived.is_empty() || self.writing_bytes > 0 {
            return None;
        }
        self.writing_bytes = self.arrived.iter().map(|body| body.len() as u64).sum();
        Some(Chore::Fill { batches: std::mem::take(&mut self.arrived), saved })
    }

    pub fn note_written(&mut self) {
        self.want.credit_bytes += std::mem::take(&mut self.writing_bytes);
    }

    pub fn is_over(&self) -> bool {
        self.rest.is_empty() && self.arrived.is_empty() && self.writing_bytes == 0
    }

    pub fn is_short_of(&self, position: u64) -> bool {
        self.rest.first < position
    }
}
