//! A relay: takes packets, lets them slide, and shows its books when it is asked.

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use scree_base::{Charter, Incarnation, Instant, SecretKey, Verified};

use crate::slide::{Arrival, Slide};
use crate::wire::{Outcome, PacketId};
use crate::{Connection, Foresight, Input, Machine, Output};

/// It keeps nothing on disk: each start is a new incarnation with empty books.
pub struct Relay {
    slide: Slide,
    /// The newest request for a record, until it is answered.
    audit: Option<PacketId>,
}

impl Relay {
    /// `seed` must be fresh at every start, or two incarnations could be taken for one.
    pub fn new(charter: Verified<Charter>, key: SecretKey, seed: [u8; 32]) -> Relay {
        Relay { slide: Slide::new(charter, key, Incarnation::draw(&mut ChaCha20Rng::from_seed(seed))), audit: None }
    }

    /// `charter` must be of the same node and root, and accept `key`.
    pub fn reload(&mut self, now: Instant, charter: Verified<Charter>, key: SecretKey) {
        self.slide.reload(now, charter, key);
    }

    pub fn slide_mut(&mut self) -> &mut Slide {
        &mut self.slide
    }

    pub fn handle_arrival(&mut self, now: Instant, arrival: Arrival) {
        let Arrival::Packet { upstream, packet } = arrival else { return };
        if packet.timetable().is_some() {
            let key = self.slide.report_key(packet.signer()).clone();
            return self.slide.forward(now, &packet, Some(upstream.call), Some(key));
        }
        if packet.forwarding_graph().is_some_and(|forwarding_graph| forwarding_graph.goal == self.slide.charter.node) {
            self.audit = Some(packet.id());
        }
        self.slide.hold(now, packet, Some(upstream));
    }
}

impl Machine for Relay {
    fn handle_input(&mut self, now: Instant, input: Input) {
        self.handle_late_input(now, now, input);
    }

    fn handle_late_input(&mut self, now: Instant, came_at: Instant, input: Input) {
        if let Some(arrival) = self.slide.handle_late_input(now, came_at, input) {
            self.handle_arrival(now, arrival);
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.slide.handle_timeout(now);
    }

    fn poll_output(&mut self, now: Instant) -> Option<Output> {
        if let Some(request) = self.audit
            && let Some(record) = self.slide.sign_record()
        {
            self.slide.report(now, request, Outcome::Record(Box::new(record)));
            self.audit = None;
        }
        self.slide.poll_output(now)
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.slide.poll_timeout()
    }

    fn foresee(&mut self, now: Instant, from: Connection, front: Bytes) -> Option<Foresight> {
        self.slide.foresee(now, from, front)
    }

    fn connection_bytes_max(&self) -> usize {
        self.slide.forwarder.connection_bytes_max()
    }
}
