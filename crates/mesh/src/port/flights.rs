//! The packets that are under way, and what their fates teach.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use scree_base::{Charter, Instant, Signed};

use super::airspace::Airspace;
use super::flight::{Cargo, Flight, Role, State};
use super::route::{Lanes, Terrain};
use super::seal::Ack;
use super::threat::Threat;
use crate::account::Custody;
use crate::limits::HOLD_TIME_MAX;
use crate::slide::{JITTER, Rtt};
use crate::wire::PacketId;

/// A packet that is overdue by this much more counts as lost, whether or not it turns up.
const LOSS_DELAY_MIN: Duration = Duration::from_millis(150);
/// How long an acknowledged packet still serves as a way back for statuses.
const AFTERLIFE: Duration = Duration::from_millis(100);
/// Or relays that deliver very late could put off the resend of what others lose.
const PATIENCE_MAX: Duration = Duration::from_millis(500);
/// Without reports, only the whole round trip can be timed.
const FLAT_TIMEOUT_MIN: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct Flights {
    airspace: Airspace,
    /// By cargo, until no copy on a lane is moving any more, or it has to go again anyway.
    shipments: BTreeMap<u64, Shipment>,
    /// From launch to acknowledgement on a lane, queues included.
    trip: Option<Rtt>,
    lane_acked_at: Instant,
    pub threat: Threat,
    pub lost_on_lanes: u64,
}

#[derive(Debug)]
struct Shipment {
    range: Range<u64>,
    moving_copies: u32,
    resend_at: Option<Instant>,
    /// It is not sent again before this, whatever becomes of its copies.
    patient_until: Instant,
}

/// What the passing of deadlines calls for.
#[derive(Debug, Default)]
pub struct Mishaps {
    /// By cargo. What is acknowledged meanwhile is not sent again.
    pub resend: Vec<(u64, Range<u64>)>,
    pub exhibits: Vec<Signed<Custody>>,
}

impl Flights {
    pub fn launch(&mut self, now: Instant, terrain: &mut Terrain, serial: u64, mut flight: Flight) {
        let rtt = terrain.norms.rtt();
        match (&flight.route, flight.role) {
            (Some(route), _) => flight.expect_step(now, terrain, route.spine[0], Duration::ZERO),
            (None, Role::Flood) => flight.deadline = now + HOLD_TIME_MAX,
            (None, _) => flight.deadline = now + FLAT_TIMEOUT_MIN.max(2 * rtt.smoothed + 4 * rtt.deviation),
        }
        if flight.role != Role::Sounding {
            terrain.norms.sample_packet(flight.bytes());
        }
        terrain.handle_launch(now, flight.links(), flight.bytes());
        if flight.role == Role::Lane {
            let range = flight.cargo.range.clone();
            let shipment = Shipment { range, moving_copies: 0, resend_at: None, patient_until: now };
            self.shipments.entry(flight.cargo.first_serial).or_insert(shipment).moving_copies += 1;
        }
        self.airspace.insert(serial, Box::new(flight));
    }

    pub fn get(&self, packet: PacketId) -> Option<&Flight> {
        self.airspace.get(packet)
    }

    pub fn any_moving(&self) -> bool {
        self.airspace.moving().rev().any(|flight| flight.role != Role::Flood)
    }

    pub fn get_mut(&mut self, packet: PacketId) -> Option<&mut Flight> {
        self.airspace.get_mut(packet)
    }

    /// Has the cargo sent again at `at` if it is not acknowledged by then, even though copies of it are still moving.
    pub fn hedge(&mut self, cargo: &Cargo, at: Instant) {
        if let Some(shipment) = self.shipments.get_mut(&cargo.first_serial) {
            shipment.resend_at = Some(at);
        }
    }

    /// Has the cargo sent again only once it is later than others are, which is the time that TCP would wait.
    pub fn be_patient(&mut self, now: Instant, cargo: &Cargo, at_least: Duration) {
        if let (Some(shipment), Some(trip)) = (self.shipments.get_mut(&cargo.first_serial), self.trip) {
            shipment.patient_until = now + (trip.smoothed + 4 * trip.deviation).clamp(at_least, PATIENCE_MAX);
        }
    }

    /// Returns the data that the acknowledgement shows to have arrived under its ticket.
    pub fn handle_ack(
        &mut self,
        now: Instant,
        (terrain, lanes): (&mut Terrain, &mut Lanes),
        packet: PacketId,
        ack: &Ack,
    ) -> Vec<Range<u64>> {
        let Some((serial, mut flight)) = self.airspace.remove(packet) else { return Vec::new() };
        let mut arrived = Vec::new();
        let mut note_arrival = |flight: &mut Flight| {
            if !std::mem::replace(&mut flight.arrived, true) && flight.cargo.ticket == Some(ack.ticket) {
                arrived.push(flight.cargo.range.clone());
            }
        };
        self.airspace.handle_arrivals(&ack.arrivals, &mut note_arrival);
        note_arrival(&mut flight);
        if flight.state != State::Acknowledged {
            // Under an older ticket it has waited for the far end to restart, which says nothing of the queues.
            if flight.role == Role::Lane && flight.cargo.ticket == Some(ack.ticket) {
                self.trip.get_or_insert(Rtt::new(now - flight.sent_at)).update(now - flight.sent_at);
            }
            self.settle(now, (terrain, lanes), serial, &mut flight);
        }
        self.airspace.insert(serial, flight);
        arrived
    }

    pub fn handle_timeout(
        &mut self,
        now: Instant,
        (terrain, lanes): (&mut Terrain, &mut Lanes),
        charter: &Charter,
    ) -> Mishaps {
        let mut mishaps = Mishaps::default();
        for (serial, mut flight) in self.airspace.take_due(now) {
            let is_routed = flight.route.is_some() && flight.role != Role::Audit;
            let kept_for = match flight.state {
                State::Moving => {
                    self.ground(terrain, &flight);
                    flight.check_custody(charter);
                    if flight.handle_overdue(now, terrain).into_iter().any(|relay| lanes.uses_relay(relay)) {
                        lanes.invalidate();
                    }
                    if is_routed { loss_delay(terrain) } else { HOLD_TIME_MAX }
                }
                State::Overdue { .. } if is_routed => {
                    self.threat.note(now, flight.role, true);
                    if flight.role == Role::Lane {
                        self.threat.note_fate(now, &flight);
                    }
                    self.lost_on_lanes += u64::from(flight.role == Role::Lane);
                    flight.check_custody(charter);
                    mishaps.exhibits.extend(flight.handle_loss(now, terrain));
                    HOLD_TIME_MAX
                }
                _ => continue,
            };
            flight.deadline = now + kept_for;
            self.airspace.insert(serial, flight);
        }
        let is_due = |shipment: &Shipment| {
            shipment.patient_until <= now
                && (shipment.moving_copies == 0 || shipment.resend_at.is_some_and(|at| at <= now))
        };
        mishaps.resend = self
            .shipments
            .extract_if(.., |_, shipment| is_due(shipment))
            .map(|(cargo, due)| (cargo, due.range))
            .collect();
        mishaps
    }

    /// Forgets every packet, and blames nobody.
    pub fn abandon(&mut self, terrain: &mut Terrain) {
        for flight in std::mem::take(&mut self.airspace).moving() {
            self.ground(terrain, flight);
        }
        self.shipments.clear();
    }

    fn settle(&mut self, now: Instant, (terrain, lanes): (&mut Terrain, &mut Lanes), serial: u64, flight: &mut Flight) {
        if flight.state == State::Moving {
            self.ground(terrain, flight);
        }
        if flight.role == Role::Lane {
            self.lane_acked_at = now;
        } else if flight.bytes() > 0
            && now - self.lane_acked_at > loss_delay(terrain)
            && let Some(route) = flight.clear_run()
        {
            lanes.seize(now, route);
        }
        // The first packet made of a body would get through a throttle too.
        if terrain.is_famine
            && flight.role == Role::Scout
            && serial > flight.cargo.first_serial
            && let Some(route) = flight.clear_run()
        {
            lanes.nominate(route.clone());
        }
        // Where bandwidth is short, an alarm comes of queues, and a route that one packet got through is no cure.
        if terrain.is_alarmed
            && self.threat.has_slack(now)
            && flight.role != Role::Audit
            && let Some(route) = flight.clear_run()
        {
            lanes.handle_survivor(now, terrain, route.clone());
        }
        let has_lanes = !lanes.routes.is_empty();
        if flight.role == Role::Lane || (flight.role == Role::Scout && !has_lanes) {
            // Queues and spare lanes are left out. Or a slow route would stretch every timeout and every penalty, and
            // so make room for slower ones.
            let best = lanes.routes.first().or(flight.route.as_ref());
            let ceiling = best.map_or(Duration::MAX, |route| route.idle_transit(terrain) * 3 / 2 + JITTER);
            terrain.norms.sample_rtt(now, ceiling.min(now - flight.sent_at));
            best.into_iter().for_each(|route| terrain.norms.route_links = route.links.len() as u32);
        }
        if flight.state != State::Lost {
            self.threat.note(now, flight.role, false);
            if flight.role == Role::Lane {
                self.threat.note_fate(now, flight);
            }
        } else if flight.role == Role::Scout {
            self.threat.forgive_scout(now);
        }
        if flight.handle_ack(now, terrain) && !has_lanes {
            lanes.invalidate();
        }
        flight.deadline = now + AFTERLIFE;
    }

    /// Ends a flight's claim on windows, and its part in its shipment.
    fn ground(&mut self, terrain: &mut Terrain, flight: &Flight) {
        flight.links().iter().for_each(|&link| terrain.link_mut(link).window.vacate(flight.bytes()));
        if let (Role::Lane, Some(shipment)) = (flight.role, self.shipments.get_mut(&flight.cargo.first_serial)) {
            shipment.moving_copies -= 1;
        }
    }
}

fn loss_delay(terrain: &Terrain) -> Duration {
    LOSS_DELAY_MIN.max(2 * terrain.norms.rtt().smoothed)
}
