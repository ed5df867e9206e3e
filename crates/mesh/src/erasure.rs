//! The erasure code across paths. A block of the stream leaves as several shards, of which any `needed` rebuild it.
//!
//! The code is systematic: the first `needed` shards are the block itself, so each is of use alone. The others are
//! Reed-Solomon parity. Where one shard is needed, all are copies.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::outbox::{Pieces, total};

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

    /// The library needs an even length, so the block is filled up with zeros.
    pub fn shard_bytes(self, block_bytes: usize) -> usize {
        if self.needed > 1 { block_bytes.div_ceil(self.needed.into()).next_multiple_of(2) } else { block_bytes }
    }

    /// The pieces of the block that this shard holds as they are. Parity holds none.
    pub fn part(self, block: &[Range<u64>], index: u8) -> Pieces {
        let width = self.shard_bytes(total(block)) as u64;
        let (mut skip, mut left) = (width * u64::from(index), width);
        let cut = block.iter().map(|piece| {
            let start = piece.end.min(piece.start + skip);
            let end = piece.end.min(start + left);
            (skip, left) = (skip - (start - piece.start), left - (end - start));
            start..end
        });
        cut.filter(|piece| !piece.is_empty()).collect()
    }

    /// All shards of a block, which must not be empty. The code must have parity.
    pub fn encode(self, mut block: Vec<u8>) -> Vec<Bytes> {
        let (width, (needed, spare)) = (self.shard_bytes(block.len()), self.counts());
        block.resize(needed * width, 0);
        let parity = reed_solomon_simd::encode(needed, spare, block.chunks(width)).expect("the shards are alike");
        let block = Bytes::from(block);
        block.chunks(width).map(|data| block.slice_ref(data)).chain(parity.into_iter().map(Bytes::from)).collect()
    }

    /// The data shards that are not among these, by index. `None` if they are too few, or not of this code.
    pub fn decode(self, shards: &BTreeMap<u8, Bytes>) -> Option<impl Iterator<Item = (u8, Bytes)> + use<>> {
        let (needed, spare) = self.counts();
        let data = shards.range(..self.needed).map(|(&index, shard)| (index.into(), shard));
        let parity = shards.range(self.needed..).map(|(&index, shard)| (usize::from(index) - needed, shard));
        let rebuilt = reed_solomon_simd::decode(needed, spare, data, parity).ok()?;
        Some(rebuilt.into_iter().map(|(index, shard)| (index as u8, shard.into())))
    }

    fn counts(self) -> (usize, usize) {
        (self.needed.into(), self.shards.saturating_sub(self.needed).into())
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn any_needed_shards_rebuild_the_block_and_fewer_do_not() {
        for (needed, shards, bytes) in [(2, 3, 1), (2, 4, 1001), (3, 7, 4000), (7, 8, 65)] {
            let (code, block) = (Code { needed, shards }, (0..bytes).map(|byte| (byte % 251) as u8).collect_vec());
            let all = (0..).zip(code.encode(block.clone())).collect_vec();
            for some in all.into_iter().combinations(needed.into()) {
                assert!(code.decode(&some[1..].iter().cloned().collect()).is_none());
                let mut some = BTreeMap::from_iter(some);
                some.extend(code.decode(&some).unwrap());
                assert_eq!(some.into_values().flatten().take(bytes).collect_vec(), block);
            }
        }
    }

    #[test]
    fn the_data_shards_divide_a_block_of_several_pieces() {
        let part = |index| Code { needed: 2, shards: 3 }.part(&[10..13, 20..25, 30..33], index);
        assert_eq!([0, 1, 2].map(part), [vec![10..13, 20..23], vec![23..25, 30..33], vec![]]);
    }
}
