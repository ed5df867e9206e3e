//! How much parity the endpoints' lines have room for.
//!
//! Parity only shortens waits, so it must not make a queue. One that it did make would pass for losses, which call for
//! more parity. So it gives way long before the line counts as full, and grows only a little beyond what has passed.

use super::tuning::*;

#[derive(Debug, Default)]
pub struct Headroom {
    /// Of data and parity together.
    rate: f64,
    /// Of the last round, and when one last outlasted a round.
    queue: f64,
    queued_at: f64,
    /// What has left beyond that rate.
    debt_bytes: f64,
}

impl Headroom {
    /// A round has ended in which data met this queue at the endpoints, as a share of a full line's.
    pub fn handle_round(&mut self, now: f64, passed: f64, queue: f64) {
        let queue = std::mem::replace(&mut self.queue, queue).min(queue);
        if queue > PARITY_QUEUE {
            (self.rate, self.queued_at) = (self.rate.min(passed * (1.0 - PARITY_CUT * queue.min(1.0))), now);
        } else if passed > self.rate * (1.0 - PARITY_CUT) {
            self.rate = (self.rate * PARITY_GAIN).max(passed);
        }
    }

    /// So much has left in this time.
    pub fn spend(&mut self, now: f64, elapsed: f64, bytes: f64, offer: f64) {
        let rate = self.rate(now, offer);
        self.debt_bytes = (self.debt_bytes + bytes - rate * elapsed).clamp(0.0, 2.0 * rate * LINE_QUEUE);
    }

    /// How many bytes may be sent for each that is offered. Waits for a core look like a queue, so some room is always left.
    pub fn room(&self, now: f64, offer: f64) -> f64 {
        ((self.rate(now, offer) - self.debt_bytes / (4.0 * LINE_QUEUE)) / offer.max(1.0)).max(REDUNDANCY_MIN)
    }

    pub fn is_spent(&self) -> bool {
        self.debt_bytes > self.rate * LINE_QUEUE
    }

    fn rate(&self, now: f64, offer: f64) -> f64 {
        let untried = if now - self.queued_at > SHORT_MEMORY { REDUNDANCY_MIN.powi(2) } else { REDUNDANCY_MIN };
        self.rate.max(untried * offer).max(REDUNDANCY_MAX * RATE_MIN)
    }
}
