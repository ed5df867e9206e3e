//! Where a packet may go. To name a relay here is the signed order to use it.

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
        let next = |nodes: &Vec<NodeId>| {
            let heads =
                self.next_hops.iter().filter(|next_hop| nodes.contains(&next_hop.from)).map(|next_hop| next_hop.to);
            Some(heads.sorted_unstable().dedup().collect_vec()).filter(|heads| !heads.is_empty())
        };
        std::iter::successors(next(&vec![node]), next).take(self.next_hops.len()).count()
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
