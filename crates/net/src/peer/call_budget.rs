//! How often a neighbour gets a handshake.
//!
//! The first packet of one can be repeated for nothing, and costs the callee half a millisecond. An honest neighbour calls
//! often only for the few seconds of an outage. So one that keeps calling, on a link that is not in use, gets ever fewer.

use std::time::{Duration, Instant};

use scree_base::{Meter, RateLimit};

/// Twice the pace of an honest dialler.
pub(crate) const HANDSHAKE_GAP: Duration = Duration::from_millis(50);
pub(crate) const HANDSHAKE_BURST: u32 = 16;
/// The gap grows in step with the calls of this long, once they are more than a burst. It settles at under half a second.
const MEMORY_S: f64 = 60.0;

pub(crate) struct CallBudget {
    limit: RateLimit<Instant>,
    recent: Meter<Instant>,
}

impl CallBudget {
    pub fn new() -> CallBudget {
        CallBudget { limit: RateLimit::new(HANDSHAKE_GAP, HANDSHAKE_BURST), recent: Meter::default() }
    }

    pub fn is_due(&mut self, now: Instant) -> bool {
        self.limit.is_due(now)
    }

    /// For the true neighbour, on a link that is in use.
    pub fn spend(&mut self, now: Instant) {
        self.limit.spend(now, HANDSHAKE_GAP);
    }

    /// `turn` is its share among all strangers.
    pub fn spend_as_stranger(&mut self, now: Instant, turn: Duration) {
        self.recent.add(now, MEMORY_S, 1.0);
        self.limit.spend(now, turn.max(HANDSHAKE_GAP.mul_f64(self.recent.latest() / f64::from(HANDSHAKE_BURST))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When each is let in, of calls at this pace.
    fn admitted(budget: &mut CallBudget, start: Instant, gap_ms: u64, ms: std::ops::Range<u64>) -> Vec<u64> {
        let mut admits = |&ms: &u64| {
            let now = start + Duration::from_millis(ms);
            budget.is_due(now).then(|| budget.spend_as_stranger(now, HANDSHAKE_GAP)).is_some()
        };
        ms.step_by(gap_ms as usize).filter(&mut admits).collect()
    }

    #[test]
    fn a_flood_gets_under_three_handshakes_a_second_and_never_waits_half_of_one() {
        let times = admitted(&mut CallBudget::new(), Instant::now(), 1, 0..300_000);
        assert!(times.iter().filter(|&&ms| ms >= 60_000).count() < 3 * 240);
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] < 500));
    }

    #[test]
    fn a_neighbour_that_dials_through_an_outage_each_minute_is_always_let_in() {
        let (mut budget, start) = (CallBudget::new(), Instant::now());
        for ms in (0..10).map(|minute| minute * 60_000) {
            assert_eq!(admitted(&mut budget, start, 100, ms..ms + 2000).len(), 20);
        }
    }
}
