//! A key file is one line: what kind of key it is, and 32 bytes in hexadecimal.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use scree_base::{PublicKey, SecretKey};

pub const SECRET: &str = "scree-secret-key";
pub const PUBLIC: &str = "scree-public-key";

pub fn read_secret(path: &Path) -> Result<SecretKey> {
    let seed = read(path, SECRET)?;
    let private = fs::metadata(path)?.permissions().mode() & 0o077 == 0;
    ensure!(private, "other users have access to the secret key {}: run `chmod 600` on it", path.display());
    Ok(SecretKey::from_seed(seed))
}

pub fn read_public(path: &Path) -> Result<PublicKey> {
    read(path, PUBLIC).map(PublicKey)
}

/// The key in a file's content, if it is of this kind.
pub fn parse(line: &[u8], kind: &str) -> Option<[u8; 32]> {
    FromHex::from_hex(line.strip_prefix(kind.as_bytes())?.trim_ascii()).ok()
}

pub fn write_secret(path: &Path, key: &SecretKey) -> Result<()> {
    write(path, SECRET, key.seed(), 0o600)
}

pub(crate) fn write_public(path: &Path, key: &PublicKey) -> Result<()> {
    write(path, PUBLIC, key.0, 0o644)
}

fn read(path: &Path, kind: &str) -> Result<[u8; 32]> {
    let line = fs::read(path).with_context(|| format!("cannot read the key {}", path.display()))?;
    parse(&line, kind).with_context(|| format!("{} should hold `{kind}` and 64 hexadecimal digits", path.display()))
}

/// Never overwrites a key.
fn write(path: &Path, kind: &str, key: [u8; 32], mode: u32) -> Result<()> {
    let file = File::options().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(format!("{kind} {}\n", hex::encode(key)).as_bytes()))
        .with_context(|| format!("cannot create the key {}", path.display()))
}
