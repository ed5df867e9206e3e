//! Tells a program that reads its pipe only now and then from one that is slow over each line. They look alike as long
//! as they get single lines, so the wait is put down to a cycle on trial, until a larger portion takes longer.

use std::time::Duration;

/// Each further trial in one backlog needs twice as many single lines.
const FIRST_TRIAL_SINGLES: usize = 4;
/// Such a portion shows that a trial has succeeded.
const GROWN_LINES: usize = 4;
/// A portion that is taken so soon may have been caught in the cycle that took the last.
const SAME_CYCLE_WAIT_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Cycle {
    time: Duration,
    /// Since the backlog began, or the portions last grew.
    singles: usize,
    /// Behind the latest of those.
    waits: [Duration; FIRST_TRIAL_SINGLES],
}

impl Cycle {
    /// What a portion costs however small it is.
    pub fn time(&self) -> Duration {
        self.time
    }

    /// A portion has waited in the pipe, behind one of so many lines if there is a backlog. The cycle was none if that
    /// has taken over `slack` longer.
    pub fn note(&mut self, wait: Duration, behind: Option<usize>, slack: Duration) {
        self.time = if wait > self.time + slack { Duration::ZERO } else { self.time };
        if behind.is_some() && wait > SAME_CYCLE_WAIT_MAX {
            self.time = self.time.min(wait);
        }
        match behind {
            Some(1) => self.note_single(wait),
            None | Some(GROWN_LINES..) => self.singles = 0,
            Some(_) => {}
        }
    }

    fn note_single(&mut self, wait: Duration) {
        self.waits[self.singles % FIRST_TRIAL_SINGLES] = wait;
        self.singles += 1;
        if self.singles >= FIRST_TRIAL_SINGLES && self.singles.is_power_of_two() {
            // One line may have been hard, and some may have been caught within a cycle.
            self.waits.sort_unstable();
            self.time = self.waits[FIRST_TRIAL_SINGLES - 2];
        }
    }
}
