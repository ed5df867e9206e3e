//! The receiver's word that a prefix of the stream is on its disk.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Certificate, Malformed, NodeId, PublicKey, Signable, Signed, Verified, decode, encode};

use crate::{Mark, StreamId};

/// Covers every message up to the mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub stream: StreamId,
    pub mark: Mark,
}

impl Signable for Receipt {
    const TAG: &'static str = "scree 1 receipt";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReceipt {
    #[error("not a receipt: {0}")]
    Malformed(#[from] Malformed),
    #[error("the signer's certificate is not signed by this root key")]
    Uncertified,
    #[error("it is signed by {0}, and only the receiver gives receipts")]
    WrongSigner(NodeId),
    #[error("the receiver's signature does not hold")]
    BadSignature,
}

/// Checks a receipt as producers get it, with nothing but the mesh's root key.
pub fn verify_receipt(bytes: &[u8], root: &PublicKey) -> Result<Verified<Receipt>, BadReceipt> {
    let (certificate, receipt): (Signed<Certificate>, Signed<Receipt>) = decode(bytes)?;
    let certificate = certificate.verify(root).map_err(|_| BadReceipt::Uncertified)?;
    if certificate.node.end() != NodeId::RECEIVER {
        return Err(BadReceipt::WrongSigner(certificate.node));
    }
    receipt.verify(&certificate.keys.signing).map_err(|_| BadReceipt::BadSignature)
}

pub fn self_contained(certificate: &Signed<Certificate>, receipt: &Verified<Receipt>) -> Bytes {
    encode(&(certificate, receipt.signed())).into()
}

#[cfg(test)]
mod tests {
    use scree_base::SecretKey;

    use super::*;

    fn signed_by(node: NodeId) -> (Vec<u8>, PublicKey) {
        let (root, key, stream) = (SecretKey::from_seed([1; 32]), SecretKey::from_seed([2; 32]), StreamId([3; 16]));
        let receipt = key.sign(Receipt { stream, mark: Mark::origin(stream) }).verify(&key.public().signing).unwrap();
        (self_contained(&root.sign(Certificate { node, keys: key.public() }), &receipt).to_vec(), root.public().signing)
    }

    #[test]
    fn every_bit_of_a_receipt_counts() {
        let (bytes, root) = signed_by(NodeId::RECEIVER);
        assert_eq!(verify_receipt(&bytes, &root).unwrap().mark.position, 0);
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(verify_receipt(&damaged, &root).is_err());
        }
        assert_eq!(verify_receipt(&bytes[1..], &root), Err(Malformed.into()));
    }

    #[test]
    fn every_member_of_the_receiver_gives_receipts_and_none_of_the_sender() {
        for seat in 0..scree_base::SEATS_MAX {
            let holds = [NodeId::RECEIVER, NodeId::SENDER].map(|end| signed_by(end.member(seat).unwrap()));
            assert_eq!(holds.map(|(bytes, root)| verify_receipt(&bytes, &root).is_ok()), [true, false]);
        }
    }

    #[test]
    fn a_relay_cannot_give_receipts() {
        let (bytes, root) = signed_by(NodeId::relay(7));
        assert_eq!(verify_receipt(&bytes, &root), Err(BadReceipt::WrongSigner(NodeId::relay(7))));
    }
}
