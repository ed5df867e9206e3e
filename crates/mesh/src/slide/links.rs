//! All of a node's links, and what is to be sent on them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use scree_base::{Instant, NodeId, RateLimit};

use super::link::{Leeway, Link, Reply, Subject};
use crate::limits::{
    ANSWERS_PER_S_MAX, CHATTER_PER_S_MAX, CONTROL_BYTES_PER_S_MAX, DOUBTFUL_BEACONS_PER_S_MAX, FLOODS_PER_S_MAX,
    KEEP_TIME,
};
use crate::link_tuning::LAG_MAX;
use crate::wire::Frame;
use crate::{Connection, Output, Side, Transmit};

#[derive(Debug, Default)]
pub struct Links {
    /// Only neighbours that have been used.
    links: BTreeMap<NodeId, Link>,
    /// Those that may have a timer running, so that the others cost nothing.
    watched: BTreeSet<NodeId>,
    open: BTreeMap<Connection, Allowance>,
    outputs: VecDeque<Output>,
    pings: u32,
    pub leeway: Leeway,
}

/// Each connection has its own, so that a caller with a stolen key cannot spend the true neighbour's.
#[derive(Debug)]
pub struct Allowance {
    pub floods: RateLimit<Instant>,
    pub beacons: RateLimit<Instant>,
    pub answers: RateLimit<Instant>,
    pub chatter: RateLimit<Instant>,
    control: RateLimit<Instant>,
    keep_again_at: Instant,
}

/// Hostile downstream nodes can save up a packet's later reports, but not its first.
#[derive(Clone, Copy, Debug)]
pub enum Rank {
    First,
    /// It leaves half of the control budget to the others.
    Spare,
}

impl Links {
    /// For a new incarnation on the same connections, where pongs to this one's pings may still come.
    pub fn successor(&self) -> Links {
        Links { pings: self.pings, ..Links::default() }
    }

    pub fn connections(&self) -> impl Iterator<Item = Connection> {
        self.open.keys().copied()
    }

    pub fn get(&self, peer: NodeId) -> Option<&Link> {
        self.links.get(&peer)
    }

    pub fn is_connected(&self, peer: NodeId) -> bool {
        self.get(peer).is_some_and(|link| link.is_connected)
    }

    pub fn is_up(&self, now: Instant, peer: NodeId) -> bool {
        self.get(peer).is_some_and(|link| link.is_connected && !link.is_down(now))
    }

    pub fn entry(&mut self, peer: NodeId) -> &mut Link {
        self.watched.insert(peer);
        self.links.entry(peer).or_default()
    }

    /// Dials the link if it is missing, and pings it if it has been idle for `interval`.
    pub fn poke(&mut self, now: Instant, peer: NodeId, interval: Duration) {
        let (number, link) = (self.pings.wrapping_add(1), self.entry(peer));
        if link.start_dial(now) {
            self.outputs.push_back(Output::Dial(peer));
        } else if link.is_idle(now, interval) {
            link.ask(now, Subject::Ping(number), 0);
            self.pings = number;
            self.send(Connection::dialled(peer), &Frame::Ping(number));
        }
    }

    pub fn handle_reply(&mut self, now: Instant, peer: NodeId, subject: Subject) -> Option<Reply> {
        self.entry(peer)
            .handle_reply(now, subject)
            .inspect(|reply| self.leeway.lag = reply.queue.unwrap_or_default().min(LAG_MAX))
    }

    /// A link is kept from before it is dialled, and a call only while it is open.
    pub fn keep(&mut self, now: Instant, connection: Connection) {
        let again_at = match connection.side {
            Side::Dialled => Some(&mut self.entry(connection.peer).keep_again_at),
            Side::Accepted(_) => self.allowance(connection).map(|allowance| &mut allowance.keep_again_at),
        };
        if let Some(again_at) = again_at.filter(|again_at| now >= **again_at) {
            *again_at = now + KEEP_TIME / 3;
            self.outputs.push_back(Output::Keep(connection));
        }
    }

    /// `None` unless the connection is open.
    pub fn allowance(&mut self, connection: Connection) -> Option<&mut Allowance> {
        self.open.get_mut(&connection)
    }

    /// Those that are open in this neighbour's name, oldest first.
    pub fn calls(&self, peer: NodeId) -> Vec<Connection> {
        self.open.range(Connection::calls(peer)).map(|(&call, _)| call).collect()
    }

    /// It stays queued on a link that is down, when the packets have long left by other next hops.
    pub fn offered_bytes(&self) -> impl Iterator<Item = (NodeId, usize)> {
        self.watched.iter().map(|&peer| (peer, self.links[&peer].offered_bytes)).filter(|&(_, bytes)| bytes > 0)
    }

    /// The neighbours that owe an answer.
    pub fn asking(&self) -> Vec<NodeId> {
        self.watched.iter().copied().filter(|peer| self.links[peer].is_asking()).collect()
    }

    /// For offers and answers, which the protocol itself keeps in bounds.
    pub fn send(&mut self, connection: Connection, frame: &Frame) {
        self.outputs.push_back(Output::Send(connection, frame.encode()));
    }

    /// For the answer to a frame that has brought so much new, verified data.
    pub fn confirm(&mut self, connection: Connection, frame: &Frame, bytes: usize) {
        self.outputs.push_back(Output::Send(connection, Transmit { taken_bytes: bytes as u32, ..frame.encode() }));
    }

    /// For reports and floods. They are dropped if the connection has ended or has used up its control budget.
    pub fn send_control(&mut self, now: Instant, connection: Connection, frame: &Frame, rank: Rank) {
        let Some(allowance) = self.open.get_mut(&connection) else { return };
        let transmit = frame.encode();
        let share = if matches!(rank, Rank::First) { 1.0 } else { 0.5 };
        if allowance.control.allow_within(now, transmit.head.len() + transmit.body.len(), share) {
            self.outputs.push_back(Output::Send(connection, transmit));
        }
    }

    /// Sends a report on the call that its packet came on. If that has ended, the upstream node may have called again
    /// since. We cannot tell which call is the upstream node's, so then the report goes on each.
    pub fn send_back(&mut self, now: Instant, upstream: Connection, frame: &Frame, rank: Rank) {
        if self.open.contains_key(&upstream) {
            return self.send_control(now, upstream, frame, rank);
        }
        self.calls(upstream.peer).into_iter().for_each(|call| self.send_control(now, call, frame, rank));
    }

    pub fn close(&mut self, now: Instant, connection: Connection) {
        self.set_connected(now, connection, false);
        self.outputs.push_back(Output::Close(connection));
    }

    /// Frames meant for the old connection must not go out on the next.
    pub fn set_connected(&mut self, now: Instant, connection: Connection, connected: bool) {
        if connection.side == Side::Dialled {
            self.entry(connection.peer).set_connected(now, connected);
        }
        if connected {
            self.open.insert(connection, Allowance::new());
        } else {
            self.open.remove(&connection);
        }
        self.outputs.retain(|output| !output.ends_with(connection));
    }

    /// Returns the neighbours whose links have gone down, or whose connections it has given up.
    pub fn handle_timeout(&mut self, now: Instant) -> Vec<NodeId> {
        let (leeway, mut overdue) = (self.leeway, Vec::new());
        self.watched.retain(|&peer| {
            let due_at = self.links[&peer].poll_timeout(leeway);
            overdue.extend(due_at.filter(|&at| at <= now).map(|_| peer));
            due_at.is_some()
        });
        for &peer in &overdue {
            if self.entry(peer).handle_overdue(now, leeway) {
                self.close(now, Connection::dialled(peer));
            }
        }
        overdue
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.watched.iter().filter_map(|peer| self.links[peer].poll_timeout(self.leeway)).min()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}

impl Allowance {
    fn new() -> Allowance {
        Allowance {
            floods: RateLimit::per_second(FLOODS_PER_S_MAX),
            beacons: RateLimit::per_second(DOUBTFUL_BEACONS_PER_S_MAX),
            answers: RateLimit::per_second(ANSWERS_PER_S_MAX),
            chatter: RateLimit::per_second(CHATTER_PER_S_MAX),
            control: RateLimit::per_second(CONTROL_BYTES_PER_S_MAX),
            keep_again_at: Instant::START,
        }
    }
}
