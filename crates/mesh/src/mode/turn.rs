//! The account of the layer that sends. Time behind runs up a debt, and bytes in order pay it off.

use std::time::Duration;

use scree_base::Meter;

use super::Layer;
use super::progress::{MARK_INTERVAL, Step};
use crate::scheduled::tuning::{BEHIND, RATE_MEMORY};

#[derive(Debug, Default)]
pub struct Turn {
    pub layer: Layer,
    /// It lasts as long as the far end's does.
    pub is_following: bool,
    /// The router has this turn in the scheduled mode's place, so flooding comes next.
    pub skips_scheduled: bool,
    /// It is the router's, and pruned flooding sends in the router's place for now.
    pub is_pruned: bool,
    pub length: Duration,
    /// The rate at which bytes in order pay for the time behind, and what is unpaid of that, at most `credit`.
    pub bar: f64,
    pub debt: Duration,
    pub credit: Duration,
    /// The debt of the router and the scheduled mode together, once the far end has cut a turn short.
    pub joint_debt: Option<Duration>,
    /// For the router, time in which the stream keeps up takes away from it.
    pub time_behind: Duration,
    pub time_caught_up: Duration,
    /// The time behind since it last delivered in order, if it has.
    pub stall: Option<Duration>,
    /// The backlog when it began, or was last renewed, or the router was last not behind.
    pub backlog_bytes: u64,
    pub was_renewed: bool,
    /// When flooding's first cumulative ACK came.
    pub heard_after: Option<Duration>,
    pub flooded_bytes: u64,
    /// The fast router's, when it began.
    pub record_rate: f64,
    pub delivered_bytes: u64,
    pub rate: Mean,
}

/// A rate since it was made, in which older time counts for less.
#[derive(Debug, Default)]
pub struct Mean {
    bytes: Meter,
    seconds: Meter,
    clock_s: f64,
}

impl Turn {
    /// Only bytes in order pay, so the gang cannot serve all but the oldest data. Flooding's rate is of its own chunks,
    /// since its cumulative ACKs also tell of what the others had carried unacknowledged.
    pub fn count(&mut self, step: Step) {
        (self.length, self.delivered_bytes) = (self.length + step.length, self.delivered_bytes + step.delivered_bytes);
        self.flooded_bytes += step.flooded_bytes;
        self.rate.add(step, if self.layer == Layer::Flooding { step.flooded_bytes } else { step.delivered_bytes });
        self.stall = match step.advance_bytes {
            0 => self.stall.map(|stall| if step.is_behind { stall + step.length } else { Duration::ZERO }),
            _ => Some(Duration::ZERO),
        };
        if step.is_behind {
            let paid = Duration::from_secs_f64(step.advance_bytes as f64 / self.bar);
            self.debt = (self.debt + step.length).saturating_sub(paid);
            self.joint_debt = self.joint_debt.map(|debt| (debt + step.length).saturating_sub(paid));
            (self.time_behind, self.time_caught_up) = (self.time_behind + step.length, Duration::ZERO);
        } else {
            (self.debt, self.time_behind) = (Duration::ZERO, self.time_behind.saturating_sub(step.length));
            self.time_caught_up += step.length;
            self.joint_debt = self.joint_debt.map(|_| Duration::ZERO).filter(|_| self.time_caught_up < BEHIND);
        }
    }
}

impl Mean {
    pub fn add(&mut self, step: Step, bytes: u64) {
        let (length_s, memory_s) = (step.length.as_secs_f64(), RATE_MEMORY.as_secs_f64());
        self.clock_s += length_s;
        self.bytes.add(self.clock_s, memory_s, bytes as f64);
        self.seconds.add(self.clock_s, memory_s, length_s);
    }

    pub fn get(&self) -> f64 {
        self.bytes.latest() / self.seconds.latest().max(MARK_INTERVAL.as_secs_f64())
    }
}
