//! Two machines with one key. Relays follow the clock of only one incarnation, so the two take turns at it.
//!
//! An earlier incarnation is outbid at once. One that bids again still runs, and if each answered the other at once,
//! neither would keep the relays for a round trip.
//!
//! In a group the terms decide. A lower one is always outbid at once. A higher one has its turn first, in which a deposed
//! leader steps down. One that still leads after that belongs to a group that has lost its terms.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::Duration;

use scree_base::{Incarnation, Instant};

use crate::limits::INCARNATIONS_MAX;
use crate::scheduled::tuning::{YIELD_IDLE_TIMES, YIELD_MIN, YIELD_RTTS};

#[derive(Debug, Default)]
pub struct Rivalry {
    /// The latest first.
    outbid: VecDeque<Incarnation>,
    yielded_at: Option<Instant>,
}

/// What this incarnation wants the mesh for.
#[derive(Clone, Copy, Debug)]
pub enum Need {
    Nothing,
    /// To hear of the far end.
    Touch,
    /// Items, or a new status.
    News,
}

impl Rivalry {
    /// Says whether to outbid `rival` now, which has the newest beacon. `term` compares its term with this
    /// incarnation's.
    pub fn poll_bid(
        &mut self,
        now: Instant,
        (rival, term): (Incarnation, Ordering),
        need: Need,
        round_trip: Duration,
    ) -> bool {
        let (waited, turn) = (now - *self.yielded_at.get_or_insert(now), YIELD_MIN.max(YIELD_RTTS * round_trip));
        let is_due = match need {
            _ if term.is_lt() || term.is_eq() && !self.outbid.contains(&rival) => true,
            Need::Nothing => false,
            Need::Touch => waited >= YIELD_IDLE_TIMES * turn,
            Need::News => waited >= turn,
        };
        if is_due {
            self.outbid.retain(|&incarnation| incarnation != rival);
            self.outbid.push_front(rival);
            self.outbid.truncate(INCARNATIONS_MAX);
        }
        is_due
    }

    /// Relays follow this incarnation's clock, as far as it knows.
    pub fn handle_lead(&mut self) {
        self.yielded_at = None;
    }

    pub fn is_yielding(&self) -> bool {
        self.yielded_at.is_some()
    }
}
