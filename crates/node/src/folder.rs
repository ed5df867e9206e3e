//! Looks at a node's folders without changing them. An error in reading is never taken for absence.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{Access, access, stat};
use rustix::io::Errno;
use rustix::process::geteuid;

/// The names in a folder, which may not exist yet.
pub fn list(folder: &Path) -> Result<Vec<String>> {
    let names: io::Result<_> = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound && !folder.is_symlink() => Ok(Vec::new()),
        Err(error) => Err(error),
        Ok(entries) => entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect(),
    };
    names.with_context(|| format!("cannot list the folder {}", folder.display()))
}

/// Whether a process has it as its data folder or its anchor.
pub fn is_locked(folder: &Path) -> bool {
    File::open(folder).is_ok_and(|folder| matches!(folder.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Without links, as far as it exists.
pub fn real_path(path: &Path) -> io::Result<PathBuf> {
    let whole = std::path::absolute(path)?;
    let resolve = |front: &Path| Some(front.canonicalize().ok()?.join(whole.strip_prefix(front).ok()?));
    Ok(whole.ancestors().find_map(resolve).unwrap_or(whole.clone()))
}

/// Whether this user could keep files in the folder, which may have to be made, and use those that are there.
pub fn check(folder: &Path) -> Result<()> {
    let (names, whole) = (list(folder)?, std::path::absolute(folder)?);
    let nearest = whole.ancestors().find(|path| path.symlink_metadata().is_ok()).unwrap_or(&whole);
    let needed = Access::WRITE_OK | Access::EXEC_OK;
    let allowed = if nearest == whole { check_access(nearest, needed) } else { access(nearest, needed) };
    allowed.with_context(|| format!("cannot write in the folder {}", nearest.display()))?;
    for file in names.iter().map(|name| folder.join(name)).filter(|file| !file.is_dir()) {
        // A running node removes files, and one that is empty counts only by its name.
        let outcome = stat(&file).and_then(|stat| match stat.st_size {
            0 => Ok(()),
            _ => check_access(&file, Access::WRITE_OK),
        });
        if outcome != Err(Errno::NOENT) {
            outcome.with_context(|| format!("cannot read and write {}", file.display()))?;
        }
    }
    Ok(())
}

/// A node makes what it owns writable, as after a restore that has left it read-only.
fn check_access(path: &Path, needed: Access) -> rustix::io::Result<()> {
    match access(path, Access::READ_OK | needed) {
        Err(Errno::ACCESS) if stat(path)?.st_uid == geteuid().as_raw() => access(path, Access::READ_OK),
        outcome => outcome,
    }
}
