//! When to conclude that items were lost.

use std::time::Duration;

use scree_base::Instant;

use crate::limits::{PATIENCE_MAX, PATIENCE_MIN};

/// Doubles each time that it runs out, so that a slow path is not mistaken for a lossy one for ever.
pub struct Patience {
    span: Duration,
    deadline: Option<Instant>,
}

impl Patience {
    /// Starts the clock if something is awaited and it is not running.
    pub fn watch(&mut self, now: Instant, waiting: bool) {
        self.deadline = waiting.then(|| self.deadline.unwrap_or(now + self.span));
    }

    pub fn restart(&mut self) {
        self.deadline = None;
    }

    pub fn note_progress(&mut self) {
        (self.span, self.deadline) = (PATIENCE_MIN.max(self.span / 2), None);
    }

    /// Says so once.
    pub fn has_run_out(&mut self, now: Instant) -> bool {
        let run_out = self.deadline.take_if(|deadline| *deadline <= now).is_some();
        if run_out {
            self.span = PATIENCE_MAX.min(self.span * 2);
        }
        run_out
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }
}

impl Default for Patience {
    fn default() -> Patience {
        Patience { span: PATIENCE_MIN, deadline: None }
    }
}
