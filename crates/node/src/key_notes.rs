//! The keys that a lone end's anchor has served, or is to serve after a rotation. Each is the name of an empty file.
//!
//! They tell the end that grows into a group from a machine that was that end once, and returns with a new key.

use std::fs::File;
use std::path::Path;

use scree_base::{Charter, SecretKey, Verified};

use crate::{Config, folder, output, published};

/// A full disk does without.
pub fn write(anchor: &Path, charter: &Verified<Charter>, key: &SecretKey) {
    let note = anchor.join(name(charter, key));
    if !note.exists() && File::create(&note).is_ok() {
        output::sync(&note).ok();
    }
}

/// For a key that takes over on the same machine.
pub fn pass_on(config: &Config, charter: &Verified<Charter>, key: &SecretKey) {
    published::anchors(config).filter(|it| lacks(it, charter, key)).for_each(|anchor| write(&anchor, charter, key));
}

/// Whether the anchor names other keys, and not this one. One of an earlier version names none.
pub fn lacks(anchor: &Path, charter: &Verified<Charter>, key: &SecretKey) -> bool {
    let names = folder::list(anchor).unwrap_or_default();
    names.iter().any(|it| it.starts_with(&prefix(charter))) && !names.contains(&name(charter, key))
}

fn name(charter: &Verified<Charter>, key: &SecretKey) -> String {
    format!("{}{}", prefix(charter), key.public().signing)
}

fn prefix(charter: &Verified<Charter>) -> String {
    format!("key-{}-", charter.signer())
}
