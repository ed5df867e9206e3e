//! Remembers enough of the output to check a second read of the part that retention has to keep.

use std::collections::VecDeque;

use super::payload::Output;

/// Generous room for what the log stores around a payload.
const OVERHEAD_BYTES: u64 = 256;
/// A second read can begin at this many places within what is kept.
const MARKS: u64 = 16;

pub struct Trail {
    /// How much of the stream's end is read again.
    reach_bytes: u64,
    /// Oldest first, and all within reach.
    marks: VecDeque<Mark>,
    end: Mark,
}

/// The sum of the stream up to a point. Each term covers a message's position, so the sum covers the order.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Mark {
    pub messages: u64,
    bytes: u64,
    digest: u128,
}

impl Trail {
    pub fn new(keep_bytes: Option<u64>) -> Trail {
        let (reach_bytes, end) = (keep_bytes.unwrap_or(u64::MAX), Mark::default());
        Trail { reach_bytes, marks: [end].into(), end }
    }

    pub fn push(&mut self, output: &Output) {
        self.end.advance(output);
        if self.marks.back().is_none_or(|last| self.end.bytes - last.bytes > self.reach_bytes / MARKS) {
            self.marks.push_back(self.end);
        }
        self.marks.retain(|mark| self.end.bytes - mark.bytes <= self.reach_bytes);
    }

    /// A read from the first mark has to lead to the second.
    pub fn span(&self) -> (Mark, Mark) {
        (self.marks.front().copied().unwrap_or(self.end), self.end)
    }
}

impl Mark {
    pub fn advance(&mut self, output: &Output) {
        self.messages += 1;
        self.bytes += u64::from(output.bytes) + OVERHEAD_BYTES;
        self.digest = self.digest.wrapping_add(output.digest());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn output(position: u64, seq: u64) -> Output {
        Output { position, producer: Some(0), seq, bytes: 1000 - OVERHEAD_BYTES as u32, intact: true }
    }

    fn span(keep_bytes: Option<u64>) -> (Mark, Mark) {
        let mut trail = Trail::new(keep_bytes);
        (1..=1000).for_each(|position| trail.push(&output(position, position)));
        trail.span()
    }

    #[test]
    fn the_span_is_nearly_all_that_is_kept_and_no_more() {
        assert_eq!(span(None).0.messages, 0);
        assert!((900..910).contains(&span(Some(100_000)).0.messages));
    }

    #[test]
    fn only_the_same_messages_in_the_same_order_lead_to_the_end() {
        let (start, end) = span(Some(2000));
        let reread = |seqs: [u64; 2]| {
            let mut mark = start;
            (999..).zip(seqs).for_each(|(position, seq)| mark.advance(&output(position, seq)));
            mark
        };
        assert_eq!(reread([999, 1000]), end);
        assert_ne!(reread([1000, 999]), end);
    }
}
