//! Keys that wait beside a node's own until a charter names them. Each file's name says which key it holds.

use std::os::unix::fs::{MetadataExt, chown};
use std::path::PathBuf;

use anyhow::{Context, Result};
use scree_base::{Charter, PublicKeys, SecretKey};

use crate::{Config, key_file};

/// Writes one that the node can read, even if root runs this.
pub fn write(config: &Config, key: &SecretKey) -> Result<PathBuf> {
    let own = config.key.metadata().with_context(|| format!("cannot find the key {}", config.key.display()))?;
    let path = path(config, &key.public());
    key_file::write_secret(&path, key)?;
    let group = (own.uid() == 0).then_some(own.gid());
    let handed = chown(&path, Some(own.uid()), group).and_then(|()| std::fs::set_permissions(&path, own.permissions()));
    let handed = handed.with_context(|| format!("cannot give {} the owner of the present key", path.display()));
    handed.inspect_err(|_| _ = std::fs::remove_file(&path))?;
    Ok(path)
}

/// Those that the charter accepts, of `own` and then the waiting ones.
pub(crate) fn held(config: &Config, charter: &Charter, own: SecretKey) -> Vec<SecretKey> {
    let others = charter.accepted_keys(config.node).filter(|&keys| *keys != own.public());
    let waiting: Vec<_> = others.filter_map(|keys| key_file::read_secret(&path(config, keys)).ok()).collect();
    [own].into_iter().chain(waiting).filter(|key| charter.accepts(config.node, &key.public())).collect()
}

/// For a node that holds none.
pub(crate) fn explain_lack(config: &Config, charter: &Charter) -> String {
    let waiting = charter.accepted_keys(config.node).map(|keys| path(config, keys)).find(|path| path.exists());
    match waiting.and_then(|path| key_file::read_secret(&path).err()) {
        Some(error) => format!("{error:#}"),
        None => format!("{} is not the key of {}", config.key.display(), config.node),
    }
}

fn path(config: &Config, keys: &PublicKeys) -> PathBuf {
    config.key.with_file_name(format!("next-{}.key", keys.signing))
}
