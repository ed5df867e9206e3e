//! What a port sends next: data on lanes, scouts, floods and requests for records.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use scree_base::{Instant, NodeId};

use super::flight::{Cargo, Flight, Role};
use super::route::{Fading, Route};
use super::seal::{Envelope, FloodAnswer};
use super::{Ground, Port};
use crate::limits::{FLOOD_DATA_BYTES_MAX, MAP_EXITS_MAX, PACKET_DATA_BYTES_MAX};
use crate::slide::JITTER;
use crate::wire::{Course, Header, VerifiedPacket};

/// An idle stream sends empty packets, so that routes stay known and statuses keep flowing.
pub const IDLE_INTERVAL: Duration = Duration::from_millis(40);
/// With three lanes that each fail one time in twenty, a packet misses all of them about once in ten thousand.
const COPIES_MAX: usize = 3;
/// When capacity is short, lanes carry different packets, and there may be this many.
const LANES_MAX: usize = 8;
/// Copies are added until the chance of losing them all is below this.
const LOSS_CHANCE_MAX: f32 = 1e-4;
/// A lane fails about this much less often than a scout does. It lets scouts warn of an attack before it hurts.
const SCOUT_WARNING: f32 = 0.05;
/// The more lanes fail, the more they keep to relays that have carried lanes before.
const NOVICE_GAIN: f32 = 5.0;
const NOVICE_RTTS_MAX: f32 = 0.5;
/// One packet in this many is copied onto a scout's route.
const SCOUT_PACKETS: u32 = 5;
const SCOUT_INTERVAL_MIN: Duration = Duration::from_millis(8);
const SEARCH_SCOUT_INTERVAL: Duration = Duration::from_millis(4);
const SEARCH_SCOUT_BYTES_MAX: usize = 32 << 10;
/// What may be under way before anything is known. It grows with what is acknowledged in a round trip.
const WINDOW_BYTES_MIN: f32 = 1e6;
const WINDOW_GAIN: f32 = 2.5;
const PACKET_DATA_BYTES_MIN: usize = 4 << 10;
/// Copies stay off narrow links for this long after data had to wait.
const TIGHT_TIME: Duration = Duration::from_secs(1);

/// The timing of what was sent.
#[derive(Debug, Default)]
pub struct Pace {
    serial: u64,
    cargoes: u64,
    packet_at: Option<Instant>,
    /// When data that waits only for the packet interval is due.
    pub next_packet_at: Option<Instant>,
    pub status_changed: bool,
    scout_at: Instant,
    packets_since_scout: u32,
    candidate_at: Instant,
    /// Since when data has been waiting for room.
    blocked_since: Option<Instant>,
    tight_until: Instant,
    pub acked_bytes: Fading,
}

/// Sealed data, of which any number of packets can be made.
struct Body {
    cargo: Cargo,
    bytes: Bytes,
    hash: [u8; 32],
    payload_bytes: u32,
}

impl Port {
    pub(super) fn dispatch(&mut self, now: Instant) {
        self.pace.next_packet_at = None;
        if !self.is_active() {
            self.search.handle_progress(now);
            return;
        }
        let backlog_bytes = (self.outbox.unacked_bytes() as f32).min(WINDOW_BYTES_MIN);
        self.terrain.demand_bytes = self.pace.acked_bytes.get(now, self.rtt_scale()).max(backlog_bytes);
        self.terrain.novice_rtts = (NOVICE_GAIN * self.failure_share(now)).min(NOVICE_RTTS_MAX);
        while self.send_packet(now) {}
        if self.settings.ground == Ground::Shaped {
            self.send_lone_scout(now);
            self.send_audit(now);
        }
        if let Some(reach) = self.search.poll(now, self.terrain.rtt().smoothed) {
            self.send_flood(now, reach, None);
        }
    }

    /// Less is being delivered than is offered.
    pub(super) fn is_starved(&self, now: Instant) -> bool {
        let blocked = self.pace.blocked_since.is_some_and(|since| now - since > 2 * self.rtt_scale());
        blocked || self.search.is_stalled(now, self.terrain.rtt().smoothed)
    }

    pub(super) fn copies(&self, now: Instant) -> usize {
        let failure = self.failure_share(now);
        let enough = (1..COPIES_MAX).find(|&copies| failure.powi(copies as i32) < LOSS_CHANCE_MAX);
        self.settings.copies.map_or(enough.unwrap_or(COPIES_MAX), |fixed| fixed.get().into())
    }

    fn failure_share(&self, now: Instant) -> f32 {
        self.flights.lane_failures.get(now).max(SCOUT_WARNING * self.flights.scout_failures.get(now))
    }

    /// Returns false if nothing more can go now.
    fn send_packet(&mut self, now: Instant) -> bool {
        if !self.is_packet_due(now) {
            return false;
        }
        let sent = match self.settings.ground {
            Ground::Shaped => self.send_on_lanes(now),
            Ground::Flat => self.send_flat(now),
        };
        if sent {
            (self.pace.packet_at, self.pace.status_changed) = (Some(now), false);
        } else {
            self.pace.tight_until = now + TIGHT_TIME;
            self.pace.blocked_since.get_or_insert(now);
        }
        sent
    }

    /// A packet waits for more data only if the last one has just left, so a lone command never waits.
    fn is_packet_due(&mut self, now: Instant) -> bool {
        let unsent = self.outbox.next_unsent(PACKET_DATA_BYTES_MAX).filter(|_| self.ticket.is_some());
        let urgent =
            unsent.as_ref().is_some_and(|range| length(range) == PACKET_DATA_BYTES_MAX || self.outbox.is_resend(range));
        let has_news = unsent.is_some() || self.pace.status_changed;
        let interval =
            if has_news { Duration::from_micros(self.settings.packet_interval_us.into()) } else { IDLE_INTERVAL };
        let Some(due_at) = self.pace.packet_at.map(|at| at + interval).filter(|&at| now < at && !urgent) else {
            return true;
        };
        if unsent.is_some() || !self.outbox.has_unsent() {
            self.pace.blocked_since = None;
        }
        self.pace.next_packet_at = Some(due_at);
        false
    }

    fn send_on_lanes(&mut self, now: Instant) -> bool {
        let (copies, is_tight) = (self.copies(now), now < self.pace.tight_until);
        let any_narrow = self.lanes.routes.iter().any(|route| self.narrowest_bytes(now, route).is_some());
        let wanted = if is_tight && any_narrow { LANES_MAX } else { copies };
        let ends = self.ends();
        self.lanes.refresh(now, &self.terrain, ends, wanted);

        let fitting = |(index, route): (usize, &Arc<Route>)| Some((index, self.range_for(now, Some(route))?));
        let Some((first, range)) = self.lanes.routes.iter().enumerate().find_map(fitting) else { return false };
        let is_resend = !range.is_empty() && self.outbox.is_resend(&range);
        let scout_due =
            self.pace.packets_since_scout + 1 >= SCOUT_PACKETS && now - self.pace.scout_at >= SCOUT_INTERVAL_MIN;
        let with_scout = scout_due && !is_resend && !self.is_starved(now);
        // A scout takes the place of a third copy, so that the cost has one ceiling.
        let copies = (copies + usize::from(is_resend)).min(copies.max(COPIES_MAX) - usize::from(with_scout));
        let spare = |route: &&Arc<Route>| {
            self.has_room(now, route, length(&range)) && !(is_tight && self.narrowest_bytes(now, route).is_some())
        };
        let others = self.lanes.routes[first + 1..].iter().filter(spare).take(copies - 1);
        let routes: Vec<_> = [&self.lanes.routes[first]].into_iter().chain(others).cloned().collect();

        let body = self.take_body(range);
        let expected = routes.iter().map(|route| route.transit(now, &self.terrain)).min().unwrap_or_default();
        for route in routes {
            self.launch(now, &body, Role::Lane, route);
            self.traffic.on_lanes += 1;
        }
        if !(is_tight && any_narrow) {
            self.flights.hedge(&body.cargo, now + expected + expected / 4 + 2 * JITTER);
        }
        self.pace.packets_since_scout += 1;
        if with_scout {
            self.send_scout(now, &body);
        }
        true
    }

    fn send_flat(&mut self, now: Instant) -> bool {
        let Some(range) = self.range_for(now, None) else { return false };
        let body = self.take_body(range);
        let barred = self.terrain.graph.nodes().filter(|node| self.terrain.relays[node.index()].is_barred(now));
        let packet =
            self.sign(now, &body, Role::Lane, Course::Flat { barred: barred.take(MAP_EXITS_MAX).collect() }, None);
        self.slide.hold(now, packet, None);
        self.traffic.on_lanes += 1;
        true
    }

    /// The data that fits onto this route now. Empty if there is none to send.
    fn range_for(&self, now: Instant, route: Option<&Route>) -> Option<Range<u64>> {
        let narrowest = route.and_then(|route| self.narrowest_bytes(now, route));
        let bytes_max = narrowest
            .map_or(usize::MAX, |limit| limit as usize / 4)
            .clamp(PACKET_DATA_BYTES_MIN, PACKET_DATA_BYTES_MAX);
        let Some(range) = self.outbox.next_unsent(bytes_max).filter(|_| self.ticket.is_some()) else {
            return Some(self.outbox.oldest_unacked(0));
        };
        let window_bytes = WINDOW_BYTES_MIN + WINDOW_GAIN * self.pace.acked_bytes.get(now, self.rtt_scale());
        let fits = (self.outbox.in_flight_bytes() as f32) < window_bytes;
        (fits && route.is_none_or(|route| self.has_room(now, route, length(&range)))).then_some(range)
    }

    fn narrowest_bytes(&self, now: Instant, route: &Route) -> Option<f32> {
        route.links.iter().filter_map(|&link| self.terrain.links[link].window.limit_bytes(now)).reduce(f32::min)
    }

    fn has_room(&self, now: Instant, route: &Route, bytes: usize) -> bool {
        route.links.iter().all(|&link| self.terrain.links[link].window.has_room(now, bytes))
    }

    /// While the stream is starved or idle, scouts go by themselves, with the data that is needed most.
    fn send_lone_scout(&mut self, now: Instant) {
        let searching = self.lanes.routes.is_empty() || self.is_starved(now);
        if now - self.pace.scout_at >= if searching { SEARCH_SCOUT_INTERVAL } else { IDLE_INTERVAL } {
            let body = self.seal_body(self.outbox.oldest_unacked(SEARCH_SCOUT_BYTES_MAX), None);
            self.send_scout(now, &body);
        }
    }

    fn send_scout(&mut self, now: Instant, body: &Body) {
        (self.pace.scout_at, self.pace.packets_since_scout) = (now, 0);
        if now - self.pace.candidate_at > self.rtt_scale()
            && let Some(spine) = self.lanes.candidate.take()
        {
            self.pace.candidate_at = now;
            self.scouts.hint(spine);
        }
        let (needy, ends) = (self.is_starved(now) || !self.lanes.is_ample, self.ends());
        if let Some(route) = self.scouts.plan(now, &mut self.terrain, ends, needy, &mut self.rng) {
            self.launch(now, body, Role::Scout, Arc::new(route));
            self.traffic.scouts += 1;
        }
    }

    fn send_audit(&mut self, now: Instant) {
        let origin = self.slide.charter.node;
        if let Some(route) = self.auditor.as_mut().and_then(|auditor| auditor.poll_request(now, &self.terrain, origin))
        {
            let body = self.seal_body(self.outbox.oldest_unacked(0), None);
            self.launch(now, &body, Role::Audit, Arc::new(route));
            self.traffic.audits += 1;
        }
    }

    pub(super) fn send_flood(&mut self, now: Instant, reach: u16, answer: Option<FloodAnswer>) {
        let data_bytes_max = if answer.is_some() { 0 } else { FLOOD_DATA_BYTES_MAX };
        let body = self.seal_body(self.outbox.oldest_unacked(data_bytes_max), answer);
        let packet = self.sign(now, &body, Role::Flood, Course::Flood { reach }, None);
        self.slide.seen.insert(&packet);
        self.slide.spread(now, &packet, Vec::new(), None);
        self.traffic.floods += 1;
    }

    fn take_body(&mut self, range: Range<u64>) -> Body {
        self.traffic.resends += u64::from(!range.is_empty() && self.outbox.is_resend(&range));
        self.outbox.handle_sent(range.clone());
        self.seal_body(range, None)
    }

    fn seal_body(&mut self, range: Range<u64>, answer: Option<FloodAnswer>) -> Body {
        let (ticket, floor, status) = (self.ticket, self.outbox.floor(), self.status.clone());
        let envelope = Envelope { ticket, floor, offset: range.start, status, answer };
        let mut payload_bytes = 0;
        let bytes = self.seal.seal(None, &envelope, |plain| payload_bytes = self.outbox.read(&range, plain));
        self.pace.cargoes += 1;
        let cargo = Cargo { number: self.pace.cargoes, range, ticket };
        Body { cargo, hash: blake3::hash(&bytes).into(), bytes, payload_bytes }
    }

    fn launch(&mut self, now: Instant, body: &Body, role: Role, route: Arc<Route>) {
        let packet = self.sign(now, body, role, Course::Shaped(route.map.clone()), Some(route));
        self.slide.hold(now, packet, None);
    }

    fn sign(
        &mut self,
        now: Instant,
        body: &Body,
        role: Role,
        course: Course,
        route: Option<Arc<Route>>,
    ) -> VerifiedPacket {
        self.pace.serial += 1;
        let (origin, life, serial) = (self.slide.charter.node, self.slide.ledger.life(), self.pace.serial);
        let header = Header { origin, life, serial, course, body_hash: body.hash, payload_bytes: body.payload_bytes };
        let packet = VerifiedPacket::sign(&self.slide.key, header, body.bytes.clone());
        let flight = Flight::new(now, packet.id(), role, body.cargo.clone(), route);
        self.flights.launch(now, &mut self.terrain, serial, flight);
        packet
    }

    fn ends(&self) -> [NodeId; 2] {
        [self.slide.charter.node, self.far_end]
    }
}

fn length(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize
}
