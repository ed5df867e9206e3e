//! What the origin says of a packet.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{Incarnation, NodeId};

use super::{Course, ForwardingGraph, PacketId, Timetable};

/// Copies of one body have a header each, and count as different packets.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The member that has signed it. The course names only its end.
    pub origin: NodeId,
    pub incarnation: Incarnation,
    pub serial: u64,
    pub course: Course,
    pub body_hash: [u8; 32],
    pub proof_hash: [u8; 16],
    /// For traffic statistics. It also bounds the front that a relay passes on before it has checked the body.
    pub payload_bytes: u32,
}

impl Header {
    pub fn forwarding_graph(&self) -> Option<&ForwardingGraph> {
        if let Course::ForwardingGraph(forwarding_graph) = &self.course { Some(forwarding_graph) } else { None }
    }

    pub fn timetable(&self) -> Option<&Timetable> {
        if let Course::Timed(timetable) = &self.course { Some(timetable) } else { None }
    }

    pub fn id(&self) -> PacketId {
        self.hash().into()
    }

    pub(super) fn hash(&self) -> blake3::Hash {
        blake3::hash(&scree_base::encode(self))
    }
}
