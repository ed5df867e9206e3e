//! A packet: ciphertext, and a signed header that says where it may go.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Charter, Life, NodeId, PublicKeys, SecretKey, Signable, Signed};

use super::{Micros, Misbehavior, Timetable};
use crate::limits::PACKET_WEIGHT_BYTES_MIN;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Packet {
    pub header: Signed<Header>,
    #[borsh(skip)]
    pub body: Bytes,
}

/// Copies of one body have a header each, and count as different packets.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub origin: NodeId,
    pub life: Life,
    pub serial: u64,
    pub course: Course,
    pub body_hash: [u8; 32],
    /// For traffic statistics only.
    pub payload_bytes: u32,
}

impl Signable for Header {
    const TAG: &'static str = "scree 1 packet";
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Course {
    Shaped(Map),
    /// Slide as published: every link is an exit and height is backlog alone.
    Flat {
        barred: Vec<NodeId>,
    },
    /// Each node passes it once to `reach` neighbours, excluded ones too.
    Flood {
        reach: u16,
        /// In order: the only nodes that it is passed to, or none if it may go anywhere.
        within: Vec<NodeId>,
    },
    /// The guarantee layer's.
    Timed(Timetable),
}

/// The ground that the origin has shaped for one packet. To name a relay here is the signed order to use it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Map {
    /// The far end, or a relay that is asked for its record.
    pub goal: NodeId,
    pub exits: Vec<Exit>,
    /// Asks the first of each pair to keep an eye on its link to the second for a while, and to add that to its news.
    pub watch: Vec<(NodeId, NodeId)>,
    /// The round trip to expect of a link that the relay has not measured.
    pub link_rtt: Micros,
    /// How long the packet may wait at one relay before it is of no more use.
    pub patience: Micros,
    /// How many bytes of notes about this packet a relay passes back.
    pub note_bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Exit {
    pub from: NodeId,
    pub to: NodeId,
    /// In time, like the rest of a height: how long the way on from here is, and how little it is trusted.
    pub elevation: Micros,
}

/// The first half of the header's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PacketId(pub u128);

impl Header {
    pub fn timetable(&self) -> Option<&Timetable> {
        if let Course::Timed(timetable) = &self.course { Some(timetable) } else { None }
    }

    pub fn id(&self) -> PacketId {
        let hash = blake3::hash(&scree_base::encode(self));
        PacketId(u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

impl Packet {
    pub fn verify(self, charter: &Charter) -> Result<VerifiedPacket, Misbehavior> {
        let origin = self.header.unverified().origin;
        let mut accepted = charter.accepted_keys(origin).filter(|_| !origin.is_relay());
        let signed = accepted.find_map(|keys| Some((*keys, self.header.clone().verify(&keys.signing).ok()?)));
        let (signer, header) = signed.ok_or(Misbehavior::ForgedPacket)?;
        if blake3::hash(&self.body) != header.body_hash {
            return Err(Misbehavior::AlteredBody);
        }
        Ok(VerifiedPacket { id: header.id(), signer, packet: self })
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
        VerifiedPacket { id: header.id(), signer: key.public(), packet: Packet { header: key.sign(header), body } }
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
