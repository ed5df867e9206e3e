//! What the layers have carried, which each is held to.

use std::time::Duration;

use scree_base::{Instant, Meter};

use super::Layer;
use super::progress::Step;
use super::turn::{Mean, Turn};
use super::widening::{Sweep, Widening};
use crate::scheduled::tuning::{
    AMPLE_RATE, BEHIND, RECORD_MEMORY, RECOVERY, ROUTER_CREDIT, TRICKLE_RATE, TURN_FIRST, TURN_MAX,
};

#[derive(Debug, Default)]
pub struct History {
    record: Record,
    /// What was offered when the stream was last not behind, and when the fast router last kept up for a while.
    pub offer: Mean,
    pub demand: Mean,
    pub lessons: Lessons,
    /// When another layer last had the turn, or the fast router had been behind for a while.
    troubled_at: Instant,
}

/// What the present trouble has shown.
#[derive(Debug, Default)]
pub struct Lessons {
    troubled_since: Option<Instant>,
    pub widening: Widening,
    /// Each in its last turn.
    pub scheduled_rate: f64,
    pub flooding_rate: Option<f64>,
    /// 0 unless it has kept to its bar.
    pub pruned_rate: f64,
    /// How many turns of the router, and of the scheduled mode, have run their whole length.
    pub whole_turns: [u32; 2],
    /// The time behind since flooding's last turn ended, less what the ample rate has paid for.
    pub unspread: Duration,
    /// How long the scheduled mode's last turn was.
    pub scheduled_time: Duration,
    /// Whether no cumulative ACK came in flooding's last turn.
    pub is_cut_off: bool,
    /// That turn has ended an outage, or was the first and far slower than the router used to be.
    pub favours_router: bool,
    /// The stall in which that turn ended, as far as the next one has yet to take it on as a debt.
    pub stall: Duration,
    /// Since that turn.
    pub has_scheduled_mode_sent: bool,
    pub has_delivered: bool,
}

/// The fast router's recent rate, over all layers' turns. So a burst counts for no more than it gave the stream.
#[derive(Debug, Default)]
struct Record {
    rate: Meter,
    /// An outage says nothing of any layer, so this stands while nothing at all is delivered.
    clock_s: f64,
    moved_at: Instant,
}

impl History {
    pub fn count(&mut self, step: Step, turn: &Turn) {
        self.record.add(step, if turn.layer == Layer::Fast && !turn.is_pruned { step.advance_bytes } else { 0 });
        self.lessons.count(step, turn);
        if !step.is_behind {
            self.offer.add(step, step.offered_bytes);
        }
        if turn.layer != Layer::Fast || turn.time_behind > ROUTER_CREDIT / 2 {
            self.troubled_at = step.now;
            self.lessons.troubled_since.get_or_insert(step.now);
        }
    }

    /// It is forgotten like any other trouble.
    pub fn inherit(&mut self, now: Instant, sweep: Sweep) {
        if sweep != Sweep::default() {
            (self.lessons.widening, self.lessons.troubled_since) = (Widening::resume(sweep), Some(now));
            self.troubled_at = now;
        }
    }

    pub fn record_rate(&self) -> f64 {
        self.record.rate.latest()
    }

    /// The router has carried nothing, and flooding has had no turn.
    pub fn is_cold(&self) -> bool {
        self.lessons.flooding_rate.is_none() && self.record_rate() < TRICKLE_RATE
    }

    /// Whether the fast router has kept up for longer than the stream was in trouble, from `since` on. That pays for a
    /// new search, however long the last one took.
    pub fn has_recovered(&self, now: Instant, since: Instant) -> bool {
        now - self.troubled_at > RECOVERY.max(self.troubled_at - since)
    }

    pub fn are_lessons_stale(&self, now: Instant) -> bool {
        self.lessons
            .troubled_since
            .is_some_and(|since| self.has_recovered(now, since) || now - self.troubled_at > TURN_MAX)
    }
}

impl Lessons {
    /// The best that flooding has to compare with in that turn.
    pub fn others_rate(&self, turn: &Turn) -> f64 {
        turn.record_rate.max(self.scheduled_rate).max(self.pruned_rate)
    }

    /// Of the router's or the scheduled mode's next.
    pub fn whole_length(&self, layer: Layer) -> Duration {
        TURN_MAX.min(TURN_FIRST * 2u32.saturating_pow(self.whole_turns[layer as usize]))
    }

    fn count(&mut self, step: Step, turn: &Turn) {
        self.has_delivered |= step.delivered_bytes > 0;
        if step.is_behind && self.troubled_since.is_some() {
            self.widening.count(step.length, step.advance_bytes);
        }
        if turn.time_caught_up > BEHIND {
            self.unspread = Duration::ZERO;
        } else if step.is_behind {
            let paid = Duration::from_secs_f64(step.advance_bytes as f64 / AMPLE_RATE);
            self.unspread = (self.unspread + step.length).saturating_sub(paid);
        }
    }
}

impl Record {
    fn add(&mut self, step: Step, bytes: u64) {
        self.moved_at = if step.delivered_bytes > 0 { step.now } else { self.moved_at };
        if step.now - self.moved_at < RECORD_MEMORY {
            let memory_s = RECORD_MEMORY.as_secs_f64();
            self.clock_s += step.length.as_secs_f64();
            self.rate.add(self.clock_s, memory_s, bytes as f64 / memory_s);
        }
    }
}
