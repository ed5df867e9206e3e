//! Keeps an address's connections on few threads, and spreads them over more while one of those would be full.
//!
//! Each further thread has to be woken for its requests, which at a moderate load costs more than it saves.

use std::cell::Cell;
use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;

const REVIEW_GAP: Duration = Duration::from_millis(50);
/// Reading a thread's CPU time takes a system call.
const SAMPLE_GAP: Duration = Duration::from_millis(5);
/// The share of a core that the connections of the fullest usual thread take, above which all are spread. They then
/// take somewhat more, which keeps them from going back and forth.
const FULL: f64 = 0.7;

thread_local! {
    /// When this thread's CPU time was last read, and what it was.
    static SAMPLE: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

pub(crate) struct Crew {
    /// Thread `n` relieves the usual thread `n % usual`.
    threads: Vec<Handle>,
    usual: usize,
    is_spread: AtomicBool,
    /// For each usual thread, what its connections have taken since the last review, wherever they ran.
    busy_ns: Vec<AtomicU64>,
    reviewed_at: Mutex<Instant>,
}

/// One connection's place. All its tasks share a thread.
#[derive(Clone)]
pub(crate) struct Post {
    crew: Arc<Crew>,
    number: usize,
}

impl Crew {
    pub fn new(threads: Vec<Handle>, usual: usize) -> Arc<Crew> {
        let busy_ns = (0..usual).map(|_| AtomicU64::new(0)).collect();
        Arc::new(Crew { threads, usual, is_spread: false.into(), busy_ns, reviewed_at: Instant::now().into() })
    }

    pub fn threads(&self) -> &[Handle] {
        &self.threads
    }

    /// Not in turn, since a client that opens two connections would then always get the same for its busy one.
    pub fn draw(self: &Arc<Crew>) -> Post {
        Post { crew: self.clone(), number: rand::rng().random_range(0..self.threads.len()) }
    }

    fn note_work(&self, usual_thread: usize, took: Duration, now: Instant) {
        self.busy_ns[usual_thread].fetch_add(took.as_nanos() as u64, Relaxed);
        let Some(mut reviewed_at) = self.reviewed_at.try_lock().ok().filter(|at| **at + REVIEW_GAP <= now) else {
            return;
        };
        let fullest = self.busy_ns.iter().map(|busy| busy.swap(0, Relaxed)).fold(0, u64::max);
        let share = Duration::from_nanos(fullest).div_duration_f64(now - std::mem::replace(&mut *reviewed_at, now));
        self.is_spread.store(share > FULL, Relaxed);
    }
}

impl Post {
    /// On the caller's thread, for good.
    pub fn here() -> Post {
        Crew::new(vec![Handle::current()], 1).draw()
    }

    /// The one that hears its socket.
    pub fn usual_thread(&self) -> &Handle {
        &self.crew.threads[self.number % self.crew.usual]
    }

    /// The task moves when it is next woken after a change.
    pub fn spawn(&self, task: impl Future + Send + 'static) {
        self.clone().resume(task.map(drop).boxed());
    }

    fn resume(self, mut task: BoxFuture<'static, ()>) {
        let thread = self.thread();
        self.crew.threads[thread].clone().spawn(async move {
            let turn = poll_fn(|context| {
                if self.thread() != thread {
                    return Poll::Ready(false);
                }
                let now = Instant::now();
                sample_cpu(now).into_iter().for_each(|took| self.crew.note_work(thread % self.crew.usual, took, now));
                task.poll_unpin(context).map(|()| true)
            });
            if !turn.await {
                self.resume(task);
            }
        });
    }

    fn thread(&self) -> usize {
        if self.crew.is_spread.load(Relaxed) { self.number } else { self.number % self.crew.usual }
    }
}

/// What this thread has taken since the last sample, if one is due. Time spent waiting for a core does not count, since
/// more threads would only wait too.
fn sample_cpu(now: Instant) -> Option<Duration> {
    if SAMPLE.get().is_some_and(|(at, _)| now < at + SAMPLE_GAP) {
        return None;
    }
    let total = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).ok()?;
    SAMPLE.replace(Some((now, total))).map(|(_, before)| total.saturating_sub(before))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use tokio::runtime::Builder;

    use super::*;

    #[test]
    fn a_task_moves_while_its_usual_thread_would_be_full_and_misses_no_wake_up() {
        let runtimes = [(); 4].map(|()| Builder::new_multi_thread().worker_threads(1).build().unwrap());
        let ids = runtimes.each_ref().map(|it| it.block_on(it.spawn(async { thread::current().id() })).unwrap());
        let crew = Crew::new(runtimes.iter().map(|it| it.handle().clone()).collect(), 2);
        // So that no review goes by the real clock.
        let mut now = Instant::now() + Duration::from_secs(3600);
        *crew.reviewed_at.lock().unwrap() = now;
        let ((ask, mut questions), (answer, answers)) = (tokio::sync::mpsc::unbounded_channel(), mpsc::channel());
        Post { crew: crew.clone(), number: 3 }.spawn(async move {
            while questions.recv().await.is_some() {
                // The turn may have begun before the review.
                tokio::task::yield_now().await;
                answer.send(thread::current().id()).unwrap();
            }
        });
        let where_after = |share: f64| {
            let span = Duration::from_secs(1000);
            now += span;
            crew.note_work(0, span.mul_f64(share), now);
            ask.send(()).unwrap();
            let answer = answers.recv().unwrap();
            ids.iter().position(|&id| id == answer).unwrap()
        };
        assert_eq!([0.6, 0.8, 0.9, 0.6, 0.8].map(where_after), [1, 3, 3, 1, 3]);
    }
}
