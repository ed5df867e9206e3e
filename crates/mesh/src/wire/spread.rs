//! What spreading puts on a link: the origin's chunks, the far end's floor, and how much of them a neighbour has.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Life, NodeId, Signable, Signed};

/// One unbroken run of chunks. It lasts while the origin's newest beacon names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundId {
    /// An end. The beacon says which of its members signs.
    pub origin: NodeId,
    pub life: Life,
    pub number: u64,
}

/// Each is answered with the neighbour's [`Extent`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Share {
    Nothing,
    Floor(Signed<Floor>),
    Chunk(Chunk),
    /// The origin's news, which passes its chunks as the far end's does. The number is its clock, and what is sealed is its
    /// status and a sign of life.
    Note(Signed<Floor>),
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
pub struct Floor {
    pub round: RoundId,
    pub number: u64,
    /// Its acknowledgement, readable by the origin alone.
    pub sealed: Bytes,
}

impl Signable for Floor {
    const TAG: &'static str = "scree 1 floor";
}

/// What a node has of a round: that floor, and the chunks from there up to `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub floor: u64,
    pub end: u64,
}
