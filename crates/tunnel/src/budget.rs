//! How much of all connections together may be unsaved, since they share one line.
//!
//! It goes by the producer's receipts, which no slow program holds up. Commands have a share beside that of the
//! transfers, so that neither can starve the other.

use std::collections::VecDeque;
use std::time::Duration;

use crate::clock::Time;
use crate::limits::{COMMAND_BYTES_MAX, PIECE_BYTES_MAX, PIECE_COST, WINDOW_BYTES_MIN, stall_min};
use crate::meter::Meter;

/// For the transfers. Commands may have half as much again.
const BYTES_MAX: usize = 32 << 20;
/// The queue that is allowed beyond two round trips, so that a late receipt does not idle the line.
const SLACK: Duration = Duration::from_millis(200);
/// With the commands' share, that makes a queue of a quarter of the greatest delay at most.
const DELAY_PARTS: u32 = 6;
/// The least budget on a line where frames usually wait for longer than that part. Any other has [`WINDOW_BYTES_MIN`].
const SLOW_BYTES_MIN: usize = 2 * COMMAND_BYTES_MAX;
const RECEIPTS_AVERAGED: u32 = 8;
/// A turn is at most this part of the budget, so that receipts keep coming.
const TURNS_MIN: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Share {
    Commands,
    Transfers,
}

pub struct Budget {
    unsaved: VecDeque<Unsaved>,
    /// By share.
    unsaved_bytes: [usize; 2],
    saved_through: u64,
    saved: Meter,
    /// Of the last frame that met no queue.
    round_trip: Duration,
    /// A slow average of how long the first frame of each receipt had been unsaved.
    usual_wait: Duration,
    /// How many are in that average.
    receipts: u32,
    receipt_at: Option<Time>,
}

struct Unsaved {
    share: Share,
    cost: usize,
    sent_at: Time,
    met_no_queue: bool,
}

impl Budget {
    pub fn new() -> Budget {
        Budget {
            unsaved: VecDeque::new(),
            unsaved_bytes: [0; 2],
            saved_through: 0,
            saved: Meter::default(),
            round_trip: Duration::ZERO,
            usual_wait: Duration::ZERO,
            receipts: 0,
            receipt_at: None,
        }
    }

    pub fn has_room(&mut self, now: Time, max_delay: Duration, share: Share) -> bool {
        self.unsaved_bytes[share as usize] < self.size(now, max_delay) / if share == Share::Commands { 2 } else { 1 }
    }

    /// How much one of so many transfers may send before the next has its turn.
    pub fn turn_bytes(&mut self, now: Time, max_delay: Duration, transfers: usize) -> usize {
        let size = self.size(now, max_delay);
        let room = size.saturating_sub(self.unsaved_bytes[Share::Transfers as usize]);
        room.min(size / transfers.max(TURNS_MIN)).clamp(COMMAND_BYTES_MAX, PIECE_BYTES_MAX)
    }

    pub fn unsaved_frames(&self) -> usize {
        self.unsaved.len()
    }

    /// When the line last did all that could be asked of it.
    pub fn worked_at(&self, now: Time) -> Time {
        self.unsaved.front().map_or(now, |oldest| oldest.sent_at.max(self.receipt_at.unwrap_or(oldest.sent_at)))
    }

    /// A longer wait for a sign of progress is an outage. A line that is slow at all times gets longer.
    pub fn stall_min(&self, max_delay: Duration) -> Duration {
        (3 * self.usual_wait).min(max_delay / 2).max(stall_min(max_delay))
    }

    pub fn note_sent(&mut self, now: Time, share: Share, bytes: usize) {
        let (cost, met_no_queue) = (bytes + PIECE_COST, self.unsaved_bytes.iter().sum::<usize>() < WINDOW_BYTES_MIN);
        self.unsaved.push_back(Unsaved { share, cost, sent_at: now, met_no_queue });
        self.unsaved_bytes[share as usize] += cost;
    }

    /// Frames count from 1.
    pub fn note_saved(&mut self, now: Time, through: u64) {
        let (mut bytes, first_sent_at) = (0, self.unsaved.front().map_or(now, |first| first.sent_at));
        while let Some(frame) = self.unsaved.pop_front_if(|_| self.saved_through < through) {
            self.saved_through += 1;
            self.unsaved_bytes[frame.share as usize] -= frame.cost;
            bytes += frame.cost;
            if frame.met_no_queue {
                self.round_trip = now - frame.sent_at;
            }
        }
        if bytes > 0 {
            self.receipt_at = Some(now);
            self.receipts = RECEIPTS_AVERAGED.min(self.receipts + 1);
            self.usual_wait = ((self.receipts - 1) * self.usual_wait + (now - first_sent_at)) / self.receipts;
            self.saved.note(now, bytes);
        }
    }

    fn size(&mut self, now: Time, max_delay: Duration) -> usize {
        let span = (2 * self.round_trip + SLACK).min(max_delay / DELAY_PARTS);
        let is_slow = self.usual_wait > max_delay / DELAY_PARTS;
        self.saved.sum_within(now, span).clamp(if is_slow { SLOW_BYTES_MIN } else { WINDOW_BYTES_MIN }, BYTES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_DELAY: Duration = Duration::from_secs(5);

    /// A line with a round trip of 40 ms, and the longest that any frame has queued for it.
    struct Line {
        budget: Budget,
        ms: i64,
        free_at_us: i64,
        receipts: VecDeque<(i64, usize)>,
        saved: u64,
        longest_ms: i64,
        /// Receipts come only so often.
        receipt_gap_ms: i64,
    }

    impl Line {
        fn new() -> Line {
            Line {
                budget: Budget::new(),
                ms: 0,
                free_at_us: 0,
                receipts: VecDeque::new(),
                saved: 0,
                longest_ms: 0,
                receipt_gap_ms: 1,
            }
        }

        /// Gives the share of the line that the greedy transfers have used.
        fn play(&mut self, seconds: i64, bytes_per_ms: usize, transfers: usize, has_greedy_commands: bool) -> f64 {
            let mut arrived = 0;
            for _ in 0..seconds * 1000 {
                self.ms += 1;
                let now = Time::from_millis(self.ms);
                while let Some((_, bytes)) = self.receipts.pop_front_if(|(due_ms, _)| *due_ms <= self.ms) {
                    self.saved += 1;
                    self.budget.note_saved(now, self.saved);
                    arrived += bytes;
                }
                for (share, is_greedy) in [(Share::Commands, has_greedy_commands), (Share::Transfers, transfers > 0)] {
                    while is_greedy && self.budget.has_room(now, MAX_DELAY, share) {
                        let turn = self.budget.turn_bytes(now, MAX_DELAY, transfers);
                        let bytes = if share == Share::Transfers { turn } else { 500 };
                        self.budget.note_sent(now, share, bytes);
                        let busy_us = ((bytes + PIECE_COST) * 1000 / bytes_per_ms) as i64;
                        self.free_at_us = self.free_at_us.max(self.ms * 1000) + busy_us;
                        let counted = if share == Share::Transfers { bytes } else { 0 };
                        self.receipts.push_back((
                            (self.free_at_us / 1000 + 40) / self.receipt_gap_ms * self.receipt_gap_ms
                                + self.receipt_gap_ms,
                            counted,
                        ));
                        self.longest_ms = self.longest_ms.max(self.free_at_us / 1000 - self.ms);
                    }
                }
            }
            arrived as f64 / (seconds as usize * 1000 * bytes_per_ms) as f64
        }
    }

    #[test]
    fn any_number_of_transfers_fills_any_line_and_queues_for_a_quarter_of_the_delay_at_most() {
        for (bytes_per_ms, transfers) in [30, 125, 2500, 120_000].into_iter().flat_map(|it| [(it, 1), (it, 256)]) {
            let mut line = Line::new();
            // The second round begins after a pause, when what was learned before says nothing.
            for _ in 0..2 {
                let used = line.play(20, bytes_per_ms, transfers, false);
                assert!(used > 0.85, "{used} of {bytes_per_ms} for {transfers}");
                line.play(3, bytes_per_ms, 0, false);
            }
            assert!(line.longest_ms < 1250, "{} ms at {bytes_per_ms} for {transfers}", line.longest_ms);
        }
    }

    #[test]
    fn a_flood_of_commands_leaves_the_transfers_most_of_the_line() {
        let mut line = Line::new();
        let used = line.play(20, 2500, 4, true);
        assert!(used > 0.6 && line.longest_ms < 1250, "{used}, {} ms", line.longest_ms);
    }

    #[test]
    fn receipts_that_come_in_bursts_neither_overfill_a_line_nor_pass_for_outages() {
        let mut line = Line { receipt_gap_ms: 1400, ..Line::new() };
        line.play(30, 60, 4, false);
        assert!(line.longest_ms < 1250, "{} ms", line.longest_ms);
        assert!(line.budget.stall_min(MAX_DELAY) > Duration::from_millis(1400));
    }

    #[test]
    fn a_line_that_is_slow_from_its_first_receipt_gets_little_at_once_and_more_patience() {
        let (mut budget, now) = (Budget::new(), Time::from_millis(1000));
        budget.note_sent(Time::from_millis(0), Share::Commands, 40);
        budget.note_saved(now, 1);
        assert_eq!((budget.size(now, MAX_DELAY), budget.stall_min(MAX_DELAY)), (SLOW_BYTES_MIN, MAX_DELAY / 2));
    }

    #[test]
    fn a_line_that_has_narrowed_in_a_pause_is_not_overfilled() {
        let mut line = Line::new();
        line.play(5, 120_000, 20, false);
        line.play(2, 120_000, 0, false);
        line.play(20, 125, 20, false);
        assert!(line.longest_ms < 1250, "{} ms", line.longest_ms);
    }
}
