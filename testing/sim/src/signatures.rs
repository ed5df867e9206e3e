//! A keyed hash in place of Ed25519, which would take most of a run's time.

use scree_base::{PublicKey, StandIn};

use crate::cpu::prices;

/// Holds for the whole process, and must come before its first signature. Runs go as they would with real ones.
///
/// The attacks sign with the keys that they hold, or alter what others signed, and that fails just as it does otherwise.
pub fn use_cheap_signatures() {
    scree_base::replace_signatures(StandIn { sign, verify });
}

fn sign(signer: &PublicKey, message: &[u8]) -> [u8; 64] {
    prices::SIGN.charge(1);
    keyed_hash(signer, message)
}

fn verify(signer: &PublicKey, message: &[u8], signature: &[u8; 64]) -> bool {
    prices::VERIFY.charge(1);
    keyed_hash(signer, message) == *signature
}

fn keyed_hash(signer: &PublicKey, message: &[u8]) -> [u8; 64] {
    let hash = blake3::keyed_hash(&signer.0, message);
    std::array::from_fn(|index| hash.as_bytes()[index % blake3::OUT_LEN])
}
