//! What the ends tell each other of their `revoked`, so that one that was set up or restored without it is noticed.
//!
//! Neither obeys the other's list, or the thief of one end's key could shut the operator out of both.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{Fingerprint, decode, encode};

/// No note of the case mirror begins so, and versions up to 0.6.0 drop it.
const TAG: u8 = 0x80;

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Revocations {
    /// A digest of `client_ca`. Under other authorities a number means another certificate.
    authorities: String,
    digest: Fingerprint,
}

impl Revocations {
    pub(super) fn new(authorities: String, numbers: &BTreeSet<String>) -> Revocations {
        Revocations { authorities, digest: Fingerprint::of_bytes(&encode(numbers)) }
    }

    pub fn to_note(&self) -> Vec<u8> {
        encode(&(TAG, self))
    }

    pub fn from_note(note: &[u8]) -> Option<Revocations> {
        decode(note.strip_prefix(&[TAG])?).ok()
    }

    pub(super) fn contradicts(&self, own: &Revocations) -> bool {
        self.authorities == own.authorities && self.digest != own.digest
    }
}
