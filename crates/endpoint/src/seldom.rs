//! Spares a busy task the futures that hardly ever wake it.
//!
//! A task looks at all that it waits for each time it runs. Among hundreds of connections, each such look misses the cache.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::FutureExt;
use futures_util::task::AtomicWaker;

/// Polls its future only once that has asked for it.
pub struct Seldom<F> {
    future: F,
    bell: Arc<Bell>,
}

struct Bell {
    has_rung: AtomicBool,
    task: AtomicWaker,
}

impl<F> Seldom<F> {
    pub fn new(future: F) -> Seldom<F> {
        Seldom { future, bell: Arc::new(Bell { has_rung: true.into(), task: AtomicWaker::new() }) }
    }
}

impl<F: Future + Unpin> Future for Seldom<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        self.bell.task.register(context.waker());
        if !self.bell.has_rung.swap(false, Ordering::AcqRel) {
            return Poll::Pending;
        }
        let bell = Waker::from(self.bell.clone());
        self.future.poll_unpin(&mut Context::from_waker(&bell))
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Bell>) {
        self.has_rung.store(true, Ordering::Release);
        self.task.wake();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn it_is_polled_at_first_and_after_each_waking() {
        let (polls, (ring, mut rung)) = (Cell::new(0), tokio::sync::oneshot::channel());
        let mut seldom = Seldom::new(std::future::poll_fn(|context| {
            polls.set(polls.get() + 1);
            rung.poll_unpin(context)
        }));
        assert!((0..3).all(|_| (&mut seldom).now_or_never().is_none()));
        ring.send(7).unwrap();
        assert_eq!((seldom.now_or_never(), polls.get()), (Some(Ok(7)), 2));
    }
}
