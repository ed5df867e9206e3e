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
    are_packets_rare: bool,
    next_at: Instant,
    is_holding: bool,
}

impl Linger {
    /// The gap is an eighth longer, so that the mesh endpoint catches up after a slow commit. If that is too long, only
    /// the eighth is left, since it then adds to the wait in the mesh endpoint.
    pub fn set_packet_gap(&mut self, gap: Duration) {
        let whole = gap.saturating_add(gap / 8);
        self.are_packets_rare = whole > LINGER_MAX;
        self.gap = if self.are_packets_rare { LINGER_MAX.min(gap / 8) } else { whole };
    }

    /// Whether a batch that `is_partial` is to wait for more. One that follows a lull does not, and while packets are
    /// rare any moment with nothing to commit is one. So a lone producer that waits for each answer loses nothing then.
    pub fn holds(&mut self, now: Instant, is_partial: bool) -> bool {
        if self.are_packets_rare && !is_partial {
            self.next_at = now;
        }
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
