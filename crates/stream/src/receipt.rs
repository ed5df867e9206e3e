//! The receiver's word that a prefix of the stream is on its disk.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Certificate, Malformed, NodeId, PublicKey, Signable, Signed, Verified, decode, encode};

use crate::declaration::{admits, sending_site};
use crate::{Declaration, MAIN, Mark, Role, StreamId};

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
    #[error("it is signed by {0}, and only the stream's receiver gives receipts")]
    WrongSigner(NodeId),
    #[error("the stream's declaration is not signed by this root key")]
    Undeclared,
    #[error("it is of another stream")]
    OtherStream,
    #[error("the receiver's signature does not hold")]
    BadSignature,
}

/// [`verify_receipt_of`] the stream `main`.
pub fn verify_receipt(bytes: &[u8], root: &PublicKey) -> Result<Verified<Receipt>, BadReceipt> {
    verify_receipt_of(MAIN, bytes, root)
}

/// Checks a receipt as producers get it, with nothing but the stream's name and the mesh's root key.
pub fn verify_receipt_of(name: &str, mut bytes: &[u8], root: &PublicKey) -> Result<Verified<Receipt>, BadReceipt> {
    let (certificate, receipt): (Signed<Certificate>, Signed<Receipt>) =
        BorshDeserialize::deserialize(&mut bytes).map_err(|_| Malformed)?;
    let declaration = (!bytes.is_empty()).then(|| decode::<Signed<Declaration>>(bytes)).transpose()?;
    let certificate = certificate.verify(root).map_err(|_| BadReceipt::Uncertified)?;
    let declaration = declaration.map(|it| it.verify(root)).transpose().map_err(|_| BadReceipt::Undeclared)?;
    let declared = declaration.as_deref();
    if declared.map_or(MAIN, |it| &it.name) != name || !admits(declared, receipt.unverified().stream) {
        return Err(BadReceipt::OtherStream);
    }
    if certificate.node.end() != Role::Receiver.site(sending_site(declared)) {
        return Err(BadReceipt::WrongSigner(certificate.node));
    }
    receipt.verify(&certificate.keys.signing).map_err(|_| BadReceipt::BadSignature)
}

/// What a receipt as producers get it claims. That holds once it has been verified.
pub fn signing_site(mut bytes: &[u8]) -> Result<NodeId, Malformed> {
    Signed::<Certificate>::deserialize(&mut bytes).map(|it| it.unverified().node.end()).map_err(|_| Malformed)
}

pub fn self_contained(
    certificate: &Signed<Certificate>,
    receipt: &Verified<Receipt>,
    declaration: Option<&Verified<Declaration>>,
) -> Bytes {
    let mut bytes = encode(&(certificate, receipt.signed()));
    bytes.extend(declaration.into_iter().flat_map(|it| encode(it.signed())));
    bytes.into()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;
    use scree_base::SecretKey;

    use super::*;

    const MAINS_ID: StreamId = StreamId([3; 16]);

    fn root() -> SecretKey {
        SecretKey::from_seed([1; 32])
    }

    fn declare(name: &str, from: NodeId, seed: u64, root: &SecretKey) -> Verified<Declaration> {
        let declaration = Declaration::draw(name, from, &mut ChaCha20Rng::seed_from_u64(seed)).unwrap();
        root.sign(declaration).verify(&root.public().signing).unwrap()
    }

    fn proof(node: NodeId, stream: StreamId, declaration: Option<&Verified<Declaration>>) -> Vec<u8> {
        let key = SecretKey::from_seed([2; 32]);
        let receipt = key.sign(Receipt { stream, mark: Mark::origin(stream) }).verify(&key.public().signing).unwrap();
        self_contained(&root().sign(Certificate { node, keys: key.public() }), &receipt, declaration).to_vec()
    }

    fn signed_by(node: NodeId) -> (Vec<u8>, PublicKey) {
        (proof(node, MAINS_ID, None), root().public().signing)
    }

    /// Every signer, with every id, beside every declaration or none, is put forward for every name.
    #[test]
    fn a_receipt_passes_only_for_its_own_stream_and_from_the_site_that_receives_that() {
        let (sender, receiver) = (NodeId::SENDER, NodeId::RECEIVER);
        let (history, results) = (declare("history", sender, 1, &root()), declare("results", receiver, 2, &root()));
        let declarations = [None, Some(&history), Some(&results)];
        let (ids, names) = ([MAINS_ID, history.id, results.id], [MAIN, "history", "results"]);
        let passed =
            itertools::iproduct!([sender, receiver], 0..3, 0..3, 0..3).filter(|&(node, id, declared, name)| {
                let bytes = proof(node, ids[id], declarations[declared]);
                verify_receipt_of(names[name], &bytes, &root().public().signing).is_ok()
            });
        assert_eq!(Vec::from_iter(passed), [(sender, 2, 2, 2), (receiver, 0, 0, 0), (receiver, 1, 1, 1)]);
    }

    #[test]
    fn a_site_cannot_declare_itself_a_streams_receiver() {
        let forged = declare("results", NodeId::SENDER, 2, &SecretKey::from_seed([2; 32]));
        let bytes = proof(NodeId::RECEIVER, forged.id, Some(&forged));
        assert_eq!(verify_receipt_of("results", &bytes, &root().public().signing), Err(BadReceipt::Undeclared));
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
