//! Frames between machines, which it loses, repeats, delays and reorders.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use rand::Rng;
use scree_base::Lane;
use scree_group::wire::Message;

use crate::Millis;

/// What a transport queues.
const QUEUE_BYTES_MAX: u64 = 64 << 20;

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
    /// The bytes a millisecond at which the bulk lanes reach each of these machines, taken together.
    pub narrow: BTreeMap<usize, u64>,
    /// What waits for each such line, with its author and when it will have crossed.
    queues: BTreeMap<usize, VecDeque<(usize, Millis)>>,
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
        let is_bulk = || Message::decode(&frame.bytes).is_ok_and(|message| message.body.lane() == Lane::Bulk);
        if let Some(&rate) = self.narrow.get(&frame.to).filter(|_| fate == Fate::Pass && is_bulk()) {
            self.queue(now, frame, rate);
        } else if fate == Fate::Hold {
            self.held.push(frame);
        } else if fate == Fate::Pass && !rng.random_bool(loss) {
            for _ in 0..1 + u8::from(rng.random_bool(repeats)) {
                let longest = if rng.random_bool(stragglers) { 3000 } else { jitter };
                self.deliver_at(now + 1 + rng.random_range(0..=longest), frame.clone());
            }
        }
    }

    /// From whom to whom a frame is crossing a narrow line.
    pub fn crossings(&self, now: Millis) -> Vec<(usize, usize)> {
        let first = |(&to, queue): (_, &VecDeque<(_, _)>)| Some((queue.iter().find(|&&(_, due)| due > now)?.0, to));
        self.queues.iter().filter_map(first).collect()
    }

    fn queue(&mut self, now: Millis, frame: Frame, rate: u64) {
        let queue = self.queues.entry(frame.to).or_default();
        while queue.pop_front_if(|(_, due)| *due <= now).is_some() {}
        let free_at = queue.back().map_or(now, |&(_, due)| due);
        if (free_at - now) * rate < QUEUE_BYTES_MAX {
            let due = free_at + frame.bytes.len() as u64 / rate;
            queue.push_back((frame.from, due));
            self.deliver_at(due + 1, frame);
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
