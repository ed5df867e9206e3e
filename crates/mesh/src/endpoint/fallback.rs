//! The joint between the layers. They share the outbox and the acknowledgements, and the first two hand each other paths.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use itertools::Itertools;
use scree_base::{Incarnation, Instant, NodeId};

use super::presence::Stamp;
use super::seal::{Readers, Status, Ticket};
use super::{MeshEndpoint, TICK};
use crate::Connection;
use crate::mode::{Absence, Arbiter, Confines, Layer, Need, Progress, Rivalry, RoundTrip};
use crate::outbox::Outbox;
use crate::scheduled::tuning::{HINT_BYTES, LINE_RATE, MBIT_S, MEMORY_MIN};
use crate::scheduled::{Backlog, Beacons, ClockName, Plan, RateClasses};
use crate::wire::{Answer, Course, Delivery, Mac, Mode, PacketId, VerifiedPacket};

#[derive(Debug, Default)]
pub struct Fallback {
    pub arbiter: Arbiter,
    beacons: Beacons,
    rivalry: Rivalry,
    pub absence: Absence,
    /// Of the status, when another incarnation was last outbid.
    bid_version: u64,
    /// Only from a first turn until the stream has recovered.
    pub rate_classes: Option<RateClasses>,
    /// For as long. `None` while the modes have the whole mesh.
    pub confines: Option<Confines>,
    /// The one that sends.
    layer: Layer,
    /// Since when the stream has needed rate classes, and when the present set was built.
    needed_since: Option<Instant>,
    built_at: Instant,
    /// Since when the far end has been expected to speak.
    active_since: Instant,
    /// When the latest packet that it has answered was sent. Its status is no older, whatever relays have hoarded.
    informed_as_of: Instant,
    pub round_trip: RoundTrip,
}

/// What a [`Delivery`] or a cumulative ACK holds for the origin.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Confirmation {
    ticket: Ticket,
    through: u64,
    status: Status,
    stamp: Stamp,
}

/// The outbox, which has nothing to send until the far end has given out a ticket.
struct Admitted<'a>(&'a mut Outbox, Option<Ticket>);

impl Fallback {
    pub fn in_term(now: Instant, term: u64) -> Fallback {
        Fallback {
            arbiter: Arbiter::new(now),
            beacons: Beacons::in_term(term),
            active_since: now,
            ..Fallback::default()
        }
    }

    pub fn layer(&self) -> Layer {
        self.layer
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip.least().unwrap_or_default()
    }

    /// Relays follow a twin's clock for now, and would turn our packets away.
    pub fn is_yielding(&self) -> bool {
        self.rivalry.is_yielding()
    }

    pub fn handle_answered(&mut self, now: Instant, sent_at: Instant, is_flood: bool) {
        self.round_trip.handle_answer(now, sent_at, is_flood);
        self.informed_as_of = self.informed_as_of.max(sent_at);
    }

    /// While the far end's data is coming, its own turns see to the news. On a narrow path ours wait behind that data.
    pub fn handle_new_data(&mut self, now: Instant) {
        self.active_since = now;
    }

    /// The relays of the paths that have worked, the highest class's first.
    pub fn paths(&self) -> Vec<Vec<NodeId>> {
        self.rate_classes.iter().flat_map(RateClasses::hints).rev().unique().collect()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.beacons.poll_timeout().filter(|_| !self.is_yielding())
    }
}

impl MeshEndpoint {
    /// The one that is sending.
    pub fn layer(&self) -> Layer {
        self.fallback.layer()
    }

    /// While the far end has its turn, relays carry nothing of the fast router's, so we follow it if we have data.
    pub(super) fn take_turns(&mut self, now: Instant) {
        if self.is_routing() {
            self.fallback.round_trip.handle_wait(TICK);
        }
        let (is_active, has_choice) = (self.is_active(), self.settings.flooding && self.shape.has_choice_of_paths);
        let is_chain = self.settings.flooding && self.shape.is_chain;
        let Fallback { arbiter, rate_classes, confines, active_since, informed_as_of, round_trip, absence, .. } =
            &mut self.fallback;
        *active_since = if is_active { *active_since } else { now };
        round_trip.set_flooding(self.flooding.source.rtt_min());
        let is_fair = self.fair_rate.poll_met(now, self.delivered_bytes, self.router.line(), &self.slide.charter);
        let progress = Progress {
            end: self.outbox.end() + if is_fair { 0 } else { self.outbox.paced_bytes() as u64 },
            through: self.outbox.through(),
            partial_bytes: self.outbox.through().saturating_sub(self.outbox.cumulative_ack()),
            delivered_bytes: self.delivered_bytes,
            silence: now - *informed_as_of.max(active_since),
            round_trip: round_trip.least().unwrap_or_default(),
            is_awaited: round_trip.is_awaited(),
            recent_round_trip: round_trip.recent(now).unwrap_or_default(),
            flooded_bytes: self.flooding.source.flooded_bytes(),
            flooding_rtt: self.flooding.source.rtt_min(),
            has_choice,
            is_chain,
            is_confined: confines.is_some(),
            has_far_end_returned: absence.poll_far_return(self.slide.forwarder.newest_beacon(self.far_end)),
            far_layer: match self.slide.forwarder.claim_of(now, self.far_end) {
                Some(Mode::Flooding { .. }) => Layer::Flooding,
                Some(_) => Layer::Scheduled,
                None => Layer::Fast,
            },
        };
        arbiter.observe(now, progress);
        let is_cut_off = rate_classes.as_mut().is_some_and(RateClasses::poll_cut_off);
        self.confine(now, self.due_layer());
        if is_cut_off || self.is_turn_vain(now) {
            self.fallback.arbiter.handle_cut_off();
            self.router.handle_stranded();
        }
        self.router.limit_window(self.fallback.arbiter.window_bytes());
        let layer = self.due_layer();
        self.confine(now, layer);
        let has_recovered = |since| self.fallback.arbiter.has_recovered(now, since);
        if layer == Layer::Fast && self.fallback.needed_since.is_some_and(has_recovered) {
            (self.fallback.rate_classes, self.fallback.confines, self.fallback.needed_since) = (None, None, None);
            self.flooding.source.forget();
        }
        let is_pruned_anew = self.fallback.arbiter.is_pruning() != self.flooding.source.is_pruned();
        if layer != self.fallback.layer || layer == Layer::Flooding && is_pruned_anew {
            self.change_layer(now, layer);
        }
        if progress.has_far_end_returned && layer == Layer::Fast {
            self.router.handle_far_return(now);
        }
    }

    pub(super) fn send_beacon(&mut self, now: Instant) {
        let origin = self.slide.charter.node;
        let (key, incarnation) = (self.slide.key.public().signing, self.slide.ledger.incarnation());
        let (charter, clock) = (&self.slide.charter, ClockName::new(&self.slide.charter, origin, &key));
        let known = self.slide.forwarder.newest_beacon_under(charter, clock).map(|known| **known);
        // Relays that follow an earlier incarnation's clock have turned our packets away, through no fault of any link.
        // Nor does a round outlast a new charter, or a pause of this node that is longer than its lease.
        let rival = known.filter(|known| known.incarnation != incarnation);
        if let Some(rival) = rival {
            self.abandon_scheduled_flights();
            let (need, round_trip) = (self.need(now), self.fallback.round_trip());
            let [theirs, own] =
                [rival.incarnation, incarnation].map(|incarnation| incarnation.term().filter(|_| self.is_member));
            if !self.fallback.rivalry.poll_bid(now, (rival.incarnation, theirs.cmp(&own)), need, round_trip) {
                return;
            }
            self.fallback.bid_version = self.status.version;
        }
        self.fallback.rivalry.handle_lead();
        if rival.is_some() || self.is_round_lost() {
            self.restart_round();
        }
        let is_claimed = || self.slide.forwarder.claim_of(now, self.far_end).is_some();
        let mode = self.sending_layer().mode(self);
        // Further streams have statuses both ways.
        let is_far_end_active = self.far_end == NodeId::SENDER || !self.flow_statuses.is_empty();
        let is_notice = mode == Mode::Open && self.fallback.absence.poll_notice(now, is_far_end_active, is_claimed);
        let order = (self.layer() != Layer::Fast, if is_notice { Mode::Returned } else { mode });
        let is_confined = self.is_confined();
        if let Some(beacon) = self.fallback.beacons.poll(now, (origin, incarnation), known.as_ref(), order, is_confined)
        {
            let beacon = self.slide.key.sign(beacon);
            self.slide.handle_beacon(now, None, beacon).expect("the charter accepts the node's own key");
        }
    }

    /// It `takes_over` if another layer has been sending.
    pub(super) fn wake_scheduled_mode(&mut self, now: Instant, takes_over: bool) {
        if self.fallback.rate_classes.is_none() {
            self.build_rate_classes(now);
        }
        if let Some(rate_classes) = self.fallback.rate_classes.as_mut().filter(|_| takes_over) {
            rate_classes.take_over(now);
            self.router.paths().iter().take(1).for_each(|relays| rate_classes.hint(relays));
        }
    }

    pub(super) fn send_scheduled(&mut self, now: Instant) {
        let is_stale = self
            .fallback
            .needed_since
            .is_some_and(|since| now - self.fallback.built_at > MEMORY_MIN.max(self.fallback.built_at - since));
        if is_stale || self.fallback.rate_classes.is_none() {
            self.build_rate_classes(now);
        }
        let silence = self.ticket.map_or(Duration::MAX, |_| now - self.heard_at);
        while let Some(plan) = self.poll_plan(now, silence) {
            self.launch_plan(now, plan);
        }
    }

    /// At the far end.
    pub(super) fn handle_timed_packet(&mut self, now: Instant, upstream: Connection, packet: VerifiedPacket) {
        let (id, origin) = (packet.id(), (packet.origin, packet.incarnation));
        self.slide.forward(now, &packet, Some(upstream), None);
        // Only a path that has worked for the far end gets much data, and it will most likely serve the other way too.
        if let Some((rate_classes, timetable)) = self.fallback.rate_classes.as_mut().zip(packet.timetable())
            && packet.packet().body.len() > HINT_BYTES
        {
            rate_classes
                .hint(&timetable.stops.iter().rev().map(|stop| stop.node).filter(|node| node.is_relay()).collect_vec());
        }
        if self.unpack(now, packet).is_some() {
            let sealed = self.confirm(now, origin, Some(id), &[]);
            self.slide.forwarder.deliver(now, self.slide.key.sign(Delivery { packet: id, sealed }));
        }
    }

    /// For that member and incarnation of the far end. `tail` is sealed with it.
    pub(super) fn confirm(
        &mut self,
        now: Instant,
        (member, incarnation): (NodeId, Incarnation),
        about: Option<PacketId>,
        tail: &[u8],
    ) -> Bytes {
        let (ticket, through) = self.inbox.standing(incarnation);
        let (status, stamp) = (self.status.clone(), self.presence.stamp(now));
        self.seal.seal(Readers::One(member), about, &Confirmation { ticket, through, status, stamp }, |plain| {
            plain.extend(tail)
        })
    }

    /// It answers something that was sent at that time, under the present ticket.
    pub(super) fn handle_confirmation(
        &mut self,
        now: Instant,
        sent_at: Instant,
        incarnation: Incarnation,
        confirmation: Confirmation,
    ) {
        let Confirmation { ticket, through, status, stamp } = confirmation;
        self.heard_at = now;
        if self.is_twin(incarnation, sent_at) {
            return self.handle_status(now, incarnation, status);
        }
        self.presence.handle_answer(now, sent_at, stamp);
        self.narrowing.handle_answer(now, sent_at);
        self.fallback.handle_answered(now, sent_at, false);
        if self.ticket == Some(ticket) {
            self.delivered_bytes += self.outbox.handle_ack(0..through);
        } else {
            self.adopt_ticket(ticket);
        }
        self.handle_status(now, incarnation, status);
    }

    pub(super) fn drain_answers(&mut self, now: Instant) {
        while let Some((packet, answer)) = self.slide.forwarder.poll_answer() {
            match answer {
                Answer::Delivered(delivery) => self.handle_delivery(now, delivery.unverified()),
                Answer::Timeout(chain) => self.handle_timeout_chain(packet, chain),
            }
        }
    }

    pub(super) fn redraw_rate_classes(&mut self) {
        if self.fallback.rate_classes.is_some() {
            let topology = self.confined_topology().into_owned();
            self.with_rate_classes(|rate_classes, backlog| rate_classes.redraw(&topology, backlog));
        }
    }

    pub(super) fn abandon_scheduled_flights(&mut self) {
        self.with_rate_classes(|rate_classes, backlog| rate_classes.abandon(backlog));
    }

    /// The fast router needs no clock, but a twin's claim keeps it off the relays.
    fn need(&self, now: Instant) -> Need {
        let is_claimed = self.slide.forwarder.claim_of(now, self.ends()[0]).is_some();
        if !self.is_active() || self.layer() == Layer::Fast && !is_claimed {
            Need::Nothing
        } else if self.outbox.is_empty() && self.status.version == self.fallback.bid_version {
            Need::Touch
        } else {
            Need::News
        }
    }

    fn due_layer(&self) -> Layer {
        if self.is_active() { self.permitted(self.fallback.arbiter.layer()) } else { Layer::Fast }
    }

    /// The layer that stands in for one that is turned off.
    fn permitted(&self, layer: Layer) -> Layer {
        match layer {
            Layer::Flooding if !self.settings.flooding => self.permitted(Layer::Fast),
            Layer::Fast if !self.settings.fast_router => Layer::Scheduled,
            layer => layer,
        }
    }

    /// Whether the scheduled mode is about to take the mesh, though no answer could come back within its timetables.
    fn is_turn_vain(&mut self, now: Instant) -> bool {
        let Fallback { arbiter, layer, round_trip, .. } = &self.fallback;
        if arbiter.layer() != Layer::Scheduled || !arbiter.is_leading() || *layer == Layer::Scheduled {
            return false;
        }
        let Some(round_trip) = round_trip.least() else { return round_trip.is_awaited() };
        self.wake_scheduled_mode(now, false);
        self.fallback.rate_classes.as_mut().is_some_and(|rate_classes| !rate_classes.admits(now, round_trip))
    }

    fn change_layer(&mut self, now: Instant, layer: Layer) {
        let earlier = std::mem::replace(&mut self.fallback.layer, layer);
        self.fallback.round_trip.handle_abandoned();
        self.abandon_scheduled_flights();
        self.abandon_flights();
        self.sending_layer().begin(self, now, earlier);
    }

    pub(super) fn build_rate_classes(&mut self, now: Instant) {
        self.abandon_scheduled_flights();
        let line_rate = self.settings.line_kbit_s.map_or(LINE_RATE, |kbit_s| f64::from(kbit_s.get()) / 1e3 * MBIT_S);
        let mut rate_classes = RateClasses::new(now, &self.confined_topology(), self.ends(), line_rate.min(LINE_RATE));
        if let Some(relays) = self.fallback.rate_classes.as_ref().and_then(|earlier| earlier.hints().last()) {
            rate_classes.hint(&relays);
        }
        (self.fallback.rate_classes, self.fallback.built_at) = (Some(rate_classes), now);
        self.fallback.needed_since.get_or_insert(now);
    }

    fn poll_plan(&mut self, now: Instant, silence: Duration) -> Option<Plan> {
        let (rate_classes, backlog) =
            (self.fallback.rate_classes.as_mut()?, &mut Admitted(&mut self.outbox, self.ticket));
        rate_classes.handle_timeout(now, backlog);
        let lag = (silence, self.fallback.arbiter.is_overdue());
        rate_classes.poll_plan(now, lag, backlog, |peer| self.slide.forwarder.is_busy(now, peer), &mut self.rng)
    }

    fn launch_plan(&mut self, now: Instant, plan: Plan) {
        let body = self.seal_body(now, plan.pieces());
        let packet = self.sign_body(&body, Course::Timed(plan.timetable.clone()));
        self.router.traffic.guaranteed += 1;
        self.with_rate_classes(|rate_classes, _| rate_classes.launch(packet.id(), plan));
        self.slide.forward(now, &packet, None, None);
    }

    /// Every packet under way was sent under the present ticket, since a new one abandons them.
    fn handle_delivery(&mut self, now: Instant, Delivery { packet, sealed }: &Delivery) {
        let Some(sent_at) = self.fallback.rate_classes.as_ref().and_then(|rate_classes| rate_classes.sent_at(*packet))
        else {
            return;
        };
        let opened = self.open::<Confirmation>(now, Some(*packet), sealed.clone());
        let Some((incarnation, confirmation, _)) = opened else { return };
        let (is_admitted, mut fresh_bytes) = (self.ticket == Some(confirmation.ticket), 0);
        let is_astray = self.is_twin(incarnation, sent_at) && !self.outbox.is_empty();
        self.with_rate_classes(|rate_classes, backlog| {
            if is_astray {
                return rate_classes.handle_failed(
                    backlog,
                    *packet,
                    rate_classes.relays(*packet).map_or(0, Iterator::count),
                );
            }
            rate_classes.handle_delivered(now, backlog, *packet, |Admitted(outbox, _), pieces| {
                let arrived = pieces.into_iter().chain(Some(0..confirmation.through)).filter(|_| is_admitted);
                fresh_bytes = arrived.map(|range| outbox.handle_ack(range)).sum();
            });
        });
        self.delivered_bytes += fresh_bytes;
        self.handle_confirmation(now, sent_at, incarnation, confirmation);
    }

    /// The chain counts as far as its MACs hold, so a forgery falls on the forger's own link.
    fn handle_timeout_chain(&mut self, packet: PacketId, mut chain: Vec<Mac>) {
        let Some(relays) = self.fallback.rate_classes.as_ref().and_then(|rate_classes| rate_classes.relays(packet))
        else {
            return;
        };
        let is_witness =
            |&relay: &NodeId| self.slide.relay_report_key(relay).is_some_and(|key| key.unwrap(packet, &mut chain));
        let witnesses = relays.take_while(is_witness).count();
        self.with_rate_classes(|rate_classes, backlog| rate_classes.handle_failed(backlog, packet, witnesses));
    }

    fn with_rate_classes<T>(&mut self, work: impl FnOnce(&mut RateClasses, &mut Admitted) -> T) -> Option<T> {
        let rate_classes = self.fallback.rate_classes.as_mut()?;
        Some(work(rate_classes, &mut Admitted(&mut self.outbox, self.ticket)))
    }
}

impl Backlog for Admitted<'_> {
    fn take_unsent(&mut self, bytes_max: usize, resends: bool) -> Option<Range<u64>> {
        let unsent = if resends { self.0.next_unsent(bytes_max) } else { self.0.never_sent(bytes_max) };
        self.1.and(unsent).inspect(|range| self.0.handle_sent(range.clone()))
    }

    fn has_unsent(&self) -> bool {
        self.1.and(self.0.next_unsent(1)).is_some()
    }

    fn has_resends(&self) -> bool {
        self.0.next_unsent(1).is_some_and(|range| self.0.is_resend(&range))
    }

    fn put_back(&mut self, range: Range<u64>) {
        self.0.handle_loss(range);
    }

    fn missing(&self, range: Range<u64>, bytes_max: usize) -> Option<Range<u64>> {
        self.1.and(self.0.unacked_within(range, bytes_max))
    }
}
