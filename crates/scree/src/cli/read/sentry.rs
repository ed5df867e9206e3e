//! A process that takes the read's offers back if the read cannot, because it is killed or stopped.
//!
//! It ends a read that is still stopped when an offer ceases to hold. One that woke would take the line for read.

use std::cmp::max_by_key;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use borsh::BorshDeserialize;
use nix::sys::signal::{SigSet, Signal, kill};
use nix::unistd::Pid;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, OFlags, memfd_create};
use rustix::io::ioctl_fionread;
use scree_base::encode;

use super::consumer::state_of;
use super::pipe::{empty, pick_out, reopen};
use super::signals::ENDING;
use super::warden::Warden;

/// It acts up to so much too early.
const LOOK_GAP: Duration = Duration::from_millis(50);

pub struct Sentry {
    _process: Warden,
    /// The [`Stakes`], and then the lines that were on offer at the last write to the pipe.
    orders: File,
}

/// When the first offer ceases to hold in Unix microseconds, how many of the last lines are still on offer, and how many of
/// those are just being written.
type Stakes = [u64; 3];

/// Its standard input ends with the read, its output is the orders, and its error output is the path of the pipe.
#[derive(clap::Args)]
pub struct Guard {
    #[arg(value_parser = clap::value_parser!(i32).range(1..))]
    read: i32,
}

impl Sentry {
    pub fn start(pipe_path: BorrowedFd) -> io::Result<Sentry> {
        let orders = File::from(memfd_create("scree offers", MemfdFlags::CLOEXEC)?);
        let outputs = [orders.try_clone()?.into(), pipe_path.try_clone_to_owned()?.into()];
        let _process = Warden::spawn(["guard", &std::process::id().to_string()], outputs)?;
        Ok(Sentry { _process, orders })
    }

    /// Follows each change of the offers, and precedes the write of the last `unwritten` of them.
    pub fn brief<'a>(
        &self,
        left: Duration,
        offers: impl ExactSizeIterator<Item = &'a [u8]>,
        unwritten: usize,
    ) -> io::Result<()> {
        let stakes: Stakes = [unix_us_after(left), offers.len() as u64, unwritten as u64];
        let bytes = if unwritten == 0 { encode(&stakes) } else { encode(&(stakes, Vec::from_iter(offers))) };
        self.orders.write_all_at(&bytes, 0)
    }
}

impl Guard {
    pub fn run(self) -> Result<()> {
        SigSet::from_iter(ENDING).thread_block()?;
        let (input, orders) = (io::stdin(), File::from(io::stdout().as_fd().try_clone_to_owned()?));
        let (pipe, gap) = (io::stderr(), LOOK_GAP.try_into()?);
        while poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&gap)) != Ok(1) {
            let mut until = [0; size_of::<u64>()];
            let is_due =
                orders.read_exact_at(&mut until, 0).is_ok() && u64::from_le_bytes(until) < unix_us_after(LOOK_GAP);
            if is_due && state_of(Path::new(&format!("/proc/{}", self.read))) == Some('T') && has_unread(pipe.as_fd()) {
                kill(Pid::from_raw(self.read), Signal::SIGKILL).ok();
            }
        }
        take_back(orders, pipe.as_fd())
    }
}

fn has_unread(pipe_path: BorrowedFd) -> bool {
    reopen(pipe_path, OFlags::RDONLY).and_then(ioctl_fionread).is_ok_and(|bytes| bytes > 0)
}

fn take_back(mut orders: File, pipe_path: BorrowedFd) -> Result<()> {
    let mut bytes = Vec::new();
    orders.rewind().and_then(|()| orders.read_to_end(&mut bytes))?;
    // What follows them is left from longer orders.
    let ([_, offered, unwritten], lines) = <(Stakes, Vec<Vec<u8>>)>::deserialize(&mut &bytes[..])?;
    let lines = &lines[lines.len().saturating_sub(offered as usize)..];
    if lines.is_empty() {
        return Ok(());
    }
    // First, so that a program in mid-line does not find the end of its input.
    let mut pipe = File::from(reopen(pipe_path, OFlags::WRONLY)?);
    Ok(pipe.write_all(&rest_of(&empty(pipe_path)?, lines, unwritten as usize))?)
}

/// The last write has happened whole or not at all, and the true account explains more lines.
fn rest_of(held: &[u8], lines: &[Vec<u8>], unwritten: usize) -> Vec<u8> {
    let pick = |written: usize| pick_out(held, lines[..written].iter().map(Vec::as_slice));
    max_by_key(pick(lines.len().saturating_sub(unwritten)), pick(lines.len()), |&(count, _)| count).1
}

fn unix_us_after(wait: Duration) -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_add(wait).as_micros().try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_gap_is_left_whether_or_not_the_last_write_has_happened() {
        let lines = ["open\n", "shut\n", "open\n"].map(Vec::from);
        for held in ["open\nshut\n", "shut\n", "open\nshut\nopen\n", "shut\nopen\n"] {
            assert_eq!(rest_of(held.as_bytes(), &lines, 1), b"", "{held:?}");
        }
    }
}
