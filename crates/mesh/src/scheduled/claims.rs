//! Which bytes go into the next packet.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use scree_base::Instant;

use super::tuning::{PIECE_BYTES, RESEND_RESERVE};

/// The data that the far end has not acknowledged.
pub trait Backlog {
    /// The oldest that is not on its way. It is from now on. Without `resends`, only what was never sent.
    fn take_unsent(&mut self, bytes_max: usize, resends: bool) -> Option<Range<u64>>;
    fn has_unsent(&self) -> bool;
    fn has_resends(&self) -> bool;
    /// What is unacknowledged of this is no longer on its way.
    fn put_back(&mut self, range: Range<u64>);
    /// The first within `range`, whether on its way or not.
    fn missing(&self, range: Range<u64>, bytes_max: usize) -> Option<Range<u64>>;
}

/// A packet *claims* its bytes, so that no other packet carries them, until it fails or a lower class takes them over.
#[derive(Debug, Default)]
pub struct Claims {
    /// By the packet's class and number. The highest class is the likeliest to fail, and comes first.
    held: BTreeMap<(Reverse<u8>, u64), VecDeque<Range<u64>>>,
    /// Where the next copy starts.
    sweep: u64,
    /// When no data was last seen waiting to go again.
    caught_up_at: Instant,
}

impl Claims {
    /// Bytes that nobody has claimed. If there are none and data `is_overdue`, then those of higher classes, which may be
    /// holding up the whole window.
    pub fn claim(
        &mut self,
        now: Instant,
        backlog: &mut impl Backlog,
        (class, packet): (u8, u64),
        bytes_max: usize,
        is_veteran: bool,
        is_overdue: bool,
    ) -> Vec<Range<u64>> {
        self.caught_up_at = if backlog.has_resends() { self.caught_up_at } else { now };
        let resends_first = is_veteran || now - self.caught_up_at > RESEND_RESERVE;
        let pieces = fill(bytes_max, |room| {
            let unsent = backlog.take_unsent(room, resends_first).or_else(|| backlog.take_unsent(room, true));
            unsent.or_else(|| is_overdue.then(|| self.take_over(backlog, class, room))?)
        });
        self.held.insert((Reverse(class), packet), pieces.iter().cloned().collect());
        pieces
    }

    /// The next missing bytes, claimed or not. After the last it starts again from the oldest.
    pub fn copy(&mut self, backlog: &impl Backlog, bytes_max: usize) -> Vec<Range<u64>> {
        self.sweep = backlog.missing(self.sweep..u64::MAX, 1).map_or(0, |next| next.start);
        fill(bytes_max, |room| backlog.missing(self.sweep..u64::MAX, room).inspect(|piece| self.sweep = piece.end))
    }

    /// What the packet still holds and has not delivered is free again.
    pub fn release(&mut self, backlog: &mut impl Backlog, (class, packet): (u8, u64)) {
        self.held.remove(&(Reverse(class), packet)).into_iter().flatten().for_each(|piece| backlog.put_back(piece));
    }

    fn take_over(&mut self, backlog: &impl Backlog, class: u8, bytes_max: usize) -> Option<Range<u64>> {
        loop {
            let mut holder = self.held.first_entry().filter(|holder| holder.key().0.0 > class)?;
            let Some(piece) = holder.get_mut().pop_front() else {
                holder.remove();
                continue;
            };
            if let Some(taken) = backlog.missing(piece.clone(), bytes_max) {
                holder.get_mut().push_front(taken.end..piece.end);
                return Some(taken);
            }
        }
    }
}

/// What the pieces take in a packet.
pub fn size(pieces: &[Range<u64>]) -> usize {
    pieces.iter().map(|piece| (piece.end - piece.start) as usize + PIECE_BYTES).sum()
}

fn fill(bytes_max: usize, mut next: impl FnMut(usize) -> Option<Range<u64>>) -> Vec<Range<u64>> {
    let (mut pieces, mut room) = (Vec::new(), bytes_max);
    while room > PIECE_BYTES
        && let Some(piece) = next(room - PIECE_BYTES)
    {
        room -= size(std::slice::from_ref(&piece));
        pieces.push(piece);
    }
    pieces
}
