//! The ways round each link of a spine, by which relays get a packet past an outage without asking anybody.

use std::time::Duration;

use itertools::Itertools;
use scree_base::{Instant, NodeId};

use super::graph::{Costs, LinkIndex, Tree};
use super::norms::from_ms;
use super::spine::Route;
use super::terrain::Terrain;
use crate::limits::MAP_EXITS_MAX;
use crate::wire::Exit;

/// A longer way round is no better than a resend.
pub const DETOUR_LINKS_MAX: usize = 5;

pub struct Detours<'a> {
    /// Rooted at the goal.
    pub tree: &'a Tree,
    pub costs: &'a Costs,
    pub per_node: usize,
    /// Whether the best detour from each node gets ways round its own links.
    pub nested: bool,
    /// How much higher than the spine each lies at least, and so how long a packet waits for the spine.
    pub rise: Duration,
}

impl Detours<'_> {
    pub fn add_to(&self, now: Instant, terrain: &Terrain, mut route: Route) -> Route {
        let along_spine: Vec<Exit> = route.map.exits.iter().rev().copied().collect();
        let mut first_choices = Vec::new();
        for (position, exit) in along_spine.into_iter().enumerate() {
            for (rank, (rise, way)) in
                self.ways_round(now, terrain, &route, (position, exit), self.per_node).into_iter().enumerate()
            {
                let exits_before = route.map.exits.len();
                add_way(&mut route, exit, rise, &way);
                let onward =
                    route.map.exits[exits_before..].iter().filter(|added| rank == 0 && added.from != exit.from);
                first_choices.extend(onward.map(|&added| (position, added)));
            }
        }
        if self.nested {
            for (position, exit) in first_choices {
                for (rise, way) in self.ways_round(now, terrain, &route, (position, exit), 1) {
                    add_way(&mut route, exit, rise, &way);
                }
            }
        }
        route
    }

    /// The cheapest ways from the start of `exit` to the spine past `position`, each with how much higher it lies.
    fn ways_round(
        &self,
        now: Instant,
        terrain: &Terrain,
        route: &Route,
        (position, exit): (usize, Exit),
        count: usize,
    ) -> Vec<(Duration, Vec<NodeId>)> {
        let via = |peer: NodeId, link: LinkIndex| {
            self.costs.links[link] + self.costs.nodes[peer.index()] + self.tree.distance(peer)
        };
        let direct = terrain.graph.link(exit.from, exit.to).map_or(0.0, |link| via(exit.to, link));
        let options = terrain.graph.links(exit.from).map(|(peer, link)| (via(peer, link), peer));
        let options = options.filter(|&(cost, peer)| cost.is_finite() && peer != exit.to);
        let is_open = |way: &[NodeId]| !way.iter().any(|&node| node == exit.from || terrain.is_excluded(now, node));
        let ways = options.sorted_unstable_by(|one, other| one.0.total_cmp(&other.0)).filter_map(|(cost, peer)| {
            let way = self.way_back(route, position, peer).filter(|way| is_open(way))?;
            Some((from_ms((cost - direct).max(0.0)).saturating_add(self.rise), way))
        });
        ways.take(count).collect()
    }

    /// From `peer` to where the tree meets the spine again, if that is past `position`.
    fn way_back(&self, route: &Route, position: usize, peer: NodeId) -> Option<Vec<NodeId>> {
        let mut way = Vec::new();
        for node in self.tree.walk(peer).take(DETOUR_LINKS_MAX) {
            way.push(node);
            if let Some(joined) = route.spine.iter().position(|&on_spine| on_spine == node) {
                return (joined > position).then_some(way);
            }
        }
        None
    }
}

fn add_way(route: &mut Route, around: Exit, rise: Duration, way: &[NodeId]) {
    if route.map.exits.len() + way.len() > MAP_EXITS_MAX {
        return;
    }
    let mut from = around.from;
    let mut elevation = Duration::from(around.elevation).saturating_add(rise);
    for &to in way {
        if !route.has_exit(from, to) {
            route.map.exits.push(Exit { from, to, elevation: elevation.into() });
        }
        (from, elevation) = (to, elevation.saturating_sub(Duration::from(route.map.link_rtt) / 2));
    }
}
