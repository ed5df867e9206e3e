//! Probes of spare paths, for whoever counts them. They take their turn in the budget for probes.

use std::cell::RefCell;

use rand::Rng;
use scree_base::NodeId;

use super::Router;
use super::graph::{Edge, GOAL, ORIGIN};
use super::map::Map;

/// Between two requests. Further paths are not noted.
const WORKED_MAX: usize = 512;
/// In links that are known to work: what one costs that is not, a sure loss, and a relay that is to be avoided.
const UNPROVEN_LINKS: f64 = 8.0;
const LOSS_LINKS: f64 = 8.0;
const AVOIDED_LINKS: f64 = 100.0;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SpareProbe {
    /// Over just these relays.
    Along(Vec<NodeId>),
    /// Over a random path that is likely to work, and has few of these relays.
    Around(Vec<NodeId>),
}

#[derive(Debug, Default)]
pub struct Spares {
    requests: Vec<SpareProbe>,
    /// The relays of each probe that was acknowledged. `None` while nobody counts.
    worked: Option<Vec<Vec<NodeId>>>,
}

impl Router {
    pub fn request_probes(&mut self, requests: Vec<SpareProbe>) {
        self.spares.requests = requests;
    }

    /// The paths on which any probe has worked since the last answer. `None` until all that were requested have left.
    pub fn take_probed_paths(&mut self) -> Option<Vec<Vec<NodeId>>> {
        self.spares.requests.is_empty().then(|| self.spares.worked.replace(Vec::new()).unwrap_or_default())
    }
}

impl Spares {
    pub fn path(&mut self, map: &Map, rng: &mut impl Rng) -> Option<Vec<Edge>> {
        let path = match self.requests.pop()? {
            SpareProbe::Along(relays) => map.graph.follow(relays.into_iter().chain([map.graph.names[GOAL]])),
            SpareProbe::Around(relays) if has_every_door(map, &relays) => return None,
            SpareProbe::Around(relays) => {
                if map.rest.pause().is_some() {
                    self.requests.retain(|it| matches!(it, SpareProbe::Along(_)));
                }
                draw(map, &relays, rng)
            }
        };
        (map.graph.is_path(&path) && !path.iter().any(|&edge| map.is_convicted(edge))).then_some(path)
    }

    pub fn handle_worked(&mut self, map: &Map, path: &[Edge]) {
        if let Some(worked) = self.worked.as_mut().filter(|worked| worked.len() < WORKED_MAX)
            && !path.iter().any(|&edge| map.is_convicted(edge))
        {
            worked.push(map.graph.relays(path));
        }
    }
}

/// Whether all neighbours of one end are among them. There is then no further path to be found.
fn has_every_door(Map { graph, is_vast, .. }: &Map, relays: &[NodeId]) -> bool {
    let is_taken = |&edge: &Edge| relays.contains(&graph.names[graph.head[edge]]);
    !is_vast && [ORIGIN, GOAL].iter().any(|&end| graph.next_hops[end].iter().all(is_taken))
}

/// Delay is no part of the price, since a slow path is a spare too.
fn draw(map: &Map, avoided: &[NodeId], rng: &mut impl Rng) -> Vec<Edge> {
    let (Map { graph, reputation, .. }, rng) = (map, RefCell::new(rng));
    let mut is_avoided = vec![false; graph.names.len()];
    avoided.iter().filter_map(|&relay| graph.vertex(relay)).for_each(|vertex| is_avoided[vertex] = true);
    let price = |edge: Edge| {
        let links = if map.is_convicted(edge) {
            return f64::INFINITY;
        } else if is_avoided[graph.head[edge]] || (graph.tail(edge), graph.head[edge]) == (ORIGIN, GOAL) {
            AVOIDED_LINKS
        } else {
            1.0 + f64::from(!reputation.is_up(edge)) * UNPROVEN_LINKS + reputation.risk(edge).min(1.0) * LOSS_LINKS
        };
        links * rng.borrow_mut().random::<f64>()
    };
    graph.tree(ORIGIN, price).path_to(graph, GOAL)
}
