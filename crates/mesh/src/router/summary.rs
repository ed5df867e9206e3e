//! What one router hands another, so that the second needs no slow start, nor an answer to a first flood.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use scree_base::{Instant, NodeId};

use super::budget::Pace;
use super::graph::{GOAL, Vertex};
use super::tuning::*;
use super::{Router, micros, ms};
use crate::limits::{SHARED_LINKS_MAX, SHARED_RELAYS_MAX};
use crate::wire::Micros;

/// The beliefs about a relay of which nothing is known.
const UNKNOWN: [f64; 3] = [PRIOR, PRIOR, 0.0];

/// Every value of it is fit to be imported.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// `None` if nothing has been acknowledged.
    pace: Option<Pace>,
    /// The line's width, if it has been full. The members' lines are taken to be alike.
    line_rate: Option<u32>,
    /// Of data, which decides the code.
    loss: Share,
    /// Of the acknowledgements' times, in RTTs.
    deviation: Share,
    /// Those that have last brought an acknowledgement, the latest first.
    links: Vec<(NodeId, NodeId, Micros)>,
    /// Those about which most is known, each with its loss probability for small packets, its doubt and its strikes.
    relays: Vec<(NodeId, [Share; 3])>,
}

/// From 0 to 1.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Share(u16);

impl Summary {
    pub fn downstreams_of(&self, upstream: NodeId) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(move |&&(from, ..)| from == upstream).map(|&(_, to, _)| to)
    }
}

impl Router {
    pub fn export(&self) -> Summary {
        let (graph, reputation) = (&self.map.graph, &self.map.reputation);
        // Positive floats are ordered as their bits are.
        let up = (0..graph.head.len()).filter(|&edge| reputation.is_up(edge));
        let latest = up.k_largest_by_key(SHARED_LINKS_MAX, |&edge| reputation.heard_at(edge).to_bits());
        let link = |edge| (graph.ends(edge)[0], graph.ends(edge)[1], micros(self.map.delays.base(edge)));
        let news = |beliefs: [f64; 3]| beliefs.iter().zip(UNKNOWN).map(|(it, prior)| (it - prior).abs()).sum::<f64>();
        let relays = (GOAL + 1..graph.names.len()).map(|vertex| (graph.names[vertex], self.beliefs(vertex)));
        let known = relays.k_largest_by_key(SHARED_RELAYS_MAX, |&(_, beliefs)| news(beliefs).to_bits());
        Summary {
            pace: self.budget.export(),
            line_rate: self.line.data.width().map(|rate| rate as u32),
            deviation: self.map.delays.deviation.into(),
            loss: self.budget.miss.into(),
            links: latest.map(link).collect(),
            relays: known.map(|(relay, beliefs)| (relay, beliefs.map(Share::from))).collect(),
        }
    }

    pub(super) fn note_stall(&mut self) {
        if self.before_stall.is_none() {
            self.before_stall = Some((self.map.now, self.export()));
        }
    }

    /// Goes back to what was known before it. The relays that carried the stream best have since been blamed most.
    pub(super) fn forget_stall(&mut self, now: Instant) {
        if let Some((since, mut summary)) = self.before_stall.take() {
            (GOAL + 1..self.map.graph.names.len()).for_each(|vertex| self.set_beliefs(vertex, UNKNOWN));
            self.map.trust.forget_stall();
            // Relays have gone on changing sides.
            let kept = 1.0 / (1.0 + (self.map.now - since) / (2.0 * LONG_MEMORY));
            for (belief, prior) in summary.relays.iter_mut().flat_map(|(_, beliefs)| beliefs.iter_mut().zip(UNKNOWN)) {
                *belief = (prior + kept * (f64::from(*belief) - prior)).into();
            }
            self.import(now, &summary, Duration::ZERO);
            self.search.forget(self.map.now);
            self.map.delays.forget_claims();
            self.budget.forget_wait(self.map.now);
            self.budget.effort.forget_stall(self.map.now);
        }
    }

    /// For a router that has nothing under way. A summary of a great `age` is ignored, since its rate could swamp a mesh
    /// that has changed.
    pub fn import(&mut self, now: Instant, summary: &Summary, age: Duration) {
        let Some(pace) = summary.pace.filter(|_| ms(age.into()) <= SHORT_MEMORY) else { return };
        if self.topology.is_large() {
            let links = summary.links.iter().map(|&(from, to, _)| (from, to));
            self.redraw_with(links.clone().map(|(_, to)| to).collect(), links.collect());
        }
        self.budget.import(pace);
        (self.budget.miss, self.map.delays.deviation) = (summary.loss.into(), summary.deviation.into());
        self.advance(now);
        // A first flood has the whole mesh dial, which pays only if the known paths lose much.
        if self.budget.miss < LOSS_BEARABLE {
            (self.moved_at, self.is_cut_off) = (self.map.now + self.map.rtt, false);
        }
        summary.line_rate.into_iter().for_each(|rate| self.line.data.assume_width(self.map.now, rate.into()));
        let map = &mut self.map;
        for &(from, to, rtt) in &summary.links {
            if let Some(edge) = map.graph.edge(from, to) {
                map.reputation.handle_up(&[edge]);
                map.delays.handle_told_time(edge, ms(rtt.max(Micros(10))));
            }
        }
        for &(relay, beliefs) in summary.relays.iter().filter(|(relay, _)| relay.is_relay()) {
            if let Some(vertex) = self.map.graph.vertex(relay) {
                self.set_beliefs(vertex, beliefs.map(f64::from));
            }
        }
    }

    fn beliefs(&self, vertex: Vertex) -> [f64; 3] {
        let relay = self.map.reputation.relay(vertex);
        [relay.loss_probability, self.map.trust.standard_doubt(vertex), relay.strikes]
    }

    fn set_beliefs(&mut self, vertex: Vertex, [loss_probability, doubt, strikes]: [f64; 3]) {
        self.map.reputation.set_beliefs(vertex, loss_probability, strikes);
        self.map.trust.set_standard_doubt(vertex, doubt);
    }
}

impl From<f64> for Share {
    fn from(share: f64) -> Share {
        Share((share * f64::from(u16::MAX)).round() as u16)
    }
}

impl From<Share> for f64 {
    fn from(Share(share): Share) -> f64 {
        f64::from(share) / f64::from(u16::MAX)
    }
}
