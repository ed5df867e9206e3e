//! Tells the gang what the injector has done to the mesh.

use std::collections::{BTreeMap, BinaryHeap};

use scree_base::{NodeId, SecretKey};
use scree_faults::{Fault, LinkChange, Links};

use crate::gang::{Flag, Gang};

/// Show it every fault, and call [`Informer::flush`] before relays act on them.
pub struct Informer {
    gang: Gang,
    /// By [`NodeId::index`].
    neighbours: Vec<Vec<NodeId>>,
    offered_mbit_s: f64,
    /// Of the links that no event has named. The others are listed with the lower name first.
    usual: Link,
    named: BTreeMap<(NodeId, NodeId), Link>,
    /// A vast mesh is not searched for kinds that never ask.
    is_asked: bool,
    is_stale: bool,
}

#[derive(Clone, Copy, Default)]
struct Link {
    /// For good. A link that flaps is still a way.
    is_down: bool,
    mbit_s: Option<f64>,
}

impl Informer {
    pub fn new(gang: Gang, neighbours: Vec<Vec<NodeId>>, offered_mbit_s: f64) -> Informer {
        let (usual, named) = Default::default();
        Informer { gang, neighbours, offered_mbit_s, usual, named, is_asked: false, is_stale: true }
    }

    pub fn handle_fault(&mut self, fault: &Fault, key_of: impl Fn(NodeId) -> Option<SecretKey>) {
        self.is_stale = true;
        if let Some((links, change)) = fault.link_change() {
            self.change_links(links, change);
        }
        if let Fault::Corrupt { relays, corruption } = fault {
            self.is_asked |= corruption.attacks().any(|attack| attack.is_aimed());
            for (relay, key) in relays.iter().filter_map(|&relay| Some((relay, key_of(relay)?))) {
                self.gang.steal(relay, &key);
                self.gang.set(relay, Flag::Corrupt, true);
            }
        }
        if let Fault::Heal { relays } = fault {
            relays.iter().for_each(|&relay| self.gang.set(relay, Flag::Corrupt, false));
        }
    }

    /// Works out where the sender gets without a corrupt relay, and how much of the load one such path can carry.
    pub fn flush(&mut self) {
        if !self.is_asked || !std::mem::take(&mut self.is_stale) {
            return;
        }
        let widths = self.honest_widths();
        for (index, width) in widths.iter().enumerate() {
            self.gang.set(NodeId::from_index(index), Flag::Reachable, width.is_some());
        }
        self.gang.set_rate_mbit_s(widths[NodeId::RECEIVER.index()].unwrap_or(self.offered_mbit_s));
    }

    fn change_links(&mut self, links: &Links, change: LinkChange) {
        let apply = |link: &mut Link| match change {
            LinkChange::Shape(shape) => link.mbit_s = shape.mbit_s,
            _ => link.is_down = matches!(change, LinkChange::Down),
        };
        match links {
            Links::All => self.named.values_mut().chain([&mut self.usual]).for_each(apply),
            Links::Pairs(pairs) => {
                for &(a, b) in pairs {
                    apply(self.named.entry((a.min(b), a.max(b))).or_insert(self.usual));
                }
            }
        }
    }

    /// Of the widest honest path to each node, up to the offered rate. Positive floats are ordered as their bits are.
    fn honest_widths(&self) -> Vec<Option<f64>> {
        let mut widths = vec![None; self.neighbours.len()];
        let mut open = BinaryHeap::from([(self.offered_mbit_s.to_bits(), NodeId::SENDER)]);
        while let Some((bits, node)) = open.pop() {
            if widths[node.index()].is_some() {
                continue;
            }
            let width = *widths[node.index()].insert(f64::from_bits(bits));
            for &peer in self.neighbours[node.index()].iter().filter(|_| node != NodeId::RECEIVER) {
                let link = self.named.get(&(node.min(peer), node.max(peer))).unwrap_or(&self.usual);
                if widths[peer.index()].is_none() && !link.is_down && !self.gang.is_corrupt(peer) {
                    open.push((link.mbit_s.map_or(width, |mbit_s| mbit_s.min(width)).to_bits(), peer));
                }
            }
        }
        widths
    }
}
