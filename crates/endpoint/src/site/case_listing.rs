//! When a stored case is listed.
//!
//! A status of 0 says that the far end has all listed evidence. A case needs some seconds to cross, and the adversary
//! decides how fast they come. So the sender lists each once it has crossed, or else once it is overdue.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::Instant;

/// Three times what a case takes at most, while notes get through.
const CROSSING_TIME_MAX: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct CaseListing {
    /// When the first so many cases were stored, oldest first. Only counts above `listed` are kept.
    withheld: VecDeque<(Instant, usize)>,
    listed: usize,
}

impl CaseListing {
    /// How many of the `stored` cases are listed. That never falls. `copied` is `None` while none can be crossing.
    pub fn advance(&mut self, now: Instant, stored: usize, copied: Option<usize>) -> usize {
        self.withheld.push_back((now, stored));
        self.listed = self.listed.max(copied.unwrap_or(stored));
        while let Some(&(stored_at, count)) = self.withheld.front()
            && (count <= self.listed || now - stored_at >= CROSSING_TIME_MAX)
        {
            self.listed = self.listed.max(count);
            self.withheld.pop_front();
        }
        self.listed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: usize) -> Instant {
        Instant::START + Duration::from_secs(second as u64)
    }

    #[test]
    fn a_case_is_listed_once_it_has_crossed_or_is_overdue_and_stays_so() {
        let mut listing = CaseListing::default();
        assert_eq!(listing.advance(at(0), 7, None), 7);
        for second in 1..100 {
            // One comes each second and takes five to cross, until none does.
            let copied = (second + 2).clamp(7, 50);
            assert_eq!(listing.advance(at(second), 7 + second, Some(copied)), copied.max(second.saturating_sub(8)));
        }
        assert_eq!(listing.advance(at(99), 106, Some(0)), 91, "a new session takes nothing off the list");
        assert_eq!(listing.advance(at(99), 106, None), 106);
    }
}
