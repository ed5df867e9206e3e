//! The two ways in which a neighbour can make us hold bytes, counted so that all neighbours can share their bounds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use crate::peer::buffer_budget::Way;

/// What a piece costs beyond its bytes, here and in QUIC's own books, so that the bound also holds for tiny ones.
const PIECE_OVERHEAD_BYTES: usize = 160;

#[derive(Clone, Copy)]
pub struct Held {
    pub sending_bytes: usize,
    pub receiving_bytes: usize,
    /// Some of those wait for an earlier piece.
    pub has_gap: bool,
}

/// Pieces of a stream that wait for an earlier one, or for their turn. QUIC could keep them itself, but would not say
/// how many.
#[derive(Default)]
pub struct Early {
    next_offset: u64,
    pieces: BTreeMap<u64, Box<[u8]>>,
    bytes: usize,
}

/// What QUIC has been given and keeps until the neighbour acknowledges it.
#[derive(Default)]
pub struct Unacknowledged(Arc<AtomicUsize>);

struct Loan {
    piece: Bytes,
    total: Arc<AtomicUsize>,
}

impl Held {
    pub fn bytes(&self) -> usize {
        self.sending_bytes + self.receiving_bytes
    }

    pub fn of(&self, way: Way) -> usize {
        match way {
            Way::Sending => self.sending_bytes,
            Way::Receiving => self.receiving_bytes,
        }
    }
}

impl Early {
    pub fn is_next(&self, offset: u64) -> bool {
        offset == self.next_offset
    }

    /// Whether a piece of so many bytes is the next in order. If so, it counts as passed on.
    pub fn pass(&mut self, offset: u64, bytes: usize) -> bool {
        let is_next = self.is_next(offset);
        self.next_offset += if is_next { bytes as u64 } else { 0 };
        is_next
    }

    /// Pieces never overlap, as QUIC hands out each byte once.
    pub fn keep(&mut self, offset: u64, piece: &[u8]) {
        self.bytes += cost(piece);
        self.pieces.insert(offset, piece.into());
    }

    pub fn pop_next(&mut self) -> Option<Box<[u8]>> {
        let piece = self.pieces.remove(&self.next_offset)?;
        self.bytes -= cost(&piece);
        self.next_offset += piece.len() as u64;
        Some(piece)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Unacknowledged {
    /// The same bytes, which count until the last of them is dropped.
    pub fn lend(&self, piece: Bytes) -> Bytes {
        self.0.fetch_add(cost(&piece), Relaxed);
        Bytes::from_owner(Loan { piece, total: self.0.clone() })
    }

    pub fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn pieces(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.piece
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.total.fetch_sub(cost(&self.piece), Relaxed);
    }
}

fn cost(piece: &[u8]) -> usize {
    piece.len() + PIECE_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_count_until_the_gap_before_them_is_filled() {
        let mut early = Early::default();
        early.keep(3, b"de");
        early.keep(2, b"c");
        assert_eq!((early.pop_next(), early.pass(5, 1), early.bytes()), (None, false, 323));
        assert!(early.pass(0, 2));
        assert_eq!(std::iter::from_fn(|| early.pop_next()).collect::<Vec<_>>().concat(), b"cde");
        assert_eq!(early.bytes(), 0);
    }
}
