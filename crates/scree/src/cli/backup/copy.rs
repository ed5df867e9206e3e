//! A copy of one stream's data folder, taken while its endpoint runs (`journal/backups.md`).
//!
//! The anchor is left out, since it must never be restored. The manifest is written last, so a backup without one is unfinished.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, Metadata};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use scree_base::{NodeId, PublicKey, Signed, decode, encode};
use scree_log::{LooseFile, Overlay, or_if_gone};
use scree_node::layout::{stream_folder, stream_of};
use scree_node::{folder, output};
use scree_stream::{Backup, Declaration, Digest, FORMAT, MAIN, Settings};
use serde::{Deserialize, Serialize};

const DATA: &str = "data";
const MANIFEST: &str = "manifest.json";
const DAMAGED: &str = "its manifest is damaged";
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
    /// The root key and the stream's declaration, in hexadecimal, unless it is `main`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    declaration: Option<String>,
    /// In `main`'s, the other streams that this backup was to have.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    streams: Vec<String>,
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

/// Copies until the copy opens whole, or lacks the same twice, which the original then lacks too. `target` must have
/// nothing of this stream. `streams` are the others that belong to the same backup.
pub fn take(end: NodeId, settings: &Settings, source: &Path, target: &Path, streams: Vec<String>) -> Result<()> {
    let (manifest_path, copy) = &places(target, settings.declaration.as_ref().map_or(MAIN, |it| &it.name));
    let created = DirBuilder::new().recursive(true).mode(0o700).create(copy);
    created.with_context(|| format!("cannot create {}", copy.display()))?;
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
    let declaration = settings.declaration.as_ref().map(|it| hex::encode(encode(&(it.signer(), it.signed()))));
    let manifest =
        Manifest { end, settings: settings.clone(), files: files.collect::<Result<_>>()?, declaration, streams };
    output::sync_folders(&[copy.clone(), target.join(DATA)])?;
    output::write_synced(manifest_path, &serde_json::to_vec_pretty(&manifest)?)
}

/// Those that the backup has, or was to have.
pub fn streams(target: &Path) -> Result<BTreeSet<String>> {
    let names = folder::list(&target.join(DATA))?;
    let mut streams = BTreeSet::from_iter(names.iter().filter_map(|name| stream_of(name)).map(str::to_owned));
    if streams.is_empty() || names.len() > streams.len() || target.join(MANIFEST).exists() {
        streams.extend(read_manifest(&target.join(MANIFEST))?.streams.into_iter().chain([MAIN.to_owned()]));
    }
    Ok(streams)
}

/// Reads all of one stream, and changes nothing.
pub fn verify(target: &Path, stream: &str) -> Result<Backup> {
    let (manifest_path, copy) = &places(target, stream);
    let Manifest { end, mut settings, files, declaration, .. } = read_manifest(manifest_path)?;
    if let Some(text) = declaration {
        let read = || decode::<(PublicKey, Signed<Declaration>)>(&hex::decode(text).ok()?).ok();
        settings.declaration = Some(read().and_then(|(root, it)| it.verify(&root).ok()).context(DAMAGED)?);
    }
    ensure!(settings.declaration.as_ref().map_or(MAIN, |it| &it.name) == stream, "its manifest is another stream's");
    let names = BTreeSet::from_iter(folder::list(copy)?.into_iter().filter(|name| stream_of(name).is_none()));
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

/// Its manifest and its files. These lie as in a data folder, so one restore brings back all streams.
fn places(target: &Path, stream: &str) -> (PathBuf, PathBuf) {
    match stream {
        MAIN => (target.join(MANIFEST), target.join(DATA)),
        _ => (stream_folder(target, stream).with_extension("json"), stream_folder(&target.join(DATA), stream)),
    }
}

fn read_manifest(path: &Path) -> Result<Manifest> {
    let name = path.file_name().unwrap_or_default().display();
    let manifest = fs::read(path).with_context(|| format!("cannot read {name}, which a backup gets at its end"))?;
    serde_json::from_slice(&manifest).context(DAMAGED)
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
