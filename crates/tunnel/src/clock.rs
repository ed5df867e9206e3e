//! Ages that hold between two machines whose clocks do not agree.

use std::ops::{Add, Sub};
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::time::{ClockId, clock_gettime};

/// One clock may run slower than another by one part in so many. A crystal is ten times as good.
const DRIFT_PARTS: i64 = 1000;

/// Microseconds by one machine's clock, which nobody sets or slews, and which counts a suspension.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Time(i64);

/// What the far machine's clock shows at least. It was true when it was sent, so it lags by the quickest trip of late.
#[derive(Clone, Copy)]
pub struct FarClock {
    own: Time,
    far: Time,
}

impl Time {
    pub fn now() -> Time {
        // A pause between two readings can only make it look shorter, so the longest is right.
        static SUSPENDED_US: AtomicI64 = AtomicI64::new(i64::MIN);
        let suspended_us = read_us(ClockId::Boottime) - read_us(ClockId::Monotonic);
        Time(SUSPENDED_US.fetch_max(suspended_us, Ordering::Relaxed).max(suspended_us) + read_us(ClockId::MonotonicRaw))
    }

    pub fn elapsed(self) -> Duration {
        Time::now() - self
    }

    #[cfg(test)]
    pub fn from_millis(ms: i64) -> Time {
        Time(ms * 1000)
    }
}

impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).try_into().unwrap_or(0))
    }
}

impl Sub<Duration> for Time {
    type Output = Time;

    fn sub(self, span: Duration) -> Time {
        Time(self.0.saturating_sub(span.as_micros() as i64))
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(span.as_micros() as i64))
    }
}

impl FarClock {
    pub fn new(now: Time, sent_at: Time) -> FarClock {
        FarClock { own: now, far: sent_at }
    }

    pub fn note(&mut self, now: Time, sent_at: Time) {
        *self = FarClock::new(now, sent_at.max(self.at(now)));
    }

    /// No later than what it showed at that time of this machine's.
    pub fn at(&self, time: Time) -> Time {
        let span = time.0 - self.own.0;
        Time(self.far.0.saturating_add(span - span.abs() / DRIFT_PARTS))
    }
}

fn read_us(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_never_runs_ahead_of_a_slow_clock_and_a_late_frame_does_not_set_it_back() {
        let (own, far) = (Time::from_millis, |ms: i64| Time(ms * 999 - 7_000_000_000));
        let mut clock = FarClock::new(own(1020), far(1000));
        clock.note(own(17_000), far(2000));
        for ms in [17_000, 3_600_000] {
            assert!(clock.at(own(ms)) <= far(ms));
            assert!(far(ms) - clock.at(own(ms)) <= Duration::from_millis(20));
        }
    }
}
