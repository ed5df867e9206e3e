//! The blocks that are under way, and which of their data has to be sent again.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::erasure::Code;
use crate::outbox::Pieces;

/// By the serial of the first shard. The others follow it.
#[derive(Debug, Default)]
pub struct Blocks(BTreeMap<u64, Block>);

#[derive(Debug)]
struct Block {
    /// Of each data shard, until it is given back.
    parts: Vec<Pieces>,
    shards: Vec<State>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Awaited,
    Arrived,
    Missed,
}

impl Blocks {
    pub fn insert(&mut self, serial: u64, pieces: &[Range<u64>], code: Code) {
        let parts = (0..code.needed).map(|index| code.part(pieces, index)).collect();
        self.0.insert(serial, Block { parts, shards: vec![State::Awaited; code.shards.into()] });
    }

    pub fn is_awaited(&self, serial: u64) -> bool {
        self.find(serial).is_some_and(|(first, block)| block.shards[(serial - first) as usize] == State::Awaited)
    }

    /// How many more shards this one's block needs, and the serials of those that are awaited.
    pub fn lack(&self, serial: u64) -> (usize, Vec<u64>) {
        let Some((first, block)) = self.find(serial) else { return (0, Vec::new()) };
        let awaited = (first..).zip(&block.shards).filter(|&(_, &state)| state == State::Awaited);
        (block.parts.len().saturating_sub(block.count(State::Arrived)), awaited.map(|(serial, _)| serial).collect())
    }

    /// The shard is awaited no longer. Returns what is to be sent again unless it has been acknowledged: the missed data
    /// once too few shards are left to rebuild it, and at the end all, since the far end may have lost what arrived.
    pub fn close(&mut self, serial: u64, has_arrived: bool) -> Pieces {
        let Some((&first, block)) = self.0.range_mut(..=serial).next_back() else { return Vec::new() };
        let Some(state) = block.shards.get_mut((serial - first) as usize) else { return Vec::new() };
        *state = if has_arrived || *state == State::Arrived { State::Arrived } else { State::Missed };
        let is_over = block.count(State::Awaited) == 0;
        let is_short = block.shards.len() - block.count(State::Missed) < block.parts.len();
        let lost =
            block.parts.iter_mut().zip(&block.shards).filter(|&(_, &it)| is_over || is_short && it == State::Missed);
        let lost = lost.flat_map(|(part, _)| std::mem::take(part)).collect();
        if is_over {
            self.0.remove(&first);
        }
        lost
    }

    fn find(&self, serial: u64) -> Option<(u64, &Block)> {
        let (&first, block) = self.0.range(..=serial).next_back()?;
        (serial - first < block.shards.len() as u64).then_some((first, block))
    }
}

impl Block {
    fn count(&self, state: State) -> usize {
        self.shards.iter().filter(|&&it| it == state).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::outbox::total;

    /// The bytes that are given back as these shards of a block of 200 arrive or are missed.
    fn resent(code: Code, fates: &[(u64, bool)]) -> Vec<usize> {
        let mut blocks = Blocks::default();
        blocks.insert(10, &[0..50, 60..210], code);
        let resent = fates.iter().map(|&(index, has_arrived)| total(&blocks.close(10 + index, has_arrived))).collect();
        assert!(blocks.0.is_empty());
        resent
    }

    #[test]
    fn data_is_given_back_once_and_only_when_parity_cannot_make_up_for_it() {
        let missed = [(0, false), (2, false), (3, false), (0, false), (1, false)];
        assert_eq!(resent(Code { needed: 2, shards: 4 }, &missed), [0, 0, 100, 0, 100]);
        assert_eq!(resent(Code { needed: 1, shards: 4 }, &missed), [0, 0, 0, 0, 200]);
    }

    #[test]
    fn a_block_whose_shards_the_far_end_has_not_kept_is_given_back_in_the_end() {
        let fates = [(0, false), (2, true), (1, true)];
        assert_eq!(resent(Code { needed: 2, shards: 3 }, &fates), [0, 0, 200]);
    }
}
