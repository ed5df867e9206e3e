//! Producers that have seen more saved than this sender knows of. It may be cut off, and another may have taken over.

use std::collections::BTreeMap;

use crate::ProducerId;
use crate::limits::CLAIMS_MAX;

#[derive(Default)]
pub struct Claims {
    /// For each, the first of the echo's counts that is asked after it was made.
    questions: BTreeMap<(ProducerId, u64), u32>,
    /// The last count that the session's receiver has echoed.
    pub answered: u32,
}

impl Claims {
    /// Until the receiver has shown that this is still its sender. `asked` is the sender's count in the echo.
    pub fn may_be_true(&mut self, claim: (ProducerId, u64), asked: &mut u32) -> bool {
        if self.questions.len() >= CLAIMS_MAX && !self.questions.contains_key(&claim) {
            self.questions.pop_first();
        }
        let question = *self.questions.entry(claim).or_insert(asked.wrapping_add(1));
        self.is_open(question, asked)
    }

    /// Whether the receiver has yet to echo that count.
    pub fn is_open(&self, question: u32, asked: &mut u32) -> bool {
        // One at a time, since others wait for the answer to the last.
        if *asked < question && self.answered == *asked {
            *asked = question;
        }
        self.answered < question
    }
}
