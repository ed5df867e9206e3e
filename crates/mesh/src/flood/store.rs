//! What a node holds of one round: the highest cumulative ACK, and the chunks from there on, with no gap.

use std::collections::VecDeque;

use scree_base::{NodeId, Signed};

use super::tuning::{CHUNK_OVERHEAD_BYTES, ROUND_BYTES_MAX};
use crate::wire::{Chunk, CumulativeAck, Extent, RoundId};

/// All in it has been verified.
#[derive(Debug)]
pub struct Store {
    pub round: RoundId,
    /// The origin's latest.
    pub note: Option<Signed<CumulativeAck>>,
    cumulative_ack: Option<Held<Signed<CumulativeAck>>>,
    chunks: VecDeque<Held<Chunk>>,
    bytes: usize,
}

#[derive(Debug)]
pub struct Held<T> {
    pub item: T,
    /// In whose name it came, or this node.
    pub upstream: NodeId,
}

impl Store {
    pub fn new(round: RoundId) -> Store {
        Store { round, note: None, cumulative_ack: None, chunks: VecDeque::new(), bytes: 0 }
    }

    pub fn extent(&self) -> Extent {
        let cumulative_ack =
            self.cumulative_ack.as_ref().map_or(0, |cumulative_ack| cumulative_ack.item.unverified().number);
        Extent { cumulative_ack, end: cumulative_ack.saturating_add(self.chunks.len() as u64) }
    }

    /// 0 without a note.
    pub fn note_number(&self) -> u64 {
        self.note.as_ref().map_or(0, |note| note.unverified().number)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn cumulative_ack(&self) -> Option<&Held<Signed<CumulativeAck>>> {
        self.cumulative_ack.as_ref()
    }

    pub fn chunk(&self, number: u64) -> Option<&Held<Chunk>> {
        self.chunks.get(usize::try_from(number.checked_sub(self.extent().cumulative_ack)?).ok()?)
    }

    /// A full store takes more once a cumulative ACK has come.
    pub fn wants(&self, chunk: &Chunk) -> bool {
        chunk.header.unverified().number == self.extent().end
            && self.bytes + weight_bytes(chunk.body.len()) <= ROUND_BYTES_MAX
    }

    pub fn push(&mut self, chunk: Held<Chunk>) {
        self.bytes += weight_bytes(chunk.item.body.len());
        self.chunks.push_back(chunk);
    }

    /// `cumulative_ack` must be higher than the last.
    pub fn raise(&mut self, cumulative_ack: Held<Signed<CumulativeAck>>) {
        let number = cumulative_ack.item.unverified().number;
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.item.header.unverified().number < number) {
            self.bytes -= weight_bytes(chunk.item.body.len());
        }
        self.cumulative_ack = Some(cumulative_ack);
    }
}

pub fn weight_bytes(body_bytes: usize) -> usize {
    body_bytes + CHUNK_OVERHEAD_BYTES
}
