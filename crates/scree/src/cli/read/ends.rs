//! Further ends of a pipe.

use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

use rustix::fs::{Mode, OFlags, open};
use rustix::io::Errno;

/// The new end never waits, and shares neither flags nor locks with any other.
pub fn reopen(path: BorrowedFd, access: OFlags) -> Result<OwnedFd, Errno> {
    open(format!("/proc/self/fd/{}", path.as_raw_fd()), access | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
}
