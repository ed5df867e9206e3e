//! All keys of a test mesh follow from one secret, so that none has to be sent to a host.
//!
//! Whoever has the secret has the root key too. That suits a lab, whose adversary is handed keys anyway.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use scree_base::{NodeId, SecretKey};

/// As long as the keys that follow from it.
const SECRET_BYTES_MIN: usize = 32;

pub struct Secret([u8; 32]);

impl Secret {
    pub fn read(path: &Path) -> Result<Secret> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read the secret {}", path.display()))?;
        ensure!(bytes.len() >= SECRET_BYTES_MIN, "{} must hold {SECRET_BYTES_MIN} random bytes", path.display());
        Ok(Secret(blake3::derive_key("scree 1 lab secret", &bytes)))
    }

    pub fn root(&self) -> SecretKey {
        SecretKey::from_seed(self.derive("root"))
    }

    pub fn node(&self, node: NodeId) -> SecretKey {
        SecretKey::from_seed(self.derive(&format!("node {node}")))
    }

    pub fn injector(&self) -> SecretKey {
        SecretKey::from_seed(self.derive("injector"))
    }

    pub fn host(&self, index: usize) -> SecretKey {
        SecretKey::from_seed(self.derive(&format!("host {index}")))
    }

    pub fn stream_seed(&self) -> [u8; 32] {
        self.derive("stream")
    }

    fn derive(&self, label: &str) -> [u8; 32] {
        blake3::keyed_hash(&self.0, label.as_bytes()).into()
    }
}
