//! Pruning waits for readers that were held. They could not read what came meanwhile, which may exceed the limits.
//!
//! No more than a window can have come, and the disks are sized for no more. So only that much is kept for them.

use scree_base::Instant;

use crate::limits::GRACE_MAX;
use crate::retention::Leeway;

#[derive(Default)]
pub struct Grace {
    held_since: Option<Instant>,
    until: Instant,
    at_most_until: Instant,
    window_bytes: u64,
    /// Since readers were let go.
    appended_bytes: u64,
    /// When that came to a window.
    filled_at: Option<Instant>,
}

impl Grace {
    pub fn new(window_bytes: u64) -> Grace {
        Grace { window_bytes, ..Grace::default() }
    }

    pub fn note_appended(&mut self, bytes: u64) {
        self.appended_bytes += bytes;
    }

    /// Lasts while readers are held for a catch-up, and then as long again, for those that have yet to call again.
    pub fn lasts(&mut self, now: Instant, are_held: bool) -> bool {
        if are_held {
            self.until = now + (now - *self.held_since.get_or_insert(now)).min(GRACE_MAX);
        } else {
            self.held_since = None;
        }
        are_held || now < self.until
    }

    /// Whether it may go on for a reader that is still making up for its wait.
    pub fn may_last(&mut self, now: Instant, is_serving: bool) -> bool {
        if !is_serving {
            (self.at_most_until, self.appended_bytes, self.filled_at) = (now + GRACE_MAX, 0, None);
        }
        now < self.at_most_until
    }

    /// A window, and the time in which the stream grows by one.
    pub fn leeway(&mut self, now: Instant) -> Leeway {
        self.filled_at = self.filled_at.or((self.appended_bytes >= self.window_bytes).then_some(now));
        let unused = self.filled_at.map(|at| self.at_most_until.max(at) - at).unwrap_or_default();
        Leeway { bytes: self.window_bytes, seconds: GRACE_MAX.saturating_sub(unused).as_secs_f64().ceil() as u32 }
    }
}
