//! The machines that a mesh runs on, by name.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::str::FromStr;

use rand::Rng;
use scree_base::NodeId;
use scree_faults::Shape;

const SITES: usize = 5;
const MACHINES_PER_SITE: usize = 4;
const RELAYS_PER_FLEET_MACHINE: usize = 200;
/// The sender's and the receiver's come first.
const ENDPOINT_MACHINES: usize = 2;
const RENTED_SLOWNESS: Range<f64> = 1.15..1.65;
/// Not measured. It is fitted to the time that a packet of data takes on a link.
const CROWD_SLOWNESS: f64 = 1.5;
/// The tunnels' MTU is 60,000.
const TUNNEL_SEGMENT_BYTES: usize = 59_948;
/// The least round trip between two machines is 2 ms.
const NEARBY: Shape = Shape { delay_ms: 1.0, jitter_ms: 0.0, loss: 0.0, mbit_s: None };
const BETWEEN_SITES: Shape = Shape { delay_ms: 4.0, jitter_ms: 1.0, loss: 0.001, mbit_s: None };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Machines {
    /// `host32`, `host12` and so on: all nodes and the load share so many cores, as in the lab.
    Host(NonZeroUsize),
    /// `busy16` and so on: the same, while other work fills the rest of that host.
    Busy(NonZeroUsize),
    /// `sites`: the relays are dealt in turn to five sites of four 4-core machines, and each endpoint has 8 cores.
    /// They are rented: they tunnel their traffic on their own cores, pay for each datagram, and stall.
    Sites,
    /// `fleet`: such machines in one site, with one core for every 200 relays.
    Fleet,
    /// `crowd`: a fleet whose relay hosts are as slow under the full stream as real ones were, and whose endpoints are
    /// hardly robbed. It is for jobs without flooders, since it is fitted to stand in for them (`journal/hundred-machines.md`).
    Crowd,
}

impl FromStr for Machines {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Machines, Self::Err> {
        let cores = |kind| name.strip_prefix(kind)?.parse().ok();
        match (name, cores("host"), cores("busy")) {
            (_, Some(cores), _) => Ok(Machines::Host(cores)),
            (.., Some(cores)) => Ok(Machines::Busy(cores)),
            ("sites", ..) => Ok(Machines::Sites),
            ("fleet", ..) => Ok(Machines::Fleet),
            ("crowd", ..) => Ok(Machines::Crowd),
            _ => Err("it must be sites, fleet, crowd, or host or busy with a number of cores, such as host32"),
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
            Machines::Host(_) | Machines::Busy(_) => 1,
            Machines::Sites => ENDPOINT_MACHINES + SITES * MACHINES_PER_SITE,
            Machines::Fleet | Machines::Crowd => ENDPOINT_MACHINES + relays.div_ceil(RELAYS_PER_FLEET_MACHINE),
        };
        Placement { machines, count }
    }

    /// Such machines tunnel their traffic, and have no segmentation offload.
    pub fn is_rented(self) -> bool {
        matches!(self.machines, Machines::Sites | Machines::Fleet | Machines::Crowd)
    }

    /// The measured time to verify a signature there, as a multiple of its price.
    pub fn draw_slowness(self, machine: usize, rng: &mut impl Rng) -> f64 {
        match self.machines {
            Machines::Host(_) => 1.0,
            Machines::Busy(_) => 1.13,
            Machines::Crowd if machine >= ENDPOINT_MACHINES => CROWD_SLOWNESS * rng.random_range(RENTED_SLOWNESS),
            Machines::Sites | Machines::Fleet | Machines::Crowd => rng.random_range(RENTED_SLOWNESS),
        }
    }

    /// The mean stolen time for each second of work, as the machines' kernels counted it.
    pub fn steal_share(self, machine: usize) -> Option<f64> {
        match self.machines {
            Machines::Host(_) => None,
            Machines::Busy(_) => Some(0.04),
            Machines::Crowd if machine < ENDPOINT_MACHINES => Some(0.02),
            Machines::Sites | Machines::Fleet | Machines::Crowd => Some(0.17),
        }
    }

    /// What each machine's own services take.
    pub fn service_cores(self) -> f64 {
        if self.machines == Machines::Crowd { 0.2 } else { 0.0 }
    }

    pub fn machine(self, node: NodeId) -> usize {
        match node.index().checked_sub(ENDPOINT_MACHINES) {
            _ if !self.is_rented() => 0,
            None => node.index(),
            Some(relay) => ENDPOINT_MACHINES + relay % (self.count - ENDPOINT_MACHINES),
        }
    }

    pub fn cores(self, machine: usize) -> usize {
        match self.machines {
            Machines::Host(cores) | Machines::Busy(cores) => cores.get(),
            _ if machine < ENDPOINT_MACHINES => 8,
            Machines::Sites => 4,
            Machines::Fleet | Machines::Crowd => 1,
        }
    }

    /// What a segment of TCP holds, unless it is Ethernet's.
    pub fn segment_bytes(self) -> Option<usize> {
        self.is_rented().then_some(TUNNEL_SEGMENT_BYTES)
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
