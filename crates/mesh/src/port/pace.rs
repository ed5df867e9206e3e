//! How much an endpoint may have under way in all, and whether the mesh keeps up with what it is offered.

use std::f32::consts::LN_2;
use std::time::Duration;

use scree_base::Instant;

use super::outbox::Outbox;
use super::route::Fading;
use crate::limits::PACKET_DATA_BYTES_MAX;

/// What may be under way before anything is known. Little, in case the only path is narrow.
const WINDOW_BYTES_MIN: f32 = 128e3;
/// On top of that, this many times what is acknowledged in about a round trip.
const WINDOW_GAIN: f32 = 2.5;
/// A rate that the mesh has carried is trusted again after a lull or a stall, so a burst need not start slowly.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(30);
/// A backlog counts as demand up to here. Beyond it, all but the widest links would look alike.
const BACKLOG_DEMAND_BYTES_MAX: f32 = 1e6;
/// However short the round trip, one resend does not put the stream behind.
const BEHIND_TIME_MIN: Duration = Duration::from_millis(150);
/// Being behind for this many times as long is a famine.
const FAMINE_FACTOR: u32 = 5;
/// The backlog that a mishap leaves is gone sooner.
const OVERLOAD_TIME_MIN: Duration = Duration::from_secs(1);
/// A relay is one thread, and this keeps it well under half busy, so that it does not build up a queue.
const STRIPE_BYTES_PER_S_MAX: f32 = 100e6;
const TORRENT_STRIPES_MIN: usize = 3;
const RATE_HALF_LIFE: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct Pace {
    acked_bytes: Fading,
    peak_bytes: Fading,
    recent_bytes: Fading,
    /// The end of the outbox at some moment, for as long as the data up to there is not all acknowledged.
    mark: Option<(u64, Instant)>,
    /// How long the data of the last mark waited.
    last_wait: Duration,
    /// When all data was last on its way.
    drained_at: Instant,
}

impl Pace {
    pub fn handle_acked(&mut self, now: Instant, rtt: Duration, bytes: u64) {
        self.recent_bytes.add(now, RATE_HALF_LIFE, bytes as f32);
        self.acked_bytes.add(now, rtt, bytes as f32);
        let acked_bytes = self.acked_bytes.get(now, rtt);
        if acked_bytes > self.peak_bytes.get(now, PEAK_HALF_LIFE) {
            self.peak_bytes.set(now, acked_bytes);
        }
    }

    /// Times how long the data that is in the outbox now takes to get through.
    pub fn observe(&mut self, now: Instant, outbox: &Outbox) {
        if let Some((_, at)) = self.mark.take_if(|(end, _)| *end <= outbox.through()) {
            self.last_wait = now - at;
        }
        if outbox.unsent_bytes() < PACKET_DATA_BYTES_MAX {
            self.drained_at = now;
        }
        if outbox.is_empty() {
            self.last_wait = Duration::ZERO;
        } else {
            self.mark.get_or_insert((outbox.end(), now));
        }
    }

    /// Data is waiting much longer than a round trip. A trickle of deliveries does not hide it.
    pub fn is_behind(&self, now: Instant, rtt: Duration) -> bool {
        self.wait(now) > BEHIND_TIME_MIN.max(4 * rtt)
    }

    pub fn is_famine(&self, now: Instant, rtt: Duration) -> bool {
        self.wait(now) > FAMINE_FACTOR * BEHIND_TIME_MIN.max(4 * rtt)
    }

    /// For some time more has been offered than gets through.
    pub fn is_overloaded(&self, now: Instant, rtt: Duration) -> bool {
        self.backlog_age(now) > OVERLOAD_TIME_MIN.max(8 * rtt)
    }

    pub fn backlog_age(&self, now: Instant) -> Duration {
        now - self.drained_at
    }

    pub fn window_bytes(&self, now: Instant, rtt: Duration) -> usize {
        let proven_bytes = (WINDOW_GAIN * self.acked_bytes.get(now, rtt)).max(self.peak_bytes.get(now, PEAK_HALF_LIFE));
        (WINDOW_BYTES_MIN + proven_bytes) as usize
    }

    /// Over how many lanes the stream is to be dealt out. It is one at all but the highest rates.
    pub fn stripes(&self, now: Instant) -> usize {
        let bytes_per_s = self.recent_bytes.get(now, RATE_HALF_LIFE) * LN_2 / RATE_HALF_LIFE.as_secs_f32();
        1 + (bytes_per_s / STRIPE_BYTES_PER_S_MAX) as usize
    }

    /// The stream is so fast that CPU is short at both ends, and a late packet is far more likely queued than lost.
    pub fn is_torrent(&self, now: Instant) -> bool {
        self.stripes(now) >= TORRENT_STRIPES_MIN
    }

    /// How much the stream would have under way if it could.
    pub fn demand_bytes(&self, now: Instant, rtt: Duration, outbox: &Outbox) -> f32 {
        self.acked_bytes.get(now, rtt).max((outbox.unacked_bytes() as f32).min(BACKLOG_DEMAND_BYTES_MAX))
    }

    fn wait(&self, now: Instant) -> Duration {
        self.mark.map_or(self.last_wait, |(_, at)| self.last_wait.max(now - at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stripes_follow_the_rate_and_the_rated_load_has_one() {
        let (mut pace, mut now) = (Pace::default(), Instant::START);
        let stripes = [41, 410, 125, 0].map(|megabytes_per_s| {
            for _ in 0..1000 {
                now += Duration::from_millis(1);
                pace.handle_acked(now, Duration::from_millis(30), megabytes_per_s * 1000);
            }
            (pace.stripes(now), pace.is_torrent(now))
        });
        assert_eq!(stripes, [(1, false), (5, true), (2, false), (1, false)]);
    }
}
