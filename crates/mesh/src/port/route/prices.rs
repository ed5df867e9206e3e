//! What it costs to send over each relay and link, in milliseconds of round trip.

use std::collections::BTreeSet;
use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::fading::{saturate, weight};
use super::graph::{Costs, LinkIndex};
use super::link::{LinkBelief, narrow_rtts};
use super::table::{Place, Table};
use super::terrain::Terrain;
use super::trust::Trust;

/// A lane takes any way of proven relays, however narrow, before one with a stranger on it.
const UNPROVEN_RTTS: f32 = 1e3;
const FAMINE_UNPROVEN_RTTS: f32 = 1.0;
/// An excluded relay is used only where there is no other way at all.
const BARRED_RTTS: f32 = 1e5;
const PAROLE_RTTS: f32 = 0.05;
/// Where every novice fails. It falls with the square of that share, so a mesh with few traps pays next to nothing.
const NOVICE_RTTS: f32 = 4.0;
/// What an honest relay collects where links fail all the time. To count it would make lanes wander off the fast ways.
pub const BAD_LUCK_STRIKES: f32 = 0.6;
/// Pricing every link for every plan took a sixth of the sender's mesh thread.
const PRICE_LIFE: Duration = Duration::from_millis(200);

/// Which links are due to be priced again.
#[derive(Debug, Default)]
pub struct Pricing {
    pub changed: BTreeSet<LinkIndex>,
    next_place: usize,
    priced_at: Instant,
}

impl Terrain {
    /// For routes that the stream depends on. Old strikes rank relays, but never outweigh a recent delivery.
    pub fn lane_costs(&self, now: Instant) -> Costs {
        self.trust_costs(now, UNPROVEN_RTTS)
    }

    /// For a further lane in a famine. The proven relays may all be traps that only a lane springs, so here a way over
    /// strangers can come first, and is then scouted.
    pub fn famine_costs(&mut self, now: Instant) -> Costs {
        let mut costs = self.trust_costs(now, FAMINE_UNPROVEN_RTTS);
        self.dragnet.charge(now, self.norms.penalty_unit_ms(), &mut costs);
        costs
    }

    fn trust_costs(&self, now: Instant, unproven_rtts: f32) -> Costs {
        // Once an attack on all relays is over, the strikes that they all have would only favour the lucky.
        let usual_strikes = if self.is_quiet { self.usual_strikes(now) } else { 0.0 };
        let usual_strikes = usual_strikes.max(BAD_LUCK_STRIKES * (1.0 - self.norms.circumstance_weight()));
        self.costs(now, |trust| {
            let unproven = if trust.is_proven() { 0.0 } else { unproven_rtts };
            let excluded = if trust.is_barred(now) {
                BARRED_RTTS
            } else if trust.is_excluded(now) {
                PAROLE_RTTS
            } else {
                0.0
            };
            let strikes = saturate((trust.strikes(now) - usual_strikes).max(0.0));
            trust.doubt(now, self.norms.doubt) + strikes + unproven + excluded
        })
    }

    /// What a relay costs for having carried only scouts. A sleeper or a throttle shows only under load.
    pub fn novice_costs(&self, now: Instant) -> Table<f32> {
        let cost_ms = self.norms.penalty_unit_ms() * NOVICE_RTTS * self.auditions.get(now).powi(2);
        self.graph.per_node(|node| if node.is_relay() { cost_ms * self.relays[node.index()].novelty(now) } else { 0.0 })
    }

    /// As if every link were up, and those not yet measured were fast.
    pub fn hopeful_costs(&self, now: Instant) -> Costs {
        let links = self.graph.link_costs.project(f32::INFINITY, |index| self.links[index].hoped_ms(now, &self.norms));
        Costs { links, ..self.lane_costs(now) }
    }

    pub fn costs(&self, now: Instant, relay_rtts: impl Fn(&Trust) -> f32) -> Costs {
        let nodes = self.graph.per_node(|node| self.node_ms(now, node, &relay_rtts));
        Costs { links: self.graph.link_costs.clone(), nodes }
    }

    pub fn node_ms(&self, now: Instant, node: NodeId, relay_rtts: impl Fn(&Trust) -> f32) -> f32 {
        let trust = &self.relays[node.index()];
        let rtts = if node.is_relay() { relay_rtts(trust) + self.intake_rtts(now, trust) } else { 0.0 };
        self.norms.penalty_unit_ms() * rtts
    }

    /// A relay that took little over one link is presumed to take little over the others.
    pub fn intake_rtts(&self, now: Instant, trust: &Trust) -> f32 {
        trust.intake.map_or(0.0, |intake| {
            narrow_rtts(&self.norms, intake.limit_bytes) * weight(now - intake.found_at, intake.half_life) / 2.0
        })
    }

    /// Call before planning. Links with news are priced at once. The others only fade, and are priced in turn.
    pub fn price_links(&mut self, now: Instant) {
        let Pricing { changed, next_place, priced_at } = std::mem::take(&mut self.pricing);
        let places = self.graph.link_costs.by_place.len() - 1;
        let turns = ((now - priced_at).div_duration_f32(PRICE_LIFE).min(1.0) * places as f32).ceil() as usize;
        self.graph.unknown_link_ms = LinkBelief::default().price_ms(now, &self.norms);
        changed.into_iter().for_each(|index| self.price_link(now, index));
        for place in (next_place..places).chain(0..next_place.min(places)).take(turns) {
            if let Some(index) = self.graph.link_costs.holder(place as Place + 1) {
                self.price_link(now, index);
            }
        }
        (self.pricing.next_place, self.pricing.priced_at) = ((next_place + turns) % places.max(1), now);
    }

    fn price_link(&mut self, now: Instant, index: LinkIndex) {
        if self.graph.link_costs.contains(index) {
            self.graph.link_costs[index] = match self.links.contains(index) {
                true => self.links[index].price_ms(now, &self.norms),
                false => self.graph.unknown_link_ms,
            };
        }
    }

    fn usual_strikes(&self, now: Instant) -> f32 {
        let strikes = self.graph.nodes().map(|node| self.relays[node.index()].strikes(now));
        strikes.sum::<f32>() / self.graph.node_count() as f32
    }
}
