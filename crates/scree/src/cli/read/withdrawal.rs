//! Takes whole lines back out of a pipe, in steps between which another process can take over.
//!
//! All that the pipe holds moves to a second one, the *siding*. The rest of a line that the program has begun then moves
//! back. A move is one system call, so those bytes are always in just one of the two.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::OFlags;
use rustix::io::{Errno, ioctl_fionread, read};
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with, splice, tee};

use super::ends::reopen;

pub struct Withdrawal {
    pipe: OwnedFd,
    siding: OwnedFd,
    held: Vec<u8>,
}

impl Withdrawal {
    /// Goes on with one that was cut short, if the siding shows any.
    pub fn begin(pipe: BorrowedFd, siding: BorrowedFd) -> io::Result<Withdrawal> {
        let (pipe, siding) = (reopen(pipe, OFlags::RDWR)?, reopen(siding, OFlags::RDWR)?);
        // A pipe can be looked into only through a copy.
        let (size, (copy, copy_input)) = (fcntl_getpipe_size(&pipe)?, pipe_with(PipeFlags::CLOEXEC)?);
        let held = if [&siding, &copy].iter().all(|it| fcntl_setpipe_size(it, size).is_ok()) {
            if ioctl_fionread(&siding)? == 0 {
                or_nothing(splice(&pipe, None, &siding, None, size, SpliceFlags::NONBLOCK))?;
            }
            let mut held = vec![0; or_nothing(tee(&siding, &copy_input, size, SpliceFlags::NONBLOCK))?];
            File::from(copy).read_exact(&mut held)?;
            held
        } else {
            // This user's pipes are at the kernel's limit. The lines must go all the same.
            [empty(&siding)?, empty(&pipe)?].concat()
        };
        Ok(Withdrawal { pipe, siding, held })
    }

    /// All that the pipe held, with no read of the program's in between.
    pub fn held(&self) -> &[u8] {
        &self.held
    }

    /// Moves the first line of `rest` back if it was the pipe's first too, and gives the others.
    pub fn return_front<'a>(&self, rest: &'a [u8]) -> &'a [u8] {
        let front = pieces(rest).next().filter(|it| self.held.starts_with(it)).unwrap_or_default();
        &rest[splice(&self.siding, None, &self.pipe, None, front.len(), SpliceFlags::NONBLOCK).unwrap_or(0)..]
    }

    pub fn end(self) -> io::Result<()> {
        empty(&self.siding).map(drop)
    }
}

/// How many of the last `lines` are whole in `held`, and all the rest of it. That is the end of a line that the program
/// has begun, and what others have written, as standard error may.
pub fn pick_out<'a>(held: &[u8], lines: impl DoubleEndedIterator<Item = &'a [u8]>) -> (usize, Vec<u8>) {
    let (mut lines, all) = (lines.rev().peekable(), Vec::from_iter(pieces(held)));
    let mut rest = Vec::from_iter(all.iter().copied().rev().filter(|it| lines.next_if_eq(it).is_none()));
    rest.reverse();
    (all.len() - rest.len(), rest.concat())
}

/// Whether a write that ends in `next` may follow `last` into the pipe. The pipe's end must show whether it has happened.
pub fn may_follow(last: &[u8], next: &[u8]) -> bool {
    !last.ends_with(next) && !next.ends_with(last)
}

/// The `lines` without the last `unwritten`, unless `held` shows that their write has happened. See [`may_follow`].
pub fn last_written<'a>(held: &[u8], lines: &'a [Vec<u8>], unwritten: usize) -> &'a [Vec<u8>] {
    let accounts = [&lines[..lines.len().saturating_sub(unwritten)], lines];
    let ending_in = |piece: &[u8]| accounts.into_iter().find(|it| it.last().is_some_and(|last| last == piece));
    pieces(held).rev().find_map(ending_in).unwrap_or(lines)
}

fn pieces(bytes: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n')
}

fn empty(pipe: &impl AsFd) -> io::Result<Vec<u8>> {
    let mut held = vec![0; fcntl_getpipe_size(pipe)?];
    let bytes = or_nothing(read(pipe, &mut held))?;
    held.truncate(bytes);
    Ok(held)
}

fn or_nothing(bytes: Result<usize, Errno>) -> Result<usize, Errno> {
    bytes.or_else(|it| (it == Errno::AGAIN).then_some(0).ok_or(it))
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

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

    #[test]
    fn just_the_begun_line_is_left_whether_or_not_the_last_write_has_happened() {
        let words = ["open\n", "reopen\n", "shut\n", "\n"].map(Vec::from);
        let lists = (1..=4).flat_map(|count| std::iter::repeat_n(words.clone(), count).multi_cartesian_product());
        for (lines, earlier) in lists.cartesian_product(0..4).filter(|(lines, earlier)| *earlier < lines.len()) {
            if earlier > 0 && !may_follow(&lines[earlier - 1], &lines[lines.len() - 1]) {
                continue;
            }
            for written in [lines[..earlier].concat(), lines.concat()] {
                for (taken, held) in (0..=written.len()).map(|at| written.split_at(at)) {
                    let begun = pieces(held).next().filter(|_| taken.last().is_some_and(|&it| it != b'\n'));
                    let ours = last_written(held, &lines, lines.len() - earlier).iter().map(Vec::as_slice);
                    assert_eq!(pick_out(held, ours).1, begun.unwrap_or_default(), "{lines:?} {earlier} {held:?}");
                }
            }
        }
    }
}
