//! A timer finer than `epoll_wait`'s whole milliseconds.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Instant;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

pub(crate) struct Alarm {
    timer: OwnedFd,
    set_for: Option<Instant>,
}

impl Alarm {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Alarm> {
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Alarm { timer, set_for: None })
    }

    /// A deadline that has been put off or dropped is followed too. That takes 3 µs, and a needless wake up to 100.
    /// It must lie after `now`.
    pub fn set(&mut self, now: Instant, deadline: Option<Instant>) -> io::Result<()> {
        if self.set_for == deadline {
            return Ok(());
        }
        let it_value = Timespec::try_from(deadline.unwrap_or(now) - now).map_err(io::Error::other)?;
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        self.set_for = deadline;
        Ok(())
    }
}
