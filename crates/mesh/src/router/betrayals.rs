//! Reads a report for what it says of the relays of the packet's plan.

use super::Router;
use super::graph::Edge;
use super::runs::{Loss, Story};
use super::tuning::*;

impl Router {
    /// The packet has come back over `path`. One that took as long as a resend would have is as good as lost.
    pub(super) fn credit_relays(&mut self, serial: u64, path: &[Edge], held: f64) {
        let (flight, map) = (&self.flights.by_serial[&serial], &mut self.map);
        let Some(turn) = flight.turn.filter(|_| flight.fate.is_none()) else { return };
        let is_late = map.now - flight.sent_at - held > 2.0 * flight.rtt;
        let is_excused = flight.path != path || flight.stalled.is_some() || self.hush.is_on(map.now);
        if is_excused || !is_late {
            return map.trust.handle_delivered(turn, flight.path == path && !is_late);
        }
        // A full line or busy cores hold up all paths alike.
        let accident =
            (LATE_CHANCE / self.budget.leisure() + f64::from(self.line.data.state.queue) / flight.rtt).min(1.0);
        let loss = Loss { serial, story: Story::Late, link: path.len() / 2, accident };
        map.trust.handle_loss(Some(turn), &map.graph.vertices(path), loss, flight.sent_at);
    }

    /// The packet is said to be lost on the last edge of `path`.
    pub(super) fn doubt_relays(&mut self, serial: u64, path: &[Edge], story: Story) {
        let (flight, map, edge) = (&self.flights.by_serial[&serial], &mut self.map, path[path.len() - 1]);
        let is_hinted = flight.stalled.is_some() || map.droppers.has_stalled_since(edge, flight.sent_at - flight.rtt);
        // Nothing shows that a relay off the plan was ever given the packet.
        let (link, story) = match path.iter().zip(&flight.path).position(|(taken, planned)| taken != planned) {
            Some(link) => (link, Story::Detour),
            None => (path.len() - 1, if is_hinted { Story::Outage } else { story }),
        };
        let is_excused = matches!(story, Story::Outage | Story::Detour);
        let accident = match () {
            // Honest relays discard what a full link has no room for.
            _ if map.delays.fill(edge) > SPARE_FILL && map.delays.was_full_lately(edge) => 1.0,
            // An excuse is worth as much as the chance that it is true.
            _ if is_excused => OUTAGE_LOSS_CHANCE * flight.outage,
            _ => ACCIDENT_CHANCE,
        };
        let accident = if flight.arrived_at.is_some() { (FOUND_GAIN * accident).min(1.0) } else { accident };
        if flight.turn.is_some() || !is_excused {
            let loss = Loss { serial, story, link, accident };
            map.trust.handle_loss(flight.turn, &map.graph.vertices(&flight.path), loss, flight.sent_at);
        }
    }
}
