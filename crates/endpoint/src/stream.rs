//! Opens one stream of a site, and starts the threads that drive it.

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result};
use scree_base::Verified;
use scree_carrier::Port;
use scree_group::Roster;
use scree_log::Disk;
use scree_mesh::MeshEndpoint;
use scree_net::{Clock, Handle, Identity};
use scree_node::{Config, key_notes};
use scree_stream::{Endpoint, Seated, Store};

use crate::driver::{Driver, Role};
use crate::folders::data::{anchor_path, note_format, open_stream};
use crate::folders::streams::cannot_open;
use crate::folders::{OpenLone, flush, upgrade};
use crate::leadership::Leadership;
use crate::papers::Papers;
use crate::site::peers::Peers;

/// What a stream uses of its site.
#[derive(Clone)]
pub struct Site<'a> {
    pub config: &'a Config,
    pub identity: &'a Identity,
    pub papers: &'a Papers,
    pub mesh_endpoint: Handle<MeshEndpoint>,
    pub port: Port,
    pub clock: Clock,
    /// Both are `None` at a lone end.
    pub peers: Option<Arc<Peers>>,
    pub roster: Option<Verified<Roster>>,
}

pub struct Stream<R> {
    pub driver: Arc<Driver<R>>,
    pub store: Store,
    /// Where the front ends keep what must outlast a lost log: a lone end's anchor, or a member's data folder.
    pub lasting_disk: Arc<dyn Disk>,
}

pub type Start = Box<dyn FnOnce() -> io::Result<()>>;

impl<R: Role> Stream<R> {
    /// Also gives what starts its threads. Until then the stream can be dropped, which frees its folders.
    pub fn open(
        site: &Site,
        [disk, anchor]: [Arc<dyn Disk>; 2],
        open_lone: OpenLone<R::End>,
    ) -> Result<(Stream<R>, Start)> {
        let (config, endpoint, Identity { charter, key, .. }) = (site.config, site.config.endpoint()?, site.identity);
        let open = || {
            let (disk, key, settings, seed) = (disk.clone(), key.clone(), endpoint.stream.clone(), rand::random());
            match (site.roster.clone(), anchor.clone()) {
                (Some(roster), anchor) => {
                    Seated::open(site.clock.now(), disk, Some(anchor), charter, key, roster, settings, seed)
                }
                (None, anchor) => open_lone(disk, anchor, charter, key, settings, seed)
                    .map(|(machine, store)| (Seated::lone(machine), store)),
            }
        };
        let upgraded_anchor = Some(anchor.clone()).filter(|anchor| upgrade::is_members_first(&**anchor));
        let (seated, store) = open_stream(&*disk, open).with_context(|| cannot_open(endpoint))?;
        note_format(&*anchor).ok();
        if site.roster.is_none() {
            key_notes::write(&anchor_path(config)?, charter, key);
        }
        let lasting_disk = if site.roster.is_none() { anchor } else { disk };
        site.papers.note_again();
        let mut leadership = Leadership::new(config.node, seated, site.peers.clone());
        leadership.stream = endpoint.stream.declaration.as_ref().map(|it| it.name.clone());
        leadership.set_aside(site.roster.is_some() && leadership.stream.is_some());
        // Until the other members have said what their configs have.
        leadership.seated.set_readers_disputed(site.roster.is_some());
        let role = R::new(leadership, &endpoint.stream);
        let (driver, start_driver) = Driver::new(role, &store, (site.mesh_endpoint.clone(), site.port), site.clock);
        let (data, log, led) = (endpoint.data.clone(), store.log().clone(), driver.clone());
        let start = move || {
            flush::start(data, log)?;
            let epoch = move || led.inspect(|role, _| role.leadership().seated.first_recovery_epoch());
            upgraded_anchor.map(|anchor| upgrade::note_groups_epoch(anchor, epoch)).transpose()?;
            start_driver()
        };
        Ok((Stream { driver, store, lasting_disk }, Box::new(start)))
    }
}
