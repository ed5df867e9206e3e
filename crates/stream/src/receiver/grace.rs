//! Pruning waits for readers that were held. They could not read what came meanwhile, which may exceed the limits.

use scree_base::Instant;

use crate::limits::GRACE_MAX;

#[derive(Default)]
pub struct Grace {
    held_since: Option<Instant>,
    until: Instant,
    at_most_until: Instant,
}

impl Grace {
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
            self.at_most_until = now + GRACE_MAX;
        }
        now < self.at_most_until
    }
}
