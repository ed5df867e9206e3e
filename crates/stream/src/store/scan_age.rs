//! How long ago the whole log was last read from the device. A pass through a long one takes days.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use scree_base::Instant;
use scree_log::{Disk, Span};

use super::kept::Kept;
use super::lock;

const HOUR: Duration = Duration::from_secs(3600);
/// Of the time between two tendings. A machine that was suspended has not been running.
const STEP_MAX: Duration = Duration::from_secs(60);

/// It counts running time, which needs no clock that outlasts a start.
pub struct ScanAge {
    /// Most folders never have the register.
    hours: Kept<u64>,
    age: Duration,
    counted_at: Option<Instant>,
}

/// The passes that an operator orders, in steps.
#[derive(Default)]
pub struct OrderedScans(Mutex<Progress>);

#[derive(Default)]
struct Progress {
    /// All up to here has been read since the last pass ended.
    through: u64,
    has_ended: bool,
}

impl ScanAge {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<ScanAge> {
        let hours = Kept::<u64>::open_or_discard(disk, "unscanned")?;
        let age = Duration::from_secs(hours.get().map_or(0, |it| it.saturating_mul(HOUR.as_secs())));
        Ok(ScanAge { hours, age, counted_at: None })
    }

    pub fn advance(&mut self, now: Instant, has_pass_ended: bool) {
        let step = self.counted_at.replace(now).map_or(Duration::ZERO, |then| STEP_MAX.min(now - then));
        self.age = if has_pass_ended { Duration::ZERO } else { self.age.saturating_add(step) };
    }

    pub fn hours(&self) -> u64 {
        self.age.as_secs() / HOUR.as_secs()
    }

    pub fn keep(&mut self) -> io::Result<()> {
        if self.hours() == self.hours.get().copied().unwrap_or(0) { Ok(()) } else { self.hours.set(self.hours()) }
    }
}

impl OrderedScans {
    /// `span` has been read. A pass is whole at `end`, since the scrubber keeps up with what is newer.
    pub fn note_read(&self, span: Span, end: u64) {
        let mut progress = lock(&self.0);
        if span.first <= progress.through.saturating_add(1) {
            progress.through = progress.through.max(span.last);
            if progress.through >= end {
                *progress = Progress { through: 0, has_ended: true };
            }
        }
    }

    pub fn take_has_ended(&self) -> bool {
        std::mem::take(&mut lock(&self.0).has_ended)
    }
}

#[cfg(test)]
mod tests {
    use scree_log::SimDisk;

    use super::*;

    #[test]
    fn the_age_outlasts_a_start_and_ends_with_a_pass() {
        let disk = Arc::new(SimDisk::default());
        let mut age = ScanAge::open(disk.clone()).unwrap();
        (0..=150).for_each(|minute| age.advance(Instant::default() + STEP_MAX * minute, false));
        age.keep().unwrap();
        let mut age = ScanAge::open(disk.clone()).unwrap();
        assert_eq!(age.hours(), 2);
        age.advance(Instant::default(), true);
        age.keep().unwrap();
        assert_eq!(ScanAge::open(disk).unwrap().hours(), 0);
    }

    #[test]
    fn an_ordered_pass_counts_only_if_it_leaves_nothing_out() {
        let scans = OrderedScans::default();
        [Span::new(1, 5), Span::new(7, 9)].into_iter().for_each(|span| scans.note_read(span, 9));
        assert!(!scans.take_has_ended());
        scans.note_read(Span::new(6, 9), 9);
        assert!(scans.take_has_ended() && !scans.take_has_ended());
    }
}
