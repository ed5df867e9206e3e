//! Signed statements, and the one encoding that everything uses.
//!
//! The encoding is Borsh, in which each value has exactly one form. So a signature covers every bit of a statement.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BadSignature, PublicKey, SecretKey, scheme};

const NO_SIGNATURE: [u8; 64] = [0; 64];

/// A kind of statement.
pub trait Signable: BorshSerialize {
    /// Unique to the type, so that a signature cannot be replayed in another role.
    const TAG: &'static str;
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    body: T,
    signature: [u8; 64],
}

impl SecretKey {
    pub fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        let signature = scheme::sign(self.signing_key(), &signing_bytes(&body));
        Signed::from_parts(body, signature)
    }
}

impl<T: Signable> Signed<T> {
    pub fn from_parts(body: T, signature: [u8; 64]) -> Signed<T> {
        Signed { body, signature }
    }

    pub fn verify(self, signer: &PublicKey) -> Result<Verified<T>, BadSignature> {
        scheme::verify(signer, &signing_bytes(&self.body), &self.signature)?;
        Ok(Verified { signed: self, signer: *signer })
    }

    pub fn verify_any(&self, signers: &[PublicKey]) -> Result<Verified<T>, BadSignature>
    where
        T: Clone,
    {
        signers.iter().find_map(|signer| self.clone().verify(signer).ok()).ok_or(BadSignature)
    }

    /// What the statement claims. Fit for cheap checks and for finding the signer's key.
    pub fn unverified(&self) -> &T {
        &self.body
    }

    pub fn signature(&self) -> &[u8; 64] {
        &self.signature
    }
}

/// A statement whose signature held. [`Signed::verify`] is the only source outside this crate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T> {
    signed: Signed<T>,
    signer: PublicKey,
}

impl<T> Verified<T> {
    /// For what follows from this and other statements of the same signer. It has no signature of its own, so
    /// [`Verified::signed`] then gives nothing that another node would believe.
    pub(crate) fn derive(self, derive: impl FnOnce(&T) -> T) -> Verified<T> {
        Verified { signed: Signed { body: derive(&self), signature: NO_SIGNATURE }, signer: self.signer }
    }

    pub fn is_derived(&self) -> bool {
        self.signed.signature == NO_SIGNATURE
    }

    pub fn signed(&self) -> &Signed<T> {
        &self.signed
    }

    pub fn signer(&self) -> &PublicKey {
        &self.signer
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.signed.body
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are cut short, have leftovers or are of another format")]
pub struct Malformed;

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// Refuses leftover bytes.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Malformed> {
    borsh::from_slice(bytes).map_err(|_| Malformed)
}

pub(crate) fn signing_bytes<T: Signable>(body: &T) -> Vec<u8> {
    encode(&(T::TAG, body))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;

    #[derive(Debug, BorshSerialize, BorshDeserialize)]
    struct Order(u64);
    impl Signable for Order {
        const TAG: &'static str = "order";
    }

    #[derive(Debug, BorshSerialize, BorshDeserialize)]
    struct Answer(u64);
    impl Signable for Answer {
        const TAG: &'static str = "answer";
    }

    #[test]
    fn a_signature_covers_every_bit_and_one_role() {
        let key = SecretKey::from_seed([1; 32]);
        let (bytes, signer) = (encode(&key.sign(Order(7))), key.public().signing);
        assert!(decode::<Signed<Order>>(&bytes).unwrap().verify(&signer).is_ok());
        assert!(decode::<Signed<Answer>>(&bytes).unwrap().verify(&signer).is_err());
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode::<Signed<Order>>(&damaged).unwrap().verify(&signer).is_err());
        }
    }
}
