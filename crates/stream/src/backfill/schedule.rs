//! When the log is tended, and when that includes a checkpoint.

use scree_base::Instant;

use crate::limits::{
    CHECKPOINT_LATE_BYTES_MAX, CHECKPOINT_NOTE_BYTES, CHECKPOINT_PERIOD, CHECKPOINT_STEP_BYTES, REPLAY_BYTES,
    REPLAY_BYTES_MAX, TEND_BYTES, TEND_PERIOD, TORRENT_BYTES,
};

#[derive(Default)]
pub struct Schedule {
    appended_bytes: u64,
    /// That count at the last tending.
    tended_bytes: u64,
    tending: Due,
    checkpoint: Due,
    is_torrent: bool,
    /// When the tending that is out began.
    tending_since: Option<Instant>,
    backfills_turn_until: Instant,
}

/// At a time or at a count of bytes appended, whichever comes first.
#[derive(Default)]
struct Due {
    at: Instant,
    bytes: u64,
}

impl Schedule {
    pub fn note_appended(&mut self, bytes: u64) {
        self.appended_bytes += bytes;
    }

    /// A group's notes bring the next checkpoint on far sooner than batches.
    pub fn count_note(&mut self, bytes: u64) {
        self.checkpoint.bytes = self.checkpoint.bytes.saturating_sub(bytes * (REPLAY_BYTES / CHECKPOINT_NOTE_BYTES));
    }

    pub fn hurry(&mut self) {
        self.tending = Due::default();
    }

    pub fn tend_at(&self) -> Instant {
        self.tending.at
    }

    pub fn take_tending(&mut self, now: Instant) -> bool {
        let next = Due { at: now + TEND_PERIOD, bytes: self.appended_bytes + TEND_BYTES };
        let is_due = self.tending.take(now, self.appended_bytes, next);
        if is_due {
            self.is_torrent = self.appended_bytes - self.tended_bytes >= TORRENT_BYTES;
            self.tended_bytes = self.appended_bytes;
        }
        self.tending_since = is_due.then_some(now);
        is_due
    }

    /// A chore has ended. After a tending, the backfill goes first for as long as that took.
    /// On a slow disk the next tending is due already, and the two then share the time.
    pub fn note_done(&mut self, now: Instant) {
        if let Some(since) = self.tending_since.take() {
            self.backfills_turn_until = now + (now - since);
        }
    }

    pub fn is_backfills_turn(&self, now: Instant) -> bool {
        now < self.backfills_turn_until
    }

    /// The log grows so fast that spare files do not pay.
    pub fn is_torrent(&self) -> bool {
        self.is_torrent
    }

    pub fn take_overdue_checkpoint(&mut self) -> bool {
        let is_overdue = self.appended_bytes >= self.checkpoint.bytes + CHECKPOINT_LATE_BYTES_MAX;
        if is_overdue {
            self.checkpoint.bytes = self.appended_bytes;
        }
        is_overdue
    }

    pub fn take_checkpoint(&mut self, now: Instant, counts_bytes: usize) -> bool {
        let steps = 1 + (counts_bytes / CHECKPOINT_STEP_BYTES) as u32;
        let bytes = REPLAY_BYTES_MAX.min(REPLAY_BYTES * u64::from(steps));
        let next = Due { at: now + CHECKPOINT_PERIOD * steps, bytes: self.appended_bytes + bytes };
        self.checkpoint.take(now, self.appended_bytes, next)
    }
}

impl Due {
    fn take(&mut self, now: Instant, bytes: u64, next: Due) -> bool {
        let is_due = now >= self.at || bytes >= self.bytes;
        if is_due {
            *self = next;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const COUNTS_BYTES: usize = crate::PRODUCERS_MAX * crate::producers::Counts::ENTRY_BYTES;

    /// A start holds all that follows the checkpoint in memory, beside the names, and has 2 GB.
    #[test]
    fn the_most_names_leave_a_start_no_more_than_600_mb_to_replay() {
        let mut schedule = Schedule::default();
        assert!(schedule.take_checkpoint(Instant::START, COUNTS_BYTES));
        schedule.note_appended(600_000_000);
        assert!(schedule.take_checkpoint(Instant::START, COUNTS_BYTES));
    }

    #[test]
    fn a_torrent_begins_at_half_the_rated_load_and_ends_with_it() {
        let (mut schedule, mut now) = (Schedule::default(), Instant::START);
        let torrents = [4, 410, 15, 41, 0].map(|megabytes_per_s| {
            for _ in 0..250 {
                now += Duration::from_millis(1);
                schedule.note_appended(megabytes_per_s * 1000);
                schedule.take_tending(now);
            }
            schedule.is_torrent()
        });
        assert_eq!(torrents, [false, true, false, true, false]);
    }
}
