//! What the offline CA has signed so far: the membership log, and the rosters of the latest serials.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use itertools::Itertools;
use scree_base::{Change, ChangeLog, PublicKey, SecretKey, encode};

use super::Roster;
use crate::layout::{MEMBERSHIP, ROSTER};
use crate::{folder, input, output, published};

const FOLDER: &str = "history";
/// How far back `undo` reaches.
const ROSTERS_KEPT: usize = 20;
/// A log that is longer than twice the whole mesh, and this much, makes way for a new volume.
const SLACK_BYTES: usize = 256 << 10;
/// No node has an earlier charter, so the first change needs to say only what differs from it.
const FOUNDING_SERIAL: u64 = 1;

pub(super) struct History {
    dir: PathBuf,
    pub log: ChangeLog,
    /// The serial that the next change builds on. Without its roster, that change states the whole mesh.
    base_serial: Option<u64>,
}

impl History {
    pub fn open(dir: &Path, root: &PublicKey) -> Result<History> {
        let log = published::read_if_there(&dir.join(MEMBERSHIP), root)?;
        Ok(History { dir: dir.into(), base_serial: Some(log.serial().max(FOUNDING_SERIAL)), log })
    }

    pub fn check(&self, roster: &Roster) -> Result<()> {
        let (own, serial) = (roster.serial, self.log.serial());
        ensure!(serial <= own, "{ROSTER} is an old one: it has serial {own}, and {MEMBERSHIP} has {serial}");
        Ok(())
    }

    pub fn begin_volume(&mut self) {
        self.base_serial = None;
    }

    pub fn has_begun_volume(&self) -> bool {
        self.base_serial.is_none()
    }

    /// Adds what is new in `statement`, which states all of `roster`.
    pub fn record(&mut self, roster: &Roster, statement: Change, root: &SecretKey) -> Result<()> {
        let is_short = self.log.bytes() <= 2 * encode(&statement).len() + SLACK_BYTES;
        // Otherwise the log has been lost, and nodes may have any of the charters since.
        let is_whole = self.log.serial() > 0 || roster.serial == FOUNDING_SERIAL + 1;
        let base = self.base_serial.filter(|_| is_short && is_whole).map(|serial| self.roster(serial));
        let change = match base.transpose()?.flatten() {
            Some(base) => {
                statement.since(&Change { labels: base.labels.clone(), ..base.authority(root.clone())?.statement() })
            }
            None => {
                self.log = ChangeLog::default();
                statement
            }
        };
        self.log.sign(&change, root);
        keep_roster(&self.dir, roster)?;
        output::put(&self.dir.join(MEMBERSHIP), &self.log.to_file())?;
        let mut stale = self.serials()?.into_iter().rev().skip(ROSTERS_KEPT);
        Ok(stale.try_for_each(|serial| fs::remove_file(roster_path(&self.dir, serial)))?)
    }

    /// Those whose rosters are kept, in order.
    pub fn serials(&self) -> Result<Vec<u64>> {
        let names = folder::list(&self.dir.join(FOLDER))?;
        Ok(names.iter().filter_map(|name| name.strip_suffix(".json")?.parse().ok()).sorted().collect())
    }

    pub fn roster(&self, serial: u64) -> Result<Option<Roster>> {
        let path = roster_path(&self.dir, serial);
        path.try_exists()?.then(|| input::ROSTER.read_json(&path)).transpose()
    }
}

pub(super) fn keep_roster(dir: &Path, roster: &Roster) -> Result<()> {
    output::create_folder(&dir.join(FOLDER))?;
    output::put(&roster_path(dir, roster.serial), &serde_json::to_vec_pretty(roster)?)
}

fn roster_path(dir: &Path, serial: u64) -> PathBuf {
    dir.join(FOLDER).join(format!("{serial}.json"))
}
