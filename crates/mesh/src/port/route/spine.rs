//! The ground for one packet: a spine that the origin prefers, and the map that says so.

use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::detours::DETOUR_LINKS_MAX;
use super::graph::LinkIndex;
use super::link::LinkBelief;
use super::terrain::Terrain;
use crate::limits::{MAP_EXITS_MAX, STATUS_BYTES_MAX, TIMED_BYTES_MIN};
use crate::port::acks::ACKS_PER_PACKET_MAX;
use crate::wire::{Exit, Map};

/// Two reports of one relay, one of them with a custody statement, and news of the links that it watches.
const HOP_NOTE_BYTES: u32 = 560;
const ACK_NOTE_BYTES: u32 = STATUS_BYTES_MAX as u32 + 160;
/// Of the demand. A route that has carried this much is not doubted for its width.
const WIDE_SHARE: f32 = 0.6;
/// Where every novice is a trap. It rises as that share falls, or lanes that last only a few round trips, as they do
/// over long links that flap, would never get up to speed.
const FIRST_CREDIT_BYTES: f32 = 64e3;
const CREDIT_GAIN: f32 = 2.5;
/// How long relays may hold a packet, however short the round trip.
const PATIENCE_MIN: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct Route {
    /// From the origin to the goal.
    pub spine: Vec<NodeId>,
    pub links: Vec<LinkIndex>,
    pub map: Map,
    pub planned_at: Instant,
    /// The relays of the spine that were serving a term when it was planned.
    pub on_trial: Vec<NodeId>,
}

impl Route {
    /// `None` unless the spine is a path of the topology with relays alone between its ends.
    pub fn new(now: Instant, terrain: &Terrain, spine: Vec<NodeId>) -> Option<Route> {
        let [_, between @ .., goal] = &spine[..] else { return None };
        let plausible = between.iter().all(|node| node.is_relay()) && spine.len() <= MAP_EXITS_MAX;
        let links = terrain.graph.path_links(&spine).filter(|_| plausible)?;
        let mut elevation = Duration::ZERO;
        let exit = |(pair, &link): (&[NodeId], &LinkIndex)| {
            elevation += terrain.transit(now, link) / 2;
            Exit { from: pair[0], to: pair[1], elevation: elevation.into() }
        };
        let map = Map {
            goal: *goal,
            exits: spine.windows(2).zip(&links).rev().map(exit).collect(),
            watch: Vec::new(),
            link_rtt: terrain.norms.mapped_link_rtt().into(),
            patience: PATIENCE_MIN.max(3 * terrain.norms.rtt().smoothed).into(),
            note_bytes: (spine.len() + DETOUR_LINKS_MAX) as u32 * HOP_NOTE_BYTES + ACKS_PER_PACKET_MAX * ACK_NOTE_BYTES,
        };
        let on_trial = between.iter().copied().filter(|&relay| terrain.is_excluded(now, relay)).collect();
        Some(Route { spine, links, map, planned_at: now, on_trial })
    }

    pub fn relays(&self) -> &[NodeId] {
        &self.spine[1..self.spine.len() - 1]
    }

    pub fn is_proven(&self, terrain: &Terrain) -> bool {
        self.relays().iter().all(|relay| terrain.relays[relay.index()].is_proven())
    }

    pub fn is_working(&self, terrain: &Terrain) -> bool {
        self.is_proven(terrain) && !self.beliefs(terrain).any(LinkBelief::is_down)
    }

    /// The round trip to expect along the spine.
    pub fn transit(&self, now: Instant, terrain: &Terrain) -> Duration {
        self.links.iter().map(|&link| terrain.transit(now, link)).sum()
    }

    /// The same with nothing queued.
    pub fn idle_transit(&self, terrain: &Terrain) -> Duration {
        self.beliefs(terrain).map(|link| link.idle(&terrain.norms)).sum()
    }

    /// The narrowest limit along the spine.
    pub fn limit_bytes(&self, now: Instant, terrain: &Terrain) -> f32 {
        self.beliefs(terrain).map(|link| link.limit_bytes(now, &terrain.norms)).fold(f32::INFINITY, f32::min)
    }

    /// Whether it has a limit that the whole stream could run into.
    pub fn is_narrow(&self, now: Instant, terrain: &Terrain) -> bool {
        self.limit_bytes(now, terrain) < terrain.norms.demand_bytes
    }

    /// Whether it has shown no limit that matters. In a famine only carrying much of the stream shows that, since a
    /// throttle lets single packets through at full speed.
    pub fn is_wide(&self, now: Instant, terrain: &Terrain) -> bool {
        let is_timed = !terrain.is_famine && self.beliefs(terrain).all(LinkBelief::has_width);
        let is_loaded = || self.carried_bytes(now, terrain) >= WIDE_SHARE * terrain.norms.demand_bytes;
        !self.is_narrow(now, terrain) && (is_timed || is_loaded())
    }

    /// Its limit if it is narrow, and otherwise what it has lately been seen to carry.
    pub fn capacity_bytes(&self, now: Instant, terrain: &Terrain) -> f32 {
        if self.is_narrow(now, terrain) { self.limit_bytes(now, terrain) } else { self.carried_bytes(now, terrain) }
    }

    /// In about the last round trip, by the link that carried least.
    pub fn carried_bytes(&self, now: Instant, terrain: &Terrain) -> f32 {
        let carried = self.beliefs(terrain).map(|link| link.window.carried_bytes(now, terrain.norms.rtt().smoothed));
        carried.fold(f32::INFINITY, f32::min)
    }

    pub fn has_room(&self, now: Instant, terrain: &Terrain, bytes: usize) -> bool {
        (self.in_flight_bytes(terrain) as f32) < self.credit_bytes(now, terrain)
            && self.beliefs(terrain).all(|link| link.has_room(now, &terrain.norms, bytes, terrain.is_famine))
    }

    /// On the link that has least, since others may be shared.
    pub fn in_flight_bytes(&self, terrain: &Terrain) -> usize {
        self.beliefs(terrain).map(|link| link.window.in_flight_bytes()).min().unwrap_or_default()
    }

    /// Behind a backlog, untried routes may be traps, and what they swallow is missed on the good ones. So each starts
    /// slowly.
    pub fn credit_bytes(&self, now: Instant, terrain: &Terrain) -> f32 {
        if terrain.is_famine || terrain.is_overloaded {
            FIRST_CREDIT_BYTES / terrain.auditions.get(now).powi(4) + CREDIT_GAIN * self.carried_bytes(now, terrain)
        } else {
            f32::INFINITY
        }
    }

    /// In a famine, a link that fell silent may only have become too narrow for the packets that it was given.
    pub fn packet_bytes_max(&self, terrain: &Terrain) -> usize {
        let bytes_max = |link: &LinkBelief| match terrain.is_famine && link.is_untimed {
            true => TIMED_BYTES_MIN,
            false => link.packet_bytes_max(&terrain.norms) as usize,
        };
        self.beliefs(terrain).map(bytes_max).min().unwrap_or_default()
    }

    /// The share of its limit that the busiest link has under way. No link is credited with more than
    /// `limit_bytes_max`.
    pub fn load(&self, now: Instant, terrain: &Terrain, limit_bytes_max: f32) -> f32 {
        let limit_bytes = |link: &LinkBelief| link.limit_bytes(now, &terrain.norms).min(limit_bytes_max);
        self.beliefs(terrain).map(|link| link.window.in_flight_bytes() as f32 / limit_bytes(link)).fold(0.0, f32::max)
    }

    /// How long a packet would queue at the busiest link.
    pub fn backlog(&self, now: Instant, terrain: &Terrain) -> Duration {
        self.beliefs(terrain).map(|link| link.window.backlog(now)).max().unwrap_or_default()
    }

    fn beliefs<'a>(&'a self, terrain: &'a Terrain) -> impl Iterator<Item = &'a LinkBelief> {
        self.links.iter().map(|&link| &terrain.links[link])
    }

    pub fn has_exit(&self, from: NodeId, to: NodeId) -> bool {
        self.map.exits.iter().any(|exit| (exit.from, exit.to) == (from, to))
    }

    pub fn exits_from(&self, node: NodeId) -> usize {
        self.map.exits.iter().filter(|exit| exit.from == node).count()
    }

    /// The exit that a packet at `node` is expected to take. The spine's come first in the map.
    pub fn next(&self, node: NodeId) -> Option<NodeId> {
        self.map.exits.iter().find(|exit| exit.from == node).map(|exit| exit.to)
    }
}
