//! What the nodes cost: memory and CPU from the kernel, traffic from the injector.

use std::collections::{BTreeMap, BTreeSet};

use scree_base::NodeId;
use serde::Serialize;

use crate::injector::{Control, NodeReport};
use crate::usage::ProcessUsage;

#[derive(Default)]
pub struct Costs {
    first: BTreeMap<NodeId, NodeReport>,
    last: BTreeMap<NodeId, NodeReport>,
    /// Between two samples in both of which the node was honest.
    honest_bytes: u64,
    honest_payload_bytes: u64,
    rss_max_mib: BTreeMap<NodeId, f64>,
    /// By pid too, so that the incarnations of a restarted node add up.
    cpu_s: BTreeMap<(NodeId, u32), f64>,
    cpu_before_s: BTreeMap<(NodeId, u32), f64>,
}

#[derive(Debug, Serialize)]
pub struct CostFigures {
    pub relays: usize,
    pub relays_that_carried_payload: usize,
    pub machines: usize,
    /// Those with a relay that carried some.
    pub machines_that_carried_payload: usize,
    pub relay_rss_max_mib: f64,
    pub honest_relay_rss_max_mib: f64,
    pub endpoint_rss_max_mib: f64,
    pub mesh_cpu_s: f64,
    pub sender_cpu_s: f64,
    /// Of all bytes on links, those that were not payload.
    pub control_share: f64,
    /// Leaves out what relays sent while they were corrupt.
    pub honest_control_share: f64,
    pub honest_control_bytes: u64,
    pub link_payload_per_delivered_byte: f64,
}

impl Costs {
    /// The first sample is the baseline. Returns the payload that each relay has sent since the last, if any.
    pub fn sample_traffic(&mut self, reports: BTreeMap<NodeId, NodeReport>) -> Vec<(NodeId, u64)> {
        let mut carriers = Vec::new();
        for (node, report) in reports {
            self.first.entry(node).or_insert(report);
            let before = self.last.insert(node, report).unwrap_or(report);
            let payload_bytes = report.payload_bytes_out - before.payload_bytes_out;
            if !before.corrupt && !report.corrupt {
                self.honest_bytes += report.bytes_out - before.bytes_out;
                self.honest_payload_bytes += payload_bytes;
            }
            carriers.extend((node.is_relay() && payload_bytes > 0).then_some((node, payload_bytes)));
        }
        carriers
    }

    pub fn sample_processes(&mut self, processes: impl IntoIterator<Item = (NodeId, ProcessUsage)>) {
        for (node, usage) in processes {
            let peak = self.rss_max_mib.entry(node).or_default();
            *peak = peak.max(usage.rss_peak_mib);
            self.cpu_s.insert((node, usage.pid), usage.cpu_s);
        }
    }

    /// That have been heard of.
    pub fn nodes(&self) -> usize {
        self.last.len()
    }

    /// Leaves out the CPU time so far, which went into starting.
    pub fn start_counting(&mut self) {
        self.cpu_before_s = self.cpu_s.clone();
    }

    pub fn figures(&self, delivered_bytes: u64, once_corrupt: &BTreeSet<NodeId>, control: &dyn Control) -> CostFigures {
        let relays = || self.last.iter().filter(|(node, _)| node.is_relay());
        let carriers = || relays().filter(|(_, report)| report.payload_bytes_out > 0).map(|(&relay, _)| relay);
        let payload_bytes = self.growth(|report| report.payload_bytes_out);
        let honest_control_bytes = self.honest_bytes.saturating_sub(self.honest_payload_bytes);
        CostFigures {
            relays: relays().count(),
            relays_that_carried_payload: carriers().count(),
            machines: control.reach().machines,
            machines_that_carried_payload: BTreeSet::from_iter(carriers().map(|relay| control.machine_of(relay))).len(),
            relay_rss_max_mib: self.rss_max_mib_among(|node| node.is_relay()),
            honest_relay_rss_max_mib: self.rss_max_mib_among(|node| node.is_relay() && !once_corrupt.contains(&node)),
            endpoint_rss_max_mib: self.rss_max_mib_among(|node| !node.is_relay()),
            mesh_cpu_s: self.cpu_s_among(|_| true),
            sender_cpu_s: self.cpu_s_among(|node| node.end() == NodeId::SENDER),
            control_share: 1.0 - payload_bytes / self.growth(|report| report.bytes_out),
            honest_control_share: honest_control_bytes as f64 / self.honest_bytes as f64,
            honest_control_bytes,
            link_payload_per_delivered_byte: payload_bytes / delivered_bytes as f64,
        }
    }

    /// Of a count over all nodes, from the first sample to the last.
    fn growth(&self, count: fn(&NodeReport) -> u64) -> f64 {
        (self.last.values().map(count).sum::<u64>() - self.first.values().map(count).sum::<u64>()) as f64
    }

    fn rss_max_mib_among(&self, counts: impl Fn(NodeId) -> bool) -> f64 {
        self.rss_max_mib.iter().filter(|&(&node, _)| counts(node)).fold(0.0, |peak, (_, &mib)| mib.max(peak))
    }

    fn cpu_s_among(&self, counts: impl Fn(NodeId) -> bool) -> f64 {
        let incarnations = self.cpu_s.iter().filter(|&(&(node, _), _)| counts(node));
        incarnations.map(|(incarnation, seconds)| seconds - self.cpu_before_s.get(incarnation).unwrap_or(&0.0)).sum()
    }
}
