//! The taker's side of a hand-over: which packets a node accepts, and how much room it shows each neighbour.

use scree_base::{Instant, Life, NodeId};

use super::held::Held;
use super::{Arrival, Slide};
use crate::Connection;
use crate::limits::{BUFFER_BYTES_MAX, LINK_BUFFER_BYTES_MAX, buffer_stretch};
use crate::wire::{Course, Frame, Level, Misbehavior, Packet, Refusal, VerifiedPacket};

/// What quiet links can never take from the room, or neighbours could close a relay to all others by not answering.
const UNSTRANDED_BYTES_MIN: usize = 512 << 10;

impl Slide {
    pub(super) fn handle_offer(
        &mut self,
        now: Instant,
        giver: Connection,
        giver_life: Life,
        packet: Packet,
    ) -> Result<Option<Arrival>, Misbehavior> {
        if let Some(reason) = self.refusal(now, giver, &packet)? {
            self.answer(now, giver, |level| Frame::Refusal { packet: packet.header.unverified().id(), reason, level });
            return Ok(None);
        }
        let mut level = self.level(now, giver);
        level.room_bytes = level.room_bytes.saturating_sub(packet.weight_bytes() as u32);
        let packet = packet.verify(&self.charter)?;
        if let Course::Shaped(map) = &packet.course {
            self.stretch = buffer_stretch(map.link_rtt.into());
        }
        self.seen.insert(&packet);
        self.sign_for(now, (giver, giver_life), &packet, level);
        Ok(Some(Arrival::Packet { giver, packet }))
    }

    pub(super) fn sign_for(
        &mut self,
        now: Instant,
        (giver, life): (Connection, Life),
        packet: &VerifiedPacket,
        level: Level,
    ) {
        self.links.keep(now, giver);
        let custody = self.key.sign(self.ledger.take(giver.peer, life, packet.id()));
        self.links.send(giver, &Frame::Custody { custody, level });
    }

    pub(super) fn handle_flood(
        &mut self,
        now: Instant,
        giver: Connection,
        trail: Vec<NodeId>,
        packet: Packet,
    ) -> Result<Option<Arrival>, Misbehavior> {
        let header = packet.header.unverified();
        if !matches!(header.course, Course::Flood { .. }) {
            return Err(Misbehavior::OffMap);
        }
        if !self.seen.is_new(header) || !self.links.allowance(giver).is_some_and(|left| left.floods.allow(now, 1)) {
            return Ok(None);
        }
        let packet = packet.verify(&self.charter)?;
        self.seen.insert(&packet);
        Ok(Some(Arrival::Flood { giver: giver.peer, trail, packet }))
    }

    /// The level takes a walk through the buffer, so it is worked out only for an answer that may be sent.
    pub(super) fn answer(&mut self, now: Instant, call: Connection, frame: impl FnOnce(Level) -> Frame) {
        if self.links.allowance(call).is_some_and(|allowance| allowance.answers.allow(now, 1)) {
            self.links.send(call, &frame(self.level(now, call)));
        }
    }

    /// The checks that come before any signature.
    fn refusal(&self, now: Instant, giver: Connection, packet: &Packet) -> Result<Option<Refusal>, Misbehavior> {
        let (header, node) = (packet.header.unverified(), self.charter.node);
        let is_new = match &header.course {
            Course::Shaped(map) if map.exits.iter().any(|exit| (exit.from, exit.to) == (giver.peer, node)) => {
                self.seen.is_new(header)
            }
            Course::Flat { .. } if header.origin != node => self.seen.is_new(header) || self.seen.may_return(header),
            _ => return Err(Misbehavior::OffMap),
        };
        if !is_new || self.find(header.id()).is_some() || self.forwarder.is_exclusive(now) {
            return Ok(Some(Refusal::Duplicate));
        }
        Ok((packet.weight_bytes() > self.room_bytes(giver)).then_some(Refusal::Full))
    }

    pub(super) fn level(&self, now: Instant, giver: Connection) -> Level {
        let backlog = if self.charter.node.is_relay() { self.backlog() } else { 0 };
        Level { backlog, room_bytes: if now < self.paused_until { 0 } else { self.room_bytes(giver) as u32 } }
    }

    /// A link may fill no more than is left free, so there is always room for another. The one that has brought most of
    /// what is held may fill twice that.
    ///
    /// A call is charged for the earlier ones in its name, so calling again gains no room, and not for the later ones, so
    /// a thief takes none from a call that stands.
    fn room_bytes(&self, giver: Connection) -> usize {
        let weight = |of: &dyn Fn(&&Held) -> bool| self.buffer.iter().filter(of).map(Held::weight_bytes).sum::<usize>();
        let stranded = if self.charter.node.is_relay() { self.links.stranded_bytes() } else { 0 };
        let is_charged = |call: Connection| call.peer == giver.peer && call <= giver;
        let (all, own) = (weight(&|held| held.giver.is_some()), weight(&|held| held.giver.is_some_and(is_charged)));
        let stretched = |bytes: usize| (self.stretch * bytes as f32) as usize;
        let unheld = stretched(BUFFER_BYTES_MAX).saturating_sub(all);
        let free = unheld.saturating_sub(stranded).max(unheld.min(UNSTRANDED_BYTES_MIN));
        let share = if 2 * own >= all { 2 * free } else { free };
        share.min(stretched(LINK_BUFFER_BYTES_MAX)).saturating_sub(own).min(free)
    }
}
