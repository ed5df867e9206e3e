//! How much of one connection may be on its way to the far program, which bounds the far tunnel's memory.
//!
//! It follows what that program has taken of late, so a slow reader holds little of the pool.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use crate::clock::Time;
use crate::limits::{PIECE_COST, POOL_BYTES, POOL_SHARES, WINDOW_BYTES_MIN};
use crate::meter::Meter;

const SPAN_MAX: Duration = Duration::from_secs(2);

/// What all of a tunnel's connections have under way.
#[derive(Clone, Default)]
pub struct Pool(Rc<Cell<usize>>);

pub struct Window {
    pool: Pool,
    /// Bytes also age while the far tunnel is slow to read its stream, so this is well within the greatest delay.
    span: Duration,
    credited: Meter,
    under_way: usize,
}

impl Window {
    pub fn new(pool: Pool, max_delay: Duration) -> Window {
        Window { pool, span: SPAN_MAX.min(max_delay / 4), credited: Meter::default(), under_way: 0 }
    }

    /// How many bytes the next piece may have.
    pub fn room(&mut self, now: Time) -> usize {
        let share = POOL_BYTES.saturating_sub(self.pool.0.get()) / POOL_SHARES;
        let size = WINDOW_BYTES_MIN + self.credited.sum_within(now, self.span).min(share);
        size.saturating_sub(self.under_way + PIECE_COST)
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.under_way += bytes + PIECE_COST;
        self.pool.0.update(|sum| sum + bytes + PIECE_COST);
    }

    pub fn note_credit(&mut self, now: Time, credit: usize) {
        let freed = credit.min(self.under_way);
        self.credited.note(now, freed);
        self.under_way -= freed;
        self.pool.0.update(|sum| sum - freed);
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        self.pool.0.update(|sum| sum - self.under_way);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::{CONNECTIONS_MAX, PIECE_BYTES_MAX};

    #[test]
    fn stuck_connections_stay_within_the_pool_and_leave_room() {
        let (pool, mut stuck, now) = (Pool::default(), Vec::new(), Time::from_millis(0));
        for count in 1..CONNECTIONS_MAX {
            let mut window = Window::new(pool.clone(), Duration::from_secs(5));
            window.credited.note(now, POOL_BYTES);
            while let room @ 1.. = window.room(now) {
                window.note_sent(room.min(PIECE_BYTES_MAX));
            }
            assert!(window.under_way > if count <= 16 { 1 << 20 } else { WINDOW_BYTES_MIN / 2 });
            stuck.push(window);
        }
        assert!(pool.0.get() <= POOL_BYTES + CONNECTIONS_MAX * WINDOW_BYTES_MIN);
        drop(stuck);
        assert_eq!(pool.0.get(), 0);
    }
}
