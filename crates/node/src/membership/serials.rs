//! The charters that a node has run under, so that no restart takes an older one.
//!
//! Each is noted as the name of an empty file, which can neither rot nor be torn.

use std::env;
use std::fs::File;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use scree_base::{Charter, Verified};

use crate::{Config, folder};

/// It concerns the whole machine, whichever folder has the note.
#[derive(Debug, thiserror::Error)]
#[error("this node has had charter {noted}, and does not go back to charter {serial}")]
pub struct OldCharter {
    noted: u64,
    serial: u64,
}

/// Whether a relay would start under this charter.
pub fn check_relay(config: &Config, charter: &Verified<Charter>) -> Result<()> {
    check(&folder::list(&relay_folder(config))?, charter)
}

/// Checks the charter, and notes it. A relay needs no disk to work, so it goes on if it cannot write.
pub fn claim_for_relay(config: &Config, charter: &Verified<Charter>) -> Result<()> {
    check_relay(config, charter)?;
    let folder = relay_folder(config);
    let note = folder.join(note(charter));
    // One that has come from the log gets no note, since a relay that has lost its log must start to get it back.
    if !charter.is_derived()
        && !note.exists()
        && let Err(error) = File::create(note).and_then(|_| File::open(&folder)?.sync_all())
    {
        tracing::warn!(%error, ?folder, "cannot note the charter, so a restart could take an older one");
    }
    Ok(())
}

pub fn check(files: &[String], charter: &Verified<Charter>) -> Result<()> {
    let newest = files.iter().filter_map(|name| parse(name, charter)).max();
    check_serial(newest.unwrap_or(0), charter.edition.serial)
}

pub(crate) fn check_serial(noted: u64, serial: u64) -> Result<()> {
    ensure!(serial >= noted, OldCharter { noted, serial });
    Ok(())
}

pub(crate) fn parse(name: &str, charter: &Verified<Charter>) -> Option<u64> {
    name.strip_prefix(&prefix(charter))?.parse().ok()
}

pub fn note(charter: &Verified<Charter>) -> String {
    format!("{}{}", prefix(charter), charter.edition.serial)
}

/// Each root key has its own serials. So has each relay, and several may share a folder.
fn prefix(charter: &Verified<Charter>) -> String {
    let relay = if charter.node.is_relay() { format!("{}-", charter.node) } else { String::new() };
    format!("charter-{}-{relay}", charter.signer())
}

/// The one that its unit has made, or else that of its config.
pub(crate) fn relay_folder(config: &Config) -> PathBuf {
    let made = env::var_os("STATE_DIRECTORY").and_then(|folders| env::split_paths(&folders).next());
    made.filter(|folder| !folder.as_os_str().is_empty()).unwrap_or_else(|| config.path.with_file_name("."))
}
