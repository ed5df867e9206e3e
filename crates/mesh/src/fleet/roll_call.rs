//! An endpoint names some nodes, and each signs that it runs under the whole log.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{NodeId, PublicKey, Signable, encode};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RollCall {
    /// The member of an end that has signed it.
    pub origin: NodeId,
    /// Only a node with just this log takes it.
    pub log_digest: [u8; 32],
    /// A higher one replaces it.
    pub round: u64,
    /// With their keys, since a relay knows only its neighbours'. An endpoint that has two is named twice.
    pub names: Vec<(NodeId, PublicKey)>,
    /// Nodes are to try their links before they reply.
    pub tests_links: bool,
}

impl Signable for RollCall {
    const TAG: &'static str = "scree 1 roll call";
}

/// A node's own word, or that of whoever has its key. No routing or exclusion may depend on it.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Heartbeat {
    pub roll_digest: [u8; 32],
    /// A [`Report`]. A later version can say more after it, and this one passes that on.
    pub report: Vec<u8>,
}

impl Signable for Heartbeat {
    const TAG: &'static str = "scree 1 heartbeat";
}

/// What a node says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize)]
pub struct Report {
    pub version: [u16; 3],
    /// Of its charter.
    pub serial: u64,
    /// Its neighbours, and those that have answered its last call.
    pub links: u32,
    pub links_up: u32,
}

/// A [`Heartbeat`] as it travels.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    /// Among the roll call's names.
    pub index: u16,
    pub report: Vec<u8>,
    pub signature: [u8; 64],
}

/// Orders the roll calls of one log: by round, and then by the start of the digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RollId(u64, [u8; 4]);

impl RollCall {
    pub fn digest(&self) -> [u8; 32] {
        blake3::hash(&encode(self)).into()
    }

    pub fn id(&self) -> RollId {
        RollId::new(self.round, self.digest())
    }
}

impl RollId {
    pub(super) fn new(round: u64, [a, b, c, d, ..]: [u8; 32]) -> RollId {
        RollId(round, [a, b, c, d])
    }
}
