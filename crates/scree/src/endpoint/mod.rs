//! The sender or the receiver as a running process.
//!
//! The stream's machine sits behind a lock, and whichever thread has news for it feeds it: the mesh loop, the gRPC
//! thread, the two disk threads or the timer. So a command crosses no thread that has no work to do for it. Nobody
//! holds the lock across IO.

mod admin;
mod casebook;
mod driver;
mod exclusions;
mod markers;
mod papers;
mod read;
mod submit;
mod switchboard;
mod watch;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use scree_api::{CONNECTION_WINDOW_BYTES, FRAME_BYTES, STREAM_WINDOW_BYTES};
use scree_base::{Charter, NodeId, Verified};
use scree_log::{Disk, Folder};
use scree_mesh::{Event, Port};
use scree_net::{EventLoop, Handle, Identity, Network};
use scree_stream::{Receiver, Sender, Stop};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tonic::service::Routes;
use tonic::transport::Server;

use self::admin::Admin;
use self::driver::{Driver, Role};
use self::exclusions::Exclusions;
use self::papers::Papers;
use self::watch::Watch;
pub use self::watch::{Finding, Health, Summary};
use crate::access::{Access, Door, for_admins};
use crate::config::bind;
use crate::{Config, reload};

/// A client that vanished without closing gives its calls back after twice this.
const CLIENT_PING_GAP: Duration = Duration::from_secs(60);
const STATE_CHECK_GAP: Duration = Duration::from_millis(500);

/// Opens a data folder for this process alone.
pub fn lock_data(path: &Path) -> Result<Arc<dyn Disk>> {
    Ok(Arc::new(Folder::lock(path).context("cannot use the data folder")?))
}

/// Whether an endpoint would start on a data folder, which may be in use or may not exist yet.
pub fn check_data(path: &Path, charter: &Verified<Charter>) -> Result<()> {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    markers::check(&entries.map(|entry| entry.file_name().to_string_lossy().into_owned()).collect::<Vec<_>>(), charter)
}

/// Runs the endpoint that `config` describes, with its mesh loop on the calling thread. `on_ready` is called once it
/// has recovered its log and listens on all its addresses.
pub fn run_endpoint(
    config: &Config,
    identity: Identity,
    wire: impl Network,
    disk: Arc<dyn Disk>,
    on_ready: impl FnOnce(),
) -> Result<()> {
    let papers = Papers::new(config.endpoint()?, identity.charter.clone(), disk.clone())?;
    let (endpoint, Identity { charter, key, .. }) = (config.endpoint()?, identity.clone());
    let port = Port::new(charter.clone(), key.clone(), endpoint.mesh.clone(), rand::random());
    let mesh = EventLoop::new(port, wire, identity);
    let exclusions = Exclusions::start(disk.clone(), mesh.handle())?;
    let unreadable = || format!("cannot open the log in {}", endpoint.data.display());
    let (node, settings, seed) = (charter.node, endpoint.stream.clone(), rand::random());
    if node == NodeId::SENDER {
        let (sender, store) = Sender::open(disk, &charter, key, settings, seed).with_context(unreadable)?;
        let driver =
            Driver::start(submit::Sending::new(sender, &endpoint.stream), &store, mesh.handle(), mesh.clock())?;
        serve(config, papers, submit::service(driver.clone()), driver, exclusions, mesh, on_ready)
    } else {
        let (receiver, store) = Receiver::open(disk, &charter, key, settings, seed).with_context(unreadable)?;
        let driver = Driver::start(read::Receiving::new(receiver), &store, mesh.handle(), mesh.clock())?;
        serve(config, papers, read::service(driver.clone(), store), driver, exclusions, mesh, on_ready)
    }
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
    let (config, access) = (config.endpoint()?, papers.access.clone());
    let watch = Watch::new(papers.clone(), driver.clone(), exclusions.clone(), &config.data);
    let api = watch.add_grpc_services(api)?;
    let admin = Admin::new(watch.clone(), exclusions.clone(), papers);
    let _clients =
        start_service(config.api, ("clients", R::CLIENT_THREADS), access.clone(), |door| serve_grpc(door, api))?;
    let operators =
        start_service(config.admin, ("operators", 1), access.clone(), |door| for_admins(door, admin.routes()))?;
    operators.spawn(watch.run(mesh.handle()));
    operators.spawn(leave_mesh_once_fenced(driver.clone(), mesh.handle()));
    let scheme = if access.is_some() { "https" } else { "http" };
    tracing::info!(api = %config.api, admin = %format_args!("{scheme}://{}", config.admin), "serving");
    on_ready();
    let mut events = Vec::new();
    mesh.run(|port, _| {
        while let Some(event) = port.poll_event() {
            match event {
                Event::Convicted(conviction) => exclusions.record(*conviction),
                event => events.push(event),
            }
        }
        if !events.is_empty() {
            driver.handle_events(events.drain(..));
        }
    })
    .context("the mesh loop failed")?;
    // Only a fenced sender gets here. It stays to tell its clients and its operator why.
    loop {
        std::thread::park();
    }
}

/// Serves on threads of its own.
fn start_service<F: Future<Output: Send> + Send + 'static>(
    address: SocketAddr,
    (callers, threads): (&str, usize),
    access: Option<Arc<Access>>,
    serve: impl FnOnce(Door) -> F,
) -> Result<Runtime> {
    let runtime = Builder::new_multi_thread().worker_threads(threads).thread_name(callers).enable_all().build()?;
    let _context = runtime.enter();
    let listener = bind(address, callers)?;
    listener.set_nonblocking(true)?;
    runtime.spawn(serve(Door::open(TcpListener::from_std(listener)?, access)?));
    Ok(runtime)
}

async fn serve_grpc(clients: Door, api: Routes) {
    let mut server = Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .http2_keepalive_interval(Some(CLIENT_PING_GAP))
        .http2_keepalive_timeout(Some(CLIENT_PING_GAP));
    if let Err(error) = server.add_routes(api).serve_with_incoming(clients).await {
        tracing::error!("the API has failed: {error}");
    }
}

/// Relays cannot tell a fenced sender from its successor, whose links and packets it would otherwise go on taking.
async fn leave_mesh_once_fenced<R: Role>(driver: Arc<Driver<R>>, mesh: Handle<Port>) {
    while driver.report().stop != Some(Stop::Fenced) {
        tokio::time::sleep(STATE_CHECK_GAP).await;
    }
    mesh.stop();
}
