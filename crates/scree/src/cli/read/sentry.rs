//! A process that takes the read's offers back if the read cannot, because it is killed or stopped.
//!
//! It shares the read's claim on the pipe, so no other read writes there before it is done. It ends a read that is still
//! stopped when an offer ceases to hold. One that woke would write the line late or take it for read, and a standby may need
//! the pipe.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use nix::sys::signal::{SigSet, Signal, kill};
use nix::unistd::Pid;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::ioctl_fionread;
use scree_base::encode;

use super::claim::is_awaited;
use super::consumer::state_of;
use super::signals::ENDING;
use super::warden::Warden;
use super::withdrawal::{Withdrawal, last_written, pick_out};

/// It acts up to so much too early.
const LOOK_GAP: Duration = Duration::from_millis(50);
/// For a read that is held up otherwise than by a signal, as by a debugger.
const IDLE_LOOKS_MAX: u32 = 10;
/// A kill can cut the write of a list short, so a new one never covers the last. The file is sparse.
const LIST_PLACES: [u64; 2] = [1 << 12, 1 << 26];

pub struct Sentry {
    process: Warden,
    /// The [`Stakes`], and further on the lines that were on offer at the last write to the pipe.
    orders: File,
    list_place: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Stakes {
    /// When the first offer ceases to hold.
    until_unix_us: u64,
    list_place: u64,
    /// How many of the list's last lines are still on offer.
    offered: u64,
    /// How many of those are just being written.
    unwritten: u64,
}

/// Its standard input ends with the read and is the siding, its output is the pipe, and its error output is the orders.
#[derive(clap::Args)]
pub struct Guard {
    #[arg(value_parser = clap::value_parser!(i32).range(1..))]
    read: i32,
}

impl Sentry {
    pub fn start(claim: BorrowedFd) -> io::Result<Sentry> {
        let orders = File::from(memfd_create("scree offers", MemfdFlags::CLOEXEC)?);
        let outputs = [claim.try_clone_to_owned()?.into(), orders.try_clone()?.into()];
        let process = Warden::spawn(["guard", &std::process::id().to_string()], outputs)?;
        Ok(Sentry { process, orders, list_place: LIST_PLACES[0] })
    }

    /// Follows each change of the offers, and precedes the write of the last `unwritten` of them.
    pub fn brief<'a>(
        &mut self,
        left: Duration,
        offers: impl ExactSizeIterator<Item = &'a [u8]>,
        unwritten: usize,
    ) -> io::Result<()> {
        let offered = offers.len() as u64;
        if unwritten > 0 {
            self.list_place = LIST_PLACES[usize::from(self.list_place == LIST_PLACES[0])];
            self.orders.write_all_at(&encode(&Vec::from_iter(offers)), self.list_place)?;
        }
        let (until_unix_us, list_place, unwritten) = (unix_us_after(left), self.list_place, unwritten as u64);
        self.orders.write_all_at(&encode(&Stakes { until_unix_us, list_place, offered, unwritten }), 0)
    }

    /// Takes back as many of the last offers as the program has not begun to read. Also gives what others had written to
    /// the pipe, which is to go back there.
    pub fn withdraw<'a>(
        &mut self,
        pipe: BorrowedFd,
        offers: impl DoubleEndedIterator<Item = &'a [u8]>,
    ) -> io::Result<(usize, Vec<u8>)> {
        let withdrawal = Withdrawal::begin(pipe, self.process.input())?;
        let (count, rest) = pick_out(withdrawal.held(), offers);
        let rest = withdrawal.return_front(&rest).to_vec();
        // With the siding empty, the sentry would begin anew, and could take that front for an offer.
        self.brief(Duration::MAX, std::iter::empty(), 0)?;
        withdrawal.end().map(|()| (count, rest))
    }
}

impl Guard {
    pub fn run(self) -> Result<()> {
        SigSet::from_iter(ENDING).thread_block()?;
        let orders = File::from(io::stderr().as_fd().try_clone_to_owned()?);
        let (input, pipe, gap) = (io::stdin(), io::stdout(), LOOK_GAP.try_into()?);
        let (process, mut idle_looks) = (PathBuf::from(format!("/proc/{}", self.read)), 0);
        while poll(&mut [PollFd::new(&input, PollFlags::empty())], Some(&gap)) != Ok(1) {
            let due = Stakes::read(&orders).ok().filter(|it| it.until_unix_us < unix_us_after(LOOK_GAP));
            // One that only waits for a core will see to its offers as soon as this process could.
            let state = due.as_ref().and_then(|_| state_of(&process)).filter(|&state| state != 'R');
            // A healthy read whose lines are short-lived is always about to be due, and never overdue for long.
            let is_overdue = due.as_ref().is_some_and(|it| it.until_unix_us < unix_us_after(Duration::ZERO));
            idle_looks = if state.is_some() && is_overdue { idle_looks + 1 } else { 0 };
            if (state == Some('T') || idle_looks > IDLE_LOOKS_MAX)
                && (due.is_some_and(|it| it.unwritten > 0) || ioctl_fionread(&pipe)? > 0 || is_awaited(pipe.as_fd()))
            {
                kill(Pid::from_raw(self.read), Signal::SIGKILL).ok();
            }
        }
        take_back(orders)
    }
}

impl Stakes {
    fn read(orders: &File) -> io::Result<Stakes> {
        let mut bytes = [0; size_of::<Stakes>()];
        orders.read_exact_at(&mut bytes, 0).and_then(|()| Stakes::try_from_slice(&bytes))
    }
}

fn take_back(mut orders: File) -> Result<()> {
    let Stakes { list_place, offered, unwritten, .. } = Stakes::read(&orders)?;
    let mut pipe = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if offered == 0 {
        return Ok(());
    }
    orders.seek(SeekFrom::Start(list_place))?;
    let lines = Vec::<Vec<u8>>::deserialize_reader(&mut io::BufReader::new(orders))?;
    let lines = &lines[lines.len().saturating_sub(offered as usize)..];
    let withdrawal = Withdrawal::begin(pipe.as_fd(), io::stdin().as_fd())?;
    let written = last_written(withdrawal.held(), lines, unwritten as usize);
    let (_, rest) = pick_out(withdrawal.held(), written.iter().map(Vec::as_slice));
    Ok(pipe.write_all(&rest)?)
}

fn unix_us_after(wait: Duration) -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_add(wait).as_micros().try_into().unwrap_or(u64::MAX)
}
