//! How many lanes carry each packet. It follows the threat, so a calm mesh pays for one.

use std::time::Duration;

use scree_base::Instant;

use super::flight::{Flight, Role};
use super::route::{Fading, FailureShare};

/// With three lanes that each fail one time in twenty, a packet misses all of them about once in ten thousand.
pub const USUAL_COPIES: usize = 3;
/// An endpoint has few honest neighbours, and further lanes would share them.
pub const COPIES_MAX: usize = 6;
/// Copies are added until the chance of losing them all is below this.
const LOSS_CHANCE_MAX: f32 = 1e-4;
/// Beyond the usual number, only until it is below this. A miss holds up some 30 packets, so such a chance still shows
/// in the slowest hundredth.
const MISS_CHANCE_MAX: f32 = 1e-3;
/// Lanes can fail together more often than chance has it. So each time that this many misses add up costs a copy more.
const MISSES_PER_COPY: f32 = 2.0;
const MISS_HALF_LIFE: Duration = Duration::from_secs(8);
/// A loss is sure only some 150 ms after the packet was overdue. Until such counts come in, a resend raises the alarm.
const ALARM_TIME: Duration = Duration::from_millis(400);
/// If more than this share of the packets met a shortage, further copies would add to it.
const SHORTAGE_MAX: f32 = 0.15;
/// A lane fails about this much less often than a scout does. It lets scouts warn of an attack before it hurts.
const SCOUT_WARNING: f32 = 0.05;
/// From here on three lanes together miss more than one packet in 300.
const ROUGH_FAILURE_MIN: f32 = 0.15;
/// With no loss on a lane for this long, an attack counts as over.
const QUIET_TIME: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub struct Threat {
    lanes: FailureShare,
    /// Like `lanes`, but a packet counts as lost only if it never arrived, and not if word of it was lost.
    arrivals: FailureShare,
    scouts: FailureShare,
    lane_lost_at: Option<Instant>,
    misses: Fading,
    alarmed_until: Instant,
    /// A copy that was only slow has come in by then.
    believed_from: Instant,
    /// The cargo whose resend raised the alarm, until it is known whether that was needed.
    missing_cargo: Option<u64>,
    shortages: FailureShare,
}

impl Threat {
    pub fn note(&mut self, now: Instant, role: Role, lost: bool) {
        if lost && role == Role::Lane {
            self.lane_lost_at = Some(now);
        }
        match role {
            Role::Lane => self.lanes.note(now, lost),
            Role::Scout => self.scouts.note(now, lost),
            Role::Sounding | Role::Flood | Role::Audit => {}
        }
    }

    /// What became of a copy on a lane.
    pub fn note_fate(&mut self, now: Instant, flight: &Flight) {
        self.arrivals.note(now, !flight.arrived);
        if self.missing_cargo != Some(flight.cargo.first_serial) {
            return;
        }
        if !flight.arrived {
            self.misses.add(now, MISS_HALF_LIFE, 1.0);
            self.missing_cargo = None;
            return;
        }
        // It was only late. If it even came the planned way, the machines are busy, and copies would add to that.
        self.alarmed_until = now;
        self.missing_cargo.take_if(|_| flight.kept_to_spine());
    }

    /// No copy of this cargo came through in time.
    pub fn note_resend(&mut self, now: Instant, rtt: Duration, cargo: u64) {
        if !self.is_alarmed(now) {
            (self.missing_cargo, self.believed_from) = (Some(cargo), now + rtt);
        }
        self.alarmed_until = now + ALARM_TIME;
    }

    pub fn is_alarmed(&self, now: Instant) -> bool {
        now < self.alarmed_until
    }

    /// For each packet, whether bandwidth or CPU was short.
    pub fn note_shortage(&mut self, now: Instant, is_short: bool) {
        self.shortages.note(now, is_short);
    }

    /// A scout that was given up has come through after all. On links never dialled before, that is no sign of attack.
    pub fn forgive_scout(&mut self, now: Instant) {
        self.scouts.forgive(now);
    }

    pub fn copies(&self, now: Instant) -> usize {
        let usual = copies_needed(self.lane_failure(now), LOSS_CHANCE_MAX, USUAL_COPIES);
        if !self.has_slack(now) {
            return usual;
        }
        let by_chance = copies_needed(self.arrivals.get(now), MISS_CHANCE_MAX, COPIES_MAX);
        let by_alarm = if self.is_alarmed(now) && now >= self.believed_from { USUAL_COPIES } else { 1 };
        let by_misses = (self.misses.get(now, MISS_HALF_LIFE) / MISSES_PER_COPY) as usize;
        (usual.max(by_chance).max(by_alarm) + by_misses).min(COPIES_MAX)
    }

    pub fn has_slack(&self, now: Instant) -> bool {
        self.shortages.get(now) <= SHORTAGE_MAX
    }

    pub fn is_quiet(&self, now: Instant) -> bool {
        self.lane_lost_at.is_none_or(|at| now - at > QUIET_TIME)
    }

    pub fn is_rough(&self, now: Instant) -> bool {
        self.lanes.get(now) > ROUGH_FAILURE_MIN
    }

    fn lane_failure(&self, now: Instant) -> f32 {
        self.lanes.get(now).max(SCOUT_WARNING * self.scouts.get(now))
    }
}

fn copies_needed(failure: f32, chance_max: f32, copies_max: usize) -> usize {
    (1..copies_max).find(|&copies| failure.powi(copies as i32) < chance_max).unwrap_or(copies_max)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a second in which one copy in `one_in` was lost.
    fn threat(one_in: u32) -> Threat {
        let mut threat = Threat::default();
        for copy in 0..1500 {
            threat.note(Instant::START, Role::Lane, copy % one_in == 1);
            threat.arrivals.note(Instant::START, copy % one_in == 1);
        }
        threat
    }

    #[test]
    fn copies_follow_the_losses_unless_they_would_add_to_a_shortage() {
        assert_eq!([1, 200, 20, 7, 3].map(|one_in| threat(one_in).copies(Instant::START)), [1, 2, 3, 4, 6]);

        let mut short = threat(3);
        (0..100).for_each(|_| short.note_shortage(Instant::START, true));
        assert_eq!(short.copies(Instant::START), USUAL_COPIES);
    }

    #[test]
    fn a_resend_that_stays_unexplained_brings_the_usual_copies_for_a_moment() {
        let (mut calm, rtt) = (Threat::default(), Duration::from_millis(30));
        calm.note_resend(Instant::START, rtt, 1);
        let copies = [Duration::ZERO, rtt, ALARM_TIME].map(|after| calm.copies(Instant::START + after));
        assert_eq!(copies, [1, USUAL_COPIES, 1]);
    }
}
