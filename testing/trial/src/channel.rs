//! One direction of a stand-in for the mesh, which keeps none of a mesh endpoint's promises unless the weather is fair.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IndexedRandom;
use scree_base::{Instant, Lane, Lanes};
use scree_stream::wire::Item;

use crate::Dice;

const DELAY: Duration = Duration::from_millis(10);

/// Chances are per item or status, but `replay` is per step.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub repeat: f64,
    /// Of being held for up to `hold_max`, while others pass.
    pub hold: f64,
    pub hold_max: Duration,
    /// Of anything that was ever sent turning up again.
    pub replay: f64,
    /// Nothing arrives, and nothing is lost.
    pub is_blocked: bool,
}

impl Weather {
    pub fn draw(dice: &mut Dice) -> Weather {
        let mut chance = || *[0.0, 0.0, 0.0, 0.02, 0.2].choose(dice).expect("there are choices");
        let (loss, repeat, hold, replay) = (chance(), chance(), chance(), chance());
        let hold_max = Duration::from_millis(1 << dice.random_range(4..12));
        Weather { loss, repeat, hold, hold_max, replay, is_blocked: dice.random_bool(0.1) }
    }
}

#[derive(Clone, Debug)]
pub enum Parcel {
    Item(Bytes),
    Status(Bytes),
}

#[derive(Default)]
pub struct Channel {
    pub weather: Weather,
    /// Items queue in their lanes for a line of this rate. Statuses pass them, as in a mesh endpoint.
    pub bytes_per_s: Option<u64>,
    /// Each with the time that it came.
    waiting: Lanes<(Instant, Bytes)>,
    busy_until: Instant,
    /// In order of arrival.
    under_way: VecDeque<(Instant, Parcel)>,
    history: Vec<Parcel>,
}

impl Channel {
    pub fn send(&mut self, now: Instant, parcel: Parcel, dice: &mut Dice) {
        self.history.push(parcel.clone());
        self.carry(now, parcel, dice);
    }

    /// Like `send`, but not kept for replay.
    pub fn carry(&mut self, now: Instant, parcel: Parcel, dice: &mut Dice) {
        match parcel {
            Parcel::Item(item) => {
                let (lane, bytes) = (Item::decode(&item).map_or(Lane::Live, |item| item.kind.lane()), item.len());
                self.waiting.push(lane, (now, item), bytes);
                self.feed_line(now, dice);
            }
            status => self.launch(now, status, dice),
        }
    }

    pub fn take_arrivals(&mut self, now: Instant, dice: &mut Dice) -> Vec<Parcel> {
        self.feed_line(now, dice);
        if self.weather.is_blocked {
            return Vec::new();
        }
        let due = self.under_way.partition_point(|&(at, _)| at <= now);
        let mut arrivals: Vec<Parcel> = self.under_way.drain(..due).map(|(_, parcel)| parcel).collect();
        if dice.random_bool(self.weather.replay) {
            arrivals.extend(self.recall(dice));
        }
        arrivals
    }

    fn feed_line(&mut self, now: Instant, dice: &mut Dice) {
        while (self.busy_until <= now || self.bytes_per_s.is_none())
            && let Some((_, (came_at, item))) = self.waiting.pop()
        {
            let crossing = |rate| Duration::from_secs_f64(item.len() as f64 / rate as f64);
            self.busy_until = self.bytes_per_s.map_or(now, |rate| self.busy_until.max(came_at) + crossing(rate));
            self.launch(self.busy_until, Parcel::Item(item), dice);
        }
    }

    fn launch(&mut self, sent: Instant, parcel: Parcel, dice: &mut Dice) {
        let Weather { loss, repeat, hold, hold_max, .. } = self.weather;
        let copies = usize::from(!dice.random_bool(loss)) + usize::from(dice.random_bool(repeat));
        for _ in 0..copies {
            let held = if dice.random_bool(hold) { hold_max.mul_f64(dice.random()) } else { Duration::ZERO };
            let due = sent + DELAY + held;
            self.under_way.insert(self.under_way.partition_point(|&(at, _)| at <= due), (due, parcel.clone()));
        }
    }

    /// Something that was sent. The recent past is the likelier to do harm, so it gets half of the draws.
    fn recall(&self, dice: &mut Dice) -> Option<Parcel> {
        let start = if dice.random() { self.history.len().saturating_sub(16) } else { 0 };
        self.history[start..].choose(dice).cloned()
    }

    /// All that was ever sent, oldest first.
    pub fn history(&self) -> &[Parcel] {
        &self.history
    }

    /// Forgets the items that wait for the line. Whatever has left arrives all the same.
    pub fn clear(&mut self) {
        self.waiting = Lanes::default();
    }

    pub fn clear_bulk(&mut self) {
        self.waiting.clear(Lane::Bulk);
    }

    /// Loses what is under way. It can still be replayed.
    pub fn flush(&mut self) {
        (self.waiting, self.under_way) = Default::default();
    }

    /// Nothing that was sent so far arrives, even as a replay.
    pub fn forget(&mut self) {
        self.flush();
        self.history.clear();
    }
}
