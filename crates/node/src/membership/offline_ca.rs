//! The offline folder that holds the root key, the roster, the membership log, and a copy of each node's public files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use scree_base::{Change, Charter, NodeId, PublicKey, SecretKey, Signed, Verified};

use super::history::{self, History};
use super::{CharterFiles, Claim, Roster, restate};
use crate::charter_file::{CharterFile, Parts};
use crate::dossier::Paper;
use crate::layout::{CHARTER, ROOT_PUBLIC, ROOT_SECRET, ROSTER, charter_path, config_path};
use crate::{Config, dossier, input, key_file, labels, output, undigested};

/// Holds the first serial whose charters the operator has not been told of. After an `undo` it also holds the
/// serial that this goes back to. It outlasts a command that fails.
const UNREPORTED: &str = "unreported";

pub struct OfflineCa {
    pub roster: Roster,
    dir: PathBuf,
    root: SecretKey,
    history: History,
    /// The serial that this command goes back to.
    undo_target: Option<u64>,
    /// The roster with what this command has taken over, which no `undo` of this command may take back.
    caught_up: Option<Roster>,
    /// The serials of kept rosters that are not the mesh's, and have no digest to show it.
    forked: Vec<u64>,
    /// Or two commands could give out one serial.
    _lock: File,
}

/// What one issue of charters has changed, be it by a command or by an edit of the roster.
pub struct Issued {
    /// Whose charters are new since the last [`OfflineCa::finish`].
    pub nodes: Vec<NodeId>,
    pub signed: Vec<Claim>,
    pub withdrawn: Vec<Claim>,
}

impl OfflineCa {
    pub fn open(dir: &Path) -> Result<OfflineCa> {
        let root = key_file::read_secret(&dir.join(ROOT_SECRET))?;
        let public = dir.join(ROOT_PUBLIC);
        let is_pair = !public.try_exists()? || key_file::read_public(&public)? == root.public().signing;
        ensure!(is_pair, "{ROOT_SECRET} is not the key of {}, so no node would take its charters", public.display());
        let lock = File::open(dir)?;
        lock.lock()?;
        let roster = Roster::read(&dir.join(ROSTER))?;
        let history = History::open(dir, &root.public().signing)?;
        Ok(OfflineCa {
            roster,
            dir: dir.into(),
            root,
            history,
            undo_target: None,
            caught_up: None,
            forked: Vec::new(),
            _lock: lock,
        })
    }

    pub fn found(dir: &Path, roster: &Roster) -> Result<()> {
        output::write_public(&dir.join(ROSTER), &serde_json::to_vec_pretty(roster)?)?;
        history::keep_roster(dir, roster)?;
        labels::write(dir, &roster.labels, roster.members.keys().copied())?;
        [ROOT_SECRET, ROOT_PUBLIC, ROSTER].into_iter().try_for_each(|name| output::sync(&dir.join(name)))
    }

    /// Whether an earlier command has failed, or was killed, after it may have changed something.
    pub fn is_unfinished(&self) -> io::Result<bool> {
        self.dir.join(UNREPORTED).try_exists()
    }

    /// Takes the roster back to that of `serial`, or else to the one before the last. An undoing that was interrupted
    /// is done again, and not itself undone.
    pub fn undo(&mut self, serial: Option<u64>, restores_keys: bool) -> Result<()> {
        let earlier: Vec<_> = self.history.serials()?.into_iter().filter(|&it| it < self.roster.serial).collect();
        let last = earlier.last().context("the offline CA has kept no earlier roster")?;
        let target = serial.or(self.unreported().get(1).copied()).unwrap_or(*last);
        self.undo_target = Some(target);
        let roster = self.history.roster(target)?;
        let roster = roster.with_context(|| format!("it can go back to serials {}", earlier.iter().join(", ")))?;
        let own = &self.roster.lineage;
        let mut until_then = own.issues.iter().filter(|issue| issue.serial <= target);
        ensure!(
            own.builds_on(&roster.lineage) && until_then.all(|&issue| roster.lineage.has(issue)),
            "another copy of the offline CA had signed other changes by serial {target}: go back to a serial from \
             before the two parted, or from the restate on"
        );
        self.roster.revert(roster, restores_keys)
    }

    /// Has the next issue state the whole mesh. First it takes over what the `published` logs and charters have and the
    /// offline CA lacks.
    pub fn restate<'a>(&mut self, published: impl IntoIterator<Item = &'a Path>) -> Result<()> {
        let mut papers = Vec::new();
        for path in published {
            let parsed = dossier::parse(input::MEMBERSHIP.read(path)?, &self.root.public().signing);
            papers.extend(parsed.with_context(|| format!("cannot use {} ({})", path.display(), input::BINARY))?);
        }
        let merged = restate::take_over(&mut self.roster, &self.history, &papers, &mut self.forked)?;
        merged.iter().try_for_each(|roster| self.history.keep_merged(roster))?;
        self.supersede(&papers);
        self.caught_up = (!papers.is_empty()).then(|| self.roster.clone());
        self.history.begin_volume();
        Ok(())
    }

    /// Stores the roster under the next serial, adds to the log, and writes the charters that it changes.
    pub fn issue(&mut self) -> Result<Issued> {
        let before = self.claims_on_file()?;
        self.history.check(&self.roster)?;
        self.supersede(&self.papers_on_file());
        self.roster.advance()?;
        let authority = self.roster.authority(self.root.clone())?;
        // A group may have had later rosters than a restated offline CA has on file, and its far end refuses an earlier
        // one.
        let on_file = Some(self.dir.as_path()).filter(|_| !self.history.has_begun_volume());
        let files = CharterFiles::new(on_file, &self.root, &authority, self.roster.members.keys().copied())
            .with_lineage(self.roster.lineage_to_sign());
        let unreported_serial = self.begin().context("cannot write in the offline CA's folder")?;
        // An offline CA from before the log has kept no roster to go back to, and this one may have been edited since.
        let unkept = self.history.serials()?.is_empty().then(|| Roster::read(&self.dir.join(ROSTER)));
        // First, so that no crash can make one serial stand for two things.
        output::replace(&self.dir.join(ROSTER), &serde_json::to_vec_pretty(&self.roster)?)?;
        if let Some(roster) = unkept {
            history::keep_roster(&self.dir, &roster?)?;
            self.history.begin_volume();
        }
        self.history.forget(&self.forked)?;
        self.caught_up.iter().try_for_each(|roster| history::keep_roster(&self.dir, roster))?;
        let (labels, lineage) = (self.roster.labels.clone(), self.roster.lineage_to_sign());
        let statement = Change { groups: files.encoded_rosters(), labels, lineage, ..authority.statement() };
        self.history.record(&self.roster, statement, &self.root)?;
        if unreported_serial < self.roster.serial && self.caught_up.is_none() {
            self.history.forget_earlier_try(&self.roster)?;
        }
        let (mut nodes, mut after) = (Vec::new(), BTreeSet::new());
        for &node in self.roster.members.keys() {
            let charter = authority.charter(node);
            after.extend(Claim::all_of(charter.unverified()));
            let serial = self.file_charter(&charter, &files.bytes(&charter));
            let serial = serial.with_context(|| format!("cannot write the files of {node}"))?;
            nodes.extend((serial >= unreported_serial).then_some(node));
        }
        labels::write(&self.dir, &self.roster.labels, self.roster.members.keys().copied())?;
        let (signed, withdrawn) = (after.difference(&before), before.difference(&after));
        Ok(Issued { nodes, signed: signed.cloned().collect(), withdrawn: withdrawn.cloned().collect() })
    }

    /// The operator has been told which nodes need their charters.
    pub fn finish(self) -> Result<()> {
        fs::remove_file(self.dir.join(UNREPORTED))?;
        output::sync(&self.dir.join(ROSTER))
    }

    /// The roster must have taken account of them.
    fn supersede(&mut self, papers: &[Paper]) {
        for paper in papers {
            let names = match paper {
                Paper::Log(log) => undigested::names_in(log).collect_vec(),
                Paper::Charter(file) => undigested::name_of(file).into_iter().collect(),
            };
            self.roster.lineage.withdrawn.extend(names.into_iter().map(|(_, name)| name));
        }
    }

    /// The log, and those of the endpoints' charters that are whole.
    fn papers_on_file(&self) -> Vec<Paper> {
        let read = |&node| CharterFile::read(&charter_path(&self.dir, node), &self.root.public().signing, &self.dir);
        let charters = self.roster.members.keys().filter(|node| !node.is_relay()).flat_map(read);
        charters.map(|file| Paper::Charter(file.into())).chain([Paper::Log(self.history.log.clone())]).collect()
    }

    /// Returns the first serial that is unreported. If a crash has spoilt that, all are.
    fn begin(&self) -> Result<u64> {
        let first =
            if self.is_unfinished()? { self.unreported().first().map_or(0, |&it| it) } else { self.roster.serial };
        let serials = [first].iter().chain(&self.undo_target).join(" ");
        output::write_public(&self.dir.join(UNREPORTED), serials.as_bytes())?;
        output::sync(&self.dir.join(UNREPORTED)).map(|()| first)
    }

    fn unreported(&self) -> Vec<u64> {
        let serials = fs::read_to_string(self.dir.join(UNREPORTED)).unwrap_or_default();
        serials.split(' ').map_while(|serial| serial.parse().ok()).collect()
    }

    /// Refuses a roster that has come from a backup, since it would undo later changes and reuse their serials.
    fn claims_on_file(&self) -> Result<BTreeSet<Claim>> {
        let mut claims = BTreeSet::new();
        for &node in self.roster.members.keys() {
            let Some(charter) = self.charter_on_file(node)? else { continue };
            let (serial, own) = (charter.edition.serial, self.roster.serial);
            ensure!(
                serial <= own,
                "{ROSTER} is an old one: it has serial {own}, and the charter of {node} has {serial}"
            );
            claims.extend(Claim::all_of(&charter));
        }
        Ok(claims)
    }

    /// None if it is missing or spoilt, and so has to be written again.
    fn charter_on_file(&self, node: NodeId) -> Result<Option<Verified<Charter>>> {
        let is_unread = |error: &io::Error| error.kind() != ErrorKind::NotFound;
        match Parts::read(&charter_path(&self.dir, node)).map(|parts| parts.charter) {
            Err(error) if error.downcast_ref().is_some_and(is_unread) => Err(error),
            read => Ok(read.ok().and_then(|charter| charter.verify(&self.root.public().signing).ok())),
        }
    }

    /// Leaves a charter that says the same, and returns the serial on file. A new relay gets a whole folder.
    fn file_charter(&self, charter: &Signed<Charter>, file: &[u8]) -> Result<u64> {
        let node = charter.unverified().node;
        let path = charter_path(&self.dir, node);
        if let Some(old) = self.charter_on_file(node)?.filter(|old| old.says_same(charter.unverified())) {
            // An endpoint that has had this serial from the log takes no lower one by hand.
            (!node.is_relay()).then(|| output::replace(&path, file)).transpose()?;
            return Ok(old.edition.serial);
        }
        if path.try_exists()? {
            return output::replace(&path, file).map(|()| self.roster.serial);
        } else if node.is_relay() && !config_path(&self.dir, node).try_exists()? {
            let config = Config::new(node, self.roster.members[&node].address, None);
            write_public_files(&self.dir, &self.root.public().signing, file, &config)?;
        } else {
            output::create_folder(&path.with_file_name(""))?;
            output::write_public(&path, file)?;
        }
        output::sync_folders(&[self.dir.join(node.to_string())]).map(|()| self.roster.serial)
    }
}

/// The caller syncs them.
pub fn write_public_files(dir: &Path, root: &PublicKey, charter_file: &[u8], config: &Config) -> Result<()> {
    let path = config_path(dir, config.node);
    output::create_folder_unsynced(&path.with_file_name(""))?;
    key_file::write_public(&path.with_file_name(ROOT_PUBLIC), root)?;
    output::write_public(&path, toml::to_string(config)?.as_bytes())?;
    output::write_public(&path.with_file_name(CHARTER), charter_file)
}
