//! What a data folder says about itself. Each fact is the name of an empty file, which can neither rot nor be torn.

use anyhow::{Result, bail, ensure};
use scree_base::{Charter, Verified};
use scree_log::Disk;

const FORMAT_PREFIX: &str = "format-";
/// Without it, the files of a later version would be taken for damage, and be replaced.
const FORMAT: &str = "format-1";

pub fn check(files: &[String], charter: &Verified<Charter>) -> Result<()> {
    if let Some(other) = files.iter().find(|name| name.starts_with(FORMAT_PREFIX) && *name != FORMAT) {
        bail!("the data folder has {other}, and this version reads only {FORMAT}");
    }
    let (prefix, serial) = (charter_prefix(charter), charter.edition.serial);
    let newest = files.iter().filter_map(|name| name.strip_prefix(&prefix)?.parse().ok()).max().unwrap_or(serial);
    ensure!(serial >= newest, "this endpoint has had charter {newest}, and does not go back to charter {serial}");
    Ok(())
}

/// Checks the folder, and notes the format and the charter in it. A full disk is no reason to refuse either.
pub fn claim(disk: &dyn Disk, charter: &Verified<Charter>) -> Result<()> {
    let files = disk.list()?;
    check(&files, charter)?;
    for marker in [FORMAT.to_owned(), format!("{}{}", charter_prefix(charter), charter.edition.serial)] {
        if !files.contains(&marker) {
            disk.create(&marker).and_then(|_| disk.sync()).ok();
        }
    }
    Ok(())
}

/// Each root key has its own serials.
fn charter_prefix(charter: &Verified<Charter>) -> String {
    format!("charter-{}-", charter.signer())
}
