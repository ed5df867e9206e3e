//! When the origin cuts a chunk, and how large.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::Instant;

use super::store::weight_bytes;
use super::tuning::{
    CHUNK_DATA_BYTES_MAX, CHUNK_DATA_BYTES_MIN, CHUNK_TIME, EMPTY_INTERVAL, LATE_GROWTH_ONE_IN, QUEUE_TIME,
    QUEUE_TIME_MAX, WINDOW_BYTES_FIRST, WINDOW_BYTES_MAX, WINDOW_CHUNKS,
};

/// Links pace themselves, so its window only has to be large enough, and no relay can make it shrink during a turn.
#[derive(Debug, Default)]
pub struct Source {
    round: u64,
    floor: u64,
    /// From the floor on.
    unconfirmed: VecDeque<Cut>,
    unconfirmed_bytes: usize,
    cut_at: Option<Instant>,
    /// Beyond [`WINDOW_BYTES_FIRST`].
    grown_bytes: usize,
    /// In this turn.
    confirmed_bytes: usize,
    rtt_min: Option<Duration>,
    rtt: Option<Duration>,
    spread_bytes: u64,
}

#[derive(Debug)]
struct Cut {
    at: Instant,
    data_bytes: usize,
    weight_bytes: usize,
}

impl Source {
    /// The window starts from the last turn's, as far as that was of use.
    pub fn begin_turn(&mut self) {
        let grown_bytes = if self.has_waited(QUEUE_TIME_MAX) { self.grown_bytes / 2 } else { self.grown_bytes };
        self.grown_bytes = grown_bytes.min(std::mem::take(&mut self.confirmed_bytes));
        self.rtt_min = None;
        self.begin_round();
    }

    /// All that is under way is given up.
    pub fn begin_round(&mut self) {
        (self.round, self.floor, self.cut_at) = (self.round + 1, 0, None);
        (self.unconfirmed, self.unconfirmed_bytes) = (VecDeque::new(), 0);
    }

    /// The trouble is over, and what was learnt in it may not hold for the next.
    pub fn forget(&mut self) {
        *self = Source { round: self.round, spread_bytes: self.spread_bytes, ..Source::default() };
    }

    /// The number of the next chunk.
    pub fn end(&self) -> u64 {
        self.floor + self.unconfirmed.len() as u64
    }

    /// The data in all chunks that were ever confirmed.
    pub fn spread_bytes(&self) -> u64 {
        self.spread_bytes
    }

    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed.is_empty()
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    /// Of this turn. `None` until a floor has come.
    pub fn rtt_min(&self) -> Option<Duration> {
        self.rtt_min
    }

    /// The most data for the next chunk, if one is due.
    pub fn poll_cut(&self, now: Instant, unsent_bytes: usize) -> Option<usize> {
        let (chunk_bytes, idle) = (self.chunk_bytes(), self.cut_at.map_or(Duration::MAX, |at| now - at));
        let is_due = unsent_bytes >= chunk_bytes || idle >= if unsent_bytes > 0 { CHUNK_TIME } else { EMPTY_INTERVAL };
        (is_due && self.unconfirmed_bytes < self.window_bytes()).then_some(chunk_bytes)
    }

    /// Returns the chunk's number.
    pub fn handle_cut(&mut self, now: Instant, data_bytes: usize, body_bytes: usize) -> u64 {
        self.unconfirmed.push_back(Cut { at: now, data_bytes, weight_bytes: weight_bytes(body_bytes) });
        (self.unconfirmed_bytes, self.cut_at) = (self.unconfirmed_bytes + weight_bytes(body_bytes), Some(now));
        self.end() - 1
    }

    /// Returns when the last chunk below it was cut, unless the floor is not a new one of this round.
    pub fn handle_floor(&mut self, now: Instant, floor: u64) -> Option<Instant> {
        let count = usize::try_from(floor.checked_sub(self.floor)?).ok()?;
        let cut_at = self.unconfirmed.get(count.checked_sub(1)?)?.at;
        let was_filled = 2 * self.unconfirmed_bytes >= self.window_bytes();
        self.spread_bytes += self.unconfirmed.range(..count).map(|cut| cut.data_bytes as u64).sum::<u64>();
        let bytes: usize = self.unconfirmed.drain(..count).map(|cut| cut.weight_bytes).sum();
        (self.floor, self.unconfirmed_bytes) = (floor, self.unconfirmed_bytes - bytes);
        self.confirmed_bytes = self.confirmed_bytes.saturating_add(bytes);
        self.rtt = Some(now - cut_at);
        self.rtt_min = self.rtt_min.into_iter().chain(self.rtt).min();
        if was_filled && !self.has_waited(QUEUE_TIME_MAX) {
            let growth = if self.has_waited(QUEUE_TIME) { bytes / LATE_GROWTH_ONE_IN } else { bytes + bytes / 2 };
            self.grown_bytes = (self.grown_bytes + growth).min(WINDOW_BYTES_MAX - WINDOW_BYTES_FIRST);
        }
        Some(cut_at)
    }

    fn window_bytes(&self) -> usize {
        WINDOW_BYTES_FIRST + self.grown_bytes
    }

    fn has_waited(&self, time: Duration) -> bool {
        self.rtt.zip(self.rtt_min).is_some_and(|(rtt, least)| rtt > 2 * least + time)
    }

    fn chunk_bytes(&self) -> usize {
        let share = self.rtt.map_or(0.0, |rtt| CHUNK_TIME.div_duration_f64(rtt.max(CHUNK_TIME)));
        let bytes = ((share * self.window_bytes() as f64) as usize).max(self.window_bytes() / WINDOW_CHUNKS);
        bytes.clamp(CHUNK_DATA_BYTES_MIN, CHUNK_DATA_BYTES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after a minute on a wide path, when corrupt relays have carried the first chunk at once.
    fn window_after_a_lent_floor(round_trip: Duration) -> usize {
        let (mut source, mut floors) = (Source::default(), VecDeque::new());
        for now in (0..6000).map(|tick| Instant::START + Duration::from_millis(10 * tick)) {
            while let Some((_, floor)) = floors.pop_front_if(|(at, _)| *at <= now) {
                source.handle_floor(now, floor);
            }
            while let Some(bytes) = source.poll_cut(now, usize::MAX) {
                let number = source.handle_cut(now, bytes, bytes);
                floors.push_back((if number == 0 { now } else { now + round_trip }, number + 1));
            }
        }
        source.window_bytes()
    }

    #[test]
    fn a_lent_floor_does_not_hold_the_window_back() {
        assert!([1800, 3600].map(Duration::from_millis).map(window_after_a_lent_floor).iter().all(|&it| it > 2 << 20));
    }

    #[test]
    #[should_panic(expected = "the window is only")]
    fn nor_does_it_on_a_path_of_six_seconds() {
        let bytes = window_after_a_lent_floor(Duration::from_secs(6));
        assert!(bytes > 256 << 10, "the window is only {bytes}");
    }
}
