//! Frames between machines, which it loses, repeats, delays and reorders.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::Rng;
use scree_group::wire::Message;

use crate::Millis;

#[derive(Clone, Copy, Default)]
pub struct Weather {
    pub loss: f64,
    pub repeats: f64,
    pub jitter: Millis,
    /// The share of frames that take up to three seconds.
    pub stragglers: f64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Pass,
    Drop,
    /// Until [`Network::release`].
    Hold,
}

#[derive(Clone)]
pub struct Frame {
    pub from: usize,
    pub to: usize,
    pub bytes: Bytes,
}

type Filter = Box<dyn Fn(usize, usize, &Message) -> Fate>;

#[derive(Default)]
pub struct Network {
    pub weather: Weather,
    /// From one machine to another.
    pub cuts: BTreeSet<(usize, usize)>,
    /// What meets a cut arrives when that ends, as it does over TCP.
    pub holds_at_cuts: bool,
    filter: Option<Filter>,
    under_way: BTreeMap<(Millis, u64), Frame>,
    held: Vec<Frame>,
    sent: u64,
}

impl Network {
    /// Decides on each frame by its author, its addressee and its content.
    pub fn filter(&mut self, filter: impl Fn(usize, usize, &Message) -> Fate + 'static) {
        self.filter = Some(Box::new(filter));
    }

    pub fn heal(&mut self) {
        (self.cuts, self.filter) = (BTreeSet::new(), None);
    }

    pub fn held(&self) -> usize {
        self.held.len()
    }

    pub fn release(&mut self) {
        std::mem::take(&mut self.held).into_iter().for_each(|frame| self.deliver_at(0, frame));
    }

    pub fn send(&mut self, now: Millis, frame: Frame, rng: &mut impl Rng) {
        let Weather { loss, repeats, jitter, stragglers } = self.weather;
        let fate = match &self.filter {
            _ if self.cuts.contains(&(frame.from, frame.to)) => {
                [Fate::Drop, Fate::Hold][usize::from(self.holds_at_cuts)]
            }
            Some(filter) => filter(frame.from, frame.to, &Message::decode(&frame.bytes).unwrap()),
            None => Fate::Pass,
        };
        if fate == Fate::Hold {
            self.held.push(frame);
        } else if fate == Fate::Pass && !rng.random_bool(loss) {
            for _ in 0..1 + u8::from(rng.random_bool(repeats)) {
                let longest = if rng.random_bool(stragglers) { 3000 } else { jitter };
                self.deliver_at(now + 1 + rng.random_range(0..=longest), frame.clone());
            }
        }
    }

    pub fn deliver_at(&mut self, due: Millis, frame: Frame) {
        self.sent += 1;
        self.under_way.insert((due, self.sent), frame);
    }

    pub fn poll(&mut self, now: Millis) -> Option<Frame> {
        self.under_way.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }
}
