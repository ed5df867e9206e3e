//! A charter file is one line that names the format, then the signed charter. A member of a group finds the
//! group's signed roster after it, so that the two are installed in one step.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use scree_base::{Charter, PublicKey, Signed, Verified, decode, encode};
use scree_group::{Holder, Roster};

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

/// The roster in a member's charter file.
pub fn read_group(path: &Path, charter: &Verified<Charter>) -> Result<Verified<Roster>> {
    let roster = check_group(read_parts(path)?.1, charter);
    roster.with_context(|| format!("{} lacks the signed list of its group's members", path.display()))
}

pub(crate) fn check_group(roster: Option<Signed<Roster>>, charter: &Verified<Charter>) -> Option<Verified<Roster>> {
    let fits = |roster: &Verified<Roster>| roster.end == charter.node.end() && roster.seats == seats(charter);
    roster?.verify(charter.signer()).ok().filter(fits)
}

/// A node goes only forward, or an old charter could bring a stolen key back.
pub fn check_succession(current: &Verified<Charter>, next: &Verified<Charter>) -> Result<()> {
    let (serial, next_serial) = (current.edition.serial, next.edition.serial);
    ensure!((next.node, next.signer()) == (current.node, current.signer()), "it is for another node or root key");
    let is_same = next_serial == serial && next.says_same(current);
    ensure!(next_serial > serial || is_same, "charter {next_serial} is not newer than charter {serial}");
    Ok(())
}

pub fn to_bytes(charter: &Signed<Charter>, group: Option<&Signed<Roster>>) -> Vec<u8> {
    [MAGIC, &encode(charter), &group.map(encode).unwrap_or_default()].concat()
}

pub(crate) fn read_unverified(path: &Path) -> Result<Signed<Charter>> {
    Ok(read_parts(path)?.0)
}

pub(crate) fn read_parts(path: &Path) -> Result<(Signed<Charter>, Option<Signed<Roster>>)> {
    let parse = |mut rest: &[u8]| {
        let charter = Signed::deserialize(&mut rest).ok()?;
        Some((charter, (!rest.is_empty()).then(|| decode(rest)).transpose().ok()?))
    };
    let parts = input::CHARTER.read(path)?.strip_prefix(MAGIC).and_then(parse);
    parts.with_context(|| format!("{} is not a charter that this version can read ({})", path.display(), input::BINARY))
}

pub(crate) fn seats(charter: &Charter) -> Vec<Holder> {
    let holder = |(member, address)| Some(Holder { key: charter.keys(member)?.signing, address });
    charter.peer_addresses().filter_map(holder).collect()
}
