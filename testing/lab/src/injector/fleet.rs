//! The nodes on this machine, and what each event does to them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::sys::personality::{self, Persona};
use rustix::process::{Signal, WaitId, WaitIdOptions, waitid};
use scree_attack::{Gang, Informer};
use scree_base::{NodeId, Topology};
use scree_faults::{Corruption, Disk, Fault, Lines, LinkChange, Links, Members, Unsynced};

use super::order::{Agenda, Boards, Failure, Order};
use super::process::Process;
use super::storage::Storage;
use crate::board::{Condition, Gauge, Memory};
use crate::{Interrupt, clock, kernel};

/// How stale the pid of a node that died by itself can be.
const REAP_GAP: Duration = Duration::from_millis(100);
/// The injector is not told the load, so the gang reckons with that of the main job, or what the links leave of it.
const OFFERED_MBIT_S: f64 = 40_000.0 * 1024.0 * 8e-6;

pub struct Fleet {
    pub network: Option<Arc<kernel::Network>>,
    dir: PathBuf,
    members: Members,
    /// As [`Members::neighbours`] gives them.
    neighbours: Vec<Vec<NodeId>>,
    processes: BTreeMap<NodeId, Process>,
    lines: Lines,
    informer: Informer,
}

/// What a node will be like once the events so far have been applied.
struct Prospect {
    alive: bool,
    has_snapshot: bool,
}

impl Fleet {
    /// `topology` need only have the links of `nodes`. Events may also name their neighbours on other hosts.
    pub fn start(dir: &Path, topology: &Topology, members: Members, nodes: &BTreeSet<NodeId>) -> Result<Fleet> {
        let neighbours = members.neighbours(topology);
        let lines = Memory::create(Lines::words(neighbours.len()))?;
        let gang = Memory::create(Gang::words(neighbours.len()))?;
        let process = |&node: &NodeId| {
            Ok((node, Process::new(dir, node, neighbours[node.end().index()].len(), lines.path(), gang.path())?))
        };
        let processes = nodes.iter().map(process).collect::<Result<_>>()?;
        let informer = Informer::new(Gang::new(Arc::new(gang)), topology.neighbours(), OFFERED_MBIT_S);
        let mut fleet = Fleet {
            network: None,
            dir: dir.to_owned(),
            members,
            processes,
            neighbours,
            lines: Lines::in_memory(lines),
            informer,
        };
        for (node, peer) in fleet.own_links().filter(|(_, peer)| !nodes.contains(peer)) {
            fleet.update_link(node, peer, |condition| condition.peer_abroad = true);
        }
        if let Some(settings) = kernel::Settings::from_environment()? {
            fleet.start_network(settings)?;
        }
        if fleet.own_links().all(|(_, peer)| nodes.contains(&peer)) {
            share_code_addresses();
        }
        // The endpoints come last, so that their first dials find someone.
        let (relays, endpoints): (Vec<NodeId>, Vec<NodeId>) = nodes.iter().partition(|node| node.is_relay());
        fleet.revive(&relays, Disk::Kept)?;
        fleet.revive(&endpoints, Disk::Kept)?;
        Ok(fleet)
    }

    pub fn boards(&self) -> Boards {
        Boards(self.processes.iter().map(|(&node, process)| (node, process.board.clone())).collect())
    }

    /// Applies one list of events at a time. Call it on the thread that started the nodes, to which they are tied.
    pub fn obey(mut self, orders: &Receiver<Order>, interrupt: &Interrupt) -> Result<()> {
        let mut agenda = Agenda::default();
        while !interrupt.is_raised() {
            let patience = agenda.next_at().map_or(REAP_GAP, |at| at.saturating_sub(clock::now()).min(REAP_GAP));
            let arrival = match orders.recv_timeout(patience) {
                Err(RecvTimeoutError::Disconnected) => bail!("nothing listens for events any more"),
                arrival => arrival.ok(),
            };
            for order in agenda.take_due(clock::now(), arrival) {
                order.answer(|faults, at| self.inject(faults, at));
            }
            self.reap();
        }
        Ok(())
    }

    fn start_network(&mut self, settings: kernel::Settings) -> Result<()> {
        let firsts = self.processes.keys().filter(|node| node.seat() == 0);
        ensure!(firsts.count() == self.neighbours.len(), "the kernel network needs all nodes on one host");
        let neighbours = |node: NodeId| self.neighbours[node.end().index()].clone();
        let nodes = self.processes.iter().map(|(&node, process)| (node, process.board.clone(), neighbours(node)));
        let network = kernel::Network::start(settings, nodes.collect(), self.lines.clone())?;
        self.processes.iter_mut().for_each(|(&node, process)| process.namespace = Some(network.namespace_path(node)));
        self.network = Some(network);
        Ok(())
    }

    fn inject(&mut self, faults: &[Fault], at: Duration) -> Result<(), Failure> {
        let mut prospects = BTreeMap::new();
        for (number, fault) in (1..).zip(faults) {
            self.check(fault, &mut prospects).with_context(|| format!("event {number}")).map_err(Failure::Refused)?;
        }
        let key_of = |relay| scree_node::key_file::read_secret(&scree_node::key_path(&self.dir, relay)).ok();
        faults.iter().for_each(|fault| self.informer.handle_fault(fault, key_of));
        self.informer.flush();
        faults.iter().try_for_each(|fault| self.apply(fault, at)).map_err(Failure::Broken)
    }

    /// Reports the nodes that have died by themselves. They stay down.
    fn reap(&mut self) {
        let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        if let Ok(Some(_)) = waitid(WaitId::All, peek) {
            self.processes.values_mut().filter_map(Process::reap).for_each(|obituary| eprintln!("{obituary}"));
        }
    }

    fn check(&self, fault: &Fault, prospects: &mut BTreeMap<NodeId, Prospect>) -> Result<()> {
        fault.check(&self.neighbours, self.members)?;
        for (node, process) in self.own(fault.nodes()) {
            let prospect = prospects.entry(node).or_insert_with(|| Prospect {
                alive: process.is_alive(),
                has_snapshot: self.storage(node).has_snapshot(),
            });
            match *fault {
                Fault::Kill { .. } | Fault::Stop { .. } => prospect.alive = false,
                Fault::Snapshot { .. } => prospect.has_snapshot = true,
                Fault::Start { disk, .. } => {
                    ensure!(!prospect.alive || disk == Disk::Kept, "{node} must be killed before its disk is replaced");
                    ensure!(prospect.has_snapshot || disk != Disk::Snapshot, "there is no snapshot of {node}");
                    prospect.alive = true;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn apply(&mut self, fault: &Fault, at: Duration) -> Result<()> {
        match fault {
            Fault::Corrupt { relays, corruption } => self.change_sides(relays, Some(*corruption))?,
            Fault::Heal { relays } => self.change_sides(relays, None)?,
            Fault::LinkDown { links } => self.change_links(links, LinkChange::Down, at),
            Fault::LinkUp { links } => self.change_links(links, LinkChange::Up, at),
            Fault::Flap { links, flap } => self.change_links(links, LinkChange::Flap(*flap), at),
            Fault::Shape { links, shape } => self.change_links(links, LinkChange::Shape(*shape), at),
            Fault::Line { nodes, mbit_s } => {
                self.members.on_lines(nodes).for_each(|node| self.lines.set(node, *mbit_s))
            }
            Fault::Kill { nodes, unsynced } => self.kill(nodes, *unsynced)?,
            Fault::Pause { nodes } => {
                self.signal(nodes, Signal::STOP)?;
                self.own(nodes).try_for_each(|(_, process)| process.await_stop())?;
            }
            Fault::Resume { nodes } => self.signal(nodes, Signal::CONT)?,
            Fault::Snapshot { nodes } => {
                self.own(nodes).try_for_each(|(node, _)| self.storage(node).take_snapshot())?
            }
            Fault::Start { nodes, disk } => self.revive(nodes, *disk)?,
            Fault::Stop { nodes } => {
                [Signal::TERM, Signal::CONT].into_iter().try_for_each(|signal| self.signal(nodes, signal))?;
                self.await_each(nodes, Process::await_exit)?;
            }
            Fault::Isolate { nodes } => self.set_gauges(nodes, Gauge::Isolated, 1),
            Fault::Rejoin { nodes } => self.set_gauges(nodes, Gauge::Isolated, 0),
            Fault::Handover { nodes } => self.own(nodes).try_for_each(|(_, process)| process.hand_over())?,
            Fault::SlowSyncs { nodes, ms } => self.set_gauges(nodes, Gauge::SyncMs, (*ms).into()),
        }
        Ok(())
    }

    fn set_gauges(&self, nodes: &[NodeId], gauge: Gauge, value: u64) {
        self.own(nodes).for_each(|(_, process)| process.board.set(gauge, value));
    }

    fn change_sides(&self, relays: &[NodeId], orders: Option<Corruption>) -> Result<()> {
        for (_, process) in self.own(relays) {
            if orders.is_some() || process.board.orders().get().is_some() {
                process.board.orders().update(|old| *old = orders);
                process.ring()?;
            }
        }
        Ok(())
    }

    fn change_links(&self, links: &Links, change: LinkChange, at: Duration) {
        let apply = |ends: (_, _)| self.update_link(ends.0, ends.1, |condition| condition.change(ends, at, change));
        match links {
            Links::Pairs(pairs) => pairs
                .iter()
                .flat_map(|&(a, b)| [(a, b), (b, a)])
                .flat_map(|link| self.members.links(link))
                .for_each(apply),
            Links::All => self.own_links().for_each(apply),
        }
    }

    /// The links fall silent first, so that no neighbour hears of a power cut.
    fn kill(&mut self, nodes: &[NodeId], unsynced: Unsynced) -> Result<()> {
        let unpowered = if unsynced == Unsynced::Lost { nodes } else { &[] };
        unpowered.iter().for_each(|&node| self.update_links_to(node, |condition| condition.peer_unpowered = true));
        self.signal(nodes, Signal::KILL)?;
        self.await_each(nodes, Process::await_end)?;
        Ok(self.own(unpowered).try_for_each(|(node, _)| self.storage(node).cut_power())?)
    }

    fn revive(&mut self, nodes: &[NodeId], disk: Disk) -> Result<()> {
        for &node in nodes {
            self.update_links_to(node, |condition| condition.peer_unpowered = false);
            let storage = self.storage(node);
            if let Some(process) = self.processes.get_mut(&node).filter(|process| !process.is_alive()) {
                storage.install(disk).with_context(|| format!("cannot replace the disk of {node}"))?;
                process.spawn()?;
            }
        }
        self.await_each(nodes, Process::await_start)
    }

    fn signal(&self, nodes: &[NodeId], signal: Signal) -> Result<()> {
        self.own(nodes).try_for_each(|(_, process)| process.signal(signal))
    }

    fn await_each(&mut self, nodes: &[NodeId], wait: fn(&mut Process) -> Result<()>) -> Result<()> {
        nodes.iter().try_for_each(|node| self.processes.get_mut(node).map_or(Ok(()), wait))
    }

    /// Changes what each neighbour's board says of `peer`.
    fn update_links_to(&self, peer: NodeId, change: impl Fn(&mut Condition)) {
        self.neighbours[peer.end().index()].iter().for_each(|&node| self.update_link(node, peer, &change));
    }

    fn update_link(&self, node: NodeId, peer: NodeId, change: impl FnOnce(&mut Condition)) {
        if let Some(process) = self.processes.get(&node) {
            let rank = self.neighbours[node.end().index()].binary_search(&peer).expect("the link was checked");
            process.board.link(rank).update(change);
        }
    }

    /// Those of `nodes` that run here.
    fn own<'a>(&'a self, nodes: &'a [NodeId]) -> impl Iterator<Item = (NodeId, &'a Process)> {
        nodes.iter().filter_map(|node| Some((*node, self.processes.get(node)?)))
    }

    /// Each node that runs here, with each of its neighbours.
    fn own_links(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.processes
            .keys()
            .flat_map(|&node| self.neighbours[node.end().index()].iter().map(move |&peer| (node, peer)))
    }

    fn storage(&self, node: NodeId) -> Storage {
        Storage::of(&self.dir, node, self.members)
    }
}

/// Has all nodes load the program at one address. Hundreds take turns on each core, and so they share what its branch
/// predictor has learnt, which saves a twelfth of their time. A container may forbid it.
fn share_code_addresses() {
    personality::get().and_then(|persona| personality::set(persona | Persona::ADDR_NO_RANDOMIZE)).ok();
}
