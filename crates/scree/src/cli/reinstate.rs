//! `scree reinstate`

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_uid};
use scree_log::Overlay;
use scree_node::process::printable;
use scree_node::{Config, SiteStream, folder, issue_notes};
use scree_stream::{MAIN, StopId, Uncovered};

use super::admin::Admins;
use super::group;
use super::scope::{note_others, stream_name};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("order").required(true).multiple(true)))]
#[command(group(clap::ArgGroup::new("end").required(true).args(["config", "at"])))]
pub struct Reinstate {
    /// The config.toml of a lone endpoint, which must not be running. A group keeps running, and is named by --at
    #[arg(long)]
    config: Option<PathBuf>,
    /// The stream that the order is for [default: main]
    #[arg(long, value_name = "NAME", value_parser = stream_name)]
    stream: Option<String>,
    #[command(flatten)]
    admins: Admins,
    // It gains a stream that goes on when no current folder or anchor is left. It is off because it can give up saved
    // messages. Turn it on only once every current disk and backup is known to be gone. See journal/admission.md.
    /// Take this end although its key has served with another anchor, and go on even if both data folders have missed
    /// a part of the stream. What was in that part is given up, and its positions go to other messages
    #[arg(long, group = "order")]
    overrule: bool,
    /// The stop to overrule, by the id that `scree status` gives it at either end. The order is refused if the endpoint
    /// has since stopped for something else [default: the stop that this endpoint's status has last shown]
    #[arg(long, value_name = "ID")]
    stop: Option<StopId>,
    // It gains service for clients that keep only numbers. It is off because such a client can then be given a wrong
    // answer. Turn it on once nothing is left that could mislead one. See journal/admission.md.
    /// At a sender, take calls without a bookmark: the machine that it replaces can never run again. At a receiver,
    /// take readers without a mark: none is left from before the rollback
    #[arg(long, group = "order")]
    allow_plain_clients: bool,
}

impl Reinstate {
    pub fn run(mut self) -> Result<()> {
        self.admins.select(self.stream.as_deref());
        ensure!(self.overrule || self.stop.is_none(), "--stop goes only with --overrule");
        self.config.as_ref().map_or_else(|| self.tell_group(), |config| self.tell_lone_end(config))
    }

    /// Each order ends the leader's term, so two could not go to the same one.
    fn tell_group(&self) -> Result<()> {
        ensure!(self.overrule != self.allow_plain_clients, "give a group one order at a time");
        if self.stream.is_none() {
            self.refuse_if_ambiguous()?;
        }
        let path = match self.stop {
            Some(id) => format!("/group/overrule/{id}"),
            None if self.overrule => "/group/overrule".to_owned(),
            None => "/group/allow-plain-clients".to_owned(),
        };
        group::order_next_leader(&self.admins, &path, |status| self.overrule || !status.refuses_plain_clients)
    }

    /// Streams that stop together can have the same id.
    fn refuse_if_ambiguous(&self) -> Result<()> {
        let streams = self.admins.ask()?.swap_remove(0).status.summary.streams;
        if let Some((name, id)) =
            self.stop.and_then(|id| Some((streams.iter().find(|(_, it)| it.stop_id == Some(id.to_string()))?.0, id)))
        {
            bail!("{}", ambiguity(&printable(name), id));
        }
        note_others(None, streams.keys());
        Ok(())
    }

    fn tell_lone_end(&self, config: &Path) -> Result<()> {
        let config = Config::load(config)?;
        let standing = config.standing().ok();
        let is_member = standing.as_ref().is_some_and(|it| it.charter.is_group(config.node))
            && config.identity().ok().is_none_or(|identity| scree_endpoint::starts_as_member(&config, &identity));
        ensure!(
            !is_member,
            "{} is a member of a group: start it, and name the group's admin addresses with --at",
            config.node
        );
        // Either order leaves files in the anchor, which would let such an endpoint start.
        let check = if self.overrule { issue_notes::check_record } else { issue_notes::check_not_redeployed };
        standing.iter().try_for_each(|standing| check(&config, standing))?;
        let stream = config.stream(self.stream.as_deref().unwrap_or(MAIN));
        // A further stream's usual folder may have to be made.
        let data = [stream.data()?, config.endpoint()?.data.clone()].into_iter().find_or_last(|it| it.is_dir());
        let data = &data.expect("there are two");
        scree_endpoint::make_units_anchor(&config)?;
        become_owner_of(data).with_context(|| format!("cannot act as the owner of {}", data.display()))?;
        // Even a stream that it could not open is the running endpoint's.
        for data in config.configured_streams().iter().flat_map(SiteStream::data) {
            ensure!(!folder::is_locked(&data), "another process is using this data folder: {}", data.display());
        }
        if let (None, Some(id)) = (&self.stream, self.stop) {
            let mut others = config.endpoint()?.streams.keys();
            if let Some(name) = others.find(|name| has_stop(&config, name, id).unwrap_or(false)) {
                bail!("{}", ambiguity(name, id));
            }
        }
        note_others(self.stream.as_deref(), config.endpoint()?.streams.keys());
        let config = stream.config()?;
        let (disk, node) = (scree_endpoint::lock_data(&config.endpoint()?.data)?, config.node);
        let anchor = scree_endpoint::lock_used_anchor(&config, &disk)?;
        if self.overrule {
            let named = self.stop.or_else(|| scree_endpoint::last_shown_stop(&config));
            let covered = match scree_stream::overrule(disk.clone(), anchor.clone(), named)? {
                Err(other) if self.stop.is_some() => return Err(other.into()),
                Err(Uncovered::OtherStop(_)) => scree_stream::overrule(disk.clone(), anchor.clone(), None)?,
                covered => covered,
            };
            outln!("At its next start this {node} takes the stream, and shuts out any other.")?;
            match covered {
                Ok(Some(shown)) => outln!("For stop {}, you {shown}.", shown.id())?,
                Ok(None) => {}
                Err(unnamed) => outln!("But {unnamed}.")?,
            }
        }
        if self.allow_plain_clients {
            scree_stream::allow_plain_clients(config.role()?, disk, anchor)?;
            outln!("From its next start this {node} takes calls without a bookmark or a mark.")?;
        }
        Ok(())
    }
}

fn ambiguity(stream: &str, id: StopId) -> String {
    format!("the stream {stream} has a stop {id}; say with --stream whether you mean that or main")
}

/// Changes nothing.
fn has_stop(site: &Config, stream: &str, id: StopId) -> Result<bool> {
    let own = site.stream(stream).config()?;
    let view = |path: &Path| folder::list(path).map(|names| Arc::new(Overlay::new(path, names)));
    let (disk, anchor) = (view(&own.endpoint()?.data)?, view(&scree_endpoint::anchor_path(&own)?)?);
    Ok(scree_stream::overrule(disk, anchor, Some(id))?.is_ok())
}

/// The endpoint's user could not open a file that root has made.
pub fn become_owner_of(folder: &Path) -> rustix::io::Result<()> {
    let Some(owner) = folder.metadata().ok().filter(|owner| geteuid().is_root() && owner.uid() != 0) else {
        return Ok(());
    };
    set_thread_gid(Gid::from_raw(owner.gid()))?;
    set_thread_uid(Uid::from_raw(owner.uid()))
}
