//! Measuring a rate, and keeping to one.

use std::time::Duration;

/// A reading of some clock.
pub trait Moment: Copy {
    /// In seconds, or for a plain number in its own unit. It is never negative.
    fn since(self, earlier: Self) -> f64;
}

/// A sum in which the past counts for ever less: by a factor of e for each `memory` that goes by. It is never negative.
#[derive(Clone, Copy, Debug)]
pub struct Meter<T = f64> {
    sum: f64,
    at: Option<T>,
}

/// Its tokens, which may be overdrawn. The owner keeps the time, and may change the rate at each filling.
#[derive(Clone, Debug, Default)]
pub struct TokenBucket(pub f64);

/// A token bucket of a fixed rate, which starts full and keeps its own time.
#[derive(Clone, Debug)]
pub struct RateLimit<T> {
    /// In whole nanoseconds, so that no sum is rounded.
    bucket: TokenBucket,
    gap_ns: f64,
    burst_ns: f64,
    at: Option<T>,
}

impl<T> Default for Meter<T> {
    fn default() -> Meter<T> {
        Meter { sum: 0.0, at: None }
    }
}

impl<T: Moment> Meter<T> {
    pub fn add(&mut self, now: T, memory: f64, amount: f64) {
        *self = Meter { sum: (self.get(now, memory) + amount).max(0.0), at: Some(now) };
    }

    pub fn get(&self, now: T, memory: f64) -> f64 {
        self.sum * (-self.age(now) / memory).exp()
    }

    /// As of the last addition.
    pub fn latest(&self) -> f64 {
        self.sum
    }

    /// Of the last addition. It is infinite before the first.
    pub fn age(&self, now: T) -> f64 {
        self.at.map_or(f64::INFINITY, |at| now.since(at))
    }
}

impl TokenBucket {
    pub fn is_open(&self) -> bool {
        self.0 > 0.0
    }

    /// Keeps no more than the time `burst` of the rate, and owes no more than `debt`.
    pub fn fill(&mut self, rate: f64, elapsed: f64, burst: f64, debt: f64) {
        self.0 = (self.0 + rate * elapsed).clamp(-rate * debt, rate * burst);
    }
}

impl<T: Moment> RateLimit<T> {
    /// Allows one action per `gap`, after a first `burst`.
    pub const fn new(gap: Duration, burst: u32) -> RateLimit<T> {
        let (gap_ns, burst_ns) = (gap.as_nanos() as f64, (gap.as_nanos() * burst as u128) as f64);
        RateLimit { bucket: TokenBucket(burst_ns), gap_ns, burst_ns, at: None }
    }

    /// A quarter of a second's allowance can be spent at once.
    pub fn per_second(rate: f64) -> RateLimit<T> {
        RateLimit { gap_ns: 1e9 / rate, ..RateLimit::new(Duration::from_millis(250), 1) }
    }

    pub fn allow(&mut self, now: T, count: usize) -> bool {
        self.allow_within(now, count, 1.0)
    }

    /// Uses no more than that share of the burst.
    pub fn allow_within(&mut self, now: T, count: usize, share: f64) -> bool {
        let cost_ns = count as f64 * self.gap_ns;
        let is_allowed = self.fill(now) - cost_ns >= (1.0 - share) * self.burst_ns;
        self.bucket.0 -= if is_allowed { cost_ns } else { 0.0 };
        is_allowed
    }

    pub fn is_due(&mut self, now: T) -> bool {
        self.fill(now) >= self.gap_ns
    }

    /// For an action that may cost more than the usual gap.
    pub fn spend(&mut self, now: T, gap: Duration) {
        self.bucket.0 = self.fill(now) - gap.as_nanos() as f64;
    }

    fn fill(&mut self, now: T) -> f64 {
        let elapsed_s = self.at.map_or(f64::INFINITY, |at| now.since(at));
        if elapsed_s > 0.0 {
            self.bucket.fill(1.0, (1e9 * elapsed_s).round(), self.burst_ns, f64::INFINITY);
            self.at = Some(now);
        }
        self.bucket.0
    }
}

impl Moment for f64 {
    fn since(self, earlier: f64) -> f64 {
        (self - earlier).max(0.0)
    }
}

impl Moment for crate::Instant {
    fn since(self, earlier: crate::Instant) -> f64 {
        (self - earlier).as_secs_f64()
    }
}

impl Moment for std::time::Instant {
    fn since(self, earlier: std::time::Instant) -> f64 {
        (self - earlier).as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Instant;

    #[test]
    fn a_burst_is_followed_by_the_steady_rate() {
        let (start, gap) = (Instant::START, Duration::from_millis(10));
        let mut limit = RateLimit::new(gap, 3);
        let mut allowed_at = |now| (0..100).filter(|_| limit.allow(now, 1)).count();
        assert_eq!([start, start + gap, start + gap * 1000].map(&mut allowed_at), [3, 1, 3]);
    }

    #[test]
    fn allows_a_burst_and_then_the_rate() {
        let mut limit = RateLimit::per_second(100.0);
        let allowed = (0..10_000).filter(|&ms| limit.allow(Instant::START + Duration::from_millis(ms), 1)).count();
        assert_eq!(allowed, 25 + 999);
    }

    #[test]
    fn an_amount_fades_only_from_when_it_was_added() {
        let mut meter = Meter::default();
        meter.add(0.0, 5.0, 8.0);
        meter.add(1000.0, 5.0, 1.0);
        assert_eq!([meter.latest(), meter.get(1005.0, 5.0)], [1.0, (-1.0f64).exp()]);
    }
}
