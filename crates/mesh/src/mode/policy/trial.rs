//! Long turns of flooding, for a path so slow that a short one shows nothing of it.
//!
//! A turn's length follows its round trip, but corrupt relays can lend a short one. No answer tells whether a slow, wide
//! path lies beside theirs. So a part of the time behind goes on finding out, in ever longer turns.

use std::time::Duration;

use crate::scheduled::tuning::{PATIENCE_FIRST, SLOW_FLOODING_MAX, TRIAL_ONE_IN};

#[derive(Debug)]
pub struct Trial {
    /// Of the latest trial, and the mean rate in the last turn that was as long.
    length: Duration,
    rate: f64,
    /// Since that trial was called for.
    time_behind: Duration,
    length_due: Duration,
}

impl Default for Trial {
    fn default() -> Trial {
        Trial { length: PATIENCE_FIRST, rate: 0.0, time_behind: Duration::ZERO, length_due: Duration::ZERO }
    }
}

impl Trial {
    /// The least that the next turn lasts.
    pub fn length_due(&self) -> Duration {
        self.length_due
    }

    pub fn handle_behind(&mut self, length: Duration) {
        self.time_behind += length;
    }

    /// Returns the rate that flooding is known to have. A shorter turn does not disprove that of a long one, which is
    /// had again while the other layers stay below it.
    pub fn handle_turn(&mut self, length: Duration, bytes: u64, [rate, others_rate]: [f64; 2]) -> f64 {
        if length >= self.length {
            self.rate = bytes as f64 / length.as_secs_f64();
        }
        let longer = SLOW_FLOODING_MAX.min(2 * self.length);
        if self.time_behind >= TRIAL_ONE_IN * longer {
            (self.length, self.time_behind, self.length_due) = (longer, Duration::ZERO, longer);
        } else {
            self.length_due = if self.rate > others_rate { self.length } else { Duration::ZERO };
        }
        rate.max(self.rate)
    }
}
