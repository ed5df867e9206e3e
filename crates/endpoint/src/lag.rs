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
    /// How long the first unconfirmed message has waited, to within a second. `None` if that message is from before
    /// this process, and has yet to be read from the log. The time since the start would pass for good news.
    pub lag_s: Option<f64>,
}

/// When positions were saved. It reads no disk for a reader that keeps up.
#[derive(Default)]
pub struct Arrivals {
    /// The stream had got to each position by that time. Oldest first.
    samples: VecDeque<(u64, Instant)>,
    may_leap: bool,
    /// For each reader that stood at an earlier message a moment ago.
    pub accepted: BTreeMap<Option<String>, Accepted>,
}

#[derive(Clone, Copy)]
pub struct Accepted {
    pub position: u64,
    /// `None` if it was stored before format 4.
    pub unix_us: Option<u64>,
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
        self.may_leap || self.samples.front().is_none_or(|&(first, _)| position <= first)
    }

    pub fn lag(&self, now: Instant, saved_through: u64, (name, confirmed_through): (Option<String>, u64)) -> ReaderLag {
        let next = confirmed_through + 1;
        let sample = self.samples.get(self.samples.partition_point(|&(position, _)| position < next));
        let since = |unix_us| SystemTime::UNIX_EPOCH.elapsed().ok()?.checked_sub(Duration::from_micros(unix_us));
        let (lag_messages, seen_for) =
            (saved_through.saturating_sub(confirmed_through), sample.map(|&(_, at)| now - at));
        let age = match self.accepted.get(&name).filter(|accepted| accepted.position <= next) {
            _ if lag_messages == 0 || !self.needs_log_for(next) => Some(seen_for),
            accepted => accepted.map(|accepted| accepted.unix_us.and_then(since).max(seen_for)),
        };
        let lag_s = age.map(|age| age.unwrap_or_default().as_secs_f64());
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
            [(5, None), (4, Some(8.0)), (2, Some(8.0)), (1, Some(5.0)), (0, Some(0.0))]
        );
        assert_eq!([5, 6].map(|position| arrivals.needs_log_for(position)), [true, false]);
    }

    #[test]
    fn a_wait_that_began_before_the_start_is_unknown_until_the_log_has_told() {
        let (now, mut arrivals) = (Instant::now(), Arrivals::default());
        let lag_s = |arrivals: &Arrivals| arrivals.lag(now, 100, (None, 1)).lag_s;
        assert_eq!(lag_s(&arrivals), None);
        arrivals.note(now, 0, true);
        assert_eq!(lag_s(&arrivals), None);
        arrivals.note(now, 100, false);
        assert_eq!(lag_s(&arrivals), None);
        let unix_us = (SystemTime::UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(60)).as_micros() as u64;
        arrivals.accepted.insert(None, Accepted { position: 1, unix_us: Some(unix_us) });
        assert!(lag_s(&arrivals) >= Some(60.0));
    }
}
