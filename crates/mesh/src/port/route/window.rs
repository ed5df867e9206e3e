//! How much an endpoint may have under way over one link of the mesh.
//!
//! Until its relay reports a standing queue, a link is paced by the width that the relay has measured. From then on a
//! limit follows that queue, so a narrow link is kept busy without being buried, and lanes that share it share its
//! limit.

use std::time::Duration;

use scree_base::Instant;

use super::fading::Fading;

/// About four of the smallest packets.
const LIMIT_BYTES_MIN: f32 = 16e3;
/// Links and relays change, so a limit is forgotten. It lasts this long for each time that it was found.
const LIMIT_LIFE: Duration = Duration::from_secs(5);
/// While the stream is starved, a search has to get through all the narrow ways before it forgets the first.
const LIMIT_LIFE_MAX: Duration = Duration::from_secs(60);
/// Bounds what a wrong estimate of a link can add up to.
const BACKLOG_MAX: Duration = Duration::from_millis(100);
/// Shorter queues are a busy machine's noise.
const QUEUE_TARGET_MIN: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Default)]
pub struct Window {
    in_flight_bytes: usize,
    busy_until: Instant,
    limit_bytes: Option<f32>,
    /// Without a queue, in about the last round trip.
    carried_bytes: Fading,
    cut_at: Instant,
    life: Duration,
    /// When the present run of long waits began, and the latest of them.
    queue: Option<(Instant, Instant)>,
}

pub enum Finding {
    Narrow { limit_bytes: f32, life: Duration },
    Carries { bytes: f32 },
}

impl Window {
    pub fn limit_bytes(&self, now: Instant) -> Option<f32> {
        self.limit_bytes.filter(|_| now - self.cut_at < self.life)
    }

    pub fn carried_bytes(&self, now: Instant, rtt: Duration) -> f32 {
        self.carried_bytes.get(now, rtt)
    }

    pub fn in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    /// How long the link still needs for what it has been given, going by what its relay says that it carries.
    pub fn backlog(&self, now: Instant) -> Duration {
        self.busy_until - now
    }

    /// Whether anything more that is sent over it takes the place of something else.
    pub fn is_saturated(&self, now: Instant) -> bool {
        self.limit_bytes(now).is_some_and(|limit| self.in_flight_bytes as f32 > limit / 2.0)
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight_bytes == 0
    }

    pub fn occupy(&mut self, now: Instant, bytes: usize, crossing: Duration) {
        self.busy_until = now + (self.backlog(now) + crossing).min(BACKLOG_MAX);
        self.in_flight_bytes += bytes;
    }

    pub fn vacate(&mut self, bytes: usize) {
        self.in_flight_bytes -= bytes;
    }

    /// What lies behind the link took a lane and swallowed it. In a famine that is as good as a narrow link.
    pub fn handle_collapse(&mut self, now: Instant) {
        (self.limit_bytes, self.cut_at, self.life) = (Some(LIMIT_BYTES_MIN), now, LIMIT_LIFE_MAX);
    }

    /// A packet of `bytes` was `queued` on this link. `rtt` is the whole route's.
    pub fn handle_queue(
        &mut self,
        now: Instant,
        queued: Duration,
        bytes: usize,
        rtt: Duration,
        is_famine: bool,
    ) -> Option<Finding> {
        let target = queue_target(rtt);
        if queued < target {
            self.queue = None;
            self.carried_bytes.add(now, rtt, bytes as f32);
            if self.is_saturated(now) {
                let calm_rtts = (now - self.cut_at).div_duration_f32(rtt + target);
                let gain = if queued < target / 2 { (0.06 * calm_rtts).clamp(0.05, 1.0) } else { 0.02 };
                self.limit_bytes = self.limit_bytes.map(|limit| limit + gain * bytes as f32);
            }
            return Some(Finding::Carries { bytes: self.carried_bytes(now, rtt) })
                .filter(|_| now - self.cut_at > 4 * rtt);
        }
        let since = self.queue.filter(|&(_, latest)| now - latest < queued + rtt).map_or(now, |(since, _)| since);
        self.queue = Some((since, now));
        if now - since < 2 * target || now - self.cut_at < rtt + target {
            return None;
        }
        let factor = (rtt + target / 2).div_duration_f32(rtt + queued).clamp(0.3, 0.9);
        // What is under way says little if it is about to be given up, so the last limit counts too.
        let in_flight = self.carried_bytes(now, rtt).max(self.in_flight_bytes as f32);
        let base = self.limit_bytes(now).map_or(in_flight, |limit| in_flight.clamp(limit / 2.0, limit));
        let limit_bytes = (base * factor).max(LIMIT_BYTES_MIN);
        let life = LIMIT_LIFE + self.limit_bytes(now).map_or(Duration::ZERO, |_| self.life);
        self.life = if is_famine { LIMIT_LIFE_MAX } else { life.min(LIMIT_LIFE_MAX) };
        (self.limit_bytes, self.cut_at) = (Some(limit_bytes), now);
        Some(Finding::Narrow { limit_bytes, life: self.life })
    }
}

/// A longer queue than this means that the link is being given too much.
pub fn queue_target(rtt: Duration) -> Duration {
    QUEUE_TARGET_MIN.max(rtt / 4)
}
