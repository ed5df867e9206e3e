//! Reads the report of a loss for whom it points to.
//!
//! Either end of the link may be lying, but not equally well. An honest upstream node shows that the next has signed
//! for the packet, or else has sent a hint that the link was down.

use super::Router;
use super::flights::Flight;
use super::graph::{Edge, GOAL};
use super::trust::Betrayal;
use super::tuning::*;

/// What is said of the last link that a packet reached.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Story {
    /// It is down.
    Down,
    /// It was slow, or failed after the packet had crossed.
    Faltered,
    /// It worked, and its downstream node has signed for the packet or has not.
    Signed,
    Unsigned,
    /// The report is cut short or altered there.
    Broken,
}

impl Router {
    /// `None` if an outage or a queue has taken a small packet, or a full link any.
    pub(super) fn betrayal(&self, serial: u64, path: &[Edge], story: Story) -> Option<Betrayal> {
        let (flight, map, &edge) = (&self.flights.by_serial[&serial], &self.map, path.last()?);
        let is_hinted = flight.stalled.is_some() || map.droppers.has_stalled_since(edge, flight.sent_at - flight.rtt);
        let (is_excused, onward) = (is_hinted || story == Story::Faltered, flight.path.strip_prefix(path));
        // Honest relays discard what a full link has no room for.
        let is_full = map.delays.fill(edge) > SPARE_FILL && map.delays.was_full_lately(edge);
        if is_full || is_excused && !flight.is_load() {
            return None;
        }
        // The longer the stream is behind, the likelier it is that the stories mislead.
        let other_end = (OTHER_END_CHANCE + (self.budget.age / SHORT_MEMORY).powi(2)).min(1.0);
        // The chances for the relays before the link, for its two ends, and for those that the plan has after it. The first
        // can swallow a hint or forge the report, and a report on the last may have come too late.
        let [before, upstream, downstream, after] = match story {
            _ if is_excused => [OTHER_END_CHANCE / 2.0, 1.0, OTHER_END_CHANCE, 0.0],
            Story::Down => [2.0 * OTHER_END_CHANCE, 1.0, 0.0, 0.0],
            // Off the plan, nothing shows that the downstream relay was ever given it.
            Story::Signed if onward.is_some() => [FORGERY_CHANCE, other_end, 1.0, OTHER_END_CHANCE / 2.0],
            Story::Broken if onward.is_some() => [FORGERY_CHANCE, 1.0, 1.0, 0.0],
            _ => [FORGERY_CHANCE, 1.0, OTHER_END_CHANCE, 0.0],
        };
        let chances = (0..path.len()).rev().map(|back| [downstream, upstream, before][back.min(2)]);
        let suspects = path.iter().zip(chances).chain(onward.into_iter().flatten().map(|edge| (edge, after)));
        let suspects =
            suspects.map(|(&edge, chance)| (map.graph.head[edge], chance)).filter(|it| it.0 > GOAL).collect();
        let harm = if self.is_lone_loss(serial, flight) { LONE_LOSS_HARM } else { 1.0 };
        let accident = match story {
            // Any traitor can plead an outage, so that is believed only while no more is lost than outages can explain.
            _ if is_excused => 1.0 / (1.0 + (self.budget.loss / LOSS_FAILING).powi(4)),
            Story::Down => FALSE_OUTAGE_CHANCE,
            _ => ACCIDENT_CHANCE / harm,
        };
        let run = flight.is_load().then(|| map.graph.vertices(&flight.path));
        let link = [map.graph.tail(edge), map.graph.head[edge]];
        Some(Betrayal { link, suspects, accident, run, sent_at: flight.sent_at, harm })
    }

    /// Whether parity has covered it, and its path has delivered those that followed.
    fn is_lone_loss(&self, serial: u64, flight: &Flight) -> bool {
        let later = self.flights.by_serial.range(serial + 1..).map(|(_, it)| it);
        let next = later.take_while(|it| it.sent_at < flight.sent_at + flight.rtt / 2.0);
        let mut next = next.filter(|it| it.path == flight.path);
        !flight.was_needed && next.clone().count() > 1 && next.all(|it| it.arrived_at.is_some())
    }
}
