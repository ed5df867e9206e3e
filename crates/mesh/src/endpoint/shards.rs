//! Keeps the shards of blocks that may not be whole yet, and rebuilds the missing ones.
//!
//! Shards are sealed like all data, so a relay can only withhold or repeat them. A piece's place in the stream fixes its
//! bytes, and a block's pieces and code fix those of its parity.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::erasure::{Code, Shard, width};
use crate::limits::{BLOCK_BYTES_MAX, PACKET_WEIGHT_BYTES_MIN, SHARD_BYTES_MAX};
use crate::outbox::length;

#[derive(Debug, Default)]
pub struct Shards {
    /// Only parity says which of these form a block.
    data: BTreeMap<Place, Bytes>,
    parity: BTreeMap<Name, BTreeMap<u8, Bytes>>,
    weight_bytes: usize,
}

/// The end and the start of a piece.
type Place = [u64; 2];
/// The last piece first, so blocks are in the order of their ends.
type Name = (Vec<Place>, Code);

impl Shards {
    /// Returns the missing pieces of each block that has enough shards with this one.
    pub fn insert(&mut self, pieces: &[Range<u64>], shard: Shard, bytes: Bytes) -> Vec<(Range<u64>, Bytes)> {
        let places: Vec<_> = pieces.iter().rev().map(|piece| [piece.end, piece.start]).collect();
        let count = if shard.is_parity() { shard.code.needed.into() } else { 1 };
        if places.len() != count || bytes.len() != shard.bytes(pieces) {
            return Vec::new();
        }
        self.weight_bytes += weight(&bytes);
        let (repeat, names) = if shard.is_parity() {
            let name = (places, shard.code);
            (self.parity.entry(name.clone()).or_default().insert(shard.index, bytes), vec![name])
        } else {
            let names = self.parity.keys().filter(|(block, _)| block.contains(&places[0]));
            (self.data.insert(places[0], bytes), names.cloned().collect())
        };
        self.release(repeat);
        let rebuilt = names.iter().filter_map(|name| self.rebuild(name)).flatten().collect();
        while self.weight_bytes > SHARD_BYTES_MAX {
            let (data, parity) = (self.data.pop_first(), self.parity.pop_first());
            self.release(data.map(|(_, bytes)| bytes));
            self.release(parity.into_iter().flat_map(|(_, shards)| shards.into_values()));
        }
        rebuilt
    }

    /// All before this offset has arrived. The latest of it may still help to rebuild what follows.
    pub fn remove_through(&mut self, through: u64) {
        while let Some(parity) = self.parity.first_entry().filter(|it| it.key().0.iter().all(|it| it[0] <= through)) {
            let parity = parity.remove();
            self.release(parity.into_values());
        }
        while let Some(data) = self.data.first_entry().filter(|it| it.key()[1] + BLOCK_BYTES_MAX as u64 <= through) {
            let data = data.remove();
            self.release([data]);
        }
    }

    fn rebuild(&mut self, name @ (places, code): &Name) -> Option<Vec<(Range<u64>, Bytes)>> {
        let data =
            (0..code.needed).zip(places.iter().rev()).filter_map(|(index, place)| Some((index, self.data.get(place)?)));
        if data.clone().count() + self.parity[name].len() < places.len() {
            return None;
        }
        let block: Vec<_> = places.iter().rev().map(|&[end, start]| start..end).collect();
        let fill = |bytes: &Bytes| Bytes::from([&bytes[..], &vec![0; width(&block) - bytes.len()]].concat());
        let mut shards: BTreeMap<_, _> = data.map(|(index, bytes)| (index, fill(bytes))).collect();
        let parity = self.parity.remove(name)?;
        shards.extend(parity.clone());
        self.release(parity.into_values());
        let cut = |piece: &Range<u64>, bytes: Bytes| (piece.clone(), bytes.slice(..length(piece)));
        Some(code.decode(&shards)?.map(|(index, bytes)| cut(&block[usize::from(index)], bytes)).collect())
    }

    fn release(&mut self, shards: impl IntoIterator<Item = Bytes>) {
        self.weight_bytes -= shards.into_iter().map(|shard| weight(&shard)).sum::<usize>();
    }
}

/// A shard keeps the head of its packet in memory too.
fn weight(shard: &Bytes) -> usize {
    shard.len() + PACKET_WEIGHT_BYTES_MIN
}
