//! The way to the far tunnel, and what is known of it.

use std::collections::BTreeSet;
use std::time::Duration;

use scree_api::{Draft, Producer};

use crate::budget::{Budget, Share};
use crate::clock::{FarClock, Time};
use crate::frame::{Body, ConnectionId, Frame, Part, Run};
use crate::lineup::Lineup;

/// In a long outage, more greetings than this would only take memory.
const UNSAVED_GREETINGS_MAX: usize = 10_000;

pub struct Link<'a> {
    pub run: Run,
    pub producer: &'a Producer,
    pub peer: Option<Peer>,
    /// `None` if the next greeting is due.
    pub greeted_at: Option<Time>,
    own_max_delay: Duration,
    budget: Budget,
    lineup: Lineup,
}

/// One run of the far tunnel.
pub struct Peer {
    pub run: Run,
    pub heard_at: Time,
    max_delay: Duration,
    clock: FarClock,
}

impl<'a> Link<'a> {
    pub fn new(producer: &'a Producer, own_max_delay: Duration) -> Link<'a> {
        let (budget, lineup) = (Budget::new(), Lineup::new(Time::now()));
        Link { run: rand::random(), producer, peer: None, greeted_at: None, own_max_delay, budget, lineup }
    }

    /// The lower of the two tunnels'.
    pub fn max_delay(&self) -> Duration {
        self.peer.as_ref().map_or(self.own_max_delay, |peer| peer.max_delay.min(self.own_max_delay))
    }

    pub fn has_room(&mut self, share: Share) -> bool {
        self.budget.has_room(Time::now(), self.max_delay(), share)
    }

    pub fn turn_bytes(&mut self, transfers: usize) -> usize {
        self.budget.turn_bytes(Time::now(), self.max_delay(), transfers)
    }

    /// When the way to the far site was last seen to work.
    pub fn worked_at(&self, now: Time) -> Time {
        self.budget.worked_at(now)
    }

    pub fn stall_min(&self) -> Duration {
        self.budget.stall_min(self.max_delay())
    }

    /// In each turn, with or without news.
    pub fn note_saved(&mut self, through: u64) {
        self.budget.note_saved(Time::now(), through);
        self.lineup.look(self.worked_at(Time::now()), self.stall_min());
    }

    /// See [`Lineup::overdue`].
    pub fn overdue(&self) -> BTreeSet<ConnectionId> {
        self.lineup.overdue(Time::now(), self.max_delay())
    }

    pub fn note_transfer(&mut self, connection: ConnectionId) {
        self.lineup.note_transfer(connection);
    }

    /// What that connection has waiting among the commands. It may send nothing else meanwhile.
    pub fn lined_up_cost(&self, connection: ConnectionId) -> usize {
        self.lineup.cost_of(connection)
    }

    /// For a part that may overtake all that waits.
    pub fn tell(&mut self, connection: ConnectionId, part: Part) {
        self.send_now(Share::Commands, connection, Duration::ZERO, part);
    }

    /// A transfer must have room. Anything else waits here for it.
    pub fn send_part(&mut self, share: Share, connection: ConnectionId, age: Duration, part: Part) {
        if share == Share::Transfers || self.lineup.is_empty() && self.has_room(share) {
            self.send_now(share, connection, age, part);
        } else {
            self.lineup.push(Time::now(), connection, age, part);
        }
    }

    /// Sends the first part that waits, if there is room. Gives its connection.
    pub fn advance(&mut self) -> Option<ConnectionId> {
        let (connection, age, part) = self.has_room(Share::Commands).then(|| self.lineup.pop(Time::now()))??;
        self.send_now(Share::Commands, connection, age, part);
        Some(connection)
    }

    /// Drops what the connection has waiting. Says whether the far tunnel knows of it.
    pub fn withdraw(&mut self, connection: ConnectionId) -> bool {
        !self.lineup.remove(connection)
    }

    fn send_now(&mut self, share: Share, connection: ConnectionId, age: Duration, part: Part) {
        let body = Body::Part { connection, age_us: age.as_micros() as u64, part };
        self.send(share, self.peer.as_ref().map(|peer| peer.run), body);
    }

    pub fn greet(&mut self, to: Option<Run>) {
        self.greeted_at = Some(Time::now());
        if self.budget.unsaved_frames() < UNSAVED_GREETINGS_MAX {
            self.send(Share::Commands, to, Body::Greeting { max_delay_ms: self.own_max_delay.as_millis() as u32 });
        }
    }

    /// If the producer has failed, the whole tunnel is about to end.
    pub fn send(&mut self, share: Share, to: Option<Run>, body: Body) {
        let now = Time::now();
        let sent_at_far = self.peer.as_ref().filter(|peer| Some(peer.run) == to).map(|peer| peer.clock.at(now));
        let frame = Frame { from: self.run, to, sent_at: now, sent_at_far, body }.encode();
        self.budget.note_sent(now, share, frame.len());
        self.producer.try_send(Draft::new(frame)).ok();
    }
}

impl Peer {
    pub fn new(run: Run, sent_at: Time, max_delay: Duration) -> Peer {
        let now = Time::now();
        Peer { run, heard_at: now, max_delay, clock: FarClock::new(now, sent_at) }
    }

    pub fn note_heard(&mut self, sent_at: Time) {
        self.heard_at = Time::now();
        self.clock.note(self.heard_at, sent_at);
    }
}
