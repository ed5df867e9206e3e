//! Tells a packet that was dropped from one that an outage took, and finds who answers for it.
//!
//! An honest upstream node keeps a packet until it is confirmed, offers it again when the link returns, and sends a
//! hint as soon as the link is down. It leaves its planned next hop when a link on that way has stalled. A dropper's
//! story breaks one of these.

use std::iter::successors;

use itertools::Itertools;
use scree_base::NodeId;

use super::Router;
use super::droppers::Droppers;
use super::flights::{Fate, Missing, Plea, Purpose};
use super::graph::{Edge, Graph};
use super::map::Map;
use super::tuning::*;
use crate::wire::ForwardingGraph;

impl Router {
    /// The packet is said to be lost on the last edge of `path`. If `is_stranded`, that link was down before it crossed.
    pub(super) fn await_missing(&mut self, serial: u64, path: &[Edge], is_stranded: bool) {
        let (Some(flight), map) = (self.flights.by_serial.get_mut(&serial), &self.map) else { return };
        let Some((forwarding_graph, (&last, before))) = flight.forwarding_graph.as_ref().zip(path.split_last()) else {
            return;
        };
        let ([upstream, downstream], since) = (map.graph.ends(last), flight.sent_at - flight.rtt);
        let Some(planned) = planned_next_hop(forwarding_graph, upstream) else { return };
        let unsupported = |place: usize, authors: Vec<NodeId>, links: Vec<(NodeId, NodeId)>| {
            let mut edges = links.iter().filter_map(|&(from, to)| map.graph.edge(from, to));
            let is_supported = edges.any(|edge| map.droppers.has_stalled_since(edge, since));
            let messengers = path[..place].iter().map(|&edge| map.graph.ends(edge)[0]);
            (!is_supported).then(|| Plea { links, authors, messengers: messengers.collect() })
        };
        let needless_detour = |place: usize| {
            let [upstream, downstream] = map.graph.ends(path[place]);
            let planned = planned_next_hop(forwarding_graph, upstream).filter(|&planned| planned != downstream)?;
            let way = successors(Some(upstream), |&node| planned_next_hop(forwarding_graph, node));
            // The planned downstream node may have lied about its height.
            unsupported(place, vec![upstream, planned], way.tuple_windows().collect())
        };
        flight.missing = Some(Box::new(Missing {
            link: [upstream, planned],
            is_detour: planned != downstream,
            false_outage: unsupported(before.len(), vec![upstream], vec![(upstream, downstream)])
                .filter(|_| is_stranded),
            needless_detour: (1..before.len()).next_back().and_then(needless_detour),
            lost_at: map.now,
        }));
        self.flights.wake_at(map.now + OUTAGE_MIN, serial);
    }

    pub(super) fn judge_missing(&mut self, serial: u64) {
        let Map { now, graph, droppers, reputation, is_at_ease, .. } = &mut self.map;
        let flight = self.flights.by_serial.get_mut(&serial);
        let Some(flight) = flight.filter(|it| it.fate == Some(Fate::Lost)) else { return };
        let Some(missing) = flight.missing.take_if(|it| it.lost_at + OUTAGE_MIN <= *now) else { return };
        let Missing { link: [upstream, downstream], is_detour, false_outage, needless_detour, lost_at } = *missing;
        let Some(edge) = graph.edge(upstream, downstream) else { return };
        let (times, is_data) = ([flight.sent_at, lost_at], flight.purpose == Purpose::Data);
        // Data that waited for its planned next hop would have crossed as soon as any later packet did.
        let needed_from = if is_data && !is_detour { lost_at } else { flight.sent_at };
        // Hints are the first to go when we swamp the relays. Otherwise the plea is false, even if a repair has
        // brought the packet there by another way.
        if let Some(outage) = false_outage.filter(|_| is_data && *is_at_ease) {
            // Honest relays also turn off for a backlog, so a detour tells only if it leads straight to a false plea.
            for plea in [outage].into_iter().chain(needless_detour) {
                droppers.handle_false_plea(graph, plea.accused(graph, droppers, lost_at), times);
            }
        } else if flight.arrived_at.is_none() && droppers.has_worked(edge, [needed_from, lost_at]) {
            // Honest relays lose bursts too: when we swamp them, and where links flap on the detours that they try.
            droppers.handle_drop(graph, edge, times, !*is_at_ease || is_detour && !reputation.is_calm());
        }
    }
}

impl Plea {
    /// If the links worked there was no hint to swallow, which clears the messengers.
    fn accused(self, graph: &Graph, droppers: &Droppers, lost_at: f64) -> Vec<NodeId> {
        let has_worked = |&(from, to): &_| graph.edge(from, to).is_some_and(|it| droppers.has_worked(it, [lost_at; 2]));
        if self.links.iter().all(has_worked) { self.authors } else { [self.messengers, self.authors].concat() }
    }
}

fn planned_next_hop(forwarding_graph: &ForwardingGraph, node: NodeId) -> Option<NodeId> {
    forwarding_graph.next_hops_from(node).next().map(|next_hop| next_hop.to)
}
