//! Printing that a signal cannot cut in the midst of a line, which a consumer could take for a whole command.
//!
//! A pipe takes a write whole if it is short, or if it fits without a wait.

use std::io::{self, Stdout, Write};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::ioctl_fionread;
use rustix::pipe::{PIPE_BUF, fcntl_getpipe_size, fcntl_setpipe_size};

/// Nothing wakes a writer when its pipe becomes empty.
const LOOK_GAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000 };

/// `lines` ends with a newline, or is empty.
pub fn print(mut lines: &[u8]) -> io::Result<()> {
    let mut output = io::stdout();
    while let Some(first) = lines.iter().position(|&byte| byte == b'\n') {
        let room = await_room(&output, first + 1)?.min(lines.len());
        let last = lines[..room].iter().rposition(|&byte| byte == b'\n').unwrap_or(first);
        output.write_all(&lines[..=last])?;
        lines = &lines[last + 1..];
    }
    Ok(())
}

/// What one write may have. It is less than the line only if this is no pipe, or one that may not grow.
fn await_room(output: &Stdout, line_bytes: usize) -> io::Result<usize> {
    let Ok(mut size) = fcntl_getpipe_size(output) else { return Ok(PIPE_BUF) };
    if size < line_bytes {
        size = fcntl_setpipe_size(output, line_bytes).unwrap_or(size);
    }
    while ioctl_fionread(output)? > 0 {
        // A pipe that nobody reads any more has an error to report, which the write will meet.
        if line_bytes <= PIPE_BUF || poll(&mut [PollFd::new(output, PollFlags::empty())], Some(&LOOK_GAP)) == Ok(1) {
            return Ok(PIPE_BUF);
        }
    }
    Ok(size)
}
