//! Has the allocator give freed memory back before an endpoint grows any further.
//!
//! glibc keeps what is freed for the thread that had it, and for sizes that fit. Each new role has other threads and
//! sizes, so an endpoint would hold the sum of its roles' peaks. See `journal/bugs/freed-memory-adds-up.md`.

use std::time::Duration;
use std::{fs, io, thread};

/// Half of what any endpoint is given. One stream stays below it, and so pays nothing.
const UNTRIMMED_BYTES_MAX: usize = 1 << 30;
/// How far the process may grow beyond the most that it has had in use.
const SLACK_BYTES: usize = 64 << 20;
const CHECK_GAP: Duration = Duration::from_millis(100);

/// Its thread runs for as long as the process does.
pub fn return_freed_memory() -> io::Result<()> {
    let mut ceiling = Ceiling(UNTRIMMED_BYTES_MAX);
    let watch = move || {
        loop {
            thread::sleep(CHECK_GAP);
            ceiling.enforce();
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// Of resident bytes. It never falls, since pages that are given back cost a fault each when they are needed again.
struct Ceiling(usize);

impl Ceiling {
    fn enforce(&mut self) {
        if resident_bytes().is_some_and(|bytes| bytes > self.0) {
            trim();
            self.0 = self.0.max(resident_bytes().unwrap_or(0) + SLACK_BYTES);
        }
    }
}

fn resident_bytes() -> Option<usize> {
    let pages: usize = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size())
}

#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "no library offers malloc_trim safely")]
fn trim() {
    // SAFETY: it takes no pointer, and locks each arena while it works there.
    unsafe { libc::malloc_trim(0) };
}

#[cfg(not(target_env = "gnu"))]
fn trim() {}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    const PIECES: usize = 8192;

    /// Frees all but a few small pieces between the others, which keep those from being joined.
    fn play_role(piece_bytes: usize, ceiling: &mut Ceiling) -> (usize, Vec<Vec<u8>>) {
        let make = |index: usize| {
            if index.is_multiple_of(256) {
                ceiling.enforce();
            }
            black_box((vec![1u8; piece_bytes], vec![1u8; 2000]))
        };
        let (_pieces, pins): (Vec<_>, Vec<_>) = (0..PIECES).map(make).unzip();
        (resident_bytes().unwrap(), pins)
    }

    #[test]
    fn roles_that_follow_each_other_take_no_more_than_the_largest() {
        let (before, mut ceiling) = (resident_bytes().unwrap(), Ceiling(0));
        let roles = [30_000, 32_000].map(|bytes| play_role(bytes, &mut ceiling));
        let peak = roles.iter().map(|(bytes, _)| bytes - before).max().unwrap();
        assert!(peak < PIECES * 42_000 + SLACK_BYTES, "{} MiB", peak >> 20);
    }
}
