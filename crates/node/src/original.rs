//! Tells an endpoint whose folders are all copies, as after a restore, from one that was only switched off.
//!
//! Each folder has an empty file that is named after its own time of birth, which no copy keeps. A snapshot of a whole
//! disk does keep it, and some file systems have none. Such an endpoint passes for the original.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use scree_base::{Charter, Verified};

use crate::{Config, folder, output, published};

const PREFIX: &str = "original-";
const DRAFT: &str = "original.new";

/// Whether the endpoint has run, and never on any of these folders.
pub(crate) fn is_copy(config: &Config, charter: &Verified<Charter>) -> bool {
    let notes = Vec::from_iter(folders(config, charter).iter().flat_map(|folder| notes_in(folder)));
    !notes.is_empty() && notes.iter().all(|note| is_copied(note))
}

/// For an endpoint that knows its membership to be current. It does so wherever it can.
pub(crate) fn note(config: &Config, charter: &Verified<Charter>) {
    for folder in folders(config, charter).iter().filter(|it| notes_in(it).iter().all(|note| is_copied(note))) {
        let draft = folder.join(DRAFT);
        let note = File::create(&draft).ok().and_then(|_| fitting_path(&draft));
        match note.filter(|note| fs::rename(&draft, note).is_ok()) {
            Some(note) => output::sync(&note).ok(),
            None => fs::remove_file(&draft).ok(),
        };
    }
    vouch(config, charter);
}

/// Takes the operator's word that the endpoint has the newest charter.
pub fn vouch(config: &Config, charter: &Verified<Charter>) {
    let notes = folders(config, charter).into_iter().flat_map(|folder| notes_in(&folder));
    notes.filter(|note| is_copied(note)).for_each(|note| _ = fs::remove_file(note));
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
    fitting_path(note).is_none_or(|fitting| fitting != note)
}

fn fitting_path(file: &Path) -> Option<PathBuf> {
    let born = file.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
    Some(file.with_file_name(format!("{PREFIX}{}", born.as_nanos())))
}
