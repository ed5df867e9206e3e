//! Tells a packet that was dropped from one that an outage took, and finds who answers for it.
//!
//! An honest upstream node keeps a packet until it is confirmed, offers it again when the link returns, and sends a
//! hint as soon as the link is down. It leaves its planned next hop when a link on that way has stalled. An honest
//! downstream node signs for the packet and reports on it, however late. A dropper's story breaks one of these.

use std::iter::successors;

use itertools::Itertools;
use scree_base::NodeId;

use super::charges::Ground;
use super::droppers::{Dropped, Droppers};
use super::flights::{Fate, Missing, Plea, Purpose};
use super::graph::{Edge, Graph};
use super::map::Map;
use super::tuning::*;
use super::{Feedback, Router, Verdict};
use crate::wire::{ForwardingGraph, Outcome, ms};

impl Router {
    /// Whatever a report says, and however late, the links that it came over have worked.
    pub(super) fn note_way_back(&mut self, serial: u64, Feedback { verdict, hops }: &Feedback) {
        let Map { now, graph, droppers, .. } = &mut self.map;
        let plan = self.flights.by_serial.get(&serial).map_or(&[][..], |flight| &flight.path);
        let path = graph.follow_along(plan, hops.iter().map(|hop| hop.downstream));
        let Some((&last, before)) = path.split_last().filter(|_| path.len() == hops.len()) else { return };
        droppers.handle_heard(*now, if matches!(verdict, Verdict::Delivered { .. }) { &path } else { before });
        if matches!(verdict, Verdict::Stalled { .. }) {
            droppers.handle_stalled(*now, last);
            self.flights.by_serial.get_mut(&serial).into_iter().for_each(|it| it.stalled = Some(graph.ends(last)));
        }
    }

    /// The packet is said to be lost on the last edge of `path`, as [`Verdict::Timeout`] has it.
    pub(super) fn await_missing(&mut self, serial: u64, path: &[Edge], rtt: f64, is_taken: bool) {
        let (Some(flight), map) = (self.flights.by_serial.get_mut(&serial), &self.map) else { return };
        let Some((forwarding_graph, (&last, before))) = flight.forwarding_graph.as_ref().zip(path.split_last()) else {
            return;
        };
        let ([upstream, downstream], since) = (map.graph.ends(last), flight.sent_at - flight.rtt);
        let Some(planned) = planned_next_hop(forwarding_graph, upstream) else { return };
        // Each packet that waits for a link gets a hint of its own.
        let is_hinted = flight.stalled.is_some();
        let unsupported = |place: usize, authors: Vec<NodeId>, links: Vec<(NodeId, NodeId)>| {
            let mut edges = links.iter().filter_map(|&(from, to)| map.graph.edge(from, to));
            let is_supported =
                (is_hinted || place < before.len()) && edges.any(|edge| map.droppers.has_stalled_since(edge, since));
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
            link: [upstream, downstream],
            before: before.iter().map(|&edge| map.graph.ends(edge)).collect(),
            left: Some(planned).filter(|&planned| planned != downstream && upstream.is_relay()),
            is_taken: is_taken && rtt.is_finite(),
            is_down: rtt >= ms(Outcome::DOWN_SINCE_TAKEN),
            false_outage: unsupported(before.len(), vec![upstream], vec![(upstream, downstream)])
                .filter(|_| rtt.is_infinite()),
            needless_detour: (1..before.len()).next_back().and_then(needless_detour),
            lost_at: map.now,
        }));
        self.flights.wake_at(map.now + OUTAGE_MIN, serial);
    }

    pub(super) fn judge_missing(&mut self, serial: u64) {
        let keeps_up = !self.is_behind();
        let Map { now, graph, delays, droppers, reputation, is_at_ease, .. } = &mut self.map;
        let flight = self.flights.by_serial.get_mut(&serial);
        let Some(flight) = flight.filter(|it| it.fate == Some(Fate::Lost)) else { return };
        let Some(missing) = flight.missing.take_if(|it| it.lost_at + OUTAGE_MIN <= *now) else { return };
        let Missing { link: [upstream, downstream], left, is_taken, is_down, lost_at, .. } = *missing;
        let (sent_at, is_data) = (flight.sent_at, flight.purpose == Purpose::Data);
        // Honest relays discard what a full link has no room for, and a link that falters loses hints and late reports.
        let is_sound = |edge: Edge| {
            let is_steady = droppers.has_worked(edge, [sent_at, lost_at]) && !droppers.has_stalled_since(edge, sent_at);
            is_steady && !delays.was_full_lately(edge)
        };
        let is_way_sound = missing.before.iter().all(|&[from, to]| graph.edge(from, to).is_some_and(is_sound));
        // The plea is false even if a repair has brought the packet there by another way.
        if let Some(outage) = missing.false_outage.filter(|_| is_data) {
            // Hints are the first to go when we swamp the relays.
            let dropped =
                Dropped { sent_at, lost_at, is_burst_excused: !*is_at_ease, is_telling: is_way_sound && keeps_up };
            // Honest relays also turn off for a backlog, so a detour tells only if it leads straight to a false plea.
            for plea in [outage].into_iter().chain(missing.needless_detour) {
                droppers.accuse(graph, plea.parties(graph, droppers, lost_at), Ground::Firm, &dropped);
            }
            return;
        }
        let Some(edge) = graph.edge(upstream, downstream).filter(|_| flight.arrived_at.is_none()) else { return };
        let has_worked = |edge: Edge, from: f64| droppers.has_worked(edge, [from, lost_at]);
        let parties = if is_taken { vec![downstream, upstream] } else { vec![upstream, downstream] };
        let (edge, parties, ground) = match left.and_then(|planned| graph.edge(upstream, planned)) {
            _ if has_worked(edge, sent_at) && !is_down && !droppers.has_stalled_since(edge, sent_at) => {
                (edge, parties, if is_taken { Ground::Firm } else { Ground::Unsigned })
            }
            // It may have chosen a link of which nothing is known.
            Some(left) if has_worked(left, sent_at) => (left, graph.ends(left).into(), Ground::Doubtful),
            // Data that waited for its planned next hop would have crossed as soon as any later packet did.
            None if has_worked(edge, if is_data { lost_at } else { sent_at }) => (edge, parties, Ground::Doubtful),
            _ => return,
        };
        // Honest relays lose bursts too: when we swamp them, and where links flap.
        let is_burst_excused = !*is_at_ease || ground == Ground::Doubtful && !reputation.is_calm();
        let is_way_sound = is_way_sound && is_sound(edge);
        let is_telling = match ground {
            Ground::Firm => is_way_sound,
            Ground::Unsigned => is_way_sound && keeps_up && reputation.has_served_since(edge, sent_at),
            Ground::Doubtful => false,
        };
        let dropped = Dropped { sent_at, lost_at, is_burst_excused, is_telling };
        droppers.handle_drop(graph, edge, &dropped);
        droppers.accuse(graph, parties, ground, &dropped);
    }
}

impl Plea {
    /// If the links worked there was no hint to swallow, which clears the messengers.
    fn parties(self, graph: &Graph, droppers: &Droppers, lost_at: f64) -> Vec<NodeId> {
        let has_worked = |&(from, to): &_| graph.edge(from, to).is_some_and(|it| droppers.has_worked(it, [lost_at; 2]));
        if self.links.iter().all(has_worked) { self.authors } else { [self.authors, self.messengers].concat() }
    }
}

fn planned_next_hop(forwarding_graph: &ForwardingGraph, node: NodeId) -> Option<NodeId> {
    forwarding_graph.next_hops_from(node).next().map(|next_hop| next_hop.to)
}
