//! Moves the valley to where the good ways are.
//!
//! In a vast mesh each round draws ways at random, which leave the valley somewhere and run downhill to an endpoint
//! until they meet it again. The cheapest come in, and the relays whose best route is dearest go out. A way costs its
//! length times the links of a relay, whatever the size of the mesh.

use std::time::Duration;

use itertools::Itertools;
use rand::Rng;
use rand::seq::IndexedRandom;
use scree_base::{Instant, NodeId};

use super::graph::{Costs, Tree};
use super::lanes::Lanes;
use super::table::Table;
use super::terrain::Terrain;
use super::trust::Trust;
use crate::limits::{MAP_EXITS_MAX, VALLEY_NODES_MAX};

/// In a famine the links of a dense mesh are drawn afresh this often, so that none is left out for good.
const DENSE_ROUND_INTERVAL: Duration = Duration::from_secs(10);
const ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// Among 200,000 relays only one way in a few dozen joins two proven ones by few strangers.
const DRAWS_PER_ROUND: usize = 1024;
/// A few times as many as scouts can try until the next round.
const NEWCOMERS_PER_ROUND: usize = 36;
/// A way starts at the best placed of this many relays.
const START_CANDIDATES: usize = 4;
const STRANGER_RTTS: f32 = 0.5;
const EXCLUDED_RTTS: f32 = 2.0;
/// One scout in this many rehearses a spare route.
const REHEARSAL_SCOUTS: u32 = 4;
/// Makes the best few spare routes take turns.
const REST_RTTS: f32 = 0.5;
const REST_HALF_LIFE: Duration = Duration::from_millis(100);
/// A relay stays this long after a scout was sent over it, so that what the scout finds can be used.
const TRIAL_TIME: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct Prospector {
    round_at: Option<Instant>,
    scouts: u32,
}

/// The valley as it is at the start of a round.
struct Outlook<'a> {
    now: Instant,
    terrain: &'a Terrain,
    nodes: Vec<NodeId>,
    costs: Costs,
    /// Rooted at the sender and at the receiver.
    trees: [Tree; 2],
    /// What it costs to go on to each of them from outside the valley, by way of each node.
    landings_ms: [Table<f32>; 2],
}

impl Prospector {
    /// What the lanes use always stays.
    pub fn tend(&mut self, now: Instant, terrain: &mut Terrain, lanes: &Lanes, rng: &mut impl Rng) {
        let is_due = |at: Instant| match terrain.graph.is_vast() {
            true => now - at >= ROUND_INTERVAL,
            false => terrain.is_famine && now - at > DENSE_ROUND_INTERVAL,
        };
        if !self.round_at.is_none_or(is_due) {
            return;
        }
        self.round_at = Some(now);
        if terrain.graph.is_vast() {
            shift(now, terrain, lanes, rng);
        } else {
            terrain.graph.draw_links(rng);
            lanes.routes.iter().for_each(|route| terrain.graph.widen_valley(&route.spine));
        }
    }

    /// Call for each scout. In a vast mesh a lane that fails is replaced whole, so some scouts try the routes that
    /// would replace it, and the state of their links is known by then.
    pub fn poll_rehearsal(
        &mut self,
        now: Instant,
        terrain: &Terrain,
        [origin, goal]: [NodeId; 2],
    ) -> Option<Vec<NodeId>> {
        self.scouts = (self.scouts + 1) % REHEARSAL_SCOUTS;
        if self.scouts != 0 || !terrain.graph.is_vast() {
            return None;
        }
        let rested =
            |trust: &Trust| relay_rtts(now, terrain, trust) + REST_RTTS * trust.scouted.get(now, REST_HALF_LIFE);
        terrain.graph.tree(goal, &terrain.costs(now, rested)).path(origin)
    }
}

fn shift(now: Instant, terrain: &mut Terrain, lanes: &Lanes, rng: &mut impl Rng) {
    terrain.price_links(now);
    let mut costs = terrain.costs(now, |trust| relay_rtts(now, terrain, trust));
    if terrain.is_famine {
        terrain.dragnet.charge(now, terrain.norms.penalty_unit_ms(), &mut costs);
    }
    let outlook = Outlook::new(now, terrain, costs);
    let (ways, surplus) = (outlook.best_ways(rng), outlook.surplus(lanes));
    drop(outlook);
    surplus.into_iter().for_each(|relay| terrain.graph.evict(relay));
    for way in ways {
        if terrain.graph.node_count() < VALLEY_NODES_MAX {
            terrain.graph.widen_valley(&way);
        }
    }
    terrain.forget_far_links(now);
}

impl<'a> Outlook<'a> {
    fn new(now: Instant, terrain: &'a Terrain, costs: Costs) -> Outlook<'a> {
        let trees = [NodeId::SENDER, NodeId::RECEIVER].map(|end| terrain.graph.tree(end, &costs));
        let landing_ms =
            |tree: &Tree, node: NodeId| terrain.graph.unknown_link_ms + costs.nodes[node.index()] + tree.distance(node);
        let landings_ms = trees.each_ref().map(|tree| terrain.graph.per_node(|node| landing_ms(tree, node)));
        Outlook { now, terrain, nodes: terrain.graph.nodes().collect(), costs, trees, landings_ms }
    }

    /// From endpoint to endpoint, cheapest first.
    fn best_ways(&self, rng: &mut impl Rng) -> Vec<Vec<NodeId>> {
        let mut ways: Vec<(f32, Vec<NodeId>)> = Vec::new();
        for _ in 0..DRAWS_PER_ROUND {
            let bar_ms = ways.get(self.ways_wanted() - 1).map_or(f32::INFINITY, |&(cost_ms, _)| cost_ms);
            if let Some(drawn) = self.draw_way(bar_ms, rng) {
                ways.insert(ways.partition_point(|&(cost_ms, _)| cost_ms <= drawn.0), drawn);
            }
        }
        ways.into_iter().map(|(_, way)| way).collect()
    }

    /// Nearly every way brings a newcomer or more.
    fn ways_wanted(&self) -> usize {
        VALLEY_NODES_MAX.saturating_sub(self.nodes.len()).max(NEWCOMERS_PER_ROUND)
    }

    /// The relays that make room for the newcomers.
    fn surplus(&self, lanes: &Lanes) -> Vec<NodeId> {
        let count = (self.nodes.len() + NEWCOMERS_PER_ROUND).saturating_sub(VALLEY_NODES_MAX);
        let is_on_trial = |relay: NodeId| self.terrain.relays[relay.index()].scouted.get(self.now, TRIAL_TIME) > 0.5;
        let idle = self.nodes.iter().copied().filter(|&node| node.is_relay() && !lanes.uses_relay(node));
        let ranked = idle.map(|relay| (!is_on_trial(relay), self.through_ms(relay).to_bits(), relay));
        ranked.k_largest(count).map(|(.., relay)| relay).collect()
    }

    /// The first step goes anywhere outside the valley, so that every path of the mesh can be reached in the end. A
    /// way that costs `bar_ms` is given up.
    fn draw_way(&self, mut bar_ms: f32, rng: &mut impl Rng) -> Option<(f32, Vec<NodeId>)> {
        let (graph, side) = (&self.terrain.graph, usize::from(rng.random::<bool>()));
        let (behind, goal) = (&self.trees[side], NodeId::from_index(1 - side));
        let start = self.draw_start(side, rng)?;
        let mut cost_ms = behind.distance(start) + self.costs.nodes[start.index()];
        let mut way = behind.path(start)?;
        way.reverse();
        let mut next = graph.atlas.any_peer(start, rng, |peer| !graph.contains(peer));
        let mut best = None;
        while let Some(relay) = next.filter(|_| way.len() < MAP_EXITS_MAX) {
            cost_ms += graph.unknown_link_ms + self.outsider_ms(relay);
            if cost_ms + graph.unknown_link_ms >= bar_ms {
                break;
            }
            way.push(relay);
            if let Some((rest_ms, landing)) = self.landing(&way, goal, bar_ms - cost_ms) {
                (bar_ms, best) = (cost_ms + rest_ms, Some((way.len(), landing)));
            }
            let hops = graph.atlas.hops(relay, goal);
            next =
                graph.atlas.any_peer(relay, rng, |peer| graph.atlas.hops(peer, goal) < hops && !graph.contains(peer));
        }
        let (length, landing) = best?;
        way.truncate(length);
        way.extend(self.trees[goal.index()].walk(landing));
        Some((bar_ms, way))
    }

    /// One draw in a few starts at the endpoint, whose links are the scarcest.
    fn draw_start(&self, side: usize, rng: &mut impl Rng) -> Option<NodeId> {
        let relays =
            (0..START_CANDIDATES).filter_map(|_| self.nodes.choose(rng).copied().filter(|node| node.is_relay()));
        // In a famine the way on is likeliest from where packets still get to, however bad the rest has been.
        let reached_ms = |relay: NodeId| self.trees[side].distance(relay) + self.costs.nodes[relay.index()];
        let cost_ms = |relay| if self.terrain.is_famine { reached_ms(relay) } else { self.through_ms(relay) };
        let best = relays.min_by_key(|&relay| cost_ms(relay).to_bits());
        best.filter(|_| !rng.random_ratio(1, 16)).or(Some(NodeId::from_index(side)))
    }

    /// The cheapest node of the valley for `way` to go on from without a loop, and what the rest costs, if that is
    /// less than `bar_ms`.
    fn landing(&self, way: &[NodeId], goal: NodeId, bar_ms: f32) -> Option<(f32, NodeId)> {
        let mut best = (bar_ms, None);
        for peer in self.terrain.graph.atlas.peers(*way.last()?) {
            let rest_ms = self.landings_ms[goal.index()][peer.index()];
            if rest_ms < best.0 && self.trees[goal.index()].walk(peer).all(|node| !way.contains(&node)) {
                best = (rest_ms, Some(peer));
            }
        }
        Some((best.0, best.1?))
    }

    /// The cost of the best route over this relay.
    fn through_ms(&self, relay: NodeId) -> f32 {
        self.trees[0].distance(relay) + self.costs.nodes[relay.index()] + self.trees[1].distance(relay)
    }

    fn outsider_ms(&self, relay: NodeId) -> f32 {
        let trust = &self.terrain.relays[relay.index()];
        let rtts = relay_rtts(self.now, self.terrain, trust) + self.terrain.intake_rtts(self.now, trust);
        self.terrain.norms.penalty_unit_ms() * rtts
    }
}

/// It grows with every strike, so the valley moves on from what keeps failing. In a famine strikes also pile up on the
/// honest relays next to the failures, and the dragnet's books take over.
fn relay_rtts(now: Instant, terrain: &Terrain, trust: &Trust) -> f32 {
    let stranger = if trust.is_proven() { 0.0 } else { STRANGER_RTTS };
    let excluded = if trust.is_barred(now) && !terrain.is_famine { EXCLUDED_RTTS } else { 0.0 };
    let strikes = if terrain.is_famine { trust.strikes(now).min(1.0) } else { trust.strikes(now) };
    trust.doubt(now, terrain.norms.doubt) + strikes + stranger + excluded + terrain.toll_rtts(now, trust)
}
