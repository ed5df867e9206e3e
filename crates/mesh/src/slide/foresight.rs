//! Where a packet will probably slide, judged by its front while the rest is still on the line.
//!
//! It is only a hint for the transport. Custody, books and reports go by the whole packet, and a false front costs
//! whoever has brought it no more than the hint.

use bytes::Bytes;
use scree_base::{Instant, RateLimit};

use super::Slide;
use crate::limits::FORGED_FRONTS_PER_S_MAX;
use crate::wire::Frame;
use crate::{Connection, Foresight};

impl Slide {
    /// Nothing shows yet that the body is true. So a signed header lets one front go on, only along its graph, and no
    /// longer than the payload that it states. Or a probe could be blown up to fill a narrow link.
    pub fn foresee(&mut self, now: Instant, from: Connection, front: Bytes) -> Option<Foresight> {
        let Frame::Offer { packet, .. } = Frame::decode(front).ok()? else { return None };
        let header = packet.header.unverified();
        let forwarding_graph = header.forwarding_graph().filter(|it| !it.is_bulk)?;
        let payload_bytes = Some(packet.body.len() as u32).filter(|&bytes| bytes <= header.payload_bytes)?;
        forwarding_graph.next_hop(from.peer.end(), self.node())?;
        if !self.seen.is_new(header) || !self.foreseen.is_new(header) || self.forwarder.is_exclusive(now) {
            return None;
        }
        self.forged_fronts.get_mut(&from.peer).is_none_or(|forgeries| forgeries.is_due(now)).then_some(())?;
        if packet.header.verify(&self.charter, &mut self.known_signatures).is_err() {
            self.forged_fronts.entry(from.peer).or_insert(RateLimit::per_second(FORGED_FRONTS_PER_S_MAX)).allow(now, 1);
            return None;
        }
        self.foreseen.insert_header(header);
        let (_, next_hop) = self.lowest_next_hop(now, forwarding_graph, |_| true)?;
        let to = Some(Connection::dialled(next_hop.to)).filter(|to| self.links.is_up(now, to.peer))?;
        let to = self.switch.as_ref().map_or(Some(to), |switch| switch.below(to))?;
        Some(Foresight { to, payload_bytes })
    }
}
