//! An endpoint's data folder, and what it says about itself.
//!
//! Each fact is the name of an empty file, which can neither rot nor be torn.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use rustix::fs::Access;
use scree_base::{Charter, Verified};
use scree_log::{Disk, Folder};
use scree_node::membership::serials;
use scree_node::{Config, folder, process};

const FORMAT_PREFIX: &str = "format-";
/// Without it, the files of a later version would be taken for damage, and be replaced.
const FORMAT: &str = "format-3";
/// Such a folder is carried on in the new format, after which its own version refuses it.
const EARLIER_FORMATS: [&str; 2] = ["format-1", "format-2"];

/// Opens a data folder for this process alone.
pub fn lock_data(path: &Path) -> Result<Arc<dyn Disk>> {
    Ok(Arc::new(Folder::lock(path).context("cannot use the data folder")?.admitting(admit_if_empty)))
}

/// An empty one is filled again. Only a start can tell what another's files are worth.
fn admit_if_empty(path: &Path) -> io::Result<()> {
    if !fs::read_dir(path)?.flatten().any(|entry| entry.file_type().is_ok_and(|kind| !kind.is_dir())) {
        return Ok(());
    }
    tracing::warn!("another data folder has come to {}, and this endpoint starts again on it", path.display());
    Err(io::Error::other(process::start_again()))
}

/// Opens the endpoint's anchor: where the config says, where the unit has made a folder, or else beside the config.
/// An earlier unit lets nothing be written there. That endpoint still runs, with its anchor in `data`.
pub fn lock_anchor(config: &Config, data: &Arc<dyn Disk>) -> Result<Arc<dyn Disk>> {
    let (path, is_chosen) = anchor_path(config)?;
    match Folder::lock_lasting(&path) {
        Err(error)
            if !is_chosen && matches!(error.kind(), ErrorKind::ReadOnlyFilesystem | ErrorKind::PermissionDenied) =>
        {
            tracing::warn!(%error, "the anchor will not outlast the data folder; set `anchor` in [endpoint]");
            Ok(data.clone())
        }
        locked => Ok(Arc::new(locked.context("cannot use the anchor's folder")?)),
    }
}

/// Opens the anchor that the endpoint has been using. Outside its unit, [`lock_anchor`] could make another.
pub fn lock_used_anchor(config: &Config, data: &Arc<dyn Disk>) -> Result<Arc<dyn Disk>> {
    let (path, is_chosen) = anchor_path(config)?;
    let is_in_data = !is_chosen && !path.is_dir() && scree_stream::holds_anchor(&**data);
    if is_in_data { Ok(data.clone()) } else { lock_anchor(config, data) }
}

/// The folder that [`lock_anchor`] has settled on.
pub fn anchor_in_use(config: &Config) -> Result<PathBuf> {
    let ((path, _), data) = (anchor_path(config)?, &config.endpoint()?.data);
    Ok(if rustix::fs::access(&path, Access::WRITE_OK).is_ok() { path } else { data.clone() })
}

/// Also says whether the config or the unit has provided for it.
fn anchor_path(config: &Config) -> Result<(PathBuf, bool)> {
    let endpoint = config.endpoint()?;
    let beside_data =
        Some(endpoint.data.with_extension("anchor")).filter(|path| path.is_dir() && *path != endpoint.data);
    let chosen = endpoint.anchor.clone().or(beside_data);
    Ok(chosen.map_or_else(|| (config.path.with_extension("anchor"), false), |path| (path, true)))
}

/// Whether an endpoint would start on its data folder and its anchor, which may be in use or may not exist yet.
pub fn check_data(config: &Config, charter: &Verified<Charter>) -> Result<()> {
    let (data, (anchor, is_chosen)) = (&config.endpoint()?.data, anchor_path(config)?);
    folder::check(data).context("cannot use the data folder")?;
    if is_chosen {
        folder::check(&anchor).context("cannot use the anchor's folder")?;
    }
    check(&[folder::list(data)?, folder::list(&anchor)?].concat(), charter)
}

/// Checks the folders, and notes the format in the first and the charter in both. A full disk is no reason to refuse.
pub fn claim(data: &dyn Disk, anchor: &dyn Disk, charter: &Verified<Charter>) -> Result<()> {
    let (files, anchored) = (data.list()?, anchor.list().unwrap_or_default());
    check(&[&files[..], &anchored].concat(), charter)?;
    let note = serials::note(charter);
    for (disk, files, marker) in [(data, &files, FORMAT), (data, &files, &note), (anchor, &anchored, &note)] {
        if !files.iter().any(|name| name == marker) {
            disk.create(marker).and_then(|_| disk.sync()).ok();
        }
    }
    Ok(())
}

fn check(files: &[String], charter: &Verified<Charter>) -> Result<()> {
    let is_known = |name: &str| name == FORMAT || EARLIER_FORMATS.contains(&name);
    if let Some(other) = files.iter().find(|name| name.starts_with(FORMAT_PREFIX) && !is_known(name)) {
        bail!("the data folder has {other}, and this version reads only up to {FORMAT}");
    }
    serials::check(files, charter)
}
