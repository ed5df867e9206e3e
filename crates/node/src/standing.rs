//! The one membership that a node runs under, reports and confirms. Every start, reload and command derives it here.
//!
//! An endpoint takes only what builds on all that it has had, so nothing that has missed a withdrawal can bring the
//! key back. A relay takes whatever is newest: nothing is safer for its refusal, and nobody could mend one that had
//! followed a fork which the endpoints never saw.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use scree_base::{ChangeLog, Charter, Issue, Lineage, Verified, decode};
use scree_group::Roster;

use crate::charter_file::{self, CharterFile, FOUNDING_SERIAL};
use crate::undigested;

pub(crate) const RESTATE_ADVICE: &str = "If the offline CA has come from a backup, see `scree member restate --help`";

#[derive(Clone)]
pub struct Standing {
    pub installed: Arc<CharterFile>,
    pub log: ChangeLog,
    /// What those two come to.
    pub charter: Verified<Charter>,
    /// A relay's is empty.
    pub lineage: Lineage,
}

impl Standing {
    /// `log` must have been checked against the charter's root key.
    pub fn resolve(installed: Arc<CharterFile>, log: ChangeLog) -> Result<Standing> {
        Standing::resume(installed, log, false)
    }

    /// If the node `has_run` under the installed charter, its keys have counted already, so a log that it has passed
    /// over bars no start.
    pub fn resume(installed: Arc<CharterFile>, log: ChangeLog, has_run: bool) -> Result<Standing> {
        let charter = log.amend(installed.charter.clone());
        ensure!(charter.edition.serial >= log.serial(), "cannot read the membership log back from the disk");
        let mut standing = Standing { installed, log, charter, lineage: Lineage::default() };
        if !standing.charter.node.is_relay() {
            let mut both = [standing.installed.lineage(), standing.log.lineage()?];
            both.sort_by_key(Lineage::head);
            let [earlier, later] = both;
            ensure!(later.builds_on(&earlier) && standing.is_agreed(), standing.contradiction());
            standing.lineage = later;
            if !has_run {
                standing.check_supersedes(None, &standing.log)?;
            }
        }
        Ok(standing)
    }

    /// What a node would start under, once the file `next` has taken the place of `current`.
    pub fn install(current: &CharterFile, next: Arc<CharterFile>, log: ChangeLog) -> Result<Standing> {
        charter_file::check_succession(&current.charter, &next.charter)?;
        let is_same = next.charter == current.charter;
        let standing = Standing::resume(next, log, is_same)?;
        standing.check_newly_installed(current)?;
        if !is_same {
            standing.check_supersedes(Some(current), &standing.log)?;
        }
        standing.check_builds_on(&current.lineage()).map(|()| standing)
    }

    /// What a node would go on to with this log.
    pub fn with_log(&self, log: ChangeLog) -> Result<Standing> {
        // A charter without a digest names no log, so it can show nothing of one that comes after it.
        let is_mute = undigested::name_of(&self.installed).is_some();
        let next = Standing::resume(self.installed.clone(), log, is_mute)?;
        next.check_follows(self).map(|()| next)
    }

    /// Likewise with a charter that is installed by hand.
    pub fn with_installed(&self, installed: Arc<CharterFile>) -> Result<Standing> {
        let has_run = installed.charter == self.installed.charter;
        let next = Standing::resume(installed, self.log.clone(), has_run)?;
        next.check_newly_installed(&self.installed)?;
        charter_file::check_succession(&self.charter, &next.charter)?;
        next.check_follows(self).map(|()| next)
    }

    /// The roster of this node's group, if it is a member of one.
    pub fn group(&self) -> Result<Option<Verified<Roster>>> {
        let Standing { installed, log, charter, .. } = self;
        if !charter.is_group(charter.node) {
            Ok(None)
        } else if charter.is_derived() {
            let change = log.changes().find(|change| change.edition == charter.edition);
            let roster = change.and_then(|change| decode(change.groups.get(&charter.node.end())?).ok());
            charter_file::check_group(roster, charter).map(Some).context("the membership log lacks the group's members")
        } else {
            installed.group().map(Some).context("the charter lacks the signed list of its group's members")
        }
    }

    /// Whether an endpoint's newest issue has no digest. It may then be of a fork that has brought a withdrawn key back,
    /// since a sound `undo` has the same bytes.
    pub fn may_be_forked(&self) -> bool {
        self.lineage.head().is_some_and(|head| head.digest.is_none() && head.serial > FOUNDING_SERIAL)
    }

    fn is_agreed(&self) -> bool {
        self.log.agrees_with(&self.installed.charter)
    }

    fn contradiction(&self) -> String {
        let (installed, log) = (self.installed.charter.edition.serial, self.log.serial());
        format!(
            "charter {installed}, given by hand, and the membership log up to serial {log} contradict each other. \
             {RESTATE_ADVICE}"
        )
    }

    /// A relay may have had a charter of another fork before the log came, but is given none afterwards.
    fn check_newly_installed(&self, before: &CharterFile) -> Result<()> {
        ensure!(self.installed.charter == before.charter || self.is_agreed(), self.contradiction());
        Ok(())
    }

    fn check_follows(&self, earlier: &Standing) -> Result<()> {
        self.check_builds_on(&earlier.lineage)?;
        self.check_supersedes(Some(&earlier.installed), &earlier.log)
    }

    /// If the later of `installed` and `log` has no digest, either the chain of the present log must lead back to it,
    /// or the present lineage must name it. Anything else may be a fork's.
    fn check_supersedes(&self, installed: Option<&CharterFile>, log: &ChangeLog) -> Result<()> {
        let serial = self.charter.edition.serial;
        let chained_from = if self.log.serial() == serial { self.log.position().volume } else { serial };
        let had = log.serial().max(installed.map_or(0, |file| file.charter.edition.serial));
        if self.charter.node.is_relay() || had >= chained_from {
            return Ok(());
        }
        let names = installed.and_then(undigested::name_of).into_iter().chain(undigested::names_in(log));
        let names: Vec<_> = names.filter(|&(serial, _)| serial == had).map(|(_, name)| name).collect();
        ensure!(
            names.is_empty() || names.iter().any(|name| self.lineage.withdrawn.contains(name)),
            "serial {serial} does not show that it builds on this node's charter {had}, which 0.4.0 or earlier has \
             signed. Give the node's `/membership` to `scree member restate --published`"
        );
        Ok(())
    }

    fn check_builds_on(&self, earlier: &Lineage) -> Result<()> {
        earlier.issues.iter().rev().try_for_each(|&issue| self.check_has(issue))
    }

    pub(crate) fn check_has(&self, issue: Issue) -> Result<()> {
        ensure!(
            self.charter.node.is_relay() || self.lineage.has(issue),
            "serial {} was signed without knowledge of the charter {} that this node has had. {RESTATE_ADVICE}",
            self.charter.edition.serial,
            issue.serial
        );
        Ok(())
    }
}
