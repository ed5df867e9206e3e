//! Which neighbours a relay feeds, if it has more than it can keep connected.
//!
//! Those that have lately been of use are always fed. The other seats go round, among those that can be reached.

use std::collections::{BTreeSet, VecDeque};

use scree_base::{Charter, Instant, NodeId};

use super::tuning::{ROTA_DIALS, ROTA_FAVOURITES, ROTA_LINKS, ROTA_TIME};
use crate::limits::LINK_ROUND_TRIP_MAX;
use crate::scheduled::tuning::BEACON_DIALS_MAX;

/// It outlasts the round, so that a path has to be found only once.
#[derive(Debug, Default)]
pub struct Rota {
    /// The latest for each kind of merit, so that one kind cannot crowd out another.
    favourites: [VecDeque<NodeId>; 3],
    /// Both with the time since when, oldest first.
    seated: VecDeque<(NodeId, Instant)>,
    called: VecDeque<(NodeId, Instant)>,
    /// The place in the charter of the next to be called.
    next: usize,
}

/// A node's neighbours, if it has too many to serve all.
pub type Hub<'a> = Option<&'a [NodeId]>;

#[derive(Clone, Copy, Debug)]
pub enum Merit {
    BroughtChunk,
    BroughtCumulativeAck,
    TookChunk,
}

impl Rota {
    pub fn handle_merit(&mut self, peer: NodeId, merit: Merit) {
        let favourites = &mut self.favourites[merit as usize];
        favourites.retain(|&other| other != peer);
        favourites.push_front(peer);
        favourites.truncate(ROTA_FAVOURITES);
    }

    pub fn serves(&self, hub: Hub, peer: NodeId) -> bool {
        hub.is_none() || self.is_favoured(peer) || self.seated.iter().any(|&(seated, _)| seated == peer)
    }

    /// Call it on each tick. Returns the neighbours to be dialled, beside those that it serves.
    pub fn turn(&mut self, now: Instant, hub: Hub, dialled: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let Some(neighbours) = hub else { return Vec::new() };
        let mut seated = std::mem::take(&mut self.seated);
        seated.retain(|&(peer, _)| dialled.contains(&peer) && !self.is_favoured(peer));
        let seats = ROTA_LINKS - self.favourites.iter().flatten().collect::<BTreeSet<_>>().len();
        // Nobody gives up a seat while there are enough.
        let surplus = (seated.len() + ROTA_DIALS).saturating_sub(seats);
        seated.drain(..seated.iter().take(surplus).take_while(|&&(_, at)| now - at >= ROTA_TIME).count());
        self.called.retain(|&(peer, at)| {
            let is_seated = dialled.contains(&peer) && seated.len() < seats;
            seated.extend(is_seated.then_some((peer, now)));
            !is_seated && now - at < 2 * LINK_ROUND_TRIP_MAX
        });
        self.seated = seated;

        let mut calls = Vec::new();
        for _ in 0..ROTA_DIALS.min(seats.saturating_sub(self.seated.len())) {
            self.next = (self.next + 1) % neighbours.len();
            let peer = neighbours[self.next];
            self.called.retain(|&(called, _)| called != peer);
            calls.extend(Some(peer).filter(|&peer| !self.serves(hub, peer)));
        }
        self.called.extend(calls.iter().map(|&peer| (peer, now)));
        calls.retain(|peer| !dialled.contains(peer));
        calls
    }

    fn is_favoured(&self, peer: NodeId) -> bool {
        !peer.is_relay() || self.favourites.iter().any(|favourites| favourites.contains(&peer))
    }
}

pub fn hub<'a>(charter: &Charter, neighbours: &'a [NodeId]) -> Hub<'a> {
    (charter.node.is_relay() && neighbours.len() > BEACON_DIALS_MAX).then_some(neighbours)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flood::tuning::TICK;

    /// The share of a minute in which a neighbour is served that brings a cumulative ACK on each tick. All 400 are
    /// connected.
    fn share_beside(racers: u32) -> f64 {
        let (mut rota, neighbours) = (Rota::default(), Vec::from_iter((1..=400).map(NodeId::relay)));
        let (hub, dialled) = (Some(&neighbours[..]), neighbours.iter().copied().collect());
        let is_served = |tick: &u32| {
            (0..=racers)
                .for_each(|upstream| rota.handle_merit(NodeId::relay(1 + upstream), Merit::BroughtCumulativeAck));
            rota.turn(Instant::START + TICK * *tick, hub, &dialled);
            assert!(neighbours.iter().filter(|&&peer| rota.serves(hub, peer)).count() <= ROTA_LINKS);
            rota.serves(hub, NodeId::relay(1))
        };
        (0..600).filter(is_served).count() as f64 / 600.0
    }

    #[test]
    fn a_neighbour_that_brings_cumulative_acks_keeps_its_seat() {
        assert_eq!(share_beside(3), 1.0);
    }

    #[test]
    #[should_panic(expected = "it is served for only")]
    fn a_successor_keeps_its_seat_among_neighbours_that_race_it() {
        let share = share_beside(8);
        assert!(share > 1.0 / 3.0, "it is served for only {share}");
    }
}
