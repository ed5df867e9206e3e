//! The receiver and the plant, which check what the gateways do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use scree_api::{BootTime, LEASE, holder_of};

#[derive(Default)]
pub struct Site {
    pub seed: u64,
    pub now: BootTime,
    /// How long each command takes.
    commands: Vec<Duration>,
    record: Record,
    snapshot: Record,
    /// Each start of the receiver ends all calls.
    pub generation: u64,
    away_until: BootTime,
    leased_until: BootTime,
    holders: u64,
    /// A restore may put one of them on record again, but does not give it back what it had in hand.
    displaced: BTreeSet<u64>,
    highest_token: String,
    done: BTreeSet<u64>,
    /// The holders whose programs are at work on a command, and which nothing has kept from renewing.
    pub working: BTreeMap<usize, u64>,
    pub deeds: Vec<Deed>,
    /// The rare cases that have come up.
    pub seen: BTreeSet<&'static str>,
}

#[derive(Clone, Copy, Default)]
struct Record {
    holder: Option<u64>,
    confirmed: u64,
}

/// With the time and the gateway.
#[derive(Debug, PartialEq, Eq)]
pub enum Deed {
    Began(BootTime, usize, u64),
    WasOverdue(BootTime, usize),
}

impl Site {
    pub fn new(seed: u64) -> Site {
        Site { seed, ..Site::default() }
    }

    pub fn send(&mut self, work: Duration) {
        self.commands.push(work);
    }

    pub fn end(&self) -> u64 {
        self.commands.len() as u64
    }

    pub fn work(&self, position: u64) -> Duration {
        self.commands[position as usize - 1]
    }

    pub fn is_all_confirmed(&self) -> bool {
        self.record.confirmed == self.end()
    }

    pub fn is_up(&self) -> bool {
        self.now >= self.away_until
    }

    pub fn restart(&mut self, at: BootTime) {
        self.away_until = self.away_until.max(at);
        (self.generation, self.leased_until) = (self.generation + 1, self.away_until + LEASE);
    }

    pub fn snapshot(&mut self) {
        self.snapshot = self.record;
    }

    /// The sender has a copy of the confirmation, so only the holder is forgotten.
    pub fn restore(&mut self, at: BootTime) {
        self.record.holder = self.snapshot.holder;
        self.restart(at);
    }

    pub fn hide_takeover(&mut self, at: BootTime) {
        self.holders += 1;
        self.highest_token = self.token_of(self.holders << 32);
        self.restart(at);
    }

    fn token_of(&self, holder: u64) -> String {
        format!("{:016x}-0-0-{holder:016x}", self.generation)
    }

    pub fn is_holder(&self, token: &str) -> bool {
        self.record.holder.is_some() && self.record.holder == holder_of(token)
    }

    /// Gives a token and the first position, unless the reader has to stand by.
    pub fn appoint(&mut self, token: &str, from_position: u64) -> Option<(String, u64)> {
        let mut from_position = from_position.max(self.record.confirmed + 1);
        if !self.is_holder(token) {
            if self.now < self.leased_until {
                return None;
            }
            let loser = self.record.holder.filter(|&holder| self.displaced.insert(holder));
            let victim = self.working.iter().find(|(_, holder)| Some(**holder) == loser);
            assert_eq!(victim, None, "seed {}: a healthy holder has lapsed in mid-command", self.seed);
            self.holders += 1;
            (self.record.holder, from_position) = (Some(self.holders << 32), self.record.confirmed + 1);
        }
        self.leased_until = self.now + LEASE;
        Some((self.token_of(self.record.holder?), from_position))
    }

    /// Position 0 only renews. Says whether that token is the holder's.
    pub fn confirm(&mut self, token: &str, position: u64) -> bool {
        if self.is_holder(token) {
            let undone = (self.record.confirmed + 1..=position).find(|it| !self.done.contains(it));
            assert_eq!(undone, None, "seed {}: a confirmation has passed a command that is not done", self.seed);
            (self.record.confirmed, self.leased_until) = (self.record.confirmed.max(position), self.now + LEASE);
        }
        self.is_holder(token)
    }

    /// Says whether the plant has taken it.
    pub fn carry_out(&mut self, token: &str, position: u64) -> bool {
        if *token < *self.highest_token {
            self.seen.insert("a fenced command");
            return false;
        }
        self.highest_token = token.to_owned();
        self.done.insert(position);
        true
    }
}
