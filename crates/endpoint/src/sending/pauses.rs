//! Each producer's counts at the moments when all that it had sent was saved.
//!
//! A producer that waits for its messages will wait at the same numbers when it resends them after a crash. These verify
//! it there, even once the log is pruned. They hold for one term, in which nothing that is saved can change.

use std::collections::{HashMap, VecDeque};

use itertools::Itertools;
use scree_stream::{Answer, Count, ProducerId};

/// Together they take up to 24 MiB.
const NAMES_MAX: usize = 512;
const COUNTS_MAX: usize = 1024;

#[derive(Default)]
pub struct Pauses(HashMap<ProducerId, VecDeque<Count>>);

impl Pauses {
    pub fn handle_answer(&mut self, producer: ProducerId, &Answer { accepted_through, saved, .. }: &Answer) {
        if saved.seq == 0 || saved.seq < accepted_through {
            return;
        }
        let counts = self.0.entry(producer).or_default();
        if counts.back().is_none_or(|last| last.seq < saved.seq) {
            counts.drain(..usize::from(counts.len() == COUNTS_MAX));
            counts.push_back(saved);
        }
        if self.0.len() > NAMES_MAX {
            self.forget_half();
        }
    }

    pub fn count_at(&self, producer: ProducerId, seq: u64) -> Option<Count> {
        let counts = self.0.get(&producer)?;
        Some(counts[counts.binary_search_by_key(&seq, |count| count.seq).ok()?])
    }

    /// Dated names go first, since they are seldom resumed, and then those that have been idle longest.
    fn forget_half(&mut self) {
        let worth = |counts: &VecDeque<Count>| counts.back().map(|it| (it.lifetime.date().is_none(), it.position));
        for (_, producer) in
            self.0.iter().map(|(&producer, counts)| (worth(counts), producer)).k_smallest(NAMES_MAX / 2)
        {
            self.0.remove(&producer);
        }
    }
}
