//! `load.json`, and the open-loop schedule that follows from it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::dice::Dice;
use crate::{Hunter, Reaper};

/// The API's limit.
const PAYLOAD_BYTES_MAX: u32 = 64 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub seconds: f64,
    /// The headline figures leave this much out.
    #[serde(default)]
    pub warmup_s: f64,
    /// From which second on, how many messages a second.
    pub rate: Vec<(f64, f64)>,
    pub producers: u32,
    /// Producer number `n`, from 1, sends in proportion to `n` to the power of `-zipf`. At 0 all send alike.
    #[serde(default)]
    pub zipf: f64,
    /// Bytes of payload, and their weight.
    pub sizes: Vec<(u32, f64)>,
    /// The sender's window, in messages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub window: Option<u64>,
    /// The spans of seconds in which delivery is known to be possible.
    #[serde(default)]
    pub connected: Vec<(f64, f64)>,
    /// Of the fastest path that is honest at the start. Like the capacity, it serves only to judge the result.
    pub honest_rtt_ms: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub honest_capacity_mbit_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hunter: Option<Hunter>,
    /// Only the lab plays it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reaper: Option<Reaper>,
}

/// One message of the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Due {
    /// From the start of the load. The message's wait runs from here.
    pub at: Duration,
    pub producer: u32,
    pub bytes: u32,
}

/// All messages of a load, in order of time. Each is due at a random point of its own slot.
#[derive(Clone, Debug)]
pub struct Schedule {
    steps: Vec<Step>,
    producers: Weights,
    sizes: Vec<u32>,
    size_weights: Weights,
    dice: Dice,
    issued: u64,
}

#[derive(Clone, Copy, Debug)]
struct Step {
    from_s: f64,
    rate: f64,
    /// Which messages are due in it, as points on a line where each takes one unit.
    first: f64,
    end: f64,
}

/// The running totals of a list of weights, for picking from it at random.
#[derive(Clone, Debug)]
struct Weights(Vec<f64>);

impl Load {
    pub const WINDOW_DEFAULT: u64 = 200_000;

    /// Messages of 1 KiB from 100 producers, over a mesh that is always connected.
    pub fn steady(seconds: f64, rate: f64) -> Load {
        Load {
            seconds,
            warmup_s: (seconds / 4.0).min(10.0),
            rate: vec![(0.0, rate)],
            producers: 100,
            zipf: 1.0,
            sizes: vec![(1024, 1.0)],
            window: None,
            connected: vec![(0.0, seconds)],
            honest_rtt_ms: None,
            honest_capacity_mbit_s: None,
            hunter: None,
            reaper: None,
        }
    }

    /// The payload that is offered at the highest rate.
    pub fn peak_mbit_s(&self) -> f64 {
        let weights: f64 = self.sizes.iter().map(|&(_, weight)| weight).sum();
        let mean_bytes = self.sizes.iter().map(|&(bytes, weight)| f64::from(bytes) * weight).sum::<f64>() / weights;
        self.rate.iter().map(|&(_, rate)| rate).fold(0.0, f64::max) * mean_bytes * 8e-6
    }

    pub fn window(&self) -> u64 {
        self.window.unwrap_or(Self::WINDOW_DEFAULT)
    }

    /// The seconds at which the hunter or the reaper strikes, given its `every_s`.
    pub fn turns_s(&self, every_s: f64) -> impl Iterator<Item = f64> + use<> {
        let end_s = self.seconds;
        (1..).map(move |turn| f64::from(turn) * every_s).take_while(move |&at_s| at_s < end_s)
    }

    pub fn schedule(&self, seed: u64) -> Schedule {
        let ends_s = self.rate.iter().skip(1).map(|&(from_s, _)| from_s).chain([self.seconds]);
        let steps = self.rate.iter().zip(ends_s).scan(0.0, |end, (&(from_s, rate), to_s)| {
            let first = *end;
            *end += (to_s.min(self.seconds) - from_s).max(0.0) * rate;
            Some(Step { from_s, rate, first, end: *end })
        });
        Schedule {
            steps: steps.collect(),
            producers: Weights::new((1..=self.producers).map(|rank| f64::from(rank).powf(-self.zipf))),
            sizes: self.sizes.iter().map(|&(bytes, _)| bytes).collect(),
            size_weights: Weights::new(self.sizes.iter().map(|&(_, weight)| weight)),
            dice: Dice::new(seed),
            issued: 0,
        }
    }

    pub(crate) fn check(&self) -> Result<(), &'static str> {
        let rules = [
            (0.0 <= self.warmup_s && self.warmup_s < self.seconds, "the load must outlast its warm-up"),
            (self.producers > 0, "there must be a producer"),
            (self.rate.is_sorted_by_key(|&(from_s, _)| from_s), "the steps of the rate must be in order"),
            (self.rate.iter().all(|&(from_s, rate)| from_s >= 0.0 && rate >= 0.0), "a step of the rate is negative"),
            (self.sizes.iter().all(|&(bytes, _)| bytes <= PAYLOAD_BYTES_MAX), "a payload is at most 64 KiB"),
            (self.sizes.iter().all(|&(_, weight)| weight >= 0.0), "a size has a negative weight"),
            (self.sizes.iter().any(|&(_, weight)| weight > 0.0), "there must be a size"),
            (self.hunter.iter().all(|hunter| hunter.every_s > 0.0), "the hunter's every_s must be above 0"),
            (self.reaper.iter().all(Reaper::has_time_to_watch), "the reaper's down_s must be well below its every_s"),
        ];
        rules.into_iter().try_for_each(|(holds, complaint)| if holds { Ok(()) } else { Err(complaint) })
    }
}

impl Iterator for Schedule {
    type Item = Due;

    fn next(&mut self) -> Option<Due> {
        let point = self.issued as f64 + self.dice.share();
        self.issued += 1;
        let step = self.steps.iter().find(|step| point < step.end)?;
        Some(Due {
            at: Duration::from_secs_f64(step.from_s + (point - step.first) / step.rate),
            producer: self.producers.pick(&mut self.dice) as u32,
            bytes: self.sizes[self.size_weights.pick(&mut self.dice)],
        })
    }
}

impl Weights {
    fn new(weights: impl Iterator<Item = f64>) -> Weights {
        let totals = weights.scan(0.0, |total, weight| {
            *total += weight;
            Some(*total)
        });
        Weights(totals.collect())
    }

    fn pick(&self, dice: &mut Dice) -> usize {
        let (total, rest) = self.0.split_last().expect("a checked load has producers and sizes");
        let point = dice.share() * total;
        rest.partition_point(|&below| below <= point)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_schedule_follows_the_steps_and_the_shares() {
        let rate = vec![(0.0, 1000.0), (1.0, 0.0), (2.0, 4000.0), (9.0, 1.0)];
        let load = Load { rate, producers: 2, sizes: vec![(1, 0.0), (2, 1.0)], ..Load::steady(4.0, 0.0) };
        let all: Vec<Due> = load.schedule(3).collect();
        assert!(all.is_sorted_by_key(|due| due.at) && all.iter().all(|due| due.bytes == 2));
        let in_second = |second| all.iter().filter(|due| due.at.as_secs() == second).count();
        assert_eq!([0, 1, 2, 3, 4].map(in_second), [1000, 0, 4000, 4000, 0]);
        assert!((5800..6200).contains(&all.iter().filter(|due| due.producer == 0).count()));
    }
}
