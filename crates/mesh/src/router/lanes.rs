//! The paths that data is taking. A *lane* is kept until it fails or a clearly better one is known: each move costs
//! dials and a search, and leads onto links that may have gone down since their last news.

use itertools::Itertools;

use super::graph::{Edge, Renumbering};
use super::map::Map;
use super::planner::{Aim, Planner, Route, price};
use super::tuning::*;

#[derive(Debug, Default)]
pub struct Lanes {
    /// The cheapest first, as of the last review.
    lanes: Vec<Lane>,
    turn: usize,
    /// A path that would be better than one of them, if it is up. It is to be probed.
    pub candidate: Option<Vec<Edge>>,
}

#[derive(Debug)]
struct Lane {
    route: Route,
    /// When it was last found to be the best, and its price then.
    compared_at: f64,
    price: f64,
    /// When its detours were laid, and the bytes that they were given.
    laid: (f64, f64),
}

impl Lanes {
    /// Keeps those whose paths are in the new working set. Their detours are laid again.
    pub fn renumber(&mut self, later: &Renumbering) {
        self.candidate = None;
        self.lanes.retain_mut(|lane| {
            let path: Option<Vec<_>> = lane.route.path.iter().map(|&edge| later.edge(edge)).collect();
            path.map(|path| (lane.route, lane.laid) = (Route::fixed(path), (0.0, 0.0))).is_some()
        });
    }

    /// Drops those that have failed or are filling up, and replaces those that have become too dear.
    pub fn review(&mut self, map: &Map, planner: &mut Planner) {
        let since = map.now - (2.0 * map.rtt).max(8.0 * SURVEY_INTERVAL);
        let best = self.lanes.first().map_or(0.0, |lane| lane.price);
        self.lanes.retain(|lane| lane.route.path.iter().all(|&edge| map.reputation.is_up(edge) && map.has_spare(edge)));
        // One that moves up may have been only the best of the rest.
        if let Some(first) = self.lanes.first_mut().filter(|lane| lane.price > best + map.rtt) {
            first.price = best;
        }
        let oldest = self.lanes.iter().position_min_by_key(|lane| lane.compared_at.to_bits());
        for index in 0..self.lanes.len() {
            // Receipts come back on the first, so the others make way for it.
            let (others, margin) = (if index == 0 { Vec::new() } else { self.others(index) }, MOVE_PRICE * map.rtt);
            let lane = &mut self.lanes[index];
            let price = path_price(map, &others, &lane.route.path);
            let is_due = Some(index) == oldest && lane.compared_at < since;
            if is_due || price > lane.price + margin {
                (lane.compared_at, lane.price) = (map.now, price);
                if let Some(rival) = Lane::plan(map, planner, &others).filter(|rival| rival.price + margin < price) {
                    *lane = rival;
                } else if is_due {
                    self.candidate = planner.path(map, &others, Aim::Bold).filter(|path| *path != lane.route.path);
                }
            }
        }
        self.lanes.sort_by_cached_key(|lane| path_price(map, &[], &lane.route.path).to_bits());
        self.lanes.dedup_by(|one, other| one.route.path == other.route.path);
        // A code takes the first so many, so each is to be the best beside those before it.
        let mut before = Vec::new();
        for index in 1..self.lanes.len() {
            before.extend(&self.lanes[index - 1].route.path);
            let prices = self.lanes[index..].iter().map(|lane| path_price(map, &before, &lane.route.path).to_bits());
            let best = index + prices.position_min().unwrap_or(0);
            self.lanes.swap(index, best);
        }
    }

    /// The lane with this index is planned if it is the first that is missing.
    pub fn path(&mut self, map: &Map, planner: &mut Planner, index: usize) -> Option<Vec<Edge>> {
        if index == self.lanes.len() {
            self.lanes.extend(Lane::plan(map, planner, &self.others(index)));
        }
        Some(self.lanes.get(index)?.route.path.clone())
    }

    pub fn paths(&self) -> impl Iterator<Item = &[Edge]> {
        self.lanes.iter().map(|lane| &lane.route.path[..])
    }

    /// Replaces those that have gone down since the review, up to so many. `None` if no lane is left.
    pub fn mend(&mut self, map: &Map, planner: &mut Planner, count: usize) -> Option<()> {
        let count = count.min(self.lanes.len()).max(1);
        self.lanes.retain(|lane| lane.route.path.iter().all(|&edge| map.reputation.is_up(edge)));
        while self.lanes.len() < count && self.path(map, planner, self.lanes.len()).is_some() {}
        self.lanes.first().map(drop)
    }

    /// Of the first so many, one that has had fewest of the shards that took the edges in `used`: the cheapest,
    /// or the dearest for an early shard.
    pub fn choose(&self, count: usize, used: &[Edge], is_early: bool) -> usize {
        let shared = |index: usize| used.iter().filter(|edge| self.lanes[index].route.path.contains(edge)).count();
        let rank = |index| if is_early { count - index } else { index };
        (0..count.min(self.lanes.len()))
            .min_by_key(|&index| (shared(index) / self.lanes[index].route.path.len(), rank(index)))
            .unwrap_or(0)
    }

    /// The first so many take turns.
    pub fn next(&mut self, count: usize) -> usize {
        self.turn = (self.turn + 1) % count.clamp(1, self.lanes.len());
        self.turn
    }

    pub fn truncate(&mut self, count: usize) {
        self.lanes.truncate(count);
    }

    /// With detours of about so many bytes. Those are kept too, since relays dial and ping each new spare next hop.
    pub fn route(&mut self, map: &Map, planner: &Planner, index: usize, detour_bytes: f64) -> Route {
        let Lane { route, laid: (laid_at, bytes), .. } = &self.lanes[index];
        let is_broken = route.next_hops.iter().any(|&(edge, _)| map.reputation.has_failed_since(edge, *laid_at));
        let is_old = map.now > laid_at + UPTIME_PRIOR;
        if is_broken || is_old || !(0.5..2.0).contains(&(bytes / detour_bytes)) {
            self.lanes[index].route = planner.route(map, &route.path, &self.others(index), detour_bytes);
            self.lanes[index].laid = (map.now, detour_bytes);
        }
        self.lanes[index].route.clone()
    }

    /// The edges of all lanes but this one.
    fn others(&self, index: usize) -> Vec<Edge> {
        let others = self.lanes.iter().enumerate().filter(|&(other, _)| other != index);
        others.flat_map(|(_, lane)| lane.route.path.iter().copied()).collect()
    }
}

impl Lane {
    fn plan(map: &Map, planner: &mut Planner, others: &[Edge]) -> Option<Lane> {
        let mut path = planner.path(map, others, Aim::Usual)?;
        // However sound the other lanes are, one more on their links adds nothing.
        if path.iter().all(|edge| others.contains(edge)) {
            path = planner.path(map, others, Aim::Apart)?;
        }
        Some(Lane {
            compared_at: map.now,
            price: path_price(map, others, &path),
            route: Route::fixed(path),
            laid: (0.0, 0.0),
        })
    }
}

fn path_price(map: &Map, others: &[Edge], path: &[Edge]) -> f64 {
    path.iter().map(|&edge| price(map, others, edge)).sum()
}
