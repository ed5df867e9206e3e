//! When a link is held to TCP, because QUIC's least window is more than the queue of its narrow line holds.
//!
//! TCP loses segments on a full line too, and those look like the losses that QUIC is for. So the move is judged by its
//! result.

use std::time::{Duration, Instant};

/// Of the bytes sent. A narrow line that is also lossy needs QUIC, and mostly stays under this.
const LOST_PERCENT: u64 = 40;
/// Lost beyond that share.
const EXCESS_BYTES_MAX: u64 = 192 << 10;
/// An outage or a connection's first window loses much at once, so one look is not enough.
const EXCESS_BYTES_PER_LOOK_MAX: u64 = EXCESS_BYTES_MAX / 2;
/// A line that has delivered this between two looks has room for the least window, whatever it loses later.
const WIDE_BYTES: u64 = 1 << 20;
const MEMORY: Duration = Duration::from_secs(600);
/// Each try of QUIC costs up to a minute, so the hold doubles with each that fails.
const HOLD_MIN: Duration = Duration::from_secs(600);
const HOLD_MAX: Duration = Duration::from_secs(4800);

/// For the connections that we dial to one neighbour. It outlasts them, since an overrun ends one every few seconds.
#[derive(Default)]
pub(crate) struct Overrun {
    excess_bytes: u64,
    last_wide: Option<Instant>,
    /// The latest hold's end, and its length when it began.
    hold: Option<(Instant, Duration)>,
}

impl Overrun {
    /// Takes what QUIC has sent and lost since the last look, a second or so ago. Returns whether a hold begins.
    pub fn look(&mut self, now: Instant, sent_bytes: u64, lost_bytes: u64) -> bool {
        if sent_bytes > lost_bytes + WIDE_BYTES {
            self.last_wide = Some(now);
        }
        let is_narrow = self.last_wide.is_none_or(|at| now >= at + MEMORY);
        let excess_bytes = self.excess_bytes + if is_narrow { lost_bytes } else { 0 };
        let excess_bytes = excess_bytes.saturating_sub(sent_bytes * LOST_PERCENT / 100);
        self.excess_bytes = excess_bytes.min(self.excess_bytes + EXCESS_BYTES_PER_LOOK_MAX);
        if self.excess_bytes < EXCESS_BYTES_MAX {
            return false;
        }
        let recent = self.hold.filter(|&(end, _)| now < end + MEMORY);
        let length = recent.map_or(HOLD_MIN, |(_, length)| HOLD_MAX.min(2 * length));
        (self.excess_bytes, self.hold) = (0, Some((now + length, length)));
        true
    }

    /// If TCP keeps stalling too, the link is lossy after all. So each stall takes a quarter of what is left.
    pub fn handle_tcp_stall(&mut self, now: Instant) {
        if let Some((end, _)) = &mut self.hold {
            *end -= end.saturating_duration_since(now) / 4;
        }
    }

    pub fn holds(&self, now: Instant) -> bool {
        self.hold.is_some_and(|(end, _)| now < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The seconds of four hours in which a hold begins. A look is the kilobytes sent and the percentage lost.
    fn holds(look: impl Fn(u32) -> (u64, u64)) -> Vec<u32> {
        let (start, mut overrun) = (Instant::now(), Overrun::default());
        let begins = |&second: &u32| {
            let (now, (sent_kb, percent)) = (start + second * SECOND, look(second));
            !overrun.holds(now) && overrun.look(now, 1000 * sent_kb, 10 * sent_kb * percent)
        };
        (1..14_400).filter(begins).collect()
    }

    #[test]
    fn an_overrun_brings_ever_longer_holds() {
        assert_eq!(holds(|_| (300, 70)), [3, 605, 1807, 4209, 9011, 13_813]);
    }

    #[test]
    fn a_lossy_link_and_an_outage_bring_none() {
        let outages = |second| if second % 5 == 0 { (900, 100) } else { (200, 10) };
        assert_eq!([holds(|_| (200, 35)), holds(outages)], [[]; 2]);
    }

    #[test]
    fn heavy_loss_brings_none_on_a_line_that_was_wide() {
        assert_eq!(holds(|second| if second % 300 == 1 { (5000, 5) } else { (300, 70) }), []);
    }

    /// Known issue. A TCP that is slow on a lossy link, but never stalls, does not shorten the hold.
    #[test]
    #[should_panic(expected = "it is still held")]
    fn a_hold_ends_soon_after_a_spell_of_heavy_loss() {
        let (start, mut overrun) = (Instant::now(), Overrun::default());
        (0..45).any(|second| overrun.look(start + second * SECOND, 600_000, 330_000));
        assert!(!overrun.holds(start + 195 * SECOND), "it is still held");
    }

    #[test]
    fn a_hold_is_soon_over_if_tcp_keeps_stalling() {
        let (start, mut overrun) = (Instant::now(), Overrun::default());
        assert!((0..3).any(|_| overrun.look(start, 300_000, 210_000)));
        let is_over = |&second: &u32| {
            overrun.handle_tcp_stall(start + second * SECOND);
            !overrun.holds(start + (second + 5) * SECOND)
        };
        assert_eq!((5..600).step_by(5).find(is_over), Some(60));
    }
}
