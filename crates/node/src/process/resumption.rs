//! A process that is resumed from a snapshot of its memory would repeat serial numbers, and answer from old data. It
//! shows by a time of day that leaps ahead of the running time, and the cure is a fresh start.

use std::env;
use std::time::{Duration, Instant, SystemTime};

/// More than the pause of a live migration, or a usual correction of the clock.
const LEAP_MIN: Duration = Duration::from_secs(5);
/// After such a start it heeds no leap for so long, or a clock that keeps leaping would stop the stream.
const TRUCE: Duration = Duration::from_secs(600);
/// Tells the next program in this process why it was started.
const VARIABLE: &str = "SCREE_AFTER_LEAP";

/// What the machine has in its memory may then be old too.
pub(crate) fn follows_leap() -> bool {
    env::var_os(VARIABLE).is_some()
}

pub struct Lookout {
    heeds_from: Instant,
    /// The running time, and just after that the time of day.
    last: (Instant, SystemTime),
}

impl Lookout {
    pub fn start() -> Lookout {
        let truce = if follows_leap() { TRUCE } else { Duration::ZERO };
        Lookout { heeds_from: Instant::now() + truce, last: (Instant::now(), SystemTime::now()) }
    }

    /// Call it before anything leaves that the process has signed.
    pub fn check(&mut self) {
        // A pause between these readings can only make a leap look smaller.
        let (reading, after) = ((Instant::now(), SystemTime::now()), Instant::now());
        let (ran_from, day_from) = std::mem::replace(&mut self.last, reading);
        let leap = reading.1.duration_since(day_from).unwrap_or_default().saturating_sub(after - ran_from);
        if leap >= LEAP_MIN && after >= self.heeds_from {
            tracing::warn!(seconds = leap.as_secs(), "starts again, since its clock has leapt as after a snapshot");
            tracing::error!("{:#}", super::restart::start_again_with(&[(VARIABLE, "1")]));
        }
    }
}
