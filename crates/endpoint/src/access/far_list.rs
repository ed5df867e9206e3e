//! What the ends tell each other of their `revoked`, so that one that was set up or restored without it admits nobody
//! whom the other refuses.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{Fingerprint, decode, encode};

/// No note of the case mirror begins so, and versions up to 0.6.0 drop it.
const TAG: u8 = 0x80;
/// At most 68 KB. Of a longer list the rest is only compared.
const NUMBERS_MAX: usize = 1000;

/// An end's own list. It never passes on the other's, or no entry could be taken back.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Revocations {
    /// A digest of `client_ca`. Under other authorities a number means another certificate.
    authorities: String,
    digest: Fingerprint,
    numbers: Vec<String>,
}

impl Revocations {
    pub(super) fn new(authorities: String, numbers: BTreeSet<String>) -> Revocations {
        let digest = Fingerprint::of_bytes(&encode(&numbers));
        Revocations { authorities, digest, numbers: numbers.into_iter().take(NUMBERS_MAX).collect() }
    }

    pub fn to_note(&self) -> Vec<u8> {
        encode(&(TAG, self))
    }

    pub fn from_note(note: &[u8]) -> Option<Revocations> {
        decode(note.strip_prefix(&[TAG])?).ok()
    }

    /// Those that hold at an end that has `own`.
    pub(super) fn numbers_for(&self, own: &Revocations) -> &[String] {
        if self.authorities == own.authorities { &self.numbers } else { &[] }
    }

    pub(super) fn contradicts(&self, own: &Revocations) -> bool {
        self.authorities == own.authorities && self.digest != own.digest
    }
}
