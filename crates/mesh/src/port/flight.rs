//! One packet from the moment it leaves until its fate is known, and who answers for it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use scree_base::{Charter, Instant, NodeId, Signed};

use super::route::{LinkIndex, Route, Terrain};
use super::seal::Ticket;
use crate::account::Custody;
use crate::slide::JITTER;
use crate::wire::{LinkNews, Outcome, PacketId, Report};

/// How the blame for a loss is shared. The last custodian takes most. But a relay can hide the reports of those after
/// it, so each before it takes a little, and one that keeps turning up there is avoided too.
const CUSTODIAN_SHARE: f32 = 1.0;
const LAST_LINK_SHARE: f32 = 0.3;
const GIVER_SHARE: f32 = 0.15;
const UPSTREAM_SHARE: f32 = 0.02;
/// An excuse is usually true, and cannot be checked. It lessens the blame and does not lift it.
const EXCUSED_SHARE: f32 = 0.2;
const LATE_SHARE: f32 = 0.1;
/// How much doubt falls on a relay the moment a packet is overdue there. A delivery takes it back.
const OVERDUE_DOUBT: f32 = 0.75;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Its data is sent again if all such copies of it go missing.
    Lane,
    Scout,
    Flood,
    /// Asks a relay for its record.
    Audit,
}

/// The data that all copies of one body carry.
#[derive(Clone, Debug)]
pub struct Cargo {
    pub number: u64,
    pub range: Range<u64>,
    pub ticket: Option<Ticket>,
}

#[derive(Debug)]
pub struct Flight {
    pub id: PacketId,
    pub role: Role,
    pub cargo: Cargo,
    /// `None` for a flood and on flat ground.
    pub route: Option<Arc<Route>>,
    pub sent_at: Instant,
    pub deadline: Instant,
    pub state: State,
    /// The far end has it, though its own acknowledgement may never come.
    pub arrived: bool,
    hops: Vec<Signed<Custody>>,
    /// Relays that said they could not pass it on.
    excuses: Vec<NodeId>,
    moved_at: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Moving,
    /// No news in time. `suspect` held it then, and had given no reason.
    Overdue {
        suspect: Option<NodeId>,
    },
    /// Kept a little longer, because the far end may acknowledge it again with a newer status.
    Acknowledged,
}

impl Flight {
    pub fn new(now: Instant, id: PacketId, role: Role, cargo: Cargo, route: Option<Arc<Route>>) -> Flight {
        let (hops, excuses) = Default::default();
        let (sent_at, deadline, moved_at) = (now, now, now);
        Flight {
            id,
            role,
            cargo,
            route,
            sent_at,
            deadline,
            state: State::Moving,
            arrived: false,
            hops,
            excuses,
            moved_at,
        }
    }

    pub fn bytes(&self) -> usize {
        (self.cargo.range.end - self.cargo.range.start) as usize
    }

    /// The links on whose windows it counts.
    pub fn links(&self) -> &[LinkIndex] {
        self.route.as_ref().map_or(&[], |route| &route.links)
    }

    /// A packet that is late but still moving is nobody's fault, so the deadline is always for its next step.
    pub fn expect_step(&mut self, now: Instant, terrain: &Terrain, holder: NodeId, delay: Duration) {
        let Some(route) = self.route.as_ref().filter(|_| self.state == State::Moving) else { return };
        let link = route.next(holder).and_then(|next| terrain.graph.link(holder, next));
        let transit = link.map_or(Duration::ZERO, |link| terrain.transit(now, link));
        // By twice the transit and one jitter, the holder has passed it on or says why not.
        self.deadline = now + 2 * transit + JITTER + delay + (2 * JITTER).max(2 * terrain.rtt().deviation);
    }

    pub fn handle_report(&mut self, now: Instant, terrain: &mut Terrain, reporter: NodeId, report: &Report) {
        let Some(route) = self.route.clone().filter(|route| route.next(reporter).is_some()) else { return };
        let is_holder = self.path().last() == Some(&reporter);
        match &report.outcome {
            Outcome::Passed { custody, queued } => {
                let claim = custody.unverified();
                let fits = (claim.packet, claim.giver) == (self.id, reporter) && route.has_exit(reporter, claim.taker);
                if fits && self.hop_from(reporter).is_none() {
                    self.hops.push(custody.clone());
                    self.handle_hop(now, terrain, [reporter, claim.taker], (*queued).into(), is_holder);
                }
            }
            Outcome::Holding if !self.excuses.contains(&reporter) => {
                self.excuses.push(reporter);
                let lag = self.handle_lag(now, terrain, reporter, report);
                if is_holder {
                    self.expect_step(now, terrain, reporter, 2 * terrain.link_rtt() + lag);
                }
            }
            Outcome::Holding => {}
            Outcome::Discarded(_) => {
                self.excuses.extend(Some(reporter).filter(|relay| !self.excuses.contains(relay)));
                self.handle_lag(now, terrain, reporter, report);
                if is_holder && self.state == State::Moving {
                    self.deadline = now;
                }
            }
        }
    }

    /// Returns the relay that it now doubts.
    pub fn handle_overdue(&mut self, now: Instant, terrain: &mut Terrain) -> Option<NodeId> {
        let path = self.path();
        let holder = path.last().copied().filter(|holder| holder.is_relay() && self.role != Role::Audit);
        let suspect = holder.filter(|_| self.excused(terrain, &path).is_none());
        self.state = State::Overdue { suspect };
        suspect.inspect(|&relay| terrain.raise_doubt(now, relay, OVERDUE_DOUBT))
    }

    /// Credits the relays that carried it, and returns whether one of them was not proven before.
    pub fn handle_ack(&mut self, now: Instant, terrain: &mut Terrain, on_trial: bool) -> bool {
        let path = self.path();
        let carriers = path.iter().take(path.len().saturating_sub(1)).filter(|node| node.is_relay());
        let mut news = false;
        for &relay in carriers {
            news |= !terrain.relays[relay.index()].is_proven();
            terrain.credit(now, relay, on_trial);
        }
        if let State::Overdue { suspect: Some(relay) } = self.state {
            terrain.relays[relay.index()].counts.late += 1;
            terrain.relays[relay.index()].strike(now, self.sent_at, LATE_SHARE);
        }
        self.state = State::Acknowledged;
        news
    }

    /// Shares out the blame. Returns the custody statement of the relay whose books should be looked at.
    pub fn handle_loss(&self, now: Instant, terrain: &mut Terrain, charter: &Charter) -> Option<Signed<Custody>> {
        let mut path = self.path();
        // Only now is the signature worth checking. A false one leaves the packet with the relay that showed it.
        let is_genuine = |custody: &Signed<Custody>| {
            charter.keys(custody.unverified().taker).is_some_and(|keys| custody.clone().verify(&keys.signing).is_ok())
        };
        let custody_of_last = |path: &[NodeId]| self.hop_from(path[path.len().checked_sub(2)?]);
        if !is_genuine(custody_of_last(&path)?) {
            path.pop();
        }
        let custody = custody_of_last(&path)?;
        if let Some(excused) = self.excused(terrain, &path) {
            return self.blame_excused(now, terrain, excused);
        }
        let shares = [CUSTODIAN_SHARE, GIVER_SHARE].into_iter().chain(std::iter::repeat(UPSTREAM_SHARE));
        for (relay, share) in path.iter().rev().zip(shares).filter(|(node, _)| node.is_relay()) {
            terrain.relays[relay.index()].strike(now, self.sent_at, share);
        }
        let &[.., giver, holder] = &path[..] else { return None };
        let trust = terrain.relays.get_mut(holder.index()).filter(|_| holder.is_relay())?;
        trust.counts.lost += 1;
        trust.end_parole();
        terrain.strike_link(now, terrain.graph.link(giver, holder)?, LAST_LINK_SHARE);
        (!self.arrived).then(|| custody.clone())
    }

    fn blame_excused(&self, now: Instant, terrain: &mut Terrain, node: NodeId) -> Option<Signed<Custody>> {
        if node.is_relay() && !self.arrived {
            terrain.relays[node.index()].counts.excused += 1;
            if terrain.relays[node.index()].strike(now, self.sent_at, EXCUSED_SHARE) {
                terrain.raise_doubt(now, node, EXCUSED_SHARE);
            }
        }
        None
    }

    fn handle_hop(
        &mut self,
        now: Instant,
        terrain: &mut Terrain,
        [giver, taker]: [NodeId; 2],
        queued: Duration,
        moved: bool,
    ) {
        terrain.relays[giver.index()].counts.passed += 1;
        terrain.relays[taker.index()].counts.taken += 1;
        let Some(link) = terrain.graph.link(giver, taker) else { return };
        if self.role == Role::Lane && self.links().contains(&link) {
            let rtt = terrain.rtt().smoothed;
            terrain.link_mut(link).window.handle_queue(now, queued, self.bytes(), rtt);
            if moved && !terrain.was_down_since(link, self.sent_at) {
                terrain.handle_transit(now, link, now - self.moved_at);
            }
        }
        if moved {
            self.moved_at = now;
            let holder = self.path().pop().unwrap_or(taker);
            self.expect_step(now, terrain, holder, Duration::ZERO);
        }
    }

    /// Returns how far behind the link is that the packet waits for.
    fn handle_lag(&self, now: Instant, terrain: &mut Terrain, reporter: NodeId, report: &Report) -> Duration {
        let next = self.route.as_ref().and_then(|route| route.next(reporter));
        let lagging = report.news.iter().find_map(|news| match *news {
            LinkNews::Up { peer, lag, .. } if Some(peer) == next => {
                Some((terrain.graph.link(reporter, peer)?, lag.into()))
            }
            _ => None,
        });
        let Some((link, lag)) = lagging else { return Duration::ZERO };
        let rtt = terrain.rtt().smoothed;
        terrain.link_mut(link).window.handle_queue(now, lag, 0, rtt);
        rtt.min(lag)
    }

    /// The node that says the packet, or the way back from it, was stopped by a link.
    fn excused(&self, terrain: &Terrain, path: &[NodeId]) -> Option<NodeId> {
        let was_down = |pair: &&[NodeId]| {
            terrain.graph.link(pair[0], pair[1]).is_some_and(|link| terrain.was_down_since(link, self.sent_at))
        };
        let holder = path.last().copied().filter(|holder| self.excuses.contains(holder));
        holder.or_else(|| path.windows(2).find(was_down).map(|pair| pair[0]))
    }

    /// From the origin to the last known custodian.
    fn path(&self) -> Vec<NodeId> {
        let origin = self.route.as_ref().map(|route| route.spine[0]);
        let next = |&node: &NodeId| self.hop_from(node).map(|custody| custody.unverified().taker);
        std::iter::successors(origin, next).take(self.hops.len() + 1).collect()
    }

    fn hop_from(&self, giver: NodeId) -> Option<&Signed<Custody>> {
        self.hops.iter().find(|custody| custody.unverified().giver == giver)
    }
}
