//! Openings, commands and ends that wait for the line, in the order in which they happened.
//!
//! They are taken from their sockets at once, since a socket does not keep its bytes' order with those of others.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::ages::Ages;
use crate::clock::Time;
use crate::frame::{ConnectionId, Part};
use crate::limits::PIECE_COST;

/// Beyond this many parts each counts with its cost, so that chatty connections cannot make the line long.
const SHORT_PARTS_MAX: usize = 512;

pub struct Lineup {
    parts: VecDeque<Waiting>,
    /// The parts and the bytes that each connection has here.
    loads: BTreeMap<ConnectionId, (usize, usize)>,
    /// It counts parts in place of bytes.
    ages: Ages,
}

struct Waiting {
    connection: ConnectionId,
    part: Part,
    age: Duration,
    queued_at: Time,
}

impl Lineup {
    pub fn new(now: Time) -> Lineup {
        Lineup { parts: VecDeque::new(), loads: BTreeMap::new(), ages: Ages::new(now) }
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn cost_of(&self, connection: ConnectionId) -> usize {
        let part_cost = if self.parts.len() > SHORT_PARTS_MAX { PIECE_COST } else { 1 };
        self.loads.get(&connection).map_or(0, |(parts, bytes)| parts * part_cost + bytes)
    }

    pub fn push(&mut self, now: Time, connection: ConnectionId, age: Duration, part: Part) {
        if self.is_empty() {
            self.ages = Ages::new(now);
        }
        let (parts, bytes) = self.loads.entry(connection).or_default();
        (*parts, *bytes) = (*parts + 1, *bytes + bytes_in(&part));
        self.parts.push_back(Waiting { connection, part, age, queued_at: now });
    }

    /// See [`Ages::note_held`].
    pub fn look(&mut self, worked_at: Time, stall_min: Duration) {
        if !self.is_empty() {
            self.ages.note_held(worked_at, stall_min, self.parts.len());
        }
    }

    /// With its age by now. All of an opening's wait counts, since its caller is served in time or not at all.
    pub fn pop(&mut self, now: Time) -> Option<(ConnectionId, Duration, Part)> {
        let Waiting { connection, part, age, queued_at } = self.parts.pop_front()?;
        match self.loads[&connection] {
            (1, _) => self.loads.remove(&connection),
            (parts, bytes) => self.loads.insert(connection, (parts - 1, bytes - bytes_in(&part))),
        };
        let (stalled, waited) = (self.ages.take(now, 1), now - queued_at);
        Some((connection, age + if matches!(part, Part::Open) { waited } else { stalled.min(waited) }, part))
    }

    /// Says whether the connection's opening was still here.
    pub fn remove(&mut self, connection: ConnectionId) -> bool {
        if self.loads.remove(&connection).is_none() {
            return false;
        }
        let is_unopened = self.parts.iter().any(|it| it.connection == connection && matches!(it.part, Part::Open));
        self.parts.retain(|it| it.connection != connection);
        is_unopened
    }
}

fn bytes_in(part: &Part) -> usize {
    if let Part::Bytes(bytes) | Part::Urgent(bytes) = part { bytes.len() } else { 0 }
}
