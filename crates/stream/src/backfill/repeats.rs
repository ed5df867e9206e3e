//! Backfills of what has been backfilled before. While a disk's reads fail, each copy would fail too, until it was full
//! of them.

use std::time::Duration;

use scree_base::Instant;
use scree_log::{Span, Spans};

use crate::limits::{REPEAT_REST_MAX, REPEAT_REST_MIN};

/// The first repeat comes at once, and the rest between further ones doubles.
#[derive(Default)]
pub struct Repeats {
    /// Since the last repeat began.
    written: Spans,
    rests_until: Instant,
    rest: Duration,
}

impl Repeats {
    pub fn note_written(&mut self, span: Span) {
        self.written.insert(span);
    }

    /// Those of `holes` that may be asked for now.
    pub fn due(&self, now: Instant, holes: Spans) -> Spans {
        if now < self.rests_until { holes.without(&self.written) } else { holes }
    }

    pub fn note_asked(&mut self, now: Instant, span: Span) {
        if self.written.around(span.first).is_some() {
            let goes_on = now < self.rests_until + self.rest;
            self.rest = if goes_on { REPEAT_REST_MAX.min(2 * self.rest) } else { REPEAT_REST_MIN };
            (self.written, self.rests_until) = (Spans::default(), now + self.rest);
        }
    }
}
