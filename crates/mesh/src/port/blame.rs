//! Who answers for a packet that is held up, late or lost. All of it is avoidance: it accuses nobody, and fades.

use scree_base::{Instant, NodeId, Signed};

use super::flight::{Flight, Role, State};
use super::route::Terrain;
use crate::account::Custody;

/// Doubt that falls on a relay the moment a packet is overdue there. A delivery takes it back.
const OVERDUE_DOUBT: f32 = 0.75;
/// An excuse costs nothing to make and cannot be checked. It lessens the blame, and does not lift it.
const EXCUSED_DOUBT: f32 = 0.4;

/// Strikes for a loss. The last custodian takes most. But a relay can hide the reports of those after it, so each
/// before it takes a little, and one that keeps turning up there is avoided too.
const CUSTODIAN_STRIKES: f32 = 1.0;
const GIVER_STRIKES: f32 = 0.15;
/// If the packet arrived, only word of it was lost, and the last two could equally have suppressed that.
const SILENCE_STRIKES: f32 = 0.5;
const UPSTREAM_STRIKES: f32 = 0.02;
const LAST_LINK_STRIKES: f32 = 0.3;
const EXCUSED_STRIKES: f32 = 0.25;
const LATE_STRIKES: f32 = 0.1;

impl Flight {
    /// Returns the relays that are now in doubt.
    pub fn handle_overdue(&mut self, now: Instant, terrain: &mut Terrain) -> Vec<NodeId> {
        let path = self.path();
        let excused = self.excused(terrain, &path);
        let holder = path.last().copied().filter(|_| excused.is_none());
        let answerable = |node: &NodeId| node.is_relay() && self.role != Role::Audit;
        self.state = State::Overdue { suspect: holder.filter(answerable) };
        let doubted: Vec<_> = holder.into_iter().chain(self.link_ends(excused)).filter(answerable).collect();
        for &relay in &doubted {
            terrain.raise_doubt(now, relay, if excused.is_some() { EXCUSED_DOUBT } else { OVERDUE_DOUBT });
        }
        doubted
    }

    /// Credits the relays that carried it, and returns whether one of them was not proven before.
    pub fn handle_ack(&mut self, now: Instant, terrain: &mut Terrain) -> bool {
        let path = self.path();
        let carriers = path.iter().take(path.len().saturating_sub(1)).filter(|node| node.is_relay());
        let mut news = false;
        for &relay in carriers {
            news |= !terrain.relays[relay.index()].is_proven();
            terrain.credit(now, relay, self.route.as_ref().is_some_and(|route| route.on_trial.contains(&relay)));
            if self.role == Role::Lane {
                terrain.relays[relay.index()].credit_lane(now, self.sent_at);
            }
        }
        if let State::Overdue { suspect: Some(relay) } = self.state {
            terrain.relays[relay.index()].counts.late += 1;
            terrain.relays[relay.index()].strike(now, self.sent_at, LATE_STRIKES);
        }
        self.state = State::Acknowledged;
        news
    }

    /// Shares out strikes. Returns the custody statement of the relay whose books should be looked at.
    pub fn handle_loss(&mut self, now: Instant, terrain: &mut Terrain) -> Option<Signed<Custody>> {
        self.state = State::Lost;
        let path = self.path();
        match self.excused(terrain, &path) {
            Some(excused) => self.strike_excused(now, terrain, excused),
            None => self.strike_path(now, terrain, &path),
        }
        let &[.., giver, holder] = &path[..] else { return None };
        if self.role == Role::Lane && !self.arrived {
            terrain.relays[holder.index()].strike_if_novice(now, self.sent_at);
        }
        self.hop_from(giver).filter(|_| holder.is_relay() && !self.arrived && !self.has_excuse(holder)).cloned()
    }

    fn strike_path(&self, now: Instant, terrain: &mut Terrain, path: &[NodeId]) {
        let last_two = if self.arrived { [SILENCE_STRIKES; 2] } else { [CUSTODIAN_STRIKES, GIVER_STRIKES] };
        let shares = last_two.into_iter().chain(std::iter::repeat(UPSTREAM_STRIKES));
        for (relay, share) in path.iter().rev().zip(shares).filter(|(node, _)| node.is_relay()) {
            terrain.relays[relay.index()].strike(now, self.sent_at, share);
        }
        if let &[.., giver, holder] = path
            && let Some(link) = terrain.graph.link(giver, holder)
        {
            terrain.relays[holder.index()].counts.lost += 1;
            terrain.relays[holder.index()].end_parole();
            terrain.strike_link(now, link, LAST_LINK_STRIKES);
        }
    }

    fn strike_excused(&self, now: Instant, terrain: &mut Terrain, excused: NodeId) {
        for relay in self.link_ends(Some(excused)).filter(|node| node.is_relay()) {
            terrain.relays[relay.index()].counts.excused += 1;
            terrain.relays[relay.index()].strike(now, self.sent_at, EXCUSED_STRIKES);
        }
    }

    /// A node that blames its link, and the neighbour that did not take the packet. One of them may be lying.
    fn link_ends(&self, excused: Option<NodeId>) -> impl Iterator<Item = NodeId> {
        let excused = excused.filter(|_| !self.arrived);
        let next = excused.and_then(|node| self.route.as_ref()?.next(node));
        excused.into_iter().chain(next)
    }

    /// The node that says the packet, or the way back from it, was stopped by a link.
    fn excused(&self, terrain: &Terrain, path: &[NodeId]) -> Option<NodeId> {
        let was_down = |pair: &&[NodeId]| {
            terrain.graph.link(pair[0], pair[1]).is_some_and(|link| terrain.was_down_since(link, self.sent_at))
        };
        let holder = path.last().copied().filter(|&holder| self.has_excuse(holder));
        holder.or_else(|| path.windows(2).find(was_down).map(|pair| pair[0]))
    }
}
