//! Turns a range of the outbox into signed packets, and starts to follow them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use scree_base::{Instant, NodeId};

use super::Port;
use super::flight::{Cargo, Flight, Role};
use super::route::Route;
use super::seal::{Envelope, Errand};
use crate::trace;
use crate::wire::{Course, Header, VerifiedPacket};

/// Sealed data, of which any number of packets can be made.
pub struct Body {
    pub cargo: Cargo,
    bytes: Bytes,
    hash: [u8; 32],
    payload_bytes: u32,
}

impl Port {
    pub(super) fn seal_body(&mut self, now: Instant, range: Range<u64>, errand: Errand) -> Body {
        self.seal_pieces(now, &[range], errand)
    }

    pub(super) fn seal_pieces(&mut self, now: Instant, pieces: &[Range<u64>], errand: Errand) -> Body {
        let range = pieces.first().cloned().unwrap_or_default();
        let (ticket, floor, status) = (self.ticket, self.outbox.floor(), self.status.clone());
        let envelope =
            Envelope { ticket, floor, offset: range.start, status, errand, exclusion: self.next_exclusion(now) };
        let mut payload_bytes = 0;
        let bytes = self.seal.seal(None, &envelope, |plain| {
            payload_bytes = pieces.iter().map(|piece| self.outbox.read(piece, plain)).sum();
        });
        let cargo = Cargo { first_serial: self.serial + 1, range, ticket };
        Body { cargo, hash: blake3::hash(&bytes).into(), bytes, payload_bytes }
    }

    pub(super) fn launch(&mut self, now: Instant, body: &Body, role: Role, route: Arc<Route>) {
        let mut map = route.map.clone();
        // Watching costs the relays dials and pings, and they may share the machine that is short of CPU.
        if role != Role::Audit && !self.strain.is_strained(now) && !self.terrain.is_starved_by_relays() {
            map.watch = self.lookout.requests(now, &self.terrain, &route.spine);
        }
        let packet = self.sign(now, body, role, Course::Shaped(map), Some(route));
        self.slide.hold(now, packet, None);
    }

    pub(super) fn sign(
        &mut self,
        now: Instant,
        body: &Body,
        role: Role,
        course: Course,
        route: Option<Arc<Route>>,
    ) -> VerifiedPacket {
        let (packet, serial) = (self.sign_body(body, course), self.serial);
        self.traffic.count(role);
        let flight = Flight::new(now, packet.id(), role, body.cargo.clone(), route);
        trace::note(|| self.explain(now, serial, &flight));
        self.flights.launch(now, &mut self.terrain, serial, flight);
        packet
    }

    pub(super) fn sign_body(&mut self, body: &Body, course: Course) -> VerifiedPacket {
        self.serial += 1;
        let (origin, life, serial) = (self.slide.charter.node, self.slide.ledger.life(), self.serial);
        let header = Header { origin, life, serial, course, body_hash: body.hash, payload_bytes: body.payload_bytes };
        VerifiedPacket::sign(&self.slide.key, header, body.bytes.clone())
    }

    fn next_exclusion(&mut self, now: Instant) -> Option<(NodeId, u32)> {
        let (relay, until) = std::iter::from_fn(|| self.exclusions.pop_front()).find(|&(_, until)| now < until)?;
        self.exclusions.push_back((relay, until));
        Some((relay, (until - now).as_secs().try_into().unwrap_or(u32::MAX)))
    }
}
