//! What has to stay flat in a long run.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use scree_base::NodeId;
use serde::Serialize;
use walkdir::WalkDir;

use super::costs::memory_mib;
use super::meter::WaitFigures;
use crate::injector::NodeReport;

/// The unit of `st_blocks`, whatever the file system's own.
const BLOCK_BYTES: u64 = 512;

#[derive(Debug, Serialize)]
pub struct Vitals {
    pub at_s: f64,
    /// Of the messages that were saved since the last sample.
    #[serde(flatten)]
    pub waits: WaitFigures,
    /// `None` if the sender did not answer.
    pub exclusions: Option<usize>,
    #[serde(flatten)]
    pub host: Host,
}

/// The kernel's view. A node that is down counts as zero.
#[derive(Debug, Serialize)]
pub struct Host {
    sender: Usage,
    receiver: Usage,
    /// The two figures need not be of the same relay.
    largest_relay: Usage,
    all_nodes: Usage,
    checker: Usage,
    folder_mib: f64,
    /// Waits mean little without it.
    load_average: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
struct Usage {
    rss_mib: f64,
    descriptors: usize,
}

impl Host {
    pub fn measure(reports: &BTreeMap<NodeId, NodeReport>, dir: &Path) -> Host {
        let nodes: BTreeMap<_, _> =
            reports.iter().filter_map(|(&node, report)| Some((node, Usage::measure(report.pid?)))).collect();
        let relays = nodes.iter().filter(|(node, _)| node.is_relay()).map(|(_, usage)| usage);
        Host {
            sender: nodes.get(&NodeId::SENDER).copied().unwrap_or_default(),
            receiver: nodes.get(&NodeId::RECEIVER).copied().unwrap_or_default(),
            largest_relay: relays.fold(Usage::default(), Usage::max),
            all_nodes: nodes.values().fold(Usage::default(), Usage::plus),
            checker: Usage::measure(std::process::id()),
            folder_mib: folder_bytes(dir) as f64 / f64::from(1 << 20),
            load_average: load_average(),
        }
    }
}

impl Usage {
    fn measure(pid: u32) -> Usage {
        Usage {
            rss_mib: memory_mib(pid, "VmRSS:").unwrap_or_default(),
            descriptors: fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, Iterator::count),
        }
    }

    fn max(self, other: &Usage) -> Usage {
        Usage { rss_mib: self.rss_mib.max(other.rss_mib), descriptors: self.descriptors.max(other.descriptors) }
    }

    fn plus(self, other: &Usage) -> Usage {
        Usage { rss_mib: self.rss_mib + other.rss_mib, descriptors: self.descriptors + other.descriptors }
    }
}

/// Goes by inode, because snapshots are made of hard links. Files may vanish during the walk.
fn folder_bytes(dir: &Path) -> u64 {
    let files = WalkDir::new(dir).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    let blocks: BTreeMap<_, _> = files.map(|file| (file.ino(), file.blocks())).collect();
    BLOCK_BYTES * blocks.values().sum::<u64>()
}

fn load_average() -> Option<f64> {
    fs::read_to_string("/proc/loadavg").ok()?.split_whitespace().next()?.parse().ok()
}
