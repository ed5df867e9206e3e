//! Changing a file that a node may read at any moment.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

use anyhow::{Context, Result};

/// In one step, also across a crash. The file keeps its owner and its mode.
pub fn replace_file(path: &Path, bytes: &[u8]) -> Result<()> {
    let replace = || {
        let (old, draft) = (fs::metadata(path)?, path.with_added_extension("new"));
        fs::remove_file(&draft).ok();
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        fchown(&file, Some(old.uid()), Some(old.gid()))?;
        file.set_permissions(old.permissions())?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
    };
    replace().with_context(|| format!("cannot replace {}", path.display()))
}
