//! When the origin cuts a chunk, and how large.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use scree_base::Instant;

use super::store::weight_bytes;
use super::tuning::{
    CHUNK_DATA_BYTES_MAX, CHUNK_DATA_BYTES_MIN, CHUNK_TIME, EMPTY_INTERVAL, NOTE_INTERVAL, OVERTAKEN_TIME,
    WINDOW_BYTES_FIRST, WINDOW_BYTES_MAX, WINDOW_CHUNKS_MAX, WINDOW_CHUNKS_MIN,
};
use crate::outbox::length;
use crate::wire::RoundId;

/// Links pace themselves, so its window only has to be large enough. It grows with all that is confirmed, however late:
/// corrupt relays can pass for a quick, narrow path, beside which a slow one would look like a queue.
#[derive(Debug, Default)]
pub struct Source {
    round: u64,
    is_pruned: bool,
    cumulative_ack: u64,
    /// Of the data in the chunks below it.
    confirmed_end: u64,
    /// From the cumulative ACK on.
    unconfirmed: VecDeque<Cut>,
    unconfirmed_bytes: usize,
    cut_at: Option<Instant>,
    noted_at: Instant,
    /// Beyond [`WINDOW_BYTES_FIRST`].
    grown_bytes: usize,
    rtt_min: Option<Duration>,
    /// While the chunk that was last confirmed was under way.
    rate: f64,
    flooded_bytes: u64,
}

#[derive(Debug)]
struct Cut {
    at: Instant,
    data_bytes: usize,
    data_end: u64,
    weight_bytes: usize,
    /// It and all that were unconfirmed before it.
    ahead_bytes: usize,
}

impl Source {
    /// The window starts from what a turn of that length would carry at the last one's rate.
    pub fn begin_turn(&mut self, (rate, length): (f64, Duration), is_pruned: bool) {
        self.grown_bytes = ((rate * length.as_secs_f64()) as usize).min(WINDOW_BYTES_MAX);
        (self.rate, self.rtt_min, self.is_pruned) = (rate, self.rtt_min.filter(|_| is_pruned), is_pruned);
        self.begin_round();
    }

    /// All that is under way is given up.
    pub fn begin_round(&mut self) {
        (self.round, self.cumulative_ack, self.cut_at) = (self.round + 1, 0, None);
        (self.unconfirmed, self.unconfirmed_bytes, self.confirmed_end) = (VecDeque::new(), 0, 0);
    }

    /// The trouble is over, and what was learnt in it may not hold for the next.
    pub fn forget(&mut self) {
        *self = Source { round: self.round, flooded_bytes: self.flooded_bytes, ..Source::default() };
    }

    /// The number of the next chunk.
    pub fn end(&self) -> u64 {
        self.cumulative_ack + self.unconfirmed.len() as u64
    }

    /// The data in all chunks that were ever confirmed.
    pub fn flooded_bytes(&self) -> u64 {
        self.flooded_bytes
    }

    pub fn round(&self) -> u64 {
        self.round | if self.is_pruned { RoundId::PRUNED } else { 0 }
    }

    pub fn is_pruned(&self) -> bool {
        self.is_pruned
    }

    /// Of the latest turn that was not pruned. `None` until a cumulative ACK has come.
    pub fn rtt_min(&self) -> Option<Duration> {
        self.rtt_min
    }

    /// The most data for the next chunk, if one is due.
    pub fn poll_cut(&self, now: Instant, unsent_bytes: usize) -> Option<usize> {
        let (chunk_bytes, idle) = (self.chunk_bytes(), self.cut_at.map_or(Duration::MAX, |at| now - at));
        let is_due = unsent_bytes >= chunk_bytes || idle >= if unsent_bytes > 0 { CHUNK_TIME } else { EMPTY_INTERVAL };
        (is_due && self.unconfirmed_bytes < self.window_bytes()).then_some(chunk_bytes)
    }

    /// Whether a note is due, since chunks wait too long to be news. It counts as sent.
    pub fn poll_note(&mut self, now: Instant) -> bool {
        let is_due = self.unconfirmed.front().is_some_and(|oldest| now - oldest.at.max(self.noted_at) >= NOTE_INTERVAL);
        let is_due = is_due && self.cumulative_ack > 0;
        self.noted_at = if is_due { now } else { self.noted_at };
        is_due
    }

    /// Returns the chunk's number.
    pub fn handle_cut(&mut self, now: Instant, pieces: &[Range<u64>], body_bytes: usize) -> u64 {
        let (data_bytes, data_end) = (pieces.iter().map(length).sum(), pieces.last().map_or(0, |piece| piece.end));
        let weight_bytes = weight_bytes(body_bytes);
        (self.unconfirmed_bytes, self.cut_at) = (self.unconfirmed_bytes + weight_bytes, Some(now));
        self.unconfirmed.push_back(Cut {
            at: now,
            data_bytes,
            data_end,
            weight_bytes,
            ahead_bytes: self.unconfirmed_bytes,
        });
        self.end() - 1
    }

    /// Returns when the last chunk below it was cut, unless the cumulative ACK is not a new one of this round.
    pub fn handle_cumulative_ack(&mut self, now: Instant, cumulative_ack: u64) -> Option<Instant> {
        let count = usize::try_from(cumulative_ack.checked_sub(self.cumulative_ack)?).ok()?;
        let &Cut { at: cut_at, ahead_bytes, .. } = self.unconfirmed.get(count.checked_sub(1)?)?;
        let was_filled = 2 * self.unconfirmed_bytes >= self.window_bytes();
        self.flooded_bytes += self.unconfirmed.range(..count).map(|cut| cut.data_bytes as u64).sum::<u64>();
        self.confirmed_end = self.unconfirmed.range(..count).fold(self.confirmed_end, |end, cut| end.max(cut.data_end));
        let bytes: usize = self.unconfirmed.drain(..count).map(|cut| cut.weight_bytes).sum();
        (self.cumulative_ack, self.unconfirmed_bytes) = (cumulative_ack, self.unconfirmed_bytes - bytes);
        let rate = ahead_bytes as f64 / CHUNK_TIME.max(now - cut_at).as_secs_f64();
        // A round's first window says little of the path.
        self.rate = if ahead_bytes < 2 * WINDOW_BYTES_FIRST { self.rate.max(rate) } else { rate };
        self.rtt_min = self.rtt_min.into_iter().chain((!self.is_pruned).then_some(now - cut_at)).min();
        if was_filled {
            self.grown_bytes += bytes + bytes / 2;
        }
        Some(cut_at)
    }

    /// Whether the stream would stand still for long behind chunks that it no longer needs. Their data has come by another
    /// layer's packets, which relays can hoard, or has been given up.
    pub fn is_overtaken(&self, through: u64) -> bool {
        let needless = self.unconfirmed.iter().take_while(|cut| cut.data_end <= through);
        let bytes: usize = needless.map(|cut| cut.data_bytes).sum();
        bytes > WINDOW_BYTES_FIRST.max((self.rate * OVERTAKEN_TIME.as_secs_f64()) as usize)
    }

    /// Whether relays have dropped chunks whose data is still unacknowledged.
    pub fn has_gap(&self, through: u64) -> bool {
        through < self.confirmed_end
    }

    /// It opens with the round's first cumulative ACK, which shows that the far end is there, and what it has already.
    fn window_bytes(&self) -> usize {
        WINDOW_BYTES_MAX.min(WINDOW_BYTES_FIRST + if self.cumulative_ack > 0 { self.grown_bytes } else { 0 })
    }

    fn chunk_bytes(&self) -> usize {
        let bytes = ((self.rate * CHUNK_TIME.as_secs_f64()) as usize).max(self.window_bytes() / WINDOW_CHUNKS_MAX);
        bytes.min(self.window_bytes() / WINDOW_CHUNKS_MIN).clamp(CHUNK_DATA_BYTES_MIN, CHUNK_DATA_BYTES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after a minute on a wide path, when corrupt relays have carried the first chunk at once.
    fn window_after_a_lent_cumulative_ack(round_trip: Duration) -> usize {
        let (mut source, mut cumulative_acks) = (Source::default(), VecDeque::new());
        for now in (0..6000).map(|tick| Instant::START + Duration::from_millis(10 * tick)) {
            while let Some((_, cumulative_ack)) = cumulative_acks.pop_front_if(|(at, _)| *at <= now) {
                source.handle_cumulative_ack(now, cumulative_ack);
            }
            while let Some(bytes) = source.poll_cut(now, usize::MAX) {
                let number = source.handle_cut(now, &[], bytes);
                cumulative_acks.push_back((if number == 0 { now } else { now + round_trip }, number + 1));
            }
        }
        source.window_bytes()
    }

    #[test]
    fn chunks_are_given_up_once_the_far_end_has_many_seconds_of_their_data() {
        let mut source = Source::default();
        for start in (0..100).map(|number| 2000 * number) {
            source.handle_cut(Instant::START, std::slice::from_ref(&(start..start + 2000)), 2000);
        }
        source.handle_cumulative_ack(Instant::START + Duration::from_secs(4), 16);
        assert_eq!([32_000, 80_000, 190_000].map(|through| source.is_overtaken(through)), [false, false, true]);
    }

    #[test]
    fn a_lent_cumulative_ack_does_not_hold_the_window_back() {
        assert!(
            [1800, 3600]
                .map(Duration::from_millis)
                .map(window_after_a_lent_cumulative_ack)
                .iter()
                .all(|&it| it > 2 << 20)
        );
    }

    #[test]
    fn nor_does_it_on_a_path_of_six_seconds() {
        let bytes = window_after_a_lent_cumulative_ack(Duration::from_secs(6));
        assert!(bytes > 256 << 10, "the window is only {bytes}");
    }
}
