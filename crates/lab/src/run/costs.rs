//! What the nodes cost: memory and CPU from the kernel, traffic from the injector.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use scree_base::NodeId;
use serde::Serialize;

use crate::injector::NodeReport;

#[derive(Default)]
pub struct Costs {
    first: BTreeMap<NodeId, NodeReport>,
    last: BTreeMap<NodeId, NodeReport>,
    rss_max_mib: BTreeMap<NodeId, f64>,
    /// By pid, so that the lives of a restarted node add up.
    cpu_s: BTreeMap<u32, f64>,
    cpu_before_s: f64,
}

#[derive(Debug, Serialize)]
pub struct CostFigures {
    pub relays: usize,
    pub relays_that_carried_payload: usize,
    pub relay_rss_max_mib: f64,
    pub honest_relay_rss_max_mib: f64,
    pub endpoint_rss_max_mib: f64,
    pub mesh_cpu_s: f64,
    pub control_share: f64,
    pub link_payload_per_delivered_byte: f64,
}

impl Costs {
    /// The first sample is the baseline.
    pub fn sample(&mut self, reports: BTreeMap<NodeId, NodeReport>) {
        for (node, pid) in reports.iter().filter_map(|(&node, report)| Some((node, report.pid?))) {
            let peak = self.rss_max_mib.entry(node).or_default();
            *peak = peak.max(memory_mib(pid, "VmHWM:").unwrap_or_default());
            self.cpu_s.extend(cpu_s(pid).map(|seconds| (pid, seconds)));
        }
        if self.first.is_empty() {
            (self.first, self.cpu_before_s) = (reports.clone(), self.cpu_s.values().sum());
        }
        self.last = reports;
    }

    pub fn figures(&self, delivered_bytes: u64, once_corrupt: &BTreeSet<NodeId>) -> CostFigures {
        let total = |count: fn(&NodeReport) -> u64| {
            (self.last.values().map(count).sum::<u64>() - self.first.values().map(count).sum::<u64>()) as f64
        };
        let peak = |among: &dyn Fn(&NodeId) -> bool| {
            self.rss_max_mib.iter().filter(|(node, _)| among(node)).fold(0.0, |peak, (_, &mib)| mib.max(peak))
        };
        let relays = || self.last.iter().filter(|(node, _)| node.is_relay());
        let payload_bytes = total(|report| report.payload_bytes_out);
        CostFigures {
            relays: relays().count(),
            relays_that_carried_payload: relays().filter(|(_, report)| report.payload_bytes_out > 0).count(),
            relay_rss_max_mib: peak(&|node| node.is_relay()),
            honest_relay_rss_max_mib: peak(&|node| node.is_relay() && !once_corrupt.contains(node)),
            endpoint_rss_max_mib: peak(&|node| !node.is_relay()),
            mesh_cpu_s: self.cpu_s.values().sum::<f64>() - self.cpu_before_s,
            control_share: 1.0 - payload_bytes / total(|report| report.bytes_out),
            link_payload_per_delivered_byte: payload_bytes / delivered_bytes as f64,
        }
    }
}

pub fn memory_mib(pid: u32, field: &str) -> Option<f64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib: f64 = status.split_once(field)?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib / 1024.0)
}

/// User and system time are the 12th and 13th fields after the name.
fn cpu_s(pid: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: f64 = fields.map(|field| field.parse::<f64>().ok()).sum::<Option<_>>()?;
    Some(ticks / rustix::param::clock_ticks_per_second() as f64)
}
