//! How long ago each position was saved, by the time in which readers were served, as this end or the one that has
//! backfilled it has counted that.
//!
//! Neither the wall clock nor a file's date counts, since one wrong reading would delete for good. Every error here
//! makes a message seem younger than it is: time spent down, a stamp that was merged, an old or a lost register.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::Instant;
use scree_log::{Disk, Span, Spans};

use super::kept::Kept;
use crate::limits::{AGE_STAMPS, AGE_STEP_MAX, AGES_PERIOD_MAX, AGES_UNSYNCED_SHARE};
use crate::retention::Age;

const NAME: &str = "ages";

pub struct Ages {
    kept: Kept<Timeline>,
    timeline: Timeline,
    /// By this incarnation's own time, served or not.
    since_start: Timeline,
    /// The running time at this start.
    start_ms: u64,
    /// How far the folder went then. The far end knows no better how old that is here.
    found_through: u64,
    counted_until: Option<Instant>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Timeline {
    /// Over all starts.
    running_ms: u64,
    /// Oldest first. Their number is fixed, so that the register needs no more room on a full disk.
    stamps: [Stamp; AGE_STAMPS],
}

/// All up to `position` was saved by that running time.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Stamp {
    position: u64,
    running_ms: u64,
}

impl Ages {
    /// Stamps past `saved` are left from a folder that was overwritten, and those positions may be used again.
    pub fn open(disk: Arc<dyn Disk>, saved: u64) -> io::Result<Ages> {
        let kept = Kept::open_or_discard(disk, NAME)?;
        let timeline: Timeline = kept.get().cloned().unwrap_or_default();
        let (start_ms, since_start) = (timeline.running_ms, Timeline::default());
        let mut ages = Ages { kept, start_ms, found_through: saved, timeline, since_start, counted_until: None };
        ages.cut_after(saved);
        Ok(ages)
    }

    pub fn cut_after(&mut self, position: u64) {
        self.found_through = self.found_through.min(position);
        self.timeline
            .stamps
            .iter_mut()
            .chain(&mut self.since_start.stamps)
            .for_each(|stamp| stamp.position = stamp.position.min(position));
    }

    /// Counts the time since the last call, as far as it lies after `ageing_since`. `keep` is the age that is to be told
    /// most finely. Up to `lag` of what later calls count may have passed already, and is not of the newest positions.
    pub fn advance(&mut self, now: Instant, ageing_since: Option<Instant>, saved: u64, keep: Duration, lag: Duration) {
        let last = self.counted_until.replace(now).unwrap_or(now);
        let step = |since: Instant| {
            millis(now.since_start()).saturating_sub(millis(since.since_start())).min(millis(AGE_STEP_MAX))
        };
        let aged_ms = ageing_since.map_or(0, |since| step(since.max(last)));
        self.timeline.running_ms = self.timeline.running_ms.saturating_add(aged_ms);
        self.timeline.stamp_at(self.timeline.running_ms.saturating_add(millis(lag)), saved, millis(keep));
        self.since_start.running_ms += step(last);
        self.since_start.stamp(saved, 0);
    }

    pub fn list(&self) -> Vec<Age> {
        self.list_at(self.timeline.running_ms)
    }

    fn list_at(&self, running_ms: u64) -> Vec<Age> {
        let age = |stamp: &Stamp| Age { position: stamp.position, ms: running_ms.saturating_sub(stamp.running_ms) };
        self.timeline.stamps.iter().filter(|stamp| stamp.position > 0).map(age).collect()
    }

    /// Takes the far end's ages of what this folder has missed, or a backfill would start them all anew.
    ///
    /// They make the folder's own messages older too. So the time since the last missed one is left out, in which this
    /// end may have been down. The far end has counted already what [`Ages::advance`] counts up to `lag` later.
    pub fn merge(&mut self, far: &[Age], held: &Spans, saved: u64, keep: Duration, lag: Duration) {
        let first = self.found_through + 1;
        let lacked_through = held.gaps_in(Span::new(first, saved)).iter().next_back().map_or(0, |hole| hole.last);
        let missed = Span::new(first, if first == 1 { u64::MAX } else { lacked_through });
        let far = || far.iter().filter(|age| missed.contains(age.position));
        let down_ms = far().map(|age| age.ms).min().filter(|_| first > 1).unwrap_or(0);
        let caught_up_ms = self.timeline.running_ms.saturating_add(millis(lag));
        let mut ages = self.list_at(caught_up_ms);
        ages.extend(far().map(|&age| Age { ms: age.ms - down_ms, ..age }));
        ages.sort_by_key(|age| Reverse(age.ms));
        let caught_up_ms = caught_up_ms.max(ages.first().map_or(0, |oldest| oldest.ms));
        let running_ms = caught_up_ms - millis(lag);
        self.start_ms += running_ms - self.timeline.running_ms;
        self.timeline = Timeline { running_ms, ..Timeline::default() };
        ages.iter()
            .for_each(|age| self.timeline.stamp_at(caught_up_ms - age.ms, age.position.min(saved), millis(keep)));
    }

    /// All up to this position was saved at least `age` ago.
    pub fn older_than(&self, age: Duration) -> u64 {
        self.timeline.older_than(millis(age))
    }

    /// The same, but also by time in which nobody was served. Nothing may be deleted for that.
    pub fn stored_longer_than(&self, time: Duration) -> u64 {
        self.older_than(time).max(self.since_start.older_than(millis(time)))
    }

    /// Writes often after a start and seldom later, so that even a short incarnation adds most of its time.
    pub fn keep(&mut self) -> io::Result<()> {
        let running_ms = self.timeline.running_ms;
        let period_ms = ((running_ms - self.start_ms) / AGES_UNSYNCED_SHARE).min(millis(AGES_PERIOD_MAX));
        let is_due = self.kept.get().is_none_or(|kept| running_ms - kept.running_ms >= period_ms);
        if is_due { self.kept.set(self.timeline.clone()) } else { Ok(()) }
    }

    pub fn mend(&mut self) -> io::Result<()> {
        self.kept.mend()
    }
}

impl Timeline {
    fn stamp(&mut self, position: u64, keep_ms: u64) {
        self.stamp_at(self.running_ms, position, keep_ms);
    }

    /// Makes room by dropping the stamp whose positions lose the least share of their age by that.
    fn stamp_at(&mut self, at_ms: u64, position: u64, keep_ms: u64) {
        let Timeline { running_ms, stamps } = self;
        if position <= stamps[AGE_STAMPS - 1].position {
            return;
        }
        let loss = |index: &usize| {
            let (before, after) = (stamps[index - 1].running_ms, stamps[index + 1].running_ms);
            let age_ms = running_ms.saturating_sub(after).max(keep_ms).max(1);
            after.saturating_sub(before) as f64 / age_ms as f64
        };
        let dropped = (1..AGE_STAMPS - 1).min_by(|a, b| loss(a).total_cmp(&loss(b))).expect("there are many");
        stamps.copy_within(dropped + 1.., dropped);
        stamps[AGE_STAMPS - 1] = Stamp { position, running_ms: at_ms };
    }

    fn older_than(&self, age_ms: u64) -> u64 {
        let is_old = |stamp: &&Stamp| self.running_ms.saturating_sub(stamp.running_ms) >= age_ms;
        self.stamps.iter().rfind(is_old).map_or(0, |stamp| stamp.position)
    }
}

impl Default for Timeline {
    fn default() -> Timeline {
        Timeline { running_ms: 0, stamps: [Stamp::default(); AGE_STAMPS] }
    }
}

fn millis(span: Duration) -> u64 {
    span.as_millis().try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sender then spends the last 2 s, which the receiver has counted already.
    #[test]
    fn an_age_that_a_sender_takes_over_gains_nothing_from_the_time_that_it_has_yet_to_spend() {
        let (mut ages, second) =
            (Ages::open(Arc::new(scree_log::SimDisk::default()), 0).unwrap(), Duration::from_secs(1));
        let (keep, lag) = (10 * second, 2 * second);
        ages.advance(Instant::START, None, 0, keep, lag);
        ages.merge(&[Age { position: 5, ms: 9000 }], &Spans::default(), 5, keep, lag);
        ages.advance(Instant::START + lag, Some(Instant::START), 5, keep, lag);
        assert_eq!([9 * second, keep].map(|age| ages.older_than(age)), [5, 0]);
    }

    /// One position is saved each second, for three days.
    #[test]
    fn an_age_is_never_overstated_and_understated_by_little() {
        const DAY_S: u64 = 86_400;
        for (keep_s, asked_s, error_max) in [(DAY_S, DAY_S, 0.02), (0, DAY_S, 0.1), (0, 600, 0.1)] {
            let mut timeline = Timeline::default();
            for second in 1..=3 * DAY_S {
                timeline.running_ms = second * 1000;
                timeline.stamp(second, keep_s * 1000);
            }
            let kept_s = 3 * DAY_S - timeline.older_than(asked_s * 1000);
            assert!(kept_s >= asked_s && kept_s as f64 <= asked_s as f64 * (1.0 + error_max), "{kept_s} for {asked_s}");
        }
    }
}
