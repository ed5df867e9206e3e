//! A packet at one member, and the blame that the member can put on its path.

use std::time::Duration;

use scree_base::{Instant, NodeId};
use scree_mesh::Connection;
use scree_mesh::wire::{Answer, Frame, Mac, Outcome, PacketId, VerifiedPacket};

use crate::host::Host;

/// An answer that is held goes this long before its booked time. One that came late would blame the member's own link.
const MARGIN: Duration = Duration::from_millis(60);

/// Of a packet of the scheduled mode. All times are by the member's own clock.
pub struct Visit {
    pub packet: PacketId,
    /// From origin to far end. Link `n` leaves `path[n]`.
    pub path: Vec<NodeId>,
    /// The member's place on the path.
    pub here: usize,
    pub upstream: Connection,
    /// When the packet is booked on the next link.
    pub forward_at: Instant,
    /// The latest that an answer can safely leave.
    pub answer_by: Instant,
    pub ends_at: Instant,
}

impl Visit {
    /// `None` for a packet of the fast router.
    pub fn of(host: &mut Host, packet: &VerifiedPacket) -> Option<Visit> {
        let timetable = packet.timetable()?;
        let (here, stops) = (timetable.position(host.name())?, &timetable.stops);
        let upstream = host.latest_call(stops[here.checked_sub(1)?].node);
        let forwarder = &host.slide().forwarder;
        let local = |ms| forwarder.local(packet, timetable, ms);
        // The origin itself waits longer than it has told its neighbour.
        let back_ms = stops[if here == 1 { 0 } else { here }].back_ms;
        Some(Visit {
            packet: packet.id(),
            path: stops.iter().map(|stop| stop.node).collect(),
            here,
            upstream,
            forward_at: local(stops[here].forward_ms)?,
            answer_by: local(back_ms.saturating_sub(MARGIN.as_millis() as u16))?,
            ends_at: local(stops[0].back_ms)?,
        })
    }

    pub fn downstream(&self) -> NodeId {
        self.path[self.here + 1]
    }

    /// The furthest link that the member can blame by itself, with the keys of those relays after it that are `usable`.
    pub fn reach(&self, usable: impl Fn(NodeId) -> bool) -> usize {
        self.here + self.path[self.here + 1..].iter().take_while(|&&node| node.is_relay() && usable(node)).count()
    }

    /// A timeout that blames `link`: on top of `chain`, a MAC of each relay from that link back to here.
    pub fn timeout(&self, host: &mut Host, link: usize, mut chain: Vec<Mac>) -> Frame {
        for &witness in self.path[self.here..=link].iter().rev() {
            host.report_key(witness, self.path[0]).wrap(self.packet, &mut chain);
        }
        Frame::Answer { packet: self.packet, answer: Answer::Timeout(chain) }
    }

    /// As late as it may.
    pub fn blame(&self, host: &mut Host, link: usize) {
        let timeout = self.timeout(host, link, Vec::new());
        host.send_at(self.answer_by, self.upstream, timeout);
    }
}

/// The packet is said to be lost on the link to its downstream node, which is down. Silence would blame the one from
/// its upstream node.
pub fn blame_next_link(host: &mut Host, upstream: NodeId, packet: &VerifiedPacket) {
    blame_next_link_with(host, upstream, packet, Outcome::Timeout { rtt: None, custody: Vec::new() });
}

pub fn blame_next_link_with(host: &mut Host, upstream: NodeId, packet: &VerifiedPacket, outcome: Outcome) {
    if let Some(visit) = Visit::of(host, packet) {
        visit.blame(host, visit.here);
    } else if let Some(link) = planned_path(packet, host.name()).get(..2) {
        host.accuse(upstream, packet, link, outcome);
    }
}

/// In a forwarding graph, from `start` on.
pub fn planned_path(packet: &VerifiedPacket, start: NodeId) -> Vec<NodeId> {
    let plan = packet.forwarding_graph().into_iter().flat_map(|forwarding_graph| forwarding_graph.plan(start));
    [start].into_iter().chain(plan.map(|next_hop| next_hop.to)).collect()
}

/// From the link by which a packet came to the member at `here`: each that leads to a member, or that one can speak for.
pub fn blamable(host: &Host, forges: bool, path: &[NodeId], here: usize) -> Vec<usize> {
    let (gang, mut is_spoken_for) = (&host.gang, false);
    let is_blamable = |&link: &usize| {
        is_spoken_for = gang.is_corrupt(path[link]) || is_spoken_for && host.has_key(forges, path[link]);
        is_spoken_for || gang.is_corrupt(path[link + 1])
    };
    (here - 1..path.len() - 1).filter(is_blamable).collect()
}
