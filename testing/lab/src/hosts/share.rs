//! One host's part: founds and starts its nodes, then takes fault events from the injector and gives back counts.

use std::collections::{BTreeSet, VecDeque};
use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use scree_base::{NodeId, PublicKey, SecretKey};
use scree_faults::{Disk, read_topology};
use scree_mesh::Settings;
use tokio::sync::oneshot::error::TryRecvError;

use super::channel::{Channel, Reply, Request};
use super::told::Told;
use super::{Files, HostList, Secret};
use crate::injector::{Boards, Fleet, Order, Outcome, Storage};
use crate::usage::MachineUsage;
use crate::{Interrupt, Retention, clock};

/// The injector needs one, and more only while its earlier calls time out. Further callers are hung up on.
const CALLS_MAX: usize = 16;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    files: Files,
    /// This host's place in the list, from 0.
    #[arg(long)]
    index: usize,
    #[arg(long, value_name = "FILE")]
    topology: PathBuf,
    /// Gets a folder for each node.
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    retention: Retention,
    /// The endpoints' mesh settings, such as '{"fast_router":false}'.
    #[arg(long, value_name = "JSON", default_value = "{}")]
    #[arg(value_parser = |text: &str| serde_json::from_str::<Settings>(text))]
    settings: Settings,
    /// Joins a run that is under way, in place of a member's host that was lost.
    #[arg(long, value_name = "DISK")]
    again: Option<Again>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Again {
    /// With what --dir still holds, as after a power cut.
    Kept,
    /// On a new --dir, which gets only the member's key and config.
    Empty,
}

/// What the threads that talk to the injector share.
struct Desk {
    key: SecretKey,
    injector: PublicKey,
    /// As in [`Reply`].
    incarnation: u64,
    dir: PathBuf,
    boards: Boards,
    orders: mpsc::Sender<Order>,
}

/// Returns on SIGTERM or SIGINT. The nodes end with this process.
pub fn serve(args: &Args) -> Result<()> {
    scree_node::process::raise_file_limit()?;
    let (interrupt, dir) = (Interrupt::catch()?, std::path::absolute(&args.dir)?);
    let (secret, (mut topology, members)) = (Secret::read(&args.files.secret)?, read_topology(&args.topology)?);
    let list = HostList::read(&args.files.list, topology.relays, members)?;
    let address = *list.hosts().get(args.index).context("--index is beyond the end of the host list")?;
    let nodes = list.share(args.index);
    // A relay needs only its own links, and the mesh may have millions.
    if nodes.iter().all(|node| node.is_relay()) {
        topology.links.retain(|(a, b)| nodes.contains(a) || nodes.contains(b));
        topology.links.shrink_to_fit();
    }
    if args.again.is_none_or(|disk| disk == Again::Empty) {
        let plan = args.retention.plan(&topology, members, |node, service| Ok(list.address(node, service)))?;
        found(&dir, &scree::Plan { mesh: args.settings.clone(), ..plan }, &secret, &nodes)?;
    }
    if let Some(disk) = args.again {
        ensure!(list.is_in_group(args.index), "only the host of a group's member can join a run --again");
        for storage in nodes.iter().map(|&node| Storage::of(&dir, node, members)) {
            if disk == Again::Empty { storage.install(Disk::Empty)? } else { storage.forget_unsynced()? }
        }
    }
    let fleet = Fleet::start(&dir, &topology, members, &nodes)?;

    let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    let (orders, inbox) = mpsc::channel();
    let (key, injector) = (secret.host(args.index), secret.injector().public().signing);
    let desk = Arc::new(Desk { key, injector, incarnation: rand::random(), dir, boards: fleet.boards(), orders });
    std::thread::spawn(move || desk.take_calls(&listener));
    println!("{} nodes are up, and await the injector on {address}.", nodes.len());
    fleet.obey(&inbox, &interrupt)
}

fn found(dir: &Path, plan: &scree::Plan, secret: &Secret, nodes: &BTreeSet<NodeId>) -> Result<()> {
    let key_of = &|node| secret.node(node);
    let secrets = scree::Secrets { root: secret.root(), key_of, stream_seed: secret.stream_seed() };
    scree::init_share(dir, plan, secrets, nodes)?;

    // A corrupt relay looks for its accomplices' keys in their folders, wherever they run.
    let links = plan.topology.links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]);
    let abroad = links.filter(|(own, other)| nodes.contains(own) && !nodes.contains(other) && other.is_relay());
    for relay in abroad.map(|(_, other)| other).collect::<BTreeSet<_>>() {
        let path = scree_node::key_path(dir, relay);
        fs::create_dir_all(path.with_file_name(""))?;
        scree_node::key_file::write_secret(&path, &secret.node(relay))?;
    }
    Ok(())
}

impl Desk {
    fn take_calls(self: Arc<Self>, listener: &TcpListener) {
        // Each call's thread holds a clone.
        for socket in listener.incoming().flatten().filter(|_| Arc::strong_count(&self) <= CALLS_MAX) {
            let desk = self.clone();
            std::thread::spawn(move || desk.converse(socket).inspect_err(|error| eprintln!("A call ended: {error:#}")));
        }
    }

    fn converse(&self, socket: TcpStream) -> Result<()> {
        let mut channel = Channel::answer(socket, &self.key, &self.injector)?;
        let (mut told, mut foretold) = (Told::default(), VecDeque::new());
        loop {
            let reply = self.reply_to(channel.receive()?, &mut told, &mut foretold)?;
            channel.send(&reply)?;
        }
    }

    fn reply_to(&self, request: Request, told: &mut Told, foretold: &mut VecDeque<Outcome>) -> Result<Reply> {
        let (mut failure, mut lag) = (None, Duration::ZERO);
        for batch in request.batches {
            let make = if batch.is_foretold { Order::foretold } else { Order::new };
            let (order, outcome) = make(batch.events.into(), Duration::from_nanos(batch.at_ns));
            ensure!(self.orders.send(order).is_ok(), "the host is shutting down");
            if batch.is_foretold {
                foretold.push_back(outcome);
            } else {
                failure = failure.or(outcome.blocking_recv()?.err());
            }
        }
        while let Some(outcome) = foretold.front_mut() {
            match outcome.try_recv() {
                Err(TryRecvError::Empty) => break,
                outcome => match outcome? {
                    Ok(late) => lag = lag.max(late),
                    Err(trouble) => failure = failure.or(Some(trouble)),
                },
            }
            foretold.pop_front();
        }
        Ok(Reply {
            incarnation: self.incarnation,
            failure: failure.map(|failure| failure.to_string()),
            lag_ns: clock::to_nanos(lag),
            counts: request.wants_counts.then(|| told.news(self.boards.reports(), request.wants_usage)),
            usage: request.wants_usage.then(|| MachineUsage::measure(&self.boards.reports(), &self.dir)),
            clock_ns: clock::to_nanos(clock::now()),
        })
    }
}
