//! Tells a queue that stands from the waits that jitter and busy machines add, as CoDel does: those let some packets
//! through quickly, and a queue none.

use std::time::{Duration, Instant};

/// The shortest round trip of this long, or of up to twice that, is the present one.
const INTERVAL_MIN: Duration = Duration::from_millis(50);
/// A queue has to be this long, and this part of the path's own round trip.
const QUEUE_MIN: Duration = Duration::from_millis(4);
const QUEUE_ONE_IN: u32 = 8;

pub(super) struct RoundTrip {
    base: Duration,
    /// Of this interval and of the one before.
    least: [Duration; 2],
    interval_began: Instant,
    smoothed: Duration,
}

impl RoundTrip {
    pub fn new(now: Instant, sample: Duration) -> RoundTrip {
        RoundTrip { base: sample, least: [sample; 2], interval_began: now, smoothed: sample }
    }

    pub fn add(&mut self, now: Instant, sample: Duration, smoothed: Duration) {
        if now >= self.interval_began + INTERVAL_MIN.max(self.base / 2) {
            (self.least, self.interval_began) = ([sample, self.least[0]], now);
        }
        (self.base, self.least[0], self.smoothed) = (self.base.min(sample), self.least[0].min(sample), smoothed);
    }

    pub fn present(&self) -> Duration {
        self.least[0].min(self.least[1])
    }

    /// It must also exceed the jitter, whose least is above zero too when there are few samples.
    pub fn has_queue(&self) -> bool {
        let jitter = self.smoothed.saturating_sub(self.present());
        self.present() - self.base > QUEUE_MIN.max(self.base / QUEUE_ONE_IN).max(jitter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a second with one sample in each millisecond, on a path of 10 ms.
    fn has_queue(wait_ms: impl Fn(u64) -> u64) -> bool {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut round_trip = RoundTrip::new(start, ms(10));
        (0..1000).for_each(|time| round_trip.add(start + ms(time), ms(10 + wait_ms(time)), ms(20)));
        round_trip.has_queue()
    }

    #[test]
    fn a_wait_that_every_packet_has_is_a_queue_and_stalls_are_none() {
        assert_eq!([has_queue(|_| 10), has_queue(|_| 3), has_queue(|time| 20 - time % 20)], [true, false, false]);
    }
}
