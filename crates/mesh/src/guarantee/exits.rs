//! A priority queue for each of a node's connections.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use scree_base::{Instant, NodeId};

use super::tuning::REDIAL_INTERVAL;
use super::window::Window;
use crate::limits::KEEP_TIME;
use crate::wire::PacketId;
use crate::{Connection, Output, Side, Transmit};

/// Sends the lowest class whose booked time has come. If there is none, it sends what is early or late, so that a
/// packet which meets no queue runs ahead of its timetable.
#[derive(Debug, Default)]
pub struct Exits {
    open: BTreeSet<Connection>,
    /// Only those that have been used since they opened, or are being dialled.
    exits: BTreeMap<Connection, Exit>,
    queued_bytes: usize,
    check_at: Option<Instant>,
    outputs: VecDeque<Output>,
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
struct Exit {
    queue: BTreeMap<Slot, Transmit>,
    window: Window,
    keep_again_at: Instant,
}

impl Exits {
    pub fn handle_connection(&mut self, now: Instant, connection: Connection, is_open: bool) {
        self.outputs.retain(|output| !matches!(output, Output::Send(to, _) | Output::Close(to) if *to == connection));
        _ = if is_open { self.open.insert(connection) } else { self.open.remove(&connection) };
        let Some(exit) = self.exits.remove(&connection) else { return };
        if connection.side == Side::Dialled && !exit.queue.is_empty() {
            self.exits.insert(connection, Exit { queue: exit.queue, ..Exit::default() });
            self.check_at = Some(now);
        } else {
            self.queued_bytes -= exit.queue.values().map(length).sum::<usize>();
        }
    }

    pub fn is_open(&self, connection: Connection) -> bool {
        self.open.contains(&connection)
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// A frame for a call that has ended is dropped.
    pub fn push(&mut self, now: Instant, to: Connection, slot: Slot, frame: Transmit) {
        if !self.is_open(to) && to.side != Side::Dialled {
            return;
        }
        if !self.is_open(to) && !self.exits.contains_key(&to) {
            self.dial(to.peer);
        }
        self.queued_bytes += length(&frame);
        self.exits.entry(to).or_default().queue.insert(slot, frame);
        self.check_at.get_or_insert(now + REDIAL_INTERVAL);
        self.write(now, to);
    }

    /// Returns whether the frame was still waiting.
    pub fn withdraw(&mut self, to: Connection, slot: Slot) -> bool {
        let frame = self.exits.get_mut(&to).and_then(|exit| exit.queue.remove(&slot));
        frame.inspect(|frame| self.queued_bytes -= length(frame)).is_some()
    }

    /// Returns false if no such confirmation was due.
    pub fn handle_confirmed(&mut self, now: Instant, from: Connection, packet: PacketId) -> bool {
        let was_due = self.exits.get_mut(&from).is_some_and(|exit| exit.window.handle_confirmed(now, packet));
        self.write(now, from);
        was_due
    }

    /// For the few small frames that go ahead of all classes.
    pub fn send_now(&mut self, to: Connection, frame: Transmit) {
        self.outputs.push_back(Output::Send(to, frame));
    }

    pub fn dial(&mut self, peer: NodeId) {
        self.outputs.push_back(Output::Dial(peer));
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.check_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        self.exits.retain(|connection, exit| self.open.contains(connection) || !exit.queue.is_empty());
        let busy = self.exits.iter().filter(|(_, exit)| !exit.queue.is_empty() || !exit.window.is_empty());
        for (connection, is_stuck) in busy.map(|(&to, exit)| (to, exit.window.is_stuck(now))).collect::<Vec<_>>() {
            self.check_at = Some(now + REDIAL_INTERVAL);
            if !self.is_open(connection) {
                self.dial(connection.peer);
            } else if is_stuck {
                self.outputs.push_back(Output::Close(connection));
            } else {
                self.write(now, connection);
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.check_at
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn write(&mut self, now: Instant, to: Connection) {
        let Some(exit) = self.exits.get_mut(&to).filter(|_| self.open.contains(&to)) else { return };
        while exit.window.has_room()
            && let Some((slot, frame)) = exit.next_slot(now).and_then(|slot| exit.queue.remove_entry(&slot))
        {
            if now >= exit.keep_again_at {
                exit.keep_again_at = now + KEEP_TIME / 3;
                self.outputs.push_back(Output::Keep(to));
            }
            self.queued_bytes -= length(&frame);
            exit.window.handle_sent(now, slot.packet, length(&frame));
            self.outputs.push_back(Output::Send(to, frame));
        }
    }
}

impl Exit {
    fn next_slot(&self, now: Instant) -> Option<Slot> {
        let first_of_next_class = |slot: &Slot| {
            let class = slot.class.checked_add(1)?;
            let least = Slot { class, is_late: false, booked_at: Instant::START, packet: PacketId(0) };
            self.queue.range(least..).next().map(|(&next, _)| next)
        };
        let first = *self.queue.first_key_value()?.0;
        let mut heads = std::iter::successors(Some(first), first_of_next_class);
        heads.find(|slot| !slot.is_late && slot.booked_at <= now).or(Some(first))
    }
}

fn length(frame: &Transmit) -> usize {
    frame.head.len() + frame.body.len()
}
