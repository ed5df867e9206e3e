//! An end that was paused or down looks just like an attack, so the other has turned to the slower layers. Those can take
//! many seconds to find it again. So it says that it is back, in a beacon, which takes every way there is.

use std::time::Duration;

use scree_base::Instant;

use crate::scheduled::tuning::{BEACON_LEASE, BEHIND, ROUTER_CREDIT};
use crate::wire::{Beacon, Mode};

#[derive(Debug, Default)]
pub struct Absence {
    has_run: bool,
    /// Until the far end has been told: when this end came back, and after how long a pause.
    returned: Option<(Instant, Duration)>,
    /// The far end's latest.
    notice: Option<Beacon>,
}

impl Absence {
    /// A timer of this endpoint has run so late.
    pub fn handle_wake(&mut self, now: Instant, late: Duration) {
        if !std::mem::replace(&mut self.has_run, true) {
            self.returned = Some((now, Duration::ZERO));
        } else if late > BEHIND {
            self.returned = Some((now, late));
        }
    }

    /// Whether to tell the far end now. A beacon wakes the whole mesh, so that is done only if the far end has claimed it,
    /// or always has something to say and so must have by now.
    pub fn poll_notice(&mut self, now: Instant, is_far_end_active: bool, is_claimed: impl FnOnce() -> bool) -> bool {
        let is_missed = |pause| is_far_end_active && pause > BEHIND + ROUTER_CREDIT || is_claimed();
        self.returned.take_if(|&mut (at, pause)| now - at < BEACON_LEASE && is_missed(pause)).is_some()
    }

    /// Whether the far end's `newest` beacon is a notice that has not been heeded yet.
    pub fn poll_far_return(&mut self, newest: Option<&Beacon>) -> bool {
        newest.is_some_and(|&beacon| beacon.mode == Mode::Returned && self.notice.replace(beacon) != Some(beacon))
    }
}
