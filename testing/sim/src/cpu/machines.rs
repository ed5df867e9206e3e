//! The machines that a mesh runs on, by name.

use std::num::NonZeroUsize;
use std::str::FromStr;

use scree_base::NodeId;
use scree_faults::Shape;

const SITES: usize = 5;
const MACHINES_PER_SITE: usize = 4;
const RELAYS_PER_FLEET_MACHINE: usize = 200;
/// The sender's and the receiver's come first.
const ENDPOINT_MACHINES: usize = 2;
const TUNNEL_SEGMENT_BYTES: usize = 59_948;
const NEARBY: Shape = Shape { delay_ms: 1.0, jitter_ms: 0.0, loss: 0.0, mbit_s: None };
const BETWEEN_SITES: Shape = Shape { delay_ms: 4.0, jitter_ms: 1.0, loss: 0.001, mbit_s: None };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Machines {
    /// `host32`, `host12` and so on: all nodes and the load share so many cores, as in the lab.
    Host(NonZeroUsize),
    /// `sites`: the relays are dealt in turn to five sites of four 4-core machines, and each endpoint has 8 cores.
    /// Each machine tunnels its traffic on its own cores, and pays for each packet.
    Sites,
    /// `fleet`: such machines in one site, with one core for every 200 relays.
    Fleet,
}

impl FromStr for Machines {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Machines, Self::Err> {
        match (name, name.strip_prefix("host").map(str::parse)) {
            (_, Some(Ok(cores))) => Ok(Machines::Host(cores)),
            ("sites", _) => Ok(Machines::Sites),
            ("fleet", _) => Ok(Machines::Fleet),
            _ => Err("it must be sites, fleet, or host with a number of cores, such as host32"),
        }
    }
}

/// Which node of one mesh runs where.
#[derive(Clone, Copy)]
pub struct Placement {
    machines: Machines,
    pub count: usize,
}

impl Placement {
    pub fn new(machines: Machines, relays: usize) -> Placement {
        let count = match machines {
            Machines::Host(_) => 1,
            Machines::Sites => ENDPOINT_MACHINES + SITES * MACHINES_PER_SITE,
            Machines::Fleet => ENDPOINT_MACHINES + relays.div_ceil(RELAYS_PER_FLEET_MACHINE),
        };
        Placement { machines, count }
    }

    pub fn is_one_host(self) -> bool {
        matches!(self.machines, Machines::Host(_))
    }

    pub fn machine(self, node: NodeId) -> usize {
        match node.index().checked_sub(ENDPOINT_MACHINES) {
            _ if self.is_one_host() => 0,
            None => node.index(),
            Some(relay) => ENDPOINT_MACHINES + relay % (self.count - ENDPOINT_MACHINES),
        }
    }

    pub fn cores(self, machine: usize) -> usize {
        match self.machines {
            Machines::Host(cores) => cores.get(),
            _ if machine < ENDPOINT_MACHINES => 8,
            Machines::Sites => 4,
            Machines::Fleet => 1,
        }
    }

    /// What a segment of TCP holds, unless it is Ethernet's.
    pub fn segment_bytes(self) -> Option<usize> {
        (!self.is_one_host()).then_some(TUNNEL_SEGMENT_BYTES)
    }

    /// The machines' own network. A shape in the workload replaces it.
    pub fn shape(self, link: [NodeId; 2]) -> Shape {
        let machines = link.map(|node| self.machine(node));
        match machines.map(|machine| Some(machine.checked_sub(ENDPOINT_MACHINES)? / MACHINES_PER_SITE)) {
            _ if machines[0] == machines[1] => Shape::default(),
            [Some(here), Some(there)] if here != there && self.machines == Machines::Sites => BETWEEN_SITES,
            _ => NEARBY,
        }
    }
}
