//! The signature scheme: Ed25519, in every program but the simulator.

use std::cell::Cell;
use std::sync::{LazyLock, OnceLock};

use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};

use crate::PublicKey;

/// Fixed for the life of the process by its first use.
static STAND_IN: OnceLock<Option<StandIn>> = OnceLock::new();

/// What takes the place of a signer's signature on a message. It needs no secret, so anybody could forge it.
pub struct StandIn {
    pub sign: fn(&PublicKey, &[u8]) -> [u8; 64],
    pub verify: fn(&PublicKey, &[u8], &[u8; 64]) -> bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the signature does not hold")]
pub struct BadSignature;

/// The panic of [`replace_signatures`]. A program that lacks this text cannot call it, which a test of the product checks.
pub const REPLACED_TOO_LATE: &str = "signatures cannot be replaced once one has been made or checked";

/// For the simulator alone. It is not a cargo feature, since one build of several programs gives a feature to them all.
pub fn replace_signatures(stand_in: StandIn) {
    assert!(STAND_IN.get_or_init(|| Some(stand_in)).is_some(), "{REPLACED_TOO_LATE}");
}

pub(crate) fn sign(key: &SigningKey, message: &[u8]) -> [u8; 64] {
    match STAND_IN.get_or_init(|| None) {
        None => key.sign(message).to_bytes(),
        Some(stand_in) => (stand_in.sign)(&PublicKey(key.verifying_key().to_bytes()), message),
    }
}

pub(crate) fn verify(key: &PublicKey, message: &[u8], signature: &[u8; 64]) -> Result<(), BadSignature> {
    let holds = match STAND_IN.get_or_init(|| None) {
        None => verify_strictly(key, message, &signature.into()),
        Some(stand_in) => (stand_in.verify)(key, message, signature),
    };
    holds.then_some(()).ok_or(BadSignature)
}

/// Accepts just what the library's `verify_strict` does, without its two square roots. Plain `verify` accepts only the
/// canonical encoding of `R`, so one of small order shows in its bytes.
fn verify_strictly(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    static SMALL_ORDER: LazyLock<[[u8; 32]; 8]> = LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));
    !SMALL_ORDER.contains(signature.r_bytes()) && parse(key).is_some_and(|key| key.verify(message, signature).is_ok())
}

/// Refuses a key of small order. The last one is kept, since nearly all that a node checks is one endpoint's.
fn parse(key: &PublicKey) -> Option<VerifyingKey> {
    thread_local!(static LAST: Cell<Option<VerifyingKey>> = const { Cell::new(None) });
    if LAST.get().is_none_or(|last| *last.as_bytes() != key.0) {
        LAST.set(VerifyingKey::from_bytes(&key.0).ok().filter(|key| !key.is_weak()));
    }
    LAST.get()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use ring::digest::{SHA512, digest};

    use super::*;

    /// A relay that accepted a signature which a verifier of evidence refuses would have an unvouched record.
    #[test]
    fn points_of_small_and_mixed_order_are_judged_as_the_strict_check_does() {
        let secrets =
            || [0u8, 7].into_iter().flat_map(|secret| EIGHT_TORSION.map(|torsion| (Scalar::from(secret), torsion)));
        let points =
            || secrets().map(|(secret, torsion)| (secret, (EdwardsPoint::mul_base(&secret) + torsion).compress().0));
        let (mut accepted, mut only_strictly_refused) = (0, 0);
        for ((secret, key), (nonce, r)) in points().flat_map(|key| points().map(move |r| (key, r))) {
            for message in (0..8).map(|byte| [byte]) {
                let hash = digest(&SHA512, &[&r[..], &key, &message].concat());
                let s = nonce + Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().unwrap()) * secret;
                let (signature, parsed) =
                    (Signature::from_components(r, s.to_bytes()), VerifyingKey::from_bytes(&key).unwrap());
                let holds = verify_strictly(&PublicKey(key), &message, &signature);
                assert_eq!(holds, parsed.verify_strict(&message, &signature).is_ok());
                accepted += usize::from(holds);
                only_strictly_refused += usize::from(!holds && parsed.verify(&message, &signature).is_ok());
            }
        }
        assert!(accepted > 20 && only_strictly_refused > 100, "{accepted}, {only_strictly_refused}");
    }
}
