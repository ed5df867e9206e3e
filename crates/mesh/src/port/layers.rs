//! The three layers, behind one interface. They share the port's outbox, seal and links, so each is handed the port.

use scree_base::{Instant, NodeId};

use super::Port;
use crate::mode::Layer;
use crate::wire::Mode;

pub trait SendingLayer {
    /// It has the turn. What the `earlier` one had under way is back in the outbox.
    fn begin(&self, port: &mut Port, now: Instant, earlier: Layer);

    /// Sends all that is due.
    fn send(&self, port: &mut Port, now: Instant);

    /// When more is due, if that may be before the port's next tick.
    fn poll_timeout(&self, port: &Port) -> Option<Instant>;

    /// What its beacons ask of the relays.
    fn mode(&self, port: &Port) -> Mode;

    /// The relays of the paths in use, the best first.
    fn paths(&self, port: &Port) -> Vec<Vec<NodeId>>;
}

struct Fast;
struct Guarantee;
struct Spreading;

impl Port {
    pub(super) fn sending_layer(&self) -> &'static dyn SendingLayer {
        match self.layer() {
            Layer::Fast => &Fast,
            Layer::Guarantee => &Guarantee,
            Layer::Spreading => &Spreading,
        }
    }
}

impl SendingLayer for Fast {
    fn begin(&self, port: &mut Port, _: Instant, _: Layer) {
        port.guarantee.paths().into_iter().rev().for_each(|relays| port.router.hint(&relays));
    }

    fn send(&self, port: &mut Port, now: Instant) {
        if port.is_active() {
            port.send_on_router(now);
        }
    }

    fn poll_timeout(&self, port: &Port) -> Option<Instant> {
        port.is_active().then(|| port.router.poll_timeout())
    }

    fn mode(&self, _: &Port) -> Mode {
        Mode::Open
    }

    fn paths(&self, port: &Port) -> Vec<Vec<NodeId>> {
        port.router.paths().to_vec()
    }
}

impl SendingLayer for Guarantee {
    fn begin(&self, port: &mut Port, now: Instant, earlier: Layer) {
        port.wake_ladder(now, port.settings.fast_router || earlier == Layer::Spreading);
    }

    fn send(&self, port: &mut Port, now: Instant) {
        if !port.guarantee.is_yielding() {
            port.send_on_ladder(now);
        }
    }

    fn poll_timeout(&self, port: &Port) -> Option<Instant> {
        port.guarantee.ladder.as_ref().filter(|_| !port.guarantee.is_yielding())?.poll_timeout()
    }

    fn mode(&self, port: &Port) -> Mode {
        if port.guarantee.arbiter.is_leading() || !port.settings.fast_router { Mode::Exclusive } else { Mode::Open }
    }

    fn paths(&self, port: &Port) -> Vec<Vec<NodeId>> {
        port.guarantee.paths()
    }
}

impl SendingLayer for Spreading {
    fn begin(&self, port: &mut Port, _: Instant, _: Layer) {
        port.spreading.source.begin_turn(port.guarantee.arbiter.spreading_outlook());
    }

    fn send(&self, port: &mut Port, now: Instant) {
        if !port.guarantee.is_yielding() {
            port.send_chunks(now);
        }
    }

    fn poll_timeout(&self, _: &Port) -> Option<Instant> {
        None
    }

    fn mode(&self, port: &Port) -> Mode {
        Mode::Spreading { round: port.spreading.source.round(), is_exclusive: port.guarantee.arbiter.is_leading() }
    }

    fn paths(&self, _: &Port) -> Vec<Vec<NodeId>> {
        Vec::new()
    }
}
