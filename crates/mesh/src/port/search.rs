//! When to flood. A flood needs no beliefs, so it finds an honest path however wrong they are.

use std::time::Duration;

use scree_base::Instant;

/// However short the round trip, a resend gets its chance before a flood.
const STALL_MIN: Duration = Duration::from_millis(150);
/// How many neighbours each node passes a flood to, and the least time until the next. Wider costs more.
const STEPS: [(u16, Duration); 5] = [
    (4, Duration::from_millis(150)),
    (16, Duration::from_millis(300)),
    (48, Duration::from_millis(500)),
    (48, Duration::from_millis(1000)),
    (u16::MAX, Duration::from_millis(2000)),
];
/// From this step on the search widens only after several unanswered floods. By then the far end is probably away.
const PATIENT_STEP: usize = 2;
const PATIENT_FLOODS: u32 = 6;
/// A flood through all of a vast mesh has every relay dial all its neighbours. That keeps a machine with hundreds of
/// relays busy for seconds, in which it loses its connections, so floods at the usual pace would never let it recover.
const VAST_FLOOD_GAP: Duration = Duration::from_secs(30);
/// The reach that was needed is kept for a stall that follows within this time.
const MEMORY: Duration = Duration::from_secs(5);
/// For a stall that leaves no lane at all, and so is no mere hiccup.
const LANELESS_MEMORY: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct Search {
    /// `None` until the far end is first heard.
    progress_at: Option<Instant>,
    flooded_at: Option<Instant>,
    flooded_all_at: Option<Instant>,
    step: usize,
    unanswered: u32,
}

impl Search {
    /// The oldest data has moved on, or there is none and the far end answers.
    pub fn handle_progress(&mut self, now: Instant) {
        (self.progress_at, self.unanswered) = (Some(now), 0);
    }

    pub fn handle_answer(&mut self) {
        self.unanswered = 0;
    }

    pub fn is_stalled(&self, now: Instant, rtt: Duration) -> bool {
        self.progress_at.is_none_or(|at| now - at > STALL_MIN.max(4 * rtt))
    }

    /// The reach of a flood that is due now.
    pub fn poll(&mut self, now: Instant, rtt: Duration, is_vast: bool, has_lanes: bool) -> Option<u16> {
        let since = self.flooded_at.map_or(Duration::MAX, |at| now - at);
        if !self.is_stalled(now, rtt) || since < STEPS[self.step].1.max(3 * rtt) {
            return None;
        }
        if self.unanswered == 0 && since > if has_lanes { MEMORY } else { LANELESS_MEMORY } {
            self.step = 0;
        } else if self.unanswered >= if self.step < PATIENT_STEP { 1 } else { PATIENT_FLOODS } {
            (self.step, self.unanswered) = ((self.step + 1).min(STEPS.len() - 1), 0);
        }
        self.flooded_at = Some(now);
        self.unanswered += 1;
        let reach = STEPS[self.step].0;
        if is_vast && reach == u16::MAX {
            if self.flooded_all_at.is_some_and(|at| now - at < VAST_FLOOD_GAP) {
                return Some(STEPS[self.step - 1].0);
            }
            self.flooded_all_at = Some(now);
        }
        Some(reach)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_stall_wakes_a_vast_mesh_only_now_and_then() {
        let full_floods = |is_vast| {
            let (mut search, rtt) = (Search::default(), Duration::from_millis(30));
            let times = (0..1000).map(|tenth| Instant::START + tenth * Duration::from_millis(100));
            times.filter(|&now| search.poll(now, rtt, is_vast, false) == Some(u16::MAX)).count()
        };
        assert!(full_floods(false) > 40);
        assert_eq!(full_floods(true), 4);
    }
}
