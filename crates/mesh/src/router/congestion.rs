//! A congestion window for high rates, at which a relay's buffer overflows before its queue can show.
//!
//! Elsewhere the router takes a loss without a queue for theft, and sends more. A backlog would then swamp one honest relay
//! after another. Here losses shrink the window, but never below what the full stream needs with the most parity. So a gang
//! that drops packets can only slow what is sent beyond that.

use super::tuning::*;
use crate::limits::BUFFER_BYTES_MAX;

#[derive(Debug, Default)]
pub struct Congestion {
    /// Above the floor.
    extra_bytes: f64,
}

impl Congestion {
    pub fn window(&self, round_trip: f64) -> f64 {
        (crate::xc!("X_FLOOR", 1.0) * REDUNDANCY_MAX * FULL_LOAD * round_trip).max(BUFFER_BYTES_MAX as f64) + self.extra_bytes
    }

    /// Call it only while the window is in use.
    pub fn handle_delivered(&mut self, bytes: f64) {
        self.extra_bytes += crate::xc!("X_BEAR", LOSS_BEARABLE) * bytes;
    }

    pub fn handle_lost(&mut self, bytes: f64) {
        self.extra_bytes = (self.extra_bytes - (1.0 - crate::xc!("X_BEAR", LOSS_BEARABLE)) * bytes).max(0.0);
    }
}
