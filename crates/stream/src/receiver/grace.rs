//! Pruning waits for readers that were held. They could not read what came meanwhile, which may exceed the limits.
//!
//! No more than the sender's window can have come, and the disks are sized for no more. So only that much is kept for
//! them. That window may be larger than this end's, which shows in the backlog.

use scree_base::Instant;

use crate::limits::GRACE_MAX;
use crate::retention::Leeway;

#[derive(Default)]
pub struct Grace {
    held_since: Option<Instant>,
    until: Instant,
    at_most_until: Instant,
    window_bytes: u64,
    /// Of what the sender had when the catch-up began. It can arrive after readers were let go.
    backlog_bytes: u64,
    /// Beyond the backlog, since readers were let go.
    appended_bytes: u64,
    /// When that came to a window.
    filled_at: Option<Instant>,
}

impl Grace {
    pub fn new(window_bytes: u64) -> Grace {
        Grace { window_bytes, ..Grace::default() }
    }

    pub fn note_appended(&mut self, bytes: u64, is_backlog: bool) {
        *if is_backlog { &mut self.backlog_bytes } else { &mut self.appended_bytes } += bytes;
    }

    /// A window, as far as the sender's is known.
    fn bytes(&self) -> u64 {
        self.window_bytes.max(self.backlog_bytes)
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
        self.filled_at = self.filled_at.or((self.appended_bytes >= self.bytes()).then_some(now));
        let unused = self.filled_at.map(|at| self.at_most_until.max(at) - at).unwrap_or_default();
        Leeway { bytes: self.bytes(), seconds: GRACE_MAX.saturating_sub(unused).as_secs_f64().ceil() as u32 }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const WINDOW: u64 = 1000;

    fn at(seconds: u64) -> Instant {
        Instant::START + Duration::from_secs(seconds)
    }

    fn just_let_go() -> Grace {
        let mut grace = Grace::new(WINDOW);
        grace.may_last(at(0), false);
        grace
    }

    #[test]
    fn the_leeway_covers_a_backlog_that_exceeds_this_ends_window() {
        let mut grace = just_let_go();
        grace.note_appended(2 * WINDOW, true);
        grace.may_last(at(1), false);
        grace.note_appended(3 * WINDOW, true);
        grace.note_appended(9 * WINDOW, false);
        assert_eq!(grace.leeway(at(2)).bytes, 5 * WINDOW);
    }

    #[test]
    fn only_what_follows_the_backlog_shortens_the_leeway() {
        let mut grace = just_let_go();
        grace.note_appended(WINDOW, true);
        assert_eq!(u64::from(grace.leeway(at(1)).seconds), GRACE_MAX.as_secs());
        grace.note_appended(WINDOW, false);
        assert_eq!(grace.leeway(at(5)).seconds, 5);
    }
}
