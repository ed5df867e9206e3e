//! Keeps lines from ageing in a pipe, since a heartbeat, a lease or a verdict of freshness holds only for a moment.
//!
//! The next portion is made only once the consumer has taken the last. One that is slow gets a line or two at a time.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::consumer;
use super::cycle::Cycle;
use super::whole_lines::{Looks, is_closed, pipe_bytes};

/// A portion is what the consumer manages in this time, by the last one, and at most twice that one.
const PORTION_TIME: Duration = Duration::from_millis(250);
const PORTION_BYTES_MAX: usize = 48 << 10;
/// A portion that follows the last so soon was waiting for it.
const BACKLOG_GAP_MAX: Duration = Duration::from_millis(50);
const STOP_CHECK_GAP: Duration = Duration::from_millis(250);
const CLOSE_CHECK_GAP: Duration = Duration::from_millis(100);

/// A consumer's time may go by either.
#[derive(Clone, Copy, Default)]
pub struct Portion {
    pub lines: usize,
    pub bytes: usize,
}

#[derive(Default)]
pub struct Pace {
    /// A portion ends with the line that reaches this.
    portion: Portion,
    cycle: Cycle,
    printed_bytes: u64,
    /// The portion that is yet to be taken, and when it was printed.
    offered: Option<(Portion, Instant)>,
    /// The last that was, and its stay in the pipe.
    taken: Option<(Portion, Range<Instant>)>,
}

impl Portion {
    pub const ALL: Portion = Portion { lines: usize::MAX, bytes: usize::MAX };
}

impl Pace {
    /// `None` unless the output is a pipe.
    pub fn of_output() -> Option<Pace> {
        pipe_bytes(&io::stdout()).map(|_| Pace::default())
    }

    /// What may be added to the portion.
    pub fn room(&self) -> Portion {
        let Portion { lines, bytes } = self.offered.map(|(offered, _)| offered).unwrap_or_default();
        Portion { lines: self.portion.lines.saturating_sub(lines), bytes: self.portion.bytes.saturating_sub(bytes) }
    }

    pub fn has_room(&self) -> bool {
        matches!(self.room(), Portion { lines: 1.., bytes: 1.. })
    }

    /// Whether the consumer may be waiting for this process to end. A later stage of a shell's pipeline cannot be.
    pub fn may_await_exit(&self) -> bool {
        pipe_bytes(&io::stdout()) >= Some(self.printed_bytes) && consumer::may_be_ancestor()
    }

    pub fn note_printed(&mut self, portion: Portion) {
        self.printed_bytes += portion.bytes as u64;
        let (offered, _) = self.offered.get_or_insert((Portion::default(), Instant::now()));
        offered.lines += portion.lines;
        offered.bytes += portion.bytes;
    }

    /// Says whether the consumer has taken the last portion within `patience`, or is gone.
    pub fn await_taken(&mut self, patience: Duration) -> bool {
        let Some((portion, printed_at)) = self.offered else { return true };
        let (output, mut looks) = (io::stdout(), Looks::default());
        while pipe_bytes(&output) > Some(0) && looks.await_next(&output) {
            if printed_at.elapsed() > patience {
                return false;
            }
        }
        self.offered = None;
        if portion.lines > 0 {
            self.note_taken(portion, printed_at..Instant::now());
        }
        true
    }

    fn note_taken(&mut self, portion: Portion, stay: Range<Instant>) {
        let Some((done, earlier)) = self.taken.replace((portion, stay.clone())) else { return };
        if stay.start - earlier.end < BACKLOG_GAP_MAX {
            self.cycle.note(stay.end - stay.start, done.lines);
        }
        // Some consumers work while they take a portion, and others afterwards.
        let work = (stay.end - earlier.end).max(earlier.end - earlier.start).saturating_sub(self.cycle.time());
        let growth = PORTION_TIME.div_duration_f32(work).min(2.0);
        let [lines, bytes] = [done.lines, done.bytes].map(|count| (count as f32 * growth) as usize);
        self.portion = Portion { lines, bytes: bytes.min(PORTION_BYTES_MAX) };
    }

    /// The same, with patience until the consumer is stopped. One that hangs cannot be told from a slow one.
    pub fn await_taken_unless_frozen(&mut self) -> bool {
        let mut patience = STOP_CHECK_GAP;
        while !self.await_taken(patience) {
            if consumer::is_stopped() {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The lines of each portion that a consumer gets from an endless backlog.
    fn portions(mut millis: impl FnMut(usize) -> usize) -> Vec<usize> {
        let (mut pace, mut now, mut lines) = (Pace::default(), Instant::now(), 0);
        let next = |_| {
            let printed_at = now;
            now += Duration::from_millis(millis(lines) as u64);
            lines = pace.portion.lines.clamp(1, 1000);
            pace.note_taken(Portion { lines, bytes: lines }, printed_at..now);
            lines
        };
        (0..200).map(next).collect()
    }

    #[test]
    fn a_slow_consumer_gets_two_lines_at_most() {
        let portions = portions(|lines| 400 * lines);
        assert_eq!(portions.iter().max(), Some(&2));
    }

    #[test]
    fn a_few_hard_lines_do_not_pass_for_a_cycle() {
        let mut millis = std::iter::repeat_n(5000, 4).chain(std::iter::repeat(400));
        let portions = portions(|lines| millis.by_ref().take(lines).sum());
        assert_eq!(portions.iter().max(), Some(&2));
    }

    #[test]
    fn an_uneven_cycle_is_one_too() {
        for cycles in [[300, 900, 500, 850, 700], [100, 500, 450, 200, 400]] {
            let mut cycles = cycles.into_iter().cycle();
            let portions = portions(|_| cycles.next().unwrap());
            assert!(portions[50..].iter().all(|&lines| lines > 100), "{portions:?}");
        }
    }

    #[test]
    fn one_with_a_cycle_soon_gets_what_it_manages_beside_that() {
        for cycle in [200, 500, 5000] {
            let portions = portions(|lines| cycle + 5 * lines);
            assert!(portions[20..].iter().all(|lines| (45..=55).contains(lines)), "{portions:?}");
        }
    }
}
