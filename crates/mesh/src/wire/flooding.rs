//! What flooding puts on a link: the origin's chunks, the far end's cumulative ACK, and how much of them a neighbour
//! has.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Incarnation, NodeId, Signable, Signed};

/// One unbroken run of chunks. It lasts while the origin's newest beacon names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundId {
    /// An end. The beacon says which of its members signs.
    pub origin: NodeId,
    pub incarnation: Incarnation,
    pub number: u64,
}

impl RoundId {
    /// Set in the number of a round whose chunks each node gives to one neighbour only.
    pub const PRUNED: u64 = 1 << 63;

    pub fn is_pruned(self) -> bool {
        self.number & RoundId::PRUNED != 0
    }
}

/// The relays that a round keeps to, if its beacon [is confined](super::Beacon::is_confined).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub round: RoundId,
    /// In order.
    pub relays: Vec<NodeId>,
}

impl Signable for Part {
    const TAG: &'static str = "scree 1 part";
}

/// Each is answered with the neighbour's [`Extent`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Share {
    Nothing,
    CumulativeAck(Signed<CumulativeAck>),
    Chunk(Chunk),
    /// The origin's news, which passes its chunks as the far end's does. The number is its clock, and what is sealed is its
    /// status and a sign of life.
    Note(Signed<CumulativeAck>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    pub header: Signed<ChunkHeader>,
    /// Sealed as a packet's is.
    #[borsh(skip)]
    pub body: Bytes,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChunkHeader {
    pub round: RoundId,
    pub number: u64,
    pub body_hash: [u8; 32],
    /// For traffic statistics only.
    pub payload_bytes: u32,
}

impl Signable for ChunkHeader {
    const TAG: &'static str = "scree 1 chunk";
}

/// The far end needs no chunk below `number` any more.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CumulativeAck {
    pub round: RoundId,
    pub number: u64,
    /// Its acknowledgement, readable by the origin alone.
    pub sealed: Bytes,
}

impl Signable for CumulativeAck {
    const TAG: &'static str = "scree 1 floor";
}

/// What a node has of a round: that cumulative ACK, and the chunks from there up to `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub cumulative_ack: u64,
    pub end: u64,
}
