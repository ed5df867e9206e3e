//! Looks at the mesh while a run lasts: at progress and the nodes each second, and at the machines less often.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use scree_base::NodeId;

use super::adversary::Adversary;
use super::costs::Costs;
use super::violations::Check;
use super::vitals::{Footprint, Vitals};
use super::{Progress, Stage, Target, proofs};

/// How soon a caller that idles notices that its wait is over.
pub const NAP: Duration = Duration::from_millis(20);
/// For a sender that may have been cut off a moment ago.
const GLANCE_WAIT_MAX: Duration = Duration::from_secs(2);
/// For every so many nodes. A look reads a dozen files of each process, which holds up the relays on a crowded core.
const VITALS_GAP_S: u64 = 10;
const VITALS_NODES: usize = 2500;
/// A relay is on a route in use if it carries this share of what the busiest does.
const CARRIER_SHARE_MIN: f64 = 0.1;

pub struct Watch<'a> {
    pub costs: Costs,
    pub seconds: Vec<Progress>,
    pub vitals: Vec<Vitals>,
    pub receipts_verified: usize,
    target: &'a Target<'a>,
    stage: &'a Stage,
    adversary: &'a Adversary<'a>,
    on_progress: fn(&Progress),
    looked_at: Duration,
}

impl<'a> Watch<'a> {
    pub fn new(
        target: &'a Target,
        stage: &'a Stage,
        adversary: &'a Adversary,
        on_progress: fn(&Progress),
    ) -> Watch<'a> {
        Watch {
            costs: Costs::default(),
            seconds: Vec::new(),
            vitals: Vec::new(),
            receipts_verified: 0,
            target,
            stage,
            adversary,
            on_progress,
            looked_at: Duration::ZERO,
        }
    }

    /// Waits a little, and takes the looks that have fallen due.
    pub fn idle(&mut self) -> Result<()> {
        self.stage.interrupt.sleep(NAP)?;
        let now = self.stage.now();
        if now.as_secs() == self.looked_at.as_secs() {
            return Ok(());
        }
        self.report_progress(now)?;
        self.verify_receipts();
        if now.as_secs() / (VITALS_GAP_S * self.costs.nodes().div_ceil(VITALS_NODES).max(1) as u64)
            > self.vitals.len() as u64
        {
            self.take_vitals(now)?;
        }
        Ok(())
    }

    pub fn verify_receipts(&mut self) {
        self.receipts_verified += proofs::verify_receipts(self.stage, &self.target.root);
    }

    pub fn inspect_machines(&mut self) -> Result<Footprint> {
        let machines = self.target.control.usage()?;
        let nodes = machines.iter().flatten().flat_map(|machine| &machine.nodes);
        self.costs.sample_processes(nodes.map(|usage| (usage.node, usage.process)));
        Ok(Footprint::sum_up(&machines))
    }

    /// Returns the machines on the routes that were in use since the last call.
    pub fn inspect_nodes(&mut self) -> Result<BTreeSet<usize>> {
        let control = self.target.control;
        // A kill or a start may fall between the report and either look at the damage.
        let mut excused = self.adversary.damage().dead.clone();
        let reports = control.nodes()?;
        excused.extend(&self.adversary.damage().dead);
        for (node, _) in reports.iter().filter(|(node, report)| report.pid.is_none() && !excused.contains(node)) {
            self.stage.flag(Check::NodeDied, format!("{node} is down, and nobody killed it"));
        }
        self.costs.sample_processes(control.glance(&reports));
        let carriers = self.costs.sample_traffic(reports);
        let bytes_min = CARRIER_SHARE_MIN * carriers.iter().map(|&(_, bytes)| bytes).max().unwrap_or_default() as f64;
        let busy = carriers.into_iter().filter(|&(_, bytes)| bytes as f64 >= bytes_min);
        Ok(busy.map(|(relay, _)| control.machine_of(relay)).collect())
    }

    fn report_progress(&mut self, now: Duration) -> Result<()> {
        let span = now - std::mem::replace(&mut self.looked_at, now);
        let told = self.seconds.iter().map(|second| second.new_leaders.len()).sum();
        let new_leaders = self.stage.failovers().iter().skip(told).map(|failover| failover.leader).collect();
        let corrupt = self.adversary.damage().corrupt.len();
        let mut ledger = self.stage.ledger();
        let waits = ledger.history.take_for_progress();
        let (unsaved, violations) = (ledger.meter.due - ledger.meter.saved, ledger.violations.0.len());
        let behind_s = ledger.lag(now).as_secs_f64();
        drop(ledger);
        let progress = Progress {
            at_s: now.as_secs_f64(),
            saved_per_s: waits.count() as f64 / span.as_secs_f64(),
            waits: waits.figures(),
            unsaved,
            behind_s,
            corrupt,
            violations,
            new_leaders,
            machines_in_use: self.inspect_nodes()?,
            out_of_touch: self.target.control.reach().out_of_touch,
        };
        (self.on_progress)(&progress);
        self.seconds.push(progress);
        Ok(())
    }

    fn take_vitals(&mut self, now: Duration) -> Result<()> {
        let waits = self.stage.ledger().history.take_for_vitals().figures();
        // A dead sender refuses the call at once, but a silent one would let it hang.
        let (sender, control) = (self.stage.leaders.of(NodeId::SENDER), self.target.control);
        let is_silent = self.adversary.damage().paused.contains(&sender)
            || control.reach().out_of_touch.contains(&control.machine_of(sender));
        let exclusions = if is_silent {
            None
        } else {
            proofs::count_exclusions(&self.target.admin(sender).within(GLANCE_WAIT_MAX)).ok()
        };
        let footprint = self.inspect_machines()?;
        self.vitals.push(Vitals { at_s: now.as_secs_f64(), waits, exclusions, footprint });
        Ok(())
    }
}
