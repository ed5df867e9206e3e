//! Keeps a link from overflowing a queue that it has overflowed before. Each loss holds up all frames for round trips.
//!
//! A window that only went by waits would yield the whole line to TCP. So, as in Copa, a queue that does not drain when the
//! window shrinks counts as another flow's, and the brake is then off for a while.

use std::time::{Duration, Instant};

/// Shares of the wait at which the queue overflowed. The window grows below the first, and shrinks above the second.
const LOW: f64 = 0.35;
const HIGH: f64 = 0.65;
/// What a step down leaves. So many of them take any queue of our own making from full to low.
const STEP: f64 = 0.8;
const STEPS_MAX: u32 = 3;
/// The first may be for a passing burst. Each that soon follows the last is twice as long.
const RELEASE_MIN: Duration = Duration::from_secs(1);
const RELEASE_RTTS: u32 = 16;
const RELEASE_MAX: Duration = Duration::from_secs(64);
const RELEASE_MEMORY: Duration = Duration::from_secs(4);
/// A loss at a shorter wait may have been chance.
const FADING: f64 = 0.875;

#[derive(Clone, Copy, Default)]
pub(super) struct Brake {
    full_wait: Option<Duration>,
    /// Since the queue was last low.
    steps: u32,
    released_until: Option<Instant>,
    release: Duration,
}

pub(super) enum Advice {
    Grow,
    Hold,
    Scale(f64),
}

impl Brake {
    pub fn note_overflow(&mut self, wait: Duration) {
        self.full_wait = Some(wait.max(self.full_wait.unwrap_or_default().mul_f64(FADING)));
    }

    /// After a round with this longest wait.
    pub fn advise(&mut self, now: Instant, wait: Duration, round_trip: Duration) -> Advice {
        let Some(full_wait) = self.full_wait.filter(|_| Some(now) >= self.released_until) else { return Advice::Grow };
        if wait < full_wait.mul_f64(LOW) {
            self.steps = 0;
            Advice::Grow
        } else if wait < full_wait.mul_f64(HIGH) {
            Advice::Hold
        } else if self.steps < STEPS_MAX {
            self.steps += 1;
            Advice::Scale(STEP)
        } else {
            let is_repeat = self.released_until.is_some_and(|until| now < until + RELEASE_MEMORY.max(self.release));
            self.release =
                if is_repeat { RELEASE_MAX.min(2 * self.release) } else { RELEASE_MIN.max(RELEASE_RTTS * round_trip) };
            (self.steps, self.released_until) = (0, Some(now + self.release));
            Advice::Scale(STEP.powi(-(STEPS_MAX as i32)))
        }
    }
}
