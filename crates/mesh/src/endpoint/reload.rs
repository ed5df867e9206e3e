//! Taking a new charter or key in mid-stream. Nothing that the far end holds is disturbed.

use scree_base::{Charter, Instant, NodeId, SecretKey, Verified};

use super::MeshEndpoint;
use super::auditor::Auditor;
use super::shape::Shape;

impl MeshEndpoint {
    pub fn charter(&self) -> &Verified<Charter> {
        &self.slide.charter
    }

    /// `charter` must be of the same node and root, and accept `key`.
    pub fn reload(&mut self, now: Instant, charter: Verified<Charter>, key: SecretKey) {
        let has_new_key = key.public() != self.slide.key.public();
        self.seal.rekey(&key, MeshEndpoint::far_keys(&charter));
        let earlier = self.slide.reload(now, charter, key);
        if has_new_key {
            self.abandon_scheduled_flights();
            self.abandon_flights();
        }
        if !earlier.has_same_topology(&self.slide.charter) {
            let topology = self.slide.charter.topology.clone().expect("an endpoint's charter has the topology");
            self.shape = Shape::of(&topology);
            self.redraw_confines();
            self.abandon_flights();
            self.router.reload(&topology);
            self.auditor = self.auditor.take().map(|_| Auditor::new(*self.slide.charter.signer()));
        }
        for relay in earlier.certificates.iter().map(|certificate| certificate.unverified().node) {
            if relay.is_relay() && self.slide.charter.revokes(&earlier, relay) {
                self.start_afresh(relay);
            }
        }
    }

    /// Their links may be gone, or their reports come under the old key. Their data goes again.
    pub(super) fn abandon_flights(&mut self) {
        self.router.abandon(&mut self.outbox);
        self.checks.abandon();
        self.outbox.handle_loss(0..self.outbox.end());
    }

    /// All that was believed of the relay was learnt of whoever held its old key. The scheduled mode keeps its strikes,
    /// as it does when a relay is healed. Otherwise routine re-keying would keep it from ever finding a path.
    fn start_afresh(&mut self, relay: NodeId) {
        self.router.start_afresh(relay);
        self.routes = Default::default();
        self.exclusions.retain(|&(excluded, _)| excluded != relay);
    }
}
