//! What the kernel says of this machine and the nodes on it.
//!
//! The few fields are picked out by hand: the `procfs` crate refuses a whole file that lacks any of dozens of others.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::NodeId;
use walkdir::WalkDir;

use crate::node_report::NodeReport;

/// The unit of `st_blocks`, whatever the file system's own.
const BLOCK_BYTES: u64 = 512;
const MIB: f64 = (1 << 20) as f64;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct MachineUsage {
    /// Those that run.
    pub nodes: Vec<NodeUsage>,
    pub folder_mib: f64,
    pub memory_used_mib: f64,
    /// Of all cores and all programs, since the machine started.
    pub cpu_busy_s: f64,
    pub cpu_idle_s: f64,
    pub load_average: f64,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct NodeUsage {
    pub node: NodeId,
    pub process: ProcessUsage,
    pub descriptors: usize,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProcessUsage {
    pub pid: u32,
    pub rss_mib: f64,
    pub rss_peak_mib: f64,
    pub cpu_s: f64,
}

impl MachineUsage {
    pub fn measure(reports: &BTreeMap<NodeId, NodeReport>, dir: &Path) -> MachineUsage {
        let read = |file| fs::read_to_string(Path::new("/proc").join(file)).unwrap_or_default();
        let (memory, stat) = (read("meminfo"), read("stat"));
        // User, nice, system, idle, waiting for a disk, interrupts of two kinds, and stolen by the hypervisor.
        let ticks: Vec<f64> = stat.split_whitespace().skip(1).take(8).filter_map(|field| field.parse().ok()).collect();
        let idle_ticks: f64 = ticks.iter().skip(3).take(2).sum();
        let nodes = ProcessUsage::of_nodes(reports).into_iter();
        MachineUsage {
            nodes: nodes
                .map(|(node, process)| NodeUsage { node, process, descriptors: count_descriptors(process.pid) })
                .collect(),
            folder_mib: folder_bytes(dir, reports) as f64 / MIB,
            memory_used_mib: mib(&memory, "MemTotal:") - mib(&memory, "MemAvailable:"),
            cpu_busy_s: seconds(ticks.iter().sum::<f64>() - idle_ticks),
            cpu_idle_s: seconds(idle_ticks),
            load_average: first_number(&read("loadavg")),
        }
    }
}

impl ProcessUsage {
    pub fn of_nodes(reports: &BTreeMap<NodeId, NodeReport>) -> Vec<(NodeId, ProcessUsage)> {
        reports.iter().filter_map(|(&node, report)| Some((node, ProcessUsage::measure(report.pid?)?))).collect()
    }

    pub fn measure(pid: u32) -> Option<ProcessUsage> {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
        let (status, stat) = (read("status")?, read("stat")?);
        // User and system time are the 12th and 13th fields after the name.
        let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2).map(first_number).sum();
        let (rss_mib, rss_peak_mib) = (mib(&status, "VmRSS:"), mib(&status, "VmHWM:"));
        Some(ProcessUsage { pid, rss_mib, rss_peak_mib, cpu_s: seconds(ticks) })
    }
}

/// A container's limit counts, if there is one.
pub fn free_memory_mib() -> f64 {
    let limit = fs::read_to_string("/sys/fs/cgroup/memory.max").ok().and_then(|text| text.trim().parse().ok());
    let available_mib = mib(&fs::read_to_string("/proc/meminfo").unwrap_or_default(), "MemAvailable:");
    available_mib.min(limit.unwrap_or(f64::INFINITY) / MIB)
}

pub fn count_descriptors(pid: u32) -> usize {
    fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, Iterator::count)
}

/// Goes by inode, because snapshots are made of hard links. Files may vanish during the walk.
fn folder_bytes(dir: &Path, reports: &BTreeMap<NodeId, NodeReport>) -> u64 {
    let entries = reports.keys().flat_map(|node| WalkDir::new(dir.join(node.to_string())));
    let files = entries.filter_map(|entry| entry.ok()?.metadata().ok());
    let blocks: BTreeMap<_, _> = files.map(|file| (file.ino(), file.blocks())).collect();
    BLOCK_BYTES * blocks.values().sum::<u64>()
}

fn mib(table: &str, field: &str) -> f64 {
    table.split_once(field).map_or(0.0, |(_, rest)| first_number(rest)) / 1024.0
}

fn first_number(text: &str) -> f64 {
    text.split_whitespace().next().and_then(|word| word.parse().ok()).unwrap_or_default()
}

fn seconds(ticks: f64) -> f64 {
    ticks / rustix::param::clock_ticks_per_second() as f64
}
