//! Reads the report of a loss for what it says against the relays of the packet's plan.

use super::Router;
use super::graph::Edge;
use super::runs::{Loss, Story};
use super::tuning::*;

impl Router {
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
        // An accident far more often takes only the answer.
        let accident = if flight.arrived_at.is_some() { (accident / OUTAGE_LOSS_CHANCE).min(1.0) } else { accident };
        if flight.turn.is_some() || !is_excused {
            let loss = Loss { serial, story, link, accident };
            map.trust.handle_loss(flight.turn, &map.graph.vertices(&flight.path), loss, flight.sent_at);
        }
    }
}
