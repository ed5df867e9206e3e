//! A priority queue of packets for each neighbour, and one of answers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use scree_base::{Instant, NodeId};

use super::tuning::REDIAL_INTERVAL;
use super::window::Window;
use crate::limits::KEEP_TIME;
use crate::wire::PacketId;
use crate::{Connection, Output, Side, Transmit};

/// Sends the lowest class whose booked time has come. If there is none, it sends what is early or late, so that a
/// packet which meets no queue runs ahead of its timetable.
///
/// A frame is kept until it is confirmed or withdrawn, and goes again if its connection is replaced.
#[derive(Debug, Default)]
pub struct NextHops {
    open: BTreeSet<Connection>,
    /// Only those that have been used.
    next_hops: BTreeMap<Way, NextHop>,
    held_bytes: usize,
    check_at: Option<Instant>,
    outputs: VecDeque<Output>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// Packets go over the connection that we dialled.
    On(NodeId),
    /// Answers go over the call that has last brought a packet, or else the newest.
    Back(NodeId),
}

/// A place in a queue. The fields are in order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    pub class: u8,
    /// It has missed its booked time, and has no priority any more.
    pub is_late: bool,
    pub booked_at: Instant,
    pub packet: PacketId,
}

#[derive(Debug, Default)]
struct NextHop {
    connection: Option<Connection>,
    waiting: BTreeMap<Slot, Transmit>,
    unconfirmed: BTreeMap<Slot, Transmit>,
    window: Window<Slot>,
    keep_again_at: Instant,
    /// Or a neighbour that hangs up at once would be called without pause.
    dial_again_at: Instant,
}

impl NextHops {
    pub fn handle_connection(&mut self, now: Instant, connection: Connection, is_open: bool) {
        self.outputs.retain(|output| !output.ends_with(connection));
        _ = if is_open { self.open.insert(connection) } else { self.open.remove(&connection) };
        if let Some(next_hop) = self.next_hops.get_mut(&way(connection)) {
            if next_hop.connection == Some(connection) {
                next_hop.connect(now, None);
            }
            self.check_at = Some(now);
        }
    }

    /// A packet has come on this call.
    pub fn answer_on(&mut self, now: Instant, call: Connection) {
        self.next_hops.entry(Way::On(call.peer)).and_modify(|next_hop| next_hop.window.handle_oncoming());
        let next_hop = self.next_hops.entry(way(call)).or_default();
        if next_hop.connection != Some(call) && self.open.contains(&call) {
            next_hop.connect(now, Some(call));
        }
    }

    pub fn is_open(&self, connection: Connection) -> bool {
        self.open.contains(&connection)
    }

    pub fn newest_call(&self, peer: NodeId) -> Option<Connection> {
        self.open.range(Connection::calls(peer)).next_back().copied()
    }

    pub fn confirmed_at(&self, peer: NodeId) -> Option<Instant> {
        self.next_hops.get(&Way::On(peer))?.window.confirmed_at()
    }

    /// Whether a packet for this neighbour would have to wait.
    pub fn is_busy(&self, now: Instant, peer: NodeId) -> bool {
        self.next_hops
            .get(&Way::On(peer))
            .is_some_and(|next_hop| !next_hop.waiting.is_empty() || next_hop.window.is_queued(now))
    }

    /// Whether the neighbour has lately confirmed a packet.
    pub fn is_moving(&self, now: Instant, peer: NodeId) -> bool {
        self.next_hops.get(&Way::On(peer)).is_some_and(|next_hop| next_hop.window.is_moving(now))
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn push(&mut self, now: Instant, way: Way, slot: Slot, frame: Transmit) {
        self.held_bytes += length(&frame);
        let waiting = &mut self.next_hops.entry(way).or_default().waiting;
        waiting.insert(slot, frame);
        if waiting.len() == 1 {
            self.dial_if_closed(now, way);
        }
        self.check_at.get_or_insert(now + REDIAL_INTERVAL);
        self.write(now, way);
    }

    pub fn limit_window(&mut self, way: Way, bytes: usize) {
        self.next_hops.entry(way).or_default().window.limit_bytes = bytes;
    }

    pub fn is_waiting(&self, way: Way, slot: Slot) -> bool {
        self.next_hops.get(&way).is_some_and(|next_hop| next_hop.waiting.contains_key(&slot))
    }

    pub fn withdraw(&mut self, way: Way, slot: Slot) {
        let remove =
            |next_hop: &mut NextHop| next_hop.waiting.remove(&slot).or_else(|| next_hop.unconfirmed.remove(&slot));
        self.held_bytes -= self.next_hops.get_mut(&way).and_then(remove).as_ref().map_or(0, length);
    }

    /// Returns false if no such confirmation was due.
    pub fn handle_confirmed(&mut self, now: Instant, from: Connection, packet: PacketId) -> bool {
        let Some(next_hop) = self.next_hops.get_mut(&way(from)).filter(|next_hop| next_hop.connection == Some(from))
        else {
            return false;
        };
        let Some(slot) = next_hop.window.handle_confirmed(now, |slot| slot.packet == packet) else { return false };
        self.held_bytes -= next_hop.unconfirmed.remove(&slot).as_ref().map_or(0, length);
        self.write(now, way(from));
        true
    }

    /// For the few small frames that go ahead of all classes.
    pub fn send_now(&mut self, to: Connection, frame: Transmit) {
        self.outputs.push_back(Output::Send(to, frame));
    }

    pub fn dial_if_closed(&mut self, now: Instant, way: Way) {
        if let Way::On(peer) = way
            && !self.is_open(Connection::dialled(peer))
            && let next_hop = self.next_hops.entry(way).or_default()
            && now >= next_hop.dial_again_at
        {
            next_hop.dial_again_at = now + REDIAL_INTERVAL;
            self.outputs.push_back(Output::Dial(peer));
        }
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.check_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let busy =
            self.next_hops.iter().filter(|(_, next_hop)| !next_hop.waiting.is_empty() || !next_hop.window.is_empty());
        let stuck =
            |(&way, next_hop): (&Way, &NextHop)| (way, next_hop.connection.filter(|_| next_hop.window.is_stuck(now)));
        for (way, stuck) in busy.map(stuck).collect::<Vec<_>>() {
            self.check_at = Some(now + REDIAL_INTERVAL);
            self.dial_if_closed(now, way);
            self.write(now, way);
            self.outputs.extend(stuck.map(Output::Close));
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.check_at
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn write(&mut self, now: Instant, way: Way) {
        let Some(next_hop) = self.next_hops.get_mut(&way) else { return };
        next_hop.connection = next_hop.connection.or_else(|| match way {
            Way::On(peer) => self.open.get(&Connection::dialled(peer)).copied(),
            Way::Back(peer) => self.open.range(Connection::calls(peer)).next_back().copied(),
        });
        while let Some(to) = next_hop.connection.filter(|_| next_hop.window.has_room(now))
            && let Some((slot, frame)) = next_hop.next_slot(now).and_then(|slot| next_hop.waiting.remove_entry(&slot))
        {
            if now >= next_hop.keep_again_at && to.side == Side::Dialled {
                next_hop.keep_again_at = now + KEEP_TIME / 3;
                self.outputs.push_back(Output::Keep(to));
            }
            next_hop.window.handle_sent(now, slot, length(&frame));
            next_hop.unconfirmed.insert(slot, frame.clone());
            self.outputs.push_back(Output::Send(to, frame));
        }
    }
}

impl NextHop {
    fn connect(&mut self, now: Instant, connection: Option<Connection>) {
        self.waiting.append(&mut self.unconfirmed);
        self.window.handle_reconnect(now);
        (self.connection, self.keep_again_at) = (connection, Instant::START);
    }

    fn next_slot(&self, now: Instant) -> Option<Slot> {
        let first_of_next_class = |slot: &Slot| {
            let class = slot.class.checked_add(1)?;
            let least = Slot { class, is_late: false, booked_at: Instant::START, packet: PacketId(0) };
            self.waiting.range(least..).next().map(|(&next, _)| next)
        };
        let first = *self.waiting.first_key_value()?.0;
        let mut heads = std::iter::successors(Some(first), first_of_next_class);
        heads.find(|slot| !slot.is_late && slot.booked_at <= now).or(Some(first))
    }
}

fn way(connection: Connection) -> Way {
    if connection.side == Side::Dialled { Way::On(connection.peer) } else { Way::Back(connection.peer) }
}

fn length(frame: &Transmit) -> usize {
    frame.head.len() + frame.body.len()
}
