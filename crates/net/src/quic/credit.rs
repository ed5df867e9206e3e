//! What a session may send. A neighbour that feigns loss has everything repeated, as often as it likes.

use std::time::{Duration, Instant};

/// Enough for a link that loses three packets in four.
const COPIES_MAX: usize = 4;
/// Of a packet, with the acknowledgement that it may carry. A short piece has one to itself.
const HEADER_BYTES: usize = 64;
/// For each packet that comes. It pays for an acknowledgement with many gaps.
const ANSWER_BYTES: usize = 256;
/// A handshake that is repeated a few times.
const FIRST_BYTES: usize = 16 << 10;
/// What may be saved up, beyond the copies of what is still unacknowledged.
const SAVED_BYTES_MAX: usize = 64 << 10;
/// A session that has run out is slowed down to this, and not cut off: its link may really be that bad.
const TRICKLE_BYTES_PER_S: f64 = 16e3;

pub(super) struct Credit {
    bytes: f64,
    at: Instant,
}

impl Credit {
    pub fn new(now: Instant) -> Credit {
        Credit { bytes: FIRST_BYTES as f64, at: now }
    }

    pub fn note_written(&mut self, bytes: usize) {
        self.bytes += (COPIES_MAX * (bytes + HEADER_BYTES)) as f64;
    }

    pub fn note_packet(&mut self) {
        self.bytes += ANSWER_BYTES as f64;
    }

    pub fn renew(&mut self, now: Instant, unacknowledged_bytes: usize) {
        let trickle = (now - std::mem::replace(&mut self.at, now)).as_secs_f64() * TRICKLE_BYTES_PER_S;
        self.bytes = (self.bytes + trickle).min((SAVED_BYTES_MAX + COPIES_MAX * unacknowledged_bytes) as f64);
    }

    pub fn spend(&mut self, bytes: usize) {
        self.bytes -= bytes as f64;
    }

    /// Nothing may be sent until then.
    pub fn overdrawn_until(&self) -> Option<Instant> {
        (self.bytes < 0.0).then(|| self.at + Duration::from_secs_f64((1.0 - self.bytes) / TRICKLE_BYTES_PER_S))
    }
}
