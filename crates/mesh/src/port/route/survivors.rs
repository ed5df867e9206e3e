//! The routes that have got a packet through since the alarm was raised.
//!
//! When many relays fail at once, most beliefs are out of date, and a plan made from them leads to the next dead relay.
//! A route that has just worked from end to end is a better guess than any.

use std::collections::VecDeque;
use std::sync::Arc;

use scree_base::Instant;

use super::spine::Route;
use super::terrain::Terrain;

/// They may be slow and share relays, so one lane at least is still planned.
const SURVIVORS_MAX: usize = 4;
/// For how long after its acknowledgement a route counts.
const SURVIVAL_RTTS: u32 = 2;

#[derive(Debug, Default)]
pub struct Survivors {
    /// The latest first.
    routes: VecDeque<(Instant, Arc<Route>)>,
}

impl Survivors {
    pub fn insert(&mut self, now: Instant, route: Arc<Route>) {
        self.routes.retain(|(_, known)| known.spine != route.spine);
        self.routes.push_front((now, route));
        self.routes.truncate(SURVIVORS_MAX);
    }

    /// Those of which nothing bad has been heard since.
    pub fn get(&self, now: Instant, terrain: &Terrain) -> impl Iterator<Item = &Arc<Route>> {
        let life = SURVIVAL_RTTS * terrain.norms.rtt().smoothed;
        let recent = self.routes.iter().filter(move |(at, _)| now - *at < life);
        recent.map(|(_, route)| route).filter(move |route| {
            let is_barred = route.relays().iter().any(|relay| terrain.relays[relay.index()].is_barred(now));
            route.is_working(terrain) && !route.is_narrow(now, terrain) && !is_barred
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use scree_base::{NodeId, Topology};

    use super::*;

    #[test]
    fn a_route_counts_for_a_moment_and_not_once_its_relay_is_excluded() {
        let (now, spine) = (Instant::START, vec![NodeId::SENDER, NodeId::relay(0), NodeId::RECEIVER]);
        let mut terrain =
            Terrain::new(&Topology { relays: 1, links: vec![(spine[0], spine[1]), (spine[1], spine[2])] });
        terrain.credit(now, spine[1], false);
        let (mut survivors, later) = (Survivors::default(), now + Duration::from_secs(1));
        survivors.insert(now, Arc::new(Route::new(now, &terrain, spine.clone()).unwrap()));
        assert_eq!([now, later].map(|at| survivors.get(at, &terrain).count()), [1, 0]);
        terrain.relays[spine[1].index()].exclude(later);
        assert_eq!(survivors.get(now, &terrain).count(), 0);
    }
}
