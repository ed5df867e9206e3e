//! Producers that have seen more saved than this sender knows of. It may be cut off, and another may have taken over.

use std::collections::BTreeMap;

use crate::ProducerId;
use crate::limits::{CLAIMS_MAX, EARLY_QUESTIONS_MAX};

#[derive(Default)]
pub struct Claims {
    /// For each, the first of the echo's counts that is asked after it was made.
    questions: BTreeMap<(ProducerId, u64), u64>,
    /// The last count that the session's receiver has echoed.
    pub answered: u64,
}

impl Claims {
    /// Until the receiver has shown that this is still its sender. `asked` is the sender's count in the echo.
    pub fn may_be_true(&mut self, claim: (ProducerId, u64), asked: &mut u64) -> bool {
        if self.questions.len() >= CLAIMS_MAX && !self.questions.contains_key(&claim) {
            self.questions.pop_first();
        }
        let question = *self.questions.entry(claim).or_insert(*asked + 1);
        self.is_open(question, asked)
    }

    /// Whether the receiver has yet to echo that count.
    pub fn is_open(&self, question: u64, asked: &mut u64) -> bool {
        if *asked < question && (self.answered == *asked || *asked < EARLY_QUESTIONS_MAX) {
            *asked = question;
        }
        self.answered < question
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_early_questions_overlap_and_no_answer_counts_for_a_later_one() {
        let (mut claims, mut asked) = (Claims::default(), 0);
        (0..2 * EARLY_QUESTIONS_MAX).for_each(|_| assert!(claims.is_open(asked + 1, &mut asked)));
        assert_eq!(asked, EARLY_QUESTIONS_MAX);
        claims.answered = 1;
        assert_eq!([1, 2].map(|question| claims.is_open(question, &mut asked)), [false, true]);
        claims.answered = asked;
        assert!(claims.is_open(asked + 1, &mut asked) && asked == EARLY_QUESTIONS_MAX + 1);
    }
}
