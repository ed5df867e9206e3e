//! Queues that share one line: two lanes by weight, and the flows of each lane by turns.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};

/// While both lanes wait, the live one gets this many bytes for each of the other's.
const LIVE_WEIGHT: i64 = 2;

/// Items keep no order across the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    Live,
    /// Gets what the live lane leaves of the line, and at least a third.
    Bulk,
}

/// Items keep their order within a flow. A lane by itself stands for its flow 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flow {
    pub lane: Lane,
    pub number: u8,
    /// A bulk stream's. It leaves no faster than the path delivers, so that it builds no queue before live items.
    pub is_paced: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PerLane<T>(pub [T; 2]);

/// A weighted fair queue.
#[derive(Debug)]
pub struct Lanes<T> {
    queues: PerLane<Turns<T>>,
    /// What the live lane may take before the other has its next turn.
    live_credit_bytes: i64,
}

/// Numbered queues that get equal bytes while they wait, to within one item of each (start-time fair queueing).
#[derive(Debug)]
pub struct Turns<T> {
    queues: Vec<Queue<T>>,
    /// Where the latest turn began. A queue that was empty goes on from here, so it saves up no turns.
    clock: u64,
}

#[derive(Debug)]
struct Queue<T> {
    /// Each with its bytes.
    items: VecDeque<(T, usize)>,
    /// Its next turn, by the clock.
    turn: u64,
}

impl From<Lane> for Flow {
    fn from(lane: Lane) -> Flow {
        Flow { lane, number: 0, is_paced: false }
    }
}

impl Lane {
    pub const BOTH: [Lane; 2] = [Lane::Live, Lane::Bulk];
}

impl<T> Lanes<T> {
    pub fn push(&mut self, flow: impl Into<Flow>, item: T, bytes: usize) {
        let Flow { lane, number, .. } = flow.into();
        self.queues[lane].queue_mut(number).push_back((item, bytes));
    }

    /// Each item with its bytes.
    pub fn queue(&self, flow: Flow) -> impl Iterator<Item = &(T, usize)> {
        self.queues[flow.lane].queue(flow.number)
    }

    pub fn queue_mut(&mut self, flow: Flow) -> &mut VecDeque<(T, usize)> {
        self.queues[flow.lane].queue_mut(flow.number)
    }

    /// Ask only when the line is free, since what comes later can still go ahead until then.
    pub fn pop(&mut self) -> Option<(Lane, T)> {
        let is_contested = self.has(Lane::Live) && self.has(Lane::Bulk);
        let is_live = if is_contested { self.live_credit_bytes >= 0 } else { self.has(Lane::Live) };
        let lane = if is_live { Lane::Live } else { Lane::Bulk };
        let (item, bytes) = self.queues[lane].pop()?;
        // Neither lane saves up turns while it is empty.
        let credit = if is_contested { self.live_credit_bytes } else { 0 };
        self.live_credit_bytes = credit + bytes as i64 * if is_live { -i64::from(is_contested) } else { LIVE_WEIGHT };
        Some((lane, item))
    }

    pub fn clear(&mut self, lane: Lane) {
        self.queues[lane] = Turns::default();
    }

    pub fn has(&self, lane: Lane) -> bool {
        !self.queues[lane].is_empty()
    }
}

impl<T> Turns<T> {
    /// Each item with its bytes.
    pub fn queue(&self, number: u8) -> impl Iterator<Item = &(T, usize)> {
        self.queues.get(usize::from(number)).into_iter().flat_map(|queue| &queue.items)
    }

    pub fn queue_mut(&mut self, number: u8) -> &mut VecDeque<(T, usize)> {
        let index = usize::from(number);
        self.queues.resize_with(self.queues.len().max(index + 1), || Queue { items: VecDeque::new(), turn: 0 });
        let queue = &mut self.queues[index];
        queue.turn = queue.turn.max(self.clock);
        &mut queue.items
    }

    pub fn pop(&mut self) -> Option<(T, usize)> {
        let queue = self.queues.iter_mut().filter(|queue| !queue.items.is_empty()).min_by_key(|queue| queue.turn)?;
        let (item, bytes) = queue.items.pop_front()?;
        (self.clock, queue.turn) = (queue.turn, queue.turn + bytes as u64);
        // Nobody owes anything for a time in which all have been served.
        if self.is_empty() {
            self.clock = self.queues.iter().map(|queue| queue.turn).fold(0, u64::max);
        }
        Some((item, bytes))
    }

    fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.items.is_empty())
    }
}

impl<T> Default for Turns<T> {
    fn default() -> Turns<T> {
        Turns { queues: Vec::new(), clock: 0 }
    }
}

impl<T> Default for Lanes<T> {
    fn default() -> Lanes<T> {
        Lanes { queues: PerLane::default(), live_credit_bytes: 0 }
    }
}

impl<T> Index<Lane> for PerLane<T> {
    type Output = T;

    fn index(&self, lane: Lane) -> &T {
        &self.0[lane as usize]
    }
}

impl<T> IndexMut<Lane> for PerLane<T> {
    fn index_mut(&mut self, lane: Lane) -> &mut T {
        &mut self.0[lane as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bulk_lane_gets_a_third_whatever_the_sizes_and_whatever_went_before() {
        for (live_bytes, bulk_bytes) in [(10, 1000), (1000, 10), (300, 300)] {
            let mut lanes = Lanes::default();
            for lane in Lane::BOTH {
                (0..100).for_each(|_| lanes.push(lane, 1000, 1000));
                while lanes.pop().is_some() {}
            }
            (0..10_000).for_each(|_| lanes.push(Lane::Bulk, bulk_bytes, bulk_bytes));
            (0..10_000).for_each(|_| lanes.push(Lane::Live, live_bytes, live_bytes));
            // The last bulk item may still be on the line, so it counts.
            let mut sent = PerLane([0, 1000]);
            while sent[Lane::Live] < 60_000 {
                let (lane, bytes) = lanes.pop().unwrap();
                sent[lane] += bytes;
            }
            assert!((29_000..=31_000).contains(&sent[Lane::Bulk]), "{sent:?}");
        }
    }

    #[test]
    fn the_flows_of_a_lane_get_equal_bytes_whatever_the_sizes_and_whatever_went_before() {
        let (mut lanes, sizes) = (Lanes::default(), [10, 300, 1000]);
        let push = |lanes: &mut Lanes<usize>, number: usize, count| {
            let flow = Flow { number: number as u8, ..Lane::Live.into() };
            (0..count).for_each(|_| lanes.push(flow, number, sizes[number]));
        };
        push(&mut lanes, 2, 1000);
        (0..500).for_each(|_| _ = lanes.pop());
        (0..2).for_each(|number| push(&mut lanes, number, 10_000));
        let mut sent = [0; 3];
        while sent[0] < 60_000 {
            let (_, number) = lanes.pop().unwrap();
            sent[number] += sizes[number];
            assert!(sent.iter().all(|bytes| bytes.abs_diff(sent[0]) <= 1010), "{sent:?}");
        }
    }
}
