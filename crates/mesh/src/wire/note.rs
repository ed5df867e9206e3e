//! What goes back to a packet's origin.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{NodeId, PublicKeys, SecretKey, Signed};

use super::{Micros, PacketId};
use crate::account::{Custody, Discard, Record};
use crate::limits::NOTE_WEIGHT_BYTES_MIN;

/// Relays on the way back check nothing in a note. Its size is charged to the packet that it is about.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Note {
    Report(SealedReport),
    /// From the far end, and readable by the origin alone.
    Ack(Bytes),
    Record(Signed<Record>),
}

impl Note {
    /// What it counts as against its packet's budget.
    pub fn weight_bytes(&self) -> u32 {
        borsh::object_length(self).map_or(u32::MAX, |bytes| bytes.max(NOTE_WEIGHT_BYTES_MIN) as u32)
    }
}

/// What one relay did with one packet.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub outcome: Outcome,
    /// About the packet's exits from this relay and the links that it watches, as far as the relay knows.
    pub news: Vec<LinkNews>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// `queued` is how much longer it took than over an idle link.
    Passed {
        custody: Signed<Custody>,
        queued: Micros,
    },
    /// It is being held up by a link that is slow, down or not yet dialled. Said once for a packet.
    Holding,
    Discarded(Discard),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LinkNews {
    Up {
        peer: NodeId,
        /// Of a ping.
        rtt: Micros,
        /// What a mebibyte adds to that. `None` unless a packet has crossed lately.
        per_mib: Option<Micros>,
        /// The neighbour has just turned a packet away, or says that it would.
        is_full: bool,
    },
    Down {
        peer: NodeId,
    },
}

impl LinkNews {
    pub fn peer(self) -> NodeId {
        let (LinkNews::Up { peer, .. } | LinkNews::Down { peer }) = self;
        peer
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SealedReport {
    pub relay: NodeId,
    pub report: Report,
    pub mac: [u8; 32],
}

/// Shared by one relay and one endpoint. A report is never evidence, so a MAC does, at a hundredth of the cost.
#[derive(Clone)]
pub struct ReportKey([u8; 32]);

impl std::fmt::Debug for ReportKey {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("ReportKey")
    }
}

impl ReportKey {
    pub fn new(own: &SecretKey, other: &PublicKeys) -> ReportKey {
        ReportKey(own.agree(other, "scree 1 report key"))
    }

    pub fn seal(&self, packet: PacketId, relay: NodeId, report: Report) -> SealedReport {
        SealedReport { mac: self.mac(packet, relay, &report).into(), relay, report }
    }

    pub fn open(&self, packet: PacketId, sealed: SealedReport) -> Option<Report> {
        (self.mac(packet, sealed.relay, &sealed.report) == sealed.mac).then_some(sealed.report)
    }

    /// A keyed hash for another purpose. What it hashes starts with text, and a report with a packet's id.
    pub(super) fn derive(&self, purpose: &str) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(purpose.as_bytes());
        hasher
    }

    fn mac(&self, packet: PacketId, relay: NodeId, report: &Report) -> blake3::Hash {
        blake3::keyed_hash(&self.0, &scree_base::encode(&(packet, relay, report)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::NOTE_FRAME_BYTES_MIN;
    use crate::wire::Frame;

    #[test]
    fn the_shortest_report_is_just_long_enough() {
        let report = Report { outcome: Outcome::Holding, news: Vec::new() };
        let note = Note::Report(ReportKey([0; 32]).seal(PacketId(0), NodeId::relay(0), report));
        assert_eq!(Frame::Note { packet: PacketId(0), note }.encode().head.len(), NOTE_FRAME_BYTES_MIN);
    }
}
