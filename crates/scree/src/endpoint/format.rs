//! The version of a data folder. It is the name of an empty file, which can neither rot nor be torn.

use anyhow::{Result, bail};
use scree_log::Disk;

const PREFIX: &str = "format-";
const MARKER: &str = "format-1";

/// Without it, the files of a later version would be taken for damage, and be replaced.
pub fn check(files: &[String]) -> Result<()> {
    match files.iter().find(|name| name.starts_with(PREFIX) && *name != MARKER) {
        Some(other) => bail!("the data folder has {other}, and this version reads only {MARKER}"),
        None => Ok(()),
    }
}

/// Checks the folder, and marks it if it is new. A full disk is no reason not to start.
pub fn claim(disk: &dyn Disk) -> Result<()> {
    let files = disk.list()?;
    check(&files)?;
    if !files.iter().any(|name| name == MARKER) {
        disk.create(MARKER).and_then(|_| disk.sync()).ok();
    }
    Ok(())
}
