//! What an endpoint does when its own CPU is what holds the stream back.

use std::time::Duration;

use scree_base::Instant;

/// A turn that has signed this many packets ends, so that what has come in meanwhile is read. Or the endpoint would
/// send a whole window before it looked, and take its own lateness for the mesh's.
const TURN_PACKETS_MAX: u64 = 6;
/// Only has to make the next turn another one.
const TURN_GAP: Duration = Duration::from_micros(1);
/// An endpoint counts as strained for this long after a turn was too short for it. That is several turns.
const STRAIN_TIME: Duration = Duration::from_millis(20);
/// Any endpoint is strained for a moment when a window opens, but not for this long.
const CHRONIC_TIME: Duration = Duration::from_millis(200);
/// Each time that the backlog holds this part of a window, a packet gets one copy less. A backlog that the mesh has
/// caused may be the work of an attacker, so then copies are given up later.
const COPY_STEPS_PER_WINDOW: usize = 2;
const STRAINED_COPY_STEPS_PER_WINDOW: usize = 8;

#[derive(Debug, Default)]
pub struct Strain {
    turn_at: Instant,
    /// The last serial before the present turn.
    turn_after: u64,
    since: Instant,
    until: Instant,
}

impl Strain {
    /// Asked before each packet. If the turn is over, says when the next begins.
    pub fn check_turn(&mut self, now: Instant, serial: u64) -> Option<Instant> {
        if self.turn_at != now {
            (self.turn_at, self.turn_after) = (now, serial);
        }
        (serial - self.turn_after >= TURN_PACKETS_MAX).then(|| {
            self.since = if self.is_strained(now) { self.since } else { now };
            self.until = now + STRAIN_TIME;
            now + TURN_GAP
        })
    }

    pub fn is_strained(&self, now: Instant) -> bool {
        now < self.until
    }

    pub fn is_chronic(&self, now: Instant) -> bool {
        self.is_strained(now) && now - self.since > CHRONIC_TIME
    }

    /// Copies save a packet the wait for a resend. Behind a backlog they only make the wait longer for all the others.
    pub fn affordable_copies(&self, now: Instant, backlog_bytes: usize, window_bytes: usize) -> usize {
        let steps = if self.is_strained(now) { STRAINED_COPY_STEPS_PER_WINDOW } else { COPY_STEPS_PER_WINDOW };
        match backlog_bytes * steps / window_bytes {
            0 => usize::MAX,
            1 => 2,
            _ => 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_turn_makes_copies_fewer_for_a_while() {
        let (mut strain, now) = (Strain::default(), Instant::START + Duration::from_secs(1));
        assert_eq!((100..).take_while(|&serial| strain.check_turn(now, serial).is_none()).count(), 6);
        assert_eq!(strain.check_turn(now + TURN_GAP, 106), None);
        assert_eq!([now, now + STRAIN_TIME].map(|now| strain.affordable_copies(now, 300, 1000)), [1, usize::MAX]);
    }
}
