//! A copy of one stream's data folder, taken while its endpoint runs (`journal/backups.md`).
//!
//! The anchor is left out, since it must never be restored. The manifest is written last, so a backup without one is unfinished.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, Metadata};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use scree_base::NodeId;
use scree_log::{LooseFile, Overlay, or_if_gone};
use scree_node::{folder, output};
use scree_stream::{Backup, Digest, FORMAT, Settings};
use serde::{Deserialize, Serialize};

const DATA: &str = "data";
const MANIFEST: &str = "manifest.json";
/// Each takes only what has changed during the last, so a copy that outruns the stream needs three or four.
const PASSES_MAX: usize = 20;
/// A file that was written this lately may be written again, and keep its time.
const SETTLING: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Manifest {
    end: NodeId,
    /// A start needs them to judge the folder.
    settings: Settings,
    /// The digest of each file. Sealed segments have none, since the hash chain covers them.
    files: BTreeMap<String, Option<String>>,
}

struct Mirror<'a> {
    source: &'a Path,
    copy: &'a Path,
    /// Each file in the copy, with what shows that the original is still the same.
    files: BTreeMap<String, Option<Version>>,
}

#[derive(PartialEq)]
struct Version {
    inode: u64,
    bytes: u64,
    modified: SystemTime,
}

/// Copies until the copy opens whole, or lacks the same twice, which the original then lacks too. `target` must be empty.
pub fn take(end: NodeId, settings: &Settings, source: &Path, target: &Path) -> Result<()> {
    let copy = &target.join(DATA);
    DirBuilder::new().mode(0o700).create(copy).with_context(|| format!("cannot create {}", copy.display()))?;
    let (mut mirror, mut last_lacked) = (Mirror { source, copy, files: BTreeMap::new() }, None);
    // The first pass may take hours, and only brings the copy near.
    mirror.pass()?;
    for passes_left in (0..PASSES_MAX).rev() {
        let has_end = mirror.pass()?;
        match open(end, settings, copy).map(|backup| backup.lacked) {
            Ok(lacked) if has_end && (lacked.is_empty() || last_lacked.as_ref() == Some(&lacked)) => break,
            Ok(_) if passes_left == 0 => {
                bail!("the data folder changes faster than it can be copied, as in a backfill")
            }
            Err(error) if passes_left == 0 => return Err(error),
            outcome => last_lacked = outcome.ok(),
        }
    }
    let files = mirror.files.into_keys().map(|name| Ok((name.clone(), digest_of(copy, &name)?)));
    let manifest = Manifest { end, settings: settings.clone(), files: files.collect::<Result<_>>()? };
    output::sync_folders(std::slice::from_ref(copy))?;
    output::write_synced(&target.join(MANIFEST), &serde_json::to_vec_pretty(&manifest)?)
}

/// Reads all of it, and changes nothing.
pub fn verify(target: &Path) -> Result<Backup> {
    let (path, copy) = (target.join(MANIFEST), &target.join(DATA));
    let manifest =
        fs::read(&path).with_context(|| format!("cannot read {MANIFEST}, which a backup gets at its end"))?;
    let Manifest { end, settings, files } = serde_json::from_slice(&manifest).context("its manifest is damaged")?;
    let names = BTreeSet::from_iter(folder::list(copy)?);
    if let Some(stranger) = names.iter().find(|name| !files.contains_key(*name)) {
        bail!("{DATA}/{stranger} has been added to it");
    }
    for (name, digest) in &files {
        ensure!(names.contains(name), "{DATA}/{name} is missing");
        ensure!(digest_of(copy, name)? == *digest, "{DATA}/{name} has changed");
    }
    let mut backup = open(end, &settings, copy)?;
    backup.read_all().context("cannot read its log")?;
    Ok(backup)
}

fn open(end: NodeId, settings: &Settings, copy: &Path) -> Result<Backup> {
    let names = folder::list(copy)?;
    let is_later = |name: &&String| name.starts_with("format-") && (name.len(), name.as_str()) > (FORMAT.len(), FORMAT);
    if let Some(later) = names.iter().find(is_later) {
        bail!("the data folder has {later}, and this version reads only up to {FORMAT}");
    }
    let opened = Backup::open(settings.role_of(end), Arc::new(Overlay::new(copy, names)), settings)
        .context("a start would refuse it")?;
    opened.context("the data folder has no stream yet")
}

fn digest_of(copy: &Path, name: &str) -> Result<Option<String>> {
    if name.ends_with(".log") {
        return Ok(None);
    }
    let bytes = fs::read(copy.join(name)).with_context(|| format!("cannot read {DATA}/{name}"))?;
    Ok(Some(Digest::of(&bytes).to_string()))
}

impl Mirror<'_> {
    /// The endpoint writes its log first and its checkpoint last. Read in the other order, they are as after a crash.
    ///
    /// Says whether the copy has the log's end, which it misses if an open file was sealed in the meantime.
    fn pass(&mut self) -> Result<bool> {
        let is_segment = |name: &String| LooseFile::from_name(name).is_some();
        let mut names = folder::list(self.source)?;
        names.sort_by_key(|name| !name.starts_with("checkpoint") && !name.starts_with("snapshot"));
        // What is pruned from here on stays, since the registers that follow may still count on it.
        let listed = BTreeSet::from_iter(&names);
        let is_gone = |name: &String, _: &mut _| !listed.contains(name) || name.ends_with(".open");
        for (name, _) in self.files.extract_if(.., is_gone) {
            fs::remove_file(self.copy.join(&name)).with_context(|| format!("cannot remove the copy of {name}"))?;
        }
        names.iter().filter(|name| !is_segment(name)).try_for_each(|name| self.update(name))?;
        let mut segments = folder::list(self.source)?;
        segments.retain(is_segment);
        // The oldest are the first to be pruned, and those that are open follow all others.
        segments.sort_by_key(|name| (name.ends_with(".open"), name.clone()));
        segments.iter().try_for_each(|name| self.update(name))?;
        Ok(segments.iter().all(|name| !name.ends_with(".open") || self.files.contains_key(name)))
    }

    /// A file that has gone meanwhile is passed over.
    fn update(&mut self, name: &str) -> Result<()> {
        let (from, to) = (self.source.join(name), self.copy.join(name));
        let mut update = || {
            let metadata = from.metadata()?;
            let version = Version::of(&metadata);
            if metadata.is_file() && (version.is_none() || self.files.get(name) != Some(&version)) {
                fs::copy(&from, &to)?;
                self.files.insert(name.to_owned(), version);
            }
            Ok(())
        };
        or_if_gone(update(), ()).with_context(|| format!("cannot copy {} to {}", from.display(), to.display()))
    }
}

impl Version {
    fn of(metadata: &Metadata) -> Option<Version> {
        let modified = metadata.modified().ok().filter(|it| it.elapsed().is_ok_and(|age| age > SETTLING))?;
        Some(Version { inode: metadata.ino(), bytes: metadata.len(), modified })
    }
}
