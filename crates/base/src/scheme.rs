//! The signature scheme: Ed25519, in every program but the simulator.

use std::sync::OnceLock;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};

use crate::{BadSignature, PublicKey};

/// Fixed for the life of the process by its first use.
static STAND_IN: OnceLock<Option<StandIn>> = OnceLock::new();

/// What takes the place of a signer's signature on a message. It needs no secret, so anybody could forge it.
pub struct StandIn {
    pub sign: fn(&PublicKey, &[u8]) -> [u8; 64],
    pub verify: fn(&PublicKey, &[u8], &[u8; 64]) -> bool,
}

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
        None => VerifyingKey::from_bytes(&key.0).and_then(|key| key.verify_strict(message, &signature.into())).is_ok(),
        Some(stand_in) => (stand_in.verify)(key, message, signature),
    };
    holds.then_some(()).ok_or(BadSignature)
}
