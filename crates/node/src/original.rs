//! Tells an endpoint whose folders are all copies, as after a restore, from one that was only switched off.
//!
//! Each folder has an empty file that is named after its own time of birth, which no copy keeps. Each change brings a
//! new one, so an earlier backup has to make its own anew, even if it is put back in place. A snapshot of a whole disk
//! does keep that time, and some file systems have none. Such an endpoint passes for the original, unless its
//! [`Memo`] knows better.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use scree_base::{Charter, Verified};

use crate::memo::Memo;
use crate::{Config, folder, output, published};

const PREFIX: &str = "original-";
const DRAFT: &str = "original.new";

/// Whether the endpoint has run, and never on any of these folders, or since under a later charter.
pub fn is_copy(config: &Config, charter: &Verified<Charter>) -> bool {
    let notes = Vec::from_iter(folders(config, charter).iter().flat_map(|folder| notes_in(folder)));
    !notes.is_empty() && notes.iter().all(|note| is_copied(note))
        || Memo::of(config, charter).read().serial > charter.edition.serial
}

/// For an endpoint that knows its membership to be current. It does so wherever it can.
pub(crate) fn note(config: &Config, charter: &Verified<Charter>) {
    folders(config, charter).iter().for_each(|folder| renew(folder, charter));
}

/// Takes the operator's word that the endpoint has the newest charter. One that has never run may yet be copied to its place.
pub fn vouch(config: &Config, charter: &Verified<Charter>) {
    folders(config, charter).iter().filter(|it| !notes_in(it).is_empty()).for_each(|folder| renew(folder, charter));
}

fn renew(folder: &Path, charter: &Charter) {
    let (notes, start) = (notes_in(folder), format!("{PREFIX}{}-", charter.edition.serial));
    let name = |file: &Path| Some(folder.join(format!("{start}{}", birth(file)?)));
    let create = || {
        let draft = folder.join(DRAFT);
        fs::remove_file(&draft).ok();
        let note = File::create(&draft).ok().and_then(|_| name(&draft)).filter(|it| fs::rename(&draft, it).is_ok());
        match &note {
            Some(note) => output::sync(note).ok(),
            None => fs::remove_file(&draft).ok(),
        };
        note
    };
    let current = notes.iter().find(|note| name(note).as_ref() == Some(note)).cloned().or_else(create);
    let is_stale = |note: &&PathBuf| current.as_ref().map_or_else(|| is_copied(note), |current| current != *note);
    notes.iter().filter(is_stale).for_each(|note| _ = fs::remove_file(note));
}

/// A backup of the data folder alone takes no membership back.
fn folders(config: &Config, charter: &Verified<Charter>) -> Vec<PathBuf> {
    let Some(endpoint) = &config.endpoint else { return Vec::new() };
    published::folders(config, charter).into_iter().filter(|folder| *folder != endpoint.data).collect()
}

fn notes_in(folder: &Path) -> Vec<PathBuf> {
    let names = folder::list(folder).unwrap_or_default();
    names.iter().filter(|name| name.starts_with(PREFIX)).map(|name| folder.join(name)).collect()
}

fn is_copied(note: &Path) -> bool {
    birth(note).is_none_or(|birth| !note.to_string_lossy().ends_with(&format!("-{birth}")))
}

fn birth(file: &Path) -> Option<u128> {
    Some(file.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}
