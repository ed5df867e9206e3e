//! Plays the timeline, the hunter and the reaper, and remembers the damage done.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use scree_base::NodeId;
use scree_faults::{Disk, Fault, Hunter, Links, Quarry, Reaper, Shape, Timed};

use super::Stage;
use crate::injector::Control;

pub struct Adversary<'a> {
    pub injector: &'a dyn Control,
    damage: Mutex<Damage>,
}

#[derive(Clone, Default)]
pub struct Damage {
    /// When each relay's present corruption began, on the run's clock.
    pub corrupt: BTreeMap<NodeId, Duration>,
    pub first_corrupt: BTreeMap<NodeId, SystemTime>,
    /// From just before the kill until just after the start.
    pub dead: BTreeSet<NodeId>,
    pub paused: BTreeSet<NodeId>,
    /// The longest that an event took to be in force after it was due.
    pub lag_max: Duration,
}

impl<'a> Adversary<'a> {
    pub fn new(injector: &'a dyn Control) -> Adversary<'a> {
        Adversary { injector, damage: Mutex::default() }
    }

    pub fn damage(&self) -> MutexGuard<'_, Damage> {
        self.damage.lock().expect("a panic ends the run")
    }

    /// Events that are due together go together, except those about processes.
    pub fn play(&self, stage: &Stage, mut timeline: &[Timed]) -> Result<()> {
        while let Some(first) = timeline.first() {
            let due = Duration::from_secs_f64(first.at.max(0.0));
            stage.sleep_until(due)?;
            let now_s = stage.now().as_secs_f64().max(first.at);
            let count =
                timeline.iter().take_while(|timed| timed.at <= now_s && !concerns_processes(&timed.fault)).count();
            let batch = timeline.split_off(..count.max(1)).expect("the count is within the timeline");
            self.inject(stage, &batch.iter().map(|timed| timed.fault.clone()).collect::<Vec<_>>())?;
            let mut damage = self.damage();
            damage.lag_max = damage.lag_max.max(stage.now().saturating_sub(due));
        }
        Ok(())
    }

    pub fn hunt(&self, stage: &Stage, hunter: &Hunter, until_s: f64) -> Result<()> {
        let mut before = self.injector.nodes()?;
        for at_s in (1..).map(|turn| f64::from(turn) * hunter.every_s).take_while(|&at_s| at_s < until_s) {
            stage.sleep_until(Duration::from_secs_f64(at_s))?;
            let (reports, damage) = (self.injector.nodes()?, self.damage().clone());
            let running = reports.iter().filter(|(node, report)| report.pid.is_some() && !damage.paused.contains(node));
            let quarry = running.map(|(&relay, report)| Quarry {
                relay,
                payload_bytes: report.payload_bytes_out - before.get(&relay).unwrap_or(report).payload_bytes_out,
                corrupt_since: damage.corrupt.get(&relay).copied(),
            });
            self.inject(stage, &hunter.strike(quarry))?;
            before = reports;
        }
        Ok(())
    }

    pub fn reap(&self, stage: &Stage, reaper: &Reaper, until_s: f64) -> Result<()> {
        let wait_for = |at_s: f64| stage.sleep_until(Duration::from_secs_f64(at_s.min(until_s)));
        for at_s in (1..).map(|turn| f64::from(turn) * reaper.every_s).take_while(|&at_s| at_s < until_s) {
            wait_for(at_s - Reaper::WATCH_S)?;
            let before = self.injector.nodes()?;
            wait_for(at_s)?;
            let traffic = self.injector.nodes()?.into_iter().map(|(node, report)| {
                (node, report.payload_bytes_out - before.get(&node).unwrap_or(&report).payload_bytes_out)
            });
            let [blow, cure] = reaper.strike(traffic);
            self.inject(stage, &[blow])?;
            wait_for(at_s + reaper.down_s)?;
            self.inject(stage, &[cure])?;
        }
        Ok(())
    }

    pub fn undo_everything(&self, stage: &Stage) -> Result<()> {
        let damage = self.damage().clone();
        let cures = [
            Fault::Resume { nodes: damage.paused.into_iter().collect() },
            Fault::Start { nodes: damage.dead.into_iter().collect(), disk: Disk::Kept },
            Fault::Heal { relays: damage.corrupt.into_keys().collect() },
            Fault::LinkUp { links: Links::All },
            Fault::Shape { links: Links::All, shape: Shape::default() },
        ];
        self.inject(stage, &cures)
    }

    /// An event takes effect at some point during the call. So what it excuses is noted before, and the rest after.
    fn inject(&self, stage: &Stage, faults: &[Fault]) -> Result<()> {
        for fault in faults {
            self.damage().note_coming(stage.now(), fault);
            if matches!(fault, Fault::Start { nodes, disk } if *disk != Disk::Kept && nodes.contains(&NodeId::SENDER)) {
                stage.ledger().handle_sender_disk_replaced(stage.now());
            }
        }
        // Relays change sides all the time, and must not wait for the slowest of many machines to confirm it.
        let is_routine = |fault: &Fault| matches!(fault, Fault::Corrupt { .. } | Fault::Heal { .. });
        if !stage.now().is_zero() && faults.iter().all(is_routine) {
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
                    self.first_corrupt.entry(node).or_insert_with(SystemTime::now);
                }
                Fault::Heal { .. } => _ = self.corrupt.remove(&node),
                Fault::Kill { .. } => _ = self.dead.insert(node),
                Fault::Pause { .. } => _ = self.paused.insert(node),
                _ => {}
            }
        }
    }

    fn note_done(&mut self, fault: &Fault) {
        for node in fault.nodes() {
            match fault {
                Fault::Start { .. } => _ = self.dead.remove(node),
                Fault::Kill { .. } | Fault::Resume { .. } => _ = self.paused.remove(node),
                _ => {}
            }
        }
    }
}

fn concerns_processes(fault: &Fault) -> bool {
    fault.link_change().is_none() && !matches!(fault, Fault::Corrupt { .. } | Fault::Heal { .. })
}
