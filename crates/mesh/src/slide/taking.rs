//! The taker's side of a hand-over. A node takes every packet once, and refuses none for lack of room: that would move
//! the blame upstream.

use std::time::Duration;

use scree_base::{Instant, Life};

use super::{Arrival, Giver, Slide};
use crate::Connection;
use crate::wire::{Course, Frame, Misbehavior, Packet, VerifiedPacket};

impl Slide {
    pub(super) fn handle_offer(
        &mut self,
        now: Instant,
        (giver, giver_life): (Giver, Life),
        packet: Packet,
    ) -> Result<Option<Arrival>, Misbehavior> {
        let header = packet.header.unverified();
        header.corridor().and_then(|it| it.exit(giver.call.peer, self.node())).ok_or(Misbehavior::OffCourse)?;
        if !self.seen.is_new(header) || self.forwarder.is_exclusive(now) {
            if self.reply(now, giver.call, &Frame::Received { packet: header.id() }) {
                self.add_giver(now, header.id(), giver.call);
            }
            return Ok(None);
        }
        let packet = packet.verify(&self.charter, &mut self.known_signatures)?;
        self.seen.insert(&packet);
        let height = packet.corridor().and_then(|corridor| self.height(now, corridor));
        self.take(now, (giver, giver_life), &packet, height);
        Ok(Some(Arrival::Packet { giver, packet }))
    }

    pub(super) fn take(
        &mut self,
        now: Instant,
        (giver, life): (Giver, Life),
        packet: &VerifiedPacket,
        height: Option<Duration>,
    ) {
        self.links.keep(now, giver.call);
        let frame = Frame::Taken { packet: packet.id(), height: height.map(Into::into) };
        self.links.confirm(giver.call, &frame, packet.packet().wire_bytes());
        let statement = self.ledger.take(giver.call.peer, life, packet.id());
        self.owe_custody(now, giver, statement);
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
            self.add_giver(now, header.id(), call);
            return Ok(None);
        }
        let packet = packet.verify(&self.charter, &mut self.known_signatures)?;
        self.seen.insert(&packet);
        Ok(Some(Arrival::Packet { giver: Giver { call, patience: Duration::ZERO }, packet }))
    }

    /// To a frame that brings no new packet. Returns false if the neighbour has asked too often.
    pub(super) fn reply(&mut self, now: Instant, call: Connection, frame: &Frame) -> bool {
        let is_allowed = self.links.allowance(call).is_some_and(|allowance| allowance.answers.allow(now, 1));
        is_allowed.then(|| self.links.send(call, frame)).is_some()
    }
}
