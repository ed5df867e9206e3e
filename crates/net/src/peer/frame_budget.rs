//! How many frames a relay may send on a link that is not in use, whatever their kind and transport.
//!
//! A frame costs its reader a wake-up, which is dearer than its bytes. On such a link an honest relay sends little but
//! pings, and what our own frames have [invited](scree_mesh::Transmit::invited_frames). Only frames that have been
//! decrypted count, so nobody can run up another's bill.

use std::time::{Duration, Instant};

use scree_base::RateLimit;
use scree_mesh::limits::{INVITED_FRAMES_MAX, KEEP_TIME, PING_GAP_MIN};

/// Pings, with room for floods and beacons beside them.
const ON_A_CALL: RateLimit<Instant> =
    RateLimit::new(Duration::from_millis(PING_GAP_MIN.as_millis() as u64 * 5 / 8), 128);
/// Only beacons and a group's roles come back unasked.
const ON_A_DIAL: RateLimit<Instant> = RateLimit::new(Duration::from_millis(100), 64);
/// A caller that has overdrawn is not heard for so long. A relay that has been cleaned is back soon.
pub(crate) const SHED_TIME: Duration = Duration::from_secs(4);
/// No silence counts for more of the time in which a link is excused.
const SILENCE_MAX: Duration = Duration::from_millis(250);

/// A link that is in use has no budget. What piles up in a pause or an outage comes later, and may be too old to renew that.
/// So the time runs only while the link is heard, which gives a flooder no more of it.
pub(crate) struct Excuse {
    left: Duration,
    heard_at: Instant,
}

impl Excuse {
    pub fn none(now: Instant) -> Excuse {
        Excuse { left: Duration::ZERO, heard_at: now }
    }

    pub fn full(now: Instant) -> Excuse {
        Excuse { left: KEEP_TIME, heard_at: now }
    }

    /// Returns whether it covers frames that have just come.
    pub fn hear(&mut self, now: Instant) -> bool {
        let silence = now - std::mem::replace(&mut self.heard_at, now);
        self.left = self.left.saturating_sub(silence.min(SILENCE_MAX));
        !self.left.is_zero()
    }
}

/// It outlasts a connection, or calling anew would refill it.
pub(crate) struct FrameBudget {
    uninvited: RateLimit<Instant>,
    invited: u32,
    /// Since it was last settled.
    pub frames: u32,
    pub shed_until: Option<Instant>,
}

impl FrameBudget {
    pub fn new(is_dial: bool) -> FrameBudget {
        let uninvited = if is_dial { ON_A_DIAL } else { ON_A_CALL };
        FrameBudget { uninvited, invited: 0, frames: 0, shed_until: None }
    }

    pub fn invite(&mut self, frames: u8) {
        self.invited = INVITED_FRAMES_MAX.min(self.invited + u32::from(frames));
    }

    /// Returns whether it covers the frames that have come.
    pub fn settle(&mut self, now: Instant) -> bool {
        let frames = std::mem::take(&mut self.frames);
        let invited = frames.min(self.invited);
        self.invited -= invited;
        self.uninvited.allow(now, (frames - invited) as usize)
    }
}
