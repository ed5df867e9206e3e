//! The clock that all processes of one host share.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// A process can be preempted between reading the two clocks, but hardly this many times in a row.
const CALIBRATIONS: usize = 8;

/// The standard library reads the same clock, but hides its zero.
static ZERO: LazyLock<Instant> = LazyLock::new(|| {
    let estimate = |_| {
        let reading = Duration::try_from(clock_gettime(ClockId::Monotonic)).expect("the clock starts at zero");
        Instant::now() - reading
    };
    (0..CALIBRATIONS).map(estimate).min().expect("there is a calibration")
});

pub fn now() -> Duration {
    ZERO.elapsed()
}

pub fn instant(time: Duration) -> Instant {
    *ZERO + time
}

/// The CPU time of the calling thread.
pub fn thread_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("the clock starts at zero")
}

/// The form in which a time passes between processes.
pub fn to_nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}
