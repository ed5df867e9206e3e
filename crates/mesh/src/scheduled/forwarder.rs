//! Keeps to each packet's timetable, and sees to it that its upstream node gets an answer. Every node has one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use itertools::Itertools;
use scree_base::{Charter, Instant, NodeId, Signed, Verified};

use super::clock::{Clock, ClockName};
use super::next_hops::{NextHops, Slot, Way};
use super::tuning::{
    BEACON_DIALS_MAX, CLOCK_LAG_MAX, HELD_BYTES_MAX, SHED_PACKETS_MAX, SILENCE_MAX, SLACK, TRANSIT_BYTES, WINDOW_ONE_IN,
};
use crate::account::{Discard, Ledger};
use crate::limits::{CONNECTION_BYTES_MAX, DELIVERY_BYTES_MAX, RAISED_CONNECTION_BYTES_MAX};
use crate::wire::label::sealer;
use crate::wire::{
    Answer, Beacon, Delivery, Frame, Header, Mac, Micros, Misbehavior, Mode, PacketId, ReportKey, Timetable,
    VerifiedPacket, verify_endpoint,
};
use crate::{Connection, Output, Side};

#[derive(Debug, Default)]
pub struct Forwarder {
    /// In place of [`HELD_BYTES_MAX`].
    pub held_bytes_max: Option<usize>,
    /// What flooding holds comes out of that.
    lent_bytes: usize,
    /// One for each [`ClockName`].
    clocks: Vec<Clock>,
    transits: BTreeMap<PacketId, Transit>,
    /// The last makes way.
    by_rank: BTreeSet<(u8, PacketId)>,
    /// One for each transit.
    timers: BTreeSet<(Instant, PacketId)>,
    /// Packets that this relay has signed for, and not yet booked as passed on or discarded.
    unbooked: BTreeSet<PacketId>,
    /// Packets that have made way, the latest and those before. Each replay would cost two signatures.
    shed: [BTreeSet<PacketId>; 2],
    next_hops: NextHops,
    /// To this node's own packets.
    answers: VecDeque<(PacketId, Answer)>,
}

/// What the forwarder borrows from its node.
pub struct Custodian<'a> {
    pub charter: &'a Charter,
    pub ledger: &'a mut Ledger,
}

/// One packet's passage through this node. It is kept to the end of the timetable, so that none is taken twice.
#[derive(Debug)]
struct Transit {
    origin: NodeId,
    class: u8,
    /// Its class, unless it came when it should have been at the next stop. The budget has no room set aside for that.
    rank: u8,
    /// `None` at the origin.
    upstream: Option<NodeId>,
    /// `None` at the far end.
    downstream: Option<NodeId>,
    /// Only a relay has one.
    key: Option<ReportKey>,
    relays_beyond: u16,
    /// Its lateness may be the cause of a timeout, so this node blames nobody. Its upstream node then blames the link
    /// between.
    is_late: bool,
    /// The packet or its answer, which may have left since.
    queued: Option<(Way, Slot)>,
    answered: Answered,
    timer: Instant,
    answer_at: Instant,
    ends_at: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Answered {
    No,
    /// With so many MACs from further on.
    Timeout(usize),
    Delivered,
}

impl Forwarder {
    /// Whether an origin has lately ordered the mesh to carry nothing but this layer.
    pub fn is_exclusive(&self, now: Instant) -> bool {
        self.clocks.iter().any(|clock| clock.is_exclusive(now))
    }

    /// What this origin has lately ordered, if it has claimed the mesh.
    pub fn claim_of(&self, now: Instant, origin: NodeId) -> Option<Mode> {
        let claims =
            self.clocks.iter().filter(|clock| clock.newest().origin.end() == origin && clock.is_exclusive(now));
        claims.map(|clock| clock.newest().mode).max()
    }

    /// The newest of each clock.
    pub fn beacons(&self) -> impl Iterator<Item = &Verified<Beacon>> {
        self.clocks.iter().map(Clock::newest)
    }

    pub fn newest_beacon(&self, origin: NodeId) -> Option<&Beacon> {
        self.clocks
            .iter()
            .map(|clock| &**clock.newest())
            .filter(|beacon| beacon.origin.end() == origin)
            .max_by_key(|it| it.rank())
    }

    pub fn newest_beacon_under(&self, charter: &Charter, name: ClockName) -> Option<&Verified<Beacon>> {
        self.clocks.iter().find(|clock| clock.name(charter) == name).map(Clock::newest)
    }

    pub fn connection_bytes_max(&self) -> usize {
        let share = self.held_bytes_max.unwrap_or(HELD_BYTES_MAX) / WINDOW_ONE_IN;
        share.clamp(CONNECTION_BYTES_MAX, RAISED_CONNECTION_BYTES_MAX)
    }

    /// Whether the neighbour has lately taken a packet.
    pub fn is_answering(&self, now: Instant, peer: NodeId) -> bool {
        self.next_hops.confirmed_at(peer).is_some_and(|at| now - at < SILENCE_MAX)
    }

    /// Whether a packet for this neighbour would have to wait.
    pub fn is_busy(&self, now: Instant, peer: NodeId) -> bool {
        self.next_hops.is_busy(now, peer)
    }

    pub fn is_moving(&self, now: Instant, peer: NodeId) -> bool {
        self.next_hops.is_moving(now, peer)
    }

    /// Whether the node's books are in balance as far as this layer goes.
    pub fn is_booked(&self) -> bool {
        self.unbooked.is_empty()
    }

    /// Neighbours would take a beacon under a retired key for a forgery, and its origin could not outbid it.
    pub fn reload(&mut self, charter: &Charter) {
        self.clocks
            .retain(|clock| verify_endpoint(charter, clock.newest().origin, clock.newest().signed().clone()).is_some());
        self.clocks = self.clocks.drain(..).unique_by(|clock| clock.name(charter)).collect();
    }

    /// A neighbour gets the beacon ahead of any packet.
    pub fn handle_connection(&mut self, now: Instant, connection: Connection, is_open: bool) {
        self.next_hops.handle_connection(now, connection, is_open);
        for clock in self.clocks.iter().filter(|clock| is_open && clock.is_fresh(now)) {
            self.next_hops.send_now(connection, Frame::Beacon(clock.newest().signed().clone()).encode());
        }
    }

    /// Passes a newer beacon on to every neighbour, and answers an older one with the newest. During a rotation only a check
    /// tells which key's it is to be compared with, so one that may be old is dropped unless `may_check` allows for that.
    ///
    /// Returns the neighbours for [`Forwarder::pass_beacons`]: those to dial, and at a relay all if no turn goes by its time.
    pub fn handle_beacon(
        &mut self,
        now: Instant,
        charter: &Charter,
        from: Option<Connection>,
        beacon: Signed<Beacon>,
        may_check: impl FnOnce() -> bool,
    ) -> Result<Vec<NodeId>, Misbehavior> {
        let (origin, rank) = (beacon.unverified().origin, beacon.unverified().rank());
        let checked = || verify_endpoint(charter, origin, beacon.clone()).ok_or(Misbehavior::ForgedBeacon);
        // Most beacons are repeats, and need no check.
        let key = match charter.accepted_keys(origin).exactly_one() {
            Ok(keys) => keys.signing,
            Err(_) if self.clocks.iter().any(|clock| *clock.newest().signed() == beacon) => return Ok(Vec::new()),
            Err(_) if self.newest_beacon(origin.end()).map(Beacon::rank) >= Some(rank) && !may_check() => {
                return Ok(Vec::new());
            }
            Err(_) => *checked()?.signer(),
        };
        let name = ClockName::new(charter, origin, &key);
        if let Some(newest) = self.newest_beacon_under(charter, name).filter(|newest| newest.rank() >= rank) {
            if let Some(from) = from.filter(|_| newest.rank() > rank) {
                self.next_hops.send_now(from, Frame::Beacon(newest.signed().clone()).encode());
            }
            return Ok(Vec::new());
        }
        match self.clocks.iter_mut().find(|clock| clock.name(charter) == name) {
            Some(clock) => clock.advance(now, checked()?),
            None => self.clocks.push(Clock::new(now, checked()?)),
        }
        let (&Beacon { mode, .. }, is_confined) = (beacon.unverified(), beacon.unverified().is_confined());
        let is_timed = mode != Mode::Returned && (mode != Mode::Open || self.is_exclusive(now));
        let (frame, mut untold) = (Frame::Beacon(beacon).encode(), Vec::new());
        // An endpoint passes on the far end's too, so that it is told if that one is a replay.
        for &peer in charter.links().iter().filter(|_| charter.node.end() != origin.end() || from.is_none()) {
            match self.way_of_beacon(peer, is_confined) {
                Some(to) if Some(to) == from && to.side != Side::Dialled => {}
                Some(to) if is_timed || !charter.node.is_relay() => self.next_hops.send_now(to, frame.clone()),
                None if is_confined || charter.links().len() > BEACON_DIALS_MAX => {}
                _ => untold.push(peer),
            }
        }
        Ok(untold)
    }

    pub fn pass_beacons(&mut self, now: Instant, charter: &Charter, peer: NodeId) {
        for beacon in self.clocks.iter().filter(|clock| clock.is_fresh(now)).map(Clock::newest) {
            match self.way_of_beacon(peer, beacon.is_confined()) {
                Some(to) => self.next_hops.send_now(to, Frame::Beacon(beacon.signed().clone()).encode()),
                None if beacon.is_confined() || charter.links().len() > BEACON_DIALS_MAX => {}
                None => self.next_hops.dial_if_closed(now, Way::On(peer)),
            }
        }
    }

    fn way_of_beacon(&self, peer: NodeId, is_confined: bool) -> Option<Connection> {
        let dialled = Some(Connection::dialled(peer)).filter(|&dialled| self.next_hops.is_open(dialled));
        dialled.or(self.next_hops.newest_call(peer).filter(|_| is_confined))
    }

    /// The checks that come before the packet's signature.
    pub fn wants(
        &self,
        now: Instant,
        (upstream, node): (NodeId, NodeId),
        header: &Header,
    ) -> Result<bool, Misbehavior> {
        let timetable = header.timetable().ok_or(Misbehavior::OffCourse)?;
        let before = timetable.position(node).and_then(|position| timetable.stops.get(position.checked_sub(1)?));
        if before.is_none_or(|stop| stop.node != upstream) {
            return Err(Misbehavior::OffCourse);
        }
        let [sent_at, ends_at] = [0, timetable.stops[0].back_ms].map(|ms| self.local(header, timetable, ms));
        let is_current = sent_at.zip(ends_at).is_some_and(|(from, to)| from < now + CLOCK_LAG_MAX && now < to);
        let id = header.id();
        Ok(is_current && !self.transits.contains_key(&id) && !self.shed.iter().any(|shed| shed.contains(&id)))
    }

    /// Takes charge of a packet with a timetable. A relay has signed for it, and gives the key that it shares with the
    /// origin.
    pub fn forward(
        &mut self,
        now: Instant,
        custodian: &mut Custodian,
        packet: &VerifiedPacket,
        (upstream, key): (Option<Connection>, Option<ReportKey>),
    ) {
        let (id, is_relay) = (packet.id(), key.is_some());
        let planned = self.plan(now, custodian.charter, packet, (upstream, key));
        let Some((mut transit, slot)) = planned.filter(|_| !self.transits.contains_key(&id)) else {
            return if is_relay {
                custodian.ledger.discard(id, Discard::Expired)
            };
        };
        if let Some(downstream) = transit.downstream.filter(|&downstream| custodian.charter.is_neighbour(downstream)) {
            let offer = Frame::Offer {
                upstream_incarnation: custodian.ledger.incarnation(),
                patience: Micros(0),
                packet: packet.packet().clone(),
            };
            transit.queued = Some((Way::On(downstream), slot));
            self.next_hops.limit_window(Way::On(downstream), self.connection_bytes_max());
            self.next_hops.push(now, Way::On(downstream), slot, offer.encode());
        }
        upstream.into_iter().for_each(|call| self.next_hops.answer_on(now, call));
        self.unbooked.extend(is_relay.then_some(id));
        self.by_rank.insert((transit.rank, id));
        self.timers.insert((transit.timer, id));
        self.transits.insert(id, transit);
        self.keep_within_budget(custodian);
    }

    /// The neighbour has signed for a packet, or says that it got a frame. Returns false if that is not this layer's.
    pub fn handle_confirmed(&mut self, now: Instant, from: Connection, packet: PacketId) -> bool {
        self.next_hops.handle_confirmed(now, from, packet)
    }

    /// Whether the packet has yet to be booked out. If so, that is now up to the caller.
    pub fn take_unbooked(&mut self, packet: PacketId) -> bool {
        self.unbooked.remove(&packet)
    }

    pub fn handle_answer(
        &mut self,
        now: Instant,
        custodian: &mut Custodian,
        (from, packet): (Connection, PacketId),
        answer: Answer,
    ) -> Result<(), Misbehavior> {
        self.next_hops.send_now(from, Frame::Received { packet }.encode());
        let Some(transit) = self.transits.get(&packet).filter(|transit| transit.downstream == Some(from.peer)) else {
            return Ok(());
        };
        match answer {
            Answer::Timeout(chain) if chain.len() > transit.relays_beyond.into() => return Err(Misbehavior::Malformed),
            Answer::Timeout(chain) => self.time_out(now, packet, chain),
            Answer::Delivered(_) if transit.answered == Answered::Delivered => {}
            Answer::Delivered(delivery) => {
                let claim = delivery.unverified();
                let is_sound = claim.packet == packet && claim.sealed.len() <= DELIVERY_BYTES_MAX;
                let far_end = transit.origin.far_end().filter(|_| is_sound);
                far_end
                    .and_then(|far_end| sealer(custodian.charter, far_end, &claim.sealed))
                    .and_then(|member| verify_endpoint(custodian.charter, member, delivery.clone()))
                    .ok_or(Misbehavior::ForgedDelivery)?;
                self.deliver(now, delivery);
            }
        }
        self.keep_within_budget(custodian);
        Ok(())
    }

    /// Sends the far end's acknowledgement on its way back.
    pub fn deliver(&mut self, now: Instant, delivery: Signed<Delivery>) {
        self.answer(now, delivery.unverified().packet, Answer::Delivered(delivery));
    }

    pub fn handle_timeout(&mut self, now: Instant, custodian: &mut Custodian) {
        self.next_hops.handle_timeout(now);
        while let Some(&(_, packet)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.timers.pop_first();
            let transit = self.transits.get_mut(&packet).expect("a timer ends with its transit");
            if now >= transit.ends_at {
                self.forget(custodian, packet);
                continue;
            }
            let mut is_hopeless = now >= transit.answer_at;
            // A packet that has left is dropped as well, or its downstream node could have it kept by confirming
            // nothing.
            if let Some((way, slot)) = transit.queued.take_if(|(way, _)| matches!(way, Way::On(_))) {
                is_hopeless |= self.next_hops.is_waiting(way, slot);
                self.next_hops.withdraw(way, slot);
            }
            transit.timer = if is_hopeless { transit.ends_at } else { transit.answer_at };
            self.timers.insert((transit.timer, packet));
            if is_hopeless && !transit.is_late && transit.downstream.is_some() {
                self.time_out(now, packet, Vec::new());
            }
        }
        if self.transits.is_empty() {
            self.shed = Default::default();
        }
    }

    pub fn lend(&mut self, custodian: &mut Custodian, bytes: usize) {
        self.lent_bytes = bytes;
        self.keep_within_budget(custodian);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.timers.first().map(|&(at, _)| at).into_iter().chain(self.next_hops.poll_timeout()).min()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.next_hops.poll_output()
    }

    /// For the origin. A delivery has been verified, and a timeout has not.
    pub fn poll_answer(&mut self) -> Option<(PacketId, Answer)> {
        self.answers.pop_front()
    }

    /// `None` unless the packet is of the incarnation whose clock this node follows.
    pub fn local(&self, header: &Header, timetable: &Timetable, ms: u16) -> Option<Instant> {
        let is_of_incarnation =
            |clock: &&Clock| (clock.newest().origin, clock.newest().incarnation) == (header.origin, header.incarnation);
        let clock = self.clocks.iter().filter(is_of_incarnation).max_by_key(|clock| clock.newest().time_us)?;
        Some(clock.local(timetable.sent_us.saturating_add(1000 * u64::from(ms))))
    }

    fn plan(
        &self,
        now: Instant,
        charter: &Charter,
        packet: &VerifiedPacket,
        (upstream, key): (Option<Connection>, Option<ReportKey>),
    ) -> Option<(Transit, Slot)> {
        let timetable = packet.timetable()?;
        let (position, local) = (timetable.position(charter.node.end())?, |ms| self.local(packet, timetable, ms));
        let (here, next) = (timetable.stops[position], timetable.stops.get(position + 1));
        let (booked_at, answer_at) = (local(here.forward_ms)?, local(here.back_ms)?);
        let is_late = upstream.is_some() && now > booked_at;
        let next_at = local(next.unwrap_or(&here).forward_ms)?;
        let transit = Transit {
            origin: packet.origin,
            class: timetable.class,
            rank: if now > next_at { u8::MAX } else { timetable.class },
            upstream: upstream.map(|call| call.peer),
            downstream: next.map(|stop| stop.node),
            key,
            relays_beyond: timetable.stops.len().saturating_sub(position + 2) as u16,
            is_late,
            queued: None,
            answered: Answered::No,
            timer: (next_at.max(now) + SLACK / 4).min(answer_at),
            answer_at,
            ends_at: local(timetable.stops[0].back_ms)?,
        };
        Some((transit, Slot { class: timetable.class, is_late, booked_at, packet: packet.id() }))
    }

    fn time_out(&mut self, now: Instant, packet: PacketId, mut chain: Vec<Mac>) {
        if let Some(key) = &self.transits[&packet].key {
            key.wrap(packet, &mut chain);
        }
        self.answer(now, packet, Answer::Timeout(chain));
    }

    /// What comes late still goes on, if it is from further along the path than what has gone. It takes the place of an
    /// answer that is still waiting.
    fn answer(&mut self, now: Instant, packet: PacketId, answer: Answer) {
        let kind =
            if let Answer::Timeout(chain) = &answer { Answered::Timeout(chain.len()) } else { Answered::Delivered };
        let Some(transit) = self.transits.get_mut(&packet).filter(|transit| kind > transit.answered) else { return };
        let is_owed = std::mem::replace(&mut transit.answered, kind) == Answered::No && !transit.is_late;
        let replaced = transit.queued.take();
        let inherits_priority = replaced.is_some_and(|(way, slot)| {
            matches!(way, Way::Back(_)) && !slot.is_late && self.next_hops.is_waiting(way, slot)
        });
        if let Some((to, slot)) = replaced {
            self.next_hops.withdraw(to, slot);
        }
        let Some(upstream) = transit.upstream else { return self.answers.push_back((packet, answer)) };
        let is_late = !is_owed && !inherits_priority && now > transit.answer_at;
        let slot = Slot { class: transit.class, is_late, booked_at: transit.answer_at, packet };
        transit.queued = Some((Way::Back(upstream), slot));
        self.next_hops.limit_window(Way::Back(upstream), self.connection_bytes_max());
        self.next_hops.push(now, Way::Back(upstream), slot, Frame::Answer { packet, answer }.encode());
    }

    /// An endpoint holds only its own window, and transits that the far end has paced.
    fn keep_within_budget(&mut self, custodian: &mut Custodian) {
        let bytes_max = self.held_bytes_max.unwrap_or(HELD_BYTES_MAX);
        while custodian.charter.node.is_relay()
            && self.transits.len() * TRANSIT_BYTES + self.next_hops.held_bytes() + self.lent_bytes > bytes_max
            && let Some(&(_, packet)) = self.by_rank.last()
        {
            self.forget(custodian, packet);
            if self.shed[0].len() == SHED_PACKETS_MAX {
                self.shed[1] = std::mem::take(&mut self.shed[0]);
            }
            self.shed[0].insert(packet);
        }
    }

    fn forget(&mut self, custodian: &mut Custodian, packet: PacketId) {
        let transit = self.transits.remove(&packet).expect("it is forgotten once");
        self.by_rank.remove(&(transit.rank, packet));
        self.timers.remove(&(transit.timer, packet));
        if let Some((to, slot)) = transit.queued {
            self.next_hops.withdraw(to, slot);
        }
        if self.unbooked.remove(&packet) {
            custodian.ledger.discard(packet, Discard::Expired);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use scree_base::{Authority, Incarnation, SecretKey, Topology};

    use super::*;
    use crate::{Input, Machine, Relay, Side};

    /// A relay's, while the sender has the keys of seeds 2 and 3.
    fn charter_in_a_rotation() -> Verified<Charter> {
        let [root, new] = [1, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let (origin, relay, root_key) = (NodeId::SENDER, NodeId::relay(0), root.public().signing);
        let topology = Topology { relays: 1, links: vec![(origin, relay), (relay, NodeId::RECEIVER)] };
        let key = |node: NodeId| SecretKey::from_seed([2 + 2 * node.index() as u8; 32]).public();
        let authority = Authority::new(root, topology, key).unwrap().with_successor(origin, new.public());
        authority.charter(relay).verify(&root_key).unwrap()
    }

    /// Each answer to an old beacon has taken a check.
    #[test]
    fn during_a_rotation_old_beacons_get_few_checks_and_keep_out_no_news() {
        let [old, new, own] = [2, 3, 6].map(|seed| SecretKey::from_seed([seed; 32]));
        let (origin, incarnation) = (NodeId::SENDER, Incarnation::draw(&mut ChaCha8Rng::seed_from_u64(0)));
        let [replayer, honest] = [0, 1].map(|call| Connection { peer: NodeId::RECEIVER, side: Side::Accepted(call) });
        let mut relay = Relay::new(charter_in_a_rotation(), own, [0; 32]);
        [replayer, honest].into_iter().for_each(|call| relay.handle_input(Instant::START, Input::Connected(call)));
        let mut hear = |from, key: &SecretKey, time_us| {
            let beacon = key.sign(Beacon { origin, epoch: 0, incarnation, time_us, mode: Mode::Open });
            relay.handle_input(Instant::START, Input::Frame(from, Frame::Beacon(beacon).encode().head));
            let outputs = std::iter::from_fn(|| relay.poll_output(Instant::START));
            let answers = outputs.filter(|output| matches!(output, Output::Send(to, _) if *to == from)).count();
            (answers, relay.slide_mut().forwarder.beacons().map(|beacon| beacon.time_us).collect_vec())
        };
        hear(honest, &old, 1000);
        let answers: usize = (0..200).map(|time_us| hear(replayer, &old, time_us).0).sum();
        assert!((1..10).contains(&answers), "{answers} were checked");
        assert_eq!(hear(replayer, &old, 1001).1, [1001]);
        assert_eq!(hear(honest, &new, 5).1, [1001, 5]);
    }

    /// The sender may have retired the first of the two keys, and would take an answer under it for a forgery.
    #[test]
    fn a_beacon_under_one_key_of_a_rotation_does_not_outrank_the_other_keys() {
        let [old, new] = [2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let (origin, charter) = (NodeId::SENDER, charter_in_a_rotation());
        let (call, mut rng) = (Connection { peer: origin, side: Side::Accepted(0) }, ChaCha8Rng::seed_from_u64(0));

        for [earlier, later] in [[&old, &new], [&new, &old]] {
            let mut forwarder = Forwarder::default();
            forwarder.handle_connection(Instant::START, call, true);
            for (key, epoch, mode) in [(earlier, 5, Mode::Open), (later, 0, Mode::Exclusive)] {
                let beacon =
                    key.sign(Beacon { origin, epoch, incarnation: Incarnation::draw(&mut rng), time_us: 0, mode });
                forwarder.handle_beacon(Instant::START, &charter, Some(call), beacon, || true).unwrap();
            }
            assert_eq!(forwarder.claim_of(Instant::START, origin), Some(Mode::Exclusive));
            assert!(std::iter::from_fn(|| forwarder.poll_output()).all(|output| !matches!(output, Output::Send(..))));
        }
    }
}
