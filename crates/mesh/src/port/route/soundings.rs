//! Keeps the news of the fastest ways fresh.
//!
//! Where links come and go, a lane keeps to those that it has just heard of, so a fast link that was once down would
//! never be used again. A sounding is an empty packet on the route that would be best if all stale bad news were over.
//! It costs a hundredth of a scout's bandwidth, and says nothing of how a relay treats a load.

use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::detours::Detours;
use super::fading::saturate;
use super::graph::Costs;
use super::link::LinkBelief;
use super::prices::BAD_LUCK_STRIKES;
use super::spine::Route;
use super::terrain::Terrain;
use super::trust::Trust;

/// What has just been heard of costs a little more, so soundings spread over all routes that are nearly the best.
const HEARD_RTTS: f32 = 0.025;
const HEARD_HALF_LIFE: Duration = Duration::from_millis(300);
/// The same for a relay, whose news is still on its way when the next sounding leaves.
const SOUNDED_RTTS: f32 = 0.01;
const SOUNDED_HALF_LIFE: Duration = Duration::from_millis(150);
/// A link that is down is tried again about twice a second, if it is a good one.
const DOWN_RTTS: f32 = 1.0;
const DOWN_HALF_LIFE: Duration = Duration::from_millis(150);
/// Losing a sounding costs nothing, and one that gets through clears the doubt that an outage left.
const DOUBT_WEIGHT: f32 = 0.3;
/// A route on which all news is younger than this has nothing to tell.
const NEWS_AGE_MIN: Duration = Duration::from_millis(100);

pub fn plan_sounding(now: Instant, terrain: &mut Terrain, [origin, goal]: [NodeId; 2]) -> Option<Route> {
    let costs = costs(now, terrain);
    let tree = terrain.graph.tree(goal, &costs);
    let route = Route::new(now, terrain, tree.path(origin)?)?;
    for relay in route.relays() {
        terrain.relays[relay.index()].sounded.add(now, SOUNDED_HALF_LIFE, 1.0);
    }
    let is_known = route.links.iter().all(|&link| terrain.links[link].has_news_within(now, NEWS_AGE_MIN));
    let detours = Detours { tree: &tree, costs: &costs, per_node: 1, nested: false, rise: Duration::ZERO };
    (!is_known).then(|| detours.add_to(now, terrain, route))
}

fn costs(now: Instant, terrain: &Terrain) -> Costs {
    let unknown_ms = link_ms(now, terrain, &LinkBelief::default());
    let links = terrain.graph.link_costs.project(f32::INFINITY, |index| match terrain.links.contains(index) {
        true => link_ms(now, terrain, &terrain.links[index]),
        false => unknown_ms,
    });
    let nodes = terrain.graph.per_node(|node| terrain.node_ms(now, node, |trust| relay_rtts(now, terrain, trust)));
    Costs { links, nodes }
}

fn link_ms(now: Instant, terrain: &Terrain, link: &LinkBelief) -> f32 {
    let (rtts, half_life) = if link.is_down() { (DOWN_RTTS, DOWN_HALF_LIFE) } else { (HEARD_RTTS, HEARD_HALF_LIFE) };
    link.hoped_ms(now, &terrain.norms) + terrain.norms.penalty_unit_ms() * rtts * link.freshness(now, half_life)
}

fn relay_rtts(now: Instant, terrain: &Terrain, trust: &Trust) -> f32 {
    if trust.is_excluded(now) {
        return f32::INFINITY;
    }
    let strikes = saturate((trust.strikes(now) - BAD_LUCK_STRIKES).max(0.0));
    let sounded = trust.sounded.get(now, SOUNDED_HALF_LIFE);
    DOUBT_WEIGHT * trust.doubt(now, terrain.norms.doubt) + strikes + SOUNDED_RTTS * sounded
}

#[cfg(test)]
mod tests {
    use scree_base::Topology;

    use super::*;
    use crate::wire::LinkNews;

    const ENDS: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];
    const FAST: NodeId = NodeId::relay(0);
    const SLOW: NodeId = NodeId::relay(1);

    /// Two relays side by side. All links have just been heard of.
    fn terrain() -> Terrain {
        let links = [FAST, SLOW].into_iter().flat_map(|relay| ENDS.map(|end| (end, relay))).collect();
        let mut terrain = Terrain::new(&Topology { relays: 2, links });
        for (relay, rtt_ms) in [(FAST, 10), (SLOW, 15)] {
            for peer in ENDS {
                let rtt = Duration::from_millis(rtt_ms).into();
                terrain.handle_news(Instant::START, relay, LinkNews::Up { peer, rtt, per_mib: None, is_full: false });
            }
        }
        terrain
    }

    fn sounded(terrain: &mut Terrain, after_ms: u64) -> Option<NodeId> {
        plan_sounding(Instant::START + Duration::from_millis(after_ms), terrain, ENDS).map(|route| route.spine[1])
    }

    #[test]
    fn a_fast_link_that_was_down_is_sounded_again_once_that_news_is_stale() {
        let mut terrain = terrain();
        terrain.handle_news(Instant::START + Duration::from_millis(150), FAST, LinkNews::Down { peer: ENDS[1] });
        assert_eq!([200, 700].map(|after_ms| sounded(&mut terrain, after_ms)), [Some(SLOW), Some(FAST)]);
    }

    #[test]
    fn neither_fresh_news_nor_an_excluded_relay_is_sounded() {
        let mut terrain = terrain();
        assert_eq!(sounded(&mut terrain, 50), None);
        terrain.relays[FAST.index()].exclude(Instant::START + Duration::from_secs(30));
        assert_eq!(sounded(&mut terrain, 700), Some(SLOW));
    }
}
