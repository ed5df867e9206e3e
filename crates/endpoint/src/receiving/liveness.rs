//! When the sender is last known to have run.
//!
//! Relays can delay and replay whatever it says. So only the answer to a question counts, as of when that was asked.

use std::collections::VecDeque;
use std::time::Duration;

use scree_api::{BootTime, SILENCE_MAX};
use scree_stream::{Horizon, Question, Receiver};

/// However many readers want to know.
const QUESTION_GAP: Duration = Duration::from_millis(250);
/// A reader that polls at the same pace may be this early for the next question.
pub const POLL_JITTER_MAX: Duration = Duration::from_millis(50);
/// Beyond this the oldest are forgotten, so a round trip of over a minute proves nothing.
const UNANSWERED_MAX: usize = 256;

#[derive(Default)]
pub struct Liveness {
    /// Oldest first.
    unanswered: VecDeque<(Question, BootTime)>,
    next_question_at: Option<BootTime>,
    /// The questions have gone on without a pause since then.
    asking_since: Option<BootTime>,
    heard_at: Option<BootTime>,
}

pub struct Heartbeat {
    pub end: u64,
    pub sender_heard_at: Option<BootTime>,
    pub is_catching_up: bool,
}

impl Liveness {
    /// Gives the time at which to call it again.
    pub fn ask_if_due(&mut self, now: BootTime, slack: Duration, receiver: &mut Receiver) -> BootTime {
        if let Some(due) = self.next_question_at.filter(|&due| now + slack < due) {
            return due;
        }
        if self.next_question_at.is_none_or(|due| now > due + QUESTION_GAP) {
            self.asking_since = Some(now);
        }
        if self.unanswered.len() == UNANSWERED_MAX {
            self.unanswered.pop_front();
        }
        self.unanswered.push_back((receiver.ask(), now));
        *self.next_question_at.insert(now + QUESTION_GAP)
    }

    /// `None` while it could raise a false alarm, since the sender has not been asked for long enough.
    pub fn heartbeat(&mut self, now: BootTime, horizon: &Horizon) -> Option<Heartbeat> {
        while let Some((_, asked_at)) = self.unanswered.pop_front_if(|(question, _)| horizon.has_answered(*question)) {
            self.heard_at = Some(asked_at);
        }
        let is_settled = self.heard_at >= self.asking_since || now >= self.asking_since? + SILENCE_MAX;
        is_settled.then_some(Heartbeat {
            end: horizon.through,
            sender_heard_at: self.heard_at,
            is_catching_up: !horizon.caught_up,
        })
    }
}
