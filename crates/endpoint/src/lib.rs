//! The sender or the receiver as a running process.
//!
//! The stream's machine sits behind a lock, and whichever thread has news for it feeds it: the gRPC threads, the two
//! disk threads, those that hear the other members, or the one that brings it what the mesh has delivered and the time.
//! Nobody holds the lock across IO.
#![forbid(unsafe_code)]

pub mod access;
mod admin;
mod call_error;
mod driver;
mod finding;
mod folders;
mod gauge;
mod grpc;
mod hosted;
mod intake_switch;
mod kafka;
mod known_streams;
mod lag;
mod leadership;
mod member;
mod opener;
mod papers;
mod receiving;
mod seldom;
mod sending;
mod service;
mod site;
mod stream;
mod term;
mod watch;

use std::sync::Arc;

use anyhow::{Context, Result};
use scree_base::NodeId;
use scree_group_net::Hub;
use scree_net::{Identity, Network};
use scree_node::courier::Courier;
use scree_node::{Config, config, reload};
use tokio::sync::watch::channel;

pub use self::admin::site_status::STREAM_FINDINGS;
pub use self::folders::data::{
    anchor_path, check_data, lock_anchor, lock_data, lock_folders, lock_members_anchor, lock_members_folders,
    lock_used_anchor, make_units_anchor,
};
pub use self::folders::growth::starts_as_member;
pub use self::folders::hung::without_hung_folders;
pub use self::folders::rehearsal::rehearse_start;
pub use self::folders::shown_stop::last_shown_stop;
use self::hosted::Hosted;
use self::kafka::Gate;
use self::opener::Opener;
use self::site::case_post::CasePost;
use self::site::fence;
use self::site::peers::Peers;
pub use self::site::premises::Folders;
use self::site::premises::Tenant;
pub use self::watch::{
    Answers, Finding, Group, Health, StreamSummary, Summary, UNCOPIED_EVIDENCE, VERDICT_WAIT_MAX, warning,
};
use crate::access::{Guests, for_admins};

/// Half of the cores, within these. One receipt is answered on dozens of calls, and a message that has a request to
/// itself takes 100 µs of these threads (`journal/clients-threads.md`).
const CLIENT_THREADS_MIN: usize = 2;
const CLIENT_THREADS_MAX: usize = 6;

/// Runs the endpoint that `config` describes, with its mesh loop on the calling thread. `on_ready` is called once it
/// has tried to open its streams, and listens on all its addresses.
pub fn run_endpoint(
    config: &Config,
    identity: Identity,
    network: impl Network,
    courier: Courier,
    folders: Folders,
    on_ready: impl FnOnce(),
) -> Result<()> {
    if identity.charter.is_group(config.node) {
        tracing::warn!("this endpoint must catch up alone first; restart it once it has, to join its group");
    }
    serve(config, identity, (network, courier), folders, None, on_ready)
}

/// The same for a member of a group. While `is_isolated` says so, it and its peers are silent to each other.
pub fn run_member(
    config: &Config,
    identity: Identity,
    network: impl Network,
    courier: Courier,
    folders: Folders,
    is_isolated: impl Fn() -> bool + Send + Sync + 'static,
    on_ready: impl FnOnce(),
) -> Result<()> {
    let address = config.group_address(&identity.charter).context("the charter names no group")?;
    let socket = config::bind(address, "the other members")?;
    let peers = Peers::new(Hub::listen(&identity.key, socket)?, is_isolated);
    peers.vetting().is_restored = scree_node::original::is_copy(config, &identity.charter);
    serve(config, identity, (network, courier), folders, Some(peers), on_ready)
}

fn serve(
    config: &Config,
    identity: Identity,
    (network, courier): (impl Network, Courier),
    folders: Folders,
    peers: Option<Arc<Peers>>,
    on_ready: impl FnOnce(),
) -> Result<()> {
    let (node, endpoint, is_member) = (config.node, config.endpoint()?, peers.is_some());
    scree_node::process::return_freed_memory()?;
    let mesh = site::mesh::open(config, &identity, network, is_member)?;
    let tenant = Tenant {
        config: config.clone(),
        identity: identity.clone(),
        mesh_endpoint: mesh.handle(),
        peers: peers.clone(),
    };
    let premises = tenant.open(folders.of_main)?;
    let (papers, exclusions) = (premises.papers.clone(), premises.exclusions.clone());
    let (hosted, carrier, planned) = Hosted::plan(config, &identity, papers.known.clone())?;
    let hosted = Arc::new(hosted);

    // A receiver that has its exclusions only in memory must not say that it has stored any.
    let (in_session, may_speak) = (hosted.clone(), node.end() == NodeId::SENDER || premises.folders.is_ok());
    let session = move || in_session.first_session().filter(|_| may_speak);
    let case_post =
        CasePost::start(&identity.charter, exclusions.clone(), papers.access.clone(), mesh.handle(), session)?;
    let reloader = reload::Unstarted::new(courier);

    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).thread_name("watch").enable_all().build()?;
    let for_clients = (papers.access.clone(), Guests::of_api(node.end(), hosted.has_several()));
    let ((entrance, api), (threads, client_threads)) = (channel(None), channel(None));
    let budget = Arc::<service::Budget>::default();
    charge_names(hosted.clone(), budget.clone())?;
    if !is_member && hosted.has_several() {
        fence::show_presence(&hosted, &mesh.handle());
    }
    let opener = Opener {
        tenant,
        premises,
        gate: Gate { listener: for_clients.clone(), api, budget: budget.clone() },
        hosted: hosted.clone(),
        lock_folders: folders.lock,
        clock: mesh.clock(),
        reloader: reloader.handle.clone(),
        client_threads,
        runtime: runtime.handle().clone(),
    };
    opener.start(planned)?;
    let (reloaded, streams, mesh_endpoint) = (papers.clone(), hosted.clone(), mesh.handle());
    let reloader = reloader.start(config, identity, move |config, identity| {
        reloaded.reload(config, identity, &*streams, &mesh_endpoint)
    })?;
    site::mesh::release_once_informed(&reloader, mesh.handle(), peers.clone())?;
    if !is_member {
        runtime.spawn(fence::leave_once_passed_over(hosted.clone(), mesh.handle()));
        receiving::farewell::leave_before_termination(config, hosted.clone())?;
    }

    let for_operators = (papers.access.clone(), Guests::of_admin());
    let _operators = service::start(endpoint.admin, ("operators", 1), for_operators, |listener| {
        let (routes, hosted) = (admin::site::routes(hosted.clone(), papers.clone(), reloader), hosted.clone());
        async move {
            member::await_first_contact(&hosted).await;
            for_admins(listener, routes).await
        }
    })?;
    let api = grpc::health::add_to(grpc::services(hosted.clone()), hosted.clone(), papers.clone(), peers)?;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let count = (cores / 2).clamp(CLIENT_THREADS_MIN, CLIENT_THREADS_MAX);
    let clients = service::start(endpoint.api, ("clients", count), for_clients, |listener| {
        entrance.send_replace(Some(listener.admitted.clone()));
        tokio::spawn(service::grpc(listener, api, budget))
    })?;
    threads.send_replace(Some(clients.handles()));
    let scheme = if papers.access.is_some() { "https" } else { "http" };
    tracing::info!(api = %endpoint.api, admin = %format_args!("{scheme}://{}", endpoint.admin), "serving");
    on_ready();
    site::mesh::run(mesh, carrier, &exclusions, &case_post, &hosted)?;
    // Only a fenced endpoint gets here. It stays to tell its clients and its operator why.
    loop {
        std::thread::park();
    }
}

/// On a thread of its own, since a stream's lock may be held for long.
fn charge_names(hosted: Arc<Hosted>, budget: Arc<service::Budget>) -> std::io::Result<()> {
    let charge = move || {
        loop {
            budget.charge_names(hosted.open().map(|open| open.service.names()).sum());
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
    };
    std::thread::Builder::new().name("names".into()).spawn(charge).map(drop)
}
