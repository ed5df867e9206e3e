//! Keeps counts that may be old from a call without a bookmark (`journal/bugs/cloned-sender-calls-a-skipped-message-saved.md`).
//!
//! Its producer may number new messages by them. If another sender has taken over unheard, that one has other messages
//! under those numbers, and its counts would call the new ones saved.
//!
//! A request that has the name's next message opens the gate, since its producer knew that number. Any other request
//! is a question, and closes it until the receiver has answered.

use std::ops::Range;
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

pub struct CountGate {
    /// `None` while it is open.
    wait: Option<Wait>,
    /// The latest counts, with the latest refusal.
    withheld: Option<Answer>,
    /// The last seq of the call's new messages, and the highest that is known to be accepted.
    brought_through: u64,
    accepted_through: u64,
}

#[derive(Default)]
struct Wait {
    question: Option<u64>,
    /// The receiver's word may be older than the call's last question, which then takes another.
    is_asked_again: bool,
    gap: Option<Pin<Box<Sleep>>>,
    waited: Duration,
    has_explained: bool,
}

impl CountGate {
    pub fn closed() -> CountGate {
        CountGate { wait: Some(Wait::default()), withheld: None, brought_through: 0, accepted_through: 0 }
    }

    /// Takes what the sender has said to a request at once, which is nothing if it has taken new messages.
    pub fn handle_request(&mut self, seqs: Range<u64>, answer: Option<&Answer>, is_behind_refusal: bool) {
        let was_in_flight = is_behind_refusal && self.wait.is_none() && !seqs.is_empty();
        let tells_no_number = |refusal: &Refusal| seqs.contains(&refusal.next_seq) || was_in_flight;
        let knew_its_number = answer.is_none_or(|answer| answer.refusal.as_ref().is_some_and(tells_no_number));
        if answer.is_none() {
            self.brought_through = seqs.end.saturating_sub(1);
        }
        if knew_its_number {
            self.wait = None;
            return;
        }
        let wait = self.wait.get_or_insert_default();
        wait.is_asked_again = wait.question.is_some();
        if std::mem::take(&mut wait.has_explained) {
            wait.waited = Duration::ZERO;
        }
    }

    pub fn handle_answer(&mut self, mut answer: Answer) {
        // A question that follows new messages does not hold up the word that those are accepted.
        if (self.accepted_through + 1..=self.brought_through).contains(&answer.accepted_through) {
            self.wait = None;
        }
        self.accepted_through = self.accepted_through.max(answer.accepted_through);
        answer.refusal = answer.refusal.or(self.withheld.take().and_then(|earlier| earlier.refusal));
        self.withheld = Some(answer);
    }

    pub fn is_withholding(&self) -> bool {
        self.withheld.is_some()
    }

    /// Gives what was withheld once the sender `is_confirmed`, and before that a refusal that says why it is late.
    pub fn poll_answer(
        &mut self,
        context: &mut Context,
        mut is_confirmed: impl FnMut(&mut Option<u64>) -> bool,
    ) -> Poll<Answer> {
        while let Some(wait) = self.wait.as_mut().filter(|_| self.withheld.is_some()) {
            if let Some(gap) = &mut wait.gap {
                ready!(gap.as_mut().poll(context));
            }
            if is_confirmed(&mut wait.question) {
                self.wait = wait.is_asked_again.then(Wait::default);
                break;
            }
            let gap = (wait.waited / 4).clamp(GAP_MIN, GAP_MAX);
            (wait.gap, wait.waited) = (Some(Box::pin(sleep(gap))), wait.waited + gap);
            if wait.waited > PATIENCE && !std::mem::replace(&mut wait.has_explained, true) {
                return Poll::Ready(Answer::unconfirmed());
            }
        }
        let Some(answer) = self.withheld.take() else { return Poll::Pending };
        self.withheld = self.wait.is_some().then(|| Answer { refusal: None, ..answer.clone() });
        Poll::Ready(answer)
    }
}

pub fn has_counts(answer: &Answer) -> bool {
    answer.refusal.as_ref().is_none_or(|refusal| refusal.next_seq != Refusal::UNKNOWN_SEQ)
}
