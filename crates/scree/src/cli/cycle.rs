//! What a portion may cost a program however small it is, as if that reads its pipe in cycles or commits in batches.
//!
//! As long as it gets single lines, such a program looks like one that is slow over each. So all their time is put down
//! to a cycle. A slow program then gets two lines, takes longer over those, and is back at one.

use std::time::Duration;

const SINGLES: usize = 4;
/// A portion that is taken so soon may have been caught in the cycle that took the last.
const SAME_CYCLE_WAIT_MAX: Duration = Duration::from_millis(50);
/// A wait that is so many times shorter shows that the single lines were only hard ones.
const UNEVENNESS_MAX: u32 = 5;

#[derive(Default)]
pub struct Cycle {
    time: Duration,
    /// Behind the latest single lines.
    waits: [Duration; SINGLES],
}

impl Cycle {
    pub fn time(&self) -> Duration {
        self.time
    }

    /// A portion of a backlog has waited in the pipe, behind one of so many lines.
    pub fn note(&mut self, wait: Duration, lines: usize) {
        if lines == 1 {
            self.waits.rotate_right(1);
            self.waits[0] = wait;
            let mut sorted = self.waits;
            sorted.sort_unstable();
            self.time = if sorted[0].is_zero() { Duration::ZERO } else { sorted[SINGLES - 2] };
        }
        if wait > SAME_CYCLE_WAIT_MAX && wait * UNEVENNESS_MAX < self.time {
            self.time = wait;
        }
    }
}
