//! The work on a packet's bytes: copying, parity, encrypting, hashing and signing. It needs nothing of the endpoint, so
//! any thread can do it.

use bytes::Bytes;
use ring::aead::MAX_TAG_LEN;
use scree_base::{Incarnation, NodeId, Rope, SecretKey};

use super::seal::{Envelope, Readers, Seal};
use crate::wire::{Course, Header, Proof, VerifiedPacket};

/// Packets that are to leave together.
pub struct Sealing {
    seal: Seal,
    key: SecretKey,
    numbering: Numbering,
    drafts: Vec<(Draft, Vec<Course>)>,
}

pub struct Sealed(pub(super) Vec<VerifiedPacket>);

/// A data shard, which its copies share, or all of a block's parity.
pub(super) struct Draft {
    /// One for each body.
    pub envelopes: Vec<Envelope>,
    /// Each with its bytes of client payload.
    pub pieces: Vec<(Rope, u32)>,
}

/// Sealed data, of which any number of packets can be made.
pub(super) struct Body {
    pub bytes: Bytes,
    pub hash: [u8; 32],
    proof: Proof,
    pub payload_bytes: u32,
}

pub(super) struct Numbering {
    pub origin: NodeId,
    pub incarnation: Incarnation,
    /// The latest that was given out.
    pub serial: u64,
}

impl Sealing {
    pub(super) fn new(
        seal: &mut Seal,
        key: SecretKey,
        numbering: Numbering,
        drafts: Vec<(Draft, Vec<Course>)>,
    ) -> Sealing {
        let bodies = drafts.iter().map(|(draft, _)| draft.envelopes.len() as u64).sum();
        Sealing { seal: seal.split_off(bodies), key, numbering, drafts }
    }

    pub fn run(mut self) -> Sealed {
        let mut packets = Vec::new();
        for (draft, courses) in self.drafts {
            for (body, course) in draft.seal(&mut self.seal).iter().cycle().zip(courses) {
                packets.push((self.numbering.next_header(body, course), body.bytes.clone()));
            }
        }
        Sealed(VerifiedPacket::sign_all(&self.key, packets))
    }
}

impl Draft {
    pub fn seal(&self, seal: &mut Seal) -> Vec<Body> {
        let payloads = self.pieces.iter().map(|&(_, bytes)| bytes);
        let body = |envelope: &Envelope| {
            let parity = envelope.shard.filter(|shard| shard.is_parity());
            let bytes = seal.seal(Readers::All, None, envelope, |plain| match parity {
                Some(shard) => {
                    plain.reserve(self.data().map(Rope::len).fold(0, usize::max) + MAX_TAG_LEN);
                    shard.code.encode(self.data(), shard.index, plain);
                }
                None => {
                    plain.reserve(self.data().map(Rope::len).sum::<usize>() + MAX_TAG_LEN);
                    self.data().flat_map(Rope::strands).for_each(|strand| plain.extend_from_slice(strand));
                }
            });
            let payload_bytes =
                if parity.is_some() { payloads.clone().fold(0, u32::max) } else { payloads.clone().sum() };
            Body { hash: blake3::hash(&bytes).into(), bytes, proof: envelope.proof, payload_bytes }
        };
        self.envelopes.iter().map(body).collect()
    }

    fn data(&self) -> impl Iterator<Item = &Rope> {
        self.pieces.iter().map(|(data, _)| data)
    }
}

impl Numbering {
    pub fn next_header(&mut self, body: &Body, course: Course) -> Header {
        self.serial += 1;
        let Numbering { origin, incarnation, serial } = *self;
        let (body_hash, proof_hash, payload_bytes) = (body.hash, body.proof.derive(serial).hash(), body.payload_bytes);
        Header { origin, incarnation, serial, course, body_hash, proof_hash, payload_bytes }
    }
}
