//! Where a packet may go. To name a relay here is the signed order to use it.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use scree_base::NodeId;

use super::{Micros, Timetable};
use crate::link_tuning::REPAIR_RTTS;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Course {
    ForwardingGraph(ForwardingGraph),
    Flood(Flood),
    /// The scheduled mode's.
    Timed(Timetable),
}

/// A planned path, and the detours on which relays may let the packet slide. It has no loops.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ForwardingGraph {
    /// The far end, or a relay that is asked for its record.
    pub goal: NodeId,
    /// Of the planned path, without queues. It is the scale of every wait.
    pub rtt: Micros,
    /// How far a link may be behind its time before that means anything.
    pub slack: Micros,
    /// What the last relay may wait beyond its link's allowance.
    pub margin: Micros,
    /// Bandwidth is short, so lossy links are not to spend much on parity.
    pub is_bulk: bool,
    /// A node's planned next hop comes before its others.
    pub next_hops: Vec<NextHop>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NextHop {
    pub from: NodeId,
    pub to: NodeId,
    /// The round trip that the link is allowed.
    pub allowance: Micros,
    /// How much longer and riskier the way on is than by the planned next hop. Like the rest of a height, it is a time.
    pub elevation: Micros,
}

/// Each relay passes the packet once to the neighbours that it has been connected to, and to a few more.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Flood {
    /// How many new connections a relay makes for it.
    pub dials: u8,
    /// A bit for each node that it keeps off, by [`NodeId::index`].
    pub barred_nodes: Vec<u8>,
    /// The lower name first.
    pub barred_links: Vec<(NodeId, NodeId)>,
}

impl ForwardingGraph {
    pub fn next_hops_from(&self, node: NodeId) -> impl Iterator<Item = &NextHop> {
        self.next_hops.iter().filter(move |next_hop| next_hop.from == node)
    }

    pub fn next_hop(&self, from: NodeId, to: NodeId) -> Option<&NextHop> {
        self.next_hops_from(from).find(|next_hop| next_hop.to == to)
    }

    pub fn has_detours(&self) -> bool {
        self.next_hops.iter().tuple_windows().any(|(one, next)| one.from == next.from)
    }

    /// The planned next hops from `node` to the goal.
    pub fn plan(&self, node: NodeId) -> impl Iterator<Item = &NextHop> {
        let next = |next_hop: &&NextHop| self.next_hops_from(next_hop.to).next();
        std::iter::successors(self.next_hops_from(node).next(), next).take(self.next_hops.len())
    }

    /// Of the longest way on from `node`. It is more at every node upstream.
    pub fn links_max(&self, node: NodeId) -> usize {
        // A hash table of each node's, since this runs for each packet at each hop.
        let (count, mask) = (self.next_hops.len(), (2 * self.next_hops.len() + 2).next_power_of_two() - 1);
        let (mut nodes, mut links) = (vec![None; mask + 1], vec![0; mask + 1]);
        let mut place = |node: NodeId| {
            let mut places = (node.index()..).map(|place| place & mask);
            places.find(|&place| *nodes[place].get_or_insert(node) == node).expect("there is room for all")
        };
        let (own, steps) =
            (place(node), self.next_hops.iter().map(|it| [it.from, it.to].map(&mut place)).collect_vec());
        // Next hops are planned from the goal back, so the second pass usually finds nothing new.
        loop {
            let mut has_grown = false;
            for &[from, to] in &steps {
                let through = count.min(links[to] + 1);
                has_grown |= through > links[from];
                links[from] = links[from].max(through);
            }
            if !has_grown {
                return links[own];
            }
        }
    }

    /// The least that `node` waits for a report. It is longer upstream, so a loss falls on the link where it happens.
    pub fn patience(&self, node: NodeId) -> Duration {
        self.plan(node).map(|next_hop| next_hop.allowance).chain([self.margin]).map(Duration::from).sum()
    }

    /// How long it waits if its upstream node can spare so much.
    pub fn granted(&self, node: NodeId, spared: Duration) -> Duration {
        let least = self.patience(node);
        spared.clamp(least, least + Duration::from(self.rtt).mul_f64(REPAIR_RTTS))
    }
}

/// As if it were derived, but in one piece, since a packet has up to hundreds.
impl BorshSerialize for NextHop {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let words = [self.from.index() as u32, self.to.index() as u32, self.allowance.0, self.elevation.0];
        writer.write_all(words.map(u32::to_le_bytes).as_flattened())
    }
}

impl BorshDeserialize for NextHop {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<NextHop> {
        let mut words = [[0; size_of::<u32>()]; 4];
        reader.read_exact(words.as_flattened_mut())?;
        let [from, to, allowance, elevation] = words.map(u32::from_le_bytes);
        let [from, to] = [from, to].map(|index| NodeId::from_index(index as usize));
        Ok(NextHop { from, to, allowance: Micros(allowance), elevation: Micros(elevation) })
    }
}

impl Flood {
    pub fn bar(&mut self, node: NodeId) {
        self.barred_nodes.resize(self.barred_nodes.len().max(node.index() / 8 + 1), 0);
        self.barred_nodes[node.index() / 8] |= 1 << (node.index() % 8);
    }

    pub fn may_cross(&self, from: NodeId, to: NodeId) -> bool {
        let is_barred = self.barred_nodes.get(to.index() / 8).is_some_and(|bits| bits >> (to.index() % 8) & 1 == 1);
        !is_barred && !self.barred_links.contains(&(from.min(to), from.max(to)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use scree_base::{decode, encode};

    use super::*;

    fn next_hop((from, to): (u32, u32)) -> NextHop {
        let [from, to] = [from, to].map(|number| NodeId::relay(number << 4));
        NextHop { from, to, allowance: Micros(0x0102_0304), elevation: Micros(5) }
    }

    #[test]
    fn a_next_hop_is_encoded_as_its_fields_are() {
        let it = next_hop((3, 70_000));
        assert_eq!(encode(&it), encode(&(it.from, it.to, it.allowance, it.elevation)));
        assert_eq!(decode(&encode(&it)), Ok(it));
    }

    proptest! {
        /// In any order, and with loops.
        #[test]
        fn the_longest_way_on_is_as_long_as_a_walk_can_be(links in prop::collection::vec((0..9u32, 0..9u32), 0..12)) {
            let (next_hops, node) = (links.into_iter().map(next_hop).collect_vec(), NodeId::relay(0));
            let onward = |nodes: &Vec<NodeId>| {
                let heads = next_hops.iter().filter(|it| nodes.contains(&it.from)).map(|it| it.to).collect_vec();
                Some(heads).filter(|heads| !heads.is_empty())
            };
            let steps = std::iter::successors(onward(&vec![node]), onward).take(next_hops.len()).count();
            let [rtt, slack, margin] = [Micros(0); 3];
            let graph = ForwardingGraph { goal: NodeId::RECEIVER, rtt, slack, margin, is_bulk: false, next_hops };
            prop_assert_eq!(graph.links_max(node), steps);
        }
    }
}
