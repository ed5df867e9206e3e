//! How old the bytes are that wait in a program's socket.
//!
//! A writer that is pushed back by a busy line or a slow reader would wait with plain TCP too, so that time does not
//! count. Every outage counts, against all bytes that were waiting then.

use std::collections::VecDeque;
use std::time::Duration;

use crate::clock::Time;

/// With so much waiting here, the socket may be full, and more may wait unseen in the writer's own.
const CROWDED_BYTES: usize = 32 << 10;
/// Linux lets a send buffer grow to 4 MiB.
const UNSEEN_BYTES_MAX: usize = 6 << 20;

pub struct Ages {
    read_bytes: u64,
    /// Each is a wait of all bytes before that offset.
    waits: VecDeque<(u64, Duration)>,
    /// The time since then is neither among the waits nor forgiven yet.
    settled_at: Time,
}

impl Ages {
    pub fn new(since: Time) -> Ages {
        Ages { read_bytes: 0, waits: VecDeque::new(), settled_at: since }
    }

    /// Nothing has been left in the socket since the last look. What is there now has come since.
    pub fn note_flowing(&mut self, now: Time, waiting_bytes: usize) {
        self.waits.clear();
        self.charge(now, waiting_bytes);
    }

    /// The writer is pushed back, and the way was last seen to work at `worked_at`.
    pub fn note_held(&mut self, worked_at: Time, stall_min: Duration, waiting_bytes: usize) {
        if worked_at - self.settled_at > stall_min {
            self.charge(worked_at, waiting_bytes);
        }
        self.settled_at = self.settled_at.max(worked_at);
    }

    /// Gives the age of the first of them. No bytes are the end.
    pub fn take(&mut self, now: Time, bytes: usize) -> Duration {
        while self.waits.pop_front_if(|(before, _)| *before <= self.read_bytes).is_some() {}
        self.read_bytes += bytes as u64;
        self.waits.iter().map(|(_, wait)| *wait).sum::<Duration>() + (now - self.settled_at)
    }

    fn charge(&mut self, until: Time, waiting_bytes: usize) {
        // The one more is the end, which may wait behind them.
        let unseen_bytes = if waiting_bytes >= CROWDED_BYTES { UNSEEN_BYTES_MAX } else { 1 };
        let before = self.read_bytes + (waiting_bytes + unseen_bytes) as u64;
        let before = self.waits.back().map_or(before, |(last, _)| before.max(*last));
        self.waits.push_back((before, until - self.settled_at));
        self.settled_at = until;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STALL_MIN: Duration = Duration::from_millis(1250);

    fn hold(ages: &mut Ages, from_s: i64, to_s: i64, waiting_bytes: usize) {
        (from_s..=to_s).for_each(|s| ages.note_held(Time::from_millis(s * 1000), STALL_MIN, waiting_bytes));
    }

    #[test]
    fn outages_add_up_for_the_bytes_that_sat_through_them_and_pushback_does_not_count() {
        let mut ages = Ages::new(Time::from_millis(0));
        hold(&mut ages, 0, 100, 1000);
        hold(&mut ages, 104, 110, 1000);
        hold(&mut ages, 113, 200, 3000);
        let now = Time::from_millis(200_000);
        assert_eq!([1001, 2000, 1].map(|bytes| ages.take(now, bytes).as_secs()), [7, 3, 0]);
    }

    #[test]
    fn bytes_behind_a_full_socket_age_too_until_the_backlog_is_over() {
        let (mut ages, now) = (Ages::new(Time::from_millis(0)), Time::from_millis(4000));
        hold(&mut ages, 4, 4, 100_000);
        assert_eq!([4 << 20, 1].map(|bytes| ages.take(now, bytes).as_secs()), [4, 4]);
        ages.note_flowing(now, 0);
        assert_eq!(ages.take(now, 1), Duration::ZERO);
    }
}
