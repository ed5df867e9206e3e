//! The routes that carry the stream: the best one, then each further one on ground that avoids those before it.

use std::sync::Arc;
use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::graph::{Costs, LinkIndex};
use super::terrain::Terrain;
use super::valley::{Detours, Route};

/// Beliefs drift, so a plan is renewed even when nothing has happened.
const PLAN_LIFE: Duration = Duration::from_millis(30);
/// Bad news comes in bursts, and one plan serves for all of it.
const PLAN_LIFE_MIN: Duration = Duration::from_millis(3);
const DETOURS_PER_NODE: usize = 2;
/// What a lane pays for a relay or link that an earlier lane has too: they would fail together.
const SHARED_RTTS: f32 = 1.0;
/// A lane over a link that an earlier lane can fill by itself adds no capacity.
const SHARED_NARROW_RTTS: f32 = 12.0;

#[derive(Debug, Default)]
pub struct Lanes {
    /// Only routes whose relays are all proven, best first.
    pub routes: Vec<Arc<Route>>,
    /// The best route that is not proven. It is the next thing worth scouting.
    pub candidate: Option<Vec<NodeId>>,
    /// Whether there were as many lanes as wanted, with no relay in common.
    pub is_ample: bool,
    wanted: usize,
    is_stale: bool,
    planned_at: Option<Instant>,
}

impl Lanes {
    pub fn invalidate(&mut self) {
        self.is_stale = true;
    }

    pub fn uses_link(&self, link: LinkIndex) -> bool {
        self.routes.iter().any(|route| route.links.contains(&link))
    }

    pub fn uses_relay(&self, relay: NodeId) -> bool {
        self.routes.iter().any(|route| route.spine.contains(&relay))
    }

    pub fn refresh(&mut self, now: Instant, terrain: &Terrain, [origin, goal]: [NodeId; 2], wanted: usize) {
        let life = if self.is_stale { PLAN_LIFE_MIN } else { PLAN_LIFE };
        if wanted <= self.wanted && self.planned_at.is_some_and(|at| now - at < life) {
            return;
        }
        *self = Lanes { wanted, planned_at: Some(now), is_ample: true, ..Lanes::default() };
        let mut costs = terrain.lane_costs(now);
        while self.routes.len() < wanted {
            let tree = terrain.graph.tree(goal, &costs);
            let Some(route) = tree.path(origin).and_then(|spine| Route::new(now, terrain, spine)) else { break };
            if !route.relays().iter().all(|relay| terrain.relays[relay.index()].is_proven()) {
                self.candidate = Some(route.spine);
                break;
            }
            let is_barred = |relay: &NodeId| terrain.relays[relay.index()].is_barred(now);
            let needless = !self.routes.is_empty() && route.relays().iter().any(is_barred);
            if needless || route.links.iter().all(|&link| self.uses_link(link)) {
                break;
            }
            self.is_ample &= !route.relays().iter().any(|&relay| self.uses_relay(relay));
            let detours =
                Detours { tree: &tree, costs: &costs, per_node: DETOURS_PER_NODE, rise: Duration::from_millis(1) };
            let route = route.with_detours(now, terrain, &detours);
            discourage(now, terrain, &route, &mut costs);
            self.routes.push(Arc::new(route));
        }
        self.is_ample &= self.routes.len() == wanted;
    }
}

fn discourage(now: Instant, terrain: &Terrain, route: &Route, costs: &mut Costs) {
    let unit = terrain.penalty_unit_ms();
    for relay in route.relays() {
        costs.nodes[relay.index()] += unit * SHARED_RTTS;
    }
    for &link in &route.links {
        let narrow = terrain.links[link].window.is_saturated(now);
        costs.links[link] += unit * if narrow { SHARED_NARROW_RTTS } else { SHARED_RTTS };
    }
}
