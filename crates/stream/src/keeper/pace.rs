//! How much of a refill may be under way. It shares one ordered queue with the live stream, which waits behind it.

use std::time::Duration;

use scree_base::{Instant, NodeId};

use crate::limits::{REFILL_BYTES_MAX, REFILL_BYTES_MIN, REFILL_DELAY, REFILL_SHARE_BYTES_MAX, REFILL_SHARE_MIN};

/// A delay-based window. Each round times one window from its grant to the disk.
pub struct Pace {
    least_bytes: u64,
    window_bytes: u64,
    /// How long a round takes when the refill does not queue behind itself.
    base: Duration,
    /// Live batches that have come the same way.
    live_bytes: u64,
    round: Option<Round>,
}

struct Round {
    began: Instant,
    left_bytes: u64,
    live_bytes_before: u64,
}

impl Pace {
    /// No live batch goes towards the sender, so its refill holds up none.
    pub fn new(taker: NodeId) -> Pace {
        let least_bytes = if taker == NodeId::SENDER { REFILL_BYTES_MAX } else { REFILL_BYTES_MIN };
        Pace { least_bytes, window_bytes: least_bytes, base: Duration::MAX, live_bytes: 0, round: None }
    }

    pub fn window_bytes(&self) -> u64 {
        self.window_bytes
    }

    pub fn note_live(&mut self, bytes: u64) {
        self.live_bytes += bytes;
    }

    /// A new want has been given a whole window. What was left of the last one's round will never come.
    pub fn note_want(&mut self, now: Instant) {
        self.round = None;
        self.note_granted(now);
    }

    /// The credit has risen, to a whole window. After the window has shrunk, that takes a while.
    pub fn note_granted(&mut self, began: Instant) {
        self.round.get_or_insert(Round { began, left_bytes: self.window_bytes, live_bytes_before: self.live_bytes });
    }

    pub fn note_written(&mut self, now: Instant, bytes: u64) {
        let Some(round) = &mut self.round else { return };
        round.left_bytes = round.left_bytes.saturating_sub(bytes);
        let Some(round) = self.round.take_if(|round| round.left_bytes == 0) else { return };
        let took = (now - round.began).max(Duration::from_nanos(1));
        // The least window queues next to nothing, so it shows a path that has become longer.
        self.base = if self.window_bytes == self.least_bytes { took } else { self.base.min(took) };
        let factor =
            if took < self.base + REFILL_DELAY / 2 { 2.0 } else { (self.base + REFILL_DELAY).div_duration_f64(took) };
        // Behind a live backlog all rounds are long, and the refill must still get its share.
        let live_bytes = (self.live_bytes - round.live_bytes_before) as f64;
        let share = live_bytes * REFILL_DELAY.div_duration_f64(took).clamp(REFILL_SHARE_MIN, 1.0);
        let wanted = ((self.window_bytes as f64 * factor) as u64).clamp(self.least_bytes, REFILL_BYTES_MAX);
        self.window_bytes = wanted.max((share as u64).min(REFILL_SHARE_BYTES_MAX));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays rounds over a path, and gives the longest time that a window queued in the second half of them.
    fn settle(pace: &mut Pace, now: &mut Instant, bytes_per_s: f64, round_trip_s: f64) -> f64 {
        let queues = (0..60).map(|_| {
            let (bytes, sending_s) = (pace.window_bytes(), pace.window_bytes() as f64 / bytes_per_s);
            *now += Duration::from_secs_f64(sending_s.max(round_trip_s));
            pace.note_written(*now, bytes);
            pace.note_granted(*now);
            sending_s - round_trip_s
        });
        queues.skip(30).fold(0.0, f64::max)
    }

    /// A wide path that holds up every second round. Each such round looks like a narrowing.
    #[test]
    #[should_panic(expected = "the window stayed at")]
    fn the_window_grows_on_a_path_whose_delay_varies_by_seconds() {
        let (mut pace, mut now) = (Pace::new(NodeId::RECEIVER), Instant::START);
        for took_ms in [100, 4000].into_iter().cycle().take(60) {
            pace.note_granted(now);
            now += Duration::from_millis(took_ms);
            pace.note_written(now, pace.window_bytes());
        }
        assert!(pace.window_bytes() > 16 * REFILL_BYTES_MIN, "the window stayed at {}", pace.window_bytes());
    }

    #[test]
    fn a_refill_keeps_its_share_behind_a_full_window_of_live_batches() {
        let (mut pace, backlog_bytes) = (Pace::new(NodeId::RECEIVER), 256 << 20);
        pace.note_want(Instant::START);
        pace.note_live(backlog_bytes);
        pace.note_written(Instant::START + Duration::from_secs(25), pace.window_bytes());
        assert!(pace.window_bytes() >= backlog_bytes / 4, "the refill gets only {}", pace.window_bytes());
    }

    #[test]
    fn the_window_fills_each_new_path_and_queues_little() {
        let (mut pace, mut now) = (Pace::new(NodeId::RECEIVER), Instant::START);
        pace.note_want(now);
        for (bytes_per_s, round_trip_s) in [(125e3, 0.03), (1e8, 0.08), (12.5e3, 0.5), (1e6, 0.1), (1e6, 5.0)] {
            let queue_s = settle(&mut pace, &mut now, bytes_per_s, round_trip_s);
            let in_flight = (bytes_per_s * round_trip_s).min(REFILL_BYTES_MAX as f64) as u64;
            assert!(queue_s < 6.0 && pace.window_bytes() >= in_flight, "{bytes_per_s} {round_trip_s}: {queue_s}");
        }
    }
}
