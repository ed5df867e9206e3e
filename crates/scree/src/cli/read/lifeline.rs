//! Has the kernel kill the program's process groups when this process dies, so that no survivor is needed for that.

use std::collections::BTreeMap;
use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use rustix::io::Errno;
use rustix::process::{Pid, getpgid, test_kill_process_group};

/// Each takes two descriptors. Further groups die only if this process or the read is left to kill them.
const GROUPS_MAX: usize = 128;

/// By process group. Dropping them kills nobody.
#[derive(Default)]
pub struct Lifelines(BTreeMap<i32, Lifeline>);

/// Whichever end of a pipe is closed first, the kernel signals the owner of the other.
struct Lifeline(PipeReader, PipeWriter);

impl Lifelines {
    /// Ties each group that one of them leads, and forgets those that have ended.
    pub fn tie(&mut self, members: impl IntoIterator<Item = Pid>) {
        self.0.retain(|&group, _| Pid::from_raw(group).map(test_kill_process_group) != Some(Err(Errno::SRCH)));
        for group in members.into_iter().filter(|&it| getpgid(Some(it)) == Ok(it)).map(Pid::as_raw_pid) {
            if self.0.len() < GROUPS_MAX && !self.0.contains_key(&group) {
                self.0.extend(Lifeline::new(group).map(|it| (group, it)));
            }
        }
    }
}

impl Lifeline {
    fn new(group: i32) -> io::Result<Lifeline> {
        const F_SETSIG: libc::c_int = 10;
        let lifeline = io::pipe().map(|(reader, writer)| Lifeline(reader, writer))?;
        for (command, argument) in [(F_SETSIG, libc::SIGKILL), (libc::F_SETOWN, -group), (libc::F_SETFL, libc::O_ASYNC)]
        {
            lifeline.set(command, argument)?;
        }
        Ok(lifeline)
    }

    fn set(&self, command: libc::c_int, argument: libc::c_int) -> io::Result<()> {
        control(self.0.as_fd(), command, argument).and(control(self.1.as_fd(), command, argument))
    }
}

impl Drop for Lifeline {
    fn drop(&mut self) {
        self.set(libc::F_SETFL, 0).ok();
    }
}

#[expect(unsafe_code, reason = "no library offers F_SETOWN or F_SETSIG safely")]
fn control(end: BorrowedFd, command: libc::c_int, argument: libc::c_int) -> io::Result<()> {
    // SAFETY: none of the commands here takes a pointer, and the descriptor is open.
    match unsafe { libc::fcntl(end.as_raw_fd(), command, argument) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
