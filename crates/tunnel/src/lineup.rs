//! Openings, commands and ends that wait for the line, in the order in which they happened.
//!
//! They are taken from their sockets at once, since a socket does not keep its bytes' order with those of others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::ages::Ages;
use crate::clock::Time;
use crate::frame::{ConnectionId, Part};
use crate::limits::PIECE_COST;

/// Beyond this many parts each counts with its cost, so that chatty connections cannot make the line long.
const SHORT_PARTS_MAX: usize = 512;

pub struct Lineup {
    parts: VecDeque<Waiting>,
    loads: BTreeMap<ConnectionId, Load>,
    /// It counts parts in place of bytes.
    ages: Ages,
}

/// What one connection has here.
#[derive(Default)]
struct Load {
    parts: usize,
    bytes: usize,
    /// It has written more than may wait here, so its writer is pushed back.
    is_transfer: bool,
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
        self.loads.get(&connection).map_or(0, |load| load.parts * part_cost + load.bytes)
    }

    pub fn push(&mut self, now: Time, connection: ConnectionId, age: Duration, part: Part) {
        if self.is_empty() {
            self.ages = Ages::new(now);
        }
        let load = self.loads.entry(connection).or_default();
        (load.parts, load.bytes) = (load.parts + 1, load.bytes + bytes_in(&part));
        self.parts.push_back(Waiting { connection, part, age, queued_at: now });
    }

    /// See [`Ages::note_held`].
    pub fn look(&mut self, worked_at: Time, stall_min: Duration) {
        if !self.is_empty() {
            self.ages.note_held(worked_at, stall_min, self.parts.len());
        }
    }

    pub fn note_transfer(&mut self, connection: ConnectionId) {
        self.loads.get_mut(&connection).into_iter().for_each(|load| load.is_transfer = true);
    }

    /// Those with a part that is too old already, and would only hold up the others.
    pub fn overdue(&self, now: Time, max_delay: Duration) -> BTreeSet<ConnectionId> {
        let is_overdue = |it: &&Waiting| self.is_timed(it) && it.age + (now - it.queued_at) > max_delay;
        self.parts.iter().filter(is_overdue).map(|it| it.connection).collect()
    }

    /// With its age by now.
    pub fn pop(&mut self, now: Time) -> Option<(ConnectionId, Duration, Part)> {
        let is_timed = self.is_timed(self.parts.front()?);
        let Waiting { connection, part, age, queued_at } = self.parts.pop_front()?;
        let load = self.loads.get_mut(&connection).expect("each part is counted");
        (load.parts, load.bytes) = (load.parts - 1, load.bytes - bytes_in(&part));
        if load.parts == 0 {
            self.loads.remove(&connection);
        }
        let (stalled, waited) = (self.ages.take(now, 1), now - queued_at);
        Some((connection, age + if is_timed { waited } else { stalled.min(waited) }, part))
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

    /// Whether all of its wait counts. Nothing tells a caller, or the writer of a command, that the line is busy.
    fn is_timed(&self, Waiting { connection, part, .. }: &Waiting) -> bool {
        matches!(part, Part::Open) || bytes_in(part) > 0 && !self.loads[connection].is_transfer
    }
}

fn bytes_in(part: &Part) -> usize {
    if let Part::Bytes(bytes) | Part::Urgent(bytes) = part { bytes.len() } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_line_ages_a_command_and_not_the_start_of_a_transfer() {
        let (start, now, max_delay) = (Time::from_millis(0), Time::from_millis(6000), Duration::from_secs(5));
        let mut lineup = Lineup::new(start);
        [1, 2].into_iter().for_each(|id| lineup.push(start, id, Duration::ZERO, Part::Bytes(vec![0; 8])));
        lineup.note_transfer(1);
        (1..=6).for_each(|s| lineup.look(Time::from_millis(s * 1000), max_delay / 4));
        assert_eq!(lineup.overdue(now, max_delay), [2].into());
        assert_eq!([(); 2].map(|()| lineup.pop(now).unwrap().1.as_secs()), [0, 6]);
    }
}
