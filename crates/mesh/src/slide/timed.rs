//! The scheduled mode's frames. They share the node's connections and its books, and nothing else.

use std::time::Duration;

use scree_base::{Incarnation, Instant, Signed};

use super::{Arrival, Chore, Slide, Upstream};
use crate::Connection;
use crate::scheduled::Custodian;
use crate::wire::{Answer, Beacon, Frame, Misbehavior, Packet, PacketId, ReportKey, VerifiedPacket};

impl Slide {
    /// Takes charge of a packet with a timetable. See [`Forwarder::forward`](crate::scheduled::Forwarder::forward).
    pub fn forward(
        &mut self,
        now: Instant,
        packet: &VerifiedPacket,
        upstream: Option<Connection>,
        key: Option<ReportKey>,
    ) {
        let mut custodian = Custodian { charter: &self.charter, ledger: &mut self.ledger };
        self.forwarder.forward(now, &mut custodian, packet, (upstream, key));
    }

    /// `from` is `None` for the node's own.
    pub fn handle_beacon(
        &mut self,
        now: Instant,
        from: Option<Connection>,
        beacon: Signed<Beacon>,
    ) -> Result<(), Misbehavior> {
        let was_exclusive = self.forwarder.is_exclusive(now);
        let may_check =
            || from.is_none_or(|from| self.links.allowance(from).is_some_and(|it| it.beacons.allow(now, 1)));
        let (lot, node) = (beacon.unverified().time_us, self.charter.node);
        let mut untold = self.forwarder.handle_beacon(now, &self.charter, from, beacon, may_check)?;
        untold.sort_by_cached_key(|&peer| blake3::hash(&scree_base::encode(&(lot, node, peer))).as_bytes()[0]);
        self.tell_all(now, untold, Chore::Beacons);
        self.forwarder.beacons().for_each(|newest| self.flooder.handle_beacon(now, &self.charter, newest));
        if !was_exclusive && self.forwarder.is_exclusive(now) {
            self.make_way(now);
        }
        Ok(())
    }

    pub(super) fn handle_timed_offer(
        &mut self,
        now: Instant,
        upstream: Connection,
        upstream_incarnation: Incarnation,
        packet: Packet,
    ) -> Result<Option<Arrival>, Misbehavior> {
        let header = packet.header.unverified();
        if !self.forwarder.wants(now, (upstream.peer, self.node()), header)? {
            self.links.send(upstream, &Frame::Received { packet: header.id() });
            return Ok(None);
        }
        let packet = packet.verify(&self.charter, &mut self.known_signatures)?;
        // No answer of this layer waits for a statement.
        self.take(now, (Upstream { call: upstream, patience: Duration::MAX }, upstream_incarnation), &packet, None);
        Ok(Some(Arrival::Packet { upstream: Upstream { call: upstream, patience: Duration::ZERO }, packet }))
    }

    pub(super) fn handle_timed_answer(
        &mut self,
        now: Instant,
        from: Connection,
        packet: PacketId,
        answer: Answer,
    ) -> Result<(), Misbehavior> {
        let mut custodian = Custodian { charter: &self.charter, ledger: &mut self.ledger };
        self.forwarder.handle_answer(now, &mut custodian, (from, packet), answer)
    }

    /// Drops the fast router's packets, also from the connections' queues. With no question left open, none of its
    /// timers can close a connection during the scheduled mode's turn.
    fn make_way(&mut self, now: Instant) {
        self.forget_all();
        self.links.asking().into_iter().for_each(|peer| self.links.entry(peer).withdraw_if_slow());
        self.links.asking().into_iter().for_each(|peer| self.close(now, Connection::dialled(peer)));
    }
}
