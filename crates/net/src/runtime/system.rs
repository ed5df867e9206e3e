//! The clocks and the chance that the transports go by, so that a simulator can run them and replay the run.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const READING_LIFE: Duration = Duration::from_micros(200);

/// By default the operating system. Keys, cookies and connection ids come from that even in a simulation.
#[derive(Clone, Default)]
pub struct System(Option<Arc<dyn Simulated>>);

/// What stands in for the operating system. The methods are those of [`System`].
pub trait Simulated: Send + Sync {
    fn now(&self) -> Instant;
    fn thread_time(&self) -> Duration;
    fn seed(&self) -> [u8; 32];
    fn note_quic_session(&self);
}

impl System {
    pub fn simulated(stand_in: Arc<dyn Simulated>) -> System {
        System(Some(stand_in))
    }

    pub fn now(&self) -> Instant {
        self.0.as_ref().map_or_else(Instant::now, |stand_in| stand_in.now())
    }

    /// It stands still while the thread is paused or waits for a core.
    pub(crate) fn thread_time(&self) -> Duration {
        self.0.as_ref().map_or_else(thread_time, |stand_in| stand_in.thread_time())
    }

    /// A new one each time, for choices that can change the course of a run.
    pub(crate) fn seed(&self) -> [u8; 32] {
        self.0.as_ref().map_or_else(rand::random, |stand_in| stand_in.seed())
    }

    /// A simulator charges for its handshake, and cannot see that in the datagrams.
    pub(crate) fn note_quic_session(&self) {
        self.0.iter().for_each(|stand_in| stand_in.note_quic_session());
    }
}

/// Reading it takes a system call, so for a moment after each reading the thread counts as having run. It can step back
/// by that much.
pub(crate) fn thread_time() -> Duration {
    thread_local! {
        /// When the clock was last asked for, until when it need not be read, and what it was said to be.
        static LATEST: Cell<Option<(Instant, Instant, Duration)>> = const { Cell::new(None) };
    }
    let (now, latest) = (Instant::now(), LATEST.get());
    let (until, time) = match latest {
        Some((at, until, time)) if now < until => (until, time + (now - at)),
        _ => {
            let reading: Duration = clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative");
            (now + READING_LIFE, reading)
        }
    };
    LATEST.set(Some((now, until, time)));
    time
}
