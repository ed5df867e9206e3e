//! A token bucket.

use scree_base::Instant;

/// How much of a second's allowance can be spent at once.
const BURST_S: f64 = 0.25;

#[derive(Clone, Debug)]
pub struct RateCap {
    per_s: f64,
    spent: f64,
    at: Instant,
}

impl RateCap {
    pub fn new(per_s: f64) -> RateCap {
        RateCap { per_s, spent: 0.0, at: Instant::START }
    }

    pub fn allow(&mut self, now: Instant, cost: usize) -> bool {
        self.allow_within(now, cost, 1.0)
    }

    /// Uses no more than that share of the burst.
    pub fn allow_within(&mut self, now: Instant, cost: usize, share: f64) -> bool {
        self.spent = (self.spent - (now - self.at).as_secs_f64() * self.per_s).max(0.0);
        self.at = now;
        let allowed = self.spent + cost as f64 <= self.per_s * BURST_S * share;
        if allowed {
            self.spent += cost as f64;
        }
        allowed
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn allows_a_burst_and_then_the_rate() {
        let mut cap = RateCap::new(100.0);
        let allowed = (0..10_000).filter(|&ms| cap.allow(Instant::START + Duration::from_millis(ms), 1)).count();
        assert_eq!(allowed, 25 + 999);
    }
}
