//! Pruning waits for readers that were held. They could not read what came meanwhile, which may exceed the limits.

use scree_base::Instant;

use crate::limits::GRACE_MAX;

#[derive(Default)]
pub struct Grace {
    held_since: Option<Instant>,
    until: Instant,
}

impl Grace {
    /// Lasts while readers are held for a catch-up, and then as long again, since they read faster than the mesh brings.
    pub fn lasts(&mut self, now: Instant, are_held: bool) -> bool {
        if are_held {
            self.until = now + (now - *self.held_since.get_or_insert(now)).min(GRACE_MAX);
        } else {
            self.held_since = None;
        }
        are_held || now < self.until
    }
}
