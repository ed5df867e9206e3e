//! Tells a packet that was dropped from one that an outage took, and finds the links that answer for it.

use std::iter::successors;

use itertools::Itertools;
use scree_base::NodeId;

use super::Router;
use super::droppers::Loss;
use super::flights::{Fate, Missing, Purpose};
use super::graph::Edge;
use super::map::Map;
use super::tuning::*;
use crate::wire::Corridor;

impl Router {
    /// The packet is said to be lost on the last edge of `path`, and that to be down or not.
    pub(super) fn await_missing(&mut self, serial: u64, path: &[Edge], is_said_down: bool) {
        let (Some(flight), map) = (self.flights.by_serial.get_mut(&serial), &self.map) else { return };
        let Some((corridor, (&last, before))) = flight.corridor.as_ref().zip(path.split_last()) else { return };
        let ([giver, taker], since) = (map.graph.ends(last), flight.sent_at - flight.rtt);
        let Some(planned) = planned_exit(corridor, giver) else { return };
        flight.missing = Some(Missing {
            link: [giver, planned],
            is_detour: planned != taker,
            is_unannounced: is_said_down && flight.purpose == Purpose::Data && !map.droppers.has_stalled_since(last, since),
            forsaken: before.iter().rev().find_map(|&edge| forsaken(map, corridor, edge, since)),
            lost_at: map.now,
        });
        self.flights.wake_at(map.now + OUTAGE_MIN, serial);
    }

    pub(super) fn judge_missing(&mut self, serial: u64) {
        let map = &mut self.map;
        let Some(flight) = self.flights.by_serial.get_mut(&serial).filter(|it| it.fate == Some(Fate::Lost)) else {
            return;
        };
        let Some(missing) = flight.missing.take_if(|it| it.lost_at + OUTAGE_MIN <= map.now) else { return };
        let Some(edge) = map.graph.edge(missing.link[0], missing.link[1]) else { return };
        let (sent_at, lost_at) = (flight.sent_at, missing.lost_at);
        let steady = map.droppers.has_worked(edge, sent_at, lost_at);
        let overtaken = !missing.is_detour && map.droppers.has_worked(edge, lost_at, lost_at);
        let unann = !missing.is_detour && missing.is_unannounced;
        let gone = flight.arrived_at.is_none();
        let data = flight.purpose == Purpose::Data;
        if steady || data { eprintln!("GONE {serial} {sent_at:.0} {} {} {} {}{}{}{}{}{}{}.", missing.link[0], missing.link[1], missing.forsaken.map_or("- -".into(), |l| format!("{} {}", l[0], l[1])),
          if data {"D"} else {""}, if gone {"G"} else {""}, if steady {"s"} else {""}, if overtaken {"o"} else {""}, if unann {"u"} else {""}, if missing.is_detour {"d"} else {""}, if map.is_at_ease {""} else {"B"}); }
        let x = std::env::var("X").unwrap_or_default();
        // Honest relays lose bursts too: when we swamp them, and where links flap on the detours that they try.
        let is_burst_excused = !map.is_at_ease || missing.is_detour && !map.reputation.is_calm();
        if steady && (gone || !x.contains('g')) || gone && data && (overtaken && x.contains('o') || unann && x.contains('u')) {
            map.droppers.handle_drop(&map.graph, edge, Loss { sent_at, lost_at, is_burst_excused: is_burst_excused || !steady });
            if let Some(edge) = missing.forsaken.filter(|_| gone && x.contains('f')).and_then(|[from, to]| map.graph.edge(from, to)) {
                map.droppers.handle_drop(&map.graph, edge, Loss { sent_at, lost_at, is_burst_excused: true });
            }
        }
    }
}

fn planned_exit(corridor: &Corridor, node: NodeId) -> Option<NodeId> {
    corridor.exits_from(node).next().map(|exit| exit.to)
}

/// The planned exit, if this edge leaves it although no link on the whole planned way from there has stalled.
fn forsaken(map: &Map, corridor: &Corridor, edge: Edge, since: f64) -> Option<[NodeId; 2]> {
    let [giver, taker] = map.graph.ends(edge);
    let planned = planned_exit(corridor, giver).filter(|&planned| planned != taker && giver.is_relay())?;
    let way = successors(Some(giver), |&node| planned_exit(corridor, node)).tuple_windows();
    let mut edges = way.filter_map(|(from, to)| map.graph.edge(from, to));
    (!edges.any(|edge| map.droppers.has_stalled_since(edge, since))).then_some([giver, planned])
}
