//! Whether the far end still runs.
//!
//! Relays can keep its packets and acknowledgements back for any time, so that one arrives proves nothing. It counts
//! only if it shows that the far end had something recent of ours: an acknowledgement by the packet that it is for, and
//! a packet by the stamp that it echoes from our latest acknowledgement.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{Incarnation, Instant, decode, encode};

/// For this long after its end, relays can make the far end seem to run. No usable path has a longer round trip.
const SIGN_AGE_MAX: Duration = Duration::from_secs(8);

/// An endpoint's clock in milliseconds, from a start that differs in each incarnation.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Stamp(pub u32);

#[derive(Debug)]
pub struct Presence {
    first_stamp: u32,
    /// The far end's, from its answer to the latest packet, and when that packet was sent.
    echo: (Stamp, Instant),
    /// Until then the latest sign covers whatever else comes, such as chunks that have long been queued.
    vouched_until: Instant,
    pub seen_at: Instant,
}

impl Presence {
    pub fn new(start: Instant, incarnation: Incarnation) -> Presence {
        let first_stamp = decode(&encode(&incarnation)[..4]).expect("any four bytes are a number");
        Presence { first_stamp, echo: (Stamp::default(), start), vouched_until: start, seen_at: start }
    }

    pub fn stamp(&self, now: Instant) -> Stamp {
        Stamp(self.first_stamp.wrapping_add(now.since_start().as_millis() as u32))
    }

    pub fn echo(&self) -> Stamp {
        self.echo.0
    }

    pub fn handle_answer(&mut self, now: Instant, sent_at: Instant, stamp: Stamp) {
        if sent_at >= self.echo.1 {
            self.echo = (stamp, sent_at);
        }
        self.handle_sign(now, now - sent_at);
    }

    /// Returns when the stamp was given, if the packet is recent.
    pub fn handle_packet(&mut self, now: Instant, echo: Stamp) -> Option<Instant> {
        let age = Duration::from_millis(self.stamp(now).0.wrapping_sub(echo.0).into());
        self.handle_sign(now, age).then(|| Instant::START + now.since_start().saturating_sub(age))
    }

    fn handle_sign(&mut self, now: Instant, age: Duration) -> bool {
        let is_recent = age <= SIGN_AGE_MAX;
        if is_recent {
            self.vouched_until = self.vouched_until.max(now + (SIGN_AGE_MAX - age));
        }
        if now <= self.vouched_until {
            self.seen_at = now;
        }
        is_recent
    }
}
