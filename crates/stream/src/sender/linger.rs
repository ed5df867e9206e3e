//! Gathers requests into one commit for each packet of the port's.
//!
//! More commits than packets would only wait in the port, and keep the disk from the receipts' notes meanwhile.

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
    /// The gap is a little longer, so that the port catches up after a slow commit.
    pub fn set_packet_gap(&mut self, gap: Duration) {
        self.gap = LINGER_MAX.min(gap * scree_log::knob!("GAPX", 112) as u32 / 100 + Duration::from_micros(scree_log::knob!("GAP_US", 0)));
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
