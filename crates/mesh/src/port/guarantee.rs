//! The joint between the two layers. They share the outbox and the acknowledgements, and hand each other paths.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use scree_base::{Instant, NodeId};

use super::presence::Stamp;
use super::seal::{Status, Ticket};
use super::{Port, TICK};
use crate::Connection;
use crate::guarantee::tuning::{HINT_BYTES, LINE_RATE, MBIT_S, MEMORY_MIN};
use crate::guarantee::{Backlog, Beacons, Ladder, Layer, Plan, Progress, RoundTrip, Turns};
use crate::outbox::Outbox;
use crate::wire::{Answer, Course, Delivery, Mac, PacketId, VerifiedPacket};

#[derive(Debug, Default)]
pub struct Guarantee {
    turns: Turns,
    beacons: Beacons,
    /// Only from a first turn until the stream has recovered.
    ladder: Option<Ladder>,
    /// Since when the ladder has been sending, if it is.
    working_since: Option<Instant>,
    /// Since when the stream has needed a ladder, and when the present one was built.
    needed_since: Option<Instant>,
    built_at: Instant,
    /// Since when the far end has been expected to speak.
    active_since: Instant,
    /// When the latest packet that it has answered was sent. Its status is no older, whatever relays have hoarded.
    informed_as_of: Instant,
    round_trip: RoundTrip,
}

/// What a [`Delivery`] holds for the origin.
#[derive(BorshSerialize, BorshDeserialize)]
struct Confirmation {
    ticket: Ticket,
    through: u64,
    status: Status,
    stamp: Stamp,
}

/// The outbox, which has nothing to send until the far end has given out a ticket.
struct Admitted<'a>(&'a mut Outbox, Option<Ticket>);

impl Guarantee {
    pub fn layer(&self) -> Layer {
        if self.working_since.is_some() { Layer::Guarantee } else { Layer::Fast }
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
        self.ladder.iter().flat_map(Ladder::hints).rev().unique().collect()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let ladder = self.ladder.as_ref().filter(|_| self.working_since.is_some());
        ladder.and_then(Ladder::poll_timeout).into_iter().chain(self.beacons.poll_timeout()).min()
    }
}

impl Port {
    /// The one that is sending.
    pub fn layer(&self) -> Layer {
        self.guarantee.layer()
    }

    /// While the far end's guarantee has its turn, relays carry nothing else, so ours works too if it has data.
    pub(super) fn take_turns(&mut self, now: Instant) {
        if self.is_routing() {
            self.guarantee.round_trip.handle_wait(TICK);
        }
        let is_active = self.is_active();
        let Guarantee { turns, ladder, active_since, informed_as_of, round_trip, .. } = &mut self.guarantee;
        *active_since = if is_active { *active_since } else { now };
        let progress = Progress {
            end: self.outbox.end(),
            through: self.outbox.through(),
            delivered_bytes: self.delivered_bytes,
            silence: now - *informed_as_of.max(active_since),
            round_trip: round_trip.least().unwrap_or_default(),
        };
        turns.observe(now, progress, ladder.as_ref().map_or(Duration::ZERO, Ladder::highest_ceiling));
        let is_cut_off = ladder.as_mut().is_some_and(Ladder::poll_cut_off);
        let is_cut_off = is_cut_off || self.is_turn_vain(now);
        let turns = &mut self.guarantee.turns;
        if is_cut_off {
            turns.handle_cut_off(now, self.router.measured_rtt());
            self.router.handle_stranded();
        }
        let is_far_turn = self.slide.forwarder.is_exclusive_to(now, self.far_end);
        if is_far_turn {
            turns.handle_far_turn(now);
        }
        let works = is_active && (self.has_turn() || is_far_turn);
        if !works && self.guarantee.needed_since.is_some_and(|since| self.guarantee.turns.has_recovered(now, since)) {
            (self.guarantee.ladder, self.guarantee.needed_since) = (None, None);
        }
        if works != self.guarantee.working_since.is_some() {
            self.change_layer(now, works);
        }
    }

    pub(super) fn send_beacon(&mut self, now: Instant) {
        let (origin, works) = (self.slide.charter.node, self.guarantee.working_since.is_some());
        let is_exclusive = works && self.has_turn();
        let (key, life) = (self.slide.key.public().signing, self.slide.ledger.life());
        let known = self.slide.forwarder.newest_beacon_under(origin, &key).map(|known| **known);
        if let Some(beacon) = self.guarantee.beacons.poll(now, (origin, life), known.as_ref(), (works, is_exclusive)) {
            // Relays that follow an earlier life's clock have turned our packets away, through no fault of any link.
            if known.is_some_and(|known| known.life != life) {
                self.abandon_ladder_flights();
            }
            let beacon = self.slide.key.sign(beacon);
            self.slide.handle_beacon(now, None, beacon).expect("the charter accepts the node's own key");
        }
    }

    pub(super) fn send_on_ladder(&mut self, now: Instant) {
        let is_stale = self
            .guarantee
            .needed_since
            .is_some_and(|since| now - self.guarantee.built_at > MEMORY_MIN.max(self.guarantee.built_at - since));
        if is_stale || self.guarantee.ladder.is_none() {
            self.build_ladder(now);
        }
        let silence = self.ticket.map_or(Duration::MAX, |_| now - self.heard_at);
        while let Some(plan) = self.poll_plan(now, silence) {
            self.launch_plan(now, plan);
        }
    }

    /// At the far end.
    pub(super) fn handle_timed_packet(&mut self, now: Instant, giver: Connection, packet: VerifiedPacket) {
        let (id, life) = (packet.id(), packet.life);
        self.slide.forward(now, &packet, Some(giver), None);
        // Only a path that has worked for the far end gets much data, and it will most likely serve the other way too.
        if let Some((ladder, timetable)) = self.guarantee.ladder.as_mut().zip(packet.timetable())
            && packet.packet().body.len() > HINT_BYTES
        {
            ladder
                .hint(&timetable.stops.iter().rev().map(|stop| stop.node).filter(|node| node.is_relay()).collect_vec());
        }
        if self.unpack(now, packet).is_some() {
            let (ticket, through) = self.inbox.standing(life);
            let (status, stamp) = (self.status.clone(), self.presence.stamp(now));
            let sealed = self.seal.seal(Some(id), &Confirmation { ticket, through, status, stamp }, |_| {});
            self.slide.forwarder.deliver(now, self.slide.key.sign(Delivery { packet: id, sealed }));
        }
    }

    pub(super) fn drain_answers(&mut self, now: Instant) {
        while let Some((packet, answer)) = self.slide.forwarder.poll_answer() {
            match answer {
                Answer::Delivered(delivery) => self.handle_delivery(now, delivery.unverified()),
                Answer::Timeout(chain) => self.handle_timeout_chain(packet, chain),
            }
        }
    }

    /// Its links are numbered by a topology that is gone, or its strikes are against a key that is.
    pub(super) fn drop_ladder(&mut self) {
        self.abandon_ladder_flights();
        self.guarantee.ladder = None;
    }

    pub(super) fn abandon_ladder_flights(&mut self) {
        self.with_ladder(|ladder, backlog| ladder.abandon(backlog));
    }

    fn has_turn(&self) -> bool {
        !self.settings.fast_router || self.guarantee.turns.layer() == Layer::Guarantee
    }

    /// Whether the ladder is about to take the mesh, though no answer could come back within its timetables.
    fn is_turn_vain(&mut self, now: Instant) -> bool {
        let Guarantee { turns, working_since, round_trip, .. } = &self.guarantee;
        if turns.layer() == Layer::Fast || working_since.is_some() {
            return false;
        }
        let Some(round_trip) = round_trip.least() else { return round_trip.is_awaited() };
        if self.guarantee.ladder.is_none() {
            self.build_ladder(now);
        }
        self.guarantee.ladder.as_mut().is_some_and(|ladder| !ladder.admits(now, round_trip))
    }

    fn change_layer(&mut self, now: Instant, works: bool) {
        self.guarantee.working_since = works.then_some(now);
        self.guarantee.round_trip.handle_abandoned();
        self.abandon_ladder_flights();
        self.abandon_flights();
        if works && self.guarantee.ladder.is_none() {
            self.build_ladder(now);
        }
        let Some(ladder) = &mut self.guarantee.ladder else { return };
        if works && self.settings.fast_router {
            ladder.take_over(now);
            self.router.paths().iter().take(1).for_each(|relays| ladder.hint(relays));
        } else if !works {
            self.guarantee.paths().into_iter().rev().for_each(|relays| self.router.hint(&relays));
        }
    }

    fn build_ladder(&mut self, now: Instant) {
        self.abandon_ladder_flights();
        let topology = self.slide.charter.topology.as_ref().expect("an endpoint's charter has the topology");
        let line_rate = self.settings.line_kbit_s.map_or(LINE_RATE, |kbit_s| f64::from(kbit_s.get()) / 1e3 * MBIT_S);
        let mut ladder = Ladder::new(now, topology, self.ends(), line_rate.min(LINE_RATE));
        if let Some(relays) = self.guarantee.ladder.as_ref().and_then(|earlier| earlier.hints().last()) {
            ladder.hint(&relays);
        }
        (self.guarantee.ladder, self.guarantee.built_at) = (Some(ladder), now);
        self.guarantee.needed_since.get_or_insert(now);
    }

    fn poll_plan(&mut self, now: Instant, silence: Duration) -> Option<Plan> {
        let (ladder, backlog) = (self.guarantee.ladder.as_mut()?, &mut Admitted(&mut self.outbox, self.ticket));
        ladder.handle_timeout(now, backlog);
        ladder.poll_plan(now, silence, backlog, |peer| self.slide.forwarder.is_busy(now, peer), &mut self.rng)
    }

    fn launch_plan(&mut self, now: Instant, plan: Plan) {
        let body = self.seal_body(now, plan.pieces());
        let packet = self.sign_body(&body, Course::Timed(plan.timetable.clone()));
        self.router.traffic.guaranteed += 1;
        self.with_ladder(|ladder, _| ladder.launch(packet.id(), plan));
        self.slide.forward(now, &packet, None, None);
    }

    /// Every packet under way was sent under the present ticket, since a new one abandons them.
    fn handle_delivery(&mut self, now: Instant, Delivery { packet, sealed }: &Delivery) {
        let Some(sent_at) = self.guarantee.ladder.as_ref().and_then(|ladder| ladder.sent_at(*packet)) else { return };
        let opened = self.seal.open::<Confirmation>(Some(*packet), sealed.clone());
        let Some((life, Confirmation { ticket, through, status, stamp }, _)) = opened else { return };
        self.heard_at = now;
        self.presence.handle_answer(now, sent_at, stamp);
        self.guarantee.handle_answered(now, sent_at, false);
        let is_admitted = self.ticket == Some(ticket);
        let mut fresh_bytes = 0;
        self.with_ladder(|ladder, backlog| {
            ladder.handle_delivered(now, backlog, *packet, |Admitted(outbox, _), pieces| {
                let arrived = pieces.into_iter().chain(Some(0..through)).filter(|_| is_admitted);
                fresh_bytes = arrived.map(|range| outbox.handle_ack(range)).sum();
            });
        });
        self.delivered_bytes += fresh_bytes;
        if !is_admitted {
            self.adopt_ticket(ticket);
        }
        self.handle_status(life, status);
    }

    /// The chain counts as far as its MACs hold, so a forgery falls on the forger's own link.
    fn handle_timeout_chain(&mut self, packet: PacketId, mut chain: Vec<Mac>) {
        let Some(relays) = self.guarantee.ladder.as_ref().and_then(|ladder| ladder.relays(packet)) else { return };
        let is_witness = |&relay: &NodeId| self.report_key(relay).is_some_and(|key| key.unwrap(packet, &mut chain));
        let witnesses = relays.take_while(is_witness).count();
        self.with_ladder(|ladder, backlog| ladder.handle_failed(backlog, packet, witnesses));
    }

    fn with_ladder<T>(&mut self, work: impl FnOnce(&mut Ladder, &mut Admitted) -> T) -> Option<T> {
        let ladder = self.guarantee.ladder.as_mut()?;
        Some(work(ladder, &mut Admitted(&mut self.outbox, self.ticket)))
    }
}

impl Backlog for Admitted<'_> {
    fn take_unsent(&mut self, bytes_max: usize, resends: bool) -> Option<Range<u64>> {
        let unsent = if resends { self.0.next_unsent(bytes_max) } else { self.0.never_sent(bytes_max) };
        self.1.and(unsent).inspect(|range| self.0.handle_sent(range.clone()))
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
