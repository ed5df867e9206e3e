//! Notices a path that is too narrow for its bulk. It delivers steadily, which a path that stalls does not, and far too
//! slowly for what has left.

use std::time::Duration;

use scree_base::Instant;

use crate::limits::{BULK_AHEAD_LOOKS_MAX, BULK_LOOK_MIN, BULK_RECALLED_BYTES_MIN, BULK_SLOW_LOOKS};
use crate::outbox::Outbox;

#[derive(Debug, Default)]
pub struct Narrowing {
    looked_at: Instant,
    delivered_bytes: u64,
    slow_looks: u32,
    /// The path's, without the queue of bulk. Only a packet that left before that can show it to have become longer.
    round_trip: Duration,
    /// When no bulk was last under way.
    unloaded_at: Instant,
}

impl Narrowing {
    pub fn handle_answer(&mut self, now: Instant, sent_at: Instant) {
        self.round_trip = if sent_at <= self.unloaded_at { now - sent_at } else { self.round_trip.min(now - sent_at) };
    }

    /// Says whether to recall the bulk. `delivered_bytes` counts from the endpoint's start.
    pub fn poll(&mut self, now: Instant, delivered_bytes: u64, outbox: &Outbox) -> bool {
        if !outbox.has_placed_bulk() {
            self.unloaded_at = now;
        }
        if now - self.looked_at < self.round_trip.max(BULK_LOOK_MIN) {
            return false;
        }
        let bytes = delivered_bytes - std::mem::replace(&mut self.delivered_bytes, delivered_bytes);
        let is_slow = outbox.bulk_ahead_bytes() > BULK_RECALLED_BYTES_MIN.max(bytes * BULK_AHEAD_LOOKS_MAX);
        // A link that has just narrowed delivers nothing while its connection is replaced, which shows nothing either way.
        (self.looked_at, self.slow_looks) = (now, if is_slow { self.slow_looks + u32::from(bytes > 0) } else { 0 });
        self.slow_looks >= BULK_SLOW_LOOKS
    }
}
