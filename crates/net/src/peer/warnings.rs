//! Keeps what strangers and hostile neighbours can make us log to a fixed rate.

use std::fmt::Arguments;
use std::time::{Duration, Instant};

use scree_base::RateLimit;

/// Enough to show what goes on, and under 9,000 lines a day.
const WARNING_GAP: Duration = Duration::from_secs(10);
const WARNING_BURST: u32 = 10;

/// Warnings that others can provoke, and so must not be able to fill the disk with.
pub(crate) struct Warnings {
    limit: RateLimit<Instant>,
    withheld: u64,
}

impl Warnings {
    pub const fn new() -> Warnings {
        Warnings { limit: RateLimit::new(WARNING_GAP, WARNING_BURST), withheld: 0 }
    }

    pub fn warn(&mut self, warning: Arguments) {
        if !self.limit.allow(Instant::now(), 1) {
            self.withheld += 1;
            return;
        }
        match std::mem::take(&mut self.withheld) {
            0 => tracing::warn!("{warning}"),
            withheld => tracing::warn!("{warning} ({withheld} more warnings were not logged)"),
        }
    }
}
