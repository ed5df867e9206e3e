//! The charter and the TLS policy that an endpoint works under, which SIGHUP replaces.

use std::sync::Arc;

use anyhow::{Result, ensure};
use scree_base::{Charter, Verified};
use scree_log::Disk;
use scree_mesh::Port;
use scree_net::{Handle, Identity};
use scree_node::EndpointConfig;
use scree_node::expiry::Expiry;
use scree_stream::Endpoint;
use tokio::sync::watch;

use super::data;
use super::driver::{Driver, Role};
use crate::access::{Access, Policy};

#[derive(Clone)]
pub struct Papers {
    pub access: Option<Arc<Access>>,
    charter: watch::Sender<Arc<Verified<Charter>>>,
    disk: Arc<dyn Disk>,
    anchor: Arc<dyn Disk>,
}

impl Papers {
    pub fn new(
        config: &EndpointConfig,
        charter: Verified<Charter>,
        disk: Arc<dyn Disk>,
        anchor: Arc<dyn Disk>,
    ) -> Result<Papers> {
        let access = Policy::of(config)?.map(Access::new).map(Arc::new);
        data::claim(&*disk, &*anchor, &charter)?;
        Ok(Papers { access, charter: watch::Sender::new(charter.into()), disk, anchor })
    }

    pub fn charter(&self) -> Arc<Verified<Charter>> {
        self.charter.borrow().clone()
    }

    /// Puts the notes of the charter and the format back, if they have been removed.
    pub fn note_again(&self) {
        // It refuses only a charter that a reload is about to replace.
        data::claim(&*self.disk, &*self.anchor, &self.charter()).ok();
        data::note_format(&*self.disk).ok();
    }

    pub fn first_expiry(&self) -> Expiry {
        let certificates = self.access.iter().flat_map(|access| access.expiries());
        certificates.fold(Expiry::of_charter(&self.charter()), Ord::min)
    }

    pub fn reload(
        &self,
        config: &EndpointConfig,
        identity: Identity,
        driver: &Driver<impl Role>,
        port: &Handle<Port>,
    ) -> Result<()> {
        ensure!(config.tls.is_some() == self.access.is_some(), "it takes a restart to turn TLS on or off");
        let policy = Policy::of(config)?;
        data::claim(&*self.disk, &*self.anchor, &identity.charter)?;
        if let Some((access, policy)) = self.access.as_ref().zip(policy) {
            access.reload(policy);
        }
        self.charter.send_replace(identity.charter.clone().into());
        // The stream first, so that it knows the key of whatever the port lets in.
        driver.drive(|role, _| role.machine().reload(&identity.charter, identity.key.clone()));
        port.reload(identity, Port::reload);
        Ok(())
    }
}
