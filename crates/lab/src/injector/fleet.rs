//! All nodes of a mesh, and what each event does to them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, WaitId, WaitIdOptions, waitid};
use scree_base::{NodeId, Topology};
use scree_faults::{Corruption, Disk, Fault, LinkChange, Links, Unsynced};

use super::process::Process;
use super::storage::Storage;
use crate::board::{Allegiance, Board, Condition, Gauge};
use crate::clock;

pub struct Fleet {
    dir: PathBuf,
    /// Both by [`NodeId::index`].
    neighbours: Vec<Vec<NodeId>>,
    processes: Vec<Process>,
}

pub enum Failure {
    /// The events make no sense, and none was applied.
    Refused(anyhow::Error),
    /// The machine or a node let us down part of the way through.
    Broken(anyhow::Error),
}

/// What a node will be like once the events so far have been applied.
struct Prospect {
    alive: bool,
    has_snapshot: bool,
}

impl Fleet {
    pub fn start(dir: &Path, topology: &Topology) -> Result<Fleet> {
        let neighbours = topology.neighbours();
        let processes = topology.nodes().map(|node| Process::new(dir, node, neighbours[node.index()].len()));
        let mut fleet = Fleet { dir: dir.to_owned(), processes: processes.collect::<Result<_>>()?, neighbours };
        // The endpoints come last, so that their first dials find someone.
        let (relays, endpoints): (Vec<_>, Vec<_>) = topology.nodes().partition(|node| node.is_relay());
        fleet.revive(&relays, Disk::Kept)?;
        fleet.revive(&endpoints, Disk::Kept)?;
        Ok(fleet)
    }

    pub fn boards(&self) -> Arc<[Arc<Board>]> {
        self.processes.iter().map(|process| process.board.clone()).collect()
    }

    pub fn inject(&mut self, faults: &[Fault]) -> Result<(), Failure> {
        let mut prospects = BTreeMap::new();
        for (number, fault) in (1..).zip(faults) {
            self.check(fault, &mut prospects).with_context(|| format!("event {number}")).map_err(Failure::Refused)?;
        }
        faults.iter().try_for_each(|fault| self.apply(fault)).map_err(Failure::Broken)
    }

    /// Reports the nodes that have died by themselves. They stay down.
    pub fn reap(&mut self) {
        let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        if let Ok(Some(_)) = waitid(WaitId::All, peek) {
            self.processes.iter_mut().filter_map(Process::reap).for_each(|obituary| eprintln!("{obituary}"));
        }
    }

    fn check(&self, fault: &Fault, prospects: &mut BTreeMap<NodeId, Prospect>) -> Result<()> {
        fault.check(&self.neighbours)?;
        for &node in fault.nodes() {
            let prospect = prospects.entry(node).or_insert_with(|| Prospect {
                alive: self.process(node).is_alive(),
                has_snapshot: self.storage(node).has_snapshot(),
            });
            match *fault {
                Fault::Kill { .. } => prospect.alive = false,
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

    fn apply(&mut self, fault: &Fault) -> Result<()> {
        match fault {
            Fault::Corrupt { relays, corruption } => self.turn(relays, Some(*corruption))?,
            Fault::Heal { relays } => self.turn(relays, None)?,
            Fault::LinkDown { links } => self.change_links(links, LinkChange::Down),
            Fault::LinkUp { links } => self.change_links(links, LinkChange::Up),
            Fault::Flap { links, flap } => self.change_links(links, LinkChange::Flap(*flap)),
            Fault::Shape { links, shape } => self.change_links(links, LinkChange::Shape(*shape)),
            Fault::Kill { nodes, unsynced } => self.kill(nodes, *unsynced)?,
            Fault::Pause { nodes } => {
                self.signal(nodes, Signal::STOP)?;
                nodes.iter().try_for_each(|&node| self.process(node).await_stop())?;
            }
            Fault::Resume { nodes } => self.signal(nodes, Signal::CONT)?,
            Fault::Snapshot { nodes } => nodes.iter().try_for_each(|&node| self.storage(node).take_snapshot())?,
            Fault::Start { nodes, disk } => self.revive(nodes, *disk)?,
        }
        Ok(())
    }

    /// The neighbours are not woken: those that are corrupt find the news when they next act.
    fn turn(&self, relays: &[NodeId], orders: Option<Corruption>) -> Result<()> {
        let allegiance = if orders.is_some() { Allegiance::Corrupt } else { Allegiance::Healed };
        for &relay in relays {
            let board = &self.process(relay).board;
            if orders.is_none() && board.orders().get().is_none() {
                continue;
            }
            board.orders().update(|old| *old = orders);
            self.update_links_to(relay, |condition| condition.peer_allegiance = allegiance);
            for &node in self.neighbours[relay.index()].iter().chain([&relay]) {
                self.process(node).board.add(Gauge::Defections, 1);
            }
            self.process(relay).ring()?;
        }
        Ok(())
    }

    fn change_links(&self, links: &Links, change: LinkChange) {
        let at = clock::now();
        let apply = |node, peer| self.update_link(node, peer, |condition| condition.change((node, peer), at, change));
        match links {
            Links::Pairs(pairs) => pairs.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).for_each(|(a, b)| apply(a, b)),
            Links::All => {
                for (index, peers) in self.neighbours.iter().enumerate() {
                    peers.iter().for_each(|&peer| apply(NodeId::from_index(index), peer));
                }
            }
        }
    }

    fn kill(&mut self, nodes: &[NodeId], unsynced: Unsynced) -> Result<()> {
        let unpowered = if unsynced == Unsynced::Lost { nodes } else { &[] };
        unpowered.iter().for_each(|&node| self.update_links_to(node, |condition| condition.peer_unpowered = true));
        self.signal(nodes, Signal::KILL)?;
        nodes.iter().try_for_each(|node| self.processes[node.index()].await_end())?;
        Ok(unpowered.iter().try_for_each(|&node| self.storage(node).cut_power())?)
    }

    fn revive(&mut self, nodes: &[NodeId], disk: Disk) -> Result<()> {
        for &node in nodes {
            if !self.process(node).is_alive() {
                self.storage(node).install(disk).with_context(|| format!("cannot replace the disk of {node}"))?;
                self.update_links_to(node, |condition| condition.peer_unpowered = false);
                self.processes[node.index()].spawn()?;
            }
        }
        nodes.iter().try_for_each(|node| self.processes[node.index()].await_start())
    }

    fn signal(&self, nodes: &[NodeId], signal: Signal) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.process(node).signal(signal))
    }

    /// Changes what each neighbour's board says of `peer`.
    fn update_links_to(&self, peer: NodeId, change: impl Fn(&mut Condition)) {
        self.neighbours[peer.index()].iter().for_each(|&node| self.update_link(node, peer, &change));
    }

    fn update_link(&self, node: NodeId, peer: NodeId, change: impl FnOnce(&mut Condition)) {
        let rank = self.neighbours[node.index()].binary_search(&peer).expect("the link was checked");
        self.process(node).board.link(rank).update(change);
    }

    fn process(&self, node: NodeId) -> &Process {
        &self.processes[node.index()]
    }

    fn storage(&self, node: NodeId) -> Storage {
        Storage::of(&self.dir, node)
    }
}
