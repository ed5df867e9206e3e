//! The charter and the TLS policy that an endpoint works under, which a reload replaces, and the order to drain.

use std::sync::Arc;

use anyhow::{Result, ensure};
use scree_base::{Charter, Labels, Verified};
use scree_log::Disk;
use scree_mesh::MeshEndpoint;
use scree_net::{Handle, Identity};
use scree_node::expiry::Expiry;
use scree_node::{Config, labels};
use scree_stream::Endpoint;
use tokio::sync::watch;

use super::data;
use super::driver::{Driver, Role};
use super::intake_switch::IntakeSwitch;
use crate::access::{Access, Policy};

#[derive(Clone)]
pub struct Papers {
    pub access: Option<Arc<Access>>,
    pub labels: watch::Sender<Arc<Labels>>,
    pub intake: Arc<IntakeSwitch>,
    charter: watch::Sender<Arc<Verified<Charter>>>,
    disk: Arc<dyn Disk>,
    /// A member has none.
    anchor: Option<Arc<dyn Disk>>,
}

impl Papers {
    pub fn new(
        config: &Config,
        charter: Verified<Charter>,
        disk: Arc<dyn Disk>,
        anchor: Option<Arc<dyn Disk>>,
    ) -> Result<Papers> {
        let access = Policy::of(config.endpoint()?)?.map(Access::new).map(Arc::new);
        match anchor.as_deref() {
            // It is noted once the folder has opened, since a lone end that cannot grow yet goes back to its last charter.
            None => data::check_claim(&*disk, &charter)?,
            anchor => data::claim(&*disk, anchor, &charter)?,
        }
        let labels = watch::Sender::new(labels::load(config, &charter).into());
        let intake = IntakeSwitch::open(anchor.as_ref().unwrap_or(&disk).clone())?.into();
        Ok(Papers { access, intake, labels, charter: watch::Sender::new(charter.into()), disk, anchor })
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

    pub fn reload(
        &self,
        config: &Config,
        identity: Identity,
        driver: &Driver<impl Role>,
        mesh_endpoint: &Handle<MeshEndpoint>,
    ) -> Result<()> {
        let labels = labels::load(config, &identity.charter);
        let (roster, config) = (config.group(&identity.charter).transpose(), config.endpoint()?);
        let own_key = |charter: &Charter| charter.keys(charter.node).copied();
        let is_same_member = roster.is_some() && own_key(&identity.charter) == own_key(&self.charter());
        ensure!(self.anchor.is_some() || is_same_member, "it takes a restart to give a member another key");
        ensure!(config.tls.is_some() == self.access.is_some(), "it takes a restart to turn TLS on or off");
        let policy = Policy::of(config)?;
        data::claim(&*self.disk, self.anchor.as_deref(), &identity.charter)?;
        if let Some((access, policy)) = self.access.as_ref().zip(policy) {
            access.reload(policy);
        }
        self.labels.send_replace(labels.into());
        self.charter.send_replace(identity.charter.clone().into());
        // The stream first, so that it knows the key of whatever the mesh endpoint lets in.
        driver.drive(|role, _| role.machine().reload(&identity.charter, identity.key.clone()));
        mesh_endpoint.reload(identity, MeshEndpoint::reload);
        if let Some(roster) = roster {
            let take = |roster| Ok(super::driver::order(driver, |member| member.handle_roster(roster))??);
            match roster.and_then(take) {
                Ok(()) => {}
                Err(_) if self.anchor.is_some() => {
                    tracing::warn!("this endpoint goes on alone, and joins its group at its next start")
                }
                Err(error) => tracing::warn!("the group keeps its members: {error:#}"),
            }
        }
        Ok(())
    }
}
