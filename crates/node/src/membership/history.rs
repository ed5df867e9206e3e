//! What the offline CA has signed so far: the membership log, and the rosters of the latest serials.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use itertools::Itertools;
use scree_base::{Change, ChangeLog, Fingerprint, Lineage, PublicKey, SecretKey, encode};

use super::{FOUNDING_SERIAL, Roster};
use crate::layout::{MEMBERSHIP, ROSTER};
use crate::{folder, output, published};

const FOLDER: &str = "history";
const MERGED_PREFIX: &str = "merged-";
/// The present one, and one for each change that `undo` can take back.
const ROSTERS_KEPT: usize = 1 + 20;
/// A log that is longer than twice the whole mesh, and this much, makes way for a new volume.
const SLACK_BYTES: usize = 256 << 10;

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
        // Otherwise the log is not that of the last issue, and nodes may have any of the charters that it lacks. None
        // has a charter from before the founding, so the first change needs to say only what differs from that.
        let logged = self.log.lineage()?.or_serial(FOUNDING_SERIAL);
        let is_last = |base: &Roster| base.serial + 1 == roster.serial && base.lineage.head() == logged.head();
        let base = self.base_serial.filter(|_| is_short).map(|serial| self.roster(serial));
        let change = match base.transpose()?.flatten().filter(is_last) {
            Some(base) => {
                let whole = base.authority(root.clone())?.statement();
                let lineage = if self.log.serial() > 0 { logged } else { Lineage::default() };
                statement.since(&Change { labels: base.labels, lineage, ..whole })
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

    /// A command that is run again is one change, which one `undo` takes back.
    pub fn forget_earlier_try(&self, roster: &Roster) -> Result<()> {
        let content = |it: &Roster| (it.members.clone(), it.links());
        let earlier = self.roster(roster.serial - 1)?.filter(|earlier| content(earlier) == content(roster));
        Ok(earlier.into_iter().try_for_each(|earlier| fs::remove_file(roster_path(&self.dir, earlier.serial)))?)
    }

    pub fn forget(&self, serials: &[u64]) -> Result<()> {
        let mut kept = self.serials()?.into_iter().filter(|serial| serials.contains(serial));
        Ok(kept.try_for_each(|serial| fs::remove_file(roster_path(&self.dir, serial)))?)
    }

    /// Those whose rosters are kept, in order.
    pub fn serials(&self) -> Result<Vec<u64>> {
        let names = folder::list(&self.dir.join(FOLDER))?;
        Ok(names.iter().filter_map(|name| name.strip_suffix(".json")?.parse().ok()).sorted().collect())
    }

    pub fn roster(&self, serial: u64) -> Result<Option<Roster>> {
        let path = roster_path(&self.dir, serial);
        path.try_exists()?.then(|| Roster::read(&path)).transpose()
    }

    /// The mesh's, as `restate` has taken them over. A later one has to merge from there.
    pub fn merged_rosters(&self) -> Result<Vec<Roster>> {
        let folder = self.dir.join(FOLDER);
        let is_merged = |name: &String| name.starts_with(MERGED_PREFIX) && name.ends_with(".json");
        folder::list(&folder)?.into_iter().filter(is_merged).map(|name| Roster::read(&folder.join(name))).collect()
    }

    pub fn keep_merged(&self, roster: &Roster) -> Result<()> {
        let bytes = serde_json::to_vec_pretty(roster)?;
        let name = format!("{MERGED_PREFIX}{}-{}.json", roster.serial, Fingerprint::of_bytes(&bytes));
        output::create_folder(&self.dir.join(FOLDER))?;
        output::put(&self.dir.join(FOLDER).join(name), &bytes)
    }

    pub fn newest_roster(&self, fits: impl Fn(&Roster) -> bool) -> Result<Option<Roster>> {
        let mut rosters = self.serials()?.into_iter().rev().filter_map(|serial| self.roster(serial).transpose());
        rosters.find(|roster| roster.as_ref().map_or(true, &fits)).transpose()
    }
}

pub(super) fn keep_roster(dir: &Path, roster: &Roster) -> Result<()> {
    output::create_folder(&dir.join(FOLDER))?;
    output::put(&roster_path(dir, roster.serial), &serde_json::to_vec_pretty(roster)?)
}

fn roster_path(dir: &Path, serial: u64) -> PathBuf {
    dir.join(FOLDER).join(format!("{serial}.json"))
}
