//! One packet's passage through a node: who brought it, who has had it since, and what has been reported.

use std::collections::{BTreeSet, HashMap, VecDeque};

use scree_base::{Instant, NodeId, Signed};

use crate::Connection;
use crate::account::Custody;
use crate::limits::{
    ACK_BYTES_MAX, ACKS_PER_PACKET_MAX, FLOOD_HOPS_MAX, KEPT_REPORT_BYTES_MAX, RECORD_LINKS_MAX, STALLS_PER_PACKET_MAX,
    TIMEOUTS_PER_PACKET_MAX,
};
use crate::link_tuning::{CLOSE_SILENCE, FLOOD_INTERVAL};
use crate::wire::ms;
use crate::wire::{Hop, Misbehavior, Outcome, PacketId, Report, ReportKey, VerifiedPacket};

/// Only a packet that an endpoint signed has a transit, and each pays for a few reports. So control traffic is bounded
/// by data traffic, whatever neighbours send.
#[derive(Debug)]
pub struct Transit {
    pub serial: u64,
    proof_hash: [u8; 16],
    /// `None` for a flood.
    goal: Option<NodeId>,
    /// Each relay allows one more than the next, so what one honest relay passes on, its upstream node does too.
    hops_max: usize,
    /// Only a relay has one.
    pub key: Option<ReportKey>,
    pub taken_at: Instant,
    pub due_at: Instant,
    /// With when each brought it. The origin has none.
    pub upstreams: Vec<(Connection, Instant)>,
    pub downstreams: Vec<Downstream>,
    /// The last downstream node's first statement that covers this packet, and its next.
    pub custody: Vec<Signed<Custody>>,
    /// Hints aside.
    pub is_reported: bool,
    acks: u8,
    /// Of a flood, first.
    acked_at: Option<Instant>,
    stalls: u8,
    timeouts: u8,
    /// The most that any of those came with.
    timeout_hops: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Downstream {
    pub peer: NodeId,
    /// When it was sent, or else chosen.
    pub since: Instant,
    /// On the present connection.
    pub is_sent: bool,
    /// Of a flood.
    acks: u8,
}

/// The most recent ones.
#[derive(Debug, Default)]
pub struct Transits {
    by_packet: HashMap<PacketId, Box<Transit>>,
    oldest_first: VecDeque<PacketId>,
    deadlines: BTreeSet<(Instant, PacketId)>,
    /// Oldest first.
    reports: VecDeque<Kept>,
    report_bytes: usize,
}

/// A report that has gone back, and this node's hop in it.
#[derive(Debug)]
struct Kept {
    packet: PacketId,
    report: Report,
    hop: Option<Hop>,
    bytes: usize,
}

impl Transit {
    pub fn new(
        now: Instant,
        node: NodeId,
        packet: &VerifiedPacket,
        key: Option<ReportKey>,
        due_at: Instant,
    ) -> Transit {
        let (upstreams, downstreams, custody) = Default::default();
        Transit {
            serial: packet.serial,
            proof_hash: packet.proof_hash,
            goal: packet.forwarding_graph().map(|forwarding_graph| forwarding_graph.goal),
            hops_max: packet
                .forwarding_graph()
                .map_or(FLOOD_HOPS_MAX, |forwarding_graph| forwarding_graph.links_max(node)),
            key,
            taken_at: now,
            due_at,
            upstreams,
            downstreams,
            custody,
            is_reported: false,
            acks: 0,
            acked_at: None,
            stalls: 0,
            timeouts: 0,
            timeout_hops: 0,
        }
    }

    pub fn is_flood(&self) -> bool {
        self.goal.is_none()
    }

    pub fn add_downstream(&mut self, now: Instant, peer: NodeId) {
        self.downstreams.push(Downstream { peer, since: now, is_sent: false, acks: 0 });
        self.custody.clear();
    }

    pub fn has_downstream(&self, peer: NodeId) -> bool {
        self.downstreams.iter().any(|downstream| downstream.peer == peer)
    }

    pub fn is_with(&self, peer: NodeId) -> bool {
        self.downstreams.last().is_some_and(|downstream| downstream.peer == peer)
    }

    /// Whether a report from that downstream node is to go back. If so, it counts as gone.
    ///
    /// A timeout can follow one from nearer by, and so can the hints that belong to it: they clear a relay that was
    /// merely late. Acknowledgements can follow, since a late one still counts and a further one has a newer status.
    /// Further ones must come in time, or a downstream node could save them up and clog the way back. Of a flood the
    /// origin wants those of each neighbour, and a relay only those of the fastest.
    pub fn admit(&mut self, now: Instant, downstream: NodeId, report: &Report) -> Result<bool, Misbehavior> {
        let may_follow = self.acks == 0 && now < self.due_at + CLOSE_SILENCE;
        let is_new = match &report.outcome {
            _ if report.hops.len() >= self.hops_max => false,
            Outcome::Delivered { proof, ack } if proof.hash() != self.proof_hash || ack.len() > ACK_BYTES_MAX => {
                return Err(Misbehavior::ForgedDelivery);
            }
            Outcome::Delivered { .. } if self.is_flood() => {
                let is_open = !self.is_reported || self.key.is_none();
                let downstream =
                    self.downstreams.iter_mut().find(|it| it.peer == downstream && (is_open || it.acks > 0));
                // After that the next flood would fetch a newer status.
                let is_fresh = ms((now - *self.acked_at.get_or_insert(now)).into()) <= FLOOD_INTERVAL;
                downstream.is_some_and(|downstream| {
                    spend(&mut downstream.acks, if is_fresh { ACKS_PER_PACKET_MAX } else { 1 })
                })
            }
            Outcome::Delivered { .. } if now > self.due_at => spend(&mut self.acks, 1),
            Outcome::Delivered { .. } => spend(&mut self.acks, ACKS_PER_PACKET_MAX),
            _ if self.is_flood() => false,
            Outcome::Record(record) => {
                let is_asked_for = self.goal.is_some_and(|goal| goal.is_relay() && goal == record.unverified().relay);
                let fits = record.unverified().links.len() <= RECORD_LINKS_MAX;
                is_asked_for && fits && spend(&mut self.acks, 1)
            }
            Outcome::Timeout { custody, .. } if !self.is_with(downstream) || custody.len() > 2 => false,
            Outcome::Timeout { .. } => {
                let is_further = may_follow && report.hops.len() > self.timeout_hops;
                self.timeout_hops = self.timeout_hops.max(report.hops.len());
                spend(&mut self.timeouts, TIMEOUTS_PER_PACKET_MAX) && is_further || !self.is_reported
            }
            Outcome::Stalled { .. } => {
                (!self.is_reported || may_follow) && spend(&mut self.stalls, STALLS_PER_PACKET_MAX)
            }
        };
        Ok(is_new)
    }
}

impl Transits {
    pub fn get(&self, packet: PacketId) -> Option<&Transit> {
        self.by_packet.get(&packet).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, packet: PacketId) -> Option<&mut Transit> {
        self.by_packet.get_mut(&packet).map(Box::as_mut)
    }

    /// Returns the one that makes way for it.
    pub fn insert(&mut self, packet: PacketId, transit: Transit, count_max: usize) -> Option<PacketId> {
        self.deadlines.insert((transit.due_at, packet));
        self.by_packet.insert(packet, Box::new(transit));
        self.oldest_first.push_back(packet);
        let is_full = self.oldest_first.len() > count_max;
        let oldest = self.oldest_first.pop_front_if(|_| is_full)?;
        self.cancel_deadline(oldest);
        self.by_packet.remove(&oldest).map(|_| oldest)
    }

    pub fn keep_report(&mut self, packet: PacketId, report: Report, hop: Option<Hop>) {
        let bytes = size_of::<Kept>() + borsh::object_length(&report).expect("nothing is written");
        self.reports.push_back(Kept { packet, report, hop, bytes });
        self.report_bytes += bytes;
        while let Some(oldest) = self.reports.pop_front_if(|_| self.report_bytes > KEPT_REPORT_BYTES_MAX) {
            self.report_bytes -= oldest.bytes;
        }
    }

    pub fn latest_report(&self, packet: PacketId) -> Option<(Report, Option<Hop>)> {
        self.reports.iter().rfind(|kept| kept.packet == packet).map(|kept| (kept.report.clone(), kept.hop))
    }

    pub fn cancel_deadline(&mut self, packet: PacketId) {
        if let Some(transit) = self.by_packet.get(&packet) {
            self.deadlines.remove(&(transit.due_at, packet));
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.first().map(|&(due_at, _)| due_at)
    }

    pub fn poll_due(&mut self, now: Instant) -> Option<PacketId> {
        self.poll_timeout().filter(|&due_at| due_at <= now).and_then(|_| Some(self.deadlines.pop_first()?.1))
    }
}

fn spend(count: &mut u8, count_max: u8) -> bool {
    let is_allowed = *count < count_max;
    *count += u8::from(is_allowed);
    is_allowed
}
