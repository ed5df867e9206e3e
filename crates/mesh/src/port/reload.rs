//! Taking a new charter or key in mid-stream. Nothing that the far end holds is disturbed.

use scree_base::{Charter, Instant, NodeId, SecretKey, Verified};

use super::Port;
use super::auditor::Auditor;
use super::route::{Lanes, Prospector, Scouts, Trust};

impl Port {
    pub fn charter(&self) -> &Verified<Charter> {
        &self.slide.charter
    }

    /// `charter` must be of the same node and root, and accept `key`.
    pub fn reload(&mut self, now: Instant, charter: Verified<Charter>, key: SecretKey) {
        let has_new_key = key.public() != self.slide.key.public();
        self.seal.rekey(&key, charter.accepted_keys(self.far_end));
        self.report_keys.clear();
        let earlier = self.slide.reload(now, charter, key);
        let has_new_links = earlier.topology != self.slide.charter.topology;
        if has_new_key || has_new_links {
            self.drop_ladder();
            self.abandon_flights();
        }
        if has_new_links {
            self.redraw(now, &earlier);
        }
        for relay in earlier.certificates.iter().map(|certificate| certificate.unverified().node) {
            if relay.is_relay() && self.slide.charter.revokes(&earlier, relay) {
                self.start_afresh(relay);
            }
        }
    }

    /// Their routes number the old links, or their reports come under the old key. Their data goes again.
    pub(super) fn abandon_flights(&mut self) {
        self.flights.abandon(&mut self.terrain);
        self.outbox.rewind();
        (self.rhythm, self.scouting) = Default::default();
        self.rhythm.status_changed = true;
    }

    fn redraw(&mut self, now: Instant, earlier: &Charter) {
        let topologies = earlier.topology.as_ref().zip(self.slide.charter.topology.as_ref());
        let (earlier, topology) = topologies.expect("an endpoint's charter has the topology");
        self.terrain.redraw(earlier, topology);
        self.scouts = Scouts::default();
        self.prospector = Prospector::default();
        self.prospector.tend(now, &mut self.terrain, &Lanes::default(), &mut self.rng);
        // They are planned afresh, from a valley that holds them if the mesh still does.
        for route in std::mem::take(&mut self.lanes).routes {
            self.terrain.graph.widen_valley(&route.spine);
        }
        self.auditor = self.auditor.take().map(|_| Auditor::new(*self.slide.charter.signer()));
    }

    /// All that was believed of the relay was learnt of whoever held its old key.
    fn start_afresh(&mut self, relay: NodeId) {
        if let Some(trust) = self.terrain.relays.get_mut(relay.index()) {
            *trust = Trust::default();
        }
        self.drop_ladder();
        self.exclusions.retain(|&(excluded, _)| excluded != relay);
        self.lanes.invalidate();
    }
}
