//! How many lanes carry each packet. It follows the threat, so a calm mesh pays for one.

use std::time::Duration;

use scree_base::Instant;

use super::flight::Role;
use super::route::FailureShare;

/// With three lanes that each fail one time in twenty, a packet misses all of them about once in ten thousand.
pub const COPIES_MAX: usize = 3;
/// Copies are added until the chance of losing them all is below this.
const LOSS_CHANCE_MAX: f32 = 1e-4;
/// A lane fails about this much less often than a scout does. It lets scouts warn of an attack before it hurts.
const SCOUT_WARNING: f32 = 0.05;
/// From here on three lanes together miss more than one packet in 300.
const ROUGH_FAILURE_MIN: f32 = 0.15;
/// With no loss on a lane for this long, an attack counts as over.
const QUIET_TIME: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub struct Threat {
    lanes: FailureShare,
    scouts: FailureShare,
    lane_lost_at: Option<Instant>,
}

impl Threat {
    pub fn note(&mut self, now: Instant, role: Role, lost: bool) {
        if lost && role == Role::Lane {
            self.lane_lost_at = Some(now);
        }
        match role {
            Role::Lane => self.lanes.note(now, lost),
            Role::Scout => self.scouts.note(now, lost),
            Role::Flood | Role::Audit => {}
        }
    }

    /// A scout that was given up has come through after all. On links never dialled before, that is no sign of attack.
    pub fn forgive_scout(&mut self, now: Instant) {
        self.scouts.forgive(now);
    }

    pub fn copies(&self, now: Instant) -> usize {
        let failure = self.lane_failure(now);
        (1..COPIES_MAX).find(|&copies| failure.powi(copies as i32) < LOSS_CHANCE_MAX).unwrap_or(COPIES_MAX)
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
