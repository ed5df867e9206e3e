//! A process that takes the read's offers back if the read cannot, because it is killed or stopped.
//!
//! It shares the read's claim on the pipe, so no other read writes there before it is done. It ends a read that is still
//! stopped when an offer ceases to hold. One that woke would write the line late or take it for read, and a standby may need
//! the pipe.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::process::{Child, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use nix::sys::signal::SigSet;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::ioctl_fionread;
use rustix::process::{Pid, Resource, Signal, getrlimit, kill_process};
use scree_api::BootTime;
use scree_base::encode;

use super::claim::is_awaited;
use super::family::state_of;
use super::signals::ENDING;
use super::warden::helper;
use super::withdrawal::{Withdrawal, last_written, pick_out};

/// It acts up to so much too early.
const LOOK_GAP: Duration = Duration::from_millis(50);
/// For a read that is held up otherwise than by a signal, as by a debugger.
const IDLE_LOOKS_MAX: u32 = 10;
const FIRST_LIST_PLACE: u64 = size_of::<Stakes>() as u64;

/// It is dismissed when this is dropped.
pub struct Sentry {
    process: Child,
    /// The [`Stakes`], and further on the lines that were on offer at the last write to the pipe.
    orders: File,
    /// A kill can cut the write of a list short, so a new one never covers this.
    list: Range<u64>,
    /// The kernel's limit on files counts for the orders too, and is enforced by a signal.
    orders_bytes_max: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Stakes {
    /// When the first offer ceases to hold, by both [`clocks_us`]. Deadlines go by the one, and leases by the other.
    until_us: [u64; 2],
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
    pub fn start(claim: BorrowedFd) -> Result<Sentry> {
        let orders = File::from(memfd_create("scree offers", MemfdFlags::CLOEXEC)?);
        let (pipe, same_orders) = (claim.try_clone_to_owned()?, orders.try_clone()?);
        let process = helper("guard").stdin(Stdio::piped()).stdout(pipe).stderr(same_orders).spawn();
        let process = process.context("cannot start the process that takes lines back for this one")?;
        let orders_bytes_max = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
        Ok(Sentry { process, orders, list: FIRST_LIST_PLACE..FIRST_LIST_PLACE, orders_bytes_max })
    }

    /// Fails if it has died. The read can still take its offers back.
    pub fn check(&mut self) -> Result<()> {
        let status = self.process.try_wait()?.map(|status| status.to_string());
        ensure!(
            status.is_none(),
            "the process that takes lines back for this one has died ({})",
            status.unwrap_or_default()
        );
        Ok(())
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
            let list = encode(&Vec::from_iter(offers));
            let fits_before = FIRST_LIST_PLACE + list.len() as u64 <= self.list.start;
            let place = if fits_before { FIRST_LIST_PLACE } else { self.list.end };
            if place + list.len() as u64 > self.orders_bytes_max {
                return Err(io::Error::other("`ulimit -f` leaves no room for the list of lines to take back"));
            }
            self.orders.write_all_at(&list, place)?;
            self.list = place..place + list.len() as u64;
        } else if self.list.is_empty() {
            return Ok(());
        }
        let (until_us, list_place, unwritten) = (clocks_us(left), self.list.start, unwritten as u64);
        self.orders.write_all_at(&encode(&Stakes { until_us, list_place, offered, unwritten }), 0)
    }

    /// Takes back as many of the last offers as the program has not begun to read. Also gives what others had written to
    /// the pipe, which is to go back there.
    pub fn withdraw<'a>(
        &mut self,
        pipe: BorrowedFd,
        offers: impl DoubleEndedIterator<Item = &'a [u8]>,
    ) -> io::Result<(usize, Vec<u8>)> {
        let withdrawal =
            Withdrawal::begin(pipe, self.process.stdin.as_ref().expect("it is piped until the wait").as_fd())?;
        let (count, rest) = pick_out(withdrawal.held(), offers);
        let rest = withdrawal.return_front(&rest).to_vec();
        // With the siding empty, the sentry would begin anew, and could take that front for an offer.
        self.brief(Duration::MAX, std::iter::empty(), 0)?;
        withdrawal.end().map(|()| (count, rest))
    }
}

impl Drop for Sentry {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

impl Guard {
    pub fn run(self) -> Result<()> {
        SigSet::from_iter(ENDING).thread_block()?;
        let orders = File::from(io::stderr().as_fd().try_clone_to_owned()?);
        let (input, pipe, gap) = (io::stdin(), io::stdout(), LOOK_GAP.try_into()?);
        let (process, mut idle_looks) = (Pid::from_raw(self.read).expect("it is positive"), 0);
        while poll(&mut [PollFd::new(&input, PollFlags::empty())], Some(&gap)) != Ok(1) {
            let due = Stakes::read(&orders).ok().filter(|it| it.is_due_within(LOOK_GAP));
            // One that only waits for a core will see to its offers as soon as this process could.
            let state = due.as_ref().and_then(|_| state_of(process)).filter(|&state| state != 'R');
            // A healthy read whose lines are short-lived is always about to be due, and never overdue for long.
            let is_overdue = due.as_ref().is_some_and(|it| it.is_due_within(Duration::ZERO));
            idle_looks = if state.is_some() && is_overdue { idle_looks + 1 } else { 0 };
            if (state == Some('T') || idle_looks > IDLE_LOOKS_MAX)
                && (due.is_some_and(|it| it.unwritten > 0) || ioctl_fionread(&pipe)? > 0 || is_awaited(pipe.as_fd()))
            {
                kill_process(process, Signal::KILL).ok();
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

    fn is_due_within(&self, wait: Duration) -> bool {
        self.until_us.into_iter().zip(clocks_us(wait)).any(|(until, then)| until < then)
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

/// What the wall clock and [`BootTime`] will show after that wait.
fn clocks_us(wait: Duration) -> [u64; 2] {
    let clocks = [SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), BootTime::now().0];
    clocks.map(|now| now.saturating_add(wait).as_micros().try_into().unwrap_or(u64::MAX))
}
