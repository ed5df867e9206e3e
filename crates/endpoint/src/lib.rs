//! The sender or the receiver as a running process.
//!
//! The stream's machine sits behind a lock, and whichever thread has news for it feeds it: the gRPC threads, the two
//! disk threads, or the one that brings it what the mesh has delivered and the time. Nobody holds the lock across IO.
#![forbid(unsafe_code)]

pub mod access;
mod admin;
mod casebook;
mod data;
mod driver;
mod exclusions;
mod history;
mod papers;
mod read;
mod service;
mod submit;
mod switchboard;
mod upgrade;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use scree_base::{NodeId, Verified};
use scree_log::Disk;
use scree_mesh::{Event, Port};
use scree_net::{Apart, EventLoop, Handle, Identity, Network};
use scree_node::{Config, reload};
use scree_stream::{Receiver, Sender, Stop};
use tonic::service::Routes;

use self::admin::Admin;
use self::data::open_stream;
pub use self::data::{anchor_path, check_data, lock_anchor, lock_data, lock_folders, lock_used_anchor};
use self::driver::{Driver, Role};
use self::exclusions::Exclusions;
use self::papers::Papers;
use self::watch::Watch;
pub use self::watch::{Finding, Health, Summary};
use crate::access::{Guests, for_admins};

/// How long a fenced endpoint may go on troubling its successor in the mesh.
const STATE_CHECK_GAP: Duration = Duration::from_millis(500);

/// Runs the endpoint that `config` describes, with its mesh loop on the calling thread. `on_ready` is called once it
/// has recovered its log and listens on all its addresses.
pub fn run_endpoint(
    config: &Config,
    identity: Identity,
    network: impl Network,
    [disk, anchor]: [Arc<dyn Disk>; 2],
    on_ready: impl FnOnce(),
) -> Result<()> {
    let papers = Papers::new(config.endpoint()?, identity.charter.clone(), disk.clone(), anchor.clone())?;
    let (endpoint, Identity { charter, key, .. }) = (config.endpoint()?, identity.clone());
    let port = Port::new(charter.clone(), key.clone(), endpoint.mesh.clone(), rand::random());
    let mesh = EventLoop::new(port.with_guarantee_bytes(config.guarantee_bytes), Apart(network), identity);
    let exclusions = Exclusions::start(disk.clone(), mesh.handle())?;
    let unreadable = || format!("cannot open the log in {}", endpoint.data.display());
    let settings = || endpoint.stream.clone();
    if charter.node == NodeId::SENDER {
        let open = || Sender::open(disk.clone(), anchor.clone(), &charter, key.clone(), settings(), rand::random());
        let (sender, store) = open_stream(&*disk, open).with_context(unreadable)?;
        let driver =
            Driver::start(submit::Sending::new(sender, &endpoint.stream), &store, mesh.handle(), mesh.clock())?;
        serve(config, papers, submit::service(driver.clone(), store), driver, exclusions, mesh, on_ready)
    } else {
        let open = || Receiver::open(disk.clone(), anchor.clone(), &charter, key.clone(), settings(), rand::random());
        let (receiver, store) = open_stream(&*disk, open).with_context(unreadable)?;
        let driver = Driver::start(read::Receiving::new(receiver), &store, mesh.handle(), mesh.clock())?;
        serve(config, papers, read::service(driver.clone(), store), driver, exclusions, mesh, on_ready)
    }
}

/// The same for a member of a group, which has no anchor. While `is_isolated` says so, it and its peers are silent to
/// each other.
pub fn run_member(
    config: &Config,
    _identity: Identity,
    _network: impl Network,
    _disk: Arc<dyn Disk>,
    _is_isolated: impl Fn() -> bool + Send + Sync + 'static,
    _on_ready: impl FnOnce(),
) -> Result<()> {
    anyhow::bail!("the charter makes {} one of a group, which this version cannot run", config.node)
}

fn serve<R: Role>(
    config: &Config,
    papers: Papers,
    api: Routes,
    driver: Arc<Driver<R>>,
    exclusions: Exclusions,
    mesh: EventLoop<Port, impl Network>,
    on_ready: impl FnOnce(),
) -> Result<()> {
    let (reloaded, stream, port) = (papers.clone(), driver.clone(), mesh.handle());
    reload::on_hangup(config, Verified::clone(&papers.charter()), move |config, identity| {
        reloaded.reload(config.endpoint()?, identity, &stream, &port)
    })?;
    let watch = Watch::new(papers.clone(), driver.clone(), exclusions.clone(), config)?;
    let (node, config, access) = (config.node, config.endpoint()?, papers.access.clone());
    let api = watch.add_grpc_services(api)?;
    let admin = Admin::new(watch.clone(), exclusions.clone(), papers);
    let (for_clients, for_operators) = ((access.clone(), Guests::of_api(node)), (access.clone(), Guests::of_admin()));
    let clients =
        service::start(config.api, ("clients", R::CLIENT_THREADS), for_clients, |door| service::grpc(door, api))?;
    let operators =
        service::start(config.admin, ("operators", 1), for_operators, |door| for_admins(door, admin.routes()))?;
    operators.spawn(watch.run(mesh.handle(), clients.handle().clone()));
    operators.spawn(leave_mesh_once_fenced(driver.clone(), mesh.handle()));
    let scheme = if access.is_some() { "https" } else { "http" };
    tracing::info!(api = %config.api, admin = %format_args!("{scheme}://{}", config.admin), "serving");
    on_ready();
    run_mesh(mesh, &driver, &exclusions)?;
    // Only a fenced endpoint gets here. It stays to tell its clients and its operator why.
    loop {
        std::thread::park();
    }
}

/// Hands the stream all the events of one turn together, so that they share a commit.
fn run_mesh(mesh: EventLoop<Port, impl Network>, driver: &Driver<impl Role>, exclusions: &Exclusions) -> Result<()> {
    let mut events = Vec::new();
    mesh.run(|port, _| {
        while let Some(event) = port.poll_event() {
            match event {
                Event::Convicted(conviction) => exclusions.record(*conviction),
                event => events.push(event),
            }
        }
        if !events.is_empty() {
            driver.handle_events(std::mem::take(&mut events));
        }
    })
    .context("the mesh loop failed")
}

/// Relays cannot tell a fenced endpoint from its successor, whose links and packets it would otherwise go on taking.
async fn leave_mesh_once_fenced<R: Role>(driver: Arc<Driver<R>>, mesh: Handle<Port>) {
    while !driver.report().stop.is_some_and(Stop::is_dismissal) {
        tokio::time::sleep(STATE_CHECK_GAP).await;
    }
    mesh.stop();
}
