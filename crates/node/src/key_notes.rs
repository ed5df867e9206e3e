//! The keys that a lone end's anchor has served, or is to serve after a rotation. Each is the name of an empty file.
//!
//! They tell the end that grows into a group from a machine that was that end once, and returns with a new key.

use std::fs::File;
use std::path::{Path, PathBuf};

use scree_base::{Charter, SecretKey, Verified};

use crate::{SiteStream, folder, output, published};

/// A full disk does without.
pub fn write(anchor: &Path, charter: &Verified<Charter>, key: &SecretKey) {
    let note = anchor.join(name(charter, key));
    if !note.exists() && File::create(&note).is_ok() {
        output::sync(&note).ok();
    }
}

/// For a key that takes over on the same machine.
pub fn pass_on(stream: &SiteStream, charter: &Verified<Charter>, key: &SecretKey) {
    let anchors = match stream.is_main() {
        true => Vec::from_iter(published::anchors(stream.site_config())),
        false => Vec::from_iter(stream.anchor()),
    };
    let lacks = |anchor: &&PathBuf| folder::list(anchor).is_ok_and(|files| names(&files, charter, key) == Some(false));
    anchors.iter().filter(lacks).for_each(|anchor| write(anchor, charter, key));
}

/// Whether an anchor with these files names this key. `None` if it names none, as one of an earlier version does.
pub fn names(files: &[String], charter: &Verified<Charter>, key: &SecretKey) -> Option<bool> {
    files.iter().any(|it| it.starts_with(&prefix(charter))).then(|| files.contains(&name(charter, key)))
}

fn name(charter: &Verified<Charter>, key: &SecretKey) -> String {
    format!("{}{}", prefix(charter), key.public().signing)
}

fn prefix(charter: &Verified<Charter>) -> String {
    format!("key-{}-", charter.signer())
}
