//! What names a packet, and what shows that it has arrived.

use borsh::{BorshDeserialize, BorshSerialize};

/// A secret that the far end finds in the body, and shows on the way back. So no relay can feign a delivery.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Proof(pub [u8; 16]);

impl Proof {
    /// Each copy of a body has its own.
    pub fn derive(self, serial: u64) -> Proof {
        Proof(first_half(blake3::hash(&scree_base::encode(&(self, serial)))))
    }

    pub fn hash(self) -> [u8; 16] {
        first_half(blake3::hash(&self.0))
    }
}

/// The first half of the header's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PacketId(pub u128);

impl From<blake3::Hash> for PacketId {
    fn from(hash: blake3::Hash) -> PacketId {
        PacketId(u128::from_le_bytes(first_half(hash)))
    }
}

pub(crate) fn first_half(hash: blake3::Hash) -> [u8; 16] {
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}
