//! Every packet that is still followed, filed so that a turn touches only those that it concerns.
//!
//! Under attack most of them are lost ones, which are kept for seconds in case they turn up.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use scree_base::Instant;

use super::flight::{Flight, State};
use super::seal::Arrivals;
use crate::wire::PacketId;

#[derive(Debug, Default)]
pub struct Airspace {
    flights: HashMap<PacketId, (u64, Box<Flight>)>,
    /// By serial. Their deadlines change with every report.
    moving: BTreeMap<u64, PacketId>,
    /// The others, by their deadlines, which stay as they are.
    resting: BTreeSet<(Instant, PacketId)>,
    /// By serial, those that the far end is not known to have.
    unarrived: BTreeMap<u64, PacketId>,
}

impl Airspace {
    pub fn insert(&mut self, serial: u64, flight: Box<Flight>) {
        if flight.state == State::Moving {
            self.moving.insert(serial, flight.id);
        } else {
            self.resting.insert((flight.deadline, flight.id));
        }
        if !flight.arrived {
            self.unarrived.insert(serial, flight.id);
        }
        self.flights.insert(flight.id, (serial, flight));
    }

    pub fn remove(&mut self, packet: PacketId) -> Option<(u64, Box<Flight>)> {
        let (serial, flight) = self.flights.remove(&packet)?;
        if self.moving.remove(&serial).is_none() {
            self.resting.remove(&(flight.deadline, packet));
        }
        self.unarrived.remove(&serial);
        Some((serial, flight))
    }

    pub fn get(&self, packet: PacketId) -> Option<&Flight> {
        self.flights.get(&packet).map(|(_, flight)| &**flight)
    }

    /// To change its state, or its deadline once it has stopped moving, remove it and insert it again.
    pub fn get_mut(&mut self, packet: PacketId) -> Option<&mut Flight> {
        self.flights.get_mut(&packet).map(|(_, flight)| &mut **flight)
    }

    /// Oldest first.
    pub fn moving(&self) -> impl DoubleEndedIterator<Item = &Flight> {
        self.moving.values().filter_map(|&packet| self.get(packet))
    }

    /// Shows `note` each flight whose arrival is news, oldest first.
    pub fn handle_arrivals(&mut self, arrivals: &Arrivals, mut note: impl FnMut(&mut Flight)) {
        for (_, packet) in self.unarrived.extract_if(arrivals.serials(), |&serial, _| arrivals.contains(serial)) {
            self.flights.get_mut(&packet).into_iter().for_each(|(_, flight)| note(flight));
        }
    }

    /// Removes those whose deadline has come, and returns them oldest first.
    pub fn take_due(&mut self, now: Instant) -> Vec<(u64, Box<Flight>)> {
        let moving = self.moving().filter(|flight| flight.deadline <= now).map(|flight| flight.id);
        let resting = self.resting.iter().take_while(|(deadline, _)| *deadline <= now).map(|&(_, packet)| packet);
        let packets: Vec<_> = moving.chain(resting).collect();
        let mut due: Vec<_> = packets.into_iter().filter_map(|packet| self.remove(packet)).collect();
        due.sort_unstable_by_key(|&(serial, _)| serial);
        due
    }
}
