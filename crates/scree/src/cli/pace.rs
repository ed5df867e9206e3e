//! Keeps lines from ageing in a pipe, since a heartbeat, a lease or a verdict of freshness holds only for a moment.
//!
//! The next portion is made only once the consumer has taken the last. One that is slow gets a line at a time.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use super::whole_lines::{Looks, is_closed, pipe_bytes};

/// A portion is what the consumer manages in this time, by the last one, and at most twice that one.
const PORTION_TIME: Duration = Duration::from_millis(250);
const PORTION_BYTES_MAX: usize = 48 << 10;
const STOP_CHECK_GAP: Duration = Duration::from_millis(250);
const CLOSE_CHECK_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pace {
    /// A portion ends with the line that passes this.
    portion_bytes: usize,
    /// The size of the portion that is yet to be taken, and when it was printed.
    offered: Option<(usize, Instant)>,
    /// The size of the last that was, and when.
    taken: Option<(usize, Instant)>,
}

impl Pace {
    /// `None` unless the output is a pipe.
    pub fn of_output() -> Option<Pace> {
        pipe_bytes(&io::stdout()).map(|_| Pace::default())
    }

    pub fn portion_bytes(&self) -> usize {
        self.portion_bytes
    }

    pub fn has_been_read(&self) -> bool {
        self.taken.is_some()
    }

    pub fn note_printed(&mut self, bytes: usize) {
        self.offered = Some((bytes, Instant::now()));
    }

    /// Says whether the consumer has taken the last portion within `patience`, or is gone.
    pub fn await_taken(&mut self, patience: Duration) -> bool {
        let Some((bytes, printed_at)) = self.offered else { return true };
        let (output, mut looks) = (io::stdout(), Looks::default());
        while pipe_bytes(&output) > Some(0) && looks.await_next(&output) {
            if printed_at.elapsed() > patience {
                return false;
            }
        }
        if let Some((done_bytes, taken_at)) = self.taken.filter(|_| bytes > 0) {
            let growth = PORTION_TIME.div_duration_f32(taken_at.elapsed()).min(2.0);
            self.portion_bytes = PORTION_BYTES_MAX.min((done_bytes as f32 * growth) as usize);
        }
        self.offered = None;
        self.taken = (bytes > 0).then(|| (bytes, Instant::now())).or(self.taken);
        true
    }

    /// The same, with patience until the consumer is stopped. One that hangs cannot be told from a slow one.
    pub fn await_taken_unless_frozen(&mut self) -> bool {
        let mut patience = STOP_CHECK_GAP;
        while !self.await_taken(patience) {
            if is_consumer_stopped() {
                return false;
            }
            patience += STOP_CHECK_GAP;
        }
        true
    }
}

/// Returns once nobody reads the output any more.
pub async fn await_close() {
    while !is_closed(&io::stdout(), Duration::ZERO) {
        tokio::time::sleep(CLOSE_CHECK_GAP).await;
    }
}

/// Whether a signal or a debugger has stopped a process that has the pipe open. Those of other users do not show.
fn is_consumer_stopped() -> bool {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_stopped = |stat: String| stat.rsplit_once(") ").is_some_and(|(_, state)| state.starts_with(['T', 't']));
    let Ok(pipe) = fs::read_link("/proc/self/fd/1") else { return false };
    entries(Path::new("/proc"))
        .filter(|process| fs::read_to_string(process.join("stat")).is_ok_and(is_stopped))
        .flat_map(|process| entries(&process.join("fd")))
        .any(|descriptor| fs::read_link(descriptor).is_ok_and(|it| it == pipe))
}
