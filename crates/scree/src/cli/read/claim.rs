//! A lock that lets one read at a time write to a pipe, or have offers there. Lines are taken back by their bytes, so
//! another read's could pass for them.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::{FlockOperation, OFlags, fcntl_lock, flock};
use rustix::io::Errno;

use super::ends::reopen;

pub struct Claim {
    /// A write end that no other read has inherited. The lock lasts until the sentry has closed it too.
    end: OwnedFd,
    state: State,
}

#[derive(PartialEq)]
enum State {
    Released,
    Refused,
    Granted,
}

impl Claim {
    pub fn new(pipe: BorrowedFd) -> Result<Claim, Errno> {
        // A named pipe opens for writing only while it has a reader.
        let _reader = reopen(pipe, OFlags::RDONLY)?;
        Ok(Claim { end: reopen(pipe, OFlags::WRONLY)?, state: State::Released })
    }

    /// Precedes each write, and says whether that may happen.
    ///
    /// A read that waits holds a lock of the other kind, which Linux keeps apart. So the holder's backlog cannot shut it out.
    pub fn ask(&mut self) -> bool {
        let is_granted = is_free(fcntl_lock(&self.end, FlockOperation::NonBlockingLockExclusive))
            && is_free(flock(&self.end, FlockOperation::NonBlockingLockExclusive));
        if is_granted {
            fcntl_lock(&self.end, FlockOperation::Unlock).ok();
        }
        self.state = if is_granted { State::Granted } else { State::Refused };
        is_granted
    }

    pub fn is_refused(&self) -> bool {
        self.state == State::Refused
    }

    /// A read that goes on waiting keeps its turn.
    pub fn release(&mut self, goes_on_waiting: bool) {
        if self.state == State::Released {
            return;
        }
        flock(&self.end, FlockOperation::Unlock).ok();
        if !(goes_on_waiting && self.is_refused()) {
            fcntl_lock(&self.end, FlockOperation::Unlock).ok();
            self.state = State::Released;
        }
    }
}

impl AsFd for Claim {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.end.as_fd()
    }
}

/// Whether another process waits for the claim on this pipe.
pub fn is_awaited(end: BorrowedFd) -> bool {
    let is_awaited = !is_free(fcntl_lock(end, FlockOperation::NonBlockingLockExclusive));
    fcntl_lock(end, FlockOperation::Unlock).ok();
    is_awaited
}

/// A kernel without locks for pipes bars nobody.
fn is_free(attempt: Result<(), Errno>) -> bool {
    !matches!(attempt, Err(Errno::AGAIN | Errno::ACCESS))
}
