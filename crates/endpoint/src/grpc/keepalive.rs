//! Fills each silence of a call that has asked for that.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use scree_api::KEEPALIVE_HEADER;
use tokio::time::{Instant, Sleep, sleep};
use tonic::Request;

const GAP: Duration = Duration::from_secs(3);

pub struct Keepalive {
    /// It is set again only once it has ended, and not for each answer.
    timer: Option<Pin<Box<Sleep>>>,
    silent_since: Option<Instant>,
}

impl Keepalive {
    pub fn of<T>(request: &Request<T>) -> Keepalive {
        let timer = request.metadata().contains_key(KEEPALIVE_HEADER).then(|| Box::pin(sleep(GAP)));
        Keepalive { timer, silent_since: None }
    }

    /// Passes on what the call has to say, or else `filler` when that is due.
    pub fn fill<T>(&mut self, context: &mut Context, next: Poll<T>, filler: impl FnOnce() -> T) -> Poll<T> {
        let Some(timer) = self.timer.as_mut().filter(|_| next.is_pending()) else {
            self.silent_since = None;
            return next;
        };
        let due = *self.silent_since.get_or_insert_with(Instant::now) + GAP;
        loop {
            ready!(timer.as_mut().poll(context));
            if timer.deadline() >= due {
                self.silent_since = None;
                return Poll::Ready(filler());
            }
            timer.as_mut().reset(due);
        }
    }
}
