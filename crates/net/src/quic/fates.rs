//! What has become of the packets that were sent. QUIC tells that only to its congestion controller, so this poses as one.
//!
//! QUIC's own window and pacer count in packets of the largest size, which is more than a narrow line can queue. So this
//! window is either boundless or shut, as [ours](super::window) says.

use std::any::Any;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{RttEstimator, Side};

use super::acks;
use super::reordering::{Overtakings, Reordering};
use super::waits::Crossing;

#[derive(Clone, Default)]
pub(super) struct Recorder(Arc<Mutex<Record>>);

#[derive(Default)]
struct Record {
    fates: Fates,
    numbers: Numbers,
    oncoming: Oncoming,
    /// Beyond the highest of the far end's packets.
    next_number: u64,
    is_heard: bool,
    overtakings: Overtakings,
    /// When the latest packet that has been acknowledged was sent.
    latest_sent: Option<Instant>,
    is_shut: bool,
    /// The far end's.
    ack_delay_max: Duration,
}

/// Since they were last taken.
#[derive(Clone, Copy, Default)]
pub(super) struct Fates {
    pub delivered_bytes: usize,
    /// When the latest of those packets was sent, and the shortest of their round trips.
    pub delivery: Option<(Instant, Duration)>,
    /// The quickest of the long ones.
    pub crossing: Option<Crossing>,
    pub lost_bytes: usize,
    /// When the latest of those was sent.
    pub loss: Option<Instant>,
    /// All that was sent in several round trips is among them.
    pub is_outage: bool,
    pub smoothed_rtt: Duration,
    /// As of the latest acknowledgement.
    pub in_flight_bytes: Option<usize>,
}

/// The highest of our packets. QUIC remembers each one in between.
#[derive(Clone, Copy, Default)]
pub(super) struct Numbers {
    pub sent: u64,
    pub acknowledged: u64,
}

/// The far end's packets.
#[derive(Clone, Copy, Default)]
pub(crate) struct Oncoming {
    /// As their numbers show.
    pub sent: u64,
    pub arrived: u64,
}

impl Recorder {
    pub fn new(side: Side, reordering: Reordering) -> Recorder {
        let (ack_delay_max, overtakings) = (acks::delay_max(!side), Overtakings::new(reordering));
        Recorder(Arc::new(Record { ack_delay_max, overtakings, ..Record::default() }.into()))
    }

    /// What a session on this link should allow for.
    pub fn reordering(&self) -> Reordering {
        self.lock().overtakings.needed
    }

    /// Whether this one allows for less.
    pub fn is_too_hasty(&self) -> bool {
        self.lock().overtakings.is_too_hasty()
    }

    pub fn take(&self) -> Fates {
        std::mem::take(&mut self.lock().fates)
    }

    /// For each packet of the far end that is authentic, after the handshake.
    pub fn note_arrival(&self, number: u64) {
        let Record { oncoming, next_number, is_heard, .. } = &mut *self.lock();
        *is_heard = true;
        let sent = (number + 1).saturating_sub(*next_number);
        *oncoming = Oncoming { sent: oncoming.sent + sent, arrived: oncoming.arrived + 1 };
        *next_number += sent;
    }

    /// Whether there has been one since the last call.
    pub fn poll_heard(&self) -> bool {
        std::mem::take(&mut self.lock().is_heard)
    }

    /// Since `forget_oncoming`.
    pub fn oncoming(&self) -> Oncoming {
        self.lock().oncoming
    }

    pub fn forget_oncoming(&self) {
        self.lock().oncoming = Oncoming::default();
    }

    pub fn numbers(&self) -> Numbers {
        self.lock().numbers
    }

    /// While it is, QUIC resends nothing but its probes.
    pub fn set_shut(&self, is_shut: bool) {
        self.lock().is_shut = is_shut;
    }

    fn lock(&self) -> MutexGuard<'_, Record> {
        self.0.lock().expect("nothing that can panic holds it")
    }
}

impl ControllerFactory for Recorder {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

impl Controller for Recorder {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, estimate: &RttEstimator) {
        let Record { fates, ack_delay_max, overtakings, latest_sent, .. } = &mut *self.lock();
        overtakings.note_delivery(latest_sent.unwrap_or(sent) - sent, estimate.get());
        *latest_sent = Some(sent).max(*latest_sent);
        // The far end may have put off its acknowledgement. Only QUIC's estimate leaves that time out.
        let rtt = estimate.get().clamp((now - sent).saturating_sub(*ack_delay_max), now - sent);
        fates.delivery = Some(fates.delivery.map_or((sent, rtt), |(latest, least)| (latest.max(sent), least.min(rtt))));
        fates.delivered_bytes += bytes as usize;
        fates.smoothed_rtt = estimate.get();
        let crossing = Crossing { bytes: bytes as usize, time: now - sent };
        if crossing.bytes >= Crossing::BYTES_MIN {
            fates.crossing = Some(crossing.or_quicker(fates.crossing, estimate.min()));
        }
    }

    fn on_end_acks(&mut self, _: Instant, in_flight_bytes: u64, _: bool, number: Option<u64>) {
        let Record { fates, numbers, .. } = &mut *self.lock();
        fates.in_flight_bytes = Some(in_flight_bytes as usize);
        numbers.acknowledged = numbers.acknowledged.max(number.unwrap_or(0));
    }

    fn on_congestion_event(&mut self, _: Instant, sent: Instant, is_outage: bool, lost_bytes: u64) {
        let Record { fates, overtakings, .. } = &mut *self.lock();
        overtakings.note_loss();
        fates.lost_bytes += lost_bytes as usize;
        fates.is_outage |= is_outage;
        fates.loss = fates.loss.max(Some(sent));
        fates.in_flight_bytes = fates.in_flight_bytes.map(|bytes| bytes.saturating_sub(lost_bytes as usize));
    }

    fn on_sent(&mut self, _: Instant, _: u64, number: u64) {
        let numbers = &mut self.lock().numbers;
        numbers.sent = numbers.sent.max(number);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        if self.lock().is_shut { 1 } else { u64::MAX }
    }

    fn initial_window(&self) -> u64 {
        u64::MAX
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
