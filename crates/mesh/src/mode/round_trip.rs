//! How quickly the far end can answer at best. It says whether a turn of the scheduled mode could deliver anything.
//!
//! Any answer can lower it, and only one to a flood can raise it. A flood takes the quickest way there is, but corrupt
//! relays that are quicker can spoil its answer. So it is never above flooding's, which they cannot make longer than
//! that of an honest path which is up.

use std::time::Duration;

use scree_base::Instant;

use crate::limits::PATH_ROUND_TRIP_MAX;
use crate::scheduled::tuning::{FIRST_ANSWER_WAIT, RECENT_ANSWERS, ROUND_TRIP_MEMORY};

#[derive(Debug, Default)]
pub struct RoundTrip {
    /// `None` until anything has been answered.
    least: Option<Duration>,
    flooding: Option<Duration>,
    /// When an answer was last about as quick.
    seen_at: Instant,
    /// The quickest of late, and when it came.
    recent: Option<(Duration, Instant)>,
    /// Until then: for how long floods have had the mesh in this turn, and in earlier ones.
    awaited: (Duration, Duration),
    /// The router sends no floods, so there is no slow answer to wait for.
    pub is_confined: bool,
}

impl RoundTrip {
    pub fn least(&self) -> Option<Duration> {
        self.least.map(|least| self.flooding.map_or(least, |flooding| least.min(flooding)))
    }

    /// The shortest in its latest turn.
    pub fn set_flooding(&mut self, round_trip: Option<Duration>) {
        self.flooding = round_trip;
    }

    /// Unlike the least, relays can make this as long as they like.
    pub fn recent(&self, now: Instant) -> Option<Duration> {
        self.recent.filter(|&(_, at)| now - at < RECENT_ANSWERS).map(|(took, _)| took)
    }

    /// Whether no answer has ever come, and the first may still be on its way. The wait doubles with each that was vain.
    pub fn is_awaited(&self) -> bool {
        !self.is_confined
            && self.least.is_none()
            && self.awaited.0 < PATH_ROUND_TRIP_MAX.min(FIRST_ANSWER_WAIT + self.awaited.1)
    }

    /// The fast router has been sending for so much longer.
    pub fn handle_wait(&mut self, length: Duration) {
        self.awaited.0 += length;
    }

    /// The packets that were under way are forgotten.
    pub fn handle_abandoned(&mut self) {
        self.awaited.1 += std::mem::take(&mut self.awaited.0);
    }

    pub fn handle_answer(&mut self, now: Instant, sent_at: Instant, is_flood: bool) {
        let (took, is_stale) = (now - sent_at, sent_at > self.seen_at + ROUND_TRIP_MEMORY);
        let least = self.least.filter(|_| !(is_flood && is_stale)).map_or(took, |least| least.min(took));
        self.least = Some(least);
        if self.recent(now).is_none_or(|recent| took <= recent) {
            self.recent = Some((took, now));
        }
        self.seen_at = if took <= 2 * least { now } else { self.seen_at };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_that_has_become_slow_shows_within_the_routers_credit() {
        let (mut round_trip, at) = (RoundTrip::default(), |s| Instant::START + Duration::from_secs(s));
        let recent = [(0, 0), (1, 4), (5, 8), (7, 9)].map(|(sent_s, came_s)| {
            round_trip.handle_answer(at(came_s), at(sent_s), false);
            round_trip.recent(at(came_s)).unwrap().as_secs()
        });
        assert_eq!((recent, round_trip.recent(at(20))), ([0, 0, 3, 2], None));
    }

    #[test]
    fn only_a_flood_raises_it_and_only_after_quick_answers_have_ceased() {
        let mut round_trip = RoundTrip::default();
        let mut answer = |sent_s, took_s, is_flood| {
            let sent_at = Instant::START + Duration::from_secs(sent_s);
            round_trip.handle_answer(sent_at + Duration::from_secs(took_s), sent_at, is_flood);
            round_trip.least().unwrap().as_secs()
        };
        assert_eq!([answer(0, 1, false), answer(5, 9, true), answer(100, 9, false)], [1; 3]);
        assert_eq!([answer(110, 8, true), answer(110, 50, true), answer(170, 1, false)], [8, 8, 1]);
    }

    #[test]
    fn a_late_answer_to_a_flood_does_not_lift_it_above_floodings() {
        let (mut round_trip, at) = (RoundTrip::default(), |s| Instant::START + Duration::from_secs(s));
        round_trip.handle_answer(at(1), at(0), false);
        round_trip.set_flooding(Some(Duration::from_secs(1)));
        round_trip.handle_answer(at(60), at(30), true);
        assert_eq!(round_trip.least(), Some(Duration::from_secs(1)));
    }
}
