//! How long QUIC waits for a packet that later ones have overtaken, before it takes it for lost.
//!
//! QUIC fixes that when a session is made, and does not tell of a packet that arrives after it was given up. But where
//! many do, many others only just arrive in time. A session that sees both ends, and the link's next waits longer.
//! Only authentic acknowledgements count, so a neighbour can slow the resends to none but itself.

use std::time::Duration;

use quinn_proto::TransportConfig;

/// In round trips, beyond the packet's own. With the first, which is QUIC's default, three later packets end the wait too.
const SLACKS: [f32; 4] = [0.125, 0.5, 1.5, 4.0];
/// The counts start anew each time that so many packets have been acknowledged.
const PACKETS_PER_SPELL: u32 = 256;
/// The wait is too short if so many of them have used half of it, and the second number were given up.
const CLOSE_CALLS_MIN: u32 = 4;
const LOSSES_MIN: u32 = 2;
/// The next wait is longer, and at least so many times what a packet has been seen to lag. Greater lags cannot be seen.
const MARGIN: f32 = 4.0;
/// It is shortened for the next session after so many spells in a row with no packet out of order.
const ORDERLY_SPELLS_MIN: u32 = 16;

/// Of a link.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reordering(usize);

/// Of a session.
#[derive(Default)]
pub(super) struct Overtakings {
    allowed: Reordering,
    pub needed: Reordering,
    spell: Spell,
    orderly_spells: u32,
}

#[derive(Default)]
struct Spell {
    delivered: u32,
    overtaken: u32,
    close_calls: u32,
    /// The longest, in round trips.
    lag: f32,
    losses: u32,
}

impl Reordering {
    pub fn configure(self, config: &mut TransportConfig) {
        config.time_threshold(1.0 + SLACKS[self.0]);
        if self.0 > 0 {
            config.packet_threshold(u32::MAX);
        }
    }
}

impl Overtakings {
    pub fn new(allowed: Reordering) -> Overtakings {
        Overtakings { allowed, needed: allowed, ..Overtakings::default() }
    }

    pub fn is_too_hasty(&self) -> bool {
        self.needed > self.allowed
    }

    pub fn note_loss(&mut self) {
        self.spell.losses = self.spell.losses.saturating_add(1);
    }

    /// For a packet that was sent `lead` before one that had been acknowledged already.
    pub fn note_delivery(&mut self, lead: Duration, round_trip: Duration) {
        self.spell.delivered += 1;
        self.spell.overtaken += u32::from(!lead.is_zero());
        let slack = if self.allowed.0 == 0 { 0.0 } else { SLACKS[self.allowed.0] };
        let lag = lead.div_duration_f32(round_trip.max(Duration::from_millis(1)));
        self.spell.close_calls += u32::from(lag > slack / 2.0);
        self.spell.lag = self.spell.lag.max(lag);
        if self.spell.close_calls >= CLOSE_CALLS_MIN && self.spell.losses >= LOSSES_MIN {
            let enough = SLACKS.partition_point(|&slack| slack < MARGIN * self.spell.lag);
            self.needed = Reordering(enough.max(self.allowed.0 + 1).min(SLACKS.len() - 1));
        }
        if self.spell.delivered == PACKETS_PER_SPELL {
            let is_orderly = std::mem::take(&mut self.spell).overtaken == 0;
            self.orderly_spells = if is_orderly { self.orderly_spells.saturating_add(1) } else { 0 };
            let is_over = self.orderly_spells >= ORDERLY_SPELLS_MIN;
            self.needed = if is_over { Reordering::default() } else { self.needed.max(self.allowed) };
        }
    }
}
