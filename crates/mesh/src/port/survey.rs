//! What an operator can see of the routing.

use itertools::Itertools;
use scree_base::{Instant, NodeId};
use serde::Serialize;

use super::flight::{Flight, Role};
use super::route::{Counts, Standing, Terrain};
use super::{OWN_LINKS_WATCHED_MAX, Port};
use crate::guarantee::Layer;
use crate::trace::Decision;
use crate::wire::LinkNews;

#[derive(Clone, Debug, Serialize)]
pub struct Survey {
    /// The one that sends.
    pub layer: Layer,
    pub rtt_ms: f32,
    /// How many lanes carry each packet.
    pub copies: usize,
    /// Less is being delivered than is offered.
    pub starved: bool,
    /// Since the far end was last heard, or else since the start. An idle sender still speaks many times a second.
    pub silence_s: f32,
    /// In that silence it has signed a packet that does not open.
    pub misheard: bool,
    /// Among those that the endpoint keeps watch on.
    pub neighbours_up: usize,
    /// Handed to the port, and not yet acknowledged by the far end's.
    pub undelivered_bytes: usize,
    /// The relays of each lane, best lane first.
    pub lanes: Vec<Vec<NodeId>>,
    pub traffic: Traffic,
    /// Those of the valley in order of name, which are all of them unless the mesh is vast.
    pub relays: Vec<RelaySurvey>,
}

/// Packets since this start.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Traffic {
    pub on_lanes: u64,
    pub lost_on_lanes: u64,
    pub resends: u64,
    pub scouts: u64,
    pub soundings: u64,
    pub floods: u64,
    pub audits: u64,
    /// By the guarantee layer. All others are the fast router's.
    pub guaranteed: u64,
}

impl Port {
    pub fn survey(&self, now: Instant) -> Survey {
        Survey {
            layer: self.guarantee.layer(),
            rtt_ms: self.terrain.norms.rtt().smoothed.as_secs_f32() * 1e3,
            copies: self.copies(now),
            starved: self.is_starved(now),
            silence_s: (now - self.heard_at).as_secs_f32(),
            misheard: self.misheard_at > self.heard_at,
            neighbours_up: self.neighbours_up(now),
            undelivered_bytes: self.outbox.unacked_bytes(),
            lanes: match self.layer() {
                Layer::Fast => self.lanes.routes.iter().map(|route| route.relays().to_vec()).collect(),
                Layer::Guarantee => self.guarantee.paths(),
            },
            traffic: Traffic { lost_on_lanes: self.flights.lost_on_lanes, ..self.traffic },
            relays: RelaySurvey::all(now, &self.terrain),
        }
    }

    pub(super) fn explain(&self, now: Instant, serial: u64, flight: &Flight) -> Decision {
        let states = [
            (self.is_starved(now), ", starved"),
            (self.terrain.is_famine, ", long starved"),
            (self.terrain.is_overloaded, ", routes overloaded"),
            (self.terrain.is_rough, ", heavy loss"),
            (self.terrain.is_alarmed, ", just resent"),
            (self.lanes.is_scarce, ", short of bandwidth"),
            (self.strain.is_strained(now), ", short of CPU"),
        ];
        let states: String = states.into_iter().filter_map(|(holds, state)| holds.then_some(state)).collect();
        let path = flight.route.as_ref().map(|route| route.spine.clone()).unwrap_or_default();
        let expected_ms = flight.route.as_ref().map_or(0, |route| route.transit(now, &self.terrain).as_millis());
        let reason =
            format!("{:?}, {expected_ms} ms expected, {} copies wanted{states}", flight.role, self.copies(now));
        Decision::Send { serial, offset: flight.cargo.range.start, bytes: flight.bytes() as u64, path, reason }
    }

    fn neighbours_up(&self, now: Instant) -> usize {
        let watched = self.slide.charter.neighbours.iter().take(OWN_LINKS_WATCHED_MAX);
        let is_up = |&&peer: &&NodeId| {
            let news = self.slide.links.get(peer).and_then(|link| link.news(now, peer));
            matches!(news, Some(LinkNews::Up { .. })) || self.slide.forwarder.is_answering(now, peer)
        };
        watched.filter(is_up).count()
    }
}

impl Traffic {
    pub(super) fn count(&mut self, role: Role) {
        *match role {
            Role::Lane => &mut self.on_lanes,
            Role::Scout => &mut self.scouts,
            Role::Sounding => &mut self.soundings,
            Role::Flood => &mut self.floods,
            Role::Audit => &mut self.audits,
        } += 1;
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct RelaySurvey {
    pub relay: NodeId,
    pub standing: Standing,
    pub doubt: f32,
    pub strikes: f32,
    #[serde(flatten)]
    pub counts: Counts,
}

impl RelaySurvey {
    fn all(now: Instant, terrain: &Terrain) -> Vec<RelaySurvey> {
        let relays = terrain.graph.nodes().filter(|node| node.is_relay()).sorted();
        relays
            .map(|relay| (relay, &terrain.relays[relay.index()]))
            .map(|(relay, trust)| RelaySurvey {
                relay,
                standing: trust.standing(now),
                doubt: trust.doubt(now, terrain.norms.doubt),
                strikes: trust.strikes(now),
                counts: trust.counts,
            })
            .collect()
    }
}
