//! Items, laid end to end as one run of bytes, from which packets of any size can be cut.

use std::collections::VecDeque;
use std::ops::Range;

use rangemap::RangeSet;
use scree_base::Rope;

use crate::limits::PIECES_MAX;

/// Each item is preceded by its length.
pub const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(Debug, Default)]
pub struct Outbox {
    /// An item stays until it and all before it are acknowledged.
    items: VecDeque<Item>,
    end: u64,
    unacked: RangeSet<u64>,
    /// The part of `unacked` that is not on its way.
    unsent: RangeSet<u64>,
    /// Whatever is unsent below this has been sent before.
    sent_end: u64,
}

#[derive(Debug)]
struct Item {
    start: u64,
    bytes: Rope,
    payload_bytes: u32,
}

impl Outbox {
    pub fn push(&mut self, bytes: Rope, payload_bytes: u32) {
        let item = Item { start: self.end, bytes, payload_bytes };
        self.end = item.end();
        self.unacked.insert(item.start..self.end);
        self.unsent.insert(item.start..self.end);
        self.items.push_back(item);
    }

    pub fn clear(&mut self) {
        self.handle_ack(0..self.end);
    }

    /// The far end has lost its buffer, so all that is still here goes again.
    pub fn rewind(&mut self) {
        if !self.is_empty() {
            self.unacked.insert(self.floor()..self.end);
            self.unsent = self.unacked.clone();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn floor(&self) -> u64 {
        self.items.front().map_or(self.end, |item| item.start)
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// All before this is acknowledged.
    pub fn through(&self) -> u64 {
        self.unacked.first().map_or(self.end, |range| range.start)
    }

    pub fn unacked_bytes(&self) -> usize {
        size(&self.unacked)
    }

    /// It counts no further than `bytes_max`.
    pub fn unsent_bytes(&self, bytes_max: usize) -> usize {
        let add = |sum: usize, range| Some(sum + length(range)).filter(|&sum| sum < bytes_max);
        self.unsent.iter().try_fold(0, add).unwrap_or(bytes_max)
    }

    /// The oldest data that is not on its way, after skipping about `lead` if there is that much more. It is from now on.
    pub fn take_unsent(&mut self, mut bytes_max: usize, lead: u64) -> Vec<Range<u64>> {
        let (first, end) = (self.unsent.first().map_or(0, |it| it.start), self.end);
        let within = first.max((first + lead).min(end.saturating_sub(bytes_max as u64)))..end;
        let mut pieces = Vec::new();
        for unsent in self.unsent.overlapping(&within).filter(|_| !within.is_empty()).take(PIECES_MAX) {
            let piece = head(&(unsent.start.max(within.start)..unsent.end), bytes_max);
            bytes_max -= length(&piece);
            pieces.extend(Some(piece).filter(|piece| !piece.is_empty()));
        }
        for piece in &pieces {
            self.sent_end = if lead == 0 { self.sent_end.max(piece.end) } else { self.sent_end };
            self.unsent.remove(piece.clone());
        }
        pieces
    }

    /// The oldest data that is not on its way.
    pub fn next_unsent(&self, bytes_max: usize) -> Option<Range<u64>> {
        Some(head(self.unsent.first()?, bytes_max))
    }

    /// The oldest data that has never been sent.
    pub fn never_sent(&self, bytes_max: usize) -> Option<Range<u64>> {
        self.unacked_within(self.sent_end..self.end, bytes_max)
    }

    /// The first that is unacknowledged, if any is.
    pub fn oldest(&self, bytes_max: usize) -> Vec<Range<u64>> {
        self.unacked.first().map(|range| head(range, bytes_max)).into_iter().filter(|it| !it.is_empty()).collect()
    }

    /// The first that is unacknowledged within `range`.
    pub fn unacked_within(&self, range: Range<u64>, bytes_max: usize) -> Option<Range<u64>> {
        let unacked = self.unacked.overlapping(&range).next().filter(|_| !range.is_empty())?;
        Some(head(&(unacked.start.max(range.start)..unacked.end.min(range.end)), bytes_max))
    }

    pub fn is_resend(&self, range: &Range<u64>) -> bool {
        !range.is_empty() && range.start < self.sent_end
    }

    pub fn handle_sent(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.sent_end = self.sent_end.max(range.end);
            self.unsent.remove(range);
        }
    }

    pub fn handle_loss(&mut self, range: Range<u64>) {
        for unacked in self.unacked.overlapping(&range).filter(|_| !range.is_empty()) {
            self.unsent.insert(unacked.start.max(range.start)..unacked.end.min(range.end));
        }
    }

    /// Returns how many bytes were news.
    pub fn handle_ack(&mut self, range: Range<u64>) -> u64 {
        if range.is_empty() {
            return 0;
        }
        let fresh = self.unacked.overlapping(&range).map(|unacked| overlap(unacked, &range)).sum();
        self.unacked.remove(range.clone());
        self.unsent.remove(range);
        let through = self.through();
        while self.items.pop_front_if(|item| item.end() <= through).is_some() {}
        fresh
    }

    /// Appends unacknowledged data to `out`, and returns how much of it is client payload.
    pub fn read(&self, range: &Range<u64>, out: &mut Vec<u8>) -> u32 {
        out.reserve(length(range) + ring::aead::MAX_TAG_LEN);
        let first = self.items.partition_point(|item| item.end() <= range.start);
        let mut payload_bytes = 0;
        for item in self.items.range(first..).take_while(|item| item.start < range.end) {
            let prefix = (item.bytes.len() as u32).to_le_bytes();
            let mut start = item.start;
            for part in [&prefix[..]].into_iter().chain(item.bytes.strands()) {
                let index = |offset: u64| (offset.saturating_sub(start) as usize).min(part.len());
                out.extend_from_slice(&part[index(range.start)..index(range.end)]);
                start += part.len() as u64;
            }
            let whole = item.start..item.end();
            payload_bytes += u64::from(item.payload_bytes) * overlap(&whole, range) / (whole.end - whole.start);
        }
        payload_bytes as u32
    }
}

impl Item {
    fn end(&self) -> u64 {
        self.start + (LENGTH_BYTES + self.bytes.len()) as u64
    }
}

pub fn length(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize
}

fn size(set: &RangeSet<u64>) -> usize {
    set.iter().map(length).sum()
}

fn head(range: &Range<u64>, bytes_max: usize) -> Range<u64> {
    range.start..range.end.min(range.start + bytes_max as u64)
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> u64 {
    one.end.min(other.end).saturating_sub(one.start.max(other.start))
}
