//! Tells when the time of day has been set. Nothing else shows a process that its machine has been resumed from a
//! snapshot.

use std::io;
use std::os::fd::OwnedFd;

use rustix::io::Errno;
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

pub struct ClockSteps {
    /// It never rings, and becomes readable when the kernel cancels it.
    pub timer: OwnedFd,
}

impl ClockSteps {
    pub fn watch() -> io::Result<ClockSteps> {
        let timer = time::timerfd_create(TimerfdClockId::Realtime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        let never = Itimerspec { it_interval: Timespec::default(), it_value: Timespec { tv_sec: 1 << 33, tv_nsec: 0 } };
        time::timerfd_settime(&timer, TimerfdTimerFlags::ABSTIME | TimerfdTimerFlags::CANCEL_ON_SET, &never)?;
        Ok(ClockSteps { timer })
    }

    /// Returns whether there has been one since the last call.
    pub fn take(&self) -> bool {
        rustix::io::read(&self.timer, &mut [0; 8]) == Err(Errno::CANCELED)
    }
}
