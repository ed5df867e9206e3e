//! The last issue that an endpoint has run under, so that no restart takes one that does not build on it.
//!
//! It is noted beside each copy of the membership log as the name of an empty file, which needs no room. A charter without a digest
//! is kept whole instead, since only its bytes let an offline CA show that it builds on it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use scree_base::{Charter, Issue, Verified};

use crate::charter_file::Parts;
use crate::membership::{FOUNDING_SERIAL, serials};
use crate::{Config, Standing, folder, output, published, undigested};

/// In every format, a lone end's data folder has the first two from its founding, and a used anchor the others.
const SIGNS: [&str; 4] = ["checkpoint.0", "checkpoint.1", "anchor.0", "anchor.1"];
const LISTING_PATIENCE: Duration = Duration::from_millis(500);

/// Whether the node has had nothing that `standing` lacks.
pub fn check(config: &Config, standing: &Standing) -> Result<()> {
    if config.node.is_relay() {
        return serials::check_relay(config, &standing.charter);
    }
    let (names, serial) = (names(config, &standing.charter), standing.charter.edition.serial);
    serials::check(&names, &standing.charter)?;
    serials::check(&names_of_further_streams(config), &standing.charter)?;
    // An earlier version takes no notice of these notes, so what it has run under since may lack their issues.
    let is_of_earlier_version = |&serial: &u64| standing.lineage.issues.contains(&Issue { serial, digest: None });
    let claimed = names.iter().filter_map(|name| serials::parse(name, &standing.charter));
    let gone_back_at = claimed.filter(is_of_earlier_version).max().unwrap_or(0);
    for noted in names.iter().filter_map(|name| parse(name, standing)).filter(|noted| noted.serial >= gone_back_at) {
        serials::check_serial(noted.serial, serial)?;
        standing.check_has(noted)?;
    }
    let run_under = names.iter().filter_map(|name| serials::parse(name, &standing.charter)).max().unwrap_or(0);
    let folders = published::folders(config, &standing.charter);
    folders.iter().try_for_each(|folder| check_overwritten(&kept_charter(folder, standing), standing, run_under))
}

/// Judges a charter that was copied over the one at `path` as `scree install` would have.
fn check_overwritten(path: &Path, standing: &Standing, run_under: u64) -> Result<()> {
    let kept = Parts::read(path).ok().and_then(|parts| parts.verify(standing.charter.signer()).ok());
    let Some(kept) = kept.filter(|it| it.charter.edition.serial >= run_under) else { return Ok(()) };
    let installed = Standing::install(&kept, standing.installed.clone(), standing.log.clone());
    installed
        .map(drop)
        .with_context(|| format!("this node's last charter is {}, which `--published` takes", path.display()))
}

fn kept_charter(folder: &Path, Standing { charter, .. }: &Standing) -> PathBuf {
    folder.join(format!("undigested-{}-{}", charter.signer(), charter.node))
}

/// Whether anything tells how far an endpoint had come. If not, its charter may be from before any withdrawal.
fn has_record(config: &Config, standing: &Standing) -> bool {
    let is_note = |name: &String| parse(name, standing).is_some() || serials::parse(name, &standing.charter).is_some();
    published::has_copy(config, &standing.charter) || names(config, &standing.charter).iter().any(is_note)
}

/// A lone end is founded with data. So one with the founding charter and nothing else has been deployed again, and
/// would take the stream from whoever has a key of that time.
pub fn check_not_redeployed(config: &Config, standing: &Standing) -> Result<()> {
    let is_founder = standing.charter.edition.serial == FOUNDING_SERIAL && !standing.charter.is_group(config.node);
    let Some(endpoint) = config.endpoint.as_ref().filter(|_| is_founder) else { return Ok(()) };
    // The start itself complains of a folder that it cannot list.
    let is_empty = |path: PathBuf| folder::list(&path).is_ok_and(|all| !all.iter().any(|it| SIGNS.contains(&&**it)));
    let is_bare = published::anchors(config).chain([endpoint.data.clone()]).all(is_empty);
    if is_bare { check_record(config, standing) } else { Ok(()) }
}

pub fn check_record(config: &Config, standing: &Standing) -> Result<()> {
    ensure!(
        has_record(config, standing),
        "this {} has lost all record of the membership, and its charter may list keys that have been withdrawn since: \
         first give it the offline CA's newest with `scree install --charter`",
        config.node
    );
    Ok(())
}

pub(crate) fn has_had_change(config: &Config, standing: &Standing) -> bool {
    let serial = |name: &String| parse(name, standing).map(|it| it.serial).or(serials::parse(name, &standing.charter));
    standing.log.serial() > 0
        || names(config, &standing.charter).iter().any(|name| serial(name) > Some(FOUNDING_SERIAL))
        || names_of_further_streams(config).iter().any(|name| serial(name) > Some(FOUNDING_SERIAL))
}

pub(crate) fn has_run_under(config: &Config, charter: &Verified<Charter>) -> bool {
    names(config, charter).contains(&serials::note(charter))
}

/// Wherever it can.
pub fn write(config: &Config, standing: &Standing) {
    let folders = published::folders(config, &standing.charter);
    let Some(head @ Issue { serial, digest: Some(digest) }) = standing.lineage.head() else {
        let bytes = undigested::name_of(&standing.installed).map(|_| standing.installed.to_bytes());
        for (path, bytes) in folders.iter().map(|folder| kept_charter(folder, standing)).zip(bytes.iter().cycle()) {
            if !fs::read(&path).is_ok_and(|kept| kept == *bytes) {
                output::put(&path, bytes).ok();
            }
        }
        return;
    };
    let write = |folder: &Path| {
        let note = folder.join(format!("{}{serial}-{digest}", prefix(standing)));
        if !note.exists() {
            File::create(&note)?;
            output::sync(&note)?;
            let is_stale =
                |name: &&String| parse(name, standing).is_some_and(|it| it != head && standing.lineage.has(it));
            fs::remove_file(kept_charter(folder, standing)).ok();
            folder::list(folder)?.iter().filter(is_stale).try_for_each(|name| fs::remove_file(folder.join(name)))?;
        }
        anyhow::Ok(())
    };
    folders.iter().for_each(|folder| _ = write(folder));
}

/// A folder that cannot be listed is for the start to refuse, which can tell what it is needed for.
fn names(config: &Config, charter: &Verified<Charter>) -> Vec<String> {
    let data = config.endpoint.iter().map(|endpoint| endpoint.data.clone());
    let folders = published::folders(config, charter).into_iter().chain(data);
    folders.flat_map(|folder| folder::list(&folder).unwrap_or_default()).collect()
}

/// One that does not answer now is checked when its stream opens.
fn names_of_further_streams(config: &Config) -> Vec<String> {
    let mut further = config.site_streams();
    further.all.retain(|stream| !stream.is_main());
    further.list_folders(LISTING_PATIENCE).flatten().flatten().flatten().collect()
}

fn parse(name: &str, standing: &Standing) -> Option<Issue> {
    let (serial, digest) = name.strip_prefix(&prefix(standing))?.split_once('-')?;
    Some(Issue { serial: serial.parse().ok()?, digest: Some(digest.parse().ok()?) })
}

fn prefix(Standing { charter, .. }: &Standing) -> String {
    format!("issue-{}-{}-", charter.signer(), charter.node)
}
