//! Tells a queue that stands from the waits that jitter and busy machines add, as CoDel does: those let some packets
//! through quickly, and a queue none.

use std::time::{Duration, Instant};

/// The shortest round trip of this long, or of up to twice that, is the present one.
const INTERVAL_MIN: Duration = Duration::from_millis(50);
/// A queue has to be this long, and this part of the path's own round trip.
const QUEUE_MIN: Duration = Duration::from_millis(4);
/// The second is for heavy loss, whose larger packets by themselves take an eighth.
const QUEUE_ONE_IN: [u32; 2] = [8, 4];
/// The usual peak is the mean of about so many rounds.
const PEAK_ROUNDS: u32 = 32;
/// A queue is low if it is shorter than that by this part.
const LOW_ONE_IN: u32 = 16;

pub(super) struct RoundTrip {
    /// The shortest of all.
    pub base: Duration,
    /// Of this interval and of the one before.
    least: [Duration; 2],
    interval_began: Instant,
    latest: Duration,
    pub smoothed: Duration,
    /// The shortest of this round.
    pub trough: Duration,
    /// The longest of this round and of the one before.
    peaks: [Duration; 2],
    usual_peak: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Queue {
    None,
    /// It is shorter than usual, and so cannot have overflowed.
    Low,
    /// Jitter could make as long a wait.
    OrJitter,
    High,
}

impl RoundTrip {
    pub fn new(now: Instant, sample: Duration) -> RoundTrip {
        let ([base, latest, smoothed, trough, usual_peak], [least, peaks]) = ([sample; 5], [[sample; 2]; 2]);
        RoundTrip { base, least, interval_began: now, latest, smoothed, trough, peaks, usual_peak }
    }

    pub fn add(&mut self, now: Instant, sample: Duration, smoothed: Duration) {
        if now >= self.interval_began + INTERVAL_MIN.max(self.base / 2) {
            (self.least, self.interval_began) = ([sample, self.least[0]], now);
        }
        (self.base, self.least[0]) = (self.base.min(sample), self.least[0].min(sample));
        self.trough = self.trough.min(sample);
        (self.latest, self.smoothed, self.peaks[0]) = (sample, smoothed, self.peaks[0].max(sample));
    }

    pub fn present(&self) -> Duration {
        self.least[0].min(self.least[1])
    }

    /// Of this round and of the one before.
    pub fn longest_waits(&self) -> [Duration; 2] {
        self.peaks.map(|peak| peak.saturating_sub(self.base))
    }

    /// A wait that comes while the window is in use need not have lasted, since it is likely of the window's making.
    pub fn end_round(&mut self, is_window_in_use: bool, is_lossy: bool, jitter_max: Duration) -> Queue {
        let may_be_jitter = std::mem::replace(&mut self.trough, Duration::MAX) < self.base + jitter_max;
        let peak = self.peaks[0].max(self.peaks[1]);
        let is_low = peak < self.usual_peak - (self.usual_peak - self.base) / LOW_ONE_IN;
        self.usual_peak = self.base.max((self.usual_peak * (PEAK_ROUNDS - 1) + peak) / PEAK_ROUNDS);
        self.peaks = [Duration::ZERO, self.peaks[0]];
        let (least, jitter) = (
            QUEUE_MIN.max(self.base / QUEUE_ONE_IN[usize::from(is_lossy)]),
            self.smoothed.saturating_sub(self.present()),
        );
        match self.present() > self.base + least.max(jitter) || is_window_in_use && self.latest > self.base + least {
            false => Queue::None,
            true if may_be_jitter => Queue::OrJitter,
            true if is_low => Queue::Low,
            true => Queue::High,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a second with one round in each millisecond, on a path of 10 ms.
    fn queue(wait_ms: impl Fn(u64) -> u64) -> Queue {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut round_trip = RoundTrip::new(start, ms(10));
        let round = |_, time| {
            round_trip.add(start + ms(time), ms(10 + wait_ms(time)), ms(20));
            round_trip.end_round(false, false, Duration::ZERO)
        };
        (0..1000).fold(Queue::None, round)
    }

    #[test]
    fn a_wait_that_every_packet_has_is_a_queue_and_stalls_are_none() {
        assert_eq!([queue(|_| 3), queue(|time| 20 - time % 20)], [Queue::None; 2]);
        assert_eq!([queue(|_| 10), queue(|time| if time < 995 { 20 } else { 10 })], [Queue::High, Queue::Low]);
    }
}
