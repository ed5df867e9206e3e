//! How much of one connection may be on its way to the far program.
//!
//! Bytes age in every queue on that way. So the window grows only while credits come promptly, and a program that
//! writes faster than the line or the far program is pushed back, long before its bytes would be too old.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use crate::clock::Time;
use crate::limits::{CREDIT_BYTES_MIN, PIECE_COST, POOL_BYTES, POOL_SHARES, WINDOW_BYTES_MIN};

/// The round trip that a window aims at is this part of the greatest delay, since its growth overshoots twofold.
const DELAY_PARTS: u32 = 8;
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

/// What all of a tunnel's connections have under way.
#[derive(Clone, Default)]
pub struct Pool(Arc<AtomicUsize>);

pub struct Window {
    pool: Pool,
    target: Duration,
    size: usize,
    under_way: usize,
    /// The cost of each piece under way, and when it left.
    pieces: VecDeque<(usize, Time)>,
}

impl Window {
    pub fn new(pool: Pool, max_delay: Duration) -> Window {
        let target = ROUND_TRIP_MAX.min(max_delay / DELAY_PARTS);
        Window { pool, target, size: WINDOW_BYTES_MIN, under_way: 0, pieces: VecDeque::new() }
    }

    /// How many bytes the next piece may have. If none, a credit is due unless the far program has stopped reading.
    pub fn room(&self) -> Option<usize> {
        let share = POOL_BYTES.saturating_sub(self.pool.0.load(Ordering::Relaxed)) / POOL_SHARES;
        let room = self.size.min(WINDOW_BYTES_MIN + share).saturating_sub(self.under_way + PIECE_COST);
        (room >= CREDIT_BYTES_MIN).then_some(room)
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn note_sent(&mut self, now: Time, bytes: usize) {
        let cost = bytes + PIECE_COST;
        self.pieces.push_back((cost, now));
        self.under_way += cost;
        self.pool.0.fetch_add(cost, Ordering::Relaxed);
    }

    pub fn note_credit(&mut self, now: Time, credit: usize) {
        let (mut freed, mut round_trip) = (0, Duration::ZERO);
        while let Some((cost, sent_at)) = self.pieces.pop_front_if(|(cost, _)| freed + *cost <= credit) {
            (freed, round_trip) = (freed + cost, now - sent_at);
        }
        if round_trip > self.target {
            self.size = self.size.saturating_sub(freed / 2).max(WINDOW_BYTES_MIN);
        } else {
            // A size that was never used says nothing about the line.
            self.size = self.size.max((self.size + freed).min(2 * self.under_way));
        }
        self.under_way -= freed;
        self.pool.0.fetch_sub(freed, Ordering::Relaxed);
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        self.pool.0.fetch_sub(self.under_way, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::{CONNECTIONS_MAX, PIECE_BYTES_MAX};

    const MAX_DELAY: Duration = Duration::from_secs(5);

    /// A greedy writer for 30 s, with a round trip of 40 ms. Gives the bytes that arrive, and the longest wait in ms.
    fn play(window: &mut Window, line_bytes_per_ms: usize) -> (usize, i64) {
        let (mut credits, mut line_free_at_us, mut arrived, mut longest_ms) = (VecDeque::new(), 0, 0, 0);
        for ms in 0..30_000 {
            while let Some((_, bytes)) = credits.pop_front_if(|(due_ms, _)| *due_ms <= ms) {
                window.note_credit(Time::from_millis(ms), bytes + PIECE_COST);
                arrived += bytes;
            }
            while let Some(bytes) = window.room().map(|room| room.min(PIECE_BYTES_MAX)) {
                window.note_sent(Time::from_millis(ms), bytes);
                line_free_at_us = line_free_at_us.max(ms * 1000) + (bytes * 1000 / line_bytes_per_ms) as i64;
                credits.push_back((line_free_at_us / 1000 + 40, bytes));
                longest_ms = longest_ms.max(line_free_at_us / 1000 - ms);
            }
        }
        (arrived, longest_ms)
    }

    #[test]
    fn it_fills_any_line_and_lets_no_byte_grow_old() {
        for line_bytes_per_ms in [30, 600, 12_000, 120_000] {
            let (arrived, longest_ms) = play(&mut Window::new(Pool::default(), MAX_DELAY), line_bytes_per_ms);
            assert!(arrived > 27_000 * line_bytes_per_ms, "{arrived} at {line_bytes_per_ms}");
            assert!(longest_ms < 2500, "{longest_ms} ms at {line_bytes_per_ms}");
        }
    }

    #[test]
    fn stuck_connections_stay_within_the_pool_and_leave_room() {
        let (pool, mut stuck) = (Pool::default(), Vec::new());
        for count in 1..CONNECTIONS_MAX {
            let mut window = Window::new(pool.clone(), MAX_DELAY);
            window.size = usize::MAX;
            while let Some(room) = window.room() {
                window.note_sent(Time::from_millis(0), room.min(PIECE_BYTES_MAX));
            }
            assert!(window.under_way > if count <= 16 { 1 << 20 } else { WINDOW_BYTES_MIN / 2 });
            stuck.push(window);
        }
        assert!(pool.0.load(Ordering::Relaxed) <= POOL_BYTES + CONNECTIONS_MAX * WINDOW_BYTES_MIN);
        drop(stuck);
        assert_eq!(pool.0.load(Ordering::Relaxed), 0);
    }
}
