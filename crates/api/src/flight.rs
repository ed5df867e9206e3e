//! How many messages a producer sends beyond its bookmark.
//!
//! A proxy may cut each call after so many bytes, as nginx does after 1 MB. A producer that resent everything at once
//! would be cut before any answer, again and again. So a cut without progress halves the number, and progress doubles it.

use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

/// If nothing is saved for so long, the mesh is out. Messages must then wait at the sender, where their age counts.
const STALL_MAX: Duration = Duration::from_secs(3);
/// That many of the longest messages are within 1 MB.
const LIMIT_MIN: u64 = 8;

#[derive(Default)]
pub(crate) struct Flight {
    limit: Option<u64>,
    /// In this call, since the limit last grew.
    passed: u64,
    lifts_at: Option<Instant>,
}

impl Flight {
    pub fn room(&self, under_way: u64) -> usize {
        self.limit.map_or(usize::MAX, |limit| limit.saturating_sub(under_way) as usize)
    }

    pub fn note_passed(&mut self, count: u64) {
        self.passed += count;
        self.lifts_at.take_if(|_| count > 0);
        if let Some(doubled) = self.limit.map(|limit| 2 * limit).filter(|&doubled| self.passed >= doubled) {
            (self.limit, self.passed) = (Some(doubled), 0);
        }
    }

    /// For when the limit holds messages back. Once it has ended, the limit is to be lifted.
    pub fn stall(&mut self) -> Sleep {
        sleep_until(*self.lifts_at.get_or_insert_with(|| Instant::now() + STALL_MAX))
    }

    pub fn note_cut(&mut self, sent: u64, passed: u64) {
        (self.passed, self.lifts_at) = (0, None);
        if sent > LIMIT_MIN && passed == 0 {
            self.limit = Some(LIMIT_MIN.max(sent / 2));
        }
    }
}
