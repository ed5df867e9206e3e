//! TLS certificates and keys. They are handed on as clean PEM, since TLS libraries skip a block that is not.
//!
//! No error quotes a file's content.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use pem::Pem;

use crate::input;

/// All of them, and at least one. A key in the same file is left out.
pub fn read_certificates(path: &Path) -> Result<String> {
    let certificates = input::in_time(path, |path| read_blocks(input::CERTIFICATE, path, "CERTIFICATE"))?;
    ensure!(!certificates.is_empty(), "{} holds no certificate in PEM form", path.display());
    let are_plain = certificates.iter().all(|block| block.tag() == "CERTIFICATE");
    ensure!(are_plain, "{} has a certificate in OpenSSL's own form: convert it with `openssl x509`", path.display());
    Ok(pem::encode_many(&certificates))
}

/// The file's one private key, if other users have no access to it.
pub fn read_key(path: &Path) -> Result<String> {
    let keys = input::in_time(path, |path| read_blocks(input::KEY, path, "PRIVATE KEY"))?;
    let key = match &keys[..] {
        [key] => key,
        [] => bail!("{} holds no private key in PEM form", path.display()),
        _ => bail!("{} holds {} private keys, and should hold one", path.display(), keys.len()),
    };
    ensure!(
        !key.tag().starts_with("ENCRYPTED") && key.headers().get("DEK-Info").is_none(),
        "{} is encrypted: remove its passphrase with `openssl pkey`",
        path.display()
    );
    input::in_time(path, input::ensure_private)?;
    Ok(pem::encode(key))
}

fn read_blocks(kind: input::Kind, path: &Path, label_end: &str) -> Result<Vec<Pem>> {
    let text = kind.read_text_lossy(path)?;
    // The parser passes over a block that has lost its first or its last line.
    let count = text.matches("--BEGIN").count().max(text.matches("--END").count());
    let blocks = pem::parse_many(&text).ok().filter(|blocks| blocks.len() == count);
    let blocks = blocks.with_context(|| format!("{} has a PEM block that is damaged or cut short", path.display()))?;
    Ok(blocks.into_iter().filter(|block| block.tag().ends_with(label_end)).collect())
}
