//! Issues of format 4 have no digest, so a serial cannot tell whether a later issue builds on one or on a fork of it.
//!
//! The offline CA therefore names each such log and charter that it holds by the hash of its signed bytes, and lists
//! that as withdrawn. One that has come from a backup lacks those bytes until `restate --published` brings them.

use scree_base::{ChangeLog, Fingerprint};

use crate::charter_file::{CharterFile, FOUNDING_SERIAL};

/// The serial and the name of each change without a digest. A name covers all the log up to that change.
pub(crate) fn names_in(log: &ChangeLog) -> impl Iterator<Item = (u64, Fingerprint)> {
    let undigested = log.changes().zip(log.digests()).filter(|(change, _)| change.lineage.is_empty());
    undigested.map(|(change, digest)| (change.edition.serial, Fingerprint::of_bytes(&digest)))
}

/// The same for an endpoint's charter. Every line of issues builds on the founding one.
pub(crate) fn name_of(file: &CharterFile) -> Option<(u64, Fingerprint)> {
    let head = file.lineage().head().filter(|head| head.digest.is_none() && head.serial > FOUNDING_SERIAL)?;
    (!file.charter.node.is_relay()).then(|| (head.serial, Fingerprint::of_bytes(file.charter.signed().signature())))
}
