//! A turn of flooding goes on while its rate still rises. Where jitter or loss has windows open slowly, a turn that ended
//! on time would set the other layers a bar far below what the path carries.

use std::time::Duration;

use super::Turn;
use crate::scheduled::tuning::{CLIMB_GAIN_MIN, CLIMB_MAX, CLIMB_SPANS, RATE_SHARE_OWED};

/// Times count from the turn's first cumulative ACK.
#[derive(Debug, Default)]
pub struct Climb {
    /// When the last span ended, and what had been flooded by then.
    mark: (Duration, u64),
    is_rising: bool,
}

impl Climb {
    /// Of the turn so far, as far as it counts for the next.
    pub fn length(&self) -> Duration {
        self.mark.0.min(CLIMB_MAX)
    }

    /// The length of a turn that was to last for `length`. One that is far behind the other layers gets no more.
    pub fn stretch(&mut self, turn: &Turn, length: Duration, others_rate: f64) -> Duration {
        let time = turn.length.saturating_sub(turn.heard_after.unwrap_or_default());
        let span = time.saturating_sub(self.mark.0);
        if span >= length.min(CLIMB_MAX) / CLIMB_SPANS {
            let rate = turn.flooded_bytes.saturating_sub(self.mark.1) as f64 / span.as_secs_f64();
            self.is_rising = rate > (CLIMB_GAIN_MIN * turn.rate.get()).max(RATE_SHARE_OWED * others_rate);
            self.mark = (time, turn.flooded_bytes);
        }
        if self.is_rising { length.max(CLIMB_MAX) } else { length }
    }
}
