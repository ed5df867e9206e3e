//! Tells a link's standing queue from a link that has become longer, which would otherwise be held to a small window.
//!
//! Half of what is under way is held back for a moment. A queue of our own making then shrinks, and a length does not.

use super::tuning::*;

#[derive(Clone, Debug, Default)]
pub struct Drain {
    phase: Phase,
    /// No drain begins before then.
    rests_until: f64,
    sampled_at: f64,
}

/// Each with the shortest round trip of the link that it has seen.
#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    #[default]
    Idle,
    Watching {
        until: f64,
        least: f64,
    },
    /// Only the packets that are sent from `since` to `until` count.
    Draining {
        since: f64,
        until: f64,
        limit_bytes: f64,
        before: f64,
        least: f64,
    },
}

/// One packet on the link.
pub struct Sample {
    pub sent_at: f64,
    pub time: f64,
    /// The part of `time` that seems to be a queue, if that is a long one.
    pub queue: Option<f64>,
    pub flying_bytes: f64,
}

impl Drain {
    pub fn limit_bytes(&self, now: f64) -> f64 {
        match self.phase {
            Phase::Draining { until, limit_bytes, .. } if now < until => limit_bytes,
            _ => f64::INFINITY,
        }
    }

    /// Such a packet says nothing of the link's width.
    pub fn has_thinned(&self, sent_at: f64) -> bool {
        matches!(self.phase, Phase::Draining { since, until, .. } if (since..until).contains(&sent_at))
    }

    /// Gives the link's round trip without queues, once that is found to have risen.
    pub fn handle_sample(&mut self, now: f64, Sample { sent_at, time, queue, flying_bytes }: Sample) -> Option<f64> {
        let (total, is_thinned) = (now - sent_at, self.has_thinned(sent_at));
        let is_steady = now - std::mem::replace(&mut self.sampled_at, now) < RECENT_RTTS * total;
        match &mut self.phase {
            _ if queue.is_none() || !is_steady => self.phase = Phase::Idle,
            Phase::Idle if now < self.rests_until => {}
            Phase::Idle => {
                self.phase = Phase::Watching { until: now + LINK_DRAIN_AFTER.max(RECENT_RTTS * total), least: time }
            }
            Phase::Watching { until, least } if now < *until || flying_bytes < DRAINED_WINDOW_MIN => {
                *least = least.min(time);
            }
            &mut Phase::Watching { least: before, .. } => {
                let (until, limit_bytes) = (now + LINK_DRAIN_RTTS * total, flying_bytes / 2.0);
                self.phase = Phase::Draining { since: now, until, limit_bytes, before, least: f64::INFINITY };
                self.rests_until = now + LONG_MEMORY.max(LINK_DRAIN_REST_RTTS * total);
            }
            Phase::Draining { least, .. } if is_thinned => *least = least.min(time),
            Phase::Draining { since, .. } if sent_at < *since => {}
            &mut Phase::Draining { before, least, .. } => {
                self.phase = Phase::Idle;
                // Our own queue would have shrunk by all of it, or by half of the path's round trip.
                let shrinkage = queue?.min(total / 2.0);
                return (least.is_finite() && before - least < shrinkage / 4.0).then_some(least.min(before));
            }
        }
        None
    }
}
