//! The sender or the receiver as a running process.
//!
//! The stream's machine sits behind a lock, and whichever thread has news for it feeds it: the gRPC threads, the two
//! disk threads, those that hear the other members, or the one that brings it what the mesh has delivered and the time.
//! Nobody holds the lock across IO.
#![forbid(unsafe_code)]

pub mod access;
mod admin;
mod call_error;
mod case_exchange;
mod casebook;
mod count_gate;
mod data;
mod driver;
mod exclusions;
mod finding;
mod flush;
mod grpc;
mod history;
mod intake_switch;
mod kafka;
mod lag;
mod leadership;
mod leases;
mod liveness;
mod member;
mod papers;
mod pauses;
mod peers;
mod read;
mod readers;
mod receiving;
mod rehearsal;
mod sending;
mod service;
mod shown_stop;
mod spare_casebook;
mod stranding;
mod submit;
mod switchboard;
mod term;
mod upgrade;
mod vetting;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use scree_base::{Charter, NodeId, SecretKey, Verified};
use scree_log::Disk;
use scree_mesh::endpoint::Sealing;
use scree_mesh::{Event, MeshEndpoint};
use scree_net::{Apart, EventLoop, Handle, Identity, Network};
use scree_node::courier::Courier;
use scree_node::{Config, config, key_notes, reload};
use scree_stream::{OpenError, Receiver, Seated, Sender, Settings, Stop, Store};
use tonic::service::Routes;

use self::admin::Admin;
use self::data::open_stream;
pub use self::data::{
    anchor_path, check_data, lock_anchor, lock_data, lock_folders, lock_used_anchor, make_units_anchor,
};
use self::driver::{Driver, Role};
use self::exclusions::Exclusions;
use self::intake_switch::IntakeSwitch;
use self::kafka::Kafka;
use self::leadership::Leadership;
use self::member::{Joining, Parts};
use self::papers::Papers;
use self::peers::Peers;
pub use self::rehearsal::{rehearse_start, starts_as_member};
pub use self::shown_stop::last_shown_stop;
use self::watch::Watch;
pub use self::watch::{Finding, Group, Health, Summary, VERDICT_WAIT_MAX, warning};
use crate::access::{Guests, Handles, for_admins};

/// How long a fenced endpoint may go on troubling its successor in the mesh.
const STATE_CHECK_GAP: Duration = Duration::from_millis(500);
/// That wait for the sealer, which takes about a millisecond for them. The mesh thread does any others itself.
const SEALINGS_MAX: usize = 4;

/// Runs the endpoint that `config` describes, with its mesh loop on the calling thread. `on_ready` is called once it
/// has recovered its log and listens on all its addresses.
pub fn run_endpoint(
    config: &Config,
    identity: Identity,
    network: impl Network,
    courier: Courier,
    [disk, anchor]: [Arc<dyn Disk>; 2],
    on_ready: impl FnOnce(),
) -> Result<()> {
    if identity.charter.is_group(config.node) {
        tracing::warn!("this endpoint must catch up alone first; restart it once it has, to join its group");
    }
    run(Start { config, identity, courier, disk, anchor: Some(anchor), joining: None }, network, on_ready)
}

/// The same for a member of a group, which opens its anchor itself. While `is_isolated` says so, it and its peers are
/// silent to each other.
pub fn run_member(
    config: &Config,
    identity: Identity,
    network: impl Network,
    courier: Courier,
    disk: Arc<dyn Disk>,
    is_isolated: impl Fn() -> bool + Send + Sync + 'static,
    on_ready: impl FnOnce(),
) -> Result<()> {
    let address = config.group_address(&identity.charter).context("the charter names no group")?;
    let socket = config::bind(address, "the other members")?;
    let joining = Some(Joining { peers: Peers::new(is_isolated), key: identity.key.clone(), socket });
    run(Start { config, identity, courier, disk, anchor: None, joining }, network, on_ready)
}

/// A lone end brings its anchor, and a member its peers.
struct Start<'a> {
    config: &'a Config,
    identity: Identity,
    courier: Courier,
    disk: Arc<dyn Disk>,
    anchor: Option<Arc<dyn Disk>>,
    joining: Option<Joining>,
}

type OpenLone<E> = fn(
    Arc<dyn Disk>,
    Arc<dyn Disk>,
    &Verified<Charter>,
    SecretKey,
    Settings,
    [u8; 32],
) -> Result<(E, Store), OpenError>;

fn run(start: Start, network: impl Network, on_ready: impl FnOnce()) -> Result<()> {
    if start.config.node.end() == NodeId::SENDER {
        serve(start, network, Sender::open, grpc::sender::service, on_ready)
    } else {
        serve(start, network, Receiver::open, |driver, store, _| grpc::receiver::service(driver, store), on_ready)
    }
}

fn serve<R: Role>(
    Start { config, identity, courier, disk, anchor, joining }: Start,
    network: impl Network,
    open_lone: OpenLone<R::End>,
    service: fn(Arc<Driver<R>>, Store, Arc<IntakeSwitch>) -> Routes,
    on_ready: impl FnOnce(),
) -> Result<()> {
    let (endpoint, Identity { charter, key, .. }) = (config.endpoint()?, identity.clone());
    let papers = Papers::new(config, charter.clone(), disk.clone(), anchor.clone())?;
    let mesh_settings = scree_mesh::Settings { dialect: scree_stream::wire::DIALECT, ..endpoint.mesh.clone() };
    let mesh_endpoint = MeshEndpoint::new(charter.clone(), key.clone(), mesh_settings, rand::random());
    let mesh_endpoint = if joining.is_some() { mesh_endpoint } else { mesh_endpoint.alone() };
    let (sealer, sealings) = std::sync::mpsc::sync_channel(SEALINGS_MAX);
    let mesh_endpoint = mesh_endpoint.with_guarantee_bytes(config.guarantee_bytes).with_sealer(sealer);
    let mesh = EventLoop::new(mesh_endpoint, Apart(network), identity.clone());
    start_sealer(sealings.into_iter(), mesh.handle())?;
    let peers = joining.as_ref().map(|joining| joining.peers.clone());
    let roster = if joining.is_some() { config.group(&charter)? } else { None };
    let anchor = anchor.map_or_else(|| data::lock_members_anchor(config, &disk), Ok)?;
    roster.iter().try_for_each(|_| rehearsal::retire_former_anchor(config, &identity, &*disk, &*anchor))?;
    let (folders, has_room) = ([disk.clone(), anchor.clone()], upgrade::has_spare_room(config, anchor_path(config)?));
    let exclusions = Exclusions::start(folders, has_room, mesh.handle(), peers.clone(), papers.labels.subscribe())?;
    let open = || {
        let (disk, key, settings, seed) = (disk.clone(), key.clone(), endpoint.stream.clone(), rand::random());
        match (roster.clone(), anchor.clone()) {
            (Some(roster), anchor) => {
                Seated::open(mesh.clock().now(), disk, Some(anchor), &charter, key, roster, settings, seed)
            }
            (None, anchor) => open_lone(disk, anchor, &charter, key, settings, seed)
                .map(|(machine, store)| (Seated::lone(machine), store)),
        }
    };
    let upgraded_anchor = Some(anchor.clone()).filter(|anchor| upgrade::is_members_first(&**anchor));
    let unreadable = || format!("cannot open the log in {}", endpoint.data.display());
    let (seated, store) = open_stream(&*disk, open).with_context(unreadable)?;
    if roster.is_none() {
        key_notes::write(&anchor_path(config)?, &charter, &key);
    }
    let lasting_disk = if roster.is_none() { anchor } else { disk };
    papers.note_again();
    flush::start(endpoint.data.clone(), store.log().clone())?;
    let role = R::new(Leadership::new(config.node, seated, peers.clone()), &endpoint.stream);
    let driver = Driver::start(role, &store, mesh.handle(), mesh.clock())?;
    if let Some((anchor, driver)) = upgraded_anchor.zip(Some(driver.clone())) {
        let epoch = move || driver.inspect(|role, _| role.leadership().seated.first_recovery_epoch());
        upgrade::note_groups_epoch(anchor, epoch)?;
    }
    let api = service(driver.clone(), store.clone(), papers.intake.clone());
    let kafka = Kafka::open(config, driver.clone(), peers, lasting_disk, store.log().clone())?;
    let front_end = kafka.as_ref().map(Kafka::front_end);

    let (reloaded, stream, mesh_endpoint) = (papers.clone(), driver.clone(), mesh.handle());
    let reloader = reload::start(config, identity, courier, move |config, identity| {
        reloaded.reload(config, identity, &stream, &mesh_endpoint)
    })?;
    let crowding = kafka.as_ref().map(Kafka::crowding).unwrap_or_default();
    let watch = Watch::new(
        papers.clone(),
        driver.clone(),
        exclusions.clone(),
        reloader.clone(),
        crowding,
        store.log().clone(),
        config,
    )?;
    let (node, config, access) = (config.node, config.endpoint()?, papers.access.clone());
    let api = watch.add_grpc_services(api)?;
    let admin = Admin::new(watch.clone(), driver.clone(), exclusions.clone(), papers.clone());
    let (for_clients, for_operators) =
        ((access.clone(), Guests::of_api(node.end())), (access.clone(), Guests::of_admin()));
    let (mut entrance, for_kafka, budget) = (None, for_clients.clone(), Arc::<service::Budget>::default());
    let clients = service::start(config.api, ("clients", R::CLIENT_THREADS), for_clients, |listener| {
        entrance = Some(listener.admitted.clone());
        service::grpc(listener, api, budget.clone())
    })?;
    let kafka_clients = kafka.zip(entrance).map(|(kafka, api)| kafka.start(for_kafka, api, budget)).transpose()?;
    let first_contact = || member::await_first_contact(driver.clone());
    let operators = service::start(config.admin, ("operators", 1), for_operators, |listener| {
        let routes = admin.routes(reloader, front_end.as_ref().and_then(|it| it.coordinator().cloned()));
        first_contact().then(|()| for_admins(listener, routes))
    })?;
    let serving = kafka_clients.iter().chain([&clients]).flat_map(|threads| threads.handles().0.to_vec());
    let watching = watch.clone().run(mesh.handle(), Handles(serving.collect()));
    operators.first().spawn(first_contact().then(|()| watching));
    operators.first().spawn(leave_mesh_once_fenced(driver.clone(), mesh.handle()));
    operators.first().spawn(watch.clone().follow_readers(store));
    if let Some(joining) = joining {
        let (driver, exclusions, mesh_endpoint) = (driver.clone(), exclusions.clone(), mesh.handle());
        joining.join(
            Parts { node, papers, driver, mesh_endpoint, exclusions, watch, front_end },
            operators.first().clone(),
        )?;
    }
    let scheme = if access.is_some() { "https" } else { "http" };
    tracing::info!(api = %config.api, admin = %format_args!("{scheme}://{}", config.admin), "serving");
    on_ready();
    run_mesh(mesh, &driver, &exclusions)?;
    // Only a fenced endpoint gets here. It stays to tell its clients and its operator why.
    loop {
        std::thread::park();
    }
}

/// Its thread ends with the mesh endpoint.
fn start_sealer(
    sealings: impl Iterator<Item = Box<Sealing>> + Send + 'static,
    mesh_endpoint: Handle<MeshEndpoint>,
) -> Result<()> {
    std::thread::Builder::new().name("sealer".into()).spawn(move || {
        for sealed in sealings.map(|sealing| sealing.run()) {
            mesh_endpoint.call(|mesh_endpoint, now| mesh_endpoint.handle_sealed(now, sealed));
        }
    })?;
    Ok(())
}

/// Hands the stream all the events of one turn together, so that they share a commit.
fn run_mesh(
    mesh: EventLoop<MeshEndpoint, impl Network>,
    driver: &Driver<impl Role>,
    exclusions: &Exclusions,
) -> Result<()> {
    let mut events = Vec::new();
    mesh.run(|mesh_endpoint, _| {
        while let Some(event) = mesh_endpoint.poll_event() {
            match event {
                Event::Convicted(conviction) => exclusions.record(conviction),
                event => events.push(event),
            }
        }
        if !events.is_empty() {
            driver.set_packet_gap(mesh_endpoint.packet_gap());
            driver.handle_events(std::mem::take(&mut events));
        }
    })
    .context("the mesh loop failed")
}

/// Relays cannot tell a fenced endpoint from its successor, whose links and packets it would otherwise go on taking.
/// A member leaves only for this term, since an operator may overrule the stop while it runs.
async fn leave_mesh_once_fenced<R: Role>(driver: Arc<Driver<R>>, mesh: Handle<MeshEndpoint>) {
    loop {
        // Under the lock, so that this cannot come after the start of the next term.
        driver.inspect(|role, _| match role.leadership() {
            it if !it.report().stop.is_some_and(Stop::is_dismissal) => {}
            it if it.seated.member().is_some() => mesh.call(MeshEndpoint::follow),
            _ => mesh.stop(),
        });
        tokio::time::sleep(STATE_CHECK_GAP).await;
    }
}
