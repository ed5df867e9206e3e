//! A packet: ciphertext, and a signed header that says where it may go.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Charter, Life, NodeId, PublicKeys, SecretKey};

use super::{Corridor, Course, KnownSignatures, Misbehavior, SignedHeader, Timetable, first_half};
use crate::limits::PACKET_WEIGHT_BYTES_MIN;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Packet {
    pub header: SignedHeader,
    #[borsh(skip)]
    pub body: Bytes,
}

/// Copies of one body have a header each, and count as different packets.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The member that has signed it. The course names only its end.
    pub origin: NodeId,
    pub life: Life,
    pub serial: u64,
    pub course: Course,
    pub body_hash: [u8; 32],
    pub proof_hash: [u8; 16],
    /// For traffic statistics only.
    pub payload_bytes: u32,
}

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

impl Header {
    pub fn corridor(&self) -> Option<&Corridor> {
        if let Course::Corridor(corridor) = &self.course { Some(corridor) } else { None }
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

impl Packet {
    pub fn verify(self, charter: &Charter, known: &mut KnownSignatures) -> Result<VerifiedPacket, Misbehavior> {
        let (id, signer) = self.header.verify(charter, known)?;
        if blake3::hash(&self.body) != self.header.unverified().body_hash {
            return Err(Misbehavior::AlteredBody);
        }
        Ok(VerifiedPacket { id, signer, packet: self })
    }

    pub fn wire_bytes(&self) -> usize {
        borsh::object_length(&self.header).unwrap_or(0) + self.body.len()
    }

    /// What it counts as against a buffer.
    pub fn weight_bytes(&self) -> usize {
        self.body.len().max(PACKET_WEIGHT_BYTES_MIN)
    }
}

/// A packet that an endpoint signed, with the body that it signed for. Only these are held, passed on or opened.
#[derive(Clone, Debug)]
pub struct VerifiedPacket {
    id: PacketId,
    signer: PublicKeys,
    packet: Packet,
}

impl VerifiedPacket {
    /// For the origin, which need not check its own work.
    pub fn sign(key: &SecretKey, header: Header, body: Bytes) -> VerifiedPacket {
        VerifiedPacket::sign_all(key, vec![(header, body)]).remove(0)
    }

    /// With as few signatures as can be, and in the same order.
    pub fn sign_all(key: &SecretKey, packets: Vec<(Header, Bytes)>) -> Vec<VerifiedPacket> {
        let (headers, bodies): (_, Vec<_>) = packets.into_iter().unzip();
        let packet =
            |((id, header), body)| VerifiedPacket { id, signer: key.public(), packet: Packet { header, body } };
        SignedHeader::sign_all(key, headers).into_iter().zip(bodies).map(packet).collect()
    }

    pub fn id(&self) -> PacketId {
        self.id
    }

    /// Which of the origin's keys it came under.
    pub fn signer(&self) -> PublicKeys {
        self.signer
    }

    pub fn into_body(self) -> Bytes {
        self.packet.body
    }

    pub fn packet(&self) -> &Packet {
        &self.packet
    }
}

impl Deref for VerifiedPacket {
    type Target = Header;

    fn deref(&self) -> &Header {
        self.packet.header.unverified()
    }
}
