//! When to flood. A flood needs no beliefs, so it finds an honest path however wrong they are.

use std::time::Duration;

use scree_base::Instant;

/// However short the round trip, a resend gets its chance before a flood.
const STALL_MIN: Duration = Duration::from_millis(150);
/// While later data gets through, a flood would bring little, and its dials would make honest relays late just as the
/// search judges them. It still has to come, or corrupt relays could hold up the oldest data for ever.
const TRICKLE_STALL: Duration = Duration::from_secs(2);
/// The first flood finds no link connected, and each hop of it waits for a handshake.
const COLD_GAP: Duration = Duration::from_millis(600);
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
/// A flood is given this many *pulses*, or round trips of the quickest own link, which no corrupt neighbour can lengthen.
/// Where even that link is slow, machines are busy, most likely with the last flood, and a wider one would bury them.
const PULSES: f32 = 32.0;
/// A link may answer in no time at all.
const PULSE_MIN: Duration = Duration::from_micros(2500);
const PULSES_TIME_MAX: Duration = Duration::from_secs(2);
/// The reach that was needed is kept for a stall that follows within this time.
const MEMORY: Duration = Duration::from_secs(5);
/// For a stall that leaves no lane at all, and so is no mere hiccup.
const LANELESS_MEMORY: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct Search {
    /// Since the latest flood.
    pulses: f32,
    counted_at: Instant,
    /// `None` until the far end is first heard.
    progress_at: Option<Instant>,
    /// When any data last arrived, if not the oldest.
    delivered_at: Option<Instant>,
    flooded_at: Option<Instant>,
    flooded_all_at: Option<Instant>,
    step: usize,
    unanswered: u32,
    was_answered: bool,
}

impl Search {
    /// The oldest data has moved on, or there is none and the far end answers.
    pub fn handle_progress(&mut self, now: Instant) {
        (self.progress_at, self.unanswered) = (Some(now), 0);
    }

    pub fn handle_delivery(&mut self, now: Instant) {
        self.delivered_at = Some(now);
    }

    /// `pulse` is `None` while no link answers.
    pub fn count_pulses(&mut self, now: Instant, pulse: Option<Duration>) {
        let span = now - std::mem::replace(&mut self.counted_at, now);
        self.pulses += pulse.map_or(0.0, |pulse| span.div_duration_f32(pulse.max(PULSE_MIN)));
    }

    pub fn handle_answer(&mut self) {
        (self.unanswered, self.was_answered) = (0, true);
    }

    pub fn is_stalled(&self, now: Instant, rtt: Duration) -> bool {
        self.progress_at.is_none_or(|at| now - at > stall_time(rtt))
    }

    /// Whether the latest flood is to be answered by a flood. Trails can be forged, and may not lead back.
    pub fn insists(&self) -> bool {
        self.unanswered > 1 || self.step > PATIENT_STEP
    }

    /// The reach of a flood that is due now.
    pub fn poll(&mut self, now: Instant, rtt: Duration, is_vast: bool, has_lanes: bool) -> Option<u16> {
        let since = self.flooded_at.map_or(Duration::MAX, |at| now - at);
        if !self.is_stalled(now, rtt) || self.is_trickling(now, rtt) || !self.has_had_its_time(since, rtt) {
            return None;
        }
        if self.unanswered == 0 && since > if has_lanes { MEMORY } else { LANELESS_MEMORY } {
            self.step = 0;
        } else if self.unanswered >= if self.step < PATIENT_STEP { 1 } else { PATIENT_FLOODS } {
            (self.step, self.unanswered) = ((self.step + 1).min(STEPS.len() - 1), 0);
        }
        (self.flooded_at, self.counted_at, self.pulses) = (Some(now), now, 0.0);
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

    /// Later data gets through, and the oldest has not been stuck for long.
    fn is_trickling(&self, now: Instant, rtt: Duration) -> bool {
        self.delivered_at.is_some_and(|at| now - at <= stall_time(rtt))
            && self.progress_at.is_some_and(|at| now - at < TRICKLE_STALL)
    }

    /// Of the latest flood, which left `since` ago.
    fn has_had_its_time(&self, since: Duration, rtt: Duration) -> bool {
        let is_cold = self.progress_at.is_none() && !self.was_answered && self.step == 0;
        let gap = if is_cold { COLD_GAP } else { STEPS[self.step].1 };
        since >= gap.max(3 * rtt) && (self.pulses >= PULSES || since >= PULSES_TIME_MAX)
    }
}

fn stall_time(rtt: Duration) -> Duration {
    STALL_MIN.max(4 * rtt)
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(30);

    /// The times in milliseconds and the reach of the floods in the first 3 s of a stall.
    fn floods(pulse_ms: u64, is_trickling: bool) -> Vec<(u32, u16)> {
        let mut search = Search::default();
        search.handle_progress(Instant::START);
        let poll = |ms| {
            let now = Instant::START + ms * Duration::from_millis(1);
            search.count_pulses(now, Some(Duration::from_millis(pulse_ms)));
            if is_trickling {
                search.handle_delivery(now);
            }
            Some((ms, search.poll(now, RTT, false, true)?))
        };
        (0..3000).step_by(10).filter_map(poll).collect()
    }

    #[test]
    fn floods_widen_slowly_while_even_the_quickest_link_is_slow() {
        assert_eq!(floods(4, false)[..3], [(160, 4), (310, 16), (610, 48)]);
        assert_eq!(floods(49, false), [(160, 4), (1730, 16)]);
    }

    #[test]
    fn a_trickle_puts_floods_off_but_not_for_ever() {
        assert_eq!(floods(4, true)[0], (2000, 4));
    }

    #[test]
    fn a_long_stall_wakes_a_vast_mesh_only_now_and_then() {
        let full_floods = |is_vast| {
            let (mut search, rtt) = (Search::default(), Duration::from_millis(30));
            let times = (0..1000).map(|tenth| Instant::START + tenth * Duration::from_millis(100));
            let reaches = times.filter_map(|now| {
                search.count_pulses(now, Some(2 * PULSE_MIN));
                search.poll(now, rtt, is_vast, false)
            });
            reaches.filter(|&reach| reach == u16::MAX).count()
        };
        assert!(full_floods(false) > 40);
        assert_eq!(full_floods(true), 4);
    }
}
