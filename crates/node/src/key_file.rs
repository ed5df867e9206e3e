//! A key file is one line: what kind of key it is, and the key in hexadecimal. No error quotes a file's content.

use std::path::Path;

use anyhow::{Context, Result};
use hex::FromHex;
use scree_base::{Fingerprint, PublicKey, PublicKeys, SecretKey, decode, encode};
use serde::{Deserialize, Serialize};

use crate::{input, output};

pub const SECRET: &str = "scree-secret-key";
pub const PUBLIC: &str = "scree-public-key";
const NODE: &str = "scree-node-key";

/// The public half of a node's key, from which it is enrolled. As a string it is the line of its file.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NodeKey(pub PublicKeys);

impl NodeKey {
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of_key(&self.0.signing)
    }
}

impl TryFrom<String> for NodeKey {
    type Error = anyhow::Error;

    fn try_from(line: String) -> Result<NodeKey> {
        Ok(NodeKey(decode(&parse::<64>(line.trim().as_bytes(), NODE).context("a node's key is malformed")?)?))
    }
}

impl From<NodeKey> for String {
    fn from(key: NodeKey) -> String {
        format!("{NODE} {}", hex::encode(encode(&key.0)))
    }
}

pub fn read_node_key(path: &Path) -> Result<PublicKeys> {
    Ok(decode(&read::<64>(path, NODE)?)?)
}

pub fn read_secret(path: &Path) -> Result<SecretKey> {
    let seed = read(path, SECRET)?;
    input::ensure_private(path)?;
    Ok(SecretKey::from_seed(seed))
}

pub fn read_public(path: &Path) -> Result<PublicKey> {
    read(path, PUBLIC).map(PublicKey)
}

/// The key in a file's content, if it is of this kind.
pub fn parse<const BYTES: usize>(line: &[u8], kind: &str) -> Option<[u8; BYTES]> {
    Vec::from_hex(line.strip_prefix(kind.as_bytes())?.trim_ascii()).ok()?.try_into().ok()
}

pub fn write_secret(path: &Path, key: &SecretKey) -> Result<()> {
    output::create_private(path, secret_line(key).as_bytes())
}

pub fn secret_line(key: &SecretKey) -> String {
    line(SECRET, &key.seed())
}

pub fn write_public(path: &Path, key: &PublicKey) -> Result<()> {
    output::write_public(path, line(PUBLIC, &key.0).as_bytes())
}

fn read<const BYTES: usize>(path: &Path, kind: &str) -> Result<[u8; BYTES]> {
    let key = parse(input::KEY.read_text(path)?.trim().as_bytes(), kind);
    key.with_context(|| {
        format!("{} should hold `{kind}` and {} hexadecimal digits, and nothing else", path.display(), 2 * BYTES)
    })
}

fn line(kind: &str, key: &[u8]) -> String {
    format!("{kind} {}\n", hex::encode(key))
}
