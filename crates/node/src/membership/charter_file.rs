//! A charter file is one line that names the format, then the signed charter.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use scree_base::{Charter, Signed, Verified, decode, encode};

use crate::key_file;

const MAGIC: &[u8] = b"scree charter 1\n";

pub fn read(path: &Path, root_key: &Path) -> Result<Verified<Charter>> {
    let root = key_file::read_public(root_key)?;
    let verified = read_unverified(path)?.verify(&root);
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

pub(super) fn read_unverified(path: &Path) -> Result<Signed<Charter>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read the charter {}", path.display()))?;
    let charter = bytes.strip_prefix(MAGIC).and_then(|rest| decode(rest).ok());
    charter.with_context(|| format!("{} is not a charter that this version can read", path.display()))
}
