//! The three layers, behind one interface. They share the endpoint's outbox, seal and links, so each is handed the
//! endpoint.

use scree_base::{Instant, NodeId};

use super::MeshEndpoint;
use crate::mode::Layer;
use crate::wire::Mode;

pub trait SendingLayer {
    /// It has the turn. What the `earlier` one had under way is back in the outbox.
    fn begin(&self, endpoint: &mut MeshEndpoint, now: Instant, earlier: Layer);

    /// Sends all that is due.
    fn send(&self, endpoint: &mut MeshEndpoint, now: Instant);

    /// When more is due, if that may be before the endpoint's next tick.
    fn poll_timeout(&self, endpoint: &MeshEndpoint) -> Option<Instant>;

    /// What its beacons ask of the relays.
    fn mode(&self, endpoint: &MeshEndpoint) -> Mode;

    /// The relays of the paths in use, the best first.
    fn paths(&self, endpoint: &MeshEndpoint) -> Vec<Vec<NodeId>>;
}

struct Fast;
struct Scheduled;
struct Flooding;

impl MeshEndpoint {
    pub(super) fn sending_layer(&self) -> &'static dyn SendingLayer {
        match self.layer() {
            Layer::Fast => &Fast,
            Layer::Scheduled => &Scheduled,
            Layer::Flooding => &Flooding,
        }
    }
}

impl SendingLayer for Fast {
    fn begin(&self, endpoint: &mut MeshEndpoint, _: Instant, _: Layer) {
        endpoint.fallback.paths().into_iter().rev().for_each(|relays| endpoint.router.hint(&relays));
    }

    fn send(&self, endpoint: &mut MeshEndpoint, now: Instant) {
        if endpoint.is_active() {
            endpoint.send_on_router(now);
        }
    }

    fn poll_timeout(&self, endpoint: &MeshEndpoint) -> Option<Instant> {
        endpoint.is_active().then(|| endpoint.router.poll_timeout())
    }

    fn mode(&self, _: &MeshEndpoint) -> Mode {
        Mode::Open
    }

    fn paths(&self, endpoint: &MeshEndpoint) -> Vec<Vec<NodeId>> {
        endpoint.router.paths().to_vec()
    }
}

impl SendingLayer for Scheduled {
    fn begin(&self, endpoint: &mut MeshEndpoint, now: Instant, earlier: Layer) {
        endpoint.wake_scheduled_mode(now, endpoint.settings.fast_router || earlier == Layer::Flooding);
    }

    fn send(&self, endpoint: &mut MeshEndpoint, now: Instant) {
        if !endpoint.fallback.is_yielding() {
            endpoint.send_scheduled(now);
        }
    }

    fn poll_timeout(&self, endpoint: &MeshEndpoint) -> Option<Instant> {
        endpoint.fallback.rate_classes.as_ref().filter(|_| !endpoint.fallback.is_yielding())?.poll_timeout()
    }

    fn mode(&self, endpoint: &MeshEndpoint) -> Mode {
        if endpoint.fallback.arbiter.is_leading() || !endpoint.settings.fast_router {
            Mode::Exclusive
        } else {
            Mode::Open
        }
    }

    fn paths(&self, endpoint: &MeshEndpoint) -> Vec<Vec<NodeId>> {
        endpoint.fallback.paths()
    }
}

impl SendingLayer for Flooding {
    fn begin(&self, endpoint: &mut MeshEndpoint, _: Instant, _: Layer) {
        let arbiter = &endpoint.fallback.arbiter;
        endpoint.flooding.source.begin_turn(arbiter.flooding_outlook(), arbiter.is_pruning());
    }

    fn send(&self, endpoint: &mut MeshEndpoint, now: Instant) {
        if !endpoint.fallback.is_yielding() {
            endpoint.send_chunks(now);
        }
    }

    fn poll_timeout(&self, _: &MeshEndpoint) -> Option<Instant> {
        None
    }

    fn mode(&self, endpoint: &MeshEndpoint) -> Mode {
        Mode::Flooding { round: endpoint.flooding.source.round(), is_exclusive: endpoint.fallback.arbiter.is_leading() }
    }

    fn paths(&self, _: &MeshEndpoint) -> Vec<Vec<NodeId>> {
        Vec::new()
    }
}
