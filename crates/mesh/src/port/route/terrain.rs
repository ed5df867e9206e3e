//! What an endpoint believes about the whole mesh, and the costs that follow from it.
//!
//! Every penalty is a multiple of the measured round trip, because that is what a lost packet costs.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use scree_base::{Instant, NodeId, Topology};

use super::fading::{Fading, weight};
use super::graph::{Costs, Graph, LinkIndex};
use super::table::{Place, Table};
use super::trust::{Intake, Trust};
use super::window::{Finding, Window};
use crate::limits::HOLD_TIME_MAX;
use crate::slide::Rtt;
use crate::wire::LinkNews;

/// A lane takes any way of proven relays, however narrow, before one with a stranger on it.
const UNPROVEN_RTTS: f32 = 1e3;
/// An excluded relay is used only where there is no other way at all.
const BARRED_RTTS: f32 = 1e5;
const PAROLE_RTTS: f32 = 0.05;
const DOWN_RTTS: f32 = 3.0;
/// What it costs to run into a link that turns out to be down, and go round it.
const DETOUR_RTTS: f32 = 0.5;
/// For a link that is up and yet held a packet back.
const HINDRANCE_RTTS: f32 = 1.0;
/// Once a round trip, for the relay that did not take the packet.
const HINDRANCE_STRIKES: f32 = 0.5;
/// What a hindrance adds to the doubt about the link's ends. By itself it never costs a relay its lane.
const HINDRANCE_DOUBT: f32 = 0.15;
const HINDRANCE_DOUBT_MAX: f32 = 0.5;
/// A claim that a link is faster than this share of the usual counts only as far as packets have borne it out.
const PLAUSIBLE_RTT_SHARE: f32 = 0.6;
/// One throttled link has to outweigh all the suspicion that a long honest path collects from its neighbours.
const NARROW_RTTS_MAX: f32 = 60.0;
/// On a mesh without delays, losses still cost a timeout.
const PENALTY_UNIT_MIN: Duration = Duration::from_millis(10);

const DOWN_HALF_LIFE: Duration = Duration::from_millis(700);
const UP_HALF_LIFE: Duration = Duration::from_millis(1500);
const EXCESS_HALF_LIFE: Duration = Duration::from_secs(2);
const THROTTLE_MEMORY: Duration = Duration::from_secs(10);
const LINK_STRIKE_HALF_LIFE: Duration = Duration::from_secs(8);
const FAR_LINK_MEMORY: Duration = Duration::from_secs(5);
/// Pricing every link for every plan took a sixth of the sender's mesh thread.
const PRICE_LIFE: Duration = Duration::from_millis(200);
/// A guess, until links have been measured.
const FIRST_LINK_RTT_MS: f32 = 10.0;
/// How much one sample moves an average over the mesh.
const AVERAGE_GAIN: f32 = 1.0 / 32.0;

#[derive(Debug)]
pub struct Terrain {
    pub graph: Graph,
    /// For the whole mesh, so never to be walked.
    pub relays: Vec<Trust>,
    /// Those that anything is known about. The others all cost the same.
    pub links: Table<LinkBelief>,
    changed_links: BTreeSet<LinkIndex>,
    next_to_price: usize,
    priced_at: Instant,
    /// Those that have had a limit.
    narrow_links: BTreeSet<LinkIndex>,
    rtt: Option<Rtt>,
    /// Over the links and relays tried afresh: their usual and their longest round trip, how often they were down, how often they lost a packet.
    link_rtt_ms: f32,
    slow_link_rtt_ms: f32,
    down_share: f32,
    pub average_doubt: f32,
    /// How much the stream would have under way if it could, to judge narrow links by.
    pub demand_bytes: f32,
    /// What a relay costs that has carried only scouts. A sleeper or a throttle shows only under load.
    pub novice_rtts: f32,
    /// The stream has been starved for longer than any one mishap lasts.
    pub is_famine: bool,
    /// No lane has lost a packet lately.
    pub is_quiet: bool,
    narrow_found_at: Option<Instant>,
}

#[derive(Clone, Debug, Default)]
pub struct LinkBelief {
    /// What its relay says.
    rtt_ms: Option<f32>,
    fastest_seen_ms: Option<f32>,
    /// How much longer than `rtt_ms` packets are seen to take. No relay can talk this down.
    excess_ms: Fading,
    up_at: Option<Instant>,
    down_at: Option<Instant>,
    hindrance: Fading,
    strikes: Fading,
    pub scouted: Fading,
    pub window: Window,
}

impl Terrain {
    pub fn new(topology: &Topology) -> Terrain {
        let graph = Graph::new(topology, FIRST_LINK_RTT_MS);
        Terrain {
            relays: vec![Trust::default(); topology.node_count()],
            links: Table::new(graph.atlas.link_count(), LinkBelief::default()),
            graph,
            changed_links: BTreeSet::new(),
            next_to_price: 0,
            priced_at: Instant::START,
            narrow_links: BTreeSet::new(),
            rtt: None,
            link_rtt_ms: FIRST_LINK_RTT_MS,
            slow_link_rtt_ms: FIRST_LINK_RTT_MS,
            down_share: 0.0,
            average_doubt: 0.3,
            demand_bytes: 0.0,
            novice_rtts: 0.0,
            is_famine: false,
            is_quiet: true,
            narrow_found_at: None,
        }
    }

    /// Goes over from the `earlier` topology to another, with all that is believed of the relays and links that remain.
    pub fn redraw(&mut self, earlier: &Topology, topology: &Topology) {
        let Terrain { graph, links, .. } = Terrain::new(topology);
        let (old_graph, mut old_links) = (mem::replace(&mut self.graph, graph), mem::replace(&mut self.links, links));
        let old_narrow = mem::take(&mut self.narrow_links);
        (self.changed_links, self.next_to_price) = Default::default();
        self.relays.resize(topology.node_count(), Trust::default());
        for &(a, b) in &earlier.links {
            if let Some(old) = old_graph.atlas.link(a, b)
                && let Some(belief) = old_links.remove(old)
                && let Some(new) = self.graph.atlas.link(a, b)
            {
                *self.link_mut(new) = belief;
                self.narrow_links.extend(old_narrow.contains(&old).then_some(new));
            }
        }
    }

    /// From end to end. Until it is measured, that of a route of a few links.
    pub fn rtt(&self) -> Rtt {
        self.rtt.unwrap_or_else(|| Rtt::new(5 * self.link_rtt()))
    }

    pub fn link_rtt(&self) -> Duration {
        from_ms(self.link_rtt_ms)
    }

    /// What to allow for a link that has not been measured.
    pub fn slow_link_rtt(&self) -> Duration {
        from_ms(self.slow_link_rtt_ms)
    }

    pub fn penalty_unit_ms(&self) -> f32 {
        to_ms(self.rtt().smoothed.max(PENALTY_UNIT_MIN))
    }

    /// How long a packet should take to be signed for across this link.
    pub fn transit(&self, now: Instant, link: LinkIndex) -> Duration {
        if self.is_measured(link) { from_ms(self.transit_ms(now, link)) } else { self.slow_link_rtt() }
    }

    /// The round trip over these links with nothing queued.
    pub fn idle_rtt(&self, links: &[LinkIndex]) -> Duration {
        from_ms(links.iter().map(|&link| self.idle_rtt_ms(link)).sum())
    }

    /// Whether a link has lately turned out narrow, so that one packet getting through proves too little.
    pub fn has_throttles(&self, now: Instant) -> bool {
        self.narrow_found_at.is_some_and(|at| now - at < THROTTLE_MEMORY)
    }

    pub fn is_excluded(&self, now: Instant, relay: NodeId) -> bool {
        self.relays.get(relay.index()).is_some_and(|trust| trust.is_excluded(now))
    }

    pub fn is_down(&self, link: LinkIndex) -> bool {
        self.links[link].down_at > self.links[link].up_at
    }

    pub fn was_down_since(&self, link: LinkIndex, since: Instant) -> bool {
        self.links[link].down_at.is_some_and(|at| at >= since)
    }

    pub fn is_measured(&self, link: LinkIndex) -> bool {
        self.links[link].rtt_ms.is_some()
    }

    pub fn saturated_links(&self, now: Instant) -> impl Iterator<Item = LinkIndex> {
        self.narrow_links.iter().copied().filter(move |&link| self.links[link].window.is_saturated(now))
    }

    pub fn handle_rtt(&mut self, sample: Duration) {
        self.rtt.get_or_insert(Rtt::new(sample)).update(sample);
    }

    /// Returns the link if the news is that it has just gone down.
    pub fn handle_news(&mut self, now: Instant, reporter: NodeId, news: LinkNews) -> Option<LinkIndex> {
        let index = self.graph.link(reporter, news.peer())?;
        let link = self.link_mut(index);
        let was_down = link.down_at > link.up_at;
        let is_stranger = link.up_at.max(link.down_at).is_none_or(|at| now - at > UP_HALF_LIFE);
        match news {
            // A slower link could carry nothing, and to believe it would put off every deadline that depends on it.
            LinkNews::Up { rtt, .. } => {
                (link.up_at, link.rtt_ms) = (Some(now), Some(to_ms(HOLD_TIME_MAX.min(rtt.into()))))
            }
            LinkNews::Down { .. } => link.down_at = Some(now),
        }
        let is_down = matches!(news, LinkNews::Down { .. });
        if is_stranger {
            self.down_share += (f32::from(u8::from(is_down)) - self.down_share) * AVERAGE_GAIN;
        }
        // An endpoint's own links are the only ones that it can time before any packet has crossed.
        if let (LinkNews::Up { rtt, .. }, false) = (news, reporter.is_relay()) {
            self.sample_link_rtt(to_ms(rtt.into()), AVERAGE_GAIN / 16.0);
        }
        (is_down && (is_stranger || !was_down)).then_some(index)
    }

    /// Only a lane's links are sure to have been connected, so only their slowness is held against them.
    pub fn handle_transit(&mut self, now: Instant, index: LinkIndex, observed: Duration, on_lane: bool) {
        let observed_ms = to_ms(observed);
        let link = self.link_mut(index);
        let fastest_ms = link.fastest_seen_ms.map_or(observed_ms, |ms| observed_ms.min(ms));
        link.fastest_seen_ms = Some(if on_lane { fastest_ms + (observed_ms - fastest_ms) / 8.0 } else { fastest_ms });
        let rtt_ms = self.idle_rtt_ms(index);
        if on_lane {
            let excess = self.links[index].excess_ms.get(now, EXCESS_HALF_LIFE);
            self.links[index].excess_ms.set(now, excess + ((observed_ms - rtt_ms).max(0.0) - excess) / 8.0);
        } else {
            self.sample_link_rtt(rtt_ms.min(observed_ms), AVERAGE_GAIN);
        }
    }

    /// A packet of `bytes` waited `queued` to cross `link` into `taker`.
    pub fn handle_queue(&mut self, now: Instant, (link, taker): (LinkIndex, NodeId), queued: Duration, bytes: usize) {
        let (rtt, is_famine) = (self.rtt().smoothed, self.is_famine);
        match self.link_mut(link).window.handle_queue(now, queued, bytes, rtt, is_famine) {
            Some(Finding::Narrow { limit_bytes, life }) => {
                self.relays[taker.index()].intake = Some(Intake { limit_bytes, found_at: now, half_life: life });
                self.narrow_found_at = Some(now);
                self.narrow_links.insert(link);
            }
            Some(Finding::Carries { bytes }) => {
                self.relays[taker.index()].intake.take_if(|intake| bytes > 2.0 * intake.limit_bytes);
            }
            None => {}
        }
    }

    /// A packet did not cross `link` in good time. There is no telling which end is at fault, if either.
    pub fn handle_hindrance(&mut self, now: Instant, ends: [NodeId; 2], link: LinkIndex, is_down: bool) {
        if !is_down {
            self.link_mut(link).hindrance.set(now, 1.0);
            let since = Instant::START + now.since_start().saturating_sub(self.rtt().smoothed);
            self.relays[ends[1].index()].strike(now, since, HINDRANCE_STRIKES);
        }
        for end in ends {
            let trust = &mut self.relays[end.index()];
            if trust.doubt(now, self.average_doubt) < HINDRANCE_DOUBT_MAX - HINDRANCE_DOUBT {
                trust.raise_doubt(now, self.average_doubt, HINDRANCE_DOUBT);
            }
        }
    }

    pub fn strike_link(&mut self, now: Instant, index: LinkIndex, share: f32) {
        self.link_mut(index).strikes.add(now, LINK_STRIKE_HALF_LIFE, share);
    }

    pub fn credit(&mut self, now: Instant, relay: NodeId, on_trial: bool) {
        self.sample_doubt(now, relay, 0.0);
        self.relays[relay.index()].credit(now, on_trial);
    }

    pub fn raise_doubt(&mut self, now: Instant, relay: NodeId, share: f32) {
        self.sample_doubt(now, relay, share);
        self.relays[relay.index()].raise_doubt(now, self.average_doubt, share);
    }

    pub fn link_mut(&mut self, index: LinkIndex) -> &mut LinkBelief {
        self.changed_links.insert(index);
        self.links.admit(index, LinkBelief::default)
    }

    /// Drops what has gone stale about links outside the valley, so that beliefs do not pile up as it moves.
    pub fn forget_far_links(&mut self, now: Instant) {
        let is_stale = |link: &LinkBelief| {
            link.window.is_empty() && link.up_at.max(link.down_at).is_none_or(|at| now - at > FAR_LINK_MEMORY)
        };
        let far = self.links.indices().filter(|&index| !self.graph.link_costs.contains(index));
        for index in far.filter(|&index| is_stale(&self.links[index])).collect::<Vec<_>>() {
            self.links.remove(index);
            self.narrow_links.remove(&index);
        }
    }

    /// For routes that the stream depends on. Old strikes rank relays, but never outweigh a recent delivery.
    pub fn lane_costs(&self, now: Instant) -> Costs {
        // Once an attack on all relays is over, the strikes that they all have would only favour the lucky.
        let usual_strikes = if self.is_quiet { self.usual_strikes(now) } else { 0.0 };
        self.costs(now, |trust| {
            let unproven = if trust.is_proven() { 0.0 } else { UNPROVEN_RTTS };
            let excluded = if trust.is_barred(now) {
                BARRED_RTTS
            } else if trust.is_excluded(now) {
                PAROLE_RTTS
            } else {
                0.0
            };
            let novice = self.novice_rtts * trust.novelty(now);
            trust.doubt(now, self.average_doubt)
                + novice
                + (1.0 + self.novice_rtts) * saturate((trust.strikes(now) - usual_strikes).max(0.0))
                + unproven
                + excluded
        })
    }

    pub fn costs(&self, now: Instant, relay_rtts: impl Fn(&Trust) -> f32) -> Costs {
        let unit = self.penalty_unit_ms();
        let nodes = self.graph.per_node(|node| {
            let trust = &self.relays[node.index()];
            if node.is_relay() { unit * (relay_rtts(trust) + self.intake_rtts(now, trust)) } else { 0.0 }
        });
        Costs { links: self.graph.link_costs.clone(), nodes }
    }

    /// Call before planning. Links with news are priced at once. The others only fade, and are priced in turn.
    pub fn price_links(&mut self, now: Instant) {
        let places = self.graph.link_costs.by_place.len() - 1;
        let turns = ((now - self.priced_at).div_duration_f32(PRICE_LIFE).min(1.0) * places as f32).ceil() as usize;
        let unit = self.penalty_unit_ms();
        self.graph.unknown_link_ms = self.link_rtt_ms + unit * DETOUR_RTTS * self.down_share;
        for index in mem::take(&mut self.changed_links) {
            self.price_link(now, index, unit);
        }
        for place in (self.next_to_price..places).chain(0..self.next_to_price).take(turns) {
            if let Some(index) = self.graph.link_costs.holder(place as Place + 1) {
                self.price_link(now, index, unit);
            }
        }
        (self.next_to_price, self.priced_at) = ((self.next_to_price + turns) % places.max(1), now);
    }

    fn price_link(&mut self, now: Instant, index: LinkIndex, unit: f32) {
        if self.graph.link_costs.contains(index) {
            self.graph.link_costs[index] = match self.links.contains(index) {
                true => self.transit_ms(now, index) + unit * self.link_penalty_rtts(now, &self.links[index]),
                false => self.graph.unknown_link_ms,
            };
        }
    }

    fn usual_strikes(&self, now: Instant) -> f32 {
        self.graph.nodes().map(|node| self.relays[node.index()].strikes(now)).sum::<f32>()
            / self.graph.node_count() as f32
    }

    fn transit_ms(&self, now: Instant, index: LinkIndex) -> f32 {
        self.idle_rtt_ms(index) + self.links[index].excess_ms.get(now, EXCESS_HALF_LIFE)
    }

    fn idle_rtt_ms(&self, index: LinkIndex) -> f32 {
        let link = &self.links[index];
        let plausible_ms = link.fastest_seen_ms.into_iter().fold(PLAUSIBLE_RTT_SHARE * self.link_rtt_ms, f32::min);
        link.rtt_ms.map_or(self.link_rtt_ms, |claimed_ms| claimed_ms.max(plausible_ms))
    }

    /// Capped, so that a few liars cannot stretch everybody's deadlines.
    fn sample_link_rtt(&mut self, sample_ms: f32, gain: f32) {
        let sample_ms = sample_ms.min(2.0 * self.slow_link_rtt_ms + 1.0);
        self.link_rtt_ms += (sample_ms - self.link_rtt_ms) * gain;
        let gain = if sample_ms > self.slow_link_rtt_ms { 8.0 * gain } else { gain / 4.0 };
        self.slow_link_rtt_ms += (sample_ms - self.slow_link_rtt_ms) * gain;
    }

    fn link_penalty_rtts(&self, now: Instant, link: &LinkBelief) -> f32 {
        let unknown = DETOUR_RTTS * self.down_share;
        let outage = match (link.up_at, link.down_at) {
            (up_at, Some(at)) if Some(at) > up_at => unknown + DOWN_RTTS * weight(now - at, DOWN_HALF_LIFE),
            (Some(at), _) => unknown * (1.0 - weight(now - at, UP_HALF_LIFE)),
            _ => unknown,
        };
        let narrow = link.window.limit_bytes(now).map_or(0.0, |limit| self.narrow_rtts(limit));
        let hindrance = HINDRANCE_RTTS * link.hindrance.get(now, DOWN_HALF_LIFE);
        outage + hindrance + narrow + saturate(link.strikes.get(now, LINK_STRIKE_HALF_LIFE))
    }

    /// A relay that took little over one link is presumed to take little over the others.
    pub fn intake_rtts(&self, now: Instant, trust: &Trust) -> f32 {
        trust.intake.map_or(0.0, |intake| {
            self.narrow_rtts(intake.limit_bytes) * weight(now - intake.found_at, intake.half_life) / 2.0
        })
    }

    fn narrow_rtts(&self, limit_bytes: f32) -> f32 {
        (self.demand_bytes / limit_bytes - 1.0).clamp(0.0, NARROW_RTTS_MAX)
    }

    fn sample_doubt(&mut self, now: Instant, relay: NodeId, sample: f32) {
        if self.relays[relay.index()].is_stranger(now) {
            self.average_doubt = (self.average_doubt + (sample - self.average_doubt) * AVERAGE_GAIN).max(0.02);
        }
    }
}

/// Rises like its argument at first, and never reaches 1.
fn saturate(strikes: f32) -> f32 {
    strikes / (1.0 + strikes)
}

pub fn to_ms(span: Duration) -> f32 {
    span.as_secs_f32() * 1e3
}

pub fn from_ms(ms: f32) -> Duration {
    Duration::try_from_secs_f32(ms / 1e3).unwrap_or(Duration::MAX)
}
