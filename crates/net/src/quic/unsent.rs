//! Frames that QUIC has yet to be given. It gets one packet's worth at a time, since it would send all that it has.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;
use scree_mesh::limits::LARGE_PACKET_BYTES;

use super::held::Unacknowledged;
use crate::frame;

/// QUIC finds each piece that it sends by walking all before it. Beyond this many, it is given only long ones.
pub(super) const SHORT_PIECES_MAX: usize = 1024;
const LONG_PIECE_BYTES: usize = 64 << 10;
/// A queue that has had more gives its room back once it is empty.
const USUAL_PIECES_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Unsent {
    /// Counts the pieces from the time that they are made.
    pub unacknowledged: Unacknowledged,
    pieces: VecDeque<Bytes>,
    /// Short frames, which follow the pieces.
    gathered: Vec<u8>,
}

impl Unsent {
    /// Large bodies are not copied.
    pub fn push(&mut self, kind: u8, head: &[u8], body: Bytes) {
        self.gathered.extend(frame::prefix(kind, head.len() + body.len()));
        self.gathered.extend_from_slice(head);
        if body.len() >= LARGE_PACKET_BYTES && self.takes_piece(body.len()) {
            self.seal_gathered();
            self.pieces.push_back(self.unacknowledged.lend(body));
        } else {
            self.gathered.extend_from_slice(&body);
        }
        if self.gathered.len() >= LONG_PIECE_BYTES {
            self.seal_gathered();
        }
    }

    pub fn pop(&mut self, bytes_max: usize) -> Option<Bytes> {
        if self.pieces.is_empty() && !self.gathered.is_empty() && self.takes_piece(self.gathered.len()) {
            self.seal_gathered();
        }
        let first = self.pieces.front_mut().filter(|_| bytes_max > 0)?;
        if first.len() > bytes_max {
            return Some(first.split_to(bytes_max));
        }
        let piece = self.pieces.pop_front();
        if self.pieces.is_empty() {
            self.pieces.shrink_to(USUAL_PIECES_MAX);
        }
        piece
    }

    pub fn clear(&mut self) {
        (self.pieces, self.gathered) = Default::default();
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty() && self.gathered.is_empty()
    }

    pub fn exceeds(&self, bytes: usize) -> bool {
        self.pieces.iter().map(Bytes::len).chain([self.gathered.len()]).try_fold(bytes, usize::checked_sub).is_none()
    }

    /// With what QUIC has, and keeps until it is acknowledged.
    pub fn held_bytes(&self) -> usize {
        self.gathered.capacity() + self.unacknowledged.bytes()
    }

    fn takes_piece(&self, bytes: usize) -> bool {
        bytes >= LONG_PIECE_BYTES || self.unacknowledged.pieces() < SHORT_PIECES_MAX
    }

    fn seal_gathered(&mut self) {
        let gathered = mem::take(&mut self.gathered).into_boxed_slice();
        self.pieces.push_back(self.unacknowledged.lend(gathered.into()));
    }
}
