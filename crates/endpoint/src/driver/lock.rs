//! The stream's lock, at which the clients' threads seldom sleep (`journal/clients-threads.md`).
//!
//! A request holds it for microseconds, and to wake a thread takes a hundred. So a thread spins before it sleeps. A receipt
//! or a commit holds it for longer, and calls read no request meanwhile, which leaves their threads to other work.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

/// About the CPU time of sleeping and being woken.
const SPIN_MAX: Duration = Duration::from_micros(50);
const PAUSES_PER_TRY: usize = 16;

pub struct Lock<T> {
    state: Mutex<T>,
    /// Those that hold it for long, or are about to.
    long_holders: AtomicUsize,
    awaiting_lull: Mutex<Vec<Waker>>,
}

impl<T> Lock<T> {
    pub fn new(state: T) -> Lock<T> {
        Lock { state: state.into(), long_holders: 0.into(), awaiting_lull: Mutex::default() }
    }

    pub fn hold_briefly(&self) -> MutexGuard<'_, T> {
        let mut since = None;
        loop {
            if let Ok(state) = self.state.try_lock() {
                return state;
            }
            if since.get_or_insert_with(Instant::now).elapsed() > SPIN_MAX {
                return self.state.lock().expect("a panic in the machine is not survived");
            }
            (0..PAUSES_PER_TRY).for_each(|_| std::hint::spin_loop());
        }
    }

    pub fn hold_for_long<R>(&self, work: impl FnOnce(&mut T) -> R) -> R {
        self.long_holders.fetch_add(1, Ordering::SeqCst);
        let result = work(&mut self.hold_briefly());
        self.long_holders.fetch_sub(1, Ordering::SeqCst);
        let wakers = std::mem::take(&mut *self.awaiting_lull());
        wakers.into_iter().for_each(Waker::wake);
        result
    }

    /// It is ready while nobody holds the lock for long.
    pub fn poll_lull(&self, context: &Context) -> Poll<()> {
        let is_lull = || self.long_holders.load(Ordering::SeqCst) == 0;
        match (!is_lull()).then(|| self.awaiting_lull()).filter(|_| !is_lull()) {
            Some(mut wakers) => wakers.push(context.waker().clone()),
            None => return Poll::Ready(()),
        }
        Poll::Pending
    }

    fn awaiting_lull(&self) -> MutexGuard<'_, Vec<Waker>> {
        self.awaiting_lull.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::task::Wake;

    use super::*;

    #[derive(Default)]
    struct Wakings(AtomicUsize);

    impl Wake for Wakings {
        fn wake(self: Arc<Wakings>) {
            self.0.fetch_add(1, Ordering::SeqCst);
        }
    }

    #[test]
    fn only_a_long_hold_keeps_calls_waiting_and_its_end_wakes_them() {
        let (lock, wakings) = (Lock::new(()), Arc::<Wakings>::default());
        let waker = Waker::from(wakings.clone());
        let look = || (lock.poll_lull(&Context::from_waker(&waker)).is_ready(), wakings.0.load(Ordering::SeqCst));
        assert_eq!(lock.hold_for_long(|()| look()), (false, 0));
        let _state = lock.hold_briefly();
        assert_eq!(look(), (true, 1));
    }
}
