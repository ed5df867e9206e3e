//! Keeps the fallback modes and the router's floods to the part of a vast mesh that the [`Width`] allows.

use std::borrow::Cow;

use scree_base::{Instant, Topology};

use super::MeshEndpoint;
use crate::mode::{Confines, Layer, Width, is_vast};

impl MeshEndpoint {
    /// Call it before `layer` sends. A turn that begins takes in the paths that have worked.
    pub(super) fn confine(&mut self, now: Instant, layer: Layer) {
        let width = self.fallback.arbiter.width(self.shape.relays);
        self.router.confine(width != Width::Whole);
        self.fallback.round_trip.is_confined = width != Width::Whole;
        if layer == Layer::Fast {
            return;
        }
        let Width::Part(size) = width else {
            return if self.fallback.confines.take().is_some() {
                self.follow_confines(now, true);
            };
        };
        let is_new = self.fallback.confines.as_ref().is_none_or(|confines| confines.size() > size);
        let mut paths = Vec::new();
        if is_new || layer != self.layer() {
            paths = [self.router.paths().to_vec(), self.fallback.paths()].concat();
        }
        if is_new {
            let topology = self.slide.charter.topology.as_ref().expect("an endpoint's charter has the topology");
            self.fallback.confines = Some(Confines::new(topology, self.ends(), &mut self.rng));
        }
        let confines = self.fallback.confines.as_mut().expect("it has just been drawn");
        let has_grown = paths.iter().filter(|path| confines.admit(path)).count() > 0;
        if confines.widen(size) || has_grown || is_new {
            self.follow_confines(now, is_new);
        }
    }

    /// For a new topology.
    pub(super) fn redraw_confines(&mut self) {
        if let Some(earlier) = self.fallback.confines.take() {
            let topology = self.slide.charter.topology.as_ref().expect("an endpoint's charter has the topology");
            let mut confines = Confines::new(topology, self.ends(), &mut self.rng);
            self.fallback.paths().iter().for_each(|path| _ = confines.admit(path));
            confines.widen(earlier.size());
            self.fallback.confines = Some(confines);
            self.restart_round();
        }
        self.redraw_rate_classes();
    }

    /// Whether relays are to dial nobody for this node's beacons. Those of the fast router only tell of an end.
    pub(super) fn is_confined(&self) -> bool {
        self.fallback.confines.is_some() || self.layer() == Layer::Fast && is_vast(self.shape.relays)
    }

    /// Where the scheduled mode may send.
    pub(super) fn confined_topology(&self) -> Cow<'_, Topology> {
        self.fallback.confines.as_ref().map_or(Cow::Borrowed(self.topology()), |it| Cow::Owned(it.cut(self.topology())))
    }

    pub(super) fn topology(&self) -> &Topology {
        self.slide.charter.topology.as_ref().expect("an endpoint's charter has the topology")
    }

    /// Strikes last while a part grows. They do not pass to the whole, since a relay that gets its first beacon with a
    /// packet has a late clock, and the link before it gets the blame.
    fn follow_confines(&mut self, now: Instant, is_new: bool) {
        if is_new && self.fallback.rate_classes.is_some() {
            self.build_rate_classes(now);
        } else {
            self.redraw_rate_classes();
        }
        self.restart_round();
    }
}
