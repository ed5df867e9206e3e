//! An endpoint's data folder, and what it says about itself.
//!
//! Each fact is the name of an empty file, which can neither rot nor be torn.

use std::fs;
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use scree_base::{Charter, Verified};
use scree_log::{Disk, Folder, Overlay, or_if_gone};
use scree_node::anchor_place::UNUSABLE as UNUSABLE_ANCHOR;
pub use scree_node::anchor_place::path as anchor_path;
use scree_node::membership::serials;
use scree_node::{Config, folder, process};
use scree_stream::{ANCHORED_FORMATS, FORMAT, OpenError};

use super::{mounts, upgrade};

/// Without such a mark, the files of a later version would be taken for damage, and be replaced.
const FORMAT_PREFIX: &str = "format-";
/// Such a folder is carried on in the new format, after which its own version refuses it.
const EARLIER_FORMATS: [&str; 3] = ["format-1", "format-2", "format-3"];
/// Their programs neither read nor write an anchor.
const UNANCHORED_FORMATS: [&str; 2] = ["format-1", "format-2"];
/// Its program keeps an anchor only for a lone end.
const UNANCHORED_MEMBERS_FORMAT: &str = "format-4";
/// Where the systemd unit makes an endpoint's folders before each start.
const UNITS_FOLDER: &str = "var/lib/scree";
/// A start waits so many times for read errors in the anchor to pass, as they do when a path to the storage fails over.
const ANCHOR_RETRIES: u32 = 10;
const ANCHOR_RETRY_GAP: Duration = Duration::from_secs(1);

/// Opens an endpoint's data folder and its anchor.
pub fn lock_folders(config: &Config) -> Result<[Arc<dyn Disk>; 2]> {
    let data = lock_data(&config.endpoint()?.data)?;
    let anchor = lock_anchor(config, &data)?;
    Ok([data, Arc::new(anchor)])
}

/// The same for a member of a group.
pub fn lock_members_folders(config: &Config) -> Result<[Arc<dyn Disk>; 2]> {
    let data = lock_data(&config.endpoint()?.data)?;
    let anchor = lock_members_anchor(config, &data)?;
    Ok([data, anchor])
}

/// Opens a data folder for this process alone, unless it is a later version's.
pub fn lock_data(path: &Path) -> Result<Arc<dyn Disk>> {
    let folder = ensure_disk_has_come(path).and_then(|()| Folder::lock(path));
    let folder = folder.context("cannot use the data folder")?.admitting(admit_if_empty);
    check_format(&folder.list_unsealed().context("cannot list the data folder")?)?;
    Ok(Arc::new(folder))
}

/// An empty one is filled again. Only a start can tell what another's files are worth.
fn admit_if_empty(path: &Path) -> io::Result<()> {
    let kinds = fs::read_dir(path)?.map(|entry| entry?.file_type()).collect::<io::Result<Vec<_>>>()?;
    if kinds.iter().all(fs::FileType::is_dir) {
        return ensure_disk_has_come(path);
    }
    tracing::warn!("another data folder has come to {}, and this endpoint starts again on it", path.display());
    Err(io::Error::other(process::start_again()))
}

/// What lies beneath a late disk would pass for a lost one. A folder that an endpoint has used is taken wherever it is.
fn ensure_disk_has_come(path: &Path) -> io::Result<()> {
    let is_used = || folder::list(path).is_ok_and(|files| latest_format(&files).is_some());
    mounts::ensure_mounted(path).or_else(|error| if is_used() { Ok(()) } else { Err(error) })
}

fn lock_anchor_at(path: &Path) -> Result<Folder> {
    let folder = ensure_disk_has_come(path).and_then(|()| Folder::lock_lasting(path));
    Ok(folder.context(UNUSABLE_ANCHOR)?.admitting(ensure_disk_has_come))
}

/// Opens the endpoint's anchor, and makes it ready for a data folder of an earlier format.
pub fn lock_anchor(config: &Config, data: &Arc<dyn Disk>) -> Result<Folder> {
    let (path, files) = (anchor_path(config)?, data.list_unsealed().context("cannot list the data folder")?);
    let anchor = lock_anchor_at(&path)?;
    upgrade::check_room(config, &path, is_earlier(&files))?;
    if is_earlier(&files) {
        upgrade::move_anchor(data, &anchor).with_context(|| format!("cannot move the anchor to {}", path.display()))?;
    }
    Ok(anchor)
}

/// A member's anchor needs no room for a ring, unless it is that of a lone end which has yet to be upgraded.
pub fn lock_members_anchor(config: &Config, data: &Arc<dyn Disk>) -> Result<Arc<dyn Disk>> {
    let files = data.list_unsealed().context("cannot list the data folder")?;
    if is_earlier(&files) {
        return Ok(Arc::new(lock_anchor(config, data)?));
    }
    let path = anchor_path(config)?;
    let anchor = lock_anchor_at(&path)?;
    if latest_format(&files) == Some(UNANCHORED_MEMBERS_FORMAT) {
        upgrade::check_member_has_not_gone_back(data.clone(), &path)?.inspect(|marker| mark(&anchor, &[], marker));
    }
    Ok(Arc::new(anchor))
}

/// Like [`lock_anchor`], for an operator's command. Outside the unit, that could move the anchor to where the
/// endpoint cannot write.
pub fn lock_used_anchor(config: &Config, data: &Arc<dyn Disk>) -> Result<Arc<dyn Disk>> {
    let files = data.list_unsealed().context("cannot list the data folder")?;
    if is_earlier(&files) && upgrade::has_anchor(&files) {
        bail!("the anchor is still in the data folder; start the endpoint once, which moves it");
    }
    Ok(Arc::new(lock_anchor_at(&anchor_path(config)?)?))
}

/// Makes the anchor's folder where the unit would, for an order that comes before the unit's first start. The unit
/// could not use one beside the config.
pub fn make_units_anchor(config: &Config) -> Result<()> {
    let endpoint = config.endpoint()?;
    let is_units = endpoint.anchor.is_none() && endpoint.data.parent().is_some_and(|it| it.ends_with(UNITS_FOLDER));
    if !is_units || anchor_path(config)?.exists() {
        return Ok(());
    }
    let owner = endpoint.data.metadata().or_else(|_| config.key.metadata()).context("cannot use the data folder")?;
    let path = endpoint.data.with_extension("anchor");
    fs::DirBuilder::new().mode(0o700).create(&path).with_context(|| format!("cannot make {}", path.display()))?;
    std::os::unix::fs::chown(&path, Some(owner.uid()), None)?;
    Ok(fs::File::open(path.with_file_name("."))?.sync_all()?)
}

/// Opens the stream, which brings the folder and the anchor to this format, and only then marks the folder so.
pub fn open_stream<T>(data: &dyn Disk, mut open: impl FnMut() -> Result<T, OpenError>) -> Result<T> {
    let mut opened = open();
    for _ in 0..ANCHOR_RETRIES {
        match &opened {
            Err(OpenError::UnreadableAnchor(error)) => {
                tracing::warn!(%error, "the anchor cannot be read; trying again")
            }
            Err(OpenError::Member(error @ scree_group::OpenError::Unreadable(_))) => {
                tracing::warn!("{error}; trying again")
            }
            _ => break,
        }
        thread::sleep(ANCHOR_RETRY_GAP);
        opened = open();
    }
    let opened = opened?;
    note_format(data)?;
    Ok(opened)
}

/// An anchor has the mark too, since it may outlast its data folder.
pub fn note_format(data: &dyn Disk) -> io::Result<()> {
    data.list_unsealed().map(|files| mark(data, &files, FORMAT))
}

/// Whether an endpoint would start on its data folder and its anchor, which may be in use or may not exist yet.
pub fn check_data(config: &Config, charter: &Verified<Charter>) -> Result<()> {
    let (data, anchor) = (&config.endpoint()?.data, anchor_path(config)?);
    if folder::real_path(&anchor)?.starts_with(folder::real_path(data)?) {
        bail!("the anchor lies in the data folder, which it must outlast: move it, and set `anchor` in [endpoint]");
    }
    ensure_disk_has_come(data).context("cannot use the data folder")?;
    ensure_disk_has_come(&anchor).context(UNUSABLE_ANCHOR)?;
    folder::check(data).context("cannot use the data folder")?;
    folder::check(&anchor).context(UNUSABLE_ANCHOR)?;
    let files = folder::list(data)?;
    if charter.is_group(config.node) {
        if latest_format(&files) == Some(UNANCHORED_MEMBERS_FORMAT) {
            upgrade::check_anchor_is_not_left_over(data, &anchor, upgrade::has_members_anchor)?;
            upgrade::check_member_has_not_gone_back(Arc::new(Overlay::new(data, files.clone())), &anchor)?;
        }
        return check(&files, charter);
    }
    upgrade::check_room(config, &anchor, is_earlier(&files))?;
    if latest_format(&files).is_some_and(|name| UNANCHORED_FORMATS.contains(&name)) {
        upgrade::check_anchor_is_not_left_over(data, &anchor, upgrade::has_anchor)?;
    }
    check(&[files, folder::list(&anchor)?].concat(), charter)
}

/// What [`claim`] would say of a member's folder.
pub fn check_claim(data: &dyn Disk, charter: &Verified<Charter>) -> Result<()> {
    check(&data.list_unsealed().context("cannot list the data folder")?, charter)
}

/// Checks the folders, and notes the charter in both. A member gives no anchor.
pub fn claim(data: &dyn Disk, anchor: Option<&dyn Disk>, charter: &Verified<Charter>) -> Result<()> {
    let anchored = anchor.map_or(Ok(Vec::new()), |anchor| or_if_gone(anchor.list(), Vec::new()));
    let anchored = anchored.context("cannot list the anchor's folder")?;
    let files = data.list_unsealed().context("cannot list the data folder")?;
    check(&[&files[..], &anchored].concat(), charter)?;
    mark(data, &files, &serials::note(charter));
    anchor.into_iter().for_each(|anchor| mark(anchor, &anchored, &serials::note(charter)));
    Ok(())
}

/// A full disk is no reason to refuse, since a running endpoint tries again.
fn mark(disk: &dyn Disk, files: &[String], marker: &str) {
    if !files.iter().any(|name| name == marker) {
        disk.create(marker).and_then(|_| disk.sync()).ok();
    }
}

pub fn is_earlier(files: &[String]) -> bool {
    latest_format(files).is_some_and(|name| EARLIER_FORMATS.contains(&name))
}

fn latest_format(files: &[String]) -> Option<&str> {
    files
        .iter()
        .map(String::as_str)
        .filter(|name| name.starts_with(FORMAT_PREFIX))
        .max_by_key(|name| (name.len(), *name))
}

fn check(files: &[String], charter: &Verified<Charter>) -> Result<()> {
    check_format(files).and_then(|()| serials::check(files, charter))
}

fn check_format(files: &[String]) -> Result<()> {
    let is_known = |name: &str| ANCHORED_FORMATS.contains(&name) || EARLIER_FORMATS.contains(&name);
    if let Some(other) = files.iter().find(|name| name.starts_with(FORMAT_PREFIX) && !is_known(name)) {
        bail!("the data folder or the anchor has {other}, and this version reads only up to {FORMAT}");
    }
    Ok(())
}
