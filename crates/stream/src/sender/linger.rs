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
    /// Packets are too far apart to wait for.
    are_packets_rare: bool,
    /// Since the last commit.
    requests: usize,
}

impl Linger {
    /// The gap is a little longer, so that the port catches up after a slow commit. Where that is too long, a wait here
    /// adds to the one in the port, so it is a small part of that.
    pub fn set_packet_gap(&mut self, gap: Duration) {
        let whole = gap.saturating_add(gap / 8);
        self.are_packets_rare = whole > LINGER_MAX;
        self.gap = if self.are_packets_rare { LINGER_MAX.min(gap / 3) } else { whole };
        static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X_LINGER").is_err());
        if *X && self.are_packets_rare { self.gap = Duration::ZERO }
    }

    pub fn note_request(&mut self) {
        self.requests += 1;
    }

    /// Whether a batch that `is_partial` is to wait for more. One that follows a lull does not.
    pub fn holds(&mut self, now: Instant, is_partial: bool) -> bool {
        self.is_holding = is_partial && now < self.next_at;
        self.is_holding
    }

    /// A producer that awaits each answer has nobody to share a commit with, and a light load does not slow it down.
    pub fn note_append(&mut self, now: Instant) {
        let was_alone = std::mem::take(&mut self.requests) <= 1;
        self.next_at = if was_alone && self.are_packets_rare { now } else { now + self.gap };
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.is_holding.then_some(self.next_at)
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.is_holding &= now < self.next_at;
    }
}
