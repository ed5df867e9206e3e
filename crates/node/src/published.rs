//! A node's copies of the membership log.

use std::fs::File;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use scree_base::{ChangeLog, Charter, PublicKey, Verified};

use crate::charter_file::CharterFile;
use crate::disk_shelf::DiskShelf;
use crate::membership::serials;
use crate::{Config, Standing, anchor_place, input, output};

/// Beside an endpoint's config.
const FOLDER: &str = "published";

pub fn read(path: &Path, root: &PublicKey) -> Result<ChangeLog> {
    ChangeLog::from_file(&input::MEMBERSHIP.read(path)?, root).with_context(|| refusal(path))
}

/// An empty log if there is no such file.
pub(crate) fn read_if_there(path: &Path, root: &PublicKey) -> Result<ChangeLog> {
    fill_if_there(ChangeLog::default(), path, root)
}

fn fill_if_there(empty: ChangeLog, path: &Path, root: &PublicKey) -> Result<ChangeLog> {
    let is_there = path.try_exists().with_context(|| format!("cannot look for {}", path.display()))?;
    // Damage hides no change in a file that has just the length of an empty log.
    let is_empty = path.metadata().is_ok_and(|it| it.is_file() && it.len() == empty.to_file().len() as u64);
    if is_there && !is_empty {
        empty.read_file(input::MEMBERSHIP.open(path)?, root).with_context(|| refusal(path))
    } else {
        Ok(empty)
    }
}

fn refusal(path: &Path) -> String {
    format!("cannot use {} ({})", path.display(), input::BINARY)
}

/// The newest copy. A relay can do without, but an endpoint would believe in keys that have been withdrawn.
pub fn load(config: &Config, charter: &Verified<Charter>) -> Result<ChangeLog> {
    // An endpoint holds the whole mesh anyway.
    let shelf = config.node.is_relay().then(|| DiskShelf::new(serials::relay_folder(config)));
    let empty = shelf.map(|shelf| ChangeLog::on_shelf(Arc::new(shelf))).unwrap_or_default();
    let (mut newest, mut failure) = (empty.clone(), None);
    for path in paths(config, charter) {
        match fill_if_there(empty.clone(), &path, charter.signer()) {
            Ok(log) => {
                let (earlier, later) = if log.serial() < newest.serial() { (log, newest) } else { (newest, log) };
                ensure!(
                    config.node.is_relay()
                        || earlier.check_succession(&later).is_ok() && later.lineage()?.builds_on(&earlier.lineage()?),
                    "{} contradicts this node's other copy of the membership log: give both to `scree member \
                     restate --published`, and put the offline CA's new log in the place of either",
                    path.display()
                );
                newest = later;
            }
            Err(error) => failure = Some(error),
        }
    }
    match failure {
        Some(error) if newest.serial() == 0 && !config.node.is_relay() => {
            return Err(error.context(
                "cannot read any copy of the membership log: put the offline CA's in its place, or remove it if the \
                 offline CA has never signed a change",
            ));
        }
        Some(error) => tracing::warn!("{error:#}"),
        None => {}
    }
    Ok(newest)
}

/// The copy in or above the folder of the charter at `path`, or else an empty log.
pub fn find_above(path: &Path, charter: &Verified<Charter>) -> Result<ChangeLog> {
    let whole = std::path::absolute(path)?;
    let copy = whole.ancestors().map(|folder| folder.join(FOLDER).join(name(charter))).find(|copy| copy.exists());
    Ok(copy.map(|copy| read(&copy, charter.signer())).transpose()?.unwrap_or_default())
}

/// A member's newest roster that would outlast its data folder. It must work with no later key, or it could one day
/// elect a leader together with the machines that were replaced.
pub(crate) fn read_group(config: &Config, installed: Arc<CharterFile>) -> Result<Verified<scree_group::Roster>> {
    let (folder, charter) = (own_folder(config), &installed.charter);
    let log = folder.is_dir().then(|| read_if_there(&folder.join(name(charter)), charter.signer())).transpose()?;
    let roster = config.standing_with(installed, log.unwrap_or_default())?.group()?;
    roster.with_context(|| format!("install this member's charter, since {} lacks the change", folder.display()))
}

/// Writes an empty log unless the endpoint has one. It says that the charter was the newest, which a missing log does not.
pub fn begin(config: &Config, charter: &Verified<Charter>) -> Result<()> {
    let put =
        |path: &PathBuf| if path.exists() { Ok(()) } else { output::put_new(path, &ChangeLog::default().to_file()) };
    if config.node.is_relay() { Ok(()) } else { put(&create_own_folder(config)?.join(name(charter))) }
}

fn create_own_folder(config: &Config) -> Result<PathBuf> {
    let folder = own_folder(config);
    if !folder.is_dir() {
        output::create_folder(&folder)?;
        // The endpoint has to write there, even if root runs this.
        chown(&folder, config.key.metadata().ok().map(|key| key.uid()), None).ok();
    }
    Ok(folder)
}

fn own_folder(config: &Config) -> PathBuf {
    config.path.with_file_name(FOLDER)
}

/// Brings each copy up to the newest, as far as it can.
pub fn mend(config: &Config) -> Result<()> {
    let Standing { charter, log, .. } = config.standing()?;
    if log.serial() > 0 {
        store(config, &charter, &log);
    }
    Ok(())
}

/// Writes the copies that differ, and gives the outcome for each.
pub fn store(config: &Config, charter: &Verified<Charter>, log: &ChangeLog) -> Vec<Result<()>> {
    let store = |path: &PathBuf| {
        let (mut own, mut stored) = (blake3::Hasher::new(), blake3::Hasher::new());
        log.write_file(&mut own)?;
        if File::open(path).and_then(|file| stored.update_reader(file)).is_ok_and(|it| it.finalize() == own.finalize())
        {
            return Ok(());
        }
        if path.with_file_name("").ends_with(FOLDER) {
            output::create_folder(&path.with_file_name(""))?;
        }
        output::put_with(path, |file| log.write_file(file))
    };
    paths(config, charter).iter().map(store).collect()
}

pub(crate) fn is_stored(config: &Config, charter: &Verified<Charter>) -> bool {
    paths(config, charter).iter().all(|path| path.exists())
}

pub(crate) fn has_copy(config: &Config, charter: &Verified<Charter>) -> bool {
    paths(config, charter).iter().any(|path| path.exists())
}

fn paths(config: &Config, charter: &Verified<Charter>) -> Vec<PathBuf> {
    folders(config, charter).iter().map(|folder| folder.join(name(charter))).collect()
}

/// An endpoint keeps one beside its config, so that whatever has its key and its charter has the log too. That folder
/// may be read-only or come from a backup, so another is in its anchor, and in a member's data folder.
pub(crate) fn folders(config: &Config, charter: &Verified<Charter>) -> Vec<PathBuf> {
    match &config.endpoint {
        None => vec![serials::relay_folder(config)],
        Some(endpoint) => {
            let own_data = charter.is_group(config.node).then(|| endpoint.data.clone());
            let usual =
                || anchor_place::find_usual(config).unwrap_or_else(|_| anchors(config).find(|path| path.is_dir()));
            let anchor = match &endpoint.anchor {
                Some(chosen) if chosen.is_dir() => Some(chosen.clone()),
                // It may stand in for a usual one that hangs.
                Some(chosen) if chosen.try_exists().is_err() => None,
                _ => usual(),
            };
            anchor.into_iter().chain(own_data.filter(|path| path.is_dir())).chain([own_folder(config)]).collect()
        }
    }
}

/// Wherever an endpoint's anchor may be.
pub(crate) fn anchors(config: &Config) -> impl Iterator<Item = PathBuf> {
    config.endpoint.iter().flat_map(|endpoint| {
        let (beside_data, beside_config) = anchor_place::usual(config);
        endpoint.anchor.clone().into_iter().chain(beside_data).chain([beside_config])
    })
}

fn name(charter: &Verified<Charter>) -> String {
    format!("membership-{}-{}", charter.signer(), charter.node)
}

#[cfg(test)]
mod tests {
    use scree_base::{Authority, Edition, NodeId, Position, SecretKey, Topology};

    use super::*;

    #[test]
    fn a_relay_takes_stores_loads_applies_and_serves_a_log_of_14_mb_in_4() {
        let (root, relay) = (SecretKey::from_seed([9; 32]), NodeId::relay(0));
        let authority = |serial, peer| {
            let topology = Topology { relays: 2, links: vec![(NodeId::SENDER, relay), (relay, peer)] };
            let authority = Authority::new(root.clone(), topology, |_| root.public()).unwrap();
            let addresses = (1..=4).map(|port| ([192, 0, 2, 1], port).into()).collect();
            authority.with_addresses(addresses).with_edition(Edition { serial, expires_unix_s: 0 })
        };
        let (mut change, mut whole) = (authority(2, NodeId::relay(1)).statement(), ChangeLog::default());
        let stranger = change.members[&relay].clone();
        change.members.extend((2..100_000).map(|number| (NodeId::relay(number), stranger.clone())));
        whole.sign(&change, &root);
        let charter = authority(1, NodeId::RECEIVER).charter(relay).verify(&root.public().signing).unwrap();
        let (dir, listen) = (tempfile::tempdir().unwrap(), stranger.address);
        let config = Config { path: dir.path().join("config.toml"), ..Config::new(relay, listen, None) };

        let heap = allocation_counter::measure(|| {
            let mut log = load(&config, &charter).unwrap();
            assert!(whole.blocks_after(Position::default()).all(|it| log.accept(it, charter.signer()) == Ok(true)));
            store(&config, &charter, &{ log }).into_iter().for_each(Result::unwrap);
            let log = load(&config, &charter).unwrap();
            assert_eq!(*log.amend(charter.clone()), *authority(2, NodeId::relay(1)).charter(relay).unverified());
            assert!(log.blocks_after(Position::default()).eq(whole.blocks_after(Position::default())));
        });
        println!("{} of {} bytes", heap.bytes_max, whole.bytes());
        assert!(heap.bytes_max < 4_000_000 && whole.bytes() > 14_000_000);
    }
}
