//! The charter and the TLS policy that an endpoint works under, which a reload replaces, and the order to drain.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use scree_base::{Charter, Labels, Verified};
use scree_group::Roster;
use scree_log::Disk;
use scree_mesh::MeshEndpoint;
use scree_net::{Handle, Identity};
use scree_node::errand::Errands;
use scree_node::expiry::Expiry;
use scree_node::reload::Aside;
use scree_node::{Config, EndpointConfig, labels, published};
use tokio::sync::watch;

use super::intake_switch::IntakeSwitch;
use crate::access::{Access, Policy};
use crate::folders::data;
use crate::known_streams::KnownStreams;

#[derive(Clone)]
pub struct Papers {
    pub access: Option<Arc<Access>>,
    pub labels: watch::Sender<Arc<Labels>>,
    pub intake: Arc<IntakeSwitch>,
    pub known: Arc<KnownStreams>,
    charter: watch::Sender<Arc<Verified<Charter>>>,
    is_retired: watch::Sender<bool>,
    disk: Arc<dyn Disk>,
    /// Only a lone end's.
    anchor: Option<Arc<dyn Disk>>,
    began_without_group: bool,
    /// A reload touches no folder itself.
    at_folders: Errands,
}

/// All of a site's, as a reload sees them.
pub trait Streams {
    /// Before the mesh endpoint lets in any new key.
    fn reload(&self, identity: &Identity);
    /// Until the next reload.
    fn retire(&self);
    /// Every stream is given it, whatever the others say.
    fn take_roster(&self, roster: Verified<Roster>) -> Result<()>;
}

impl Papers {
    pub fn new(
        config: &Config,
        charter: Verified<Charter>,
        disk: Arc<dyn Disk>,
        anchor: Option<Arc<dyn Disk>>,
        known: Arc<KnownStreams>,
    ) -> Result<Papers> {
        let access = Policy::of(config.endpoint()?)?.map(Access::new).map(Arc::new);
        claim_at_start(&*disk, anchor.as_deref(), &charter)?;
        // A member takes its roster from just one of the copies.
        published::mend(config)?;
        let labels = watch::Sender::new(labels::load(config, &charter).into());
        let intake = IntakeSwitch::open(anchor.clone())?.into();
        Ok(Papers {
            access,
            intake,
            known,
            labels,
            began_without_group: !charter.is_group(charter.node),
            at_folders: Errands::at("the anchor, `published` or the data folder"),
            charter: watch::Sender::new(charter.into()),
            is_retired: watch::Sender::new(false),
            disk,
            anchor,
        })
    }

    /// For a further stream, which shares all but its folders and its order to drain.
    pub fn of_stream(&self, [disk, anchor]: [Arc<dyn Disk>; 2]) -> Result<Papers> {
        let anchor = self.anchor.as_ref().map(|_| anchor);
        claim_at_start(&*disk, anchor.as_deref(), &self.charter())?;
        let intake = IntakeSwitch::open(anchor.clone())?.into();
        Ok(Papers { intake, disk, anchor, ..self.clone() })
    }

    pub fn charter(&self) -> Arc<Verified<Charter>> {
        self.charter.borrow().clone()
    }

    pub fn labels(&self) -> Arc<Labels> {
        self.labels.borrow().clone()
    }

    /// Puts the notes of the charter and the format back, if they have been removed.
    pub fn note_again(&self) {
        // It refuses only a charter that a reload is about to replace.
        data::claim(&*self.disk, self.anchor.as_deref(), &self.charter()).ok();
        data::note_format(&*self.disk).ok();
    }

    pub fn first_expiry(&self) -> Expiry {
        let certificates = self.access.iter().flat_map(|access| access.expiries());
        certificates.fold(Expiry::of_charter(&self.charter()), Ord::min)
    }

    /// Whether the mesh has withdrawn the key that this endpoint runs on.
    pub fn is_retired(&self) -> bool {
        *self.is_retired.borrow()
    }

    /// Whether this endpoint's end has become a group since it started.
    pub fn awaits_restart(&self) -> bool {
        let charter = self.charter();
        self.began_without_group && charter.is_group(charter.node)
    }

    /// Neither the charter nor the TLS policy waits for the other, or for a note, since each may shut out a thief.
    pub fn reload(
        &self,
        config: &Config,
        identity: Identity,
        streams: &impl Streams,
        mesh_endpoint: &Handle<MeshEndpoint>,
    ) -> Result<()> {
        let taken = self.take_identity(config, identity, streams, mesh_endpoint);
        let admitted = self.reload_access(config.endpoint()?).context(Aside("kept its TLS files"));
        let noted = if self.is_retired() { Ok(()) } else { self.note_charter(config, taken.is_ok()) };
        taken.and(noted.context(Aside("cannot note its charter"))).and(admitted)
    }

    fn note_charter(&self, config: &Config, is_taken: bool) -> Result<()> {
        let (papers, config, charter) = (self.clone(), config.clone(), self.charter());
        self.at_folders.run(move || {
            papers.labels.send_replace(labels::load(&config, &charter).into());
            if is_taken { data::claim(&*papers.disk, papers.anchor.as_deref(), &charter) } else { Ok(()) }
        })
    }

    fn reload_access(&self, config: &EndpointConfig) -> Result<()> {
        ensure!(config.tls.is_some() == self.access.is_some(), "it takes a restart to turn TLS on or off");
        self.access.as_ref().zip(config.tls.as_ref()).map_or(Ok(()), |(access, tls)| access.reload(tls))
    }

    fn take_identity(
        &self,
        config: &Config,
        identity: Identity,
        streams: &impl Streams,
        mesh_endpoint: &Handle<MeshEndpoint>,
    ) -> Result<()> {
        let charter = Arc::new(identity.charter.clone());
        let is_retired = !charter.accepts(charter.node, &identity.key.public());
        let own_key = |charter: &Charter| charter.keys(charter.node).copied();
        let is_same_member = charter.is_group(charter.node) && own_key(&charter) == own_key(&self.charter());
        let needs_restart = self.anchor.is_none() && !is_same_member;
        if is_retired || needs_restart {
            streams.retire();
            self.is_retired.send_replace(true);
            ensure!(is_retired, "it takes a restart to give a member another key");
            return Ok(());
        }
        self.charter.send_replace(charter.clone());
        // The streams first, so that they know the key of whatever the mesh endpoint lets in.
        streams.reload(&identity);
        mesh_endpoint.reload(identity, MeshEndpoint::reload);
        self.is_retired.send_replace(false);
        if self.anchor.is_none() {
            let config = config.clone();
            let roster = self.at_folders.run(move || config.group(&charter))?;
            streams.take_roster(roster.context("the charter names no group")?)?;
        } else if charter.is_group(charter.node) {
            tracing::warn!("this endpoint goes on alone, and joins its group at its next start");
        }
        Ok(())
    }
}

fn claim_at_start(disk: &dyn Disk, anchor: Option<&dyn Disk>, charter: &Verified<Charter>) -> Result<()> {
    match anchor {
        // It is noted once the folder has opened, since a lone end that cannot grow yet goes back to its last charter.
        None => data::check_claim(disk, charter),
        anchor => data::claim(disk, anchor, charter),
    }
}
