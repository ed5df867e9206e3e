//! The origin's side: classes that each send at a fixed rate, and learn only from their strikes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use scree_base::{Instant, NodeId, Topology};

use super::claims::{self, Backlog, Claims};
use super::class::{Class, Flow, Hint, overhead_bytes};
use super::clock::micros;
use super::graph::{Graph, Path};
use super::search::Search;
use super::strikes::{NoPath, Strikes, allowance};
use super::tuning::{
    BEHIND, CATCH_UP, CEILING_MAX, CLIMB_CLASSES, COPY_RATE_MAX, COST_BYTES_MIN, DATA_BYTES_FIRST, DATA_BYTES_MAX,
    DRAIN_TIME, HINT_SHARE, IDLE_INTERVAL, MBIT_S, PACKETS_PER_S, POLL_INTERVAL, RECEIPT_BACKOFF, SEARCH_REST,
    STOP_BYTES, UNEARNED_BONUS_MAX, UNEARNED_GAIN, UNEARNED_MIN, UNEARNED_PER_LINK,
};
use super::visits::Visits;
use crate::trace::{self, Decision};
use crate::wire::{PacketId, Stop, Timetable};

/// Call [`RateClasses::poll_plan`] until it is dry, and [`RateClasses::launch`] each plan. Then sleep until
/// [`RateClasses::poll_timeout`] or the next answer.
#[derive(Debug)]
pub struct RateClasses {
    graph: Graph,
    classes: Vec<Class>,
    search: Search,
    visits: Visits,
    claims: Claims,
    flights: BTreeMap<PacketId, Flight>,
    deadlines: BTreeSet<(Instant, PacketId)>,
    packets: u64,
    /// How many of the flights were sent without credit.
    unearned: usize,
    /// How many more may be, for those that were delivered.
    unearned_bonus: usize,
    /// When class 0 last sent, and when any did.
    polled_at: Instant,
    planned_at: Instant,
    /// When data last arrived.
    delivered_at: Option<Instant>,
    /// When a veteran last delivered.
    carried_at: Option<Instant>,
    /// Class 0 has run out of paths since the last delivery, so no honest path is there.
    is_cut_off: bool,
    /// Packets sent before this may have waited behind the fast router's last, and earn no strike.
    drained_at: Instant,
    /// The fast router's.
    hint: Option<Hint>,
}

/// The next packet, for the endpoint to seal and sign.
#[derive(Debug)]
pub struct Plan {
    pub timetable: Timetable,
    flight: Flight,
}

#[derive(Debug)]
struct Flight {
    class: u8,
    number: u64,
    flow: Flow,
    /// The strikes that each hop's allowance was for.
    strikes: Vec<u8>,
    pieces: Vec<Range<u64>>,
    room_bytes: usize,
    sending_time: Duration,
    sent_at: Instant,
    deadline: Instant,
    /// The most relays that have put their MACs to a timeout so far. The link after them is to blame.
    witnesses: usize,
    /// A timeout has freed its data for other packets.
    is_given_up: bool,
    is_unearned: bool,
}

impl Plan {
    pub fn pieces(&self) -> &[Range<u64>] {
        &self.flight.pieces
    }
}

impl RateClasses {
    /// `line_rate` is that of the narrowest shared line, in bytes a second.
    pub fn new(now: Instant, topology: &Topology, ends: [NodeId; 2], line_rate: f64) -> RateClasses {
        let graph = Graph::new(topology, ends);
        let classes = Class::all(line_rate, &Strikes::new(now, &graph));
        RateClasses {
            search: Search::new(&graph, classes.len()),
            classes,
            graph,
            visits: Visits::default(),
            claims: Claims::default(),
            flights: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            packets: 0,
            unearned: 0,
            unearned_bonus: 0,
            polled_at: now,
            planned_at: now,
            delivered_at: None,
            carried_at: None,
            is_cut_off: false,
            drained_at: now,
            hint: None,
        }
    }

    /// Forgets only the paths and the flights that have lost a link, and blames nobody for those.
    pub fn redraw(&mut self, topology: &Topology, backlog: &mut impl Backlog) {
        self.graph.redraw(topology);
        let lost = self.flights.iter().filter(|(_, flight)| !self.graph.has(&flight.flow.path));
        for packet in Vec::from_iter(lost.map(|(&packet, _)| packet)) {
            self.land(backlog, packet);
        }
        self.search.redraw(&self.graph);
        self.classes.iter_mut().for_each(|class| class.redraw(&self.graph));
        self.hint.take_if(|hint| !self.graph.has(&hint.path));
    }

    /// The fast router has been sending until now. On narrow links what it has left takes longer to clear than others may
    /// be spared, so those that were working are not closed until they have settled again.
    pub fn take_over(&mut self, now: Instant) {
        self.drained_at = now + DRAIN_TIME;
        let hints = self.classes.iter().filter_map(|class| class.hint.as_ref().filter(|hint| hint.failures == 0));
        let links: BTreeSet<_> = hints.flat_map(|hint| hint.path.iter().map(|hop| hop.link)).collect();
        self.classes.iter_mut().for_each(|class| class.strikes.unsettle(now, &links));
    }

    /// Whether a path that takes so long there and back can be open to class 0. If not, that counts as running out of
    /// paths, but for the strikes.
    pub fn admits(&mut self, now: Instant, round_trip: Duration) -> bool {
        let links = self.graph.shortest_path(|_| 1).map_or(0, |path| path.len() as u32);
        let needed = CEILING_MAX.min((round_trip / 2).max(links * allowance(0)));
        let low = self.classes.iter_mut().filter(|class| class.strikes.ceiling() < needed);
        low.for_each(|class| class.strikes.raise_ceiling(now));
        self.classes[0].strikes.ceiling() >= needed
    }

    /// Suggests the path by these relays. The proof holds for any hints.
    pub fn hint(&mut self, relays: &[NodeId]) {
        self.hint = self.graph.path(relays).map(|path| Hint { path: path.into(), failures: 0 });
    }

    /// The relays of the paths that have worked, the lowest class's first.
    pub fn hints(&self) -> impl DoubleEndedIterator<Item = Vec<NodeId>> {
        self.classes.iter().filter_map(|class| Some(relays(&class.hint.as_ref()?.path).collect()))
    }

    /// Says so once for each time that class 0 runs out of paths.
    pub fn poll_cut_off(&mut self) -> bool {
        std::mem::take(&mut self.is_cut_off)
    }

    /// With no unsent data it only keeps in touch: one class after another joins in as the far end's `silence` grows.
    /// Once data `is_overdue`, all classes repeat what is under way.
    /// `is_busy` says whether a packet for that neighbour would have to wait.
    pub fn poll_plan(
        &mut self,
        now: Instant,
        (silence, is_overdue): (Duration, bool),
        backlog: &mut impl Backlog,
        is_busy: impl Fn(NodeId) -> bool,
        rng: &mut impl Rng,
    ) -> Option<Plan> {
        if !is_overdue && let Some(plan) = self.plan_visit(now, backlog) {
            return Some(plan);
        }
        loop {
            let index = self.classes.iter().position(|class| self.next_at(class).is_some_and(|at| at <= now))?;
            let class = &mut self.classes[index];
            class.send_at += (now - class.send_at).saturating_sub(CATCH_UP);
            let is_needed = silence > IDLE_INTERVAL * (index as u32 + 1)
                || index == 0 && now - self.polled_at >= POLL_INTERVAL
                || backlog.has_unsent()
                || self.is_receipt_due(now) && backlog.missing(0..u64::MAX, 1).is_none()
                || is_overdue && backlog.missing(0..u64::MAX, 1).is_some();
            if is_needed
                && let Some(flow) = self.next_flow(now, index, &is_busy, rng)
                && let Some(plan) = self.plan(now, index, flow, backlog, is_overdue)
            {
                (self.polled_at, self.planned_at) = (if index == 0 { now } else { self.polled_at }, now);
                return Some(plan);
            }
            self.classes[index].send_at = now + CATCH_UP;
        }
    }

    pub fn launch(&mut self, packet: PacketId, Plan { flight, .. }: Plan) {
        if !flight.flow.is_veteran() {
            self.search.begin_trial(&flight.flow.path);
        }
        self.unearned += usize::from(flight.is_unearned);
        self.deadlines.insert((flight.deadline, packet));
        self.flights.insert(packet, flight);
    }

    /// In order from the origin. `None` once the packet is forgotten.
    pub fn relays(&self, packet: PacketId) -> Option<impl Iterator<Item = NodeId> + use<>> {
        Some(relays(&self.flights.get(&packet)?.flow.path))
    }

    pub fn sent_at(&self, packet: PacketId) -> Option<Instant> {
        Some(self.flights.get(&packet)?.sent_at)
    }

    /// `acknowledge` is given the data that has arrived.
    pub fn handle_delivered<B: Backlog>(
        &mut self,
        now: Instant,
        backlog: &mut B,
        packet: PacketId,
        acknowledge: impl FnOnce(&mut B, Vec<Range<u64>>),
    ) {
        let Some(flight) = self.flights.get_mut(&packet) else { return };
        self.delivered_at = if flight.pieces.is_empty() { self.delivered_at } else { Some(now) };
        acknowledge(backlog, std::mem::take(&mut flight.pieces));
        let flight = self.land(backlog, packet);
        self.is_cut_off = false;
        if flight.flow.is_visit {
            return;
        }
        if flight.flow.is_veteran() {
            self.search.handle_carried(&flight.flow.path);
        }
        self.unearned_bonus =
            UNEARNED_BONUS_MAX.min(self.unearned_bonus + UNEARNED_GAIN * usize::from(flight.is_unearned));
        self.carried_at = if flight.flow.is_veteran() { Some(now) } else { self.carried_at };
        let classes = &mut self.classes[flight.class.into()..];
        let reach = if classes[0].searches_from.is_some() { 1 } else { CLIMB_CLASSES };
        classes.iter_mut().take(1 + reach).for_each(|class| class.earn(flight.sending_time));
        classes[0].false_alarms += flight.sending_time * flight.is_given_up.into();
        classes[0].handle_delivered(flight.flow, flight.room_bytes);
    }

    /// The first `witnesses` relays have put their MACs to a timeout. The strike waits for the deadline, since a
    /// better answer may have been held up for a moment. The data is sent again at once, unless timeouts have lately
    /// been false: by those, corrupt relays could have every packet carry the same bytes, and earn no strike.
    pub fn handle_failed(&mut self, backlog: &mut impl Backlog, packet: PacketId, witnesses: usize) {
        let Some(flight) = self.flights.get_mut(&packet) else { return };
        flight.witnesses = flight.witnesses.max(witnesses);
        if self.classes[usize::from(flight.class)].false_alarms.is_zero() {
            flight.is_given_up = true;
            self.claims.release(backlog, (flight.class, flight.number));
        }
    }

    pub fn handle_timeout(&mut self, now: Instant, backlog: &mut impl Backlog) {
        while let Some(&(_, packet)) = self.deadlines.first().filter(|(at, _)| *at <= now) {
            let flight = self.land(backlog, packet);
            self.unearned_bonus = self.unearned_bonus.saturating_sub(flight.is_unearned.into());
            if flight.flow.is_visit {
                self.visits.handle_failure(flight.flow.path[flight.witnesses].link);
            } else if flight.sent_at >= self.drained_at {
                self.strike(now, &flight);
            }
        }
    }

    /// Forgets what is under way, and blames nobody. Flows that had delivered go on, and get their credit back.
    pub fn abandon(&mut self, backlog: &mut impl Backlog) {
        while let Some(&(_, packet)) = self.deadlines.first() {
            let Flight { class, flow, sending_time, .. } = self.land(backlog, packet);
            let class = &mut self.classes[usize::from(class)];
            class.earn(if flow.is_veteran() { sending_time } else { Duration::ZERO });
            class.ready.extend(flow.proven_bytes.is_some().then_some(flow));
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let sends = self.classes.iter().filter_map(|class| self.next_at(class));
        sends.chain(self.deadlines.first().map(|&(at, _)| at)).min()
    }

    /// A small mesh has little to search, and a narrow link would only be filled by it.
    fn next_at(&self, class: &Class) -> Option<Instant> {
        let has_room = self.unearned < UNEARNED_MIN + UNEARNED_PER_LINK * self.graph.link_count + self.unearned_bonus;
        class.next_at().filter(|_| has_room || class.has_credit())
    }

    fn land(&mut self, backlog: &mut impl Backlog, packet: PacketId) -> Flight {
        let flight = self.flights.remove(&packet).expect("a flight ends once");
        self.deadlines.remove(&(flight.deadline, packet));
        self.unearned -= usize::from(flight.is_unearned);
        self.claims.release(backlog, (flight.class, flight.number));
        if !flight.flow.is_veteran() {
            self.search.end_trial(&flight.flow.path);
        }
        flight
    }

    /// What fails one class would fail those above it. It says nothing of those below.
    fn strike(&mut self, now: Instant, flight: &Flight) {
        let (path, blamed) = (&flight.flow.path, flight.witnesses);
        let (link, count) = (path[blamed].link, flight.strikes[blamed]);
        let classes = &mut self.classes[flight.class.into()..];
        classes[0].false_alarms = classes[0].false_alarms.saturating_sub(flight.sending_time);
        classes[0].handle_failed(path);
        self.hint.iter_mut().for_each(|hint| hint.handle_failed(path));
        // A path that has carried a load may only be too narrow for this class.
        if flight.flow.proven_bytes < Some(DATA_BYTES_MAX) && !flight.flow.is_veteran() {
            self.search.handle_failure(now, link, flight.sent_at);
        }
        if classes[0].strikes.is_settling(link, count, flight.sent_at) {
            return;
        }
        classes.iter_mut().for_each(|class| class.strikes.strike(now, link, count));
        trace::note(|| Decision::Strike {
            link: [path[..blamed].last().map_or(self.graph.origin, |hop| hop.to), path[blamed].to],
            mbit_s: classes[0].total_rate / MBIT_S,
            allowed: allowance(count),
            closes: classes[0].strikes.closes(count),
            age: now - flight.sent_at,
        });
    }

    /// The search takes only room that the origin's own links have to spare. On a shared line nothing else would put
    /// the lower classes ahead of it, and a neighbour that feigns a queue keeps it off no link but its own.
    fn next_flow(
        &mut self,
        now: Instant,
        index: usize,
        is_busy: impl Fn(NodeId) -> bool,
        rng: &mut impl Rng,
    ) -> Option<Flow> {
        let mut flow = self.classes[index].ready_flow().or_else(|| self.new_flow(now, index, rng))?;
        flow.path = self.classes[index].pinned_path().unwrap_or(flow.path);
        if !self.classes[index].has_credit() && is_busy(flow.path[0].to) {
            self.classes[index].handle_blocked(flow, Duration::ZERO);
            return None;
        }
        Some(flow)
    }

    /// It goes in the highest class that needs no credit.
    /// It follows the data by a sync of the far end's disk, and a full window waits for it. So any class asks, ever more rarely.
    fn is_receipt_due(&self, now: Instant) -> bool {
        let wait = |at| CATCH_UP.max(RECEIPT_BACKOFF * (self.planned_at - at));
        self.delivered_at.is_some_and(|at| wait(at) < IDLE_INTERVAL && now >= at + wait(at))
    }

    fn plan_visit(&mut self, now: Instant, backlog: &mut impl Backlog) -> Option<Plan> {
        let path = self.visits.poll_path(now, &self.graph)?;
        let index = self.classes.iter().rposition(|class| class.searches_from.is_some())?;
        self.plan(now, index, Flow { is_visit: true, ..Flow::new(path.into()) }, backlog, false)
    }

    fn plan(
        &mut self,
        now: Instant,
        index: usize,
        flow: Flow,
        backlog: &mut impl Backlog,
        is_overdue: bool,
    ) -> Option<Plan> {
        let (class, number) = (index as u8, self.packets);
        self.packets += 1;

        // Small packets are charged for more, or the highest classes would send a hail of them.
        let top = self.classes.iter().rfind(|class| class.has_credit()).map_or(0.0, |class| class.total_rate);
        let (overhead, full_bytes) = (overhead_bytes(&flow.path), self.classes[index].full_bytes(&flow.path));
        let least_bytes = ((top / PACKETS_PER_S) as usize).saturating_sub(COST_BYTES_MIN).min(full_bytes);
        let mut room_bytes = flow.next_bytes().clamp(least_bytes, full_bytes);
        let mut pieces = Vec::new();
        if flow.proven_bytes.is_some() {
            pieces = self.claims.claim(now, backlog, (class, number), room_bytes, flow.is_veteran(), is_overdue);
            room_bytes = if pieces.is_empty() { DATA_BYTES_FIRST } else { room_bytes };
        }
        if pieces.is_empty() && self.classes[index].total_rate > COPY_RATE_MAX {
            self.claims.release(backlog, (class, number));
            self.classes[index].handle_blocked(flow, Duration::ZERO);
            return None;
        }
        if pieces.is_empty() {
            pieces = self.claims.copy(backlog, room_bytes);
        }
        let answer_bytes = COST_BYTES_MIN.max(2 * STOP_BYTES * flow.path.len() + COST_BYTES_MIN / 2);
        let cost_bytes = (overhead + claims::size(&pieces).max(least_bytes)).max(answer_bytes);

        let Some((strikes, stops)) = self.book(now, index, &flow, cost_bytes) else {
            self.claims.release(backlog, (class, number));
            self.classes[index].handle_blocked(flow, CATCH_UP);
            return None;
        };
        let deadline = now + Duration::from_millis(stops[0].back_ms.into());
        let is_unearned = !self.classes[index].has_credit();
        let sending_time = self.classes[index].spend(cost_bytes);
        trace::note(|| Decision::Send {
            serial: number,
            offset: pieces.first().map_or(0, |piece| piece.start),
            bytes: claims::size(&pieces) as u64,
            path: stops.iter().map(|stop| stop.node).collect(),
            reason: format!("class {class}, after {} full packets, due in {} ms", flow.full_packets, stops[0].back_ms),
        });
        let flight = Flight {
            class,
            number,
            flow,
            strikes,
            pieces,
            room_bytes,
            sending_time,
            sent_at: now,
            deadline,
            witnesses: 0,
            is_given_up: false,
            is_unearned,
        };
        Some(Plan { timetable: Timetable { class, sent_us: micros(now), stops }, flight })
    }

    /// Any open path will do for the proof. The rest is here to find a good one soon.
    fn new_flow(&mut self, now: Instant, index: usize, rng: &mut impl Rng) -> Option<Flow> {
        if let Some(hint) = self.draw_hint(index, rng) {
            self.classes[index].strikes.pardon(&hint);
            if self.classes[index].strikes.is_open(&hint) {
                return Some(Flow { proven_bytes: Some(DATA_BYTES_MAX), ..Flow::new(hint) });
            }
        }
        let strikes = &mut self.classes[index].strikes;
        let drawn = self.search.draw(now, &self.graph, (index, strikes), rng).filter(|path| strikes.is_open(path));
        let path = drawn.map_or_else(|| strikes.open_path(now, &self.graph), |path| Ok(path.into()));
        if path == Err(NoPath::Exhausted) {
            self.is_cut_off |= index == 0;
            if self.carried_at.is_some_and(|at| now - at < BEHIND) {
                self.classes[index].searches_from.iter_mut().for_each(|from| *from = now + SEARCH_REST);
            }
        }
        // Small packets could show nothing new of a path that is working, and each costs the way back as much as a full one.
        let path = path.ok()?;
        let is_working = self.classes[index].has_credit() && self.classes.iter().any(|class| class.delivers_on(&path));
        Some(Flow { proven_bytes: is_working.then_some(DATA_BYTES_MAX), ..Flow::new(path) })
    }

    /// A path that has worked for lower classes only may be too narrow for this one, and is tried only with credit.
    fn draw_hint(&self, index: usize, rng: &mut impl Rng) -> Option<Path> {
        let lowest = if self.classes[index].has_credit() { 0 } else { index };
        let (below, rest) = self.classes[lowest..].split_at(index - lowest);
        let sources = [
            rest.iter().find_map(|class| class.hint.as_ref()),
            below.iter().rev().find_map(|class| class.hint.as_ref()),
            self.classes[lowest..].iter().filter_map(|class| class.hint.as_ref()).choose(rng),
            self.hint.as_ref(),
        ];
        let hint = sources.into_iter().flatten().choose(rng)?;
        rng.random_bool(HINT_SHARE / (1.0 + f64::from(hint.failures))).then(|| hint.path.clone())
    }

    fn book(&mut self, now: Instant, index: usize, flow: &Flow, bytes: usize) -> Option<(Vec<u8>, Vec<Stop>)> {
        let (class, path) = (&mut self.classes[index], &flow.path);
        let (length, way_max) = (class.time_for(bytes), class.way_max(path));
        let strikes: Vec<u8> = path.iter().map(|hop| class.strikes.count(hop.link)).collect();
        // Before a link is closed it gets half of the time for waiting: on a narrow one, a packet of each lower class
        // may be due at once. An open path has one such link as a rule.
        let last_chances = strikes.iter().filter(|&&count| class.strikes.closes(count)).count();
        let grace = way_max.saturating_sub(class.strikes.ceiling()) / (2 * last_chances.max(1) as u32);
        let allowed = |count| match flow.is_visit {
            true => class.strikes.ceiling() / path.len() as u32,
            false => allowance(count) + grace * class.strikes.closes(count).into(),
        };
        let path: Vec<_> = path.iter().zip(&strikes).map(|(&hop, &count)| (hop, allowed(count))).collect();
        Some((strikes, class.calendar.book(now, self.graph.origin, &path, length, way_max)?))
    }
}

fn relays(path: &Path) -> impl Iterator<Item = NodeId> + use<> {
    let path = path.clone();
    (0..path.len() - 1).map(move |index| path[index].to)
}
