//! A process that takes the read's offers back if the read cannot, because it is killed or stopped.
//!
//! It ends a read that is still stopped when an offer ceases to hold. One that woke would take the line for read.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use nix::sys::signal::{SigSet, Signal, kill};
use nix::unistd::Pid;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, OFlags, memfd_create};
use rustix::io::ioctl_fionread;
use scree_base::{decode, encode};

use super::consumer::state_of;
use super::pipe::{empty, pick_out, reopen};
use super::signals::ENDING;
use super::warden::Warden;

/// It acts up to so much too early.
const LOOK_GAP: Duration = Duration::from_millis(50);

pub struct Sentry {
    _process: Warden,
    /// When the first offer ceases to hold, in Unix microseconds, and then the lines that may be in the pipe.
    orders: File,
    has_lines: bool,
}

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
        Ok(Sentry { _process, orders, has_lines: false })
    }

    /// Precedes each write to the pipe.
    pub fn set_lines(&mut self, lines: &[&[u8]]) -> io::Result<()> {
        if !std::mem::replace(&mut self.has_lines, !lines.is_empty()) && lines.is_empty() {
            return Ok(());
        }
        let bytes = encode(&lines);
        self.orders.write_all_at(&bytes, size_of::<u64>() as u64)?;
        self.orders.set_len((size_of::<u64>() + bytes.len()) as u64)
    }

    pub fn set_time_left(&self, left: Duration) -> io::Result<()> {
        self.orders.write_all_at(&unix_us_after(left).to_le_bytes(), 0)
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
    let lines: Vec<Vec<u8>> = decode(bytes.get(size_of::<u64>()..).unwrap_or_default())?;
    if lines.is_empty() {
        return Ok(());
    }
    // First, so that a program in mid-line does not find the end of its input.
    let mut pipe = File::from(reopen(pipe_path, OFlags::WRONLY)?);
    let held = empty(pipe_path)?;
    // The last ones may never have been written.
    let picks = (1..=lines.len()).rev().map(|written| pick_out(&held, lines[..written].iter().map(Vec::as_slice)));
    let rest = picks.into_iter().find(|&(count, _)| count > 0).map(|(_, rest)| rest);
    Ok(pipe.write_all(rest.as_ref().unwrap_or(&held))?)
}

fn unix_us_after(wait: Duration) -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_add(wait).as_micros().try_into().unwrap_or(u64::MAX)
}
