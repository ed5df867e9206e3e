//! A charter file is one line that names the format, then the signed charter. A member of a group finds the
//! group's signed roster after it, so that the two are installed in one step.
//!
//! In format 2 the charter's lineage comes first. Only endpoints get that, and only after the founding issue.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{BadSignature, Charter, Lineage, PublicKey, SecretKey, Signable, Signed, Verified, decode, encode};
use scree_group::{Holder, Roster};

use crate::{input, key_file};

pub const FOUNDING_SERIAL: u64 = 1;

const MAGIC: &[u8] = b"scree charter 1\n";
const MAGIC_WITH_LINEAGE: &[u8] = b"scree charter 2\n";

/// One that the root key has signed.
#[derive(Clone)]
pub struct CharterFile {
    pub charter: Verified<Charter>,
    group: Option<Signed<Roster>>,
    descent: Option<Signed<Descent>>,
}

/// Ties a lineage to one charter.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Descent {
    charter_signature: [u8; 64],
    lineage: Lineage,
}

impl Signable for Descent {
    const TAG: &'static str = "scree 1 descent";
}

/// Nothing in it has been checked.
pub(crate) struct Parts {
    pub charter: Signed<Charter>,
    pub group: Option<Signed<Roster>>,
    descent: Option<Signed<Descent>>,
}

impl CharterFile {
    /// `root` has been read from `root_key`, which may be a pipe.
    pub fn read(path: &Path, root: &PublicKey, root_key: &Path) -> Result<CharterFile> {
        let verified = Parts::read(path)?.verify(root);
        verified.with_context(|| format!("{} is not signed by {}", path.display(), root_key.display()))
    }

    pub fn lineage(&self) -> Lineage {
        let recorded = self.descent.as_ref().map(|descent| descent.unverified().lineage.clone());
        recorded.unwrap_or_default().or_serial(self.charter.edition.serial)
    }

    pub(crate) fn group(&self) -> Option<Verified<Roster>> {
        check_group(self.group.clone(), &self.charter)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let CharterFile { charter, group, descent } = self.clone();
        Parts { charter: charter.signed().clone(), group, descent }.to_bytes()
    }
}

impl Parts {
    pub fn new(charter: Signed<Charter>, group: Option<Signed<Roster>>, lineage: &Lineage, root: &SecretKey) -> Parts {
        let descent = (!charter.unverified().node.is_relay() && !lineage.is_empty())
            .then(|| root.sign(Descent { charter_signature: *charter.signature(), lineage: lineage.clone() }));
        Parts { charter, group, descent }
    }

    pub fn read(path: &Path) -> Result<Parts> {
        Parts::parse(&input::CHARTER.read(path)?).with_context(|| {
            format!("{} is not a charter that this version can read ({})", path.display(), input::BINARY)
        })
    }

    pub fn parse(file: &[u8]) -> Option<Parts> {
        let (descent, mut rest) = match file.strip_prefix(MAGIC_WITH_LINEAGE) {
            Some(mut rest) => (Some(Signed::deserialize(&mut rest).ok()?), rest),
            None => (None, file.strip_prefix(MAGIC)?),
        };
        let charter = Signed::deserialize(&mut rest).ok()?;
        Some(Parts { charter, group: (!rest.is_empty()).then(|| decode(rest)).transpose().ok()?, descent })
    }

    pub fn verify(self, root: &PublicKey) -> Result<CharterFile, BadSignature> {
        let Parts { charter, group, descent } = self;
        if let Some(descent) = &descent
            && descent.clone().verify(root)?.charter_signature != *charter.signature()
        {
            return Err(BadSignature);
        }
        Ok(CharterFile { charter: charter.verify(root)?, group, descent })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let start = self.descent.as_ref().map_or(MAGIC.into(), |it| [MAGIC_WITH_LINEAGE, &encode(it)].concat());
        [start, encode(&self.charter), self.group.as_ref().map(encode).unwrap_or_default()].concat()
    }
}

pub fn read(path: &Path, root_key: &Path) -> Result<Verified<Charter>> {
    Ok(CharterFile::read(path, &key_file::read_public(root_key)?, root_key)?.charter)
}

/// The roster in a member's charter file.
pub fn read_group(path: &Path, charter: &Verified<Charter>) -> Result<Verified<Roster>> {
    let roster = check_group(Parts::read(path)?.group, charter);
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

pub(crate) fn seats(charter: &Charter) -> Vec<Holder> {
    let holder = |(member, address)| Some(Holder { key: charter.keys(member)?.signing, address });
    charter.peer_addresses().filter_map(holder).collect()
}
