//! Relays on many machines: which runs where, and a mesh of any size in which every link joins two machines.

use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use scree_base::NodeId;

use crate::layout::{METRO_TICKS, Plan};

/// A link skips no rank, so the endpoints are six links apart.
const RANKS: u32 = 5;
/// With those that others make to it, a relay has 31 links on average.
const LINKS_ONWARD: usize = 12;
const LINKS_SIDEWAYS: usize = 6;

/// The relays are dealt to the machines in turn, so that those with nearby numbers do not share a machine and its line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spread {
    pub relays: u32,
    pub machines: u32,
}

impl Spread {
    /// A link within a rank needs two machines there.
    pub const MESH_MACHINES_MIN: u32 = 2 * RANKS;

    /// How many relays each endpoint is linked to in the main job.
    pub const DOORS: usize = 32;

    /// The numbers of its relays.
    pub fn share(self, machine: u32) -> impl ExactSizeIterator<Item = u32> {
        (machine..self.relays).step_by(self.machines as usize)
    }

    pub fn machine_of(self, relay_number: u32) -> u32 {
        relay_number % self.machines
    }

    /// Its place in its machine's share.
    pub fn slot_of(self, relay_number: u32) -> u32 {
        relay_number / self.machines
    }

    /// Machines are joined by lines, as sites are by cables. Each relay has one link on each of its machine's lines,
    /// to a random relay at the far end. So a machine has about 32 others to talk to, however many there are.
    pub(crate) fn draw(self, doors: usize, rng: &mut impl Rng) -> Plan {
        assert!((Spread::MESH_MACHINES_MIN..=self.relays).contains(&self.machines), "too few machines or relays");
        let machines_of = |rank| rank * self.machines / RANKS..(rank + 1) * self.machines / RANKS;
        let mut links = Vec::new();
        for rank in 0..RANKS {
            let onward = (rank + 1 < RANKS).then(|| machines_of(rank + 1));
            for (near, far) in lines(machines_of(rank), onward, rng) {
                let far: Vec<u32> = self.share(far).collect();
                links.extend(self.share(near).map(|relay| (relay, *far.choose(rng).expect("a machine has a relay"))));
            }
        }
        let mut links: Vec<_> = links.into_iter().map(|(a, b)| (NodeId::relay(a), NodeId::relay(b))).collect();
        for (end, machines) in [(NodeId::SENDER, machines_of(0)), (NodeId::RECEIVER, machines_of(RANKS - 1))] {
            let rank: Vec<u32> = machines.flat_map(|machine| self.share(machine)).collect();
            links.extend(rank.choose_multiple(rng, doors).map(|&door| (end, NodeId::relay(door))));
        }
        Plan::new(self.relays, links.into_iter().map(|(a, b)| (a, b, rng.random_range(METRO_TICKS))))
    }
}

/// Drawn as shuffles, so that every machine is at the far end of as many lines as the next.
fn lines(rank: Range<u32>, onward: Option<Range<u32>>, rng: &mut impl Rng) -> Vec<(u32, u32)> {
    let mut shuffled = |machines: &Range<u32>| {
        let mut machines: Vec<u32> = machines.clone().collect();
        machines.shuffle(rng);
        machines
    };
    let mut lines = Vec::new();
    for _ in 0..LINKS_SIDEWAYS {
        let ring = shuffled(&rank);
        lines.extend(ring.iter().copied().zip(ring.iter().copied().cycle().skip(1)));
    }
    for onward in onward.iter().cycle().take(LINKS_ONWARD) {
        lines.extend(rank.clone().zip(shuffled(onward).into_iter().cycle()));
    }
    lines
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn every_relay_is_in_the_share_of_its_machine() {
        for (relays, machines) in [(600, 3), (2, 5), (200_000, 997)] {
            let spread = Spread { relays, machines };
            for relay in 0..relays {
                assert_eq!(spread.share(spread.machine_of(relay)).nth(spread.slot_of(relay) as usize), Some(relay));
            }
            assert_eq!((0..machines).map(|machine| spread.share(machine).len()).sum::<usize>(), relays as usize);
        }
    }

    #[test]
    fn links_join_machines_and_the_endpoints_are_six_apart() {
        for machines in [10, 13, 60] {
            let spread = Spread { relays: 200 * machines + 7, machines };
            let plan = spread.draw(Spread::DOORS, &mut ChaCha8Rng::seed_from_u64(machines.into()));
            let links = plan.topology().links;
            let machine = |node: NodeId| node.is_relay().then(|| spread.machine_of(node.index() as u32 - 2));
            assert!(links.iter().all(|&(a, b)| machine(a) != machine(b)));
            assert!((30..=32).contains(&(2 * links.len() / spread.relays as usize)));
            assert_eq!(plan.path(|_, _| Some(1)).unwrap().len(), 7);
        }
    }
}
