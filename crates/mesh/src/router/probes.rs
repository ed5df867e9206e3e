//! Chooses the links whose news is most worth having.

use itertools::Itertools;
use scree_base::NodeId;

use super::graph::{Edge, GOAL, ORIGIN, Renumbering, Tree};
use super::map::Map;
use super::tuning::*;

#[derive(Debug, Default)]
pub struct Probes {
    /// By edge.
    tried_at: Vec<f64>,
    /// The cheapest paths from the origin, and to the far end.
    trees: [Tree; 2],
    /// The edges to try, the best last.
    targets: Vec<Edge>,
    surveyed_at: f64,
}

impl Probes {
    pub fn renumber(&mut self, earlier: &Renumbering) {
        earlier.take_edges(&mut self.tried_at);
        (self.targets, self.surveyed_at) = Default::default();
    }

    /// The cheapest path over the next target. The shards of the latest data all had to pass the `shared` relays.
    pub fn path(&mut self, map: &Map, shared: &[NodeId]) -> Option<Vec<Edge>> {
        let age = map.now - self.surveyed_at;
        if age > 8.0 * SURVEY_INTERVAL && (age > RECENT_RTTS * map.rtt || self.targets.len() < PROBE_TARGETS * 3 / 4) {
            self.survey(map, shared);
        }
        let (graph, [from, to]) = (&map.graph, &self.trees);
        while let Some(edge) = self.targets.pop() {
            if std::mem::replace(&mut self.tried_at[edge], map.now) >= self.surveyed_at {
                continue;
            }
            let mut path = from.path_to(graph, graph.tail(edge));
            path.extend([edge].into_iter().chain(to.to_root(graph, graph.head[edge])));
            if graph.is_path(&path) {
                path.iter().for_each(|&edge| self.tried_at[edge] = map.now);
                return Some(path);
            }
        }
        None
    }

    /// News is worth more the older the last is, and the nearer a path over the link would come to the best.
    /// Where the shards all share a relay, the best would be a way round it.
    fn survey(&mut self, map: &Map, shared: &[NodeId]) {
        let graph = &map.graph;
        let overlap = |edge: Edge| f64::from(shared.contains(&graph.names[graph.head[edge]])) * OVERLAP_PRICE * map.rtt;
        let prices =
            (0..graph.head.len()).map(|edge| map.price(edge) + map.crowding(edge) + overlap(edge)).collect_vec();
        self.trees = [ORIGIN, GOAL].map(|root| graph.tree(root, None, |edge| prices[edge]));
        let [from, to] = &self.trees;
        let worth = |edge: Edge| {
            let excluded = if map.is_excluded(edge) { EXCLUDED_PRICE * map.rtt } else { 0.0 };
            let own =
                map.delays.hope(edge) + map.risk_price(map.reputation.taker_risk(edge)) + excluded + overlap(edge);
            let through = from.distance[graph.tail(edge)] + own + to.distance[graph.head[edge]];
            let distance = (through - to.distance[ORIGIN]).max(0.0) / map.rtt + crate::k!(PROBE_REACH, PROBE_REACH);
            let age = map.now - self.tried_at[edge].max(map.reputation.heard_at(edge)) - map.rtt;
            let has_served = map.reputation.has_served_since(edge, map.now - SHORT_MEMORY);
            let is_door = graph.tail(edge) == ORIGIN || graph.head[edge] == GOAL;
            let is_missed = !shared.is_empty() && (has_served || is_door) && !map.reputation.is_up(edge);
            let weight = if is_missed { MISSED_WEIGHT } else { 1.0 };
            weight * age.clamp(0.0, SHORT_MEMORY) / distance.powi(3) / (1.0 + map.delays.flying_bytes(edge))
        };
        let forward = (0..graph.head.len()).filter(|&edge| graph.head[edge] != ORIGIN && graph.tail(edge) != GOAL);
        let ranked = forward.map(|edge| (worth(edge).to_bits(), edge)).filter(|&(worth, _)| worth > 0);
        self.targets = ranked.k_largest(PROBE_TARGETS).map(|(_, edge)| edge).rev().collect();
        self.surveyed_at = map.now;
    }
}
