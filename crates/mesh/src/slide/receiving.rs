//! The downstream node's side of a hand-over. A node takes every packet once, and refuses none for lack of room: that
//! would move the blame upstream.

use std::time::Duration;

use scree_base::{Incarnation, Instant};

use super::{Arrival, Slide, Upstream};
use crate::Connection;
use crate::wire::{Course, Frame, Misbehavior, Packet, VerifiedPacket};

impl Slide {
    pub(super) fn handle_offer(
        &mut self,
        now: Instant,
        (upstream, upstream_incarnation): (Upstream, Incarnation),
        packet: Packet,
    ) -> Result<Option<Arrival>, Misbehavior> {
        let header = packet.header.unverified();
        header
            .forwarding_graph()
            .and_then(|it| it.next_hop(upstream.call.peer, self.node()))
            .ok_or(Misbehavior::OffCourse)?;
        if !self.seen.is_new(header) || self.forwarder.is_exclusive(now) {
            if self.reply(now, upstream.call, &Frame::Received { packet: header.id() }) {
                self.add_upstream(now, header.id(), upstream.call);
            }
            return Ok(None);
        }
        let packet = packet.verify(&self.charter, &mut self.known_signatures)?;
        self.seen.insert(&packet);
        let height = packet.forwarding_graph().and_then(|forwarding_graph| self.height(now, forwarding_graph));
        self.take(now, (upstream, upstream_incarnation), &packet, height);
        Ok(Some(Arrival::Packet { upstream, packet }))
    }

    pub(super) fn take(
        &mut self,
        now: Instant,
        (upstream, incarnation): (Upstream, Incarnation),
        packet: &VerifiedPacket,
        height: Option<Duration>,
    ) {
        self.links.keep(now, upstream.call);
        let frame = Frame::Taken { packet: packet.id(), height: height.map(Into::into) };
        self.links.confirm(upstream.call, &frame, packet.packet().wire_bytes());
        let statement = self.ledger.take(upstream.call.peer, incarnation, packet.id());
        self.owe_custody(now, upstream, statement);
    }

    pub(super) fn handle_flood(
        &mut self,
        now: Instant,
        call: Connection,
        packet: Packet,
    ) -> Result<Option<Arrival>, Misbehavior> {
        let (header, node) = (packet.header.unverified(), self.node());
        if !matches!(&header.course, Course::Flood(flood) if flood.may_cross(call.peer, node) && node != header.origin.end())
        {
            return Err(Misbehavior::OffCourse);
        }
        if !self.links.allowance(call).is_some_and(|left| left.floods.allow(now, 1)) {
            return Ok(None);
        }
        if !self.seen.is_new(header) {
            self.add_upstream(now, header.id(), call);
            return Ok(None);
        }
        let packet = packet.verify(&self.charter, &mut self.known_signatures)?;
        self.seen.insert(&packet);
        Ok(Some(Arrival::Packet { upstream: Upstream { call, patience: Duration::ZERO }, packet }))
    }

    /// To a frame that brings no new packet. Returns false if the neighbour has asked too often.
    pub(super) fn reply(&mut self, now: Instant, call: Connection, frame: &Frame) -> bool {
        let is_allowed = self.links.allowance(call).is_some_and(|allowance| allowance.answers.allow(now, 1));
        is_allowed.then(|| self.links.send(call, frame)).is_some()
    }
}
