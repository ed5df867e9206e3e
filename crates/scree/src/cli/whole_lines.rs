//! Printing that a signal cannot cut in the midst of a line, which a consumer could take for a whole command.
//!
//! A pipe takes a write whole if it is short, or if it fits without a wait.

use std::io::{self, Stdout};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionread, write};
use rustix::param::page_size;
use rustix::pipe::{PIPE_BUF, fcntl_getpipe_size, fcntl_setpipe_size};

/// Nothing wakes a writer when its pipe has room for a given line.
const LOOK_GAP_NS_MIN: i64 = 100_000;
const LOOK_GAP_NS_MAX: i64 = 20_000_000;

/// `lines` ends with a newline, or is empty.
pub fn print(mut lines: &[u8]) -> io::Result<()> {
    let output = io::stdout();
    while let Some(first) = lines.iter().position(|&byte| byte == b'\n') {
        let room = await_room(&output, first + 1)?.min(lines.len());
        let last = lines[..room].iter().rposition(|&byte| byte == b'\n').unwrap_or(first);
        write_all(&output, &lines[..=last])?;
        lines = &lines[last + 1..];
    }
    Ok(())
}

/// Waits for room even if another program has made the output non-blocking, as Node.js does.
fn write_all(output: &Stdout, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match write(output, bytes) {
            Err(Errno::AGAIN | Errno::INTR) => _ = poll(&mut [PollFd::new(output, PollFlags::OUT)], None),
            written => bytes = &bytes[written?..],
        }
    }
    Ok(())
}

/// What one write may have. It is less than the line only if this is no pipe, or one that may not grow.
fn await_room(output: &Stdout, line_bytes: usize) -> io::Result<usize> {
    let Ok(mut size) = fcntl_getpipe_size(output) else { return Ok(PIPE_BUF) };
    if size < line_bytes {
        size = fcntl_setpipe_size(output, line_bytes).unwrap_or(size);
    }
    let mut gap = Timespec { tv_sec: 0, tv_nsec: LOOK_GAP_NS_MIN };
    loop {
        // A pipe counts pages. Any two in a row hold one's worth, but for those at the ends.
        let held = ioctl_fionread(output)? as usize;
        let room = if held == 0 { size } else { size.saturating_sub(2 * held + 3 * page_size()).max(PIPE_BUF) };
        // A pipe that nobody reads any more has an error to report, which the write will meet.
        if room >= line_bytes.min(size) || poll(&mut [PollFd::new(output, PollFlags::empty())], Some(&gap)) == Ok(1) {
            return Ok(room);
        }
        gap.tv_nsec = LOOK_GAP_NS_MAX.min(2 * gap.tv_nsec);
    }
}
