//! A key file is one line: what kind of key it is, and the key in hexadecimal. No error quotes a file's content.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use scree_base::{PublicKey, PublicKeys, SecretKey, decode, encode};
use serde::{Deserialize, Serialize};

pub const SECRET: &str = "scree-secret-key";
pub const PUBLIC: &str = "scree-public-key";
const NODE: &str = "scree-node-key";

/// The public half of a node's key, from which it is enrolled. As a string it is the line of its file.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NodeKey(pub PublicKeys);

impl TryFrom<String> for NodeKey {
    type Error = anyhow::Error;

    fn try_from(line: String) -> Result<NodeKey> {
        Ok(NodeKey(decode(&parse::<64>(line.as_bytes(), NODE).context("a node's key is malformed")?)?))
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
    ensure_private(path)?;
    Ok(SecretKey::from_seed(seed))
}

pub fn read_public(path: &Path) -> Result<PublicKey> {
    read(path, PUBLIC).map(PublicKey)
}

/// The key in a file's content, if it is of this kind.
pub fn parse<const BYTES: usize>(line: &[u8], kind: &str) -> Option<[u8; BYTES]> {
    Vec::from_hex(line.strip_prefix(kind.as_bytes())?.trim_ascii()).ok()?.try_into().ok()
}

/// A secret of any form.
pub fn read_private(path: &Path) -> Result<Vec<u8>> {
    let bytes = read_bytes(path)?;
    ensure_private(path)?;
    Ok(bytes)
}

pub fn write_secret(path: &Path, key: &SecretKey) -> Result<()> {
    create_private(path, &line(SECRET, &key.seed()))
}

pub fn write_public(path: &Path, key: &PublicKey) -> Result<()> {
    create(path, &line(PUBLIC, &key.0), 0o644)
}

pub fn create_private(path: &Path, text: &str) -> Result<()> {
    create(path, text, 0o600)
}

fn read<const BYTES: usize>(path: &Path, kind: &str) -> Result<[u8; BYTES]> {
    let key = parse(&read_bytes(path)?, kind);
    key.with_context(|| format!("{} should hold `{kind}` and {} hexadecimal digits", path.display(), 2 * BYTES))
}

fn read_bytes(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read the key {}", path.display()))
}

fn ensure_private(path: &Path) -> Result<()> {
    let private = fs::metadata(path)?.permissions().mode() & 0o077 == 0;
    ensure!(private, "other users have access to the secret key {}: run `chmod 600` on it", path.display());
    Ok(())
}

fn line(kind: &str, key: &[u8]) -> String {
    format!("{kind} {}\n", hex::encode(key))
}

/// Never overwrites a key.
fn create(path: &Path, text: &str, mode: u32) -> Result<()> {
    let file = File::options().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot create the key {}", path.display()))
}
