//! The signals that end a read. They must not leave a line, or a program, that nobody answers for.

use std::fs;

use anyhow::Result;
use nix::sys::signal::{SigSet, SigmaskHow, Signal, raise};
use scree_node::process::{flush_log, write_in_background};
use tokio::task::spawn_blocking;

pub const ENDING: [Signal; 4] = [Signal::SIGHUP, Signal::SIGINT, Signal::SIGQUIT, Signal::SIGTERM];

/// A hung standard error must not hold up a line that is judged, or one that is to be taken back. The thread that waits for
/// it instead takes no signals.
pub fn start_log() -> Result<()> {
    let mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    write_in_background()?;
    Ok(mask.thread_set_mask()?)
}

/// From now on they go to `handle`, unless they are ignored, as under `nohup`. The thread that prints must call it.
pub fn catch(handle: impl Fn(Signal) + Send + 'static) -> nix::Result<()> {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|it| u64::from_str_radix(it.strip_prefix("SigIgn:")?.trim(), 16).ok());
    let signals = SigSet::from_iter(ENDING.into_iter().filter(|&it| ignored.unwrap_or(0) >> (it as u8 - 1) & 1 == 0));
    signals.thread_block()?;
    spawn_blocking(move || std::iter::from_fn(|| signals.wait().ok()).for_each(handle));
    Ok(())
}

/// Whoever sent it sees that it has ended this process.
pub fn end_by(signal: Signal) -> nix::Result<()> {
    flush_log();
    raise(signal)?;
    SigSet::from(signal).thread_unblock()
}
