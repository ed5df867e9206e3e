//! What an endpoint does for `scree publish`: it checks a log, gives it to the mesh, and finds out who has it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use itertools::Itertools;
use scree_base::{Change, ChangeLog, Charter, NodeId};
use scree_mesh::fleet::Report;
use scree_mesh::fleet::tuning::ROLL_NAMES_MAX;
use serde::{Deserialize, Serialize};

use crate::dossier;
use crate::membership::FOUNDING_SERIAL;
use crate::reload::{Handle, Reloader};
use crate::roll_call::{self, Name, ROLL_TIME, end_members, names, names_of};
use crate::standing::{RESTATE_ADVICE, Standing};

/// For the holders of keys that are about to be withdrawn to say that they still use them, once all their neighbours
/// have answered. Those call four times in it.
const OBJECTION_TIME: Duration = Duration::from_secs(8);
/// The neighbours may have been lost with the site, or be corrupt.
const OBJECTION_TIME_MAX: Duration = Duration::from_secs(20);
const LOOK_GAP: Duration = Duration::from_millis(100);

/// Each method blocks.
pub struct Publisher {
    reloader: Handle,
    hears_far_end: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Of the log that the rest is about.
    digest: [u8; 32],
    uncalled: Vec<Name>,
    present: BTreeSet<Name>,
    called_at: Option<Instant>,
    replaced: Vec<NodeId>,
}

/// Who runs under the whole log, by their own word.
#[derive(Debug, Serialize, Deserialize)]
pub struct Progress {
    pub serial: u64,
    /// Those that have links.
    pub nodes: usize,
    pub lagging: Vec<NodeId>,
    /// Endpoints that have the change, but not the key that they are to change to.
    pub lacking_next_key: Vec<NodeId>,
    /// Members of an end whose places this change gives to other machines, which may not be running yet. None of an
    /// end that has to hear of a withdrawal at the other.
    pub replaced: Vec<NodeId>,
    /// The log withdraws the key of this very endpoint, so nobody heeds its roll calls.
    pub is_shut_out: bool,
}

impl Publisher {
    pub fn new(reloader: Handle, hears_far_end: Arc<dyn Fn() -> bool + Send + Sync>) -> Publisher {
        let (digest, uncalled, present, called_at, replaced) = Default::default();
        Publisher { reloader, hears_far_end, digest, uncalled, present, called_at, replaced }
    }

    /// For `scree member restate`.
    pub fn file(&self) -> Result<Vec<u8>> {
        self.reloader.call(|Reloader { standing, gossip, .. }| {
            let Standing { installed, log, .. } = &**standing;
            let refused = (gossip.log().serial() > log.serial()).then(|| gossip.log().to_file());
            let is_ahead = installed.charter.edition.serial > log.serial().max(FOUNDING_SERIAL);
            let files = [Some(log.to_file()), refused, is_ahead.then(|| installed.to_bytes())];
            dossier::to_bytes(files.into_iter().flatten().collect())
        })
    }

    /// The same file again only calls the roll afresh.
    pub fn publish(&mut self, file: &[u8], is_forced: bool) -> Result<Progress> {
        let (log, standing) = self.reloader.call(|node| (node.gossip.log().clone(), node.standing.clone()))?;
        let next_log = ChangeLog::from_file(file, standing.charter.signer())?;
        let may_be_unknown = standing.installed.charter.edition.serial > log.serial().max(FOUNDING_SERIAL);
        let (next, charter) = (succeed(&standing, &log, &next_log)?.charter, standing.charter.clone());
        let losers: Vec<_> = end_members(&charter).filter(|&member| next.revokes(&charter, member)).collect();
        if !is_forced {
            let news = next_log.changes().filter(|change| change.edition.serial > log.serial()).collect_vec();
            if may_be_unknown && news.iter().any(may_shut_out) {
                let is_stated = |node| news.iter().any(|change| change.members.contains_key(node));
                self.check_heeded(&charter, &next_log, charter.neighbours.iter().all(is_stated))?;
            }
            let silent = self.check_unused(&losers, &charter, &next)?;
            if let Some(member) = silent.into_iter().find(|&member| is_rotation(member, &charter, &next_log, &next)) {
                bail!(
                    "the {member} has not said that it holds its next key, and might be shut out. To go on, add --force"
                );
            }
        }
        self.reloader.call(|node| {
            succeed(&node.standing, node.gossip.log(), &next_log)?;
            node.gossip.publish(next_log);
            node.follow_log();
            node.vouch();
            anyhow::Ok(())
        })??;
        self.begin()?;
        let is_new = |&member: &NodeId| !next.accepted_keys(member).any(|keys| charter.accepts(member, keys));
        let must_hear = |member: &NodeId| losers.iter().any(|loser| loser.end() != member.end());
        self.replaced = end_members(&next).filter(|member| is_new(member) && !must_hear(member)).collect();
        self.progress()
    }

    /// Also calls the next names, if their time has come.
    pub fn progress(&mut self) -> Result<Progress> {
        let (digest, serial, names, successors) = self.reloader.call(|node| {
            let successors = node
                .standing
                .charter
                .successors
                .iter()
                .map(|it| (it.unverified().node, it.unverified().keys.signing.0));
            (
                node.standing.log.digest(),
                node.standing.log.serial(),
                names(&node.standing.charter),
                Vec::from_iter(successors),
            )
        })?;
        if digest != self.digest {
            self.begin()?;
        }
        let is_complete = self.called_at.is_some() && self.gather()?;
        if !self.uncalled.is_empty() && (is_complete || self.called_at.is_none_or(|at| at.elapsed() > ROLL_TIME)) {
            let names = self.uncalled.drain(..self.uncalled.len().min(ROLL_NAMES_MAX)).collect();
            self.call_roll(names)?;
            self.gather()?;
        }
        let is_present = |node| self.present.range((node, [0; 32])..=(node, [u8::MAX; 32])).next().is_some();
        let nodes: Vec<_> = names.into_iter().map(|(node, _)| node).dedup().collect();
        let lacking = successors.into_iter().filter(|name| is_present(name.0) && !self.present.contains(name));
        Ok(Progress {
            serial,
            nodes: nodes.len(),
            lagging: nodes.into_iter().filter(|&node| !is_present(node)).collect(),
            lacking_next_key: lacking.map(|(node, _)| node).collect(),
            replaced: self.replaced.clone(),
            is_shut_out: self
                .reloader
                .call(|node| !node.standing.charter.accepts(node.standing.charter.node, &node.key.public()))?,
        })
    }

    fn begin(&mut self) -> Result<()> {
        *self = Publisher::new(self.reloader.clone(), self.hears_far_end.clone());
        (self.digest, self.uncalled) =
            self.reloader.call(|node| (node.standing.log.digest(), names(&node.standing.charter)))?;
        Ok(())
    }

    /// A machine whose key is new to the mesh would hear no objection, since its roll calls are dropped.
    fn check_heeded(&mut self, charter: &Charter, next_log: &ChangeLog, may_all_be_new: bool) -> Result<()> {
        let far_end: Vec<_> =
            end_members(charter).filter(|member| may_all_be_new && member.end() != charter.node.end()).collect();
        let mut silent: Vec<_> =
            far_end.iter().chain(&charter.neighbours).copied().unique().take(ROLL_NAMES_MAX / 2).collect();
        self.begin()?;
        self.call_roll(silent.iter().flat_map(|&node| names_of(charter, node)).collect())?;
        let deadline = self.called_at.take().unwrap_or_else(Instant::now) + OBJECTION_TIME;
        while !silent.is_empty() && Instant::now() < deadline {
            std::thread::sleep(LOOK_GAP);
            self.gather()?;
            silent.retain(|&node| !names_of(charter, node).any(|name| self.present.contains(&name)));
        }
        let next_log = next_log.clone();
        let lacking = self.reloader.call(move |node| node.gossip.neighbours_lacking(&next_log))?;
        // The neighbours may be as new as this machine.
        let beyond = far_end.first().filter(|_| !lacking.is_empty() && far_end.iter().all(|it| silent.contains(it)));
        let Some(node) = lacking.iter().find(|node| silent.contains(node)).or(beyond) else { return Ok(()) };
        bail!(
            "it might shut out an endpoint that is running now. This machine cannot ask, since its charter was given by \
             hand and {node} does not heed it. Publish at an endpoint that keeps its key and its address, or add --force"
        )
    }

    /// Asks the members that are to lose a key which ones they hold. Returns those that do not answer.
    fn check_unused(&mut self, losers: &[NodeId], charter: &Charter, next: &Charter) -> Result<Vec<NodeId>> {
        if losers.is_empty() {
            return Ok(Vec::new());
        }
        let links = charter.topology.iter().flat_map(|topology| &topology.links).flat_map(|&(a, b)| [(a, b), (b, a)]);
        let neighbours = links.filter(|(end, _)| losers.iter().any(|loser| loser.end() == *end)).map(|link| link.1);
        let neighbours: Vec<_> =
            neighbours.filter(|node| !losers.contains(node)).unique().take(ROLL_NAMES_MAX / 2).collect();
        self.begin()?;
        self.call_roll(losers.iter().chain(&neighbours).flat_map(|&node| names_of(charter, node)).collect())?;
        let mut deadline = self.called_at.take().unwrap_or_else(Instant::now) + OBJECTION_TIME_MAX;
        loop {
            self.gather()?;
            let holds_key = |charter, member| names_of(charter, member).any(|name| self.present.contains(&name));
            let in_doubt: Vec<_> = losers.iter().copied().filter(|&member| !holds_key(next, member)).collect();
            let objector = in_doubt.iter().find(|&&member| holds_key(charter, member));
            if objector.is_some() || neighbours.iter().all(|&node| holds_key(charter, node)) {
                deadline = deadline.min(Instant::now() + OBJECTION_TIME);
            }
            // The mesh has brought it meanwhile, so nobody answers this roll call, and the end that is heard is the new one.
            if self.reloader.call(|node| node.gossip.log().serial())? >= next.edition.serial {
                return Ok(Vec::new());
            } else if in_doubt.is_empty() || Instant::now() > deadline {
                // An end that no roll call reaches objects by being heard.
                let far_end = end_members(charter).filter(|member| member.end() != charter.node.end()).collect_vec();
                let is_heard = far_end.iter().all(|member| in_doubt.contains(member)) && (self.hears_far_end)();
                let Some(member) = objector.or(far_end.first().filter(|_| is_heard)) else { return Ok(in_doubt) };
                bail!("it would shut out the {member} that is running now. If that is meant, add --force");
            }
            std::thread::sleep(LOOK_GAP);
        }
    }

    fn call_roll(&mut self, names: Vec<Name>) -> Result<()> {
        self.called_at = Some(Instant::now());
        roll_call::make(&self.reloader, names, false)
    }

    /// Notes the replies so far, and returns whether those are all. Another endpoint's roll call counts as well.
    fn gather(&mut self) -> Result<bool> {
        let digest = self.digest;
        let replies = self.reloader.call(move |node| {
            let roll = node.gossip.roll().filter(|roll| roll.call.log_digest == digest)?;
            // A relay cannot tell whether a later charter, installed by hand, builds on the log.
            let is_ahead = |report: Report| report.serial > node.standing.charter.edition.serial;
            let ahead = roll.reports().filter(|&(node, report)| node.is_relay() && report.is_some_and(is_ahead));
            let ahead: BTreeSet<_> = ahead.map(|(node, _)| node).collect();
            let present = roll.present().filter(|(node, _)| !ahead.contains(node));
            Some((Vec::from_iter(present), roll.call.names.len() - ahead.len()))
        })?;
        let (present, called) = replies.unwrap_or_default();
        self.present.extend(present.iter().map(|&(node, key)| (node, key.0)));
        Ok(present.len() == called)
    }
}

/// The machine that asks may never have known the key that goes. Nor does a change of format 4 list it.
fn may_shut_out(Change { lineage, .. }: &Change) -> bool {
    lineage.is_empty() || !lineage.withdrawn.is_empty()
}

/// Whether the member's machine is to go on with a second key. `member replace` says that it is gone.
fn is_rotation(member: NodeId, charter: &Charter, log: &ChangeLog, next: &Charter) -> bool {
    let mut successors = log.changes().flat_map(|change| change.successors).chain(charter.successors.clone());
    successors.any(|successor| next.certificate(member) == Some(&successor))
}

/// `heard` is the log that the mesh has.
fn succeed(standing: &Standing, heard: &ChangeLog, next: &ChangeLog) -> Result<Standing> {
    heard.check_succession(next).map_err(|refusal| anyhow!("{refusal}. {RESTATE_ADVICE}"))?;
    standing.with_log(next.clone())
}
