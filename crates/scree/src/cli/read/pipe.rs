//! Standard output, from which a line can be taken back for as long as it waits in a pipe.

use std::fs::File;
use std::io::{self, Stdout};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, Mode, OFlags, fstat, open};
use rustix::io::{Errno, ioctl_fionread, read};
use rustix::param::page_size;
use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};
use rustix::stdio::dup2_stdout;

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
    /// It is neither end. A read end would hide that the program has gone, and a write end that the lines have ended.
    path: Option<OwnedFd>,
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
            let path = open("/proc/self/fd/1", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
            let fatal = SigSet::from_iter(ENDING.into_iter().filter(|_| !are_signals_caught).chain([Signal::SIGTSTP]));
            let signals = SignalFd::with_flags(&fatal, SfdFlags::SFD_CLOEXEC)?;
            let [own, other] = [fstat(&stdout), fstat(io::stderr())].map(|it| it.map(|it| (it.st_dev, it.st_ino)));
            anyhow::Ok(Pipe { path, usual_size, has_stderr: own == other, fatal, signals, holds_signals: false })
        });
        let is_socket = kind_of(&stdout)? == FileType::Socket;
        Ok(Output { stdout, pipe: pipe.transpose()?, is_socket, looks: Looks::default() })
    }

    pub fn is_pipe(&self) -> bool {
        self.pipe.is_some()
    }

    /// Fails if a line would wait for a program where it cannot be taken back.
    pub fn check_withdrawal(&self) -> Result<()> {
        match &self.pipe {
            Some(pipe) => pipe.open(OFlags::RDONLY).map(drop).context(NO_WITHDRAWAL),
            None if self.is_socket => bail!(NO_WITHDRAWAL),
            None => Ok(()),
        }
    }

    /// For [`reopen`].
    pub fn pipe_path(&self) -> Option<BorrowedFd<'_>> {
        self.pipe.as_ref()?.path().ok()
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

    /// Takes back as many of these lines, which were printed last, as the program has not begun to read.
    pub fn withdraw<'a>(&mut self, lines: impl DoubleEndedIterator<Item = &'a [u8]>) -> io::Result<usize> {
        let Some(pipe) = &self.pipe else { return Ok(0) };
        let (count, rest) = pick_out(&empty(pipe.path()?)?, lines);
        self.print(&rest).map(|_| count)
    }

    /// Waits a moment, and at most `wait`, for the program to read. Says whether anybody still does.
    pub fn pause(&mut self, wait: Duration) -> bool {
        if fcntl_getpipe_size(&self.stdout) != Ok(page_size()) {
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
        if self.is_pipe() {
            // Another command may write to it next.
            self.make_room(None)?;
            dup2_stdout(File::options().write(true).open("/dev/null")?)?;
        }
        Ok(())
    }

    /// Whether a program has the pipe open, also after [`Output::close`].
    pub fn has_reader(&self) -> bool {
        let end = self.pipe.as_ref().and_then(|pipe| pipe.open(OFlags::WRONLY).ok());
        end.is_some_and(|end| !is_closed(&end, Duration::ZERO))
    }
}

impl Pipe {
    fn open(&self, access: OFlags) -> Result<OwnedFd, Errno> {
        reopen(self.path()?, access)
    }

    fn path(&self) -> Result<BorrowedFd<'_>, Errno> {
        self.path.as_ref().map(AsFd::as_fd).ok_or(Errno::NOENT)
    }
}

pub fn reopen(path: BorrowedFd, access: OFlags) -> Result<OwnedFd, Errno> {
    open(format!("/proc/self/fd/{}", path.as_raw_fd()), access | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
}

/// One read takes all that the pipe holds, with no read of the program's in between.
pub fn empty(path: BorrowedFd) -> Result<Vec<u8>, Errno> {
    let end = reopen(path, OFlags::RDONLY)?;
    let mut held = vec![0; fcntl_getpipe_size(&end)?];
    let bytes = read(end, &mut held).or_else(|it| (it == Errno::AGAIN).then_some(0).ok_or(it))?;
    held.truncate(bytes);
    Ok(held)
}

/// How many of the last `lines` are whole in `held`, and all the rest of it. That is the end of a line that the program
/// has begun, and what others have written, as standard error may.
pub fn pick_out<'a>(held: &[u8], lines: impl DoubleEndedIterator<Item = &'a [u8]>) -> (usize, Vec<u8>) {
    let (mut lines, all) = (lines.rev().peekable(), Vec::from_iter(held.split_inclusive(|&byte| byte == b'\n')));
    let mut rest = Vec::from_iter(all.iter().copied().rev().filter(|it| lines.next_if_eq(it).is_none()));
    rest.reverse();
    (all.len() - rest.len(), rest.concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_lines_of_our_own_are_taken_back() {
        let cases = [
            ("open\nreopen\nshut\n", 3, ""),
            ("open\nshut\n", 1, "open\n"),
            ("\nreopen\nwarning\nshut\nwarning\n", 2, "\nwarning\nwarning\n"),
            ("t\n", 0, "t\n"),
            ("", 0, ""),
        ];
        for (held, count, rest) in cases {
            let lines = ["open\n", "reopen\n", "shut\n"].map(str::as_bytes);
            assert_eq!(pick_out(held.as_bytes(), lines.into_iter()), (count, rest.into()), "{held:?}");
        }
    }
}
