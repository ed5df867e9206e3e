//! Keeps counts that may be old from a call without a bookmark (`journal/bugs/cloned-sender-calls-a-skipped-message-saved.md`).
//!
//! Its producer may number new messages by them. If another sender has taken over unheard, that one has other messages
//! under those numbers, and its counts would call the new ones saved.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use scree_stream::{Answer, Refusal};
use tokio::time::{Sleep, sleep};

/// Between two looks for the receiver's word. It grows with the wait.
const GAP_MIN: Duration = Duration::from_millis(1);
const GAP_MAX: Duration = Duration::from_millis(100);
/// A call is then told why it waits.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct CountGate {
    is_open: bool,
    /// The first and the last seq of the call's latest payloads.
    sent: Option<(u64, u64)>,
    withheld: Option<Answer>,
    question: Option<u32>,
    gap: Option<Pin<Box<Sleep>>>,
    waited: Duration,
    has_explained: bool,
}

impl CountGate {
    /// Follows a request with payloads that the sender has taken without an answer. The producer knew its numbers.
    pub fn open(&mut self) {
        (self.is_open, self.withheld) = (true, None);
    }

    pub fn note_sent(&mut self, first_seq: u64, last_seq: u64) {
        self.sent = Some((first_seq, last_seq));
        self.withheld.iter_mut().for_each(|answer| answer.refusal = None);
    }

    pub fn is_withholding(&self) -> bool {
        self.withheld.is_some()
    }

    /// Counts pass at once if the producer's own numbers meet them, since it then learns no number from them.
    pub fn admit(&mut self, mut answer: Answer) -> Option<Answer> {
        let next_seq = answer.refusal.as_ref().map_or(answer.accepted_through + 1, |refusal| refusal.next_seq);
        if self.sent.is_some_and(|(first, last)| (first..=last.saturating_add(1)).contains(&next_seq)) {
            self.open();
        }
        if self.is_open || next_seq == Refusal::UNKNOWN_SEQ {
            return Some(answer);
        }
        answer.refusal = answer.refusal.or(self.withheld.take().and_then(|earlier| earlier.refusal));
        self.withheld = Some(answer);
        None
    }

    /// Gives what was withheld once the sender `is_confirmed`, and before that one refusal that says why it is late.
    pub fn poll_release(
        &mut self,
        context: &mut Context,
        mut is_confirmed: impl FnMut(&mut Option<u32>) -> bool,
    ) -> Poll<Answer> {
        while self.withheld.is_some() {
            if let Some(gap) = &mut self.gap {
                ready!(gap.as_mut().poll(context));
            }
            if let Some(answer) = self.withheld.take_if(|_| is_confirmed(&mut self.question)) {
                self.open();
                return Poll::Ready(answer);
            }
            let gap = (self.waited / 4).clamp(GAP_MIN, GAP_MAX);
            (self.gap, self.waited) = (Some(Box::pin(sleep(gap))), self.waited + gap);
            if self.waited > PATIENCE && !std::mem::replace(&mut self.has_explained, true) {
                return Poll::Ready(Answer::unconfirmed());
            }
        }
        Poll::Pending
    }
}
