//! What an operator can see of the routing.

use scree_base::{Instant, NodeId};
use serde::Serialize;

use super::MeshEndpoint;
use crate::mode::Layer;
use crate::router::{RelaySurvey, SpareProbe, Traffic};
use crate::slide::Slide;

#[derive(Clone, Debug, Serialize)]
pub struct Survey {
    /// The one that sends.
    pub layer: Layer,
    pub rtt_ms: f32,
    /// The shards of the latest block, and how many of them rebuild it. If one does, they are whole copies.
    pub copies: usize,
    pub shards_needed: usize,
    /// The search is on, or another layer sends.
    pub starved: bool,
    /// Since the far end last showed that it runs, or else since the start. An idle sender still speaks many times a second.
    pub silence_s: f32,
    /// In that silence it has signed a packet that does not open.
    pub misheard: bool,
    /// What was last heard of the far end is a group's leader. The charter can name a group long before that.
    #[serde(skip)]
    pub is_far_end_group: bool,
    pub neighbours_up: usize,
    /// Handed in, and not yet acknowledged by the far end.
    pub undelivered_bytes: usize,
    /// The relays on the planned path of each shard, the best first.
    pub lanes: Vec<Vec<NodeId>>,
    pub traffic: Traffic,
    /// Those of the working set in order of name, which are all of them unless the mesh is very large.
    pub relays: Vec<RelaySurvey>,
}

impl MeshEndpoint {
    pub fn survey(&self, now: Instant) -> Survey {
        Survey {
            layer: self.fallback.layer(),
            rtt_ms: self.router.rtt_ms() as f32,
            copies: self.router.paths().len().max(1),
            shards_needed: self.router.shards_needed(),
            starved: self.router.is_behind() || self.layer() != Layer::Fast,
            silence_s: self.silence(now).as_secs_f32(),
            misheard: self.misheard_at > self.heard_at,
            is_far_end_group: self.far_incarnation().is_some_and(|it| it.term().is_some()),
            neighbours_up: self.neighbours_up(now),
            undelivered_bytes: self.outbox.unacked_bytes(),
            lanes: self.sending_layer().paths(self),
            traffic: self.router.traffic,
            relays: self.router.relays(now),
        }
    }

    pub fn request_probes(&mut self, requests: Vec<SpareProbe>) {
        self.router.request_probes(requests);
    }

    /// See [`Router::take_probed_paths`](crate::router::Router::take_probed_paths).
    pub fn take_probed_paths(&mut self) -> Option<Vec<Vec<NodeId>>> {
        (self.is_leading() && self.is_routing()).then(|| self.router.take_probed_paths()).flatten()
    }

    fn neighbours_up(&self, now: Instant) -> usize {
        let Slide { links, forwarder, flooder, .. } = &self.slide;
        let is_up =
            |&&peer: &&NodeId| links.is_up(now, peer) || forwarder.is_answering(now, peer) || flooder.is_feeding(peer);
        self.slide.charter.links().iter().filter(is_up).count()
    }
}
