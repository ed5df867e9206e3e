//! Chooses what to try next.
//!
//! A scout is a copy of a real packet on a route with one experiment in it: the most promising link that has not been
//! tried lately, reached and left by the best known ways. So its fate says something about one link and one relay.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use scree_base::{Instant, NodeId};

use super::detours::Detours;
use super::graph::{Costs, Tree};
use super::norms::to_ms;
use super::spine::Route;
use super::terrain::Terrain;
use super::trust::Trust;

/// What has just been scouted costs more for a while, so that the next scout tries something else.
const RELAY_REST_HALF_LIFE: Duration = Duration::from_secs(1);
const LINK_REST_HALF_LIFE: Duration = Duration::from_secs(4);
const RELAY_REST_RTTS: f32 = 0.5;
const LINK_REST_RTTS: f32 = 1.0;
const STRANGER_RTTS: f32 = 0.5;
/// Scouts over a saturated link take the place of data, so they are this many round trips apart.
const CROWDING_RTTS: f32 = 4.0;
/// Corruption that has swept through the mesh leaves many healed relays serving terms. They are tried once keeping
/// them out makes the best route this much longer.
const HAMPERED_FACTOR: f32 = 1.3;
const HAMPER_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// In a famine. The other scouts go on with experiments, which also find wider ways than those that work.
const DRAGNET_SHARE: f32 = 0.75;
const HINTS_MAX: usize = 4;
/// Experiments whose route has a loop are passed over, up to this many at a time.
const ATTEMPTS_MAX: usize = 8;

#[derive(Debug, Default)]
pub struct Scouts {
    /// Routes that are tried first: the ways that floods took, and the lane that would be if it were proven.
    hints: VecDeque<Vec<NodeId>>,
    crowded_at: Instant,
    /// Whether exclusions made the way much longer, and when that was worked out.
    hampered: (bool, Instant),
}

impl Scouts {
    pub fn hint(&mut self, spine: Vec<NodeId>) {
        if !self.hints.contains(&spine) {
            self.hints.push_front(spine);
            self.hints.truncate(HINTS_MAX);
        }
    }

    /// With `needy`, or where exclusions lengthen every command's wait, excluded relays are tried like any other.
    pub fn plan(
        &mut self,
        now: Instant,
        terrain: &mut Terrain,
        [origin, goal]: [NodeId; 2],
        needy: bool,
        rng: &mut impl Rng,
    ) -> Option<Route> {
        self.hints.front().into_iter().for_each(|spine| terrain.graph.widen_valley(spine));
        terrain.price_links(now);
        if now - self.hampered.1 > HAMPER_CHECK_INTERVAL {
            self.hampered = (is_hampered(now, terrain, [origin, goal]), now);
        }
        let costs = self.costs(now, terrain, needy || self.hampered.0);
        let (outward, onward) = (terrain.graph.tree(origin, &costs), terrain.graph.tree(goal, &costs));
        let hinted = self.hints.pop_front().and_then(|spine| Route::new(now, terrain, spine));
        let allowed = |route: &Route| route.relays().iter().all(|relay| costs.nodes[relay.index()].is_finite());
        let is_dragging = terrain.is_famine && rng.random::<f32>() < DRAGNET_SHARE;
        let route = hinted
            .filter(allowed)
            .or_else(|| is_dragging.then(|| drag(now, terrain, [origin, goal], rng))?)
            .or_else(|| experimental_route(now, terrain, &costs, [&outward, &onward], rng))?;
        for relay in route.relays() {
            terrain.relays[relay.index()].scouted.set(now, 1.0);
        }
        if route.links.iter().any(|&link| terrain.links[link].window.is_saturated(now)) {
            self.crowded_at = now;
        }
        // High enough that the packet waits for the link under test to be dialled.
        let detours = Detours {
            tree: &onward,
            costs: &costs,
            per_node: 1,
            nested: false,
            rise: 3 * terrain.norms.slow_link_rtt(),
        };
        Some(detours.add_to(now, terrain, route))
    }

    /// Unlike a lane's, these grow with every strike, so a search moves on from what keeps failing.
    fn costs(&self, now: Instant, terrain: &Terrain, needy: bool) -> Costs {
        let mut costs = terrain.costs(now, |trust| {
            if trust.is_excluded(now) && !needy {
                return f32::INFINITY;
            }
            let stranger =
                if trust.is_proven() { 0.0 } else { STRANGER_RTTS + trust.strikes(now) + rest_rtts(now, trust) };
            trust.doubt(now, terrain.norms.doubt) + trust.strikes(now).min(1.0) + stranger
        });
        if to_ms(now - self.crowded_at) < CROWDING_RTTS * terrain.norms.penalty_unit_ms() {
            terrain.saturated_links(now).for_each(|link| costs.links[link] = f32::INFINITY);
        }
        costs
    }
}

/// Beliefs about relays are left out, since it may be those that have been led astray.
fn drag(now: Instant, terrain: &mut Terrain, [origin, goal]: [NodeId; 2], rng: &mut impl Rng) -> Option<Route> {
    let (unit, link_rtt_ms) = (terrain.norms.penalty_unit_ms(), terrain.norms.link_rtt_ms);
    let nodes = terrain
        .graph
        .per_node(|node| unit * rest_rtts(now, &terrain.relays[node.index()]) + link_rtt_ms * rng.random::<f32>());
    let mut costs = Costs { nodes, links: terrain.graph.link_costs.project(f32::INFINITY, |_| link_rtt_ms) };
    terrain.saturated_links(now).for_each(|link| costs.links[link] = f32::INFINITY);
    terrain.dragnet.charge(now, unit, &mut costs);
    Route::new(now, terrain, terrain.graph.tree(goal, &costs).path(origin)?)
}

fn is_hampered(now: Instant, terrain: &Terrain, [origin, goal]: [NodeId; 2]) -> bool {
    let best_ms = |excluded_rtts: f32| {
        let costs = terrain.costs(now, |trust| if trust.is_excluded(now) { excluded_rtts } else { 0.0 });
        terrain.graph.tree(goal, &costs).distance(origin)
    };
    terrain.graph.nodes().any(|node| terrain.is_excluded(now, node))
        && best_ms(f32::INFINITY) > HAMPERED_FACTOR * best_ms(0.0)
}

fn experimental_route(
    now: Instant,
    terrain: &mut Terrain,
    costs: &Costs,
    [outward, onward]: [&Tree; 2],
    rng: &mut impl Rng,
) -> Option<Route> {
    (0..ATTEMPTS_MAX).find_map(|_| {
        let (from, to) = experiment(now, terrain, costs, [outward, onward], rng)?;
        let link = terrain.graph.link(from, to)?;
        terrain.link_mut(link).scouted.add(now, LINK_REST_HALF_LIFE, 1.0);
        let mut spine: Vec<_> = outward.walk(from).collect();
        spine.reverse();
        spine.extend(onward.walk(to));
        Route::new(now, terrain, spine)
    })
}

/// The link that would give the best route if it were fast and its far relay honest.
fn experiment(
    now: Instant,
    terrain: &Terrain,
    costs: &Costs,
    [outward, onward]: [&Tree; 2],
    rng: &mut impl Rng,
) -> Option<(NodeId, NodeId)> {
    let (unit, link_rtt_ms) = (terrain.norms.penalty_unit_ms(), terrain.norms.link_rtt_ms);
    let hope = |node: NodeId| {
        let trust = &terrain.relays[node.index()];
        let blamed = (trust.doubt(now, terrain.norms.doubt) - terrain.norms.doubt).max(0.0) + trust.strikes(now);
        // The noise keeps an attacker from knowing what is tried next.
        let own = unit * (blamed + rest_rtts(now, trust) + terrain.intake_rtts(now, trust))
            + link_rtt_ms * rng.random::<f32>() / 4.0;
        let open = costs.nodes[node.index()].is_finite() && (node.is_relay() || onward.distance(node) == 0.0);
        if open { own + onward.distance(node) } else { f32::INFINITY }
    };
    let hopes = terrain.graph.per_node(hope);
    let mut best = (f32::INFINITY, None);
    for from in terrain.graph.nodes().filter(|&node| node.is_relay() || outward.distance(node) == 0.0) {
        let reached = outward.distance(from) + costs.nodes[from.index()];
        for (to, link) in terrain.graph.links(from) {
            let mut score = reached + costs.links[link] + hopes[to.index()];
            if score - link_rtt_ms < best.0 {
                score += unit * LINK_REST_RTTS * terrain.links[link].scouted.get(now, LINK_REST_HALF_LIFE);
                score -= if terrain.links[link].is_measured() { 0.0 } else { terrain.norms.hope_ms() };
                if score < best.0 && outward.walk(from).all(|earlier| earlier != to) {
                    best = (score, Some((from, to)));
                }
            }
        }
    }
    best.1
}

fn rest_rtts(now: Instant, trust: &Trust) -> f32 {
    RELAY_REST_RTTS * trust.scouted.get(now, RELAY_REST_HALF_LIFE)
}
