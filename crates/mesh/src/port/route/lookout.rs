//! Chooses the links that relays are asked to watch: those that the next lanes would take, if they were up.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use scree_base::{Instant, NodeId};

use super::graph::LinkIndex;
use super::terrain::Terrain;
use crate::limits::WATCH_REQUESTS_MAX;
use crate::slide::WATCH_LEASE;

/// Often enough that a lease outlives the loss of one request. Delays and trust change little in that time.
const ROUND_INTERVAL: Duration = WATCH_LEASE.checked_div(3).expect("three is not zero");
const LINKS_PER_RELAY: usize = 2;
/// A link is not worth watching if the best way on over it is this many round trips longer than the relay's best.
const REGRET_RTTS_MAX: f32 = 0.3;
/// Where links are down more seldom than this, watching them would only keep idle relays awake.
const DOWN_SHARE_MIN: f32 = 0.005;

#[derive(Debug, Default)]
pub struct Lookout {
    /// For each proven relay that no packet has visited in this round.
    unasked: BTreeMap<NodeId, Vec<NodeId>>,
    round_at: Instant,
}

impl Lookout {
    /// The requests that are due, for a packet that is about to take `spine` to the far end.
    pub fn requests(&mut self, now: Instant, terrain: &Terrain, spine: &[NodeId]) -> Vec<(NodeId, NodeId)> {
        let [_, relays @ .., goal] = spine else { return Vec::new() };
        if terrain.norms.down_share < DOWN_SHARE_MIN {
            return Vec::new();
        }
        if now >= self.round_at {
            *self = Lookout { unasked: links_worth_watching(now, terrain, *goal), round_at: now + ROUND_INTERVAL };
        }
        let due = relays.iter().filter_map(|relay| self.unasked.remove_entry(relay));
        due.flat_map(|(relay, peers)| peers.into_iter().map(move |peer| (relay, peer)))
            .take(WATCH_REQUESTS_MAX)
            .collect()
    }
}

fn links_worth_watching(now: Instant, terrain: &Terrain, goal: NodeId) -> BTreeMap<NodeId, Vec<NodeId>> {
    let costs = terrain.hopeful_costs(now);
    let onward = terrain.graph.tree(goal, &costs);
    let via = |(peer, link): (NodeId, LinkIndex)| {
        (costs.links[link] + costs.nodes[peer.index()] + onward.distance(peer), peer)
    };
    let best_peers = |relay: NodeId| {
        let cost_max = onward.distance(relay) + REGRET_RTTS_MAX * terrain.norms.penalty_unit_ms();
        let options = terrain.graph.links(relay).map(via).filter(|&(cost, _)| cost < cost_max);
        options.k_smallest_by(LINKS_PER_RELAY, |one, other| one.0.total_cmp(&other.0)).map(|(_, peer)| peer).collect()
    };
    let proven = terrain.graph.nodes().filter(|node| terrain.relays[node.index()].is_proven());
    proven.map(|relay| (relay, best_peers(relay))).collect()
}
