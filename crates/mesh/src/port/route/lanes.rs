//! The routes that carry the stream: the best one, then each further one on ground that avoids those before it.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::detours::Detours;
use super::fading::Fading;
use super::graph::{Costs, LinkIndex};
use super::spine::Route;
use super::survivors::Survivors;
use super::terrain::Terrain;
use crate::slide::JITTER;

/// When capacity is short, lanes carry different packets, and there may be this many.
const LANES_MAX: usize = 8;
/// Beliefs drift, so a plan is renewed even when nothing has happened.
const PLAN_LIFE: Duration = Duration::from_millis(30);
/// Bad news comes in bursts, and one plan serves for all of it.
const PLAN_LIFE_MIN: Duration = Duration::from_millis(3);
/// Planning took over a third of the thread of a sender that was short of CPU, whose lateness called for ever more
/// plans.
const STRAINED_PLAN_LIVES: u32 = 4;
/// With this many lanes, the last can be risked on novices.
const APPRENTICE_LANES_MIN: usize = 3;
const DETOURS_PER_NODE: usize = 2;
/// A packet waits out a short queue on the spine, where the origin has accounted for it.
const DETOUR_RISE: Duration = JITTER;
/// What a lane pays for a relay or link that an earlier lane has too: they would fail together.
const SHARED_RTTS: f32 = 1.0;
/// Of lanes that keep apart, the first two may still share a link. It may be the only one that an endpoint has left.
const SHARING_LANES_MAX: usize = 2;
/// For a link that cannot carry the stream twice over.
const SHARED_NARROW_RTTS: f32 = 100.0;
/// A full lane is as attractive as an empty one that takes this many more round trips.
const LOAD_WEIGHT: f32 = 2.0;
/// In a famine a new lane has this long to show what it carries.
const TRIAL_RTTS: u32 = 4;
/// Or a lifeline's relays could keep it first for a minute, by saying that their links take seconds.
const LIFELINE_TIME_MAX: Duration = Duration::from_secs(1);
/// Scouts find throttles out more cheaply than lanes, whose packets fill the honest relay before each.
const THROTTLED_TRIALS: usize = 2;
const CHAMPION_HALF_LIFE: Duration = Duration::from_secs(5);
/// A lane that carries less than this share of the demand makes way for an untried one, unless it is the widest.
const USEFUL_SHARE: f32 = 0.25 / LANES_MAX as f32;
/// Among traps, a lane that carries this share of the demand is a *mainstay*. It gets all that it has room for, and
/// other routes are tried one at a time: each takes window, CPU and the buffers of the honest relays that it shares.
const MAINSTAY_SHARE: f32 = 0.25;
/// One late packet puts a lane in doubt, and the next acknowledgement brings it back.
const MAINSTAY_MEMORY: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct Lanes {
    /// Only routes whose relays are all proven, best first.
    pub routes: Vec<Arc<Route>>,
    /// The best route that is not proven. It is the next thing worth scouting.
    pub candidate: Option<Vec<NodeId>>,
    /// Whether there were as many lanes as wanted, with no relay in common.
    pub is_ample: bool,
    /// No lane can carry the stream by itself, so there are many and they share it.
    pub is_scarce: bool,
    /// Into how many shares the stream is dealt, because one relay could not keep up with all of it.
    pub stripes: usize,
    champion: Champion,
    mainstay_at: Option<Instant>,
    /// A route that scouts have just found clear. It gets the next free place, whatever is believed of its relays.
    nominee: Option<Arc<Route>>,
    survivors: Survivors,
    /// A route that delivered while no lane did. Unlike a survivor it comes first for the length of a trial whatever is
    /// heard of it, since every trap that a scout falls into may slander its relays.
    lifeline: Option<Arc<Route>>,
    copies: usize,
    is_stale: bool,
    planned_at: Option<Instant>,
}

/// The route that has carried most lately. Where capacity is short it may have taken a long search to find, and an
/// outage must not make that start again.
#[derive(Debug, Default)]
struct Champion {
    route: Option<Arc<Route>>,
    carried_bytes: Fading,
}

impl Lanes {
    pub fn invalidate(&mut self) {
        self.is_stale = true;
    }

    pub fn nominate(&mut self, route: Arc<Route>) {
        if !route.links.iter().all(|&link| self.uses_link(link)) {
            self.nominee = Some(route);
        }
    }

    /// A packet has gone the whole of `route` during an alarm. The first to do so calls for a new plan.
    pub fn handle_survivor(&mut self, now: Instant, terrain: &Terrain, route: Arc<Route>) {
        self.is_stale |= self.survivors.get(now, terrain).next().is_none();
        self.survivors.insert(now, route);
    }

    /// Makes `route` the lifeline.
    pub fn seize(&mut self, now: Instant, route: &Route) {
        self.lifeline = Some(Arc::new(Route { planned_at: now, ..route.clone() }));
        self.invalidate();
    }

    pub fn has_mainstay(&self, now: Instant) -> bool {
        self.mainstay_at.is_some_and(|at| now - at < MAINSTAY_MEMORY)
    }

    pub fn uses_link(&self, link: LinkIndex) -> bool {
        self.routes.iter().any(|route| route.links.contains(&link))
    }

    pub fn uses_relay(&self, relay: NodeId) -> bool {
        self.routes.iter().any(|route| route.spine.contains(&relay))
    }

    /// Best first. Lanes that share the stream are filled evenly, so that none has a queue while another is idle.
    pub fn in_order_of_use(&self, now: Instant, terrain: &Terrain) -> Vec<Arc<Route>> {
        let mut routes = self.routes.clone();
        let narrow = routes.iter().filter(|route| route.is_narrow(now, terrain));
        let widest_bytes = narrow.map(|route| route.limit_bytes(now, terrain)).reduce(f32::max);
        if let Some(widest_bytes) = widest_bytes.filter(|_| self.is_scarce) {
            routes.sort_by_cached_key(|route| {
                let load = route.load(now, terrain, widest_bytes);
                route.transit(now, terrain).mul_f32(1.0 + LOAD_WEIGHT * load) + route.backlog(now, terrain)
            });
        } else if self.stripes > 1 {
            routes.sort_by_cached_key(|route| route.in_flight_bytes(terrain));
        }
        routes.sort_by_key(|route| !is_mainstay(now, terrain, route));
        routes
    }

    pub fn refresh(
        &mut self,
        now: Instant,
        terrain: &mut Terrain,
        ends: [NodeId; 2],
        copies: usize,
        is_strained: bool,
    ) {
        let copies = copies.max(LANES_MAX.min(copies + self.stripes.saturating_sub(1)));
        let life =
            if self.is_stale { PLAN_LIFE_MIN } else { PLAN_LIFE } * if is_strained { STRAINED_PLAN_LIVES } else { 1 };
        if copies <= self.copies && self.planned_at.is_some_and(|at| now - at < life) {
            return;
        }
        terrain.price_links(now);
        self.routes.iter().for_each(|route| self.champion.challenge(now, terrain, route));
        let kept = self.worth_keeping(now, terrain);
        let is_scarce = (terrain.is_famine || kept.iter().any(|route| route.is_narrow(now, terrain)))
            && !kept.iter().any(|route| route.is_wide(now, terrain));
        let is_scarce = is_scarce || (self.is_scarce && terrain.is_overloaded);
        let (wanted, routes) = if is_scarce { (self.places(now, terrain, &kept), kept) } else { (copies, Vec::new()) };
        (self.routes, self.copies, self.is_scarce, self.candidate) = (routes, copies, is_scarce, None);
        (self.planned_at, self.is_stale, self.is_ample) = (Some(now), false, true);
        if let Some(route) = self.nominee.take_if(|_| self.routes.len() < wanted).filter(|_| is_scarce) {
            self.routes.push(Arc::new(Route { planned_at: now, ..Arc::unwrap_or_clone(route) }));
        }
        if terrain.is_alarmed && !is_scarce {
            self.routes.extend(self.survivors.get(now, terrain).take(wanted - 1).cloned());
        }
        self.lifeline.take_if(|route| !is_young(now, terrain, route) || now - route.planned_at > LIFELINE_TIME_MAX);
        if let Some(lifeline) = &self.lifeline {
            self.routes.retain(|route| route.spine != lifeline.spine);
            self.routes.insert(0, lifeline.clone());
        }
        self.fill(now, terrain, ends, wanted);
    }

    /// Plans lanes until there are `wanted`, each on ground that avoids those before it.
    fn fill(&mut self, now: Instant, terrain: &mut Terrain, ends: [NodeId; 2], wanted: usize) {
        let is_searching = terrain.is_famine && !self.routes.is_empty();
        let mut costs = if is_searching { terrain.famine_costs(now) } else { terrain.lane_costs(now) };
        self.routes.iter().for_each(|route| discourage(now, terrain, route, &mut costs));
        let novice_costs = terrain.novice_costs(now);
        costs.add_to_nodes(&novice_costs, 1.0);
        while self.routes.len() < wanted {
            if self.routes.len() == wanted - 1 && wanted >= APPRENTICE_LANES_MIN {
                costs.add_to_nodes(&novice_costs, -1.0);
            }
            let Some(route) = self.next_route(now, terrain, ends, &costs) else { break };
            self.is_ample &= !route.relays().iter().any(|&relay| self.uses_relay(relay));
            discourage(now, terrain, &route, &mut costs);
            self.routes.push(Arc::new(route));
            if self.keeps_apart(terrain) && self.routes.len() >= SHARING_LANES_MAX {
                self.routes.iter().flat_map(|route| &route.links).for_each(|&link| costs.links[link] = f32::INFINITY);
            }
        }
        self.is_ample &= self.routes.len() == wanted;
    }

    /// How many lanes there are to be while capacity is short.
    fn places(&mut self, now: Instant, terrain: &Terrain, kept: &[Arc<Route>]) -> usize {
        if kept.iter().any(|route| is_mainstay(now, terrain, route)) {
            self.mainstay_at = Some(now);
        }
        let useful = kept.iter().filter(|route| is_useful(now, terrain, route)).count();
        let on_trial = match (self.has_mainstay(now), terrain.is_famine && terrain.has_throttles(now)) {
            (true, _) => 1,
            (false, true) => THROTTLED_TRIALS,
            (false, false) => LANES_MAX,
        };
        LANES_MAX.min(useful + on_trial)
    }

    /// A link that has not been loaded always looks wider than one that has. Where all are narrow, planning afresh
    /// would therefore move the lanes for ever, and flood each new link before finding its limit.
    fn worth_keeping(&self, now: Instant, terrain: &Terrain) -> Vec<Arc<Route>> {
        let is_working = |route: &&Arc<Route>| route.is_working(terrain);
        let mut routes: Vec<_> = self.routes.iter().filter(is_working).cloned().collect();
        routes.sort_by_cached_key(|route| Reverse(route.capacity_bytes(now, terrain) as usize));
        let is_on_trial =
            |route: &Route| terrain.is_famine && is_young(now, terrain, route) && !route.is_narrow(now, terrain);
        // The widest always stays. One place stays open, so that the search for a wider one never ends.
        let is_kept = |&(rank, route): &(usize, &Arc<Route>)| {
            rank == 0 || is_on_trial(route) || (rank < LANES_MAX - 1 && is_useful(now, terrain, route))
        };
        let mut routes: Vec<_> = routes.iter().enumerate().filter(is_kept).map(|(_, route)| route.clone()).collect();
        if let Some(champion) = self.absent_champion().filter(|_| terrain.is_famine).filter(is_working) {
            routes.truncate(LANES_MAX - 1);
            routes.insert(0, champion.clone());
        }
        routes
    }

    pub fn absent_champion(&self) -> Option<&Arc<Route>> {
        self.champion.route.as_ref().filter(|champion| !self.routes.iter().any(|route| route.spine == champion.spine))
    }

    /// A vast mesh often has fewer proven routes than copies are wanted. Further lanes would then pile onto the same
    /// links, or onto dead ones, and jam the relays that the good lanes need. Scouts get their places.
    fn keeps_apart(&self, terrain: &Terrain) -> bool {
        terrain.graph.is_vast() && !self.is_scarce
    }

    fn next_route(
        &mut self,
        now: Instant,
        terrain: &Terrain,
        [origin, goal]: [NodeId; 2],
        costs: &Costs,
    ) -> Option<Route> {
        let tree = terrain.graph.tree(goal, costs);
        let route = Route::new(now, terrain, tree.path(origin)?)?;
        if !route.is_proven(terrain) {
            self.candidate = Some(route.spine);
            return None;
        }
        let is_barred = |relay: &NodeId| terrain.relays[relay.index()].is_barred(now);
        let is_cut = self.keeps_apart(terrain) && route.links.iter().any(|&link| terrain.links[link].is_cut(now));
        let is_needless = !self.routes.is_empty() && (is_cut || route.relays().iter().any(is_barred));
        let is_new = !route.links.iter().all(|&link| self.uses_link(link));
        let detours =
            Detours { tree: &tree, costs, per_node: DETOURS_PER_NODE, nested: terrain.is_rough, rise: DETOUR_RISE };
        (is_new && !is_needless).then(|| detours.add_to(now, terrain, route))
    }
}

impl Champion {
    fn challenge(&mut self, now: Instant, terrain: &Terrain, route: &Arc<Route>) {
        let carried_bytes = route.carried_bytes(now, terrain);
        if carried_bytes > self.carried_bytes.get(now, CHAMPION_HALF_LIFE) {
            self.route = Some(route.clone());
            self.carried_bytes.set(now, carried_bytes);
        }
    }
}

fn is_young(now: Instant, terrain: &Terrain, route: &Route) -> bool {
    now - route.planned_at < TRIAL_RTTS * route.idle_transit(terrain)
}

fn is_useful(now: Instant, terrain: &Terrain, route: &Route) -> bool {
    route.capacity_bytes(now, terrain) >= USEFUL_SHARE * terrain.norms.demand_bytes
}

fn is_mainstay(now: Instant, terrain: &Terrain, route: &Route) -> bool {
    terrain.is_famine
        && terrain.has_traps(now)
        && route.carried_bytes(now, terrain) >= MAINSTAY_SHARE * terrain.norms.demand_bytes
}

fn discourage(now: Instant, terrain: &Terrain, route: &Route, costs: &mut Costs) {
    let unit = terrain.norms.penalty_unit_ms();
    for relay in route.relays() {
        costs.nodes[relay.index()] += unit * SHARED_RTTS;
    }
    for &link in &route.links {
        let narrow = terrain.links[link].limit_bytes(now, &terrain.norms) < 2.0 * terrain.norms.demand_bytes;
        costs.links[link] += unit * if narrow { SHARED_NARROW_RTTS } else { SHARED_RTTS };
    }
}

#[cfg(test)]
mod tests {
    use scree_base::Topology;

    use super::*;
    use crate::wire::LinkNews;

    #[test]
    fn a_lifeline_comes_before_a_shorter_proven_route_for_the_length_of_a_trial() {
        let (ends, [short, first, second]) = ([NodeId::SENDER, NodeId::RECEIVER], [0, 1, 2].map(NodeId::relay));
        let (proven, doubted) = (vec![ends[0], short, ends[1]], vec![ends[0], first, second, ends[1]]);
        let links = proven.windows(2).chain(doubted.windows(2)).map(|pair| (pair[0], pair[1])).collect();
        let (mut terrain, mut lanes) = (Terrain::new(&Topology { relays: 3, links }), Lanes::default());
        terrain.credit(Instant::START, short, false);
        lanes.seize(Instant::START, &Route::new(Instant::START, &terrain, doubted.clone()).unwrap());
        let best = [100, 200].map(|ms| {
            lanes.refresh(Instant::START + Duration::from_millis(ms), &mut terrain, ends, 1, false);
            lanes.routes[0].spine.clone()
        });
        assert_eq!(best, [doubted, proven]);
    }

    #[test]
    fn a_lifeline_cannot_stay_by_claiming_an_endless_round_trip() {
        let (ends, liar) = ([NodeId::SENDER, NodeId::RECEIVER], NodeId::relay(0));
        let mut terrain = Terrain::new(&Topology { relays: 1, links: ends.map(|end| (end, liar)).into() });
        let (mut lanes, start, rtt) = (Lanes::default(), Instant::START, Duration::MAX.into());
        lanes.seize(start, &Route::new(start, &terrain, vec![ends[0], liar, ends[1]]).unwrap());
        terrain.handle_news(start, liar, LinkNews::Up { peer: ends[1], rtt, per_mib: None, is_full: false });
        lanes.refresh(start + Duration::from_secs(2), &mut terrain, ends, 1, false);
        assert!(lanes.routes.is_empty());
    }
}
