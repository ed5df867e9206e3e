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
mod sending;
mod service;
mod site;
mod stream;
mod term;
mod watch;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use scree_base::NodeId;
use scree_group_net::Hub;
use scree_log::Disk;
use scree_mesh::MeshEndpoint;
use scree_net::{Handle, Identity, Network};
use scree_node::courier::Courier;
use scree_node::{Config, config, reload};
use scree_stream::{Receiver, Sender, Stop};

use self::admin::Admin;
pub use self::admin::site_status::STREAM_FINDINGS;
use self::driver::{Driver, Role};
pub use self::folders::data::{
    anchor_path, check_data, lock_anchor, lock_data, lock_folders, lock_members_anchor, lock_members_folders,
    lock_used_anchor, make_units_anchor,
};
pub use self::folders::rehearsal::{rehearse_start, starts_as_member};
pub use self::folders::shown_stop::last_shown_stop;
pub use self::folders::streams::{left_out_streams, stream_config, stream_file};
use self::folders::{OpenLone, rehearsal, upgrade};
use self::hosted::{Hosted, Open, Service};
use self::kafka::{Gate, Kafka};
use self::member::Parts;
pub use self::opener::LockFolders;
use self::opener::Opener;
use self::papers::Papers;
use self::site::case_post::CasePost;
use self::site::exclusions::Exclusions;
use self::site::peers::Peers;
use self::stream::{Site, Stream};
use self::watch::Watch;
pub use self::watch::{
    Answers, Finding, Group, Health, StreamSummary, Summary, UNCOPIED_EVIDENCE, VERDICT_WAIT_MAX, warning,
};
use crate::access::{Guests, Handles, for_admins};

/// How long a fenced endpoint may go on troubling its successor in the mesh.
const STATE_CHECK_GAP: Duration = Duration::from_millis(500);
/// One receipt is answered on dozens of calls, and with one thread the last of them wait a millisecond or two. With more
/// than eight, the busiest producer's thread or the stream's lock is the limit.
const CLIENT_THREADS: RangeInclusive<usize> = 2..=8;

/// Runs the endpoint that `config` describes, with its mesh loop on the calling thread. `on_ready` is called once it
/// has recovered `main`'s log and listens on all its addresses. `lock_folders` is for the other streams.
pub fn run_endpoint(
    config: &Config,
    identity: Identity,
    network: impl Network,
    courier: Courier,
    (folders, lock_folders): ([Arc<dyn Disk>; 2], LockFolders),
    on_ready: impl FnOnce(),
) -> Result<()> {
    if identity.charter.is_group(config.node) {
        tracing::warn!("this endpoint must catch up alone first; restart it once it has, to join its group");
    }
    run(Start { config, identity, courier, folders, lock_folders, peers: None }, network, on_ready)
}

/// The same for a member of a group. While `is_isolated` says so, it and its peers are silent to each other.
pub fn run_member(
    config: &Config,
    identity: Identity,
    network: impl Network,
    courier: Courier,
    (folders, lock_folders): ([Arc<dyn Disk>; 2], LockFolders),
    is_isolated: impl Fn() -> bool + Send + Sync + 'static,
    on_ready: impl FnOnce(),
) -> Result<()> {
    let address = config.group_address(&identity.charter).context("the charter names no group")?;
    let socket = config::bind(address, "the other members")?;
    let peers = Some(Peers::new(Hub::listen(&identity.key, socket)?, is_isolated));
    run(Start { config, identity, courier, folders, lock_folders, peers }, network, on_ready)
}

struct Start<'a> {
    config: &'a Config,
    identity: Identity,
    courier: Courier,
    folders: [Arc<dyn Disk>; 2],
    lock_folders: LockFolders,
    /// Only a member has any.
    peers: Option<Arc<Peers>>,
}

fn run(start: Start, network: impl Network, on_ready: impl FnOnce()) -> Result<()> {
    if start.config.node.end() == NodeId::SENDER {
        serve(start, network, Sender::open, Service::sending, on_ready)
    } else {
        serve(start, network, Receiver::open, Service::receiving, on_ready)
    }
}

fn serve<R: Role>(
    Start { config, identity, courier, folders: [disk, anchor], lock_folders, peers }: Start,
    network: impl Network,
    open_lone: OpenLone<R::End>,
    service: fn(&Stream<R>, &Site) -> Service,
    on_ready: impl FnOnce(),
) -> Result<()> {
    let (hosted, carrier, planned) = Hosted::plan(config, &identity, &*disk)?;
    let lone_anchor = peers.is_none().then(|| anchor.clone());
    let papers = Papers::new(config, identity.charter.clone(), disk.clone(), lone_anchor, hosted.known.clone())?;
    let mesh = site::mesh::open(config, &identity, network, peers.is_some())?;
    let roster = if peers.is_some() { config.group(&identity.charter)? } else { None };
    roster.iter().try_for_each(|_| rehearsal::retire_former_anchor(config, &identity, &*disk, &*anchor))?;
    let (folders, has_room) = ([disk.clone(), anchor.clone()], upgrade::has_spare_room(config, anchor_path(config)?));
    let exclusions = Exclusions::start(folders, has_room, mesh.handle(), peers.clone(), papers.labels.subscribe())?;
    let (hosted, clock) = (Arc::new(hosted), mesh.clock());
    let site = Site {
        config,
        identity: &identity,
        papers: &papers,
        mesh_endpoint: mesh.handle(),
        port: hosted.main_port(),
        clock,
        peers: peers.clone(),
        roster,
    };
    let main = Stream::<R>::start(&site, [disk, anchor], open_lone)?;
    let (service, driver, store) = (service(&main, &site), main.driver.clone(), main.store.clone());
    let kafka = Kafka::open(&site, &main, service.readers())?;
    let front_end = kafka.as_ref().map(Kafka::front_end);

    let in_session = driver.clone();
    let case_post =
        CasePost::start(&identity.charter, exclusions.clone(), mesh.handle(), move || in_session.session())?;

    let (reloaded, streams, mesh_endpoint) = (papers.clone(), hosted.clone(), mesh.handle());
    let reloader = reload::start(config, identity, courier, move |config, identity| {
        reloaded.reload(config, identity, &*streams, &mesh_endpoint)
    })?;
    site::mesh::release_once_informed(&reloader, mesh.handle(), peers.clone())?;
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
    let routes = admin::stream::routes(&main, watch.clone(), papers.intake.clone(), front_end.clone());
    hosted.admit(0, Open { service, watch: watch.clone(), routes });
    let (node, endpoint, access) = (config.node, config.endpoint()?, papers.access.clone());
    let api = watch.add_grpc_services(grpc::services(hosted.clone()))?;
    let admin = Admin::new(watch.clone(), hosted.clone(), driver.clone(), exclusions.clone(), papers.clone());
    let (for_clients, for_operators) =
        ((access.clone(), Guests::of_api(node.end(), hosted.has_several())), (access.clone(), Guests::of_admin()));
    let first_contact = || member::await_first_contact(driver.clone());
    let operators = service::start(endpoint.admin, ("operators", 1..=1), for_operators, |listener| {
        let routes = admin.routes(reloader.clone());
        first_contact().then(|()| for_admins(listener, routes))
    })?;
    let ((entrance, api_entrance), budget) = (tokio::sync::watch::channel(None), Arc::<service::Budget>::default());
    let gate = Gate { listener: for_clients.clone(), api: api_entrance, budget: budget.clone() };
    let opener = Opener {
        gate: gate.clone(),
        site: config.clone(),
        hosted: hosted.clone(),
        lock_folders,
        papers: papers.clone(),
        peers: peers.clone(),
        mesh_endpoint: mesh.handle(),
        clock,
        exclusions: exclusions.clone(),
        reloader,
        operators: operators.first().clone(),
    };
    opener.start(planned)?;
    let clients = service::start(endpoint.api, ("clients", CLIENT_THREADS), for_clients, |listener| {
        entrance.send_replace(Some(listener.admitted.clone()));
        service::grpc(listener, api, budget)
    })?;
    let kafka_clients = gate.listen(config)?.zip(kafka).map(|(port, kafka)| port.serve(kafka));
    let serving = kafka_clients.into_iter().chain([clients.handles()]).flat_map(|threads| threads.0.to_vec());
    let watching = watch.clone().run(mesh.handle(), Handles(serving.collect()));
    operators.first().spawn(first_contact().then(|()| watching));
    operators.first().spawn(leave_mesh_once_fenced(driver.clone(), hosted.clone(), mesh.handle()));
    operators.first().spawn(watch.clone().follow_readers(store));
    if let Some(peers) = peers {
        member::hand_over_before_termination(driver.clone(), hosted.clone(), operators.first().clone())?;
        let (hosted, exclusions, mesh_endpoint) = (hosted.clone(), exclusions.clone(), mesh.handle());
        Parts { node, papers, hosted, peers, driver, mesh_endpoint, exclusions, watch, front_end }
            .join(operators.first().clone())?;
    } else {
        receiving::farewell::leave_before_termination(config, hosted.clone())?;
    }
    let scheme = if access.is_some() { "https" } else { "http" };
    tracing::info!(api = %endpoint.api, admin = %format_args!("{scheme}://{}", endpoint.admin), "serving");
    on_ready();
    site::mesh::run(mesh, carrier, &exclusions, &case_post, &hosted)?;
    // Only a fenced endpoint gets here. It stays to tell its clients and its operator why.
    loop {
        std::thread::park();
    }
}

/// Relays cannot tell a fenced endpoint from its successor, whose links and packets it would otherwise go on taking.
/// A member leaves only for this term, since an operator may overrule the stop while it runs.
async fn leave_mesh_once_fenced<R: Role>(driver: Arc<Driver<R>>, hosted: Arc<Hosted>, mesh: Handle<MeshEndpoint>) {
    loop {
        // Under the lock, so that this cannot come after the start of the next term.
        let is_fenced = driver.inspect(|role, _| {
            let leadership = role.leadership();
            let is_dismissed = leadership.report().stop.is_some_and(Stop::is_dismissal);
            let is_member = leadership.seated.member().is_some();
            if is_dismissed && is_member {
                mesh.call(MeshEndpoint::follow);
            }
            is_dismissed && !is_member
        });
        if is_fenced {
            hosted.fence();
            mesh.stop();
        }
        tokio::time::sleep(STATE_CHECK_GAP).await;
    }
}
