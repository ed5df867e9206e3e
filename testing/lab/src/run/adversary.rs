//! Plays the timeline, the hunter and the reaper, and remembers the damage done.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use scree_base::NodeId;
use scree_faults::{Disk, Fault, Links, Load, Members, Quarry, Reaper, Roles, Shape, Timed};

use super::Stage;
use crate::clock;
use crate::injector::{Control, NodeReport};

pub struct Adversary<'a> {
    injector: &'a dyn Control,
    stage: &'a Stage,
    members: Members,
    roles: Mutex<Roles>,
    damage: Mutex<Damage>,
}

#[derive(Clone, Default)]
pub struct Damage {
    /// When each relay's present corruption began, on the run's clock.
    pub corrupt: BTreeMap<NodeId, Duration>,
    /// On the wall clock, by which exclusions are dated.
    pub first_corrupt: BTreeMap<NodeId, SystemTime>,
    /// From just before the kill until just after the start.
    pub dead: BTreeSet<NodeId>,
    pub paused: BTreeSet<NodeId>,
    pub on_lines: BTreeSet<NodeId>,
    isolated: BTreeSet<NodeId>,
    slowed: BTreeSet<NodeId>,
    /// When each of the sender's members last had its disk replaced.
    sender_disks_lost: BTreeMap<NodeId, Duration>,
    /// The longest that an event took to be in force after it was due.
    pub lag_max: Duration,
    /// The longest that the hunter took to look and strike.
    pub hunter_lag_max: Duration,
}

impl<'a> Adversary<'a> {
    pub fn new(injector: &'a dyn Control, stage: &'a Stage, members: Members) -> Adversary<'a> {
        Adversary { injector, stage, members, roles: Mutex::new(Roles::new(members)), damage: Mutex::default() }
    }

    pub fn damage(&self) -> MutexGuard<'_, Damage> {
        self.damage.lock().expect("a panic ends the run")
    }

    /// Events that are due together go together, except those about processes.
    pub fn play(&self, mut timeline: &[Timed]) -> Result<()> {
        while let Some(first) = timeline.first() {
            let due = Duration::from_secs_f64(first.at.max(0.0));
            self.stage.sleep_until(due)?;
            let now_s = self.stage.now().as_secs_f64().max(first.at);
            let count =
                timeline.iter().take_while(|timed| timed.at <= now_s && !concerns_processes(&timed.fault)).count();
            let batch = timeline.split_off(..count.max(1)).expect("the count is within the timeline");
            let (foretold, others): (Vec<_>, Vec<_>) = batch.iter().partition(|timed| self.is_foretold(timed));
            foretold.iter().for_each(|timed| self.damage().note_coming(self.stage.now(), &timed.fault));
            self.inject(&others.into_iter().map(|timed| self.resolve(timed)).collect::<Vec<_>>())?;
            let mut damage = self.damage();
            damage.lag_max = damage.lag_max.max(self.stage.now().saturating_sub(due));
        }
        Ok(())
    }

    /// Sends ahead, a second's worth at a time, the events that [`Adversary::play`] then only notes. The load is to
    /// start at `zero`.
    pub fn foretell(&self, timeline: &[Timed], zero: Duration) -> Result<()> {
        let Some(notice) = self.injector.notice() else { return Ok(()) };
        let timeline = Vec::from_iter(timeline.iter().filter(|timed| self.is_foretold(timed)));
        let time = |at_s| zero + Duration::from_secs_f64(at_s);
        for second in timeline.chunk_by(|a, b| a.at.floor() == b.at.floor()) {
            self.stage.interrupt.sleep((time(second[0].at.floor()) - notice).saturating_sub(clock::now()))?;
            for timed in second.iter().filter(|timed| matches!(timed.fault, Fault::Corrupt { .. })) {
                let (mut damage, at) = (self.damage(), SystemTime::now() + time(timed.at).saturating_sub(clock::now()));
                timed.fault.nodes().iter().for_each(|&relay| _ = damage.first_corrupt.entry(relay).or_insert(at));
            }
            let list = |events: &[&Timed]| (time(events[0].at), events.iter().map(|it| it.fault.clone()).collect());
            self.injector.foretell(&Vec::from_iter(second.chunk_by(|a, b| a.at == b.at).map(list)))?;
        }
        Ok(())
    }

    pub fn hunt(&self, load: &Load) -> Result<()> {
        let Some(hunter) = &load.hunter else { return Ok(()) };
        let mut before = self.injector.nodes()?;
        for at_s in load.turns_s(hunter.every_s) {
            self.stage.sleep_until(Duration::from_secs_f64(at_s))?;
            let (reports, damage) = (self.injector.nodes()?, self.damage());
            let (corrupt, paused) = (damage.corrupt.clone(), damage.paused.clone());
            drop(damage);
            let running = reports.iter().filter(|(node, report)| report.pid.is_some() && !paused.contains(node));
            let quarry = running.map(|(&relay, report)| Quarry {
                relay,
                payload_bytes: payload_since(&before, relay, report),
                corrupt_since: corrupt.get(&relay).copied(),
            });
            self.inject(&hunter.strike(quarry))?;
            before = reports;
            let (mut damage, lag) = (self.damage(), self.stage.now().saturating_sub(Duration::from_secs_f64(at_s)));
            damage.hunter_lag_max = damage.hunter_lag_max.max(lag);
        }
        Ok(())
    }

    pub fn reap(&self, load: &Load) -> Result<()> {
        let Some(reaper) = &load.reaper else { return Ok(()) };
        let wait_for = |at_s: f64| self.stage.sleep_until(Duration::from_secs_f64(at_s.min(load.seconds)));
        for at_s in load.turns_s(reaper.every_s) {
            wait_for(at_s - Reaper::WATCH_S)?;
            let before = self.injector.nodes()?;
            wait_for(at_s)?;
            let traffic =
                self.injector.nodes()?.into_iter().map(|(node, report)| (node, payload_since(&before, node, &report)));
            let [blow, cure] = reaper.strike(traffic);
            self.inject(&[blow])?;
            wait_for(at_s + reaper.down_s)?;
            self.inject(&[cure])?;
        }
        Ok(())
    }

    pub fn undo_everything(&self) -> Result<()> {
        let damage = self.damage().clone();
        let cures = [
            Fault::Resume { nodes: damage.paused.into_iter().collect() },
            Fault::Rejoin { nodes: damage.isolated.into_iter().collect() },
            Fault::SlowSyncs { nodes: damage.slowed.into_iter().collect(), ms: 0 },
            Fault::Start { nodes: damage.dead.into_iter().collect(), disk: Disk::Kept },
            Fault::Heal { relays: damage.corrupt.into_keys().collect() },
            Fault::LinkUp { links: Links::All },
            Fault::Shape { links: Links::All, shape: Shape::default() },
            Fault::Line { nodes: damage.on_lines.into_iter().collect(), mbit_s: None },
        ];
        self.inject(&cures)
    }

    fn is_foretold(&self, timed: &Timed) -> bool {
        timed.at > 0.0 && changes_sides(&timed.fault) && self.injector.notice().is_some()
    }

    fn resolve(&self, timed: &Timed) -> Fault {
        let damage = self.damage();
        let trouble = |member| [&damage.dead, &damage.paused, &damage.isolated].map(|set| set.contains(&member));
        self.roles.lock().expect("a panic ends the run").resolve(timed, |end| self.stage.leaders.of(end), trouble)
    }

    /// The sender may forget an accepted message only if a majority has lost its disks since that fell due.
    fn note_disks_lost(&self, nodes: &[NodeId]) {
        let (mut damage, mut ledger, now) = (self.damage(), self.stage.ledger(), self.stage.now());
        damage.sender_disks_lost.extend(nodes.iter().filter(|it| it.end() == NodeId::SENDER).map(|&it| (it, now)));
        let oldest_due_at = now - ledger.lag(now);
        if damage.sender_disks_lost.values().filter(|&&at| at >= oldest_due_at).count() >= self.members.majority() {
            ledger.handle_sender_disk_replaced(now);
        }
    }

    /// An event takes effect at some point during the call. So what it excuses is noted before, and the rest after.
    fn inject(&self, faults: &[Fault]) -> Result<()> {
        if faults.is_empty() {
            return Ok(());
        }
        for fault in faults {
            self.damage().note_coming(self.stage.now(), fault);
            if let Fault::Start { nodes, disk: Disk::Empty | Disk::Snapshot } = fault
                && nodes.iter().any(|node| node.end() == NodeId::SENDER)
            {
                self.note_disks_lost(nodes);
            }
        }
        // Relays change sides all the time, and must not wait for the slowest of many machines to confirm it.
        if !self.stage.now().is_zero() && faults.iter().all(changes_sides) {
            self.injector.dispatch(faults)?;
        } else {
            self.injector.inject(faults)?;
        }
        faults.iter().for_each(|fault| self.damage().note_done(fault));
        Ok(())
    }
}

impl Damage {
    fn note_coming(&mut self, now: Duration, fault: &Fault) {
        for &node in fault.nodes() {
            match fault {
                Fault::Corrupt { .. } => {
                    self.corrupt.entry(node).or_insert(now);
                    let first = self.first_corrupt.entry(node).or_insert_with(SystemTime::now);
                    *first = SystemTime::now().min(*first);
                }
                Fault::Heal { .. } => _ = self.corrupt.remove(&node),
                Fault::Kill { .. } | Fault::Stop { .. } => _ = self.dead.insert(node),
                Fault::Pause { .. } => _ = self.paused.insert(node),
                Fault::Line { .. } => _ = self.on_lines.insert(node),
                Fault::Isolate { .. } => _ = self.isolated.insert(node),
                Fault::SlowSyncs { .. } => _ = self.slowed.insert(node),
                _ => {}
            }
        }
    }

    fn note_done(&mut self, fault: &Fault) {
        for node in fault.nodes() {
            match fault {
                Fault::Start { .. } => _ = self.dead.remove(node),
                Fault::Kill { .. } | Fault::Stop { .. } | Fault::Resume { .. } => _ = self.paused.remove(node),
                Fault::Rejoin { .. } => _ = self.isolated.remove(node),
                _ => {}
            }
        }
    }
}

fn concerns_processes(fault: &Fault) -> bool {
    fault.link_change().is_none() && !changes_sides(fault) && !matches!(fault, Fault::Line { .. })
}

fn changes_sides(fault: &Fault) -> bool {
    matches!(fault, Fault::Corrupt { .. } | Fault::Heal { .. })
}

/// Nothing, for a node whose host had not yet answered `before`.
fn payload_since(before: &BTreeMap<NodeId, NodeReport>, node: NodeId, report: &NodeReport) -> u64 {
    report.payload_bytes_out - before.get(&node).unwrap_or(report).payload_bytes_out
}
