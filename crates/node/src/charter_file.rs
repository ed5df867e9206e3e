//! A charter file is one line that names the format, then the signed charter.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use scree_base::{Charter, PublicKey, Signed, Verified, decode, encode};

use crate::{input, key_file};

const MAGIC: &[u8] = b"scree charter 1\n";

pub fn read(path: &Path, root_key: &Path) -> Result<Verified<Charter>> {
    read_signed_by(path, &key_file::read_public(root_key)?, root_key)
}

/// For a caller that has read `root` from `root_key`, which may be a pipe.
pub fn read_signed_by(path: &Path, root: &PublicKey, root_key: &Path) -> Result<Verified<Charter>> {
    let verified = read_unverified(path)?.verify(root);
    verified.with_context(|| format!("{} is not signed by {}", path.display(), root_key.display()))
}

/// A node goes only forward, or an old charter could bring a stolen key back.
pub fn check_succession(current: &Verified<Charter>, next: &Verified<Charter>) -> Result<()> {
    let (serial, next_serial) = (current.edition.serial, next.edition.serial);
    ensure!((next.node, next.signer()) == (current.node, current.signer()), "it is for another node or root key");
    ensure!(next_serial > serial || next == current, "charter {next_serial} is not newer than charter {serial}");
    Ok(())
}

pub fn to_bytes(charter: &Signed<Charter>) -> Vec<u8> {
    [MAGIC, &encode(charter)].concat()
}

pub(crate) fn read_unverified(path: &Path) -> Result<Signed<Charter>> {
    let bytes = input::CHARTER.read(path)?;
    let charter = bytes.strip_prefix(MAGIC).and_then(|rest| decode(rest).ok());
    charter
        .with_context(|| format!("{} is not a charter that this version can read ({})", path.display(), input::BINARY))
}
