//! How much of a vast mesh the fallback modes may wake.
//!
//! All of it costs each core the same however many there are, and hundreds of relays on a core cannot bear that. So the
//! modes begin in a part, which doubles with the time behind until they have the whole mesh. Nothing slows that *sweep*.
//! If the whole then carries nothing, its own load may be the cause, and a new sweep begins.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{PART_RELAYS_MAX, WORKING_NODES_MAX};
use crate::scheduled::tuning::{
    BARREN_TIME_FIRST, PART_ONE_IN, PART_RELAYS_FIRST, PART_TIME, SWEEP_TIME, TRICKLE_RATE,
};

#[derive(Debug, Default)]
pub struct Widening {
    earlier_sweeps: u32,
    /// Since this sweep began.
    behind: Duration,
    /// The time behind since it ended, less what bytes in order have paid for at the least rate.
    barren: Duration,
}

/// How far a [`Widening`] has got. A group's next leader goes on from there, or elections would put off the whole for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sweep {
    earlier_sweeps: u8,
    behind_ms: u32,
    barren_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    /// Of so many relays.
    Part(usize),
    Whole,
}

impl Widening {
    pub fn resume(Sweep { earlier_sweeps, behind_ms, barren_ms }: Sweep) -> Widening {
        let [behind, barren] = [behind_ms, barren_ms].map(|ms| Duration::from_millis(ms.into()));
        Widening { earlier_sweeps: earlier_sweeps.into(), behind, barren }
    }

    pub fn sweep(&self) -> Sweep {
        let [behind_ms, barren_ms] = [self.behind, self.barren].map(|it| it.as_millis().try_into().unwrap_or(u32::MAX));
        Sweep { earlier_sweeps: self.earlier_sweeps.try_into().unwrap_or(u8::MAX), behind_ms, barren_ms }
    }

    /// The stream has been behind for a further `time`, under whichever layer.
    pub fn count(&mut self, time: Duration, advance_bytes: u64) {
        if self.behind >= SWEEP_TIME {
            let paid = Duration::from_secs_f64(advance_bytes as f64 / TRICKLE_RATE);
            self.barren = (self.barren + time).saturating_sub(paid);
        }
        self.behind += time;
        if self.barren >= BARREN_TIME_FIRST * 2u32.saturating_pow(self.earlier_sweeps) {
            *self = Widening { earlier_sweeps: self.earlier_sweeps + 1, ..Widening::default() };
        }
    }

    /// In a mesh of so many relays.
    pub fn width(&self, relays: usize) -> Width {
        if !is_vast(relays) || self.behind >= SWEEP_TIME {
            return Width::Whole;
        }
        let size = PART_RELAYS_FIRST << (self.behind.as_secs() / PART_TIME.as_secs());
        Width::Part(size.min(relays / PART_ONE_IN).clamp(PART_RELAYS_FIRST, PART_RELAYS_MAX))
    }
}

pub fn is_vast(relays: usize) -> bool {
    relays > WORKING_NODES_MAX
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    /// Each width of the first 1,000 s, with its seconds.
    fn widths(relays: usize, bytes_in: impl Fn(u64) -> u64) -> Vec<(usize, Width)> {
        let mut widening = Widening::default();
        let live = |second| {
            let width = widening.width(relays);
            widening.count(Duration::from_secs(1), bytes_in(second));
            width
        };
        (0..1000).map(live).dedup_with_count().collect()
    }

    fn sweep(whole_s: usize) -> Vec<(usize, Width)> {
        let parts = [128, 256, 512, 1024, 2048, 4096, 8192].map(|size| (20, Width::Part(size)));
        [&parts[..], &[(whole_s, Width::Whole)]].concat()
    }

    #[test]
    fn a_small_mesh_is_always_whole() {
        assert_eq!(widths(WORKING_NODES_MAX, |_| 0), [(1000, Width::Whole)]);
    }

    #[test]
    fn no_later_part_has_more_than_a_sixteenth_of_the_mesh() {
        let expected = [(20, Width::Part(128)), (120, Width::Part(250)), (860, Width::Whole)];
        assert_eq!(widths(4000, |_| 1000), expected);
    }

    #[test]
    fn a_vast_mesh_is_whole_after_140_s_however_much_is_carried_and_stays_so_while_anything_is() {
        assert_eq!(widths(200_000, |_| 1 << 30), sweep(860));
        assert_eq!(widths(200_000, |second| if second % 40 == 0 { 40_000 } else { 0 }), sweep(860));
    }

    #[test]
    fn while_nothing_is_carried_it_is_whole_for_twice_as_long_after_each_sweep() {
        assert_eq!(widths(200_000, |_| 0)[..24], [80, 160, 320].map(sweep).concat());
    }
}
