//! What has to stay flat in a long run.

use std::collections::BTreeMap;

use scree_base::NodeId;
use scree_faults::WaitFigures;
use serde::Serialize;

use crate::usage::{MachineUsage, ProcessUsage, count_descriptors};

#[derive(Debug, Serialize)]
pub struct Vitals {
    pub at_s: f64,
    /// Of the messages that were saved since the last sample.
    #[serde(flatten)]
    pub waits: WaitFigures,
    /// `None` if the sender did not answer.
    pub exclusions: Option<usize>,
    #[serde(flatten)]
    pub footprint: Footprint,
}

/// The kernel's view. A node that is down counts as zero.
#[derive(Debug, Serialize)]
pub struct Footprint {
    /// Of a group, the largest member's.
    sender: Usage,
    receiver: Usage,
    /// The two figures need not be of the same relay.
    largest_relay: Usage,
    all_nodes: Usage,
    checker: Usage,
    folder_mib: f64,
    /// Of the most loaded machine. Waits mean little without it.
    load_average: f64,
    machines: Vec<Option<Machine>>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
struct Usage {
    rss_mib: f64,
    descriptors: usize,
}

/// With all that runs on it. The times count from its start.
#[derive(Debug, Serialize)]
struct Machine {
    cpu_busy_s: f64,
    cpu_idle_s: f64,
    memory_used_mib: f64,
}

impl Footprint {
    pub fn sum_up(machines: &[Option<MachineUsage>]) -> Footprint {
        let answered = || machines.iter().flatten();
        let nodes: BTreeMap<_, _> = answered()
            .flat_map(|machine| &machine.nodes)
            .map(|it| (it.node, Usage { rss_mib: it.process.rss_mib, descriptors: it.descriptors }))
            .collect();
        let relays = nodes.iter().filter(|(node, _)| node.is_relay()).map(|(_, usage)| usage);
        let largest = |end: NodeId| end.seats().filter_map(|it| nodes.get(&it)).fold(Usage::default(), Usage::max);
        Footprint {
            sender: largest(NodeId::SENDER),
            receiver: largest(NodeId::RECEIVER),
            largest_relay: relays.fold(Usage::default(), Usage::max),
            all_nodes: nodes.values().fold(Usage::default(), Usage::plus),
            checker: Usage::own(),
            folder_mib: answered().map(|machine| machine.folder_mib).sum(),
            load_average: answered().map(|machine| machine.load_average).fold(0.0, f64::max),
            machines: machines.iter().map(|machine| machine.as_ref().map(Machine::of)).collect(),
        }
    }
}

impl Machine {
    fn of(usage: &MachineUsage) -> Machine {
        let MachineUsage { cpu_busy_s, cpu_idle_s, memory_used_mib, .. } = *usage;
        Machine { cpu_busy_s, cpu_idle_s, memory_used_mib }
    }
}

impl Usage {
    fn own() -> Usage {
        let pid = std::process::id();
        Usage {
            rss_mib: ProcessUsage::measure(pid).map_or(0.0, |usage| usage.rss_mib),
            descriptors: count_descriptors(pid),
        }
    }

    fn max(self, other: &Usage) -> Usage {
        Usage { rss_mib: self.rss_mib.max(other.rss_mib), descriptors: self.descriptors.max(other.descriptors) }
    }

    fn plus(self, other: &Usage) -> Usage {
        Usage { rss_mib: self.rss_mib + other.rss_mib, descriptors: self.descriptors + other.descriptors }
    }
}
