//! One node's process: the product's code, above a faulty wire. An endpoint also gets a disk that can lose power, and a
//! relay is a puppet.

use std::ffi::CString;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail};
use scree_attack::Gang;
use scree_base::NodeId;
use scree_endpoint::{Folders, anchor_path, lock_anchor, lock_members_anchor};
use scree_faults::Lines;
use scree_log::{Disk, Folder};
use scree_net::{Dual, EventLoop, Identity, Network, Tcp, TransportKind, Udp};
use scree_node::Config;
use scree_node::courier::Courier;

use crate::board::{Board, Gauge, Memory};
use crate::disk::{Undo, VolatileDisk};
use crate::kernel::{self, Namespace};
use crate::puppet::Puppet;
use crate::route::FaultyRoute;
use crate::tether::Tether;
use crate::wire::{FaultyDatagrams, FaultyWire, Links};

/// Standard input is the doorbell, by which the injector wakes an idle relay.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    tether: Tether,
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    board: PathBuf,
    #[arg(long)]
    lines: PathBuf,
    #[arg(long)]
    gang: PathBuf,
    #[arg(long)]
    namespace: Option<PathBuf>,
    node: NodeId,
}

pub fn run(args: &Args) -> Result<()> {
    args.tether.fasten()?;
    rustix::thread::set_name(&CString::new(format!("scree {}", args.node))?)?;
    if let Some(settings) = kernel::Settings::from_environment()? {
        rustix::thread::sched_setaffinity(None, &settings.placement()?.cores_of(args.node))?;
    }
    scree_node::process::prepare()?;
    crate::stamps::write_if_asked(&args.node.to_string())?;
    let config = Config::load(&scree_node::config_path(&args.dir, args.node))?;
    let (identity, board, only) = (config.identity()?, Arc::new(Board::open(&args.board)?), forced_transport()?);
    if let Some(path) = &args.namespace {
        let namespace = Namespace::open(path)?;
        let mut sockets = namespace.visit(|| listen(&config, &identity))??;
        let outside = if args.node.is_relay() { namespace.enter().map(|()| None)? } else { Some(namespace) };
        let namespace = outside.as_ref().map(|_| Namespace::open(path)).transpose()?;
        let route = FaultyRoute { board: board.clone(), links: None, namespace };
        let courier = Courier::beside(&mut sockets.0, config.listen, route)?;
        return serve(args, &config, identity, kernel::counted(sockets, board.clone(), outside, only), courier, board);
    }
    let ((mut tcp, udp), lines) = (listen(&config, &identity)?, Lines::in_memory(Memory::open(&args.lines)?));
    let links = Some(Links::new(config.node, identity.charter.neighbours.clone(), board.clone(), lines.clone()));
    let route = FaultyRoute { board: board.clone(), links, namespace: None };
    let courier = Courier::beside(&mut tcp, config.listen, route)?;
    let datagrams = FaultyDatagrams::new(udp, &identity.charter, board.clone(), lines.clone());
    let wire = FaultyWire::new(tcp, &identity.charter, board.clone(), lines);
    serve(args, &config, identity, Dual { wire, datagrams, only }, courier, board)
}

fn listen(config: &Config, identity: &Identity) -> Result<(Tcp, Udp)> {
    let tcp = Tcp::new(config.listen()?, identity)?;
    tcp.wake_on(&std::io::stdin())?;
    let udp = Udp::beside(&tcp)?;
    Ok((tcp, udp))
}

fn serve(
    args: &Args,
    config: &Config,
    identity: Identity,
    network: impl Network,
    courier: Courier,
    board: Arc<Board>,
) -> Result<()> {
    if config.endpoint.is_none() {
        let gang = Gang::new(Arc::new(Memory::open(&args.gang)?));
        let relay = Puppet::new(&identity, args.dir.clone(), board.clone(), gang);
        let mesh = EventLoop::new(relay, network, identity.clone());
        let handle = mesh.handle();
        scree_node::reload::start(config, identity, courier, move |_, identity| {
            handle.reload(identity, Puppet::reload);
            Ok(())
        })?;
        board.add(Gauge::Starts, 1);
        return Ok(mesh.run(|_, _| {})?);
    }
    let (gauges, slowing) = (board.clone(), board.clone());
    let volatile = move |folder, path: &Path| -> Result<Arc<dyn Disk>> {
        Ok(Arc::new(VolatileDisk::new(folder, Undo::beside(path))?.slowed_by(slowing.clone())))
    };
    let on_ready = || gauges.add(Gauge::Starts, 1);
    let is_member = identity.charter.is_group(args.node);
    let lock_folders = move |config: &Config| {
        let data = &config.endpoint()?.data;
        let disk = volatile(Folder::lock(data)?, data)?;
        let anchor = match is_member {
            true => lock_members_anchor(config, &disk)?,
            false => volatile(lock_anchor(config, &disk)?, &anchor_path(config)?)?,
        };
        Ok([disk, anchor])
    };
    let folders = Folders::lock(config, lock_folders)?;
    if is_member {
        let is_isolated = move || board.get(Gauge::Isolated) != 0;
        return scree_endpoint::run_member(config, identity, network, courier, folders, is_isolated, on_ready);
    }
    scree_endpoint::run_endpoint(config, identity, network, courier, folders, on_ready)
}

/// For comparing the two. All nodes inherit the variable from whatever started the lab.
fn forced_transport() -> Result<Option<TransportKind>> {
    // It gains runs on one transport: on a busy machine `field` had a p99 of 2,213 ms held to TCP, and 694 held to
    // QUIC. It is off so that the lab plays the product's default; set it to find out whether a transport is at fault.
    // See journal/shared-lines.md.
    match std::env::var("SCREE_LAB_LINKS").ok().as_deref() {
        None => Ok(None),
        Some("tcp") => Ok(Some(TransportKind::Tcp)),
        Some("quic") => Ok(Some(TransportKind::Quic)),
        Some(other) => bail!("SCREE_LAB_LINKS must be tcp or quic, not {other}"),
    }
}
