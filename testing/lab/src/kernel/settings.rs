//! What `SCREE_LAB_NETWORK` says, and which cores that gives to whom.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rustix::thread::{CpuSet, sched_getaffinity};
use scree_base::NodeId;

const VARIABLE: &str = "SCREE_LAB_NETWORK";
/// Without machines, one core in so many is kept for a forwarder.
const CORES_PER_FORWARDER: usize = 4;

#[derive(Parser)]
#[command(name = VARIABLE, no_binary_name = true)]
enum Choice {
    /// Loopback, with a model of TCP above it.
    Model,
    // It gains real TCP, real packets and their cost. It is off because it needs root and a quarter of the cores. Turn
    // it on for any figure that depends on the transport. See journal/kernel-network.md.
    /// A network namespace for each node.
    Kernel(Settings),
}

#[derive(clap::Args)]
pub struct Settings {
    /// The largest IP packet.
    #[arg(long, default_value_t = 1500, value_parser = clap::value_parser!(u16).range(576..))]
    pub mtu: u16,
    // This and the options up to `no_offload` gain the shortage of CPU that cheap machines have. They are off because
    // they slow a run by design; turn them on to reproduce a figure from real machines. See journal/kernel-network.md.
    /// Deals the relays in turn to so many machines, and gives each endpoint one. Each forwards on its own cores.
    #[arg(long)]
    pub machines: Option<NonZeroUsize>,
    /// Of each machine with relays.
    #[arg(long, default_value = "1", requires = "machines")]
    relay_cores: NonZeroUsize,
    /// Of each endpoint's machine.
    #[arg(long, default_value = "4", requires = "machines")]
    endpoint_cores: NonZeroUsize,
    /// The CPU time that a machine burns for each packet that it sends or receives, on one thread.
    #[arg(long, default_value_t = 0, requires = "machines")]
    pub packet_us: u16,
    /// On average each machine stands still for this much of the time that it runs, in stalls of about 5 ms.
    #[arg(long, default_value_t = 0, requires = "machines", value_parser = clap::value_parser!(u8).range(..=50))]
    pub steal_percent: u8,
    /// Devices take and give one packet at a time.
    #[arg(long)]
    pub no_offload: bool,
    /// Writes what `GET /network` answers here, every second.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
}

pub struct Placement {
    /// The cores of each.
    pub forwarders: Vec<CpuSet>,
    /// `None` if each node shares its forwarder's.
    nodes: Option<CpuSet>,
}

impl Settings {
    /// `None` unless the kernel network is chosen. All processes inherit the variable from whatever started the lab.
    pub fn from_environment() -> Result<Option<Settings>> {
        let Ok(words) = std::env::var(VARIABLE) else { return Ok(None) };
        match Choice::try_parse_from(words.split_whitespace()).context(VARIABLE)? {
            Choice::Model => Ok(None),
            Choice::Kernel(settings) => Ok(Some(settings)),
        }
    }

    /// Divides the cores that the calling thread may use.
    pub fn placement(&self) -> Result<Placement> {
        self.divide(&list(&sched_getaffinity(None)?))
    }

    fn divide(&self, cores: &[usize]) -> Result<Placement> {
        let Some(machines) = self.machines else {
            ensure!(cores.len() >= 2, "the kernel network needs two cores");
            let (forwarders, nodes) = cores.split_at(cores.len().div_ceil(CORES_PER_FORWARDER));
            return Ok(Placement { forwarders: forwarders.chunks(1).map(set).collect(), nodes: Some(set(nodes)) });
        };
        let [machines, relay_cores, endpoint_cores] =
            [machines, self.relay_cores, self.endpoint_cores].map(usize::from);
        let wanted = 2 * endpoint_cores + machines * relay_cores;
        ensure!(wanted <= cores.len(), "these machines need {wanted} cores, and there are {}", cores.len());
        let (endpoints, relays) = cores[..wanted].split_at(2 * endpoint_cores);
        let forwarders = endpoints.chunks(endpoint_cores).chain(relays.chunks(relay_cores)).map(set).collect();
        Ok(Placement { forwarders, nodes: None })
    }
}

impl Placement {
    /// The endpoints are the busiest nodes, so each has one to itself if there are enough.
    pub fn forwarder_of(&self, node: NodeId) -> usize {
        match self.forwarders.len() {
            count @ 3.. if node.is_relay() => 2 + (node.index() - 2) % (count - 2),
            count => node.end().index() % count,
        }
    }

    pub fn cores_of(&self, node: NodeId) -> CpuSet {
        self.nodes.unwrap_or(self.forwarders[self.forwarder_of(node)])
    }
}

pub(super) fn list(cores: &CpuSet) -> Vec<usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect()
}

pub(super) fn set(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divide(words: &str) -> Result<Placement> {
        let Choice::Kernel(settings) = Choice::try_parse_from(words.split(' '))? else { panic!("it is the model") };
        settings.divide(&[10, 11, 12, 13, 14, 15])
    }

    #[test]
    fn forwarders_have_cores_of_their_own() {
        let placement = divide("kernel").unwrap();
        assert_eq!(placement.forwarders, [set(&[10]), set(&[11])]);
        assert_eq!(placement.cores_of(NodeId::SENDER), set(&[12, 13, 14, 15]));
    }

    #[test]
    fn machines_share_no_core() {
        let placement = divide("kernel --machines 2 --endpoint-cores 2").unwrap();
        let cores = [0, 1, 2, 3, 4].map(|index| placement.cores_of(NodeId::from_index(index)));
        assert_eq!(cores, [set(&[10, 11]), set(&[12, 13]), set(&[14]), set(&[15]), set(&[14])]);
        assert!(divide("kernel --machines 3 --endpoint-cores 2").is_err());
    }
}
