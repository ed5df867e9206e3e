//! When each new group first called. It does no IO.
//!
//! A group is told of no offset only once the sender is heard, and then asks for an end. If an outage has held it up,
//! the latest offset has to be that of its first call, or it would pass over the backlog.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::client::Client;
use crate::limits::{MEMBERS_MAX, NEWCOMERS_MAX};

/// Any new group waits half of this for more members.
const HELD_UP_MIN: Duration = Duration::from_secs(2);
/// Longer than a client pauses between two tries.
const SILENCE_MAX: Duration = Duration::from_secs(30);

/// By group.
#[derive(Default)]
pub struct Arrivals(BTreeMap<String, Arrival>);

struct Arrival {
    first_at: Instant,
    last_at: Instant,
    client_ids: BTreeSet<String>,
    /// As it was offered, until a member has begun to read.
    end: Option<u64>,
}

impl Arrivals {
    pub fn handle_join(&mut self, now: Instant, group: &str, client_id: &str) {
        if self.0.len() < NEWCOMERS_MAX || self.0.contains_key(group) {
            let new = || Arrival { first_at: now, last_at: now, client_ids: BTreeSet::new(), end: None };
            let arrival = self.0.entry(group.to_owned()).or_insert_with(new);
            arrival.last_at = now;
            if arrival.client_ids.len() < MEMBERS_MAX {
                arrival.client_ids.insert(client_id.to_owned());
            }
        }
    }

    /// The group asks for its offset. Says for how long it has been held up, if it has.
    pub fn handle_question(&mut self, now: Instant, group: &str) -> Option<Duration> {
        let arrival = self.0.get_mut(group).filter(|it| it.end.is_none())?;
        arrival.last_at = now;
        Some(now - arrival.first_at).filter(|&age| age >= HELD_UP_MIN)
    }

    /// The group has its offer, with the end of its first call if it was held up.
    pub fn handle_offer(&mut self, group: &str, end: Option<u64>) {
        match self.0.get_mut(group) {
            Some(arrival) if end.is_some() || arrival.end.is_some() => arrival.end = arrival.end.or(end),
            _ => self.forget(group),
        }
    }

    /// What that client is to be told in place of the latest offset.
    pub fn end_for(&self, client: Client) -> Option<u64> {
        self.0.iter().filter(|(group, it)| it.has(group, client)).filter_map(|(_, it)| it.end).min()
    }

    pub fn handle_reader(&mut self, client: Client) {
        self.0.retain(|group, it| it.end.is_none() || !it.has(group, client));
    }

    pub fn forget(&mut self, group: &str) {
        self.0.remove(group);
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.0.retain(|_, it| now < it.last_at + SILENCE_MAX);
    }
}

impl Arrival {
    fn has(&self, group: &str, client: Client) -> bool {
        self.client_ids.contains(client.id) && (client.may_confirm)(group)
    }
}
