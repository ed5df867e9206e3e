//! When scouts and soundings go, and what they carry. [`Scouts`](super::route::Scouts) chooses their routes.

use std::sync::Arc;
use std::time::Duration;

use scree_base::Instant;

use super::Port;
use super::dispatch::IDLE_INTERVAL;
use super::flight::Role;
use super::launch::Body;
use super::outbox::length;
use super::route::{Route, plan_sounding};
use super::seal::Errand;
use super::threat::USUAL_COPIES;

/// One packet in this many is copied onto a scout's route.
const SCOUT_PACKETS: u32 = 8;
/// While good routes are hard to come by.
const EAGER_SCOUT_PACKETS: u32 = 4;
/// In a vast mesh under attack, where a scout proves one route and not the dozens that cross it.
const VAST_SCOUT_PACKETS: u32 = 2;
const SCOUT_INTERVAL_MIN: Duration = Duration::from_millis(8);
/// For scouts that stand in for a missing lane. At the rated load that is one with every packet.
const STAND_IN_INTERVAL_MIN: Duration = Duration::from_millis(2);
/// For scouts that go by themselves, in a famine or while there is no lane.
const SEARCH_SCOUT_INTERVAL: Duration = Duration::from_millis(4);
/// By then a search has had time to find the widest way. If one carries well, the search goes on at an idle pace, and
/// leaves the CPU to it.
const EAGER_SEARCH_TIME: Duration = Duration::from_secs(12);
const SEARCH_SCOUT_BYTES_MAX: usize = 32 << 10;
/// Each costs the mesh the signatures of a full packet, and often a dial. Twice as many found nothing more.
const SOUNDING_INTERVAL: Duration = Duration::from_millis(11);

/// When scouts were last sent.
#[derive(Debug, Default)]
pub struct Scouting {
    scout_at: Instant,
    pub packets_since_scout: u32,
    /// The route of the last scout, if the next packet is to follow it closely.
    pub scout_to_follow: Option<Arc<Route>>,
    sounded_at: Instant,
    candidate_at: Instant,
    champion_at: Instant,
}

impl Port {
    pub(super) fn is_scout_due(&self, now: Instant) -> bool {
        if self.lacks_lanes(now) {
            return now - self.scouting.scout_at >= STAND_IN_INTERVAL_MIN;
        }
        let packets = if self.terrain.graph.is_vast() && self.copies(now) >= USUAL_COPIES {
            VAST_SCOUT_PACKETS
        } else if self.terrain.is_rough || !self.lanes.is_ample {
            EAGER_SCOUT_PACKETS
        } else {
            SCOUT_PACKETS
        };
        let interval = SCOUT_INTERVAL_MIN * packets.min(EAGER_SCOUT_PACKETS) / EAGER_SCOUT_PACKETS;
        // A stream that fills three lanes or more has little CPU to spare, and hears from many relays anyway.
        let rested = now - self.scouting.scout_at >= interval * (self.pace.stripes(now) as u32 - 1).max(1);
        rested && self.scouting.packets_since_scout + 1 >= packets && !self.is_starved(now)
    }

    /// Where relays throttle, scouts go in pairs: a throttle lets the first through, and holds up the second.
    pub(super) fn send_scout(&mut self, now: Instant, body: &Body, follower: Option<Arc<Route>>) {
        let is_leader = follower.is_none();
        let route = follower.or_else(|| self.plan_scout(now));
        if let Some(route) = route.filter(|route| route.has_room(now, &self.terrain, length(&body.cargo.range))) {
            self.scouting.scout_to_follow = (is_leader && self.terrain.has_throttles(now)).then(|| route.clone());
            self.launch(now, body, Role::Scout, route);
        }
    }

    /// While the stream is starved or idle, scouts go by themselves, usually with the data that is needed most.
    pub(super) fn send_lone_scout(&mut self, now: Instant) {
        let interval = match (self.lanes.routes.is_empty() || self.terrain.is_famine, self.is_starved(now)) {
            _ if self.lanes.has_mainstay(now) && self.pace.backlog_age(now) > EAGER_SEARCH_TIME => IDLE_INTERVAL,
            (true, _) => SEARCH_SCOUT_INTERVAL,
            (false, true) if self.lacks_lanes(now) => STAND_IN_INTERVAL_MIN,
            (false, true) => SCOUT_INTERVAL_MIN,
            (false, false) => IDLE_INTERVAL,
        };
        if now - self.scouting.scout_at >= interval
            && let Some(route) = self.plan_scout(now)
            && !self.is_jammed(now, &route)
        {
            let bytes_max = self.packet_bytes_max(now, Some(&route)).min(SEARCH_SCOUT_BYTES_MAX);
            // If lanes deliver and still the stream starves, it is not enough for a relay to take one packet, or a
            // scrap.
            let is_pair = self.terrain.is_famine && !self.lanes.routes.is_empty();
            let range = self.unsent(bytes_max).filter(|_| is_pair).unwrap_or(self.outbox.oldest_unacked(bytes_max));
            let body = self.seal_body(now, range, Errand::Plain);
            if is_pair {
                self.launch(now, &body, Role::Scout, route.clone());
                self.scouting.scout_at += interval;
            }
            self.launch(now, &body, Role::Scout, route);
        }
    }

    /// At most one for each packet, so an idle stream sends few. They make a working stream faster, and are left out
    /// where one copy is enough or where CPU is short.
    pub(super) fn send_sounding(&mut self, now: Instant) {
        let (sounded_at, ends) = (self.scouting.sounded_at, self.ends());
        // Not in the packet's own turn, where the planning would hold it up.
        let follows_packet = self.rhythm.packet_at.is_some_and(|at| sounded_at < at && at < now);
        let is_due = follows_packet && now - sounded_at >= SOUNDING_INTERVAL;
        if !is_due || self.copies(now) == 1 || self.is_starved(now) || self.strain.is_strained(now) {
            return;
        }
        self.scouting.sounded_at = now;
        if let Some(route) = plan_sounding(now, &mut self.terrain, ends).filter(|route| !self.is_jammed(now, route)) {
            let body = self.seal_body(now, self.outbox.oldest_unacked(0), Errand::Plain);
            self.launch(now, &body, Role::Sounding, Arc::new(route));
        }
    }

    /// Too few routes through a vast mesh are known, and the search for more can have what their copies would cost.
    fn lacks_lanes(&self, now: Instant) -> bool {
        let is_short = self.lanes.routes.len() < self.copies(now).min(self.affordable_copies(now));
        self.terrain.graph.is_vast() && is_short && !self.terrain.is_famine && !self.strain.is_strained(now)
    }

    fn plan_scout(&mut self, now: Instant) -> Option<Arc<Route>> {
        (self.scouting.scout_at, self.scouting.packets_since_scout) = (now, 0);
        if now - self.scouting.candidate_at > self.rtt_scale()
            && let Some(spine) = self.lanes.candidate.take()
        {
            self.scouting.candidate_at = now;
            self.scouts.hint(spine);
        }
        if let Some(champion) = self.lanes.absent_champion().filter(|_| self.terrain.is_famine)
            && now - self.scouting.champion_at > self.rtt_scale()
        {
            self.scouting.champion_at = now;
            self.scouts.hint(champion.spine.clone());
        }
        let (needy, ends) = (self.is_starved(now) || !self.lanes.is_ample, self.ends());
        if let Some(spine) = self.prospector.poll_rehearsal(now, &self.terrain, ends) {
            self.scouts.hint(spine);
        }
        self.scouts.plan(now, &mut self.terrain, ends, needy, &mut self.rng).map(Arc::new)
    }
}
