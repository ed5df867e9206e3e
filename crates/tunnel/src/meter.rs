//! How much has got through of late.
//!
//! Whoever has no more under way than got through within some span makes no queue that is longer than that span, on any
//! line. The sum doubles with each round trip until the line is full, and it falls back by itself in a pause.

use std::collections::VecDeque;
use std::time::Duration;

use crate::clock::Time;

#[derive(Default)]
pub struct Meter {
    recent: VecDeque<(Time, usize)>,
    sum: usize,
}

impl Meter {
    pub fn note(&mut self, now: Time, bytes: usize) {
        self.recent.push_back((now, bytes));
        self.sum += bytes;
    }

    /// Forgets all that is older.
    pub fn sum_within(&mut self, now: Time, span: Duration) -> usize {
        while let Some((_, bytes)) = self.recent.pop_front_if(|(time, _)| now - *time > span) {
            self.sum -= bytes;
        }
        self.sum
    }
}
