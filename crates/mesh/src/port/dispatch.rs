//! What a port sends next: data on lanes, scouts, soundings, requests for records, and floods.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::flight::Role;
use super::launch::Body;
use super::outbox::length;
use super::route::Route;
use super::seal::Errand;
use super::{Ground, Port};
use crate::limits::{MAP_EXITS_MAX, PACKET_DATA_BYTES_MAX};
use crate::slide::JITTER;
use crate::wire::Course;

/// An idle stream sends empty packets, so that routes stay known and statuses keep flowing.
pub const IDLE_INTERVAL: Duration = Duration::from_millis(40);
/// Longer than the queues of busy machines, whose needless resends took an eighth of all packets.
const TORRENT_PATIENCE: Duration = Duration::from_millis(120);
/// A window holds at least this many packets, so that it can be kept full and one loss does not empty it.
const WINDOW_PACKETS_MIN: usize = 4;
/// Each relay waits for a whole packet before it passes it on, so a narrow route gets many small ones.
const NARROW_PACKETS: usize = 8;
/// A narrow route cuts packets below this only if its window could not hold enough of them.
pub const SMALL_PACKET_BYTES: usize = 16 << 10;
/// Each packet costs a header and signatures at every hop, whatever its size.
const PACKET_DATA_BYTES_MIN: usize = 4 << 10;

/// When packets are due.
#[derive(Debug, Default)]
pub struct Rhythm {
    pub packet_at: Option<Instant>,
    /// When the next packet is due, if only the time holds it back.
    pub next_packet_at: Option<Instant>,
    pub status_changed: bool,
}

impl Port {
    pub(super) fn dispatch(&mut self, now: Instant) {
        let rtt = self.rtt_scale();
        self.rhythm.next_packet_at = None;
        self.pace.observe(now, &self.outbox);
        if !self.is_active() {
            return self.search.handle_progress(now);
        }
        self.terrain.norms.demand_bytes = self.pace.demand_bytes(now, rtt, &self.outbox);
        // A long queue on the one good lane stretches the round trip, and must not make the famine seem over.
        self.terrain.is_famine =
            self.pace.is_famine(now, rtt) || (self.lanes.has_mainstay(now) && self.pace.is_behind(now, rtt));
        if !self.is_starved(now) {
            self.terrain.dragnet.clear();
        }
        self.terrain.is_overloaded = self.pace.is_overloaded(now, rtt) && !self.strain.is_chronic(now);
        self.terrain.is_rough = self.flights.threat.is_rough(now);
        self.terrain.is_alarmed = self.flights.threat.is_alarmed(now);
        self.terrain.is_quiet = self.flights.threat.is_quiet(now);
        self.prospector.tend(now, &mut self.terrain, &self.lanes, &mut self.rng);
        let has_time_left = self.send_data(now);
        // No other way would help an endpoint that is its own bottleneck.
        if has_time_left && self.settings.ground == Ground::Shaped {
            self.send_lone_scout(now);
            self.send_sounding(now);
            self.send_audit(now);
        }
        self.send_floods(now);
    }

    /// Less is being delivered than is offered.
    pub(super) fn is_starved(&self, now: Instant) -> bool {
        self.pace.is_behind(now, self.rtt_scale()) || self.search.is_stalled(now, self.rtt_scale())
    }

    /// Returns false if it was the end of the turn that stopped it.
    fn send_data(&mut self, now: Instant) -> bool {
        while self.is_packet_due(now) {
            if let Some(next_turn) = self.strain.check_turn(now, self.serial) {
                self.rhythm.next_packet_at = Some(next_turn);
                return false;
            }
            if !self.send_packet(now) {
                break;
            }
        }
        true
    }

    /// A packet waits for more data only if the last one has just left, so a lone command never waits.
    fn is_packet_due(&mut self, now: Instant) -> bool {
        let interval = match self.unsent(PACKET_DATA_BYTES_MAX) {
            Some(range) if length(&range) == PACKET_DATA_BYTES_MAX || self.outbox.is_resend(&range) => return true,
            None if !self.rhythm.status_changed => IDLE_INTERVAL,
            _ => Duration::from_micros(self.settings.packet_interval_us.into()),
        };
        self.rhythm.next_packet_at = self.rhythm.packet_at.map(|at| at + interval).filter(|&due| now < due);
        self.rhythm.next_packet_at.is_none()
    }

    /// Returns false if there is no room for it.
    fn send_packet(&mut self, now: Instant) -> bool {
        let sent = match self.settings.ground {
            Ground::Shaped => self.send_on_lanes(now),
            Ground::Flat => self.send_flat(now),
        };
        if sent {
            (self.rhythm.packet_at, self.rhythm.status_changed) = (Some(now), false);
        }
        sent
    }

    fn send_on_lanes(&mut self, now: Instant) -> bool {
        let (copies, ends) = (self.copies(now), self.ends());
        self.lanes.stripes = self.pace.stripes(now);
        self.lanes.refresh(now, &mut self.terrain, ends, copies, self.strain.is_strained(now));
        let is_resend = self.unsent(1).is_some_and(|range| self.outbox.is_resend(&range));
        let order = if is_resend { self.lanes.routes.clone() } else { self.lanes.in_order_of_use(now, &self.terrain) };
        let fitting = |(index, route): (usize, &Arc<Route>)| Some((index, self.range_for(now, Some(route))?));
        let Some((first, range)) = order.iter().enumerate().find_map(fitting) else { return false };

        let follower = self.scouting.scout_to_follow.take();
        let with_scout = !is_resend && (follower.is_some() || self.is_scout_due(now));
        let spares = self.spare_routes(now, &order[first + 1..], &range);
        let routes: Vec<_> = [&order[first]].into_iter().chain(spares).cloned().collect();
        let expected = routes.iter().map(|route| route.transit(now, &self.terrain)).min().unwrap_or_default();

        self.flights.threat.note_shortage(now, self.is_short(now, &routes));

        let body = self.take_body(now, range);
        routes.into_iter().for_each(|route| self.launch(now, &body, Role::Lane, route));
        let margin = if self.lanes.is_scarce { expected } else { expected / 4 };
        self.flights.hedge(&body.cargo, now + expected + margin + 2 * JITTER);
        // Behind a backlog an early resend speeds nothing up, and a needless one takes the place of fresh data.
        if self.pace.is_torrent(now) {
            self.flights.be_patient(now, &body.cargo, TORRENT_PATIENCE);
        } else if !is_resend && self.affordable_copies(now) == 1 {
            self.flights.be_patient(now, &body.cargo, Duration::ZERO);
        }
        self.scouting.packets_since_scout += 1;
        if with_scout {
            self.send_scout(now, &body, follower);
        }
        true
    }

    fn send_flat(&mut self, now: Instant) -> bool {
        let Some(range) = self.range_for(now, None) else { return false };
        let body = self.take_body(now, range);
        let barred = self.terrain.graph.nodes().filter(|node| self.terrain.relays[node.index()].is_barred(now));
        let course = Course::Flat { barred: barred.take(MAP_EXITS_MAX).collect() };
        let packet = self.sign(now, &body, Role::Lane, course, None);
        self.slide.hold(now, packet, None);
        true
    }

    /// The data that fits onto this route now. Empty if there is none to send.
    fn range_for(&self, now: Instant, route: Option<&Route>) -> Option<Range<u64>> {
        let Some(range) = self.unsent(self.packet_bytes_max(now, route)) else {
            return Some(self.outbox.oldest_unacked(0));
        };
        let fits = self.outbox.in_flight_bytes() < self.pace.window_bytes(now, self.rtt_scale());
        (fits && route.is_none_or(|route| route.has_room(now, &self.terrain, length(&range)))).then_some(range)
    }

    pub(super) fn unsent(&self, bytes_max: usize) -> Option<Range<u64>> {
        self.outbox.next_unsent(bytes_max).filter(|_| self.ticket.is_some())
    }

    pub(super) fn packet_bytes_max(&self, now: Instant, route: Option<&Route>) -> usize {
        let narrowest = route
            .map(|route| route.limit_bytes(now, &self.terrain).min(route.credit_bytes(now, &self.terrain)) as usize);
        let window_bytes = narrowest.into_iter().fold(self.pace.window_bytes(now, self.rtt_scale()), usize::min);
        let small = (window_bytes / WINDOW_PACKETS_MIN).min(SMALL_PACKET_BYTES);
        let bytes_max = narrowest.map_or(window_bytes / WINDOW_PACKETS_MIN, |limit| small.max(limit / NARROW_PACKETS));
        let bytes_max = route.map_or(bytes_max, |route| bytes_max.min(route.packet_bytes_max(&self.terrain)));
        bytes_max.clamp(PACKET_DATA_BYTES_MIN, PACKET_DATA_BYTES_MAX)
    }

    fn take_body(&mut self, now: Instant, range: Range<u64>) -> Body {
        self.traffic.resends += u64::from(self.outbox.is_resend(&range));
        self.outbox.handle_sent(range.clone());
        self.seal_body(now, range, Errand::Plain)
    }

    /// Lone scouts go without regard to room. On a narrow link they would leave none for the lanes, ever.
    pub(super) fn is_jammed(&self, now: Instant, route: &Route) -> bool {
        let crowds_lane =
            |&link| self.lanes.uses_link(link) && self.terrain.links[link].is_crowded(now, &self.terrain.norms);
        route.links.iter().any(crowds_lane)
            || self.slide.links.get(route.spine[1]).is_some_and(|link| link.is_jammed(now))
    }

    fn send_audit(&mut self, now: Instant) {
        let origin = self.slide.charter.node;
        if let Some(auditor) = &mut self.auditor
            && let Some(route) = auditor.poll_request(now, &self.terrain, origin)
        {
            let body = self.seal_body(now, self.outbox.oldest_unacked(0), Errand::Plain);
            self.launch(now, &body, Role::Audit, Arc::new(route));
        }
    }

    pub(super) fn ends(&self) -> [NodeId; 2] {
        [self.slide.charter.node, self.far_end]
    }
}
