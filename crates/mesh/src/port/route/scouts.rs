//! Chooses what to try next.
//!
//! A scout is a copy of a real packet on a route with one experiment in it: the most promising link that has not been
//! tried lately, reached and left by the best known ways. So its fate says something about one link and one relay.

use std::collections::VecDeque;
use std::time::Duration;

use itertools::Itertools;
use rand::Rng;
use scree_base::{Instant, NodeId};

use super::bearings::Bearings;
use super::detours::Detours;
use super::graph::Costs;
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
/// Bearings are taken afresh if the route that they give has since become this much dearer.
const DRIFT_RTTS_MAX: f32 = 0.25;

#[derive(Debug, Default)]
pub struct Scouts {
    /// Routes that are tried first: the ways that floods took, and the lane that would be if it were proven.
    hints: VecDeque<Vec<NodeId>>,
    crowded_at: Instant,
    /// Whether exclusions made the way much longer, and when that was worked out.
    hampered: (bool, Instant),
    /// What the bearings were taken under.
    terms: Terms,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Terms {
    tries_excluded: bool,
    shuns_saturated: bool,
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
        let terms = Terms {
            tries_excluded: needy || self.hampered.0,
            shuns_saturated: to_ms(now - self.crowded_at) < CROWDING_RTTS * terrain.norms.penalty_unit_ms(),
        };
        let earlier = terrain
            .graph
            .bearings
            .take()
            .filter(|bearings| bearings.serve_again(now, &terrain.graph) && terms == self.terms);
        let mut bearings = earlier.unwrap_or_else(|| terms.bearings(now, terrain, [origin, goal]));
        self.terms = terms;
        let hinted = self.hints.pop_front().and_then(|spine| Route::new(now, terrain, spine));
        let allowed =
            |route: &Route| route.relays().iter().all(|&relay| terms.node_ms(now, terrain, relay).is_finite());
        let is_dragging = terrain.is_famine && rng.random::<f32>() < DRAGNET_SHARE;
        let route = hinted
            .filter(allowed)
            .or_else(|| is_dragging.then(|| drag(now, terrain, [origin, goal], rng))?)
            .or_else(|| experimental_route(now, terrain, (terms, &mut bearings), [origin, goal], rng))?;
        for relay in route.relays() {
            terrain.relays[relay.index()].scouted.set(now, 1.0);
        }
        terrain.count_scout(now, route.relays());
        if route.links.iter().any(|&link| terrain.links[link].window.is_saturated(now)) {
            self.crowded_at = now;
        }
        // High enough that the packet waits for the link under test to be dialled.
        let detours = Detours {
            tree: &bearings.onward,
            costs: &bearings.costs,
            per_node: usize::from(!(is_dragging && terrain.is_starved_by_relays())),
            nested: false,
            rise: 3 * terrain.norms.slow_link_rtt(),
        };
        let route = detours.add_to(now, terrain, route);
        terrain.graph.bearings = Some(bearings);
        Some(route)
    }
}

impl Terms {
    fn bearings(self, now: Instant, terrain: &Terrain, ends: [NodeId; 2]) -> Bearings {
        let mut costs = terrain.costs(now, |trust| self.relay_rtts(now, terrain, trust));
        if self.shuns_saturated {
            terrain.saturated_links(now).for_each(|link| costs.links[link] = f32::INFINITY);
        }
        Bearings::take(now, &terrain.graph, ends, costs)
    }

    /// Whether there has been bad news of `spine` since the bearings were taken. The relay `on_test` is judged afresh
    /// anyway.
    fn has_drifted(self, now: Instant, terrain: &Terrain, costs: &Costs, spine: &[NodeId], on_test: NodeId) -> bool {
        let links = spine.iter().tuple_windows().filter_map(|(&from, &to)| terrain.graph.link(from, to));
        let links_ms = links.map(|link| terrain.graph.link_costs[link] - costs.links[link]);
        let nodes = spine.iter().filter(|&&node| node != on_test || terrain.is_excluded(now, node));
        let nodes_ms = nodes.map(|&node| self.node_ms(now, terrain, node) - costs.nodes[node.index()]);
        links_ms.chain(nodes_ms).sum::<f32>() > DRIFT_RTTS_MAX * terrain.norms.penalty_unit_ms()
    }

    fn node_ms(self, now: Instant, terrain: &Terrain, node: NodeId) -> f32 {
        terrain.node_ms(now, node, |trust| self.relay_rtts(now, terrain, trust))
    }

    /// Unlike a lane's, this grows with every strike, so a search moves on from what keeps failing.
    fn relay_rtts(self, now: Instant, terrain: &Terrain, trust: &Trust) -> f32 {
        if trust.is_excluded(now) && !self.tries_excluded {
            return f32::INFINITY;
        }
        let strikes = trust.strikes(now);
        let stranger = if trust.is_proven() { 0.0 } else { STRANGER_RTTS + strikes + rest_rtts(now, trust) };
        trust.doubt(now, terrain.norms.doubt) + strikes.min(1.0) + stranger + terrain.toll_rtts(now, trust)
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
    (terms, bearings): (Terms, &mut Bearings),
    ends: [NodeId; 2],
    rng: &mut impl Rng,
) -> Option<Route> {
    (0..ATTEMPTS_MAX).find_map(|_| {
        let (from, to) = experiment(now, terrain, bearings, rng)?;
        let spine = bearings.spine_over(from, to);
        if bearings.taken_at < now && terms.has_drifted(now, terrain, &bearings.costs, &spine, to) {
            *bearings = terms.bearings(now, terrain, ends);
            return None;
        }
        let link = terrain.graph.link(from, to)?;
        terrain.link_mut(link).scouted.add(now, LINK_REST_HALF_LIFE, 1.0);
        Route::new(now, terrain, spine)
    })
}

/// The link that would give the best route if it were fast and its far relay honest.
fn experiment(now: Instant, terrain: &Terrain, bearings: &Bearings, rng: &mut impl Rng) -> Option<(NodeId, NodeId)> {
    let Bearings { costs, outward, onward, ranking, .. } = bearings;
    let (unit, hope_ms) = (terrain.norms.penalty_unit_ms(), terrain.norms.hope_ms());
    let mut best = (f32::INFINITY, None);
    for &(through_ms, to) in ranking {
        if through_ms - hope_ms >= best.0 {
            break;
        }
        // The noise keeps an attacker from knowing what is tried next.
        let own_ms = unit * misgivings_rtts(now, terrain, to) + terrain.norms.link_rtt_ms * rng.random::<f32>() / 4.0;
        if through_ms + own_ms - hope_ms >= best.0 {
            continue;
        }
        for (from, link) in
            terrain.graph.links(to).filter(|&(from, _)| from.is_relay() || outward.distance(from) == 0.0)
        {
            let reached_ms = outward.distance(from) + costs.nodes[from.index()] + costs.links[link];
            let mut score = reached_ms + own_ms + onward.distance(to);
            if score - hope_ms < best.0 {
                score += unit * LINK_REST_RTTS * terrain.links[link].scouted.get(now, LINK_REST_HALF_LIFE);
                score -= if terrain.links[link].is_measured() { 0.0 } else { hope_ms };
                if score < best.0 && outward.walk(from).all(|earlier| earlier != to) {
                    best = (score, Some((from, to)));
                }
            }
        }
    }
    best.1
}

/// What speaks against trying a relay. Being a stranger does not.
fn misgivings_rtts(now: Instant, terrain: &Terrain, node: NodeId) -> f32 {
    let trust = &terrain.relays[node.index()];
    let blamed = (trust.doubt(now, terrain.norms.doubt) - terrain.norms.doubt).max(0.0) + trust.strikes(now);
    blamed + rest_rtts(now, trust) + terrain.intake_rtts(now, trust) + terrain.toll_rtts(now, trust)
}

fn rest_rtts(now: Instant, trust: &Trust) -> f32 {
    RELAY_REST_RTTS * trust.scouted.get(now, RELAY_REST_HALF_LIFE)
}
