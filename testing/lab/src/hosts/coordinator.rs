//! The one injector of a mesh across hosts.

use std::collections::BTreeMap;
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use scree_base::{NodeId, Topology};
use scree_faults::{Fault, Links};

use super::line::{Errand, Line, Ticket};
use super::{HostList, Secret};
use crate::injector::{Control, NodeReport, Reach};
use crate::usage::MachineUsage;
use crate::{Interrupt, clock};

/// An endpoint of a mesh of 200,000 takes half a minute to found.
const MUSTER_WAIT_MAX: Duration = Duration::from_secs(120);
/// For the last few, if the run may go on without them.
const STRAGGLER_WAIT: Duration = Duration::from_secs(15);
const MUSTER_POLL_GAP: Duration = Duration::from_millis(50);
const EVENTS_WAIT_MAX: Duration = Duration::from_secs(120);
/// A host that takes longer is reported as it last was. The hunter must not wait for the slowest of a thousand.
const COUNTS_WAIT_MAX: Duration = Duration::from_millis(250);
const USAGE_WAIT_MAX: Duration = Duration::from_secs(2);
/// Hosts keep the timeline by their own clocks, so a slow line or a busy injector delays none of it.
const NOTICE: Duration = Duration::from_secs(2);
/// The hunter and the checker ask at the same moment, and one round serves both.
const COUNTS_AGE_MAX: Duration = Duration::from_millis(250);

pub struct Coordinator {
    list: HostList,
    neighbours: Vec<Vec<NodeId>>,
    lines: Vec<Line>,
    counted_at: Mutex<Option<Instant>>,
}

impl Coordinator {
    /// Returns once all hosts have answered, or all but `absent_max` of those with relays.
    pub fn muster(
        list: HostList,
        secret: &Secret,
        topology: &Topology,
        absent_max: usize,
        interrupt: &Interrupt,
    ) -> Result<Coordinator> {
        let open = |(index, &address)| {
            Line::open(address, secret.injector(), secret.host(index).public().signing, list.is_in_group(index))
        };
        let lines = list.hosts().iter().enumerate().map(open).collect();
        let neighbours = list.members().neighbours(topology);
        let coordinator = Coordinator { list, neighbours, lines, counted_at: Mutex::default() };
        let began = Instant::now();
        loop {
            let absent = coordinator.reach().out_of_touch;
            let Some(&first) = absent.first() else { return Ok(coordinator) };
            let is_spare = coordinator.list.share(first).iter().all(|node| node.is_relay());
            if is_spare && absent.len() <= absent_max && began.elapsed() > STRAGGLER_WAIT {
                return Ok(coordinator);
            }
            let (address, trouble) = (coordinator.list.hosts()[first], coordinator.lines[first].news().trouble.clone());
            ensure!(
                began.elapsed() < MUSTER_WAIT_MAX,
                "{} hosts are absent, such as {address}: {trouble}",
                absent.len()
            );
            interrupt.sleep(MUSTER_POLL_GAP)?;
        }
    }

    fn post(&self, faults: &[Fault], ticket: Option<&Ticket>) -> Result<()> {
        let (parts, at) = (self.parts(faults)?, clock::now());
        for (line, part) in self.lines.iter().zip(parts).filter(|(_, part)| !part.is_empty()) {
            line.post(Errand::Events(at, part), ticket);
        }
        Ok(())
    }

    /// One for each host.
    fn parts(&self, faults: &[Fault]) -> Result<Vec<Vec<Fault>>> {
        let mut parts = vec![Vec::new(); self.lines.len()];
        for (number, fault) in (1..).zip(faults) {
            fault.check(&self.neighbours, self.list.members()).with_context(|| format!("event {number}"))?;
            self.split(fault).into_iter().for_each(|(host, part)| parts[host].push(part));
        }
        Ok(parts)
    }

    /// A link concerns the hosts of its ends. A node also concerns those of its neighbours, who may be its accomplices
    /// or have to fall silent with it, and those of its peers, for whom its name may stand.
    fn split(&self, fault: &Fault) -> Vec<(usize, Fault)> {
        let members = self.list.members();
        match fault.link_change() {
            Some((Links::All, _)) => (0..self.lines.len()).map(|host| (host, fault.clone())).collect(),
            Some((Links::Pairs(pairs), change)) => {
                let shares = self.deal(pairs, |(a, b)| members.of(a).chain(members.of(b)).collect()).into_iter();
                shares.map(|(host, pairs)| (host, Fault::of_links(Links::Pairs(pairs), change))).collect()
            }
            None => {
                let shares = self.deal(fault.nodes(), |node| {
                    self.neighbours[node.end().index()].iter().copied().chain(members.of(node)).collect()
                });
                shares.into_iter().map(|(host, nodes)| (host, fault.with_nodes(nodes))).collect()
            }
        }
    }

    /// Gives each item once to every host that runs a node which it concerns.
    fn deal<T: Copy + PartialEq>(&self, items: &[T], concerns: impl Fn(T) -> Vec<NodeId>) -> BTreeMap<usize, Vec<T>> {
        let mut shares: BTreeMap<usize, Vec<T>> = BTreeMap::new();
        for &item in items {
            for node in concerns(item) {
                let share = shares.entry(self.list.host_of(node)).or_default();
                if share.last() != Some(&item) {
                    share.push(item);
                }
            }
        }
        shares
    }

    fn ask_all(&self, errand: impl Fn() -> Errand, patience: Duration) {
        let (ticket, done) = mpsc::channel();
        self.lines.iter().for_each(|line| line.post(errand(), Some(&ticket)));
        drop(ticket);
        done.recv_timeout(patience).ok();
    }

    /// Fails if a host has failed to apply an event since the last call.
    fn check_hosts(&self) -> Result<()> {
        for (line, address) in self.lines.iter().zip(self.list.hosts()) {
            if let Some(failure) = line.news().failure.take() {
                bail!("{address}: {failure}");
            }
        }
        Ok(())
    }
}

impl Control for Coordinator {
    /// A host that is out of touch gets them when it is back.
    fn inject(&self, faults: &[Fault]) -> Result<()> {
        let (ticket, done) = mpsc::channel();
        self.post(faults, Some(&ticket))?;
        drop(ticket);
        ensure!(done.recv_timeout(EVENTS_WAIT_MAX) != Err(mpsc::RecvTimeoutError::Timeout), "a host hangs");
        *self.counted_at.lock().expect("a panic ends the run") = None;
        self.check_hosts()
    }

    fn dispatch(&self, faults: &[Fault]) -> Result<()> {
        self.post(faults, None)?;
        self.check_hosts()
    }

    fn notice(&self) -> Option<Duration> {
        Some(NOTICE)
    }

    fn foretell(&self, lists: &[(Duration, Vec<Fault>)]) -> Result<()> {
        let mut shares = vec![Vec::new(); self.lines.len()];
        for (at, faults) in lists {
            let parts = shares.iter_mut().zip(self.parts(faults)?).filter(|(_, part)| !part.is_empty());
            parts.for_each(|(share, part)| share.push((*at, part)));
        }
        for (line, share) in self.lines.iter().zip(shares).filter(|(_, share)| !share.is_empty()) {
            line.post(Errand::Foretold(share), None);
        }
        self.check_hosts()
    }

    fn nodes(&self) -> Result<BTreeMap<NodeId, NodeReport>> {
        let mut counted_at = self.counted_at.lock().expect("a panic ends the run");
        if counted_at.is_none_or(|at| at.elapsed() > COUNTS_AGE_MAX) {
            self.ask_all(|| Errand::Counts, COUNTS_WAIT_MAX);
            *counted_at = Some(Instant::now());
        }
        drop(counted_at);
        // The clients would go on calling, and might spoil the next mesh on these addresses.
        for end in [NodeId::SENDER, NodeId::RECEIVER] {
            ensure!(!self.lines[self.list.host_of(end)].news().has_ended, "the host of the {end} has ended");
        }
        Ok(self.lines.iter().flat_map(|line| line.news().counts.clone()).collect())
    }

    fn usage(&self) -> Result<Vec<Option<MachineUsage>>> {
        self.ask_all(|| Errand::Usage, USAGE_WAIT_MAX);
        Ok(self.lines.iter().map(|line| line.news().usage.take()).collect())
    }

    fn machine_of(&self, node: NodeId) -> usize {
        self.list.host_of(node)
    }

    fn reach(&self) -> Reach {
        Reach {
            machines: self.lines.len(),
            out_of_touch: (0..self.lines.len()).filter(|&host| !self.lines[host].news().in_touch).collect(),
            lags_max: self.lines.iter().map(|line| line.news().lag_max).collect(),
        }
    }
}
