//! Printing that a signal cannot cut in the midst of a line, which a consumer could take for a whole command.
//!
//! A pipe or a socket takes a write whole if it fits without a wait. A write to a file stops at the next page once a
//! signal is fatal, so all that can be held back are.

use std::fs::File;
use std::io::{self, Stdout};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use nix::sys::signal::{SigSet, SigmaskHow, Signal};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat, ftruncate, tell};
use rustix::io::{Errno, ioctl_fionread, write};
use rustix::net::sockopt::{set_socket_send_buffer_size, socket_send_buffer_size};
use rustix::param::page_size;
use rustix::pipe::{PIPE_BUF, fcntl_getpipe_size, fcntl_setpipe_size};

const LOOK_GAP_MIN: Duration = Duration::from_micros(50);
pub const LOOK_GAP_MAX: Duration = Duration::from_millis(20);
/// A socket is ready once a third of its buffer is free, and its packets take more than their content.
const SOCKET_BUFFER_LINES: usize = 4;

/// The pauses of a wait for a pipe. Nothing wakes a writer when that has room for a given line, or is empty.
#[derive(Default)]
pub struct Looks {
    waited: Duration,
}

impl Looks {
    /// Says whether anybody still reads. If not, the next write meets the error.
    pub fn await_next_within(&mut self, output: &Stdout, wait: Duration) -> bool {
        let gap = (self.waited / 4).clamp(LOOK_GAP_MIN, LOOK_GAP_MAX).min(wait);
        self.waited += gap;
        !is_closed(output, gap)
    }
}

/// Fails if the output is added to a file whose last line is cut short. The next newline would make that look whole.
pub fn check_start() -> io::Result<()> {
    let (output, mut last) = (io::stdout(), [b'\n']);
    if kind_of(&output)?.is_file()
        && fcntl_getfl(&output)?.contains(OFlags::APPEND)
        && let Ok(file) = File::open("/proc/self/fd/1")
    {
        file.read_at(&mut last, file.metadata()?.len().saturating_sub(1))?;
    }
    let words = "the output file ends in mid-line, as after a kill or a power cut; remove that line first";
    (last == [b'\n']).then_some(()).ok_or_else(|| io::Error::other(words))
}

/// For all threads but the one that prints. Any of them could otherwise take a signal, and end the process.
pub fn leave_signals_to_printer() {
    let mut signals = SigSet::all();
    // Without this one, a job in the background that reads its terminal fails, instead of waiting.
    signals.remove(Signal::SIGTTIN);
    signals.thread_block().ok();
}

/// `lines` ends with a newline, or is empty.
pub fn print(mut lines: &[u8]) -> io::Result<()> {
    let output = io::stdout();
    let await_room = match kind_of(&output)? {
        FileType::RegularFile => return print_to_file(&output, lines),
        FileType::Socket => await_socket_room,
        _ => await_pipe_room,
    };
    while let Some(first) = lines.iter().position(|&byte| byte == b'\n') {
        let room = await_room(&output, first + 1)?.min(lines.len());
        let last = lines[..room].iter().rposition(|&byte| byte == b'\n').unwrap_or(first);
        write_all(&output, &mut &lines[..=last])?;
        lines = &lines[last + 1..];
    }
    Ok(())
}

/// What a pipe is sure to take without a wait. It counts pages, and any two in a row hold one's worth, but for those at
/// the ends.
pub fn pipe_room(size: usize, held: usize) -> usize {
    if held == 0 { size } else { size.saturating_sub(2 * held + 3 * page_size()) }
}

/// Whether its reader is gone, or goes within `wait`.
pub fn is_closed(output: &impl AsFd, wait: Duration) -> bool {
    poll(&mut [PollFd::new(output, PollFlags::empty())], wait.try_into().ok().as_ref()) == Ok(1)
}

pub fn kind_of(output: &Stdout) -> io::Result<FileType> {
    Ok(FileType::from_raw_mode(fstat(output)?.st_mode))
}

/// Takes back the front of a line for which the disk has had no room.
fn print_to_file(output: &Stdout, lines: &[u8]) -> io::Result<()> {
    let (mask, mut rest) = (SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?, lines);
    let outcome = write_all(output, &mut rest);
    let front = lines[..lines.len() - rest.len()].iter().rev().take_while(|&&byte| byte != b'\n').count() as u64;
    if front > 0
        && let Ok(end) = tell(output)
        && fstat(output).is_ok_and(|file| file.st_size as u64 == end)
    {
        ftruncate(output, end.saturating_sub(front)).ok();
    }
    mask.thread_set_mask()?;
    outcome
}

/// Waits for room even if another program has made the output non-blocking, as Node.js does.
fn write_all(output: &Stdout, bytes: &mut &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match write(output, bytes) {
            Err(Errno::AGAIN | Errno::INTR) => await_ready(output),
            written => *bytes = &bytes[written?..],
        }
    }
    Ok(())
}

fn await_ready(output: &Stdout) {
    poll(&mut [PollFd::new(output, PollFlags::OUT)], None).ok();
}

/// What one write may have. That is too little for the line only if the system's limit on buffers is.
fn await_socket_room(output: &Stdout, line_bytes: usize) -> io::Result<usize> {
    if socket_send_buffer_size(output)? < SOCKET_BUFFER_LINES * line_bytes {
        set_socket_send_buffer_size(output, SOCKET_BUFFER_LINES * line_bytes)?;
    }
    await_ready(output);
    Ok(PIPE_BUF)
}

/// What one write may have. It is less than the line only if this is no pipe, or one that may not grow.
fn await_pipe_room(output: &Stdout, line_bytes: usize) -> io::Result<usize> {
    let Ok(mut size) = fcntl_getpipe_size(output) else { return Ok(PIPE_BUF) };
    if size < line_bytes {
        size = fcntl_setpipe_size(output, line_bytes).unwrap_or(size);
    }
    let mut looks = Looks::default();
    loop {
        let room = pipe_room(size, ioctl_fionread(output)? as usize).max(PIPE_BUF);
        if room >= line_bytes.min(size) || !looks.await_next_within(output, LOOK_GAP_MAX) {
            return Ok(room);
        }
    }
}
