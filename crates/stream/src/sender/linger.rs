//! Gathers requests into one commit for each packet of the mesh endpoint's.
//!
//! More commits than packets would only wait in the mesh endpoint, and keep the disk from the receipts' notes
//! meanwhile.

use std::time::Duration;

use scree_base::Instant;

use crate::limits::LINGER_MAX;

#[derive(Default)]
pub struct Linger {
    gap: Duration,
    next_at: Instant,
    is_holding: bool,
}

impl Linger {
    /// The gap is a little longer, so that the mesh endpoint catches up after a slow commit. If that is too long there
    /// is none, since a shorter one would only add to the wait in the mesh endpoint.
    pub fn set_packet_gap(&mut self, gap: Duration) {
        self.gap = Some(gap.saturating_add(gap / 8)).filter(|&gap| gap <= LINGER_MAX).unwrap_or_default();
    }

    /// Whether a batch that `is_partial` is to wait for more. One that follows a lull does not.
    pub fn holds(&mut self, now: Instant, is_partial: bool) -> bool {
        self.is_holding = is_partial && now < self.next_at;
        self.is_holding
    }

    pub fn note_append(&mut self, now: Instant) {
        self.next_at = now + self.gap;
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.is_holding.then_some(self.next_at)
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.is_holding &= now < self.next_at;
    }
}
