//! Sending floods and answering them. [`Search`](super::search::Search) says when one is due.

use std::time::Duration;

use itertools::Itertools;
use scree_base::{Instant, Life, NodeId};

use super::Port;
use super::flight::Role;
use super::seal::{Errand, FloodAnswer, Ticket};
use crate::limits::{FLOOD_DATA_BYTES_MAX, TRAIL_HOPS_MAX};
use crate::wire::{Course, PacketId, VerifiedPacket};

/// A status that changes this soon after a flood is most likely the reply to it, and had to wait for the disk.
const REPLY_TIME: Duration = Duration::from_millis(100);

/// The latest flood from the far end.
#[derive(Debug)]
pub struct Call {
    packet: PacketId,
    life: Life,
    ticket: Option<Ticket>,
    trail: Vec<NodeId>,
    way_back: Course,
    heard_at: Instant,
    /// The version of the status that it was answered with.
    status_version: u64,
}

impl Port {
    pub(super) fn send_floods(&mut self, now: Instant) {
        let (is_vast, has_lanes) = (self.terrain.graph.is_vast(), !self.lanes.routes.is_empty());
        if let Some(reach) = self.search.poll(now, self.rtt_scale(), is_vast, has_lanes) {
            let errand = if self.search.insists() { Errand::Insist } else { Errand::Plain };
            self.flood(now, self.flood_course(reach), errand);
        }
    }

    pub(super) fn handle_flood(&mut self, now: Instant, mut trail: Vec<NodeId>, packet: &VerifiedPacket) {
        let Some(envelope) = self.unpack(now, packet.clone()) else { return };
        trail.truncate(TRAIL_HOPS_MAX);
        self.hint(trail.iter().rev().copied());
        let way_back = match envelope.errand {
            Errand::Answer(answer) => return self.handle_flood_answer(now, packet.life, answer),
            Errand::Insist => packet.course.clone(),
            Errand::Plain | Errand::Pieces(_) => {
                let within = trail.iter().copied().chain([self.far_end]).sorted().collect();
                Course::Flood { reach: u16::MAX, within }
            }
        };
        let (life, ticket, status_version) = (packet.life, envelope.ticket, self.status.version);
        let call = Call { packet: packet.id(), life, ticket, trail, way_back, heard_at: now, status_version };
        self.answer(now, &call);
        self.call = Some(call);
    }

    /// Or each step of the stream's handshake would take a second flood to fetch its reply.
    pub(super) fn answer_again(&mut self, now: Instant) {
        let outdated = self.call.take_if(|call| call.status_version < self.status.version);
        if let Some(call) = outdated.filter(|call| now - call.heard_at < REPLY_TIME) {
            self.answer(now, &call);
        }
    }

    fn answer(&mut self, now: Instant, call: &Call) {
        let Call { packet, life, ticket, .. } = *call;
        let answer = FloodAnswer { packet, life, ticket, ack: self.ack(life), trail: call.trail.clone() };
        self.flood(now, call.way_back.clone(), Errand::Answer(answer));
    }

    fn handle_flood_answer(&mut self, now: Instant, life: Life, answer: FloodAnswer) {
        // Or relays could save up answers, and keep a later search from widening.
        if self.flights.get(answer.packet).is_some() {
            self.hint(answer.trail.into_iter());
            self.search.handle_answer();
        }
        if answer.life == self.slide.ledger.life() {
            self.handle_ack(now, (answer.packet, answer.ticket), life, answer.ack);
        }
    }

    pub(super) fn hint(&mut self, relays: impl Iterator<Item = NodeId>) {
        self.scouts.hint([self.slide.charter.node].into_iter().chain(relays).chain([self.far_end]).collect());
    }

    fn flood(&mut self, now: Instant, course: Course, errand: Errand) {
        let data_bytes_max = if matches!(errand, Errand::Answer(_)) { 0 } else { FLOOD_DATA_BYTES_MAX };
        let body = self.seal_body(now, self.outbox.oldest_unacked(data_bytes_max), errand);
        let packet = self.sign(now, &body, Role::Flood, course, None);
        self.slide.seen.insert(&packet);
        self.slide.spread(now, &packet, Vec::new(), None);
    }

    /// In a vast mesh the relays outside the valley sleep until the search has no narrower step left.
    fn flood_course(&self, reach: u16) -> Course {
        let graph = &self.terrain.graph;
        let within = graph.nodes().filter(|_| graph.is_vast() && reach < u16::MAX).sorted().collect();
        Course::Flood { reach, within }
    }
}
