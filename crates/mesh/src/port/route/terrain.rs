//! What an endpoint believes about the whole mesh, and how each piece of news changes that.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use scree_base::{Instant, NodeId, Topology};

use super::dragnet::Dragnet;
use super::fading::{Fading, FailureShare};
use super::graph::{Graph, LinkIndex};
use super::link::LinkBelief;
use super::norms::{FIRST_LINK_RTT_MS, Norms, to_ms};
use super::prices::Pricing;
use super::table::Table;
use super::trust::{Intake, Trust};
use super::window::Finding;
use crate::wire::LinkNews;

/// Once a round trip, for a relay that turns packets away.
const REFUSAL_STRIKES: f32 = 0.5;
/// What a refusal adds to the doubt about it. By itself that never costs a relay its lane.
const REFUSAL_DOUBT: f32 = 0.15;
const REFUSAL_DOUBT_MAX: f32 = 0.35;
/// What is believed of a refusal by a relay that has carried lanes well. It is as likely a slander.
const SLANDER_CREDENCE: f32 = 0.2;
/// For a complete novice whose link fails under a lane.
const EARLY_OUTAGE_STRIKES: f32 = 0.5;
/// For a relay that hides an outage. An honest one looks like it only if a link stalls for a moment.
const FALSE_NEWS_STRIKES: f32 = 0.5;
/// Novices that lose only the odd packet are worse than traps, if they all lose the same one and it has to go again.
const VOLLEY_AUDITIONS: f32 = 4.0;
/// Throttles count as common from about two new ones a second.
const THROTTLE_HALF_LIFE: Duration = Duration::from_secs(4);
const COMMON_THROTTLES_MIN: f32 = 10.0;
/// Half of what it is where all links flap, and more than busy machines make it seem.
const STEADY_DOWN_SHARE_MAX: f32 = 0.12;
const COMMON_TRAPS_SHARE: f32 = 0.4;
/// How long beliefs are kept about a link that is outside the valley.
const FAR_LINK_MEMORY: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Terrain {
    pub graph: Graph,
    /// For the whole mesh, so never to be walked.
    pub relays: Vec<Trust>,
    /// Those that anything is known about. The others all cost the same.
    pub links: Table<LinkBelief>,
    pub norms: Norms,
    /// The stream has been starved for longer than any one mishap lasts.
    pub is_famine: bool,
    /// The lanes cannot keep up, though the stream may be far from starving.
    pub is_overloaded: bool,
    /// No lane has lost a packet lately.
    pub is_quiet: bool,
    /// Lanes lose so many that copies alone do not cover it.
    pub is_rough: bool,
    /// Data has just had to be sent again.
    pub is_alarmed: bool,
    pub dragnet: Dragnet,
    pub(super) pricing: Pricing,
    /// How relays that had served scouts well fared under a lane's load.
    pub(super) auditions: FailureShare,
    /// Recent ones, over any relays.
    pub(super) scouts: Fading,
    throttles: Fading,
    /// Those that have had a limit.
    narrow_links: BTreeSet<LinkIndex>,
}

impl Terrain {
    pub fn new(topology: &Topology) -> Terrain {
        let graph = Graph::new(topology, FIRST_LINK_RTT_MS);
        Terrain {
            relays: vec![Trust::default(); topology.node_count()],
            links: Table::new(graph.atlas.link_count(), LinkBelief::default()),
            graph,
            norms: Norms::default(),
            is_famine: false,
            is_overloaded: false,
            is_quiet: true,
            is_rough: false,
            is_alarmed: false,
            dragnet: Dragnet::default(),
            pricing: Pricing::default(),
            auditions: FailureShare::default(),
            scouts: Fading::default(),
            throttles: Fading::default(),
            narrow_links: BTreeSet::new(),
        }
    }

    /// Goes over from the `earlier` topology to another, with all that is believed of the relays and links that remain.
    pub fn redraw(&mut self, earlier: &Topology, topology: &Topology) {
        let Terrain { graph, links, .. } = Terrain::new(topology);
        let (old_graph, mut old_links) = (mem::replace(&mut self.graph, graph), mem::replace(&mut self.links, links));
        let old_narrow = mem::take(&mut self.narrow_links);
        (self.pricing, self.dragnet) = Default::default();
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

    pub fn transit(&self, now: Instant, link: LinkIndex) -> Duration {
        self.links[link].transit(now, &self.norms)
    }

    /// Whether one packet getting through a relay proves too little.
    pub fn has_throttles(&self, now: Instant) -> bool {
        self.throttles.get(now, THROTTLE_HALF_LIFE) > COMMON_THROTTLES_MIN
    }

    /// Whether many relays that serve scouts well fail under a lane.
    pub fn has_traps(&self, now: Instant) -> bool {
        self.auditions.get(now) > COMMON_TRAPS_SHARE
    }

    /// The stream starves although links stay up. Ways round them would then only cost dials, and lead into traps.
    pub fn is_starved_by_relays(&self) -> bool {
        self.is_famine && self.norms.down_share < STEADY_DOWN_SHARE_MAX
    }

    pub fn is_excluded(&self, now: Instant, relay: NodeId) -> bool {
        self.relays.get(relay.index()).is_some_and(|trust| trust.is_excluded(now))
    }

    pub fn saturated_links(&self, now: Instant) -> impl Iterator<Item = LinkIndex> {
        self.narrow_links.iter().copied().filter(move |&link| self.links[link].window.is_saturated(now))
    }

    pub fn handle_launch(&mut self, now: Instant, links: &[LinkIndex], bytes: usize) {
        for &index in links {
            self.update_link(index, |link, norms| link.handle_launch(now, norms, bytes));
        }
    }

    /// Returns the link if the news is that it has just gone down.
    pub fn handle_news(&mut self, now: Instant, reporter: NodeId, news: LinkNews) -> Option<LinkIndex> {
        let index = self.graph.link(reporter, news.peer())?;
        if let (LinkNews::Up { rtt, .. }, false) = (news, reporter.is_relay()) {
            self.norms.sample_own_link(to_ms(rtt.into()));
        }
        self.update_link(index, |link, norms| link.handle_news(now, norms, news)).then_some(index)
    }

    /// A packet of `bytes` waited `queued` to cross `link` into `taker`.
    pub fn handle_queue(&mut self, now: Instant, (link, taker): (LinkIndex, NodeId), queued: Duration, bytes: usize) {
        let (rtt, is_famine) = (self.norms.rtt().smoothed, self.is_famine);
        match self.link_mut(link).window.handle_queue(now, queued, bytes, rtt, is_famine) {
            Some(Finding::Narrow { limit_bytes, life }) => {
                self.relays[taker.index()].intake = Some(Intake { limit_bytes, found_at: now, half_life: life });
                self.narrow_links.insert(link);
            }
            Some(Finding::Carries { bytes }) => {
                self.relays[taker.index()].intake.take_if(|intake| bytes > 2.0 * intake.limit_bytes);
            }
            None => {}
        }
    }

    /// `taker` turned a packet away.
    pub fn handle_refusal(&mut self, now: Instant, link: LinkIndex, taker: NodeId) {
        self.link_mut(link).handle_bypass(now);
        let since = Instant::START + now.since_start().saturating_sub(self.norms.rtt().smoothed);
        let trust = &mut self.relays[taker.index()];
        if trust.is_proven() && trust.strikes(now) < REFUSAL_STRIKES / 2.0 && trust.novelty(now) > 0.5 {
            self.throttles.add(now, THROTTLE_HALF_LIFE, 1.0);
            self.auditions.note_share(now, trust.novelty(now), true);
        }
        let credence = trust.novelty(now).max(SLANDER_CREDENCE);
        trust.strike(now, since, credence * REFUSAL_STRIKES);
        if trust.doubt(now, self.norms.doubt) < REFUSAL_DOUBT_MAX {
            trust.raise_doubt(now, self.norms.doubt, credence * REFUSAL_DOUBT);
        }
    }

    /// `reporter` says that `link` is up and has room, and yet took a packet round it.
    pub fn handle_false_news(&mut self, now: Instant, link: LinkIndex, reporter: NodeId, sent_at: Instant) {
        if !self.links[link].was_up_since(sent_at) {
            return;
        }
        self.link_mut(link).handle_bypass(now);
        if reporter.is_relay() {
            self.relays[reporter.index()].strike(now, sent_at, FALSE_NEWS_STRIKES);
        }
    }

    /// Honest links seldom fail in their first moments on a lane. One to a relay that tampers is cut in every few.
    pub fn handle_lane_outage(&mut self, now: Instant, ends: [NodeId; 2], sent_at: Instant) {
        for relay in ends.into_iter().filter(|node| node.is_relay()) {
            let trust = &mut self.relays[relay.index()];
            trust.strike(now, sent_at, EARLY_OUTAGE_STRIKES * trust.novelty(now).powi(2));
        }
    }

    /// `relay` took a lane's packet over `link`, and that was the last of it.
    pub fn handle_lane_loss(&mut self, now: Instant, link: LinkIndex, relay: NodeId, sent_at: Instant) {
        let trust = &mut self.relays[relay.index()];
        let novelty = trust.novelty(now);
        if trust.fail_lane(now, sent_at) {
            self.auditions.note_share(now, novelty, true);
            if self.is_famine {
                self.link_mut(link).window.handle_collapse(now);
                self.narrow_links.insert(link);
            }
        } else if self.is_alarmed && trust.has_delivered_after(sent_at) {
            self.auditions.note_share(now, VOLLEY_AUDITIONS * novelty, true);
        }
    }

    pub fn credit(&mut self, now: Instant, relay: NodeId, on_trial: bool) {
        self.sample_doubt(now, relay, 0.0);
        self.relays[relay.index()].credit(now, on_trial);
    }

    pub fn credit_lane(&mut self, now: Instant, relay: NodeId, sent_at: Instant) {
        let trust = &mut self.relays[relay.index()];
        let novelty = trust.novelty(now);
        trust.credit_lane(now, sent_at);
        self.auditions.note_share(now, novelty - trust.novelty(now), false);
    }

    pub fn raise_doubt(&mut self, now: Instant, relay: NodeId, share: f32) {
        self.sample_doubt(now, relay, share);
        self.relays[relay.index()].raise_doubt(now, self.norms.doubt, share);
    }

    pub fn link_mut(&mut self, index: LinkIndex) -> &mut LinkBelief {
        self.pricing.changed.insert(index);
        self.links.admit(index, LinkBelief::default)
    }

    pub fn update_link<T>(&mut self, index: LinkIndex, update: impl FnOnce(&mut LinkBelief, &mut Norms) -> T) -> T {
        self.link_mut(index);
        update(&mut self.links[index], &mut self.norms)
    }

    /// Drops what has gone stale about links outside the valley, so that beliefs do not pile up as it moves.
    pub fn forget_far_links(&mut self, now: Instant) {
        let is_stale = |link: &LinkBelief| link.window.is_empty() && !link.has_news_within(now, FAR_LINK_MEMORY);
        let far = self.links.indices().filter(|&index| !self.graph.link_costs.contains(index));
        for index in far.filter(|&index| is_stale(&self.links[index])).collect::<Vec<_>>() {
            self.links.remove(index);
            self.narrow_links.remove(&index);
        }
    }

    fn sample_doubt(&mut self, now: Instant, relay: NodeId, sample: f32) {
        if self.relays[relay.index()].is_stranger(now) {
            self.norms.sample_doubt(sample);
        }
    }
}
