//! When a session acknowledges. A packet for that alone wakes both ends, and most could wait for the next frame.
//!
//! So each packet says whether its sender is in a hurry, as it is when its window may hold it back or it often has to resend.
//! Otherwise a callee waits as long as QUIC usually does, and a dialler, which hears only short answers, much longer.

use std::time::{Duration, Instant};

use quinn_proto::Side;

/// QUIC's default. Its own timer goes by this, whatever the far end has been told.
const DELAY: Duration = Duration::from_millis(25);
/// Longer than the pause between pings of a link in use.
const PATIENT_DELAY: Duration = Duration::from_millis(225);
/// So much is acknowledged at once, if its sender is in a hurry.
const PROMPT_BYTES: usize = 2 << 10;

/// What has come since QUIC was last asked for a packet.
#[derive(Clone, Copy)]
pub(super) struct Unanswered {
    since: Instant,
    bytes: usize,
    is_urgent: bool,
}

/// QUIC probes only once the dialler's longest delay is over. A callee in a hurry does so itself before then.
#[derive(Default)]
pub(super) struct EarlyProbes(Option<(Instant, Duration)>);

/// As that side announces it.
pub(super) fn delay_max(side: Side) -> Duration {
    if side.is_client() { PATIENT_DELAY + DELAY } else { DELAY }
}

impl Unanswered {
    pub fn new(now: Instant) -> Unanswered {
        Unanswered { since: now, bytes: 0, is_urgent: false }
    }

    pub fn add(&mut self, bytes: usize, is_urgent: bool) {
        (self.bytes, self.is_urgent) = (self.bytes + bytes, self.is_urgent || is_urgent);
    }

    pub fn due_at(self, side: Side) -> Instant {
        match self.is_urgent {
            true if self.bytes >= PROMPT_BYTES => self.since,
            false if side.is_client() => self.since + PATIENT_DELAY,
            _ => self.since + DELAY,
        }
    }
}

impl EarlyProbes {
    pub fn start(now: Instant, round_trip: Duration) -> EarlyProbes {
        EarlyProbes(Some((now, 3 * round_trip / 2 + DELAY)))
    }

    pub fn due_at(&self) -> Option<Instant> {
        self.0.map(|(since, pause)| since + pause)
    }

    /// Returns whether one is due.
    pub fn poll(&mut self, now: Instant) -> bool {
        let Some((_, pause)) = self.0.take_if(|&mut (since, pause)| since + pause <= now) else { return false };
        self.0 = (pause < PATIENT_DELAY).then_some((now, 2 * pause));
        true
    }
}
