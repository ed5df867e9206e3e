//! How far each named reader is behind.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

/// An hour's, while the stream moves.
const SAMPLES_MAX: usize = 3600;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReaderLag {
    /// The sender knows only of the slowest reader, and not its name.
    pub name: Option<String>,
    pub confirmed_through: u64,
    pub lag_messages: u64,
    /// How long the first unconfirmed message has waited, to within a second.
    pub lag_s: f64,
}

/// When positions were saved. It reads no disk for a reader that keeps up.
#[derive(Default)]
pub struct Arrivals {
    /// The stream had got to each position by that time. Oldest first.
    samples: VecDeque<(u64, Instant)>,
    may_leap: bool,
    /// The times of acceptance of earlier messages at which a reader stands.
    pub accepted_unix_us: BTreeMap<u64, u64>,
}

impl Arrivals {
    /// Call it once a second. An end that has yet to catch up may leap over positions that were saved long ago.
    pub fn note(&mut self, now: Instant, saved_through: u64, may_leap: bool) {
        if std::mem::replace(&mut self.may_leap, may_leap) {
            self.samples.clear();
        }
        while self.samples.pop_back_if(|(position, _)| *position > saved_through).is_some() {}
        if self.samples.back().is_none_or(|&(position, _)| position < saved_through) {
            self.samples.push_back((saved_through, now));
        }
        if self.samples.len() > SAMPLES_MAX {
            self.samples.pop_front();
        }
    }

    pub fn needs_log_for(&self, position: u64) -> bool {
        self.samples.front().is_some_and(|&(first, _)| position <= first)
    }

    pub fn lag(&self, now: Instant, saved_through: u64, (name, confirmed_through): (Option<String>, u64)) -> ReaderLag {
        let next = confirmed_through + 1;
        let sample = self.samples.get(self.samples.partition_point(|&(position, _)| position < next));
        let since_accepted =
            |&unix_us| SystemTime::UNIX_EPOCH.elapsed().ok()?.checked_sub(Duration::from_micros(unix_us));
        let age = sample.map(|&(_, at)| now - at).max(self.accepted_unix_us.get(&next).and_then(since_accepted));
        let (lag_messages, lag_s) =
            (saved_through.saturating_sub(confirmed_through), age.unwrap_or_default().as_secs_f64());
        ReaderLag { name, confirmed_through, lag_messages, lag_s }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_lags_from_when_its_next_message_came_and_not_while_the_stream_is_quiet() {
        let (start, mut arrivals) = (Instant::now(), Arrivals::default());
        let at = |second| start + Duration::from_secs(second);
        (0..).zip([5, 5, 8, 8, 8, 9]).for_each(|(second, position)| arrivals.note(at(second), position, false));
        let lag = |confirmed| arrivals.lag(at(10), 9, (None, confirmed));
        assert_eq!(
            [4, 5, 7, 8, 9].map(lag).map(|it| (it.lag_messages, it.lag_s)),
            [(5, 10.0), (4, 8.0), (2, 8.0), (1, 5.0), (0, 0.0)]
        );
        assert_eq!([5, 6].map(|position| arrivals.needs_log_for(position)), [true, false]);
    }
}
