//! Keeps the shards of blocks that are not whole yet, and rebuilds the missing ones.
//!
//! Shards are sealed like all data, so a relay can only withhold or repeat them. A block is named by its place in the
//! stream and its code, which together fix every byte of every shard.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::erasure::{Code, Shard};
use crate::limits::{PACKET_WEIGHT_BYTES_MIN, SHARD_BYTES_MAX};

#[derive(Debug, Default)]
pub struct Shards {
    blocks: BTreeMap<Name, BTreeMap<u8, Bytes>>,
    weight_bytes: usize,
}

/// The end and the start of each piece, the last first. So blocks are in the order of their ends.
type Name = (Vec<[u64; 2]>, Code);

impl Shards {
    /// If the block has enough shards with this one, returns its missing data shards.
    pub fn insert(&mut self, block: &[Range<u64>], Shard { code, index }: Shard, data: Bytes) -> Vec<(u8, Bytes)> {
        let shards = self.blocks.entry(name(block, code)).or_default();
        shards.entry(index).or_insert_with(|| {
            self.weight_bytes += weight(&data);
            data
        });
        let rebuilt = (shards.len() >= code.needed.into()).then(|| code.decode(shards)).flatten();
        while self.weight_bytes > SHARD_BYTES_MAX
            && let Some((_, oldest)) = self.blocks.pop_first()
        {
            self.release(oldest);
        }
        rebuilt.into_iter().flatten().collect()
    }

    pub fn remove(&mut self, block: &[Range<u64>], code: Code) {
        self.blocks.remove(&name(block, code)).into_iter().for_each(|shards| self.release(shards));
    }

    /// All before this offset has arrived.
    pub fn remove_through(&mut self, through: u64) {
        let is_past = |(pieces, _): &Name| pieces.first().is_none_or(|&[end, _]| end <= through);
        while let Some(shards) = self.blocks.first_entry().filter(|it| is_past(it.key())).map(|it| it.remove()) {
            self.release(shards);
        }
    }

    fn release(&mut self, shards: BTreeMap<u8, Bytes>) {
        self.weight_bytes -= shards.values().map(weight).sum::<usize>();
    }
}

fn name(block: &[Range<u64>], code: Code) -> Name {
    (block.iter().rev().map(|piece| [piece.end, piece.start]).collect(), code)
}

/// A shard keeps the head of its packet in memory too.
fn weight(shard: &Bytes) -> usize {
    shard.len() + PACKET_WEIGHT_BYTES_MIN
}
