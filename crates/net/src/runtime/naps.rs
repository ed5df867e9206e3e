//! Bounds the wake-ups that anybody can cause, with junk, handshakes or packets that hold no frame.
//!
//! Their source may be forged or shared, so none is turned away. A node that has no link in use, and keeps being woken
//! for nothing, naps before it looks again, and so takes them in batches.

use std::time::{Duration, Instant};

use scree_base::Meter;

/// It is all that a flood adds to an honest neighbour's wait, and only until a packet has put a link in use.
const NAP: Duration = Duration::from_millis(2);
const MEMORY_S: f64 = 1.0;
/// Naps alone allow somewhat more, so they go on for as long as the flood does.
const VAIN_TURNS_PER_S_MAX: f64 = 0.6 / NAP.as_secs_f64();

/// Of the turns that have brought no frame.
#[derive(Default)]
pub(crate) struct Naps(Meter<Instant>);

impl Naps {
    pub fn note_vain_turn(&mut self, now: Instant) {
        self.0.add(now, MEMORY_S, 1.0);
    }

    /// How long to nap before a wait that would end at `deadline`.
    pub fn due(&self, now: Instant, deadline: Option<Instant>) -> Option<Duration> {
        let nap = deadline.map_or(NAP, |deadline| NAP.min(deadline - now));
        (!nap.is_zero() && self.0.get(now, MEMORY_S) > VAIN_TURNS_PER_S_MAX * MEMORY_S).then_some(nap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_a_turn_for_each_nap_and_delays_no_timer_and_nothing_after_its_end() {
        let (start, mut naps, mut turns) = (Instant::now(), Naps::default(), 0);
        let mut now = start;
        while now < start + Duration::from_secs(10) {
            now += naps.due(now, None).unwrap_or(Duration::from_micros(50));
            naps.note_vain_turn(now);
            turns += 1;
        }
        assert!((5000..5400).contains(&turns), "{turns}");
        assert_eq!([now, now + NAP / 2].map(|deadline| naps.due(now, Some(deadline))), [None, Some(NAP / 2)]);
        assert_eq!(naps.due(now + Duration::from_secs(1), None), None);
    }
}
