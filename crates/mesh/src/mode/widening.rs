//! How much of a vast mesh the fallback modes may wake.
//!
//! All of it costs each core the same however many there are, and hundreds of relays on a core cannot bear that. So the
//! modes begin in a part, which doubles until they have the whole mesh. After a while they begin again, since the load
//! of the whole may be what keeps the stream behind. Only the time behind moves this on, whichever layer sends.

use std::time::Duration;

use crate::limits::{PART_RELAYS_MAX, WORKING_NODES_MAX};
use crate::scheduled::tuning::{PART_RELAYS_FIRST, PART_TIME, WHOLE_TIME_FIRST};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    /// Of so many relays.
    Part(usize),
    Whole,
}

impl Width {
    /// In a mesh of so many relays, once the stream has been `behind` for so long.
    pub fn after(mut behind: Duration, relays: usize) -> Width {
        if relays <= WORKING_NODES_MAX {
            return Width::Whole;
        }
        let sizes = std::iter::successors(Some(PART_RELAYS_FIRST), |size| Some(2 * size));
        let parts = sizes.take_while(|&size| size <= PART_RELAYS_MAX.min(relays / 2));
        let sweep = |count| {
            let whole = (Width::Whole, WHOLE_TIME_FIRST * 2u32.saturating_pow(count));
            parts.clone().map(|size| (Width::Part(size), PART_TIME)).chain([whole])
        };
        let is_present = |&(_, time): &(Width, Duration)| behind.checked_sub(time).map(|rest| behind = rest).is_none();
        (0..).flat_map(sweep).find(is_present).expect("the sweeps have no end").0
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    /// Each width of the first half hour, with its seconds.
    fn widths(relays: usize) -> Vec<(usize, Width)> {
        (0..1800).map(|s| Width::after(Duration::from_secs(s), relays)).dedup_with_count().collect()
    }

    #[test]
    fn a_small_mesh_is_always_whole() {
        assert_eq!(widths(WORKING_NODES_MAX), [(1800, Width::Whole)]);
    }

    #[test]
    fn a_vast_mesh_is_whole_after_140_s_and_then_for_twice_as_long_each_time() {
        let parts = [128, 256, 512, 1024, 2048, 4096, 8192].map(|size| (20, Width::Part(size)));
        let expected = [320, 640, 420].map(|whole_s| [&parts[..], &[(whole_s, Width::Whole)]].concat());
        assert_eq!(widths(200_000), expected.concat());
    }
}
