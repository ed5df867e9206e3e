//! When the sender is last known to have run.
//!
//! Relays can delay and replay whatever it says. So only the answer to a question counts, as of when that was asked.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use scree_stream::{Horizon, Question, Receiver};

/// However many readers want to know.
const QUESTION_GAP: Duration = Duration::from_millis(250);
/// Beyond this the oldest are forgotten, so a round trip of over a minute proves nothing.
const UNANSWERED_MAX: usize = 256;

#[derive(Default)]
pub struct Liveness {
    /// Oldest first.
    unanswered: VecDeque<(Question, Instant)>,
    next_question_at: Option<Instant>,
    heard_at: Option<Instant>,
}

impl Liveness {
    /// Gives the time at which to call it again.
    pub fn ask_if_due(&mut self, now: Instant, receiver: &mut Receiver) -> Instant {
        if let Some(due) = self.next_question_at.filter(|&due| now < due) {
            return due;
        }
        if self.unanswered.len() == UNANSWERED_MAX {
            self.unanswered.pop_front();
        }
        self.unanswered.push_back((receiver.ask(), now));
        *self.next_question_at.insert(now + QUESTION_GAP)
    }

    pub fn heard_at(&mut self, horizon: &Horizon) -> Option<Instant> {
        while let Some((_, asked_at)) = self.unanswered.pop_front_if(|(question, _)| horizon.has_answered(*question)) {
            self.heard_at = Some(asked_at);
        }
        self.heard_at
    }
}
