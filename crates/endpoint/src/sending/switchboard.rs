//! Takes each answer to the calls of its producer.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use scree_stream::{Answer, ProducerId};

#[derive(Default)]
pub struct Switchboard {
    calls: HashMap<ProducerId, Vec<Arc<Mailbox>>>,
    /// Of the calls that have been given an answer.
    pub wakers: Vec<Waker>,
}

impl Switchboard {
    pub fn connect(&mut self, producer: ProducerId, mailbox: Arc<Mailbox>) {
        self.calls.entry(producer).or_default().push(mailbox);
    }

    pub fn disconnect(&mut self, producer: ProducerId, mailbox: &Arc<Mailbox>) {
        let Some(calls) = self.calls.get_mut(&producer) else { return };
        calls.retain(|other| !Arc::ptr_eq(other, mailbox));
        if calls.is_empty() {
            self.calls.remove(&producer);
        }
    }

    pub fn announce(&mut self, producer: ProducerId, answer: &Answer) {
        for mailbox in self.calls.get(&producer).into_iter().flatten() {
            self.wakers.extend(mailbox.put(answer.clone()));
        }
    }
}

/// The answers that one call has yet to send.
///
/// It stays small however slow the client is. Counts are cumulative, so newer ones replace older ones; and a call reads
/// no request, which might earn another refusal, while anything is waiting here.
#[derive(Default)]
pub struct Mailbox(Mutex<Unsent>);

#[derive(Default)]
struct Unsent {
    /// Seldom any, so most answers touch no memory but the mailbox's own.
    earlier: VecDeque<Answer>,
    last: Option<Answer>,
    call: Option<Waker>,
}

impl Mailbox {
    /// Gives the call's waker, which a call that puts its own answer does not need.
    pub fn put(&self, answer: Answer) -> Option<Waker> {
        let mut unsent = self.lock();
        let reason = |answer: &Answer| answer.refusal.as_ref().map(|refusal| (refusal.reason, refusal.next_seq));
        let other = unsent.last.take().filter(|last| reason(last) != reason(&answer));
        unsent.earlier.extend(other);
        unsent.last = Some(answer);
        unsent.call.take()
    }

    pub fn poll_take(&self, context: &Context) -> Poll<Answer> {
        let mut unsent = self.lock();
        let answer = unsent.earlier.pop_front().or_else(|| unsent.last.take());
        unsent.call = answer.is_none().then(|| context.waker().clone());
        answer.map_or(Poll::Pending, Poll::Ready)
    }

    fn lock(&self) -> MutexGuard<'_, Unsent> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use scree_stream::{Reason, Refusal};

    use super::*;

    fn answer(accepted_through: u64, refusal: Option<Reason>) -> Answer {
        let refusal = refusal.map(|reason| Refusal { reason, next_seq: accepted_through + 1, detail: String::new() });
        Answer { accepted_through, refusal, ..Answer::default() }
    }

    #[test]
    fn a_stalled_call_keeps_its_refusal_and_the_newest_counts() {
        let mailbox = Mailbox::default();
        mailbox.put(answer(1, Some(Reason::WindowFull)));
        (2..1000).for_each(|count| _ = mailbox.put(answer(count, None)));
        let take = || mailbox.poll_take(&Context::from_waker(Waker::noop())).map(|answer| answer.accepted_through);
        assert_eq!([take(), take(), take()], [Poll::Ready(1), Poll::Ready(999), Poll::Pending]);
    }
}
