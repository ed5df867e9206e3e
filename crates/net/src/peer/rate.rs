//! Keeps what strangers and hostile neighbours can make us do to a fixed rate.

use std::fmt::Arguments;
use std::time::{Duration, Instant};

/// Enough to show what goes on, and under 9,000 lines a day.
const WARNING_GAP: Duration = Duration::from_secs(10);
const WARNING_BURST: u32 = 10;

/// Allows one action per `gap`, after a first `burst`.
pub(crate) struct RateLimit {
    gap: Duration,
    burst: u32,
    paid_until: Option<Instant>,
}

impl RateLimit {
    pub const fn new(gap: Duration, burst: u32) -> RateLimit {
        RateLimit { gap, burst, paid_until: None }
    }

    pub fn allows(&mut self, now: Instant) -> bool {
        let allowed = self.is_due(now);
        if allowed {
            self.spend(now, self.gap);
        }
        allowed
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.paid_until.is_none_or(|paid_until| paid_until + self.gap <= now + self.gap * self.burst)
    }

    /// For an action that may cost more than the usual gap.
    pub fn spend(&mut self, now: Instant, gap: Duration) {
        self.paid_until = Some(self.paid_until.map_or(now, |paid_until| paid_until.max(now)) + gap);
    }
}

/// A sum in which the past counts for ever less. It is never negative.
#[derive(Default)]
pub(crate) struct Fading<const HALF_LIFE_MS: u64> {
    sum: f64,
    at: Option<Instant>,
}

impl<const HALF_LIFE_MS: u64> Fading<HALF_LIFE_MS> {
    pub fn add(&mut self, now: Instant, amount: f64) {
        *self = Fading { sum: (self.get(now) + amount).max(0.0), at: Some(now) };
    }

    pub fn get(&self, now: Instant) -> f64 {
        self.at.map_or(0.0, |at| self.sum * (-(now - at).div_duration_f64(Duration::from_millis(HALF_LIFE_MS))).exp2())
    }
}

/// Warnings that others can provoke, and so must not be able to fill the disk with.
pub(crate) struct Warnings {
    limit: RateLimit,
    withheld: u64,
}

impl Warnings {
    pub const fn new() -> Warnings {
        Warnings { limit: RateLimit::new(WARNING_GAP, WARNING_BURST), withheld: 0 }
    }

    pub fn warn(&mut self, warning: Arguments) {
        if !self.limit.allows(Instant::now()) {
            self.withheld += 1;
            return;
        }
        match std::mem::take(&mut self.withheld) {
            0 => tracing::warn!("{warning}"),
            withheld => tracing::warn!("{warning} ({withheld} more warnings were not logged)"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_followed_by_the_steady_rate() {
        let (start, gap) = (Instant::now(), Duration::from_millis(10));
        let mut limit = RateLimit::new(gap, 3);
        let mut allowed_at = |now| (0..100).filter(|_| limit.allows(now)).count();
        assert_eq!(allowed_at(start), 3);
        assert_eq!(allowed_at(start + gap), 1);
        assert_eq!(allowed_at(start + gap * 1000), 3);
    }
}
