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

/// A shard that has not arrived.
pub struct Pending {
    /// Whether it is of data that has not been given back.
    pub has_part: bool,
    /// The serials with which it has left, in order.
    pub sendings: Vec<u64>,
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
    /// The serial with which it first left. Those that share one count once.
    original: u64,
    state: State,
    /// Its data, until that is given back.
    part: Pieces,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    Missed,
    Awaited,
    Arrived,
}

impl Blocks {
    /// Adds a shard to the block that begins with the serial `first`. Parity and further copies have no part.
    pub fn add(&mut self, first: u64, serial: u64, part: Option<Pieces>) {
        let block = self.blocks.entry(first).or_default();
        block.needed += usize::from(part.is_some());
        block.shards.push(Shard { serial, original: serial, state: State::Awaited, part: part.unwrap_or_default() });
        self.firsts.insert(serial, first);
    }

    /// A shard that [`Blocks::lack`] has named leaves again.
    pub fn repeat(&mut self, original: u64, serial: u64) {
        let first = self.firsts[&original];
        let shard = Shard { serial, original, state: State::Awaited, part: Vec::new() };
        self.blocks.entry(first).or_default().shards.push(shard);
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

    /// How many more shards this one's block needs, and those that have not arrived. Nothing until it is sealed.
    pub fn lack(&self, serial: u64) -> (usize, Vec<Pending>) {
        let Some(block) = self.find(serial).filter(|block| block.is_sealed) else { return (0, Vec::new()) };
        let pending = block.originals(State::Awaited).chain(block.originals(State::Missed)).map(|shard| Pending {
            has_part: !shard.part.is_empty(),
            sendings: block.sendings(shard.serial).map(|it| it.serial).collect(),
        });
        (block.needed.saturating_sub(block.originals(State::Arrived).count()), pending.collect())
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
        let is_over = block.awaited().next().is_none();
        let is_short = block.originals(State::Arrived).chain(block.originals(State::Awaited)).count() < block.needed;
        let missed = Vec::from_iter(block.originals(State::Missed).filter(|_| is_short).map(|it| it.serial));
        let lost = block.shards.iter_mut().filter(|it| is_over || missed.contains(&it.serial));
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
    /// Those whose best sending is in this state.
    fn originals(&self, state: State) -> impl Iterator<Item = &Shard> {
        self.shards.iter().filter(move |shard| self.sendings(shard.serial).map(|it| it.state).max() == Some(state))
    }

    fn sendings(&self, original: u64) -> impl Iterator<Item = &Shard> {
        self.shards.iter().filter(move |it| it.original == original)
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
    fn a_repeat_stands_in_for_its_shard_and_both_count_as_one() {
        let play = |fates: &[(u64, bool)]| {
            let mut blocks = block(Code { needed: 2, shards: 3 });
            blocks.seal(10);
            blocks.repeat(10, 15);
            let resent = fates.iter().map(|&(serial, has_arrived)| total(&blocks.close(serial, has_arrived)));
            (resent.sum::<usize>(), blocks.lack(10).0)
        };
        assert_eq!(play(&[(10, false), (14, false)]), (0, 2));
        assert_eq!(play(&[(10, false), (14, false), (15, false)]), (100, 2));
        assert_eq!(play(&[(10, true), (15, true)]), (0, 1));
    }

    #[test]
    fn data_that_is_missed_early_waits_for_the_parity_and_is_given_back_if_none_comes() {
        for (shards, resent) in [(3, 0), (2, 100)] {
            let mut blocks = block(Code { needed: 2, shards });
            assert_eq!([blocks.close(10, false), blocks.seal(10)].map(|it| total(&it)), [0, resent]);
        }
    }
}
