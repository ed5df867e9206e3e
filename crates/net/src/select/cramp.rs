//! When a long link leaves TCP although it loses nothing. By default the kernel has 4 MiB under way at most, which is
//! 56 Mbit/s at a round trip of 600 ms, and only root can raise that.

use std::time::{Duration, Instant};

use crate::Path;

const LOOK_GAP: Duration = Duration::from_millis(250);
/// On a shorter path the kernel's buffers hold most of the stream's full rate.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(100);
/// Beyond what the kernel has taken.
const BACKLOG_BYTES_MIN: usize = 256 << 10;
/// So many more looks must find it cramped than not. Slow start is over before.
const LOOKS_MIN: u32 = 20;

/// For a connection over TCP that we have dialled.
#[derive(Default)]
pub(crate) struct Cramp {
    next_at: Option<Instant>,
    looks: u32,
}

impl Cramp {
    /// Returns whether to dial over QUIC. Where a queue stands the link itself is full, and QUIC would do no better.
    pub fn look(&mut self, now: Instant, backlog_bytes: usize, path: impl FnOnce() -> Option<Path>) -> bool {
        if Some(now) < self.next_at {
            return false;
        }
        let is_long_and_free = |path: Path| path.round_trip >= ROUND_TRIP_MIN && path.queue < path.round_trip / 4;
        let is_cramped = backlog_bytes >= BACKLOG_BYTES_MIN && path().is_some_and(is_long_and_free);
        let looks = if is_cramped { self.looks + 1 } else { self.looks.saturating_sub(1) };
        *self = Cramp { next_at: Some(now + LOOK_GAP), looks: looks % LOOKS_MIN };
        looks == LOOKS_MIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moves(backlog_bytes: usize, round_trip_ms: u64, queue_ms: u64) -> bool {
        let (start, mut cramp) = (Instant::now(), Cramp::default());
        let [round_trip, queue] = [round_trip_ms, queue_ms].map(Duration::from_millis);
        let path = || Some(Path { queue, ..Path::over_ethernet(round_trip) });
        (0..1000).any(|step| cramp.look(start + step * Duration::from_millis(10), backlog_bytes, path))
    }

    #[test]
    fn only_a_backlog_before_a_long_link_that_is_not_full_moves_it() {
        assert!(moves(1 << 20, 600, 10));
        assert_eq!([moves(10_000, 600, 10), moves(1 << 20, 20, 0), moves(1 << 20, 600, 300)], [false; 3]);
    }
}
