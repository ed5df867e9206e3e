//! Has the kernel kill the program's process groups when this process dies, so that no survivor is needed for that.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use rustix::io::{Errno, fcntl_dupfd_cloexec};
use rustix::process::{Pid, Resource, getrlimit, test_kill_process_group};

use super::family::{group_of, parent_of};

/// Each takes two descriptors. Further groups die only if this process or the read is left to kill them.
const PLACES_MAX: i32 = 128;
/// Beyond any that this process is likely to have inherited.
const FIRST_DESCRIPTOR_MAX: i32 = 300;

/// By process group. Dropping them kills nobody.
#[derive(Default)]
pub struct Lifelines(BTreeMap<i32, Lifeline>);

/// Whichever end of a pipe is closed first, the kernel signals the owner of the other.
///
/// A parent must die before its children, or a script would take the death of one step for the cue to its next. Kernels close
/// descriptors upwards or downwards, so the ends of a lower place lie on both sides of all higher ones.
struct Lifeline {
    place: i32,
    ends: [OwnedFd; 2],
}

impl Lifelines {
    /// Ties each group that one of them leads, and forgets those that have ended. Parents come first.
    pub fn tie(&mut self, members: impl IntoIterator<Item = Pid>) {
        self.0.retain(|&group, _| Pid::from_raw(group).map(test_kill_process_group) != Some(Err(Errno::SRCH)));
        for leader in members.into_iter().filter(|&it| group_of(it) == Some(it)) {
            let group = leader.as_raw_pid();
            if !self.0.contains_key(&group) {
                self.0
                    .extend(self.place_for(leader).and_then(|it| Lifeline::new(group, it).ok()).map(|it| (group, it)));
            }
        }
    }

    /// Behind those of all its ancestors.
    fn place_for(&self, leader: Pid) -> Option<i32> {
        let ancestors = std::iter::successors(parent_of(leader), |&it| parent_of(it));
        let places = ancestors.filter_map(|it| self.0.get(&group_of(it)?.as_raw_pid())).map(|it| it.place);
        (places.max().map_or(0, |last| last + 1)..room().1).find(|&place| self.0.values().all(|it| it.place != place))
    }
}

impl Lifeline {
    fn new(group: i32, place: i32) -> io::Result<Lifeline> {
        const F_SETSIG: libc::c_int = 10;
        let (first, places) = room();
        let ((reader, writer), last) = (io::pipe()?, first + 2 * places - 1);
        let ends = [fcntl_dupfd_cloexec(reader, first + place)?, fcntl_dupfd_cloexec(writer, last - place)?];
        let lifeline = Lifeline { place, ends };
        for (command, argument) in [(F_SETSIG, libc::SIGKILL), (libc::F_SETOWN, -group), (libc::F_SETFL, libc::O_ASYNC)]
        {
            lifeline.set(command, argument)?;
        }
        Ok(lifeline)
    }

    fn set(&self, command: libc::c_int, argument: libc::c_int) -> io::Result<()> {
        self.ends.iter().try_for_each(|end| control(end.as_fd(), command, argument))
    }
}

impl Drop for Lifeline {
    fn drop(&mut self) {
        self.set(libc::F_SETFL, 0).ok();
    }
}

/// The first descriptor and the number of places, within this process's limit.
fn room() -> (i32, i32) {
    let limit = getrlimit(Resource::Nofile).current.and_then(|it| i32::try_from(it).ok()).unwrap_or(i32::MAX);
    let first = FIRST_DESCRIPTOR_MAX.min(limit / 2);
    (first, PLACES_MAX.min((limit - first) / 2))
}

#[expect(unsafe_code, reason = "no library offers F_SETOWN or F_SETSIG safely")]
fn control(end: BorrowedFd, command: libc::c_int, argument: libc::c_int) -> io::Result<()> {
    // SAFETY: none of the commands here takes a pointer, and the descriptor is open.
    match unsafe { libc::fcntl(end.as_raw_fd(), command, argument) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
