//! The erasure code across paths. A block of the stream leaves as several shards, of which any `needed` rebuild it.
//!
//! The code is systematic: each of the first `needed` shards is one piece of the stream as it is, so it can leave before
//! the next has been submitted. The others are Reed-Solomon parity. Where one shard is needed, all are copies.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::Rope;
use scree_base::reed_solomon::{add_to_check, rebuild};

use crate::outbox::{length, total};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Code {
    pub needed: u8,
    pub shards: u8,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    pub code: Code,
    pub index: u8,
}

impl Code {
    pub const PLAIN: Code = Code { needed: 1, shards: 1 };

    /// `None` if it is a copy.
    pub fn shard(self, index: u8) -> Option<Shard> {
        (self.needed > 1).then_some(Shard { code: self, index })
    }

    /// Appends this parity shard of a block's data shards. It has their [`width`].
    pub fn encode<'a>(self, block: impl Iterator<Item = &'a Rope>, index: u8, to: &mut Vec<u8>) {
        let start = to.len();
        for (place, piece) in block.enumerate() {
            to.resize(to.len().max(start + piece.len()), 0);
            let mut check = &mut to[start..];
            for strand in piece.strands() {
                let share = check.split_off_mut(..strand.len()).expect("it is as long as the piece");
                add_to_check((index - self.needed).into(), (place, strand), share);
            }
        }
    }

    /// The data shards that are not among these, by index. `None` if they are too few. They must have one length.
    pub fn decode(self, shards: &BTreeMap<u8, Bytes>) -> Option<impl Iterator<Item = (u8, Bytes)> + use<>> {
        let missing = Vec::from_iter((0..self.needed).filter(|index| !shards.contains_key(index)).map(usize::from));
        let data = Vec::from_iter(shards.range(..self.needed).map(|(&index, shard)| (index.into(), &shard[..])));
        let parity = shards.range(self.needed..).map(|(&index, shard)| ((index - self.needed).into(), &shard[..]));
        let width = shards.values().nth(usize::from(self.needed).checked_sub(1)?)?.len();
        let mut rebuilt = Bytes::from(rebuild(&missing, &data, &Vec::from_iter(parity)));
        Some(missing.into_iter().map(move |index| (index as u8, rebuilt.split_to(width))))
    }
}

impl Shard {
    pub const PLAIN: Shard = Shard { code: Code::PLAIN, index: 0 };

    /// Then its packet names the whole block, with one piece for each data shard. Any other names what it holds.
    pub fn is_parity(self) -> bool {
        self.code.needed > 1 && self.index >= self.code.needed
    }

    pub fn bytes(self, pieces: &[Range<u64>]) -> usize {
        if self.is_parity() { width(pieces) } else { total(pieces) }
    }
}

/// Of a block's parity. Shorter pieces count as filled up with zeros.
pub fn width(block: &[Range<u64>]) -> usize {
    block.iter().map(length).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn any_needed_shards_rebuild_the_block_and_fewer_do_not() {
        for (needed, shards, bytes) in [(2, 3, 2), (2, 4, 1002), (3, 7, 4002), (7, 8, 70)] {
            let (code, block) = (Code { needed, shards }, (0..bytes).map(|byte| (byte % 251) as u8).collect_vec());
            let data = block.chunks(bytes / usize::from(needed)).map(Vec::from);
            let ropes = data.clone().map(|piece| piece.chunks(7).map(Bytes::copy_from_slice).collect()).collect_vec();
            let mut parity = vec![Vec::new(); (shards - needed).into()];
            (needed..).zip(&mut parity).for_each(|(index, shard)| code.encode(ropes.iter(), index, shard));
            let all = (0..).zip(data.chain(parity).map(Bytes::from)).collect_vec();
            for some in all.into_iter().combinations(needed.into()) {
                assert!(code.decode(&some[1..].iter().cloned().collect()).is_none());
                let mut some = BTreeMap::from_iter(some);
                some.extend(code.decode(&some).unwrap());
                assert_eq!(some.into_values().flatten().take(bytes).collect_vec(), block);
            }
        }
    }
}
