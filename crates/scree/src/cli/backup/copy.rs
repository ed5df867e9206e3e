//! A copy of one stream's data folder, taken while its endpoint runs (`journal/backups.md`).
//!
//! The anchor is left out, since it must never be restored. The manifest is written last, so a backup without one is unfinished.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, Metadata};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use scree_base::{NodeId, PublicKey, Signed, decode, encode};
use scree_log::{Disk, LooseFile, LooseRecords, Overlay, Spans, or_if_gone};
use scree_node::layout::{stream_folder, stream_of};
use scree_node::{folder, output};
use scree_stream::{Backup, Declaration, Digest, FORMAT, MAIN, Settings};
use serde::{Deserialize, Serialize};

const DATA: &str = "data";
const MANIFEST: &str = "manifest.json";
const COPY_BYTES: usize = 1 << 20;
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
    /// The last position that it had when it was taken. A start would take damage near the end for a torn write.
    #[serde(default)]
    last: u64,
    /// The other streams that this backup was to have. In one of format 6 only `main`'s manifest says.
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
    let (mut mirror, mut last_lacked, mut last) = (Mirror { source, copy, files: BTreeMap::new() }, None, 0);
    // The first pass may take hours, and only brings the copy near.
    mirror.pass()?;
    for passes_left in (0..PASSES_MAX).rev() {
        let has_end = mirror.pass()?;
        let opened = open(end, settings, Overlay::new(copy, folder::list(copy)?));
        match opened.inspect(|backup| last = backup.span.last).map(|backup| backup.lacked) {
            Ok(lacked) if has_end && (lacked.is_empty() || last_lacked.as_ref() == Some(&lacked)) => break,
            Ok(_) if passes_left == 0 => {
                bail!("the data folder changes faster than it can be copied, as in a backfill")
            }
            Err(error) if passes_left == 0 => return Err(error),
            outcome => last_lacked = outcome.ok(),
        }
    }
    // From the cache, which has what was copied. The check that follows reads what the device has made of it.
    let written = Overlay::new(copy, folder::list(copy)?);
    let files = mirror.files.into_keys().map(|name| Ok((name.clone(), digest_of(&written, &name)?)));
    let declaration = settings.declaration.as_ref().map(|it| hex::encode(encode(&(it.signer(), it.signed()))));
    let manifest =
        Manifest { end, settings: settings.clone(), files: files.collect::<Result<_>>()?, declaration, last, streams };
    output::sync_folders(&[copy.clone(), target.join(DATA)])?;
    output::write_synced(manifest_path, &serde_json::to_vec_pretty(&manifest)?)
}

/// Those that the backup has, or was to have.
pub fn streams(target: &Path) -> Result<BTreeSet<String>> {
    let names = folder::list(&target.join(DATA))?;
    let manifests = folder::list(target)?.into_iter().filter_map(|name| Some(name.strip_suffix(".json")?.to_owned()));
    let found = names.iter().cloned().chain(manifests).filter_map(|name| Some(stream_of(&name)?.to_owned()));
    let mut streams = BTreeSet::from_iter(found);
    if streams.is_empty() || names.iter().any(|name| stream_of(name).is_none()) || target.join(MANIFEST).exists() {
        streams.insert(MAIN.to_owned());
    }
    // One that cannot be read fails its own stream's check.
    let named = streams.iter().filter_map(|stream| read_manifest(&places(target, stream).0).ok());
    let named = Vec::from_iter(named.flat_map(|manifest| manifest.streams));
    streams.extend(named);
    Ok(streams)
}

/// Reads all of one stream, and changes nothing.
pub fn verify(target: &Path, stream: &str) -> Result<Backup> {
    let (manifest_path, copy) = &places(target, stream);
    let Manifest { end, mut settings, files, declaration, last, .. } = read_manifest(manifest_path)?;
    if let Some(text) = declaration {
        let read = || decode::<(PublicKey, Signed<Declaration>)>(&hex::decode(text).ok()?).ok();
        settings.declaration = Some(read().and_then(|(root, it)| it.verify(&root).ok()).context(DAMAGED)?);
    }
    ensure!(settings.declaration.as_ref().map_or(MAIN, |it| &it.name) == stream, "its manifest is another stream's");
    let names = BTreeSet::from_iter(folder::list(copy)?.into_iter().filter(|name| stream_of(name).is_none()));
    if let Some(stranger) = names.iter().find(|name| !files.contains_key(*name)) {
        bail!("{DATA}/{stranger} has been added to it");
    }
    let device = || Overlay::uncached(copy, names.iter().cloned().collect());
    let disk = device();
    for (name, digest) in &files {
        ensure!(names.contains(name), "{DATA}/{name} is missing");
        ensure!(digest_of(&disk, name)? == *digest, "{DATA}/{name} has changed");
    }
    let mut backup = open(end, &settings, device())?;
    let cut_off = last_in_damaged_files(&disk, backup.span.last).context("cannot read its log")?;
    backup.read_all(last.max(cut_off)).context("cannot read its log")?;
    Ok(backup)
}

/// Of the sealed files that go beyond `end`, or 0. Intact ones there are of a history that the stream went on without.
fn last_in_damaged_files(disk: &dyn Disk, end: u64) -> io::Result<u64> {
    let (names, mut last) = (disk.list()?, 0);
    let sealed = names.iter().filter(|name| name.ends_with(".log")).filter_map(|name| LooseFile::from_name(name));
    for file in sealed.filter(|file| file.span.is_some_and(|span| span.last > end)) {
        let LooseRecords { intact, due, .. } = file.read(disk)?;
        if !Spans::from_iter(intact.iter().map(|record| record.span)).gaps_in(due).is_empty() {
            last = last.max(due.last);
        }
    }
    Ok(last)
}

/// Its manifest and its files. These lie as in a data folder, so one restore brings back all streams.
fn places(target: &Path, stream: &str) -> (PathBuf, PathBuf) {
    match stream {
        MAIN => (target.join(MANIFEST), target.join(DATA)),
        _ => (stream_folder(target, stream).with_extension("json"), stream_folder(&target.join(DATA), stream)),
    }
}

fn read_manifest(path: &Path) -> Result<Manifest> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let disk = Overlay::uncached(path.parent().unwrap_or(path), vec![name.to_string()]);
    let manifest = read(&disk, &name).with_context(|| format!("cannot read {name}, which a backup gets at its end"))?;
    serde_json::from_slice(&manifest).context(DAMAGED)
}

fn open(end: NodeId, settings: &Settings, copy: Overlay) -> Result<Backup> {
    let names = copy.list()?;
    let is_later = |name: &&String| name.starts_with("format-") && (name.len(), name.as_str()) > (FORMAT.len(), FORMAT);
    if let Some(later) = names.iter().find(is_later) {
        bail!("the data folder has {later}, and this version reads only up to {FORMAT}");
    }
    let opened = Backup::open(settings.role_of(end), Arc::new(copy), settings).context("a start would refuse it")?;
    opened.context("the data folder has no stream yet")
}

fn digest_of(copy: &dyn Disk, name: &str) -> Result<Option<String>> {
    if name.ends_with(".log") {
        return Ok(None);
    }
    let bytes = read(copy, name).with_context(|| format!("cannot read {DATA}/{name}"))?;
    Ok(Some(Digest::of(&bytes).to_string()))
}

fn read(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open_to_read(name)?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes).map(|_| bytes)
}

/// The library's copying lets XFS and btrfs share the blocks, and the same bad ones would then spoil both files.
fn copy_bytes(from: &Path, to: &Path) -> io::Result<()> {
    let mut source = fs::File::open(from)?;
    let mut copy = fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(to)?;
    let mut buffer = vec![0; COPY_BYTES];
    loop {
        match source.read(&mut buffer)? {
            0 => return Ok(()),
            bytes => copy.write_all(&buffer[..bytes])?,
        }
    }
}

impl Mirror<'_> {
    /// The endpoint writes its log first and its checkpoint last. Read in the other order, they are as after a crash.
    /// A member's notes come last of all, since a batch counts as damage without the notes that were written before it.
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
        let has_notes = |name: &&String| name.starts_with("raft");
        names.iter().filter(|name| !is_segment(name) && !has_notes(name)).try_for_each(|name| self.update(name))?;
        let mut segments = folder::list(self.source)?;
        segments.retain(is_segment);
        // The oldest are the first to be pruned, and those that are open follow all others.
        segments.sort_by_key(|name| (name.ends_with(".open"), name.clone()));
        segments.iter().chain(names.iter().filter(has_notes)).try_for_each(|name| self.update(name))?;
        Ok(segments.iter().all(|name| !name.ends_with(".open") || self.files.contains_key(name)))
    }

    /// A file that has gone meanwhile is passed over.
    fn update(&mut self, name: &str) -> Result<()> {
        let (from, to) = (self.source.join(name), self.copy.join(name));
        let mut update = || {
            let metadata = from.metadata()?;
            let version = Version::of(&metadata);
            if metadata.is_file() && (version.is_none() || self.files.get(name) != Some(&version)) {
                copy_bytes(&from, &to)?;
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
