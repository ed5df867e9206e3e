//! What a run says while it lasts, and when it is over.

use std::collections::BTreeSet;
use std::fmt;

use scree_base::NodeId;
use scree_faults::{Headline, WaitFigures};
use serde::Serialize;

use super::costs::CostFigures;
use super::history::Slice;
use super::leaders::Failover;
use super::proofs::ProofFigures;
use super::violations::Violation;
use super::vitals::Vitals;
use crate::kernel::Strain;

#[derive(Debug, Serialize)]
pub struct Report {
    pub violations: Vec<Violation>,
    pub messages_due: u64,
    pub messages_saved: u64,
    pub messages_output: u64,
    pub refusals: u64,
    /// Each change of leader.
    pub failovers: Vec<Failover>,
    #[serde(flatten)]
    pub headline: Headline,
    /// The warm-up included.
    pub wait_all_max_ms: f64,
    #[serde(flatten)]
    pub costs: CostFigures,
    #[serde(flatten)]
    pub proofs: ProofFigures,
    pub network: Option<Strain>,
    pub receipts_verified: usize,
    pub startup_s: f64,
    pub drain_s: f64,
    /// The longest that an event took to be in force after it was due.
    pub fault_lag_max_s: f64,
    pub fault_lags_by_machine_ms: Vec<u128>,
    /// From a turn of the hunter until its blow was on its way.
    pub hunter_lag_max_s: f64,
    pub waits_over_time: Vec<Slice>,
    /// One for each line of progress.
    pub seconds: Vec<Progress>,
    pub vitals: Vec<Vitals>,
}

/// What happened in the last second.
#[derive(Debug, Serialize)]
pub struct Progress {
    pub at_s: f64,
    pub saved_per_s: f64,
    #[serde(flatten)]
    pub waits: WaitFigures,
    pub unsaved: u64,
    /// The age of the oldest of those.
    pub behind_s: f64,
    pub corrupt: usize,
    pub violations: usize,
    pub new_leaders: Vec<NodeId>,
    /// On the routes in use. Both lists give places in the host list.
    pub machines_in_use: BTreeSet<usize>,
    pub out_of_touch: Vec<usize>,
}

impl Progress {
    pub fn is_behind(&self) -> bool {
        self.behind_s >= 1.0
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Progress { at_s, saved_per_s, waits, unsaved, corrupt, violations, out_of_touch, .. } = self;
        let (p50, p99) = (waits.wait_p50_ms, waits.wait_p99_ms);
        write!(f, "{at_s:4.0} s {saved_per_s:7.0} saved/s   wait p50 {p50:6.1} ms, p99 {p99:6.1} ms ")?;
        write!(f, "{unsaved:7} under way {corrupt:5} corrupt   ")?;
        match violations {
            0 if self.is_behind() => write!(f, "{:.1} s BEHIND", self.behind_s)?,
            0 => f.write_str("ok")?,
            _ => f.write_str("BROKEN")?,
        }
        self.new_leaders.iter().try_for_each(|leader| write!(f, "   {leader} has taken the lead"))?;
        if out_of_touch.is_empty() { Ok(()) } else { write!(f, "   {} hosts out of touch", out_of_touch.len()) }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.write_stream(f)?;
        self.write_mesh(f)?;
        self.network.iter().try_for_each(|strain| writeln!(f, "Network   {strain}"))?;
        for Violation { check, count, at_s, detail } in &self.violations {
            writeln!(f, "BROKEN    {check:?}, {count} times, first at {at_s:.2} s: {detail}")?;
        }
        if self.violations.is_empty() {
            writeln!(f, "Every message was output once, in order and unaltered, and no honest relay was blamed.")?;
        }
        Ok(())
    }
}

impl Report {
    fn write_stream(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Report { messages_due: due, messages_saved: saved, messages_output: output, refusals, headline, .. } = self;
        writeln!(f, "Messages  {due} due, {saved} saved, {output} output; {refusals} refusals")?;
        write!(f, "Rate      {:.0} saved a second, {:.1} Mbit/s", headline.saved_per_s, headline.saved_mbit_s)?;
        if let Some(share) = headline.saved_share_of_capacity {
            write!(f, ", {:.0}% of the honest path's capacity", 100.0 * share)?;
        }
        let WaitFigures { wait_p50_ms: p50, wait_p99_ms: p99, wait_p999_ms: p999, wait_max_ms: max } = headline.waits;
        write!(f, "\nWait      p50 {p50:.1} ms, p99 {p99:.1} ms, p99.9 {p999:.1} ms, longest {max:.1} ms")?;
        if let Some(round_trip) = headline.honest_rtt_ms {
            write!(f, "; the best honest round trip is {round_trip:.0} ms")?;
        }
        writeln!(f, "\nGaps      the output never stood still for more than {:.2} s", headline.longest_gap_s)?;
        let leaders = Vec::from_iter(self.failovers.iter().map(|it| format!("{} from {:.2} s", it.leader, it.at_s)));
        if leaders.is_empty() { Ok(()) } else { writeln!(f, "Leaders   {}", leaders.join(", ")) }
    }

    fn write_mesh(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (costs, ProofFigures { relays_corrupted, relays_excluded, .. }) = (&self.costs, &self.proofs);
        write!(f, "Relays    {} ran, {} carried payload, ", costs.relays, costs.relays_that_carried_payload)?;
        writeln!(f, "{relays_corrupted} were corrupt at some time, {relays_excluded} were excluded on evidence")?;
        if costs.machines > 1 {
            let CostFigures { machines, machines_that_carried_payload: carriers, .. } = costs;
            writeln!(f, "Machines  {machines} ran, and relays on {carriers} carried payload")?;
        }
        write!(f, "Memory    at most {:.1} MiB for an honest relay, ", costs.honest_relay_rss_max_mib)?;
        writeln!(f, "{:.0} MiB for an endpoint", costs.endpoint_rss_max_mib)?;
        write!(f, "Cost      {:.0} s of CPU, ", costs.mesh_cpu_s)?;
        write!(f, "{:.1} link crossings a message, ", costs.link_payload_per_delivered_byte)?;
        writeln!(f, "{:.1}% of the traffic was not payload", 100.0 * costs.control_share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_that_is_seconds_behind_is_not_called_ok() {
        for (behind_s, violations, verdict) in [(0.1, 0, " ok"), (3.2, 0, " 3.2 s BEHIND"), (3.2, 1, " BROKEN")] {
            let progress = Progress {
                at_s: 5.0,
                saved_per_s: 0.0,
                waits: scree_faults::Waits::coarse().figures(),
                unsaved: 1,
                behind_s,
                corrupt: 0,
                violations,
                new_leaders: Vec::new(),
                machines_in_use: BTreeSet::new(),
                out_of_touch: Vec::new(),
            };
            assert!(progress.to_string().ends_with(verdict), "{progress}");
        }
    }
}
