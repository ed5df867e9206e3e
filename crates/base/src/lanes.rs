//! Two queues that share one line.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};

/// While both lanes wait, the live one gets this many bytes for each of the other's.
const LIVE_WEIGHT: i64 = 2;

/// Items keep their order within a lane, and not across the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    Live,
    /// Gets what the live lane leaves of the line, and at least a third.
    Bulk,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PerLane<T>(pub [T; 2]);

/// A weighted fair queue.
#[derive(Debug)]
pub struct Lanes<T> {
    /// Each item with its bytes.
    queues: PerLane<VecDeque<(T, usize)>>,
    /// What the live lane may take before the other has its next turn.
    live_credit_bytes: i64,
}

impl Lane {
    pub const BOTH: [Lane; 2] = [Lane::Live, Lane::Bulk];
}

impl<T> Lanes<T> {
    pub fn push(&mut self, lane: Lane, item: T, bytes: usize) {
        self.queues[lane].push_back((item, bytes));
    }

    /// Ask only when the line is free, since what comes later can still go ahead until then.
    pub fn pop(&mut self) -> Option<(Lane, T)> {
        let is_contested = self.has(Lane::Live) && self.has(Lane::Bulk);
        let is_live = if is_contested { self.live_credit_bytes >= 0 } else { self.has(Lane::Live) };
        let lane = if is_live { Lane::Live } else { Lane::Bulk };
        let (item, bytes) = self.queues[lane].pop_front()?;
        // Neither lane saves up turns while it is empty.
        let credit = if is_contested { self.live_credit_bytes } else { 0 };
        self.live_credit_bytes = credit + bytes as i64 * if is_live { -i64::from(is_contested) } else { LIVE_WEIGHT };
        Some((lane, item))
    }

    pub fn clear(&mut self, lane: Lane) {
        self.queues[lane].clear();
    }

    pub fn has(&self, lane: Lane) -> bool {
        !self.queues[lane].is_empty()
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
}
