//! When to conclude that items were lost.

use std::time::Duration;

use scree_base::Instant;

use crate::limits::{PATIENCE_MAX, PATIENCE_MIN};

/// Doubles each time that it runs out, so that a slow path is not mistaken for a lossy one for ever.
pub struct Patience {
    span: Duration,
    deadline: Option<Instant>,
    /// For any part of a burst, since nothing was last awaited.
    longest_wait: Duration,
}

impl Patience {
    /// Starts the clock if something is awaited and it is not running.
    pub fn watch(&mut self, now: Instant, waiting: bool) {
        self.deadline = waiting.then(|| self.deadline.unwrap_or(now + self.span));
        if !waiting {
            self.longest_wait = Duration::ZERO;
        }
    }

    pub fn restart(&mut self) {
        self.deadline = None;
    }

    /// The next item may well take as long as this one, and giving up on it would waste the part that has crossed.
    pub fn note_progress(&mut self, now: Instant) {
        let span = (self.span / 2).max(3 * self.waited(now));
        (self.span, self.deadline) = (span.clamp(PATIENCE_MIN, PATIENCE_MAX), None);
    }

    /// For items that come in bursts. The short gaps within one say nothing of how long the next will queue.
    pub fn note_part_of_burst(&mut self, now: Instant) {
        self.longest_wait = self.longest_wait.max(self.waited(now));
        self.note_progress(now);
        self.span = self.span.max(self.longest_wait * 2).min(PATIENCE_MAX);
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

    fn waited(&self, now: Instant) -> Duration {
        self.deadline.map_or(Duration::ZERO, |deadline| now + self.span - deadline)
    }
}

impl Default for Patience {
    fn default() -> Patience {
        Patience { span: PATIENCE_MIN, deadline: None, longest_wait: Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_behind_a_steady_backlog_are_given_up_only_at_first() {
        let (mut patience, mut now, mut given_up) = (Patience::default(), Instant::START, 0);
        for _ in 0..20 {
            patience.watch(now, true);
            now += 10 * PATIENCE_MIN;
            if patience.has_run_out(now) {
                given_up += 1;
            } else {
                (0..100).for_each(|_| patience.note_part_of_burst(now));
            }
        }
        assert_eq!(given_up, 4);
    }
}
