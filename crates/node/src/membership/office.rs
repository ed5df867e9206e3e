//! The offline folder that holds the root key, the roster, and a copy of each node's public files.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use scree_base::{Charter, Edition, NodeId, SecretKey, Signed};

use super::{Roster, charter_file, replace_file};
use crate::layout::{ROOT_PUBLIC, ROOT_SECRET, charter_path, config_path, write_public_files};
use crate::{Config, key_file};

const ROSTER: &str = "roster.json";
/// Holds the first serial whose charters the operator has not been told of. It outlasts a command that fails.
const UNREPORTED: &str = "unreported";

pub struct Office {
    pub roster: Roster,
    dir: PathBuf,
    root: SecretKey,
    /// Or two commands could give out one serial.
    _lock: File,
}

impl Office {
    pub fn open(dir: &Path) -> Result<Office> {
        let root = key_file::read_secret(&dir.join(ROOT_SECRET))?;
        let lock = File::open(dir)?;
        lock.lock()?;
        let path = dir.join(ROSTER);
        let json = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let roster = serde_json::from_slice(&json).with_context(|| format!("{} is broken", path.display()))?;
        Ok(Office { roster, dir: dir.into(), root, _lock: lock })
    }

    pub fn found(dir: &Path, roster: &Roster) -> Result<()> {
        fs::write(dir.join(ROSTER), serde_json::to_vec_pretty(roster)?).context("cannot write the roster")
    }

    /// Whether an earlier command has failed, or was killed, after it may have changed something.
    pub fn is_unfinished(&self) -> bool {
        self.dir.join(UNREPORTED).exists()
    }

    /// Stores the roster under the next serial, and writes the charters that it changes. Returns whose have changed
    /// since the last [`Office::finish`].
    pub fn issue(&mut self) -> Result<Vec<NodeId>> {
        self.roster.serial += 1;
        let authority = self.roster.authority(self.root.clone())?;
        let unreported_serial = self.begin().context("cannot write in the office's folder")?;
        // First, so that no crash can make one serial stand for two things.
        replace_file(&self.dir.join(ROSTER), &serde_json::to_vec_pretty(&self.roster)?)?;
        let mut changed = Vec::new();
        for node in self.roster.topology.nodes() {
            if self
                .file_charter(&authority.charter(node))
                .with_context(|| format!("cannot write the files of {node}"))?
                >= unreported_serial
            {
                changed.push(node);
            }
        }
        Ok(changed)
    }

    /// The operator has been told which nodes need their charters.
    pub fn finish(self) -> Result<()> {
        Ok(fs::remove_file(self.dir.join(UNREPORTED))?)
    }

    /// Returns the first serial that is unreported. If a crash has spoilt that, all are.
    fn begin(&self) -> std::io::Result<u64> {
        let path = self.dir.join(UNREPORTED);
        if !self.is_unfinished() {
            fs::write(&path, self.roster.serial.to_string())?;
            File::open(&path)?.sync_all()?;
        }
        Ok(fs::read_to_string(path).ok().and_then(|serial| serial.parse().ok()).unwrap_or(0))
    }

    /// Leaves a charter that says the same, and returns the serial on file. A new relay gets a whole folder.
    fn file_charter(&self, charter: &Signed<Charter>) -> Result<u64> {
        let node = charter.unverified().node;
        let path = charter_path(&self.dir, node);
        if let Some(old) = charter_file::read_unverified(&path).ok().filter(|old| says_same(old, charter.unverified()))
        {
            return Ok(old.unverified().edition.serial);
        }
        if path.exists() {
            replace_file(&path, &charter_file::to_bytes(charter))?;
        } else if node.is_relay() && !config_path(&self.dir, node).exists() {
            let config = Config::new(node, self.roster.members[&node].address, None);
            // A command that failed may have got as far as this one.
            fs::remove_file(path.with_file_name(ROOT_PUBLIC)).ok();
            write_public_files(&self.dir, &self.root.public().signing, charter, &config)?;
        } else {
            fs::create_dir_all(path.with_file_name(""))?;
            fs::write(path, charter_file::to_bytes(charter))?;
        }
        Ok(self.roster.serial)
    }
}

/// Apart from the serial.
fn says_same(old: &Signed<Charter>, new: &Charter) -> bool {
    let old = old.unverified().clone();
    *new == Charter { edition: Edition { serial: new.edition.serial, ..old.edition }, ..old }
}
