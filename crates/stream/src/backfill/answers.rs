//! What the far end has said in one session of the positions that it has not given.

use scree_base::Instant;
use scree_log::{Span, Spans};

use crate::limits::DEFERRAL_REST;
use crate::wire::{Backfill, Excuse};

#[derive(Default)]
pub struct Answers {
    /// It is known to lack these.
    pub absent: Spans,
    /// The part of that for which it has unproven files.
    pub unproven: Spans,
    /// It could not read these when it was last asked.
    pub deferred: Spans,
    /// Those of them that it is not asked for again before `rests_until`.
    resting: Spans,
    rests_until: Instant,
}

impl Answers {
    pub fn note_denied(&mut self, Backfill { first, last, excuse, .. }: Backfill) {
        let span = Span::new(first, last);
        if excuse == Some(Excuse::Unproven) {
            self.unproven.insert(span)
        } else {
            self.unproven.remove(span)
        }
        if excuse == Some(Excuse::Unreadable) {
            self.deferred.insert(span);
            self.resting.insert(span);
        } else {
            self.deferred.remove(span);
            self.absent.insert(span);
        }
    }

    /// Its disk works again, so what follows is a hole like any other.
    pub fn note_given(&mut self, position: u64) {
        if let Some(Span { last, .. }) = self.deferred.around(position) {
            self.deferred.remove(Span::new(position, last));
            self.resting.remove(Span::new(position, last));
        }
    }

    /// The rest counts from the last answer, however slow the path is.
    pub fn rest(&mut self, now: Instant, is_asking: bool) {
        if is_asking {
            self.rests_until = now + DEFERRAL_REST;
        } else if self.rests_until <= now {
            self.resting = Spans::default();
        }
    }

    pub fn to_ask(&self, holes: &Spans) -> Spans {
        holes.without(&self.absent).without(&self.resting)
    }
}
