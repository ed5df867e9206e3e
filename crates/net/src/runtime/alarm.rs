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
    asked_at: Instant,
}

impl Alarm {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Alarm> {
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Alarm { timer, set_for: None, asked_at: Instant::now() })
    }

    /// Most deadlines are put off before they come. A needless wake costs ten times what setting the alarm does, so one
    /// that is set for sooner is left alone only while another turn is likely to come first.
    pub fn ring_by(&mut self, now: Instant, deadline: Instant) -> io::Result<()> {
        let next_turn = now + 2 * (now - std::mem::replace(&mut self.asked_at, now));
        if self
            .set_for
            .is_some_and(|set_for| now < set_for && (set_for == deadline || set_for < deadline && set_for > next_turn))
        {
            return Ok(());
        }
        let it_value = Timespec::try_from(deadline - now).map_err(io::Error::other)?;
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        self.set_for = Some(deadline);
        Ok(())
    }
}
