//! Which issues of charters one builds on. A serial cannot tell, since an offline CA that has come from a backup gives
//! out the same serials again.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Malformed, PublicKey};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lineage {
    /// The issue itself, and all that it has taken account of.
    pub issues: BTreeSet<Issue>,
    /// The keys that those have withdrawn, be it by an `undo`. One that the issue itself certifies still counts.
    /// Among them are the hashes of the logs and charters without a digest that it takes the place of.
    pub withdrawn: BTreeSet<Fingerprint>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Issue {
    pub serial: u64,
    /// Of all that it says. The founding issue has none, and nor has one of format 4 or earlier.
    pub digest: Option<Fingerprint>,
}

/// The start of a digest or a key. It tells apart what the root key has signed, so nobody can search for a collision.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct Fingerprint(u64);

impl Lineage {
    /// For an issue that may have recorded none.
    pub fn or_serial(mut self, serial: u64) -> Lineage {
        if self.issues.is_empty() {
            self.issues.insert(Issue { serial, digest: None });
        }
        self
    }

    pub fn is_empty(&self) -> bool {
        *self == Lineage::default()
    }

    pub fn head(&self) -> Option<Issue> {
        self.issues.last().copied()
    }

    /// Issues without a digest are taken to lie in one line.
    pub fn has(&self, issue: Issue) -> bool {
        match issue.digest {
            Some(_) => self.issues.contains(&issue),
            None => self.issues.range(issue..).any(|own| own.digest.is_none()),
        }
    }

    /// Also if they are the same.
    pub fn builds_on(&self, earlier: &Lineage) -> bool {
        earlier.issues.iter().all(|&issue| self.has(issue))
    }

    pub fn extend(&mut self, other: Lineage) {
        self.issues.extend(other.issues);
        self.withdrawn.extend(other.withdrawn);
    }

    pub(crate) fn since(&self, earlier: &Lineage) -> Lineage {
        Lineage { issues: &self.issues - &earlier.issues, withdrawn: &self.withdrawn - &earlier.withdrawn }
    }
}

impl Fingerprint {
    pub fn of_bytes(bytes: &[u8]) -> Fingerprint {
        Fingerprint::start_of(blake3::hash(bytes).as_bytes())
    }

    pub fn of_key(key: &PublicKey) -> Fingerprint {
        Fingerprint::start_of(&key.0)
    }

    fn start_of(bytes: &[u8; 32]) -> Fingerprint {
        Fingerprint(u64::from_be_bytes(std::array::from_fn(|index| bytes[index])))
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Fingerprint {
    type Err = Malformed;

    fn from_str(digits: &str) -> Result<Fingerprint, Malformed> {
        u64::from_str_radix(digits, 16).map(Fingerprint).map_err(|_| Malformed)
    }
}

impl TryFrom<String> for Fingerprint {
    type Error = Malformed;

    fn try_from(digits: String) -> Result<Fingerprint, Malformed> {
        digits.parse()
    }
}

impl From<Fingerprint> for String {
    fn from(fingerprint: Fingerprint) -> String {
        fingerprint.to_string()
    }
}
