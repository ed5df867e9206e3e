//! How much parity a connection sends: the least that keeps resends rare, since each holds up all that is behind it.
//!
//! It does no IO, so the simulator makes the same choices. A time is a span since any one moment.

use std::time::Duration;

const HEAVY_LOSS_ONE_IN: u64 = 10;

/// The checks that a full group may get beyond its two. They bring a loss of a fifth down to one group in 80.
pub(crate) const EXTRA_CHECKS_MAX: usize = 8;
/// Of bytes that have parity. Those without may lose the heavy share, since their parity would cost a third.
const LOSS_ONE_IN: u64 = 50;
/// A lost answer holds up the link as long as lost data does. So in each of the two counts a packet is at least this
/// much. With parity light loss takes next to none, and four are telling.
pub(crate) const COUNTED_BYTES_MIN: [u64; 2] = [4 << 10, 16 << 10];
/// A loss holds up the link for a round trip. On a longer one than this, those shares are less in proportion.
const ROUND_TRIP: Duration = Duration::from_millis(100);
const STRICTNESS_MAX: f64 = 10.0;
/// Lost beyond those shares. It is eight frames or so, which light loss does not reach by chance.
const EXCESS_BYTES_MAX: u64 = 48 << 10;
/// What proves lost this soon after a rise was mostly sent before it. So an outage brings only one.
const SETTLING_TIME: Duration = Duration::from_millis(250);
/// Parity hides the loss, so only another try with less shows whether that is over.
const PARITY_TIME: Duration = Duration::from_secs(60);
const EXTRA_CHECK_TIME: Duration = Duration::from_secs(15);

/// Of one direction of a connection over QUIC.
#[derive(Default)]
pub struct Sparing {
    /// The link's shortest.
    pub round_trip: Duration,
    counts: [Losses; 2],
    excess_bytes: u64,
    /// At 0 bulk may go without parity, and at 1 it may not. Each further level is an extra check.
    level: usize,
    settled_at: Duration,
    falls_at: Duration,
}

/// Of the connection's whole life.
#[derive(Clone, Copy, Default)]
pub struct Losses {
    pub sent_bytes: u64,
    pub lost_bytes: u64,
}

impl Sparing {
    /// The counts are of all that it has sent, and of what has met no queue. Only the second bring extra checks, which
    /// would add to the losses of a full queue. `is_small_bulk` tells what it is sending now.
    pub fn update(&mut self, now: Duration, counts: [Losses; 2], is_small_bulk: bool) {
        let which = usize::from(!self.spares_bulk());
        let (before, losses) = (std::mem::replace(&mut self.counts, counts)[which], counts[which]);
        let one_in = if is_small_bulk && self.spares_bulk() { HEAVY_LOSS_ONE_IN } else { LOSS_ONE_IN };
        let one_in = (one_in as f64 * self.round_trip.div_duration_f64(ROUND_TRIP).clamp(1.0, STRICTNESS_MAX)) as u64;
        let allowed = (losses.sent_bytes / one_in).saturating_sub(before.sent_bytes / one_in);
        let lost = if now < self.settled_at { 0 } else { losses.lost_bytes.saturating_sub(before.lost_bytes) };
        self.excess_bytes = (self.excess_bytes + lost).saturating_sub(allowed);
        if self.excess_bytes > EXCESS_BYTES_MAX {
            (self.excess_bytes, self.settled_at) = (0, now + SETTLING_TIME);
            self.set_level(now, 1 + self.level.min(EXTRA_CHECKS_MAX));
        }
        while self.level > 0 && now >= self.falls_at {
            self.set_level(self.falls_at, self.level - 1);
        }
    }

    /// For the link's next connection. One that had to find its checks anew would be given up before it had.
    pub fn successor(&self) -> Sparing {
        Sparing { counts: Default::default(), ..*self }
    }

    /// Whether it is on its way to more parity, so that its losses say nothing yet of what QUIC can carry.
    pub(crate) fn is_rising(&self, now: Duration) -> bool {
        self.level <= EXTRA_CHECKS_MAX && (self.excess_bytes > 0 || now < self.settled_at)
    }

    pub fn spares_bulk(&self) -> bool {
        self.level == 0
    }

    pub fn extra_checks(&self) -> usize {
        self.level.saturating_sub(1)
    }

    fn set_level(&mut self, now: Duration, level: usize) {
        (self.level, self.falls_at) = (level, now + if level > 1 { EXTRA_CHECK_TIME } else { PARITY_TIME });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_BYTES: u64 = 6000;

    /// The level of each of 10,000 frames of bulk in 100 s. `is_lost` is given that, and how many have gone at it.
    fn levels(is_lost: impl Fn(usize, u64) -> bool) -> Vec<usize> {
        let (mut sparing, mut counts, mut lost) = (Sparing::default(), [0; EXTRA_CHECKS_MAX + 2], 0);
        let send = |frame| {
            let [sent_bytes, lost_bytes] = [frame, lost].map(|frames| frames * FRAME_BYTES);
            sparing.update(Duration::from_millis(10 * frame), [Losses { sent_bytes, lost_bytes }; 2], true);
            counts[sparing.level] += 1;
            lost += u64::from(is_lost(sparing.level, counts[sparing.level]));
            sparing.level
        };
        (0..10_000).map(send).collect()
    }

    /// One in so many is lost if it goes without parity.
    fn frames_spared(lost_one_in: u64) -> usize {
        levels(|level, count| level == 0 && count % lost_one_in == 0).iter().filter(|&&level| level == 0).count()
    }

    #[test]
    fn bulk_has_parity_only_under_heavy_loss_and_is_tried_without_it_again() {
        assert_eq!(frames_spared(20), 10_000);
        assert!((100..150).contains(&frames_spared(4)), "{}", frames_spared(4));
    }

    #[test]
    fn a_long_link_bears_less_loss() {
        let spares_bulk = |round_trip_ms| {
            let mut sparing = Sparing { round_trip: Duration::from_millis(round_trip_ms), ..Sparing::default() };
            sparing.update(Duration::ZERO, [Losses { sent_bytes: 20 << 20, lost_bytes: 1 << 20 }; 2], true);
            sparing.spares_bulk()
        };
        assert_eq!([5, 100, 600].map(spares_bulk), [true, true, false]);
    }

    #[test]
    fn the_losses_of_a_full_queue_bring_no_extra_check() {
        let mut sparing = Sparing::default();
        for second in 0..100 {
            let losses = Losses { sent_bytes: second << 20, lost_bytes: second << 18 };
            sparing.update(Duration::from_secs(second), [losses, Losses::default()], false);
        }
        assert_eq!(sparing.extra_checks(), 0);
    }

    #[test]
    fn checks_are_added_until_little_is_lost_and_no_further() {
        let levels = levels(|level, count| count % if level < 4 { 5 } else { 100 } == 0);
        assert_eq!(levels.iter().max(), Some(&4));
        assert!(levels.iter().filter(|&&level| level == 4).count() > 9000);
    }
}
