//! When to acknowledge.
//!
//! The stream's receipt rides on acknowledgements, and follows a packet's arrival by one disk sync. So an
//! acknowledgement waits briefly for the status to change, and one message does the work of two. The packet that
//! completes a block has come by the slowest path, so a new status also goes back by the quickest.

use std::collections::VecDeque;
use std::time::Duration;

use itertools::Itertools;
use scree_base::{Incarnation, Instant, NodeId};

use crate::limits::ACKS_PER_PACKET_MAX;
use crate::wire::{PacketId, Proof};

/// Covers the far end's syncs on a fast disk.
const STATUS_WAIT: Duration = Duration::from_millis(2);
/// A new status goes back over so many of the quickest ways, of so many recent ones.
const STATUS_WAYS: usize = 2;
const RECENT_WAYS_MAX: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct WayBack {
    pub packet: PacketId,
    pub origin: NodeId,
    pub incarnation: Incarnation,
    pub proof: Proof,
    pub serial: u64,
    pub upstream: NodeId,
    pub arrived_at: Instant,
    /// Of the packet's planned path, as its origin has signed it. A flood has none.
    pub rtt: Option<Duration>,
    /// It is of a backlog, so the answer to the next will soon carry any new status.
    pub is_followed: bool,
}

#[derive(Debug, Default)]
pub struct Acks {
    owed: VecDeque<WayBack>,
    hold_until: Option<Instant>,
    /// The latest packet from each of the latest upstream nodes, and how often it was acknowledged.
    recent: VecDeque<(WayBack, u8)>,
}

impl Acks {
    pub fn handle_packet(&mut self, way: WayBack, completed_items: bool) {
        if completed_items {
            self.hold_until.get_or_insert(way.arrived_at + STATUS_WAIT);
        }
        self.owed.push_back(way);
        self.recent.retain(|(recent, _)| recent.upstream != way.upstream);
        self.recent.push_front((way, 1));
        // A way on which packets have stopped coming may be down.
        let is_live = |it: &WayBack| way.arrived_at - it.arrived_at < it.rtt.unwrap_or_default() / 5;
        let live = self.recent.iter().take_while(|(recent, _)| is_live(recent)).count();
        self.recent.truncate(live.clamp(STATUS_WAYS, RECENT_WAYS_MAX));
    }

    pub fn handle_status_change(&mut self) {
        self.hold_until = None;
        let usable = self.recent.iter_mut().filter(|(way, acks)| *acks < ACKS_PER_PACKET_MAX && !way.is_followed);
        for (way, acks) in usable.sorted_by_key(|(way, _)| way.rtt.unwrap_or(Duration::MAX)).take(STATUS_WAYS) {
            if self.owed.iter().all(|owed| owed.packet != way.packet) {
                self.owed.push_front(*way);
                *acks += 1;
            }
        }
    }

    pub fn poll(&mut self, now: Instant) -> Option<WayBack> {
        self.hold_until.take_if(|until| *until <= now);
        self.owed.pop_front_if(|_| self.hold_until.is_none())
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.hold_until
    }
}
