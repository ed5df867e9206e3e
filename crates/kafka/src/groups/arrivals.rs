//! When each new group first called. It does no IO.
//!
//! A group is told of no offset only once the sender is heard, and then asks for an end. The latest offset has to be that
//! of its first call, or it would pass over what has come meanwhile, such as an outage's backlog.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::client::Client;
use crate::limits::{MEMBERS_MAX, NEWCOMERS_MAX};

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
    /// A member joins, or asks for the group's offset.
    pub fn handle_call(&mut self, now: Instant, group: &str, client_id: &str) {
        if let Some(arrival) = self.note(now, now, group).filter(|it| it.client_ids.len() < MEMBERS_MAX) {
            arrival.client_ids.insert(client_id.to_owned());
        }
    }

    /// The group had joined before this member began to lead, at `led_at`.
    pub fn handle_inherited(&mut self, now: Instant, group: &str, led_at: Instant) {
        self.note(now, led_at, group);
    }

    /// How long ago it first called, unless it has its offer.
    pub fn age(&self, now: Instant, group: &str) -> Option<Duration> {
        self.0.get(group).filter(|it| it.end.is_none()).map(|it| now - it.first_at)
    }

    /// An inherited group's members may not have called here yet, on the connection that asks.
    pub fn lacks_clients(&self, group: &str) -> bool {
        self.0.get(group).is_some_and(|it| it.client_ids.is_empty())
    }

    /// The group has its offer, with the end of its first call if that is known.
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

    fn note(&mut self, now: Instant, first_at: Instant, group: &str) -> Option<&mut Arrival> {
        (self.0.len() < NEWCOMERS_MAX || self.0.contains_key(group)).then_some(())?;
        let new = || Arrival { first_at, last_at: now, client_ids: BTreeSet::new(), end: None };
        let arrival = self.0.entry(group.to_owned()).or_insert_with(new);
        (arrival.first_at, arrival.last_at) = (arrival.first_at.min(first_at), now);
        Some(arrival)
    }
}

impl Arrival {
    fn has(&self, group: &str, client: Client) -> bool {
        self.client_ids.contains(client.id) && (client.may_confirm)(group)
    }
}
