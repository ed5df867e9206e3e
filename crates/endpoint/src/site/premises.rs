//! What the site as a whole keeps in `main`'s folders. If those fail it does without, for the sake of its other streams.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use anyhow::{Context, Error, Result};
use scree_log::{Disk, SimDisk};
use scree_mesh::MeshEndpoint;
use scree_net::{Handle, Identity};
use scree_node::Config;

use super::exclusions::Exclusions;
use super::peers::Peers;
use crate::folders::data::anchor_path;
use crate::folders::{hung, upgrade};
use crate::known_streams::KnownStreams;
use crate::papers::Papers;

/// Gives the data folder and the anchor of the stream that a config describes.
pub type LockFolders = Arc<dyn Fn(&Config) -> Result<[Arc<dyn Disk>; 2]> + Send + Sync>;

/// `main`'s folders, and the way to the other streams'.
pub struct Folders {
    pub(crate) of_main: Result<[Arc<dyn Disk>; 2]>,
    pub(crate) lock: LockFolders,
}

pub struct Premises {
    pub papers: Papers,
    pub exclusions: Exclusions,
    /// `main`'s, or why the two above are only in memory.
    pub folders: Result<[Arc<dyn Disk>; 2]>,
}

/// All else that it takes to open them.
#[derive(Clone)]
pub struct Tenant {
    pub config: Config,
    pub identity: Identity,
    pub mesh_endpoint: Handle<MeshEndpoint>,
    pub peers: Option<Arc<Peers>>,
}

impl Folders {
    /// Call it before any port is taken, so that a second process on the same folder is told just that.
    pub fn lock(
        config: &Config,
        lock: impl Fn(&Config) -> Result<[Arc<dyn Disk>; 2]> + Send + Sync + 'static,
    ) -> Result<Folders> {
        let lock = move |config: &Config| hung::check(config).and_then(|()| lock(config));
        match lock(config) {
            Err(error) if !concerns_only_main(config, &error) => Err(error),
            of_main => Ok(Folders { of_main, lock: Arc::new(lock) }),
        }
    }
}

impl Tenant {
    pub fn open(&self, of_main: Result<[Arc<dyn Disk>; 2]>) -> Result<Premises> {
        match of_main.and_then(|folders| self.open_on(folders)) {
            Err(error) if concerns_only_main(&self.config, &error) => {
                let blank = [(); 2].map(|()| Arc::new(SimDisk::default()) as Arc<dyn Disk>);
                Ok(Premises { folders: Err(error), ..self.furnish(blank, BTreeSet::new(), Box::new(|| false))? })
            }
            outcome => outcome,
        }
    }

    pub fn open_on(&self, folders: [Arc<dyn Disk>; 2]) -> Result<Premises> {
        let config = &self.config;
        let in_data = folders[0].list_unsealed().context("cannot list the data folder");
        let left_out = config.site_streams_among(in_data).left_out()?;
        self.furnish(folders, left_out, upgrade::has_spare_room(config, anchor_path(config)?))
    }

    fn furnish(
        &self,
        folders: [Arc<dyn Disk>; 2],
        left_out: BTreeSet<String>,
        anchor_has_room: Box<dyn Fn() -> bool + Send>,
    ) -> Result<Premises> {
        let (Tenant { config, identity, mesh_endpoint, peers }, [disk, anchor]) = (self.clone(), folders.clone());
        let known = KnownStreams::new(config.endpoint()?.streams.keys().cloned(), left_out).into();
        let papers = Papers::new(&config, identity.charter, disk, peers.is_none().then_some(anchor), known)?;
        let labels = papers.labels.subscribe();
        let exclusions = Exclusions::start(folders.clone(), anchor_has_room, mesh_endpoint, peers, labels)?;
        Ok(Premises { papers, exclusions, folders: Ok(folders) })
    }
}

/// A fault of the disk does. Another process, a later format or an old charter concerns the whole machine.
fn concerns_only_main(config: &Config, error: &Error) -> bool {
    let mut faults = error.chain().filter_map(|it| it.downcast_ref::<io::Error>());
    config.endpoint.as_ref().is_some_and(|it| !it.streams.is_empty())
        && faults.next().is_some_and(|it| it.kind() != ErrorKind::ResourceBusy)
}
