//! Lets a busy producer's acceptances ride with its next receipt, as TCP delays its acknowledgements.
//!
//! Each answer costs a system call and wakes the client, and half of them only say that more is accepted.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::stream::{Fuse, Stream, StreamExt};
use scree_stream::Verification;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::call_error::CallError;
use crate::submit::{Call, Response};

const DELAY_MAX: Duration = Duration::from_millis(6);
/// For how long a producer is taken not to wait for acceptances, once it has sent ahead of one.
const PIPELINING_MEMORY: Duration = Duration::from_secs(1);

type Outcome = Result<Response, CallError>;

/// A call's answers.
pub trait Answers: Stream<Item = Outcome> + Unpin {
    /// The last message that it has taken from the producer.
    fn taken_through(&self) -> u64;
}

pub struct Coalesced<A> {
    answers: Fuse<A>,
    /// With the timer for the oldest acceptance that it stands for.
    delayed: Option<(Response, Pin<Box<Sleep>>)>,
    /// What comes right after that.
    queued: Option<Outcome>,
    taken_through: u64,
    /// The acceptance that the producer has been told of.
    told_through: u64,
    saved: (u64, Option<Verification>),
    saved_at: Option<Instant>,
    pipelined_at: Option<Instant>,
}

impl Answers for Call {
    fn taken_through(&self) -> u64 {
        Call::taken_through(self)
    }
}

impl<A: Answers> Coalesced<A> {
    pub fn new(answers: A) -> Coalesced<A> {
        let (delayed, queued, taken_through, told_through, saved, saved_at, pipelined_at) = Default::default();
        let answers = answers.fuse();
        Coalesced { answers, delayed, queued, taken_through, told_through, saved, saved_at, pipelined_at }
    }

    fn poll_answer(&mut self, context: &mut Context) -> Poll<Option<Outcome>> {
        let next = self.answers.poll_next_unpin(context);
        let before = std::mem::replace(&mut self.taken_through, self.answers.get_ref().taken_through());
        if self.told_through < before && before < self.taken_through {
            self.pipelined_at = Some(Instant::now());
        }
        next
    }

    /// Only a mere acceptance may, for which nobody waits, and only while receipts keep coming.
    fn may_wait(&mut self, now: Instant, Response { answer, verification, positions }: &Response) -> bool {
        let saved = (answer.saved.seq, *verification);
        if std::mem::replace(&mut self.saved, saved) != saved {
            self.saved_at = Some(now);
            return false;
        }
        let is_acceptance = answer.accepted_through > self.told_through && positions.is_empty();
        is_acceptance
            && self.saved_at.is_some_and(|at| now < at + DELAY_MAX)
            && self.pipelined_at.is_some_and(|at| now < at + PIPELINING_MEMORY)
    }

    fn poll_outcome(&mut self, context: &mut Context) -> Poll<Option<Outcome>> {
        while self.queued.is_none() {
            match self.poll_answer(context) {
                Poll::Ready(Some(Ok(response))) if response.answer.refusal.is_none() => {
                    let (now, timer) = (Instant::now(), self.delayed.take().map(|(_, timer)| timer));
                    if !self.may_wait(now, &response) || timer.as_ref().is_some_and(|timer| timer.deadline() <= now) {
                        return Poll::Ready(Some(Ok(response)));
                    }
                    self.delayed = Some((response, timer.unwrap_or_else(|| Box::pin(sleep_until(now + DELAY_MAX)))));
                }
                Poll::Ready(Some(setback)) => self.queued = Some(setback),
                Poll::Ready(None) => break,
                Poll::Pending => {
                    ready!(self.delayed.as_mut().map_or(Poll::Pending, |(_, timer)| timer.as_mut().poll(context)));
                    break;
                }
            }
        }
        Poll::Ready(self.delayed.take().map(|(response, _)| Ok(response)).or_else(|| self.queued.take()))
    }
}

impl<A: Answers> Stream for Coalesced<A> {
    type Item = Outcome;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Outcome>> {
        let outcome = ready!(self.poll_outcome(context));
        if let Some(Ok(response)) = &outcome {
            self.told_through = response.answer.accepted_through;
        }
        Poll::Ready(outcome)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use futures_util::FutureExt;
    use scree_stream::Answer;

    use super::*;
    use crate::call_error::Cause;

    #[derive(Default)]
    struct Script {
        taken_through: u64,
        outcomes: VecDeque<Outcome>,
    }

    impl Stream for Script {
        type Item = Outcome;

        fn poll_next(mut self: Pin<&mut Self>, _: &mut Context) -> Poll<Option<Outcome>> {
            self.outcomes.pop_front().map_or(Poll::Pending, |outcome| Poll::Ready(Some(outcome)))
        }
    }

    impl Answers for Script {
        fn taken_through(&self) -> u64 {
            self.taken_through
        }
    }

    fn counts(outcome: Option<Outcome>) -> (u64, u64) {
        let answer = outcome.unwrap().ok().unwrap().answer;
        (answer.accepted_through, answer.saved.seq)
    }

    fn send(call: &mut Coalesced<Script>, through: u64) {
        call.answers.get_mut().taken_through = through;
        assert!(call.next().now_or_never().is_none());
    }

    /// Whether these counts go out at once.
    fn tells(call: &mut Coalesced<Script>, accepted_through: u64, saved_through: u64) -> bool {
        let mut answer = Answer { accepted_through, ..Answer::default() };
        answer.saved.seq = saved_through;
        call.answers.get_mut().outcomes.push_back(Ok(Response { answer, verification: None, positions: Vec::new() }));
        let told = call.next().now_or_never().map(counts);
        told.inspect(|&told| assert_eq!(told, (accepted_through, saved_through))).is_some()
    }

    /// The acceptance of message 3 is delayed.
    fn busy_call() -> Coalesced<Script> {
        let mut call = Coalesced::new(Script::default());
        (1..9).for_each(|seq| send(&mut call, seq));
        assert!(tells(&mut call, 1, 0) && tells(&mut call, 1, 1) && !tells(&mut call, 2, 1) && !tells(&mut call, 3, 1));
        call
    }

    #[tokio::test(start_paused = true)]
    async fn an_acceptance_rides_with_the_next_receipt_or_goes_alone_in_time() {
        let mut call = busy_call();
        assert!(tells(&mut call, 3, 2) && !tells(&mut call, 4, 2));
        let began = Instant::now();
        assert_eq!((counts(call.next().await), began.elapsed()), ((4, 2), DELAY_MAX));
        assert!(tells(&mut call, 5, 2), "no receipt is in sight");
    }

    #[tokio::test(start_paused = true)]
    async fn it_goes_ahead_of_the_calls_end() {
        let mut call = busy_call();
        call.answers.get_mut().outcomes.push_back(Err(Cause::Unavailable.with("it has stepped down")));
        assert_eq!(call.next().now_or_never().map(counts), Some((3, 1)));
        assert!(matches!(call.next().now_or_never(), Some(Some(Err(_)))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_producer_that_waits_for_each_acceptance_is_never_kept_waiting() {
        let mut call = Coalesced::new(Script::default());
        for seq in 2..9 {
            send(&mut call, seq);
            assert!(tells(&mut call, seq, seq - 2) && tells(&mut call, seq, seq - 1));
        }
    }
}
