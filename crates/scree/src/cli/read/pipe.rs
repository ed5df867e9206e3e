//! Standard output, from which a line can be taken back for as long as it waits in a pipe.

use std::fs::File;
use std::io::{self, Stdout};
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::ioctl_fionread;
use rustix::param::page_size;
use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};
use rustix::stdio::dup2_stdout;

use super::claim::Claim;
use super::signals::ENDING;
use crate::cli::whole_lines::{self, LOOK_GAP_MAX, Looks, is_closed, kind_of, pipe_room};

/// The most that Linux grants by default.
const BATCH_PIPE_BYTES: usize = 1 << 20;
const NO_WITHDRAWAL: &str = "lines that can go out of date cannot be taken back from a socket, or from another user's \
    pipe. Use `--exec` for a program that acts on them, or `| cat` for one that only keeps a record";

pub struct Output {
    stdout: Stdout,
    /// `None` for a file or a terminal, where a line is a record of the moment at which it was written.
    pipe: Option<Pipe>,
    is_socket: bool,
    looks: Looks,
}

struct Pipe {
    claim: Option<Claim>,
    usual_size: usize,
    /// As after `2>&1`. A warning must not wait for room then, since no line is taken back meanwhile.
    has_stderr: bool,
    /// These would leave a line in the pipe that nobody answers for.
    fatal: SigSet,
    /// Readable while one of those is held back.
    signals: SignalFd,
    holds_signals: bool,
}

impl Output {
    pub fn of_stdout(are_signals_caught: bool) -> Result<Output> {
        let stdout = io::stdout();
        let pipe = fcntl_getpipe_size(&stdout).ok().map(|usual_size| {
            let fatal = SigSet::from_iter(ENDING.into_iter().filter(|_| !are_signals_caught).chain([Signal::SIGTSTP]));
            let signals = SignalFd::with_flags(&fatal, SfdFlags::SFD_CLOEXEC)?;
            let [own, other] = [fstat(&stdout), fstat(io::stderr())].map(|it| it.map(|it| (it.st_dev, it.st_ino)));
            let claim = Claim::new(stdout.as_fd()).ok();
            anyhow::Ok(Pipe { claim, usual_size, has_stderr: own == other, fatal, signals, holds_signals: false })
        });
        let is_socket = kind_of(&stdout)? == FileType::Socket;
        Ok(Output { stdout, pipe: pipe.transpose()?, is_socket, looks: Looks::default() })
    }

    pub fn is_pipe(&self) -> bool {
        self.pipe.is_some()
    }

    pub fn has_stderr(&self) -> bool {
        self.pipe.as_ref().is_some_and(|pipe| pipe.has_stderr)
    }

    /// Fails if a line would wait for a program where it cannot be taken back.
    pub fn check_withdrawal(&self) -> Result<()> {
        match &self.pipe {
            Some(pipe) => pipe.claim.as_ref().map(drop).context(NO_WITHDRAWAL),
            None if self.is_socket => bail!(NO_WITHDRAWAL),
            None => Ok(()),
        }
    }

    /// Only a pipe of this user's has one.
    pub fn claim(&mut self) -> Option<&mut Claim> {
        self.pipe.as_mut()?.claim.as_mut()
    }

    /// What the program has yet to read.
    pub fn held_bytes(&self) -> io::Result<usize> {
        Ok(if self.is_pipe() { ioctl_fionread(&self.stdout)? as usize } else { 0 })
    }

    /// Sizes the pipe for so many lines at a time, or for any number, and says what it takes without a wait. One of a
    /// single page wakes its writer just when it is empty.
    pub fn make_room(&self, lines: Option<usize>) -> io::Result<usize> {
        let Some(pipe) = &self.pipe else { return Ok(usize::MAX) };
        let size_for = |lines| if lines == 1 && !pipe.has_stderr { page_size() } else { BATCH_PIPE_BYTES };
        let wanted = lines.map_or(pipe.usual_size, size_for);
        let mut size = fcntl_getpipe_size(&self.stdout)?;
        if size < wanted || size > wanted && lines.is_some() {
            size = fcntl_setpipe_size(&self.stdout, wanted).unwrap_or(size);
        }
        Ok(pipe_room(size, self.held_bytes()?) / if pipe.has_stderr { 2 } else { 1 })
    }

    /// Says whether anybody still reads.
    pub fn print(&mut self, lines: &[u8]) -> io::Result<bool> {
        self.looks = Looks::default();
        match whole_lines::print(lines) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
            printed => printed.map(|()| true),
        }
    }

    /// Waits a moment, and at most `wait`, for the program to read. Says whether anybody still does.
    pub fn pause(&mut self, wait: Duration) -> bool {
        if fcntl_getpipe_size(&self.stdout) != Ok(page_size()) || self.claim().is_some_and(|it| it.is_refused()) {
            return self.looks.await_next_within(&self.stdout, wait);
        }
        let mut events = [PollFd::new(&self.stdout, PollFlags::OUT)];
        poll(&mut events, wait.min(LOOK_GAP_MAX).try_into().ok().as_ref()).ok();
        !events[0].revents().contains(PollFlags::ERR)
    }

    pub fn is_closed(&self) -> bool {
        is_closed(&self.stdout, Duration::ZERO)
    }

    /// While they are held, signals that end this process wait, and show in [`Output::has_signal`].
    pub fn hold_signals(&mut self, holds: bool) -> nix::Result<()> {
        let Some(pipe) = self.pipe.as_mut().filter(|pipe| pipe.holds_signals != holds) else { return Ok(()) };
        pipe.holds_signals = holds;
        if holds { pipe.fatal.thread_block() } else { pipe.fatal.thread_unblock() }
    }

    pub fn has_signal(&self) -> bool {
        let is_pending =
            |pipe: &Pipe| poll(&mut [PollFd::new(&pipe.signals, PollFlags::IN)], Some(&Default::default()));
        self.pipe.as_ref().is_some_and(|pipe| pipe.holds_signals && is_pending(pipe) == Ok(1))
    }

    /// Tells the program that the lines have ended.
    pub fn close(&mut self) -> Result<()> {
        self.hold_signals(false)?;
        if let Some(pipe) = &mut self.pipe {
            pipe.claim = None;
            // Another command may write to it next.
            self.make_room(None)?;
            dup2_stdout(File::options().write(true).open("/dev/null")?)?;
        }
        Ok(())
    }
}
