//! How many messages a producer sends beyond its bookmark.
//!
//! A proxy may cut each call after so many bytes, as nginx does after 1 MB. A producer that resent everything at once
//! would be cut before any answer, again and again. So a cut without progress halves the number, and progress doubles it.

/// That many of the longest messages are within 1 MB.
const LIMIT_MIN: u64 = 8;

#[derive(Default)]
pub(crate) struct Flight {
    limit: Option<u64>,
    /// In this call, since the limit last grew.
    passed: u64,
}

impl Flight {
    pub fn room(&self, under_way: u64) -> usize {
        self.limit.map_or(usize::MAX, |limit| limit.saturating_sub(under_way) as usize)
    }

    pub fn note_passed(&mut self, count: u64) {
        self.passed += count;
        if let Some(doubled) = self.limit.map(|limit| 2 * limit).filter(|&doubled| self.passed >= doubled) {
            (self.limit, self.passed) = (Some(doubled), 0);
        }
    }

    pub fn note_cut(&mut self, sent: u64, passed: u64) {
        self.passed = 0;
        if sent > LIMIT_MIN && passed == 0 {
            self.limit = Some(LIMIT_MIN.max(sent / 2));
        }
    }
}
