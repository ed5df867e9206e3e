//! The clock of leases and heartbeats. `Instant` stands still while a Linux machine is suspended, and they run out meanwhile.

use std::ops::{Add, Sub};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// A moment, as the time since this machine was booted. Nobody can set that clock, and it counts a suspend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BootTime(pub Duration);

impl BootTime {
    pub fn now() -> BootTime {
        BootTime(clock_gettime(CLOCK).try_into().expect("this clock is never negative"))
    }

    pub fn elapsed(self) -> Duration {
        BootTime::now() - self
    }
}

impl Add<Duration> for BootTime {
    type Output = BootTime;

    fn add(self, span: Duration) -> BootTime {
        BootTime(self.0.saturating_add(span))
    }
}

/// Zero if the other is later.
impl Sub for BootTime {
    type Output = Duration;

    fn sub(self, other: BootTime) -> Duration {
        self.0.saturating_sub(other.0)
    }
}
