//! When each new group first called. It does no IO.
//!
//! A group is told of no offset only once the sender is heard, and then asks for an end. The latest offset has to be that
//! of its first call, or it would pass over what has come meanwhile, such as an outage's backlog.
//!
//! That question names no group, and many consumers may share a `client.id`. But a member asks it at once. So the end
//! goes to the connection that asks first, and to any that is too close behind to be told from it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use super::client::Client;
use crate::limits::{MEMBERS_MAX, NEWCOMERS_MAX};

/// Longer than a client pauses between two tries.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// Longer than a member takes from hearing of no offset to asking for an end, with a new connection.
const TIE: Duration = Duration::from_millis(500);

/// By group.
#[derive(Default)]
pub struct Arrivals(BTreeMap<String, Arrival>);

struct Arrival {
    first_at: Instant,
    last_at: Instant,
    /// By `client.id`.
    clients: BTreeMap<String, Askers>,
    /// As it was offered, until a member has begun to read.
    end: Option<u64>,
}

/// The connections that are taken for the group's own.
#[derive(Default)]
struct Askers {
    connections: Vec<Weak<()>>,
    /// Of the first question since the client was last told of no offset.
    first_at: Option<Instant>,
}

impl Arrivals {
    /// A member joins, or asks for the group's offset.
    pub fn handle_call(&mut self, now: Instant, group: &str, client_id: &str) {
        if let Some(arrival) = self.note(now, now, group).filter(|it| it.clients.len() < MEMBERS_MAX) {
            arrival.clients.entry(client_id.to_owned()).or_default();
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
        self.0.get(group).is_some_and(|it| it.clients.is_empty())
    }

    /// The group has its offer, with the end of its first call if that is known.
    pub fn handle_offer(&mut self, group: &str, end: Option<u64>) {
        match self.0.get_mut(group) {
            Some(arrival) if end.is_some() || arrival.end.is_some() => arrival.end = arrival.end.or(end),
            _ => self.forget(group),
        }
    }

    /// That client is about to choose an end, perhaps in another process than before.
    pub fn handle_no_offset(&mut self, group: &str, client_id: &str) {
        self.0
            .get_mut(group)
            .and_then(|it| it.clients.get_mut(client_id))
            .into_iter()
            .for_each(|it| it.first_at = None);
    }

    /// For either end. Returns what the client is to be told in place of the latest offset.
    pub fn handle_question(&mut self, now: Instant, client: Client, connection: &Arc<()>) -> Option<u64> {
        let own = self.0.iter_mut().filter(|(group, it)| it.end.is_some() && it.has(group, client));
        own.filter_map(|(_, it)| it.clients.get_mut(client.id)?.admit(now, connection).then_some(it.end?)).min()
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
        let new = || Arrival { first_at, last_at: now, clients: BTreeMap::new(), end: None };
        let arrival = self.0.entry(group.to_owned()).or_insert_with(new);
        (arrival.first_at, arrival.last_at) = (arrival.first_at.min(first_at), now);
        Some(arrival)
    }
}

impl Arrival {
    fn has(&self, group: &str, client: Client) -> bool {
        self.clients.contains_key(client.id) && (client.may_confirm)(group)
    }
}

impl Askers {
    fn admit(&mut self, now: Instant, connection: &Arc<()>) -> bool {
        self.connections.retain(|it| it.strong_count() > 0);
        // A member whose connection has broken asks again.
        self.first_at.take_if(|_| self.connections.is_empty());
        let (is_tied, connection) = (now < *self.first_at.get_or_insert(now) + TIE, Arc::downgrade(connection));
        let is_known = self.connections.iter().any(|it| it.ptr_eq(&connection));
        self.connections.extend((is_tied && !is_known).then_some(connection));
        is_tied || is_known
    }
}
