//! The packets that are under way, and what their fates teach.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use scree_base::{Charter, Instant, NodeId, Signed};

use super::flight::{Flight, Role, State};
use super::route::{FailureShare, Lanes, Terrain};
use super::seal::Ack;
use crate::account::Custody;
use crate::limits::HOLD_TIME_MAX;
use crate::wire::{PacketId, Report};

/// A packet that is overdue by this much more counts as lost, whether or not it turns up.
const LOSS_DELAY_MIN: Duration = Duration::from_millis(150);
/// How long an acknowledged packet still serves as a way back for statuses.
const AFTERLIFE: Duration = Duration::from_millis(100);
/// Without reports, only the whole round trip can be timed.
const FLAT_TIMEOUT_MIN: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct Flights {
    by_serial: BTreeMap<u64, Flight>,
    serials: BTreeMap<PacketId, u64>,
    /// For each cargo, how many of its copies on lanes are still moving.
    moving_copies: BTreeMap<u64, u32>,
    pub lane_failures: FailureShare,
    pub scout_failures: FailureShare,
    pub lost_on_lanes: u64,
}

/// What the passing of deadlines calls for.
#[derive(Debug, Default)]
pub struct Mishaps {
    pub resend: Vec<Range<u64>>,
    pub exhibits: Vec<Signed<Custody>>,
}

impl Flights {
    pub fn launch(&mut self, now: Instant, terrain: &mut Terrain, serial: u64, mut flight: Flight) {
        let rtt = terrain.rtt();
        match (&flight.route, flight.role) {
            (Some(route), _) => flight.expect_step(now, terrain, route.spine[0], Duration::ZERO),
            (None, Role::Flood) => flight.deadline = now + HOLD_TIME_MAX,
            (None, _) => flight.deadline = now + FLAT_TIMEOUT_MIN.max(2 * rtt.smoothed + 4 * rtt.deviation),
        }
        flight.links().iter().for_each(|&link| terrain.link_mut(link).window.occupy(flight.bytes()));
        if flight.role == Role::Lane {
            *self.moving_copies.entry(flight.cargo.number).or_default() += 1;
        }
        self.serials.insert(flight.id, serial);
        self.by_serial.insert(serial, flight);
    }

    pub fn get(&self, packet: PacketId) -> Option<&Flight> {
        self.by_serial.get(self.serials.get(&packet)?)
    }

    pub fn any_moving(&self) -> bool {
        self.by_serial.values().rev().any(|flight| flight.state == State::Moving && flight.role != Role::Flood)
    }

    pub fn handle_report(
        &mut self,
        now: Instant,
        terrain: &mut Terrain,
        packet: PacketId,
        from: NodeId,
        report: &Report,
    ) {
        if let Some(flight) = self.serials.get(&packet).and_then(|serial| self.by_serial.get_mut(serial)) {
            flight.handle_report(now, terrain, from, report);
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
        let Some(&serial) = self.serials.get(&packet) else { return Vec::new() };
        let mut arrived = Vec::new();
        let mut note_arrival = |flight: &mut Flight| {
            if !std::mem::replace(&mut flight.arrived, true) && flight.cargo.ticket == Some(ack.ticket) {
                arrived.push(flight.cargo.range.clone());
            }
        };
        let listed =
            self.by_serial.range_mut(ack.arrivals.serials()).filter(|(serial, _)| ack.arrivals.contains(**serial));
        listed.for_each(|(_, flight)| note_arrival(flight));
        let mut flight = self.by_serial.remove(&serial).expect("each serial has its flight");
        note_arrival(&mut flight);
        if flight.state != State::Acknowledged {
            self.settle(now, terrain, lanes, &mut flight);
        }
        self.by_serial.insert(serial, flight);
        arrived
    }

    pub fn handle_timeout(
        &mut self,
        now: Instant,
        (terrain, lanes): (&mut Terrain, &mut Lanes),
        charter: &Charter,
    ) -> Mishaps {
        let mut mishaps = Mishaps::default();
        let due: Vec<_> = self.by_serial.extract_if(.., |_, flight| flight.deadline <= now).collect();
        for (serial, mut flight) in due {
            if flight.state == State::Moving {
                let was_last_copy = self.ground(terrain, &flight);
                mishaps.resend.extend(was_last_copy.then(|| flight.cargo.range.clone()));
                if flight.handle_overdue(now, terrain).is_some_and(|suspect| lanes.uses_relay(suspect)) {
                    lanes.invalidate();
                }
                let is_routed = flight.route.is_some() && flight.role != Role::Audit;
                flight.deadline =
                    now + if is_routed { LOSS_DELAY_MIN.max(2 * terrain.rtt().smoothed) } else { HOLD_TIME_MAX };
                self.by_serial.insert(serial, flight);
                continue;
            }
            self.serials.remove(&flight.id);
            if flight.state != State::Acknowledged && flight.role != Role::Audit {
                self.note_fate(now, &flight, true);
                mishaps.exhibits.extend(flight.handle_loss(now, terrain, charter));
            }
        }
        mishaps
    }

    fn settle(&mut self, now: Instant, terrain: &mut Terrain, lanes: &mut Lanes, flight: &mut Flight) {
        if flight.state == State::Moving {
            self.ground(terrain, flight);
        }
        let has_lanes = !lanes.routes.is_empty();
        if flight.role == Role::Lane || (flight.role == Role::Scout && !has_lanes) {
            terrain.handle_rtt(now - flight.sent_at);
        }
        self.note_fate(now, flight, false);
        let on_trial = flight.role == Role::Scout;
        if flight.handle_ack(now, terrain, on_trial) && !has_lanes {
            lanes.invalidate();
        }
        flight.deadline = now + AFTERLIFE;
    }

    /// Ends a flight's claim on windows. Returns whether its cargo has no other copy moving on a lane.
    fn ground(&mut self, terrain: &mut Terrain, flight: &Flight) -> bool {
        flight.links().iter().for_each(|&link| terrain.link_mut(link).window.vacate(flight.bytes()));
        let Some(copies) = self.moving_copies.get_mut(&flight.cargo.number).filter(|_| flight.role == Role::Lane)
        else {
            return false;
        };
        *copies -= 1;
        *copies == 0 && self.moving_copies.remove(&flight.cargo.number).is_some()
    }

    fn note_fate(&mut self, now: Instant, flight: &Flight, lost: bool) {
        match flight.role {
            Role::Lane => {
                self.lane_failures.note(now, lost);
                self.lost_on_lanes += u64::from(lost);
            }
            Role::Scout => self.scout_failures.note(now, lost),
            Role::Flood | Role::Audit => {}
        }
    }
}
