//! Opens each stream beside `main` on a thread of its own, so that a folder that fails or hangs holds up no other.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use scree_log::Disk;
use scree_mesh::MeshEndpoint;
use scree_net::{Clock, Handle};
use scree_node::{Config, reload};
use scree_stream::{Receiver, Sender};
use tracing::Instrument;

use crate::admin;
use crate::driver::{Driver, Role};
use crate::folders::OpenLone;
use crate::folders::data::anchor_path;
use crate::folders::rehearsal::retire_former_anchor;
use crate::folders::room::Floor;
use crate::folders::streams::advice_for;
use crate::hosted::{Hosted, Open, Planned, Service, Slot};
use crate::kafka::{Gate, Kafka};
use crate::member::Parts;
use crate::papers::Papers;
use crate::site::exclusions::Exclusions;
use crate::site::peers::Peers;
use crate::stream::{Site, Stream};
use crate::watch::Watch;

/// A start waits this long for the first tries, so that clients who come at once are not turned away.
const FIRST_TRY_WAIT_MAX: Duration = Duration::from_millis(500);
/// A disk may come late. The gap doubles, since a try may read much of the log.
const RETRY_GAP_MIN: Duration = Duration::from_secs(1);
const RETRY_GAP_MAX: Duration = Duration::from_secs(30);
const FLOOR_REVIEW_GAP: Duration = Duration::from_secs(1);

/// Gives the data folder and the anchor of the stream that a config describes.
pub type LockFolders = Arc<dyn Fn(&Config) -> Result<[Arc<dyn Disk>; 2]> + Send + Sync>;

#[derive(Clone)]
pub struct Opener {
    pub site: Config,
    pub gate: Gate,
    pub hosted: Arc<Hosted>,
    pub lock_folders: LockFolders,
    pub papers: Papers,
    /// Those of `main`, in a group.
    pub peers: Option<Arc<Peers>>,
    pub mesh_endpoint: Handle<MeshEndpoint>,
    pub clock: Clock,
    pub exclusions: Exclusions,
    pub reloader: reload::Handle,
    /// Runs the watches.
    pub operators: tokio::runtime::Handle,
}

impl Opener {
    pub fn start(self, streams: Vec<Planned>) -> Result<()> {
        let (untried, all_tried) = mpsc::channel::<()>();
        for stream in streams {
            let (opener, untried) = (self.clone(), untried.clone());
            thread::Builder::new().name("opener".into()).spawn(move || opener.keep_trying(&stream, untried))?;
        }
        drop(untried);
        all_tried.recv_timeout(FIRST_TRY_WAIT_MAX).ok();
        Ok(())
    }

    fn keep_trying(&self, stream: &Planned, untried: mpsc::Sender<()>) {
        let (slot, mut untried) = (&self.hosted.slots()[stream.slot], Some(untried));
        insist(slot, || {
            let _untried = untried.take();
            tracing::info_span!("stream", name = slot.name).in_scope(|| self.open(stream))
        });
    }

    fn open(&self, stream: &Planned) -> Result<()> {
        match stream.config.role()? {
            scree_stream::Role::Sender => self.open_as(stream, Sender::open, Service::sending),
            scree_stream::Role::Receiver => self.open_as(stream, Receiver::open, Service::receiving),
        }
    }

    fn open_as<R: Role>(
        &self,
        Planned { slot, config, port, usual_folders }: &Planned,
        open_lone: OpenLone<R::End>,
        service: fn(&Stream<R>, &Site) -> Service,
    ) -> Result<()> {
        let (folders, identity) = ((self.lock_folders)(config)?, &self.hosted.identity());
        let (papers, mesh_endpoint) =
            (&self.papers.of_stream(folders.clone(), usual_folders)?, self.mesh_endpoint.clone());
        let ([disk, anchor], own, mains) = (folders, config.endpoint()?, self.site.endpoint()?);
        let peers = self.peers.as_ref().zip(own.stream.declaration.as_ref()).map(|(it, own)| it.of_stream(own.id));
        let roster = if peers.is_some() { config.group(&identity.charter)? } else { None };
        roster.iter().try_for_each(|_| retire_former_anchor(config, identity, &*disk, &*anchor))?;
        let site = Site { config, identity, papers, mesh_endpoint, port: *port, clock: self.clock, peers, roster };
        let floor =
            Floor::new((&own.data, &own.stream), (&[mains.data.clone(), anchor_path(&self.site)?], &mains.stream))?;
        let kafka_port = self.gate.listen(config)?;
        let stream = Stream::<R>::start(&site, [floor.guard(disk), anchor], open_lone)?;
        self.operators.spawn(review(floor, stream.driver.clone(), self.hosted.clone()));
        let (driver, log) = (stream.driver.clone(), stream.store.log().clone());
        let (exclusions, reloader) = (self.exclusions.clone(), self.reloader.clone());
        let service = service(&stream, &site);
        let kafka = insist(&self.hosted.slots()[*slot], || Kafka::open(&site, &stream, service.readers()));
        let (front_end, crowding) = kafka.as_ref().map(|it| (it.front_end(), it.crowding())).unzip();
        let watch =
            Watch::new(papers.clone(), driver, exclusions, reloader, crowding.unwrap_or_default(), log, config)?;
        let kafka_threads = kafka_port.zip(kafka).map(|(port, kafka)| port.serve(kafka)).unwrap_or_default();
        let watching = watch.clone().run_for_stream(self.mesh_endpoint.clone(), kafka_threads);
        self.operators.spawn(watching.in_current_span());
        self.operators.spawn(watch.clone().follow_readers(stream.store.clone()));
        let routes = admin::stream::routes(&stream, watch.clone(), papers.intake.clone(), front_end.clone());
        if let Some(peers) = site.peers.clone() {
            let (papers, hosted, driver, watch) =
                (papers.clone(), self.hosted.clone(), stream.driver.clone(), watch.clone());
            let (node, mesh_endpoint, exclusions) = (config.node, site.mesh_endpoint.clone(), self.exclusions.clone());
            Parts { node, papers, hosted, peers, driver, mesh_endpoint, exclusions, watch, front_end }
                .join(self.operators.clone())?;
        }
        self.hosted.admit(*slot, Open { service, watch, routes });
        Ok(())
    }
}

/// Tries until it succeeds, and shows meanwhile what is in the way.
fn insist<T>(slot: &Slot, mut attempt: impl FnMut() -> Result<T>) -> T {
    let mut gap = RETRY_GAP_MIN;
    loop {
        match attempt() {
            Ok(outcome) => return outcome,
            Err(error) => slot.note_obstacle(advice_for(&slot.name, &format!("{error:#}"))),
        }
        thread::sleep(gap);
        gap = RETRY_GAP_MAX.min(2 * gap);
    }
}

async fn review(floor: Arc<Floor>, driver: Arc<Driver<impl Role>>, hosted: Arc<Hosted>) {
    loop {
        floor.review(driver.report().log_bytes, hosted.main().service.report().log_bytes);
        tokio::time::sleep(FLOOR_REVIEW_GAP).await;
    }
}
