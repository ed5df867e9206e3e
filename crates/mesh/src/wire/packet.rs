//! A packet: ciphertext, and a signed header that says where it may go.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Charter, PublicKeys, SecretKey};

use super::{Header, KnownSignatures, Misbehavior, PacketId, SignedHeader};
use crate::limits::PACKET_WEIGHT_BYTES_MIN;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Packet {
    pub header: SignedHeader,
    #[borsh(skip)]
    pub body: Bytes,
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
