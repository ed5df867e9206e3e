//! What can happen to a node's data folder and its anchor, with those of its further streams inside them.

use std::path::{Path, PathBuf};
use std::{fs, io};

use scree_base::NodeId;
use scree_endpoint::anchor_path;
use scree_faults::{Disk, Members};
use scree_node::layout::stream_of;
use scree_node::{Config, folder};

use crate::disk::{Undo, if_present};

/// The log never writes to a sealed segment again, so a second name is as good as a copy. Copying gigabytes would slow
/// the syncs of every node on the disk, which a backup to another disk does not.
const SEALED_EXTENSION: &str = "log";

/// A relay has no data, so for it all of this comes to nothing.
pub struct Storage {
    data: PathBuf,
    snapshot: PathBuf,
    /// A lone endpoint's, which says where its anchor is. A member has none.
    config: Option<PathBuf>,
}

impl Storage {
    pub fn of(mesh_dir: &Path, node: NodeId, members: Members) -> Storage {
        let data = scree_node::data_path(mesh_dir, node);
        let config = (!node.is_relay() && members.is_lone()).then(|| scree_node::config_path(mesh_dir, node));
        Storage { snapshot: data.with_extension("snapshot"), data, config }
    }

    pub fn has_snapshot(&self) -> bool {
        self.snapshot.exists()
    }

    /// The node runs on meanwhile, so the files are not all from the same instant.
    pub fn take_snapshot(&self) -> io::Result<()> {
        copy_folder(&self.data, &self.snapshot)
    }

    pub fn cut_power(&self) -> io::Result<()> {
        if let Some(path) = &self.config {
            let anchor = Config::load(path).and_then(|config| anchor_path(&config)).map_err(io::Error::other)?;
            cut_power(&anchor)?;
        }
        cut_power(&self.data)
    }

    pub fn install(&self, disk: Disk) -> io::Result<()> {
        match disk {
            Disk::Kept => return Ok(()),
            Disk::Empty => make_empty(&self.data)?,
            Disk::Snapshot => copy_folder(&self.snapshot, &self.data)?,
        }
        self.forget_unsynced()
    }

    /// No later power cut undoes anything that the folder holds now.
    pub fn forget_unsynced(&self) -> io::Result<()> {
        with_streams(&self.data)?.iter().try_for_each(|folder| Undo::beside(folder).forget())
    }
}

fn cut_power(of_main: &Path) -> io::Result<()> {
    with_streams(of_main)?.iter().try_for_each(|folder| Undo::beside(folder).cut_power(&mut rand::rng()))
}

fn with_streams(of_main: &Path) -> io::Result<Vec<PathBuf>> {
    let names = folder::list(of_main).map_err(io::Error::other)?;
    let streams = names.iter().filter(|name| stream_of(name).is_some()).map(|name| of_main.join(name));
    Ok(streams.chain([of_main.to_owned()]).collect())
}

fn make_empty(folder: &Path) -> io::Result<()> {
    if_present(fs::remove_dir_all(folder))?;
    fs::create_dir(folder)
}

/// Skips files that vanish while it works.
fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    make_empty(to)?;
    if !from.exists() {
        return Ok(());
    }
    for entry in fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()? {
        let (source, target) = (entry.path(), to.join(entry.file_name()));
        if source.is_dir() {
            entry.file_name().to_str().and_then(stream_of).map_or(Ok(()), |_| copy_folder(&source, &target))?;
            continue;
        }
        let sealed = source.extension().is_some_and(|extension| extension == SEALED_EXTENSION);
        if_present(if sealed { fs::hard_link(source, target) } else { fs::copy(source, target).map(drop) })?;
    }
    Ok(())
}
