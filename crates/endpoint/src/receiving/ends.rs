//! Where the stream ended when a reader began, however late its question comes or is answered. It does no IO.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};

/// Beyond this some are forgotten. A first question that comes late may then be told the end of a little earlier.
const RISES_MAX: usize = 1 << 15;
/// By that share of its lateness at most, which leaves room for years.
const EARLY_SHARE: u32 = 512;

/// The ends of one term.
pub struct Ends {
    /// Tells this term's stamps from others.
    id: u64,
    began_at: Instant,
    /// Each end, and how far into the term it was reached. The first is the one that the term began with.
    rises: Vec<(Duration, u64)>,
    /// When positions were last given up.
    lowered_at: Option<Duration>,
}

/// When a reader began, as the first receiver that it reached has put it down. The reader brings it to each repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    ends_id: u64,
    /// Into that term. `None` if it was before.
    at_us: Option<u64>,
    end: u64,
}

/// What is known of the end at a reader's beginning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Past {
    /// By this term's knowledge.
    pub end: u64,
    /// The term began after the reader, so the stream may have ended earlier.
    pub is_before_term: bool,
    /// It has a lower end only if an earlier term knew of no more.
    pub stamp: Stamp,
}

impl Ends {
    pub fn new(now: Instant, id: u64, end: u64) -> Ends {
        Ends { id, began_at: now, rises: vec![(Duration::ZERO, end)], lowered_at: None }
    }

    /// A lower end says that positions were given up, and will go to later messages.
    pub fn note(&mut self, now: impl FnOnce() -> Instant, end: u64) {
        let last = self.rises.last().map_or(0, |&(_, last)| last);
        if end < last {
            self.lowered_at = Some(now() - self.began_at);
            self.rises.iter_mut().for_each(|(_, earlier)| *earlier = end.min(*earlier));
        } else if end > last {
            self.rises.push((now() - self.began_at, end));
            if self.rises.len() >= RISES_MAX {
                self.thin_out();
            }
        }
    }

    /// Forgets each rise whose neighbours are close together, for their age.
    fn thin_out(&mut self) {
        let (all, mut kept) = (&self.rises, vec![self.rises[0]]);
        let newest = all[all.len() - 1];
        for pair in all[1..].windows(2) {
            let ([kept_at, next_at], rise) = ([kept[kept.len() - 1].0, pair[1].0], pair[0]);
            if next_at - kept_at > (newest.0 - next_at) / EARLY_SHARE {
                kept.push(rise);
            }
        }
        kept.push(newest);
        self.rises = kept;
    }

    /// For a reader that had begun by `began_at`, which is `None` if the clock does not reach back so far.
    pub fn at(&self, began_at: Option<Instant>, stamp: Option<Stamp>) -> Past {
        let mut at = began_at.and_then(|at| at.checked_duration_since(self.began_at));
        let own = stamp.filter(|it| it.ends_id == self.id).map(|it| (it.at_us.map(Duration::from_micros), it.end));
        at = own.map_or(at, |(stamped_at, _)| at.min(stamped_at));
        let index = |at| self.rises.partition_point(|&(reached_at, _)| Some(reached_at) <= at);
        // A stamp still knows a rise that has been forgotten since.
        let stamped = own.filter(|&(stamped_at, _)| self.lowered_at < stamped_at && index(stamped_at) == index(at));
        let end = stamped.map_or(self.rises[index(at).saturating_sub(1)].1, |(_, end)| end);
        let own = Stamp { ends_id: self.id, at_us: at.map(|at| at.as_micros() as u64 + 1), end };
        // A term that was there knows better than another receiver, which may have been displaced.
        let earlier = stamp.filter(|it| at.is_none() && it.end < end);
        Past { end, is_before_term: at.is_none(), stamp: earlier.unwrap_or(own) }
    }
}

impl Past {
    /// Nothing up to here was sent after the reader had asked.
    pub fn lowest_end(self) -> u64 {
        self.stamp.end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clock() -> impl Fn(u64) -> Instant {
        let origin = Instant::now();
        move |ms| origin + Duration::from_millis(ms)
    }

    #[test]
    fn a_question_is_answered_as_of_the_earliest_time_that_it_shows() {
        let at = clock();
        let mut ends = Ends::new(at(10), 1, 5);
        ends.note(|| at(20), 7);
        let first = ends.at(Some(at(25)), None);
        ends.note(|| at(30), 9);
        let end = |ms, stamp| ends.at(Some(at(ms)), stamp).end;
        assert_eq!([end(15, None), end(25, None), end(35, None)], [5, 7, 9]);
        assert_eq!([end(15, Some(first.stamp)), end(35, Some(first.stamp))], [5, 7]);
    }

    #[test]
    fn an_earlier_terms_stamp_counts_only_for_the_time_before_this_one() {
        let at = clock();
        let stamp = Some(Ends::new(at(0), 1, 5).at(Some(at(5)), None).stamp);
        let ends = Ends::new(at(10), 2, 8);
        let [before, during] = [5, 15].map(|ms| ends.at(Some(at(ms)), stamp));
        assert_eq!((before.end, before.lowest_end(), before.is_before_term), (8, 5, true));
        assert_eq!((during.end, during.lowest_end(), during.is_before_term), (8, 8, false));
    }

    #[test]
    fn a_late_question_is_told_an_end_of_little_earlier_and_a_stamped_one_the_very_end() {
        const LAST_MS: u64 = 300_000;
        let at = clock();
        let mut ends = Ends::new(at(0), 1, 0);
        (1..=100).for_each(|end| ends.note(|| at(end), end));
        let stamp = Some(ends.at(Some(at(100)), None).stamp);
        for end in 101..=LAST_MS {
            ends.note(|| at(end), end);
            assert_eq!(ends.at(Some(at(end - 1)), None).end, end - 1);
        }
        assert!(ends.rises.len() < RISES_MAX);
        let is_near = |ms: u64| ms - ends.at(Some(at(ms)), None).end <= (LAST_MS - ms) / u64::from(EARLY_SHARE);
        assert!((0..=LAST_MS).all(is_near));
        assert_eq!(ends.at(Some(at(101)), stamp).end, 100);
        ends.note(|| at(LAST_MS), 50);
        assert!(ends.at(Some(at(101)), stamp).end <= 50);
    }

    #[test]
    fn neither_a_rollback_nor_forgetting_makes_a_past_end_too_high() {
        let at = clock();
        let mut ends = Ends::new(at(0), 1, 9);
        ends.note(|| at(1), 0);
        (1..100_000).for_each(|end| ends.note(|| at(end), end));
        assert!(ends.rises.len() <= RISES_MAX);
        assert!((0..100_000).all(|ms| ends.at(Some(at(ms)), None).end <= ms));
        assert_eq!(ends.at(Some(at(99_000)), None).end, 99_000);
    }
}
