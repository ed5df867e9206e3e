//! Who answers for a packet that is held up, late or lost. All of it is avoidance: it accuses nobody, and fades.

use itertools::Itertools;
use scree_base::{Instant, NodeId, Signed};

use super::flight::{Flight, Role, State};
use super::route::Terrain;
use crate::account::Custody;
use crate::trace::{self, Decision};

/// Doubt that falls on a relay the moment a packet is overdue there. A delivery takes it back.
const OVERDUE_DOUBT: f32 = 0.75;
/// An excuse costs nothing to make and cannot be checked. It lessens the blame, and does not lift it.
const EXCUSED_DOUBT: f32 = 0.4;
/// A relay that has fallen silent looks like a link that is down.
const OUTAGE_DOUBT: f32 = 0.3;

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

/// Why no more was heard of a packet. A pair is the ends of a link, of which either may be lying.
#[derive(Clone, Copy)]
enum Cause {
    /// A link that it came by, or was to leave by, has been reported down.
    Outage([NodeId; 2]),
    /// The last custodian said that it could not pass it on.
    Excuse([NodeId; 2]),
    /// So it did, but a link further on was down, and had filled the relays before it.
    Jam,
    Unexplained,
}

impl Flight {
    /// Returns the relays that are now in doubt.
    pub fn handle_overdue(&mut self, now: Instant, terrain: &mut Terrain) -> Vec<NodeId> {
        self.state = State::Overdue { suspect: None };
        let path = self.path();
        let Some(&holder) = path.last().filter(|_| self.role != Role::Audit) else { return Vec::new() };
        let mut doubts = match self.cause(terrain, &path) {
            Cause::Unexplained => {
                self.state = State::Overdue { suspect: Some(holder).filter(|node| node.is_relay()) };
                vec![(holder, OVERDUE_DOUBT)]
            }
            Cause::Jam => Vec::new(),
            _ if self.arrived => Vec::new(),
            Cause::Excuse(ends) => ends.map(|end| (end, EXCUSED_DOUBT)).into(),
            // One outage makes many packets late, and is one piece of news. Whoever signed for this one was alive.
            Cause::Outage(ends) => {
                let is_news = |end: &NodeId| !terrain.relays[end.index()].is_doubted_since(self.sent_at);
                let weight = |end| if path.contains(&end) { terrain.norms.circumstance_weight() } else { 1.0 };
                ends.into_iter().filter(is_news).map(|end| (end, OUTAGE_DOUBT * weight(end))).collect()
            }
        };
        doubts.retain(|(node, _)| node.is_relay());
        doubts.iter().for_each(|&(relay, share)| terrain.raise_doubt(now, relay, share));
        doubts.into_iter().map(|(relay, _)| relay).collect()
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
                terrain.credit_lane(now, relay, self.sent_at);
            }
        }
        if let State::Overdue { suspect: Some(relay) } = self.state {
            terrain.relays[relay.index()].counts.late += 1;
            terrain.relays[relay.index()].strike(now, self.sent_at, LATE_STRIKES * terrain.norms.circumstance_weight());
        }
        self.state = State::Acknowledged;
        news
    }

    /// Shares out strikes. Returns the custody statement of the relay whose books should be looked at.
    pub fn handle_loss(&mut self, now: Instant, terrain: &mut Terrain) -> Option<Signed<Custody>> {
        self.state = State::Lost;
        let path = self.path();
        // Not when it falls overdue. On busy machines many do, and most on the honest path, which is tried most.
        if let Some(ends) = self.fatal_link(&path).filter(|_| !self.arrived)
            && let Some(link) = terrain.graph.link(ends[0], ends[1])
        {
            terrain.dragnet.handle_failure(now, self.sent_at, ends, link);
        }
        let cause = self.cause(terrain, &path);
        let charged = match (cause, &path[..]) {
            (Cause::Unexplained, &[.., giver, holder]) => Some(([giver, holder], "no more was heard of it")),
            (Cause::Excuse(ends), _) if !self.arrived => Some((ends, "its holder could not pass it on")),
            (Cause::Outage(ends), _) if !self.arrived => Some((ends, "the link was reported down")),
            _ => None,
        };
        if let Some((link, reason)) = charged {
            trace::note(|| Decision::Charge { link, age: now - self.sent_at, reason });
        }
        match cause {
            Cause::Unexplained => self.strike_path(now, terrain, &path),
            Cause::Jam => {}
            _ if self.arrived => {}
            Cause::Excuse(ends) => self.strike_ends(now, terrain, ends, EXCUSED_STRIKES),
            Cause::Outage(ends) => {
                self.strike_ends(now, terrain, ends, EXCUSED_STRIKES * terrain.norms.circumstance_weight())
            }
        }
        let &[.., giver, holder] = &path[..] else { return None };
        let is_on_lane = self.role == Role::Lane && self.route.as_ref()?.relays().contains(&holder);
        let has_reason = self.blocked == Some(holder) || matches!(cause, Cause::Outage(_) | Cause::Jam);
        if is_on_lane && !self.arrived && !has_reason {
            terrain.handle_lane_loss(now, terrain.graph.link(giver, holder)?, holder, self.sent_at);
        }
        self.hop_from(giver).filter(|_| holder.is_relay() && !self.arrived && !self.has_excuse(holder)).cloned()
    }

    /// Relays hold packets for a link that is down until they are full, and then turn more away through no fault of
    /// theirs. Nobody gains by feigning that: the link is avoided, and with it the route.
    pub fn has_outage_beyond(&self, terrain: &Terrain, node: NodeId) -> bool {
        let Some(route) = &self.route else { return false };
        // Bounded, in case two detours lead into each other.
        let onward = std::iter::successors(Some(node), |&node| route.next(node)).take(route.map.exits.len() + 1);
        onward.tuple_windows().any(|(from, to)| self.met_outage(terrain, [from, to]))
    }

    fn strike_path(&self, now: Instant, terrain: &mut Terrain, path: &[NodeId]) {
        let weight = terrain.norms.circumstance_weight();
        let last_two =
            if self.arrived { [weight * SILENCE_STRIKES; 2] } else { [CUSTODIAN_STRIKES, weight * GIVER_STRIKES] };
        let shares = last_two.into_iter().chain(std::iter::repeat(weight * UPSTREAM_STRIKES));
        for (relay, share) in path.iter().rev().zip(shares).filter(|(node, _)| node.is_relay()) {
            terrain.relays[relay.index()].strike(now, self.sent_at, share);
        }
        if let &[.., giver, holder] = path
            && let Some(link) = terrain.graph.link(giver, holder)
        {
            terrain.relays[holder.index()].counts.lost += 1;
            terrain.relays[holder.index()].end_parole();
            terrain.link_mut(link).strike(now, LAST_LINK_STRIKES);
        }
    }

    fn strike_ends(&self, now: Instant, terrain: &mut Terrain, ends: [NodeId; 2], share: f32) {
        for relay in ends.into_iter().filter(|node| node.is_relay()) {
            terrain.relays[relay.index()].counts.excused += 1;
            terrain.relays[relay.index()].strike(now, self.sent_at, share);
        }
    }

    fn cause(&self, terrain: &Terrain, path: &[NodeId]) -> Cause {
        let mut links = self.exit(path).into_iter().chain(path.iter().tuple_windows().map(|(&from, &to)| [from, to]));
        match (links.find(|&ends| self.met_outage(terrain, ends)), self.exit(path)) {
            (Some(ends), _) => Cause::Outage(ends),
            (None, Some(ends @ [holder, next])) if self.has_excuse(holder) => {
                if self.has_outage_beyond(terrain, next) {
                    Cause::Jam
                } else {
                    Cause::Excuse(ends)
                }
            }
            _ => Cause::Unexplained,
        }
    }

    fn met_outage(&self, terrain: &Terrain, [from, to]: [NodeId; 2]) -> bool {
        terrain.graph.link(from, to).is_some_and(|link| terrain.links[link].was_down_since(self.sent_at))
    }

    /// The link that the last custodian blames, or else the one by which the packet came to it.
    fn fatal_link(&self, path: &[NodeId]) -> Option<[NodeId; 2]> {
        match *path {
            [.., giver, holder] if self.blocked != Some(holder) => Some([giver, holder]),
            _ => self.exit(path),
        }
    }

    /// The link that the packet was to take next.
    fn exit(&self, path: &[NodeId]) -> Option<[NodeId; 2]> {
        let holder = *path.last()?;
        Some([holder, self.route.as_ref()?.next(holder)?])
    }
}
