//! Keeps a connection's own queue short, so that what waits can still be reordered by class.
//!
//! It goes by the neighbour's confirmations alone, so a corrupt neighbour can spoil only its own link.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::Instant;

use super::tuning::{
    RATE_MIN, SILENCE_MAX, STALL_MAX, WINDOW_BYTES_FIRST, WINDOW_BYTES_MAX, WINDOW_DELAY, WINDOW_DELAY_MAX,
    WINDOW_FRAMES_MAX, WINDOW_QUEUE_BYTES,
};

#[derive(Debug)]
pub struct Window<T> {
    /// Oldest first.
    unconfirmed: VecDeque<Sent<T>>,
    bytes: usize,
    bytes_max: usize,
    idle_rtt: Duration,
    confirmed_at: Instant,
}

#[derive(Debug)]
struct Sent<T> {
    name: T,
    bytes: usize,
    at: Instant,
    was_alone: bool,
    /// The window at that time.
    bytes_max: usize,
}

impl<T> Default for Window<T> {
    fn default() -> Window<T> {
        Window {
            unconfirmed: VecDeque::new(),
            bytes: 0,
            bytes_max: WINDOW_BYTES_FIRST,
            idle_rtt: Duration::MAX,
            confirmed_at: Instant::START,
        }
    }
}

impl<T> Window<T> {
    /// While confirmations fail to come, it goes on at the same rate for a moment. One lost segment holds them all up.
    pub fn has_room(&self, now: Instant) -> bool {
        let Some(oldest) = self.unconfirmed.front() else { return true };
        let silence = STALL_MAX.min(now - self.confirmed_at.max(oldest.at + self.idle_rtt));
        let rate = self.bytes_max.saturating_sub(WINDOW_QUEUE_BYTES) as f64 / self.rtt_max().as_secs_f64();
        let bytes_max = self.bytes_max + (rate * silence.as_secs_f64()) as usize;
        self.bytes <= WINDOW_BYTES_MAX.min(bytes_max) && self.unconfirmed.len() < WINDOW_FRAMES_MAX
    }

    pub fn is_empty(&self) -> bool {
        self.unconfirmed.is_empty()
    }

    pub fn handle_sent(&mut self, now: Instant, name: T, bytes: usize) {
        self.unconfirmed.push_back(Sent {
            name,
            bytes,
            at: now,
            was_alone: self.is_empty(),
            bytes_max: self.bytes_max,
        });
        self.bytes += bytes;
    }

    /// Confirmations come in order. Returns the oldest frame's name, unless the confirmation is not for that.
    pub fn handle_confirmed(&mut self, now: Instant, is_for: impl FnOnce(&T) -> bool) -> Option<T> {
        let sent = self.unconfirmed.pop_front_if(|sent| is_for(&sent.name))?;
        let rtt = now - sent.at;
        self.idle_rtt = if sent.was_alone { rtt } else { rtt.min(self.idle_rtt) };
        let rtt_max = self.rtt_max();
        let queued_share = (rtt.saturating_sub(rtt_max)).div_duration_f64(rtt.max(rtt_max));
        if queued_share * self.bytes as f64 > WINDOW_QUEUE_BYTES as f64 {
            // A stall makes a whole round trip of frames late, and a long link needs seconds to regain its window.
            let least = self.bytes_max.min(sent.bytes_max * 2 / 3);
            self.bytes_max = self.bytes_max.saturating_sub(sent.bytes / 2).max(least);
        } else if self.bytes > self.bytes_max {
            let growth = if rtt < self.idle_rtt + WINDOW_DELAY / 2 { sent.bytes } else { sent.bytes / 4 };
            // So that one round trip's growth adds no more than that delay.
            let growth = (growth as f64 * WINDOW_DELAY_MAX.div_duration_f64(rtt.max(WINDOW_DELAY_MAX))) as usize;
            self.bytes_max = (self.bytes_max + growth).min(WINDOW_BYTES_MAX);
        }
        (self.bytes, self.confirmed_at) = (self.bytes - sent.bytes, now);
        Some(sent.name)
    }

    pub fn confirmed_at(&self) -> Option<Instant> {
        Some(self.confirmed_at).filter(|_| self.idle_rtt < Duration::MAX)
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        self.unconfirmed.front().is_some_and(|oldest| {
            let crossing = Duration::from_secs_f64(oldest.bytes as f64 / RATE_MIN);
            now > oldest.at.max(self.confirmed_at) + SILENCE_MAX + crossing
        })
    }

    fn rtt_max(&self) -> Duration {
        self.idle_rtt.saturating_add(self.idle_rtt.min(WINDOW_DELAY_MAX) + WINDOW_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_BYTES: usize = 6000;

    /// Keeps a link's window full for a minute. Returns the share of the link that was used in the second half, and the
    /// longest wait in its queue then.
    fn saturate(bytes_per_s: f64, round_trip: Duration) -> (f64, Duration) {
        let (frame_time, half) = (Duration::from_secs_f64(FRAME_BYTES as f64 / bytes_per_s), Duration::from_secs(30));
        let (mut window, mut confirmations) = (Window::default(), VecDeque::new());
        let (mut now, mut free_at, mut busy, mut wait) =
            (Instant::START, Instant::START, Duration::ZERO, Duration::ZERO);
        while now.since_start() < 2 * half {
            while window.has_room(now) {
                window.handle_sent(now, (), FRAME_BYTES);
                if now.since_start() > half {
                    (busy, wait) = (busy + frame_time, wait.max(free_at.max(now) - now));
                }
                free_at = free_at.max(now) + frame_time;
                confirmations.push_back(free_at + round_trip);
            }
            now = confirmations.pop_front().unwrap();
            window.handle_confirmed(now, |()| true).unwrap();
        }
        (busy.div_duration_f64(half), wait)
    }

    #[test]
    fn it_fills_any_link_and_keeps_its_queue_short() {
        for (bytes_per_s, round_trip_ms, wait_ms_max) in [(25e3, 20, 750), (2e6, 240, 300), (25e6, 8, 60)] {
            let (share, wait) = saturate(bytes_per_s, Duration::from_millis(round_trip_ms));
            assert!(share > 0.9 && wait.as_millis() < wait_ms_max, "{bytes_per_s}: {share}, {wait:?}");
        }
    }
}
