//! The messages that a producer must be able to send again.

use std::collections::VecDeque;

use crate::Draft;
use crate::channel::PIECE_BYTES;

/// What protobuf adds to a short payload.
const FRAMING_BYTES: usize = 2;

/// Kept until saved, not just accepted: a sender that loses its disk forgets what it had only accepted.
#[derive(Default)]
pub(crate) struct Backlog {
    saved_through: u64,
    drafts: VecDeque<Draft>,
    bytes: usize,
}

impl Backlog {
    pub fn after(saved_through: u64) -> Backlog {
        Backlog { saved_through, ..Backlog::default() }
    }

    pub fn last_seq(&self) -> u64 {
        self.saved_through + self.drafts.len() as u64
    }

    pub fn len(&self) -> usize {
        self.drafts.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, draft: Draft) {
        self.bytes += draft.bytes();
        self.drafts.push_back(draft);
    }

    pub fn release_through(&mut self, seq: u64) {
        let count = seq.min(self.last_seq()).saturating_sub(self.saved_through);
        self.bytes -= self.drafts.drain(..count as usize).map(|draft| draft.bytes()).sum::<usize>();
        self.saved_through += count;
    }

    /// As many as fit a small request, and at least one. `first_seq` must be in the backlog.
    pub fn batch(&self, first_seq: u64, messages_max: usize) -> Vec<Draft> {
        let mut bytes = 0;
        let fits = |draft: &&Draft| {
            let is_first = bytes == 0;
            bytes += FRAMING_BYTES + draft.bytes();
            is_first || bytes <= PIECE_BYTES
        };
        let skipped = (first_seq - self.saved_through - 1) as usize;
        self.drafts.range(skipped..).take(messages_max).take_while(fits).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PAYLOAD_BYTES_MAX;

    #[test]
    fn a_batch_starts_at_its_seq_and_fits_a_request() {
        let mut backlog = Backlog::default();
        (1..=39).for_each(|seq| backlog.push(Draft::new(vec![seq; 1000])));
        backlog.push(Draft::new(vec![40; PAYLOAD_BYTES_MAX]));
        backlog.release_through(3);
        let firsts = |batch: Vec<Draft>| batch.iter().map(|draft| draft.payload[0]).collect::<Vec<_>>();
        assert_eq!(firsts(backlog.batch(5, 2)), [5, 6]);
        assert_eq!(firsts(backlog.batch(4, 99)), Vec::from_iter(4..20));
        assert_eq!([39, 40].map(|seq| firsts(backlog.batch(seq, 99))), [[39], [40]]);
        backlog.release_through(99);
        assert_eq!((backlog.saved_through, backlog.bytes), (40, 0));
    }
}
