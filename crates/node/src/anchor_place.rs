//! Where an endpoint has its anchor, unless the config says.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{Access, access};
use rustix::io::Errno;

use crate::{Config, folder};

pub const UNUSABLE: &str = "cannot use the anchor's folder, which `anchor` in [endpoint] can put elsewhere";

/// Where the config says. Or else beside the data folder or the config, wherever there is one or one can be made.
pub fn path(config: &Config) -> Result<PathBuf> {
    if let Some(chosen) = &config.endpoint()?.anchor {
        return Ok(chosen.clone());
    }
    let (beside_data, beside_config) = usual(config);
    let new = || beside_data.filter(|_| is_read_only(&beside_config.with_file_name(".")));
    Ok(find_usual(config).context(UNUSABLE)?.or_else(new).unwrap_or(beside_config))
}

/// Beside the data folder, and beside the config.
pub fn usual(config: &Config) -> (Option<PathBuf>, PathBuf) {
    let beside = |data: &PathBuf| Some(data.with_extension("anchor")).filter(|path| path != data);
    (config.endpoint.as_ref().and_then(|endpoint| beside(&endpoint.data)), config.path.with_extension("anchor"))
}

/// The unit makes an empty folder, which must not hide the anchor that the node has had without it.
pub fn find_usual(config: &Config) -> Result<Option<PathBuf>> {
    let ((beside_data, beside_config), mut empty) = (usual(config), None);
    for path in beside_data.into_iter().chain([beside_config]) {
        if path.try_exists().with_context(|| format!("cannot look for an anchor in {}", path.display()))?
            && path.is_dir()
        {
            if folder::list(&path)?.iter().any(|name| !path.join(name).is_dir()) {
                return Ok(Some(path));
            }
            empty.get_or_insert(path);
        }
    }
    Ok(empty)
}

fn is_read_only(folder: &Path) -> bool {
    matches!(access(folder, Access::WRITE_OK), Err(Errno::ROFS | Errno::ACCESS | Errno::PERM))
}
