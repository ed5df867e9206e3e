//! The blocks that are under way, and which of their data has to be sent again.

use std::collections::BTreeMap;

use crate::outbox::Pieces;

#[derive(Debug, Default)]
pub struct Blocks {
    /// By the serial of the first shard.
    blocks: BTreeMap<u64, Block>,
    /// That serial, by each shard's.
    firsts: BTreeMap<u64, u64>,
}

#[derive(Debug, Default)]
struct Block {
    shards: Vec<Shard>,
    needed: usize,
    /// No more shards will be added.
    is_sealed: bool,
}

#[derive(Debug)]
struct Shard {
    serial: u64,
    state: State,
    /// Its data, until that is given back.
    part: Pieces,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Awaited,
    Arrived,
    Missed,
}

impl Blocks {
    /// Adds a shard to the block that begins with the serial `first`. Parity and further copies have no part.
    pub fn add(&mut self, first: u64, serial: u64, part: Option<Pieces>) {
        let block = self.blocks.entry(first).or_default();
        block.needed += usize::from(part.is_some());
        block.shards.push(Shard { serial, state: State::Awaited, part: part.unwrap_or_default() });
        self.firsts.insert(serial, first);
    }

    /// The block has all its shards. Returns what [`Blocks::close`] has held back till now.
    pub fn seal(&mut self, first: u64) -> Pieces {
        self.blocks.entry(first).or_default().is_sealed = true;
        self.give_back(first)
    }

    pub fn is_awaited(&self, serial: u64) -> bool {
        self.find(serial).is_some_and(|block| block.awaited().any(|awaited| awaited == serial))
    }

    /// How many more shards this one's block needs, and the serials of those that are awaited. Nothing until it is sealed.
    pub fn lack(&self, serial: u64) -> (usize, Vec<u64>) {
        let Some(block) = self.find(serial).filter(|block| block.is_sealed) else { return (0, Vec::new()) };
        (block.needed.saturating_sub(block.count(State::Arrived)), block.awaited().collect())
    }

    /// The shard is awaited no longer. Returns what is to be sent again unless it has been acknowledged: the missed data
    /// once too few shards are left to rebuild it, and at the end all, since the far end may have lost what arrived.
    pub fn close(&mut self, serial: u64, has_arrived: bool) -> Pieces {
        let Some(&first) = self.firsts.get(&serial) else { return Vec::new() };
        let shards = self.blocks.get_mut(&first).into_iter().flat_map(|block| &mut block.shards);
        for shard in shards.filter(|it| it.serial == serial && it.state != State::Arrived) {
            shard.state = if has_arrived { State::Arrived } else { State::Missed };
        }
        self.give_back(first)
    }

    fn give_back(&mut self, first: u64) -> Pieces {
        let Some(block) = self.blocks.get_mut(&first).filter(|block| block.is_sealed) else { return Vec::new() };
        let is_over = block.count(State::Awaited) == 0;
        let is_short = block.shards.len() - block.count(State::Missed) < block.needed;
        let lost = block.shards.iter_mut().filter(|it| is_over || is_short && it.state == State::Missed);
        let lost = lost.flat_map(|shard| std::mem::take(&mut shard.part)).collect();
        if is_over {
            block.shards.iter().for_each(|shard| _ = self.firsts.remove(&shard.serial));
            self.blocks.remove(&first);
        }
        lost
    }

    fn find(&self, serial: u64) -> Option<&Block> {
        self.blocks.get(self.firsts.get(&serial)?)
    }
}

impl Block {
    fn count(&self, state: State) -> usize {
        self.shards.iter().filter(|it| it.state == state).count()
    }

    fn awaited(&self) -> impl Iterator<Item = u64> {
        self.shards.iter().filter(|it| it.state == State::Awaited).map(|it| it.serial)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::erasure::Code;
    use crate::outbox::total;

    /// A block of 200 bytes that is not sealed yet. Other packets have left between its shards.
    fn block(Code { needed, shards }: Code) -> Blocks {
        let (mut blocks, width) = (Blocks::default(), 200 / u64::from(needed));
        for index in 0..shards.into() {
            let part = Vec::from_iter(Some(index * width..(index + 1) * width));
            blocks.add(10, 10 + 2 * index, (index < needed.into()).then_some(part));
        }
        blocks
    }

    /// The bytes that are given back as these shards arrive or are missed.
    fn resent(code: Code, fates: &[(u64, bool)]) -> Vec<usize> {
        let mut blocks = block(code);
        assert_eq!(blocks.seal(10), []);
        let close = |&(index, has_arrived): &(u64, bool)| total(&blocks.close(10 + 2 * index, has_arrived));
        let resent = fates.iter().map(close).collect();
        assert!(blocks.blocks.is_empty() && blocks.firsts.is_empty());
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

    #[test]
    fn data_that_is_missed_early_waits_for_the_parity_and_is_given_back_if_none_comes() {
        for (shards, resent) in [(3, 0), (2, 100)] {
            let mut blocks = block(Code { needed: 2, shards });
            assert_eq!([blocks.close(10, false), blocks.seal(10)].map(|it| total(&it)), [0, resent]);
        }
    }
}
