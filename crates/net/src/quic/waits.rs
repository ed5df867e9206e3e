//! Tells two further causes of waits from a queue, and from each other.
//!
//! *Jitter* that keeps the order has each packet wait for the unluckiest before it, so under load even the quickest of a
//! round is late. But a queue rises and falls over many rounds, and jitter zigzags from each round to the next.
//!
//! A *narrow* link zigzags too, with each datagram more or less in its queue. But it never carries much, and no long packet
//! crosses it as quickly as a short one.

use std::time::Duration;

use super::mtu::DATAGRAM_BYTES_MIN;

/// The means are of about so many rounds, and the recent rate fades as quickly.
const ROUNDS: u32 = 32;
/// Jitter holds up a round's quickest packet by at most so many times the mean zigzag.
const ZIGZAGS_MAX: u32 = 14;
/// A zigzag may be jitter if the link sends so many datagrams in that time, and surely is with the second number.
const JITTER_DATAGRAMS_MIN: f64 = 0.5;
const SURE_JITTER_DATAGRAMS_MIN: f64 = 3.0;
/// A link is narrow if a datagram may take this long, as at 0.6 Mbit/s, and rounds usually have the second wait.
const NARROW_DATAGRAM_TIME: Duration = Duration::from_millis(16);
const NARROW_WAIT: Duration = Duration::from_millis(20);
/// Quick long packets vouch for jitter once there have been so many of them, and of short ones.
const SAMPLES_MIN: u32 = 8;

#[derive(Clone, Copy, Default)]
pub(super) struct Waits {
    /// The shortest round trips of the last two rounds, latest first.
    troughs: [Option<Duration>; 2],
    zigzag: Duration,
    /// The mean of the rounds' longest waits, and the mean of all of late.
    mean_peak: Duration,
    present: Duration,
    /// The best of late, both ways together.
    pub bytes_per_s: f64,
    width: Width,
}

/// What shows how wide the link is.
#[derive(Clone, Copy, Default)]
struct Width {
    best_bytes_per_s: f64,
    /// The quickest of each kind, and how many there have been.
    long: (Option<Crossing>, u32),
    short: (Option<Duration>, u32),
}

/// A long packet, and the time until it was acknowledged.
#[derive(Clone, Copy)]
pub(super) struct Crossing {
    pub bytes: usize,
    pub time: Duration,
}

impl Waits {
    pub fn note_sample(&mut self, base: Duration, smoothed: Duration, crossing: Option<Crossing>) {
        self.present = smoothed.saturating_sub(base);
        if let (Some(crossing), (quickest, count)) = (crossing, self.width.long) {
            self.width.long = (Some(crossing.or_quicker(quickest, base)), count.saturating_add(1));
        }
    }

    /// `bytes` are those that it has delivered, and the rate is that of both ways.
    pub fn note_round(&mut self, trough: Duration, longest_wait: Duration, bytes: usize, bytes_per_s: f64) {
        if let [Some(middle), Some(first)] = self.troughs {
            let zigzag = middle.abs_diff(middle.clamp(first.min(trough), first.max(trough)));
            // One stall of a busy machine is no jitter.
            self.zigzag = mean(self.zigzag, zigzag.min(first.min(middle).min(trough) + 2 * self.zigzag));
        }
        (self.troughs, self.mean_peak) = ([Some(trough), self.troughs[0]], mean(self.mean_peak, longest_wait));
        self.bytes_per_s = bytes_per_s.max(self.bytes_per_s * (1.0 - 1.0 / f64::from(ROUNDS)));
        self.width.best_bytes_per_s = self.width.best_bytes_per_s.max(bytes_per_s);
        if bytes < Crossing::BYTES_MIN {
            let (quickest, count) = self.width.short;
            self.width.short = (Some(trough.min(quickest.unwrap_or(trough))), count.saturating_add(1));
        }
    }

    /// The link may have narrowed.
    pub fn forget_width(&mut self) {
        (self.bytes_per_s, self.width) = (0.0, Width { short: self.width.short, ..Width::default() });
    }

    pub fn usual_peak(&self) -> Duration {
        self.mean_peak.max(self.present)
    }

    /// The longest wait that jitter may explain.
    pub fn jitter_max(&self) -> Duration {
        self.jitter_beyond(JITTER_DATAGRAMS_MIN)
    }

    /// The same, unless the bursts of a node's other links could make the zigzag.
    pub fn sure_jitter(&self) -> Duration {
        self.jitter_beyond(SURE_JITTER_DATAGRAMS_MIN)
    }

    /// One quick long packet is enough to refute it, since a wide link that passed for narrow would be cut to nothing.
    pub fn is_narrow(&self) -> bool {
        self.usual_peak() > NARROW_WAIT
            && self.width.datagram_time(1) > NARROW_DATAGRAM_TIME
            && self.jitter_max().is_zero()
    }

    /// One datagram has been seen to take longer to send than the path does to answer.
    pub fn is_tiny(&self) -> bool {
        self.is_narrow() && self.width.quickest(1).is_some_and(|(_, short)| self.width.datagram_time(1) > short)
    }

    fn jitter_beyond(&self, datagrams: f64) -> Duration {
        let is_jitter = self.zigzag > self.width.datagram_time(SAMPLES_MIN).mul_f64(datagrams);
        if is_jitter { ZIGZAGS_MAX * self.zigzag } else { Duration::ZERO }
    }
}

impl Width {
    /// The most that one may take to send.
    fn datagram_time(&self, samples_min: u32) -> Duration {
        let by_rate = Duration::from_secs_f64(DATAGRAM_BYTES_MIN as f64 / self.best_bytes_per_s.max(1.0));
        self.quickest(samples_min).map_or(by_rate, |(long, short)| long.datagram_time(short).min(by_rate))
    }

    fn quickest(&self, samples_min: u32) -> Option<(Crossing, Duration)> {
        self.long.0.zip(self.short.0).filter(|_| self.long.1.min(self.short.1) >= samples_min)
    }
}

impl Crossing {
    pub const BYTES_MIN: usize = DATAGRAM_BYTES_MIN / 2;

    pub fn or_quicker(self, other: Option<Crossing>, base: Duration) -> Crossing {
        other.filter(|other| other.datagram_time(base) < self.datagram_time(base)).unwrap_or(self)
    }

    fn datagram_time(self, base: Duration) -> Duration {
        self.time.saturating_sub(base) * DATAGRAM_BYTES_MIN as u32 / self.bytes as u32
    }
}

fn mean(before: Duration, latest: Duration) -> Duration {
    (before * (ROUNDS - 1) + latest) / ROUNDS
}
