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
    visited_at: f64,
    /// By edge, as far as the next survey has come.
    quotes: Vec<Quote>,
}

#[derive(Debug)]
struct Quote {
    /// If the link is up, and on the way to another.
    best_price: f64,
    price: f64,
    /// What its news would be worth on the best path.
    worth: f64,
}

impl Probes {
    pub fn renumber(&mut self, earlier: &Renumbering) {
        earlier.take_edges(&mut self.tried_at);
        (self.targets, self.surveyed_at, self.quotes) = Default::default();
    }

    /// The cheapest path over the next target. The latest data took `lanes`, which all had to pass the `shared` relays.
    pub fn path(&mut self, map: &Map, lanes: &[Vec<NodeId>], shared: &[NodeId]) -> Option<Vec<Edge>> {
        let age = map.now - self.surveyed_at;
        let is_old = age > RECENT_RTTS * map.rtt.max(8.0 * SURVEY_INTERVAL);
        if age > 8.0 * SURVEY_INTERVAL && (is_old || self.targets.len() < PROBE_TARGETS * 7 / 8) {
            self.quote(map, lanes, shared);
            if self.quotes.len() == map.graph.head.len() {
                self.survey(map);
            }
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

    /// For a stream at rest. It tries the far end's links in turn, so that a second machine with that key is heard.
    pub fn visit(&mut self, map: &Map) -> Option<Vec<Edge>> {
        if map.now < self.visited_at + REST_VISIT_INTERVAL {
            return None;
        }
        let (graph, news_at) = (&map.graph, |edge: Edge| self.tried_at[edge].max(map.reputation.heard_at(edge)));
        let door = graph.next_hops[GOAL].iter().map(|edge| edge ^ 1).min_by_key(|&edge| news_at(edge).to_bits())?;
        let is_due = news_at(door) < map.now - SHORT_MEMORY;
        self.visited_at = map.now;
        is_due.then(|| {
            self.tried_at[door] = map.now;
            let mut path = map.path_to(graph.tail(door), |edge| map.price_if_up(edge));
            path.push(door);
            graph.is_path(&path).then_some(path)
        })?
    }

    /// Prices the next edges. Data waits meanwhile, so they are few unless the targets have run out.
    ///
    /// While the stream is at ease old news counts for little here, or probes would only go where they have just been.
    /// They keep off the lanes, since it is beside those that the next one is needed.
    fn quote(&mut self, map: &Map, lanes: &[Vec<NodeId>], shared: &[NodeId]) {
        let (graph, mut overlaps) = (&map.graph, vec![0.0; map.graph.names.len()]);
        for (relay, vertex) in lanes.iter().flatten().filter_map(|relay| Some((relay, graph.vertex(*relay)?))) {
            overlaps[vertex] = map.rtt
                * if shared.contains(relay) || overlaps[vertex] > 0.0 { 2.0 * OVERLAP_PRICE } else { MOVE_PRICE };
        }
        let caution = if map.is_at_ease { PROBE_CAUTION } else { 1.0 };
        let quote = |edge: Edge| {
            let best_price = map.price_if_up(edge) + overlaps[graph.head[edge]];
            let outage = map.risk_price(caution * map.reputation.outage_risk(edge));
            let age = map.now - self.tried_at[edge].max(map.reputation.heard_at(edge)) - map.rtt;
            let has_served = map.reputation.has_served_since(edge, map.now - SHORT_MEMORY);
            let is_door = graph.tail(edge) == ORIGIN || graph.head[edge] == GOAL;
            let is_missed = !shared.is_empty() && (has_served || is_door) && !map.reputation.is_up(edge);
            let weight = if is_missed { MISSED_WEIGHT } else { 1.0 };
            let worth = weight * age.clamp(0.0, SHORT_MEMORY) / (1.0 + map.delays.flying_bytes(edge));
            Quote { best_price, price: best_price + outage + map.crowding(edge), worth }
        };
        let (first, all) = (self.quotes.len(), graph.head.len());
        let end = if self.targets.is_empty() { all } else { all.min(first + SURVEY_EDGES) };
        map.fetched(first..end).for_each(|edge| self.quotes.push(quote(edge)));
    }

    /// News is worth more the older the last is, and the nearer a path over the link would come to the best.
    fn survey(&mut self, map: &Map) {
        let (graph, quotes) = (&map.graph, &self.quotes);
        self.trees = [ORIGIN, GOAL].map(|root| graph.tree(root, |edge| quotes[edge].price));
        let [from, to] = &self.trees;
        let worth = |edge: Edge| {
            let through = from.distance[graph.tail(edge)] + quotes[edge].best_price + to.distance[graph.head[edge]];
            quotes[edge].worth / ((through - to.distance[ORIGIN]).max(0.0) / map.rtt + PROBE_REACH).powi(3)
        };
        let forward = (0..graph.head.len()).filter(|&edge| graph.head[edge] != ORIGIN && graph.tail(edge) != GOAL);
        let ranked = forward.map(|edge| (worth(edge).to_bits(), edge)).filter(|&(worth, _)| worth > 0);
        self.targets = ranked.k_largest(PROBE_TARGETS).map(|(_, edge)| edge).rev().collect();
        self.surveyed_at = map.now;
        self.quotes.clear();
    }
}
