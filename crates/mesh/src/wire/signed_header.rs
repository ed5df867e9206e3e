//! One signature for several packets: the origin signs the root of a Merkle tree of their headers.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{Charter, NodeId, PublicKeys, SecretKey, Signable, Signed};

use super::{Header, Misbehavior, PacketId};
use crate::limits::{KNOWN_SIGNATURES_MAX, PACKETS_PER_SIGNATURE_MAX};

type Hash = [u8; 32];

/// Leaves are hashed without a key, so no header can pass for an inner node, nor the other way round.
const NODE_KEY: &[u8; 32] = b"scree 3 inner node over headers.";

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedHeader {
    /// Shared, since a node clones a packet for each frame.
    header: Arc<Header>,
    /// The other child of each node on the way to the root.
    siblings: Vec<Hash>,
    signature: [u8; 64],
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
struct Root(Hash);

impl Signable for Root {
    const TAG: &'static str = "scree 3 packets";
}

/// The latest that have held, so that further packets under them need no check. It is void under another charter.
#[derive(Debug, Default)]
pub struct KnownSignatures(VecDeque<(Signed<Root>, NodeId, PublicKeys)>);

impl SignedHeader {
    pub fn new(key: &SecretKey, header: Header) -> SignedHeader {
        SignedHeader::sign_all(key, vec![header]).remove(0).1
    }

    /// In the same order.
    pub(super) fn sign_all(key: &SecretKey, headers: Vec<Header>) -> Vec<(PacketId, SignedHeader)> {
        let leaves: Vec<Hash> = headers.iter().map(|header| header.hash().into()).collect();
        let proofs = leaves.chunks(PACKETS_PER_SIGNATURE_MAX).flat_map(|leaves| {
            let mut paths = vec![Vec::new(); leaves.len()];
            let signature = *key.sign(Root(build(leaves, &mut paths))).signature();
            paths.into_iter().zip(leaves).map(move |(siblings, &leaf)| (blake3::Hash::from(leaf), siblings, signature))
        });
        let signed = headers.into_iter().map(Arc::new).zip(proofs);
        signed
            .map(|(header, (leaf, siblings, signature))| (leaf.into(), SignedHeader { header, siblings, signature }))
            .collect()
    }

    /// What the header claims. Fit for cheap checks.
    pub fn unverified(&self) -> &Header {
        &self.header
    }

    /// Another header under this signature, as a forger would try.
    pub fn with_header(&self, header: Header) -> SignedHeader {
        SignedHeader { header: header.into(), siblings: self.siblings.clone(), signature: self.signature }
    }

    /// Returns the packet's id, and which of the origin's keys has signed.
    pub(crate) fn verify(
        &self,
        charter: &Charter,
        KnownSignatures(known): &mut KnownSignatures,
    ) -> Result<(PacketId, PublicKeys), Misbehavior> {
        let (origin, leaf) = (self.header.origin, self.header.hash());
        if origin.is_relay() || self.siblings.len() > PACKETS_PER_SIGNATURE_MAX.ilog2() as usize {
            return Err(Misbehavior::ForgedPacket);
        }
        let root = Signed::from_parts(Root(self.siblings.iter().copied().fold(leaf.into(), parent)), self.signature);
        // The signature has to match too. The next relay may check it, and would cut this one off for a spoilt one.
        if let Some(&(.., signer)) = known.iter().find(|(signed, by, _)| *signed == root && *by == origin) {
            return Ok((leaf.into(), signer));
        }
        let signer = charter.accepted_keys(origin).find(|keys| root.clone().verify(&keys.signing).is_ok());
        let signer = *signer.ok_or(Misbehavior::ForgedPacket)?;
        known.truncate(KNOWN_SIGNATURES_MAX - 1);
        known.push_front((root, origin, signer));
        Ok((leaf.into(), signer))
    }
}

/// Returns the root, and adds to each leaf's siblings.
fn build(leaves: &[Hash], siblings: &mut [Vec<Hash>]) -> Hash {
    if let [leaf] = leaves {
        return *leaf;
    }
    let middle = leaves.len() / 2;
    let (of_left, of_right) = siblings.split_at_mut(middle);
    let (left, right) = (build(&leaves[..middle], of_left), build(&leaves[middle..], of_right));
    of_left.iter_mut().for_each(|siblings| siblings.push(right));
    of_right.iter_mut().for_each(|siblings| siblings.push(left));
    parent(left, right)
}

/// The lower comes first, so a packet need not say on which side it lies.
fn parent(one: Hash, other: Hash) -> Hash {
    blake3::keyed_hash(NODE_KEY, [one.min(other), one.max(other)].as_flattened()).into()
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use scree_base::{Authority, Topology, Verified, decode, encode};

    use super::*;
    use crate::wire::{Course, Flood};

    fn key(node: NodeId) -> SecretKey {
        SecretKey::from_seed([node.index() as u8; 32])
    }

    fn charter() -> Verified<Charter> {
        let (root, relay) = (SecretKey::from_seed([255; 32]), NodeId::relay(0));
        let topology = Topology { relays: 1, links: vec![(NodeId::SENDER, relay), (relay, NodeId::RECEIVER)] };
        let authority = Authority::new(root.clone(), topology, |node| key(node).public()).unwrap();
        authority.charter(relay).verify(&root.public().signing).unwrap()
    }

    /// By the sender.
    fn sign(origins: &[NodeId]) -> Vec<(PacketId, SignedHeader)> {
        let header = |(serial, &origin)| {
            let (incarnation, course) = (decode(&[0; 16]).unwrap(), Course::Flood(Flood::default()));
            Header { origin, incarnation, serial, course, body_hash: [0; 32], proof_hash: [0; 16], payload_bytes: 0 }
        };
        SignedHeader::sign_all(&key(NodeId::SENDER), (0..).zip(origins).map(header).collect())
    }

    #[test]
    fn each_packet_holds_alone_and_those_of_one_signature_take_one_check() {
        for (count, signatures) in [(0, 0), (1, 1), (2, 1), (7, 1), (16, 1), (17, 2), (40, 3)] {
            let (charter, signed, mut known) = (charter(), sign(&vec![NodeId::SENDER; count]), Default::default());
            for (id, header) in &signed {
                let expected = Ok((header.unverified().id(), key(NodeId::SENDER).public()));
                assert_eq!(*id, header.unverified().id());
                assert_eq!(header.verify(&charter, &mut KnownSignatures::default()), expected);
                assert_eq!(header.verify(&charter, &mut known), expected);
            }
            assert_eq!([signed.iter().unique_by(|it| it.1.signature).count(), known.0.len()], [signatures; 2]);
        }
    }

    #[test]
    fn a_known_signature_lets_no_altered_bit_through() {
        let (charter, mut known) = (charter(), KnownSignatures::default());
        let (_, header) = sign(&[NodeId::SENDER; 4]).remove(0);
        header.verify(&charter, &mut known).unwrap();
        let bytes = encode(&header);
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!decode::<SignedHeader>(&damaged).is_ok_and(|it| it.verify(&charter, &mut known).is_ok()), "{bit}");
        }
    }

    #[test]
    fn a_known_signature_does_not_speak_for_another_origin() {
        let (charter, mut known) = (charter(), KnownSignatures::default());
        let signed = sign(&[NodeId::SENDER, NodeId::RECEIVER]);
        assert_eq!(signed.iter().map(|it| it.1.verify(&charter, &mut known).is_ok()).collect_vec(), [true, false]);
    }
}
