//! Opens each stream on a thread of its own, so that a folder that fails or hangs holds up no other.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use axum::Router;
use scree_log::Disk;
use scree_net::Clock;
use scree_node::membership::serials::OldCharter;
use scree_node::process::{self, advice_for};
use scree_node::{Config, reload};
use scree_stream::{MAIN, Receiver, Sender};
use tokio::sync::watch;
use tracing::{Instrument, Span};

use crate::access::Handles;
use crate::admin::{self, Admin};
use crate::driver::{Driver, Role};
use crate::folders::OpenLone;
use crate::folders::data::anchor_path;
use crate::folders::former_anchor::{bars_a_return, retire_former_anchor};
use crate::folders::rehearsal::cannot_grow;
use crate::folders::room::{Floor, Mains};
use crate::folders::streams::keep_usual_folders;
use crate::hosted::{Hosted, Open, Planned, Service, Slot};
use crate::kafka::{Gate, Kafka, Port};
use crate::member::{self, Parts};
use crate::papers::Papers;
use crate::site::premises::{LockFolders, Premises, Tenant};
use crate::site::{case_shelter, fence};
use crate::stream::{Site, Stream};
use crate::watch::Watch;

/// A start waits this long for the first tries of `main` and of the others, so that clients who come at once are not
/// turned away.
const FIRST_TRY_WAITS_MAX: [Duration; 2] = [Duration::from_secs(10), Duration::from_millis(500)];
/// A disk may come late. The gap doubles, since a try may read much of the log.
const RETRY_GAP_MIN: Duration = Duration::from_secs(1);
const RETRY_GAP_MAX: Duration = Duration::from_secs(30);
const FLOOR_REVIEW_GAP: Duration = Duration::from_secs(1);

pub struct Opener {
    pub tenant: Tenant,
    pub premises: Premises,
    pub gate: Gate,
    pub hosted: Arc<Hosted>,
    pub lock_folders: LockFolders,
    pub clock: Clock,
    pub reloader: reload::Handle,
    /// The API's, once it listens.
    pub client_threads: watch::Receiver<Option<Handles>>,
    /// For the watches, and for a member's gossip.
    pub runtime: tokio::runtime::Handle,
}

/// A data folder and an anchor.
type Disks = [Arc<dyn Disk>; 2];
/// Is dropped once a stream has opened, or has failed for the first time.
type Untried = Option<mpsc::Sender<()>>;

/// The stream's threads have begun, and keep its folders. So it cannot be tried again.
#[derive(Debug, thiserror::Error)]
#[error("the stream has begun to run and cannot go on, so this endpoint ends")]
struct Halfway;

impl Opener {
    /// Fails only at a site that has nothing but `main`, and cannot open that.
    pub fn start(self, streams: Vec<Planned>) -> Result<()> {
        if !self.hosted.has_several() {
            return self.open(&streams[0]);
        }
        let (opener, began_at) = (Arc::new(self), Instant::now());
        let (untried, all_tried): (Vec<_>, Vec<_>) = FIRST_TRY_WAITS_MAX.iter().map(|_| mpsc::channel()).unzip();
        for stream in streams {
            let (opener, untried) = (opener.clone(), untried[stream.slot.min(1)].clone());
            thread::Builder::new().name("opener".into()).spawn(move || opener.keep_trying(&stream, Some(untried)))?;
        }
        drop(untried);
        for (tried, wait) in all_tried.iter().zip(FIRST_TRY_WAITS_MAX) {
            tried.recv_timeout(wait.saturating_sub(began_at.elapsed())).ok();
        }
        Ok(())
    }

    fn keep_trying(&self, stream: &Planned, untried: Untried) {
        let slot = &self.hosted.slots()[stream.slot];
        let span = if stream.slot == 0 { Span::none() } else { tracing::info_span!("stream", name = slot.name) };
        match &self.premises.folders {
            Err(error) if stream.slot == 0 => self.await_premises(slot, error, untried),
            _ => insist(slot, untried, || span.in_scope(|| self.open(stream))),
        }
    }

    /// The site's exclusions and notes are only in memory meanwhile, so it takes a new start to use the folders.
    fn await_premises(&self, main: &Slot, error: &Error, untried: Untried) {
        main.note_obstacle(format!("{error:#}"));
        drop(untried);
        thread::sleep(RETRY_GAP_MIN);
        insist(main, None, || {
            let tenant = Tenant { identity: self.hosted.identity(), ..self.tenant.clone() };
            let [disk, anchor] = (self.lock_folders)(&tenant.config)?;
            tenant.open_on([disk.clone(), anchor])?;
            self.premises.exclusions.copy_to(disk, &|| true)?;
            tracing::warn!("main's folders can be used again, and this endpoint starts again on them");
            Err(process::start_again())
        })
    }

    fn open(&self, stream: &Planned) -> Result<()> {
        let config = &stream.config()?;
        match config.role()? {
            scree_stream::Role::Sender => self.open_as(stream, config, Sender::open, Service::sending),
            scree_stream::Role::Receiver => self.open_as(stream, config, Receiver::open, Service::receiving),
        }
    }

    /// All that a disk can make fail comes before the first thread, so a try that fails leaves nothing behind.
    fn open_as<R: Role>(
        &self,
        Planned { slot, port, stream: listed, .. }: &Planned,
        config: &Config,
        open_lone: OpenLone<R::End>,
        service: fn(&Stream<R>, &Site) -> Service,
    ) -> Result<()> {
        let (([disk, anchor], papers, floor), identity) = (self.take_folders(*slot, config)?, &self.hosted.identity());
        let declared = config.endpoint()?.stream.declaration.as_ref();
        let peers = self.tenant.peers.clone().map(|mains| declared.map_or(mains.clone(), |it| mains.of_stream(it.id)));
        let roster = if peers.is_some() { config.group(&identity.charter)? } else { None };
        roster.iter().try_for_each(|_| retire_former_anchor(listed, identity, &*disk, anchor.clone()))?;
        let (mesh_endpoint, papers) = (self.tenant.mesh_endpoint.clone(), &papers);
        let site = Site { config, identity, papers, mesh_endpoint, port: *port, clock: self.clock, peers, roster };
        let kafka_port = self.gate.listen(config)?;
        let open = || Stream::<R>::open(&site, [disk.clone(), anchor.clone()], open_lone);
        let (stream, start) = match open() {
            // The site has grown without this stream, and cannot run alone again.
            Err(error)
                if cannot_grow(&error) && self.hosted.has_several()
                    || bars_a_return(&error, listed.site_config(), identity) =>
            {
                tracing::warn!("{error:#}; the site has grown already, so what its anchor holds is set aside");
                scree_stream::retire_unused(&*disk, anchor.clone())?;
                open()
            }
            opened => opened,
        }?;
        let service = service(&stream, &site);
        let kafka = Kafka::open(&site, &stream, service.readers())?;
        let run = || {
            if !listed.is_main() {
                keep_usual_folders(listed.clone())?;
                case_shelter::start(config, self.premises.exclusions.clone(), self.premises.folders.is_err())?;
            }
            floor.map(|floor| self.runtime.spawn(review(floor, stream.driver.clone(), self.hosted.clone())));
            start()?;
            self.serve(*slot, site, &stream, service, kafka_port.zip(kafka))
        };
        run().context(Halfway)
    }

    /// Lets the far end, the clients and the other members in.
    fn serve<R: Role>(
        &self,
        slot: usize,
        site: Site,
        stream: &Stream<R>,
        service: Service,
        kafka: Option<(Port, Kafka)>,
    ) -> Result<()> {
        let Site { config, papers, peers, mesh_endpoint, .. } = site;
        let (front_end, crowding) = kafka.as_ref().map(|(_, it)| (it.front_end(), it.crowding())).unzip();
        let (driver, exclusions) = (stream.driver.clone(), self.premises.exclusions.clone());
        let (reloader, crowding, store) = (self.reloader.clone(), crowding.unwrap_or_default(), stream.store.clone());
        let watch = Watch::new(papers.clone(), driver.clone(), exclusions.clone(), reloader, crowding, store, config)?;
        let routes = admin::stream::routes(stream, watch.clone(), papers.intake.clone(), front_end.clone());
        let site_routes = if slot == 0 { self.serve_site(&driver, &watch, routes.clone())? } else { Router::new() };
        self.hosted.admit(slot, Open { service, watch: watch.clone(), routes, site_routes });
        self.run_watch(stream, &watch, kafka.map(|(port, kafka)| port.serve(kafka)).unwrap_or_default());
        let Some(peers) = peers else { return Ok(()) };
        let (node, papers, hosted) = (config.node, papers.clone(), self.hosted.clone());
        Parts { node, papers, hosted, peers, driver, mesh_endpoint, exclusions, watch, front_end }
            .join(self.runtime.clone())
    }

    /// A further stream's folders keep to its floor.
    fn take_folders(&self, slot: usize, config: &Config) -> Result<(Disks, Papers, Option<Arc<Floor>>)> {
        let Premises { papers, folders, .. } = &self.premises;
        if let (0, Ok(folders)) = (slot, folders) {
            return Ok((folders.clone(), papers.clone(), None));
        }
        let ([disk, anchor], site) = ((self.lock_folders)(config)?, &self.tenant.config);
        let papers = papers.of_stream([disk.clone(), anchor.clone()])?;
        let (own, mains) = (config.endpoint()?, site.endpoint()?);
        let has_ring = self.tenant.peers.is_none() && site.role()? == scree_stream::Role::Sender;
        let mains = Mains { settings: &mains.stream, data: &mains.data, anchor: anchor_path(site).ok(), has_ring };
        let floor = Floor::new([&own.data, own.anchor.as_ref().unwrap_or(&own.data)], &own.stream, mains)?;
        Ok((floor.guard([disk, anchor]), papers, Some(floor)))
    }

    /// What `main` does for the site as a whole. Gives its part of the admin address.
    fn serve_site<R: Role>(&self, driver: &Arc<Driver<R>>, watch: &Arc<Watch<R>>, own: Router) -> Result<Router> {
        let (hosted, Premises { papers, exclusions, .. }) = (self.hosted.clone(), &self.premises);
        self.runtime.spawn(fence::leave_once_dismissed(
            driver.clone(),
            hosted.clone(),
            self.tenant.mesh_endpoint.clone(),
        ));
        if self.tenant.peers.is_some() {
            member::hand_over_before_termination(driver.clone(), hosted.clone(), self.runtime.clone())?;
        }
        Ok(Admin::new(watch.clone(), hosted, driver.clone(), exclusions.clone(), papers.clone()).routes(own))
    }

    fn run_watch<R: Role>(&self, stream: &Stream<R>, watch: &Arc<Watch<R>>, kafka_threads: Handles) {
        self.runtime.spawn(watch.clone().follow_readers(stream.store.clone()));
        let (watch, hosted, mesh_endpoint) = (watch.clone(), self.hosted.clone(), self.tenant.mesh_endpoint.clone());
        let mut client_threads = self.client_threads.clone();
        let run = async move {
            let Some(api) = client_threads.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()) else {
                return;
            };
            member::await_first_contact(&hosted).await;
            match watch.is_of_main() {
                true => watch.run(mesh_endpoint, Handles([&kafka_threads.0[..], &api.0].concat().into())).await,
                false => watch.run_for_stream(mesh_endpoint, kafka_threads).await,
            }
        };
        self.runtime.spawn(run.in_current_span());
    }
}

/// Tries until it succeeds, and shows meanwhile what is in the way. What concerns the whole machine ends the process.
fn insist(slot: &Slot, mut untried: Untried, mut attempt: impl FnMut() -> Result<()>) {
    let mut gap = RETRY_GAP_MIN;
    while let Err(error) = attempt() {
        let words = format!("{error:#}");
        slot.note_obstacle(if slot.name == MAIN { words } else { advice_for(&slot.name, &words) });
        if error.is::<Halfway>() || error.is::<OldCharter>() {
            process::flush_log();
            std::process::exit(1);
        }
        untried.take();
        thread::sleep(gap);
        gap = RETRY_GAP_MAX.min(2 * gap);
    }
}

async fn review(floor: Arc<Floor>, driver: Arc<Driver<impl Role>>, hosted: Arc<Hosted>) {
    loop {
        floor.review(driver.report().log_bytes, hosted.main().ok().map(|main| main.service.log_bytes()));
        tokio::time::sleep(FLOOR_REVIEW_GAP).await;
    }
}
