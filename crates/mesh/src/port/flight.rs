//! One packet from the moment it leaves until its fate is known.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use scree_base::{Charter, Instant, NodeId, Signed};

use super::outbox::length;
use super::route::{LinkIndex, Route, Terrain, queue_target};
use super::seal::Ticket;
use crate::account::Custody;
use crate::limits::FLAT_NOTE_BYTES;
use crate::slide::JITTER;
use crate::wire::{LinkNews, Note, Outcome, PacketId, Report};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Its data is sent again if all such copies of it go missing.
    Lane,
    Scout,
    /// Empty, and sent only for the news that it brings back.
    Sounding,
    Flood,
    /// Asks a relay for its record.
    Audit,
}

/// The data that all copies of one body carry.
#[derive(Clone, Debug)]
pub struct Cargo {
    /// Of the first packet made of it, which also names it.
    pub first_serial: u64,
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
    /// How much each neighbour has sent back about it.
    note_bytes: BTreeMap<NodeId, u32>,
    /// The last of them that named a reason: its link was down, or its neighbour full.
    pub blocked: Option<NodeId>,
    met_refusal: bool,
    moved_at: Instant,
    genuine_holder: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Moving,
    /// No news in time. `suspect` held it then, and had given no reason.
    Overdue {
        suspect: Option<NodeId>,
    },
    /// Blame has been shared out. It is kept for what it can still teach if it was only in a long queue.
    Lost,
    /// Kept a little longer, because the far end may acknowledge it again with a newer status.
    Acknowledged,
}

/// The link that a reporter was meant to take, and what is known of it.
struct Step {
    ends: [NodeId; 2],
    link: LinkIndex,
    news: Option<LinkNews>,
    /// How much longer the report took than over an idle link.
    lag: Duration,
}

impl Flight {
    pub fn new(now: Instant, id: PacketId, role: Role, cargo: Cargo, route: Option<Arc<Route>>) -> Flight {
        let (hops, excuses, note_bytes) = Default::default();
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
            note_bytes,
            blocked: None,
            met_refusal: false,
            moved_at,
            genuine_holder: None,
        }
    }

    pub fn bytes(&self) -> usize {
        length(&self.cargo.range)
    }

    /// The links on whose windows it counts.
    pub fn links(&self) -> &[LinkIndex] {
        self.route.as_ref().map_or(&[], |route| &route.links)
    }

    /// Whether the note is one that an honest neighbour could still have passed back. No other is worth any work.
    pub fn pay_for_note(&mut self, from: NodeId, note: &Note) -> bool {
        let budget_bytes = match &self.route {
            Some(route) if route.has_exit(route.spine[0], from) => route.map.note_bytes,
            None if self.role == Role::Lane => FLAT_NOTE_BYTES,
            _ => return false,
        };
        let spent_bytes = self.note_bytes.entry(from).or_default();
        *spent_bytes = spent_bytes.saturating_add(note.weight_bytes());
        *spent_bytes <= budget_bytes
    }

    /// A packet that is late but still moving is nobody's fault, so the deadline is always for its next step.
    pub fn expect_step(&mut self, now: Instant, terrain: &Terrain, holder: NodeId, delay: Duration) {
        let Some(route) = self.route.as_ref().filter(|_| self.state == State::Moving) else { return };
        let link = route.next(holder).and_then(|next| terrain.graph.link(holder, next));
        let transit = link.map_or(Duration::ZERO, |link| terrain.transit(now, link));
        // By twice the transit and one jitter, the holder has passed it on or says why not.
        self.deadline = now + 2 * transit + JITTER + delay + (2 * JITTER).max(2 * terrain.norms.rtt().deviation);
    }

    /// Returns the link of the spine that the packet could not take in good time, if that is what the report says.
    pub fn handle_report(
        &mut self,
        now: Instant,
        terrain: &mut Terrain,
        reporter: NodeId,
        report: &Report,
    ) -> Option<LinkIndex> {
        let route = self.route.clone()?;
        let next = route.next(reporter)?;
        let (link, is_holder) = (terrain.graph.link(reporter, next)?, self.path().last() == Some(&reporter));
        let news = report.news.iter().copied().find(|news| news.peer() == next);
        // By our own clock. A relay could otherwise make an honest neighbour look narrow, at no cost to itself.
        let lag = (now - self.moved_at).saturating_sub(terrain.links[link].idle(&terrain.norms));
        let step = Step { ends: [reporter, next], link, news, lag };
        if step.is_full() {
            self.met_refusal = true;
            terrain.dragnet.handle_failure(now, self.sent_at, step.ends, link);
        }
        let is_held_up = match &report.outcome {
            Outcome::Passed { custody, queued } => {
                let claim = custody.unverified();
                let fits = (claim.packet, claim.giver) == (self.id, reporter) && route.has_exit(reporter, claim.taker);
                if !fits || self.hop_from(reporter).is_some() {
                    return None;
                }
                self.hops.push(custody.clone());
                let queued = Some(lag.min((*queued).into())).filter(|&queued| step.is_narrow(terrain, queued));
                self.handle_hop(now, terrain, [reporter, claim.taker], queued.unwrap_or_default(), is_holder);
                let is_on_lane = self.role == Role::Lane && route.spine.contains(&reporter);
                if claim.taker != next && is_on_lane && step.is_open() {
                    terrain.handle_false_news(now, link, reporter, self.sent_at);
                }
                claim.taker != next
            }
            Outcome::Holding => is_holder && self.handle_excuse(now, terrain, &step, false),
            Outcome::Discarded(_) => is_holder && self.handle_excuse(now, terrain, &step, true),
        };
        // Without news the link is still being dialled, which says nothing against it.
        (is_held_up && news.is_some()).then(|| {
            self.handle_hindrance(now, terrain, &step);
            link
        })
    }

    /// Forgets the last step if the custody statement for it is forged, which leaves the packet with whoever showed it.
    /// Signatures are worth checking only once somebody is to be blamed. The origin has seen the first step for itself,
    /// and a holder that has made an excuse has owned up to its own.
    pub fn check_custody(&mut self, charter: &Charter) {
        let &[_, .., giver, holder] = &self.path()[..] else { return };
        let is_genuine = |custody: &Signed<Custody>| {
            charter.accepted_keys(holder).any(|keys| custody.clone().verify(&keys.signing).is_ok())
        };
        let is_known = self.genuine_holder == Some(holder) || self.has_excuse(holder);
        if !is_known && !self.hop_from(giver).is_some_and(is_genuine) {
            self.hops.retain(|custody| custody.unverified().giver != giver);
            self.excuses.retain(|&relay| relay != giver);
            return;
        }
        self.genuine_holder = Some(holder);
    }

    /// Its route, if it went the whole spine without being held up.
    pub fn clear_run(&self) -> Option<&Arc<Route>> {
        let is_clear = self.state == State::Moving && self.excuses.is_empty() && !self.met_refusal;
        self.route.as_ref().filter(|route| is_clear && self.path() == route.spine)
    }

    /// As far as reports have come in.
    pub fn kept_to_spine(&self) -> bool {
        self.route.as_ref().is_some_and(|route| route.spine.starts_with(&self.path()))
    }

    pub fn has_excuse(&self, relay: NodeId) -> bool {
        self.excuses.contains(&relay)
    }

    /// Returns false if it only repeats an earlier one.
    fn handle_excuse(&mut self, now: Instant, terrain: &Terrain, step: &Step, gave_up: bool) -> bool {
        let (holder, is_repeat) = (step.ends[0], self.has_excuse(step.ends[0]));
        if step.is_full() || matches!(step.news, Some(LinkNews::Down { .. })) {
            self.blocked = Some(holder);
        }
        if is_repeat && !gave_up {
            return false;
        }
        self.excuses.extend(Some(holder).filter(|_| !is_repeat));
        let lag = if matches!(step.news, Some(LinkNews::Up { .. })) { step.lag } else { Duration::ZERO };
        self.expect_step(
            now,
            terrain,
            holder,
            2 * terrain.norms.slow_link_rtt() + lag.min(terrain.norms.rtt().smoothed),
        );
        if gave_up && self.state == State::Moving {
            self.deadline = now;
        }
        true
    }

    fn handle_hindrance(&self, now: Instant, terrain: &mut Terrain, step: &Step) {
        let queued = step.lag.max(queue_target(terrain.norms.rtt().smoothed));
        if self.role == Role::Lane && matches!(step.news, Some(LinkNews::Down { .. })) {
            terrain.handle_lane_outage(now, step.ends, self.sent_at);
        } else if self.has_outage_beyond(terrain, step.ends[1]) {
            return;
        } else if self.role == Role::Lane && step.is_narrow(terrain, queued) {
            terrain.handle_queue(now, (step.link, step.ends[1]), queued, 0);
        }
        if step.is_full() {
            terrain.handle_refusal(now, step.link, step.ends[1]);
        }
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
        if let Some(link) = terrain.graph.link(giver, taker).filter(|link| self.links().contains(link)) {
            terrain.handle_queue(now, (link, taker), queued, self.bytes());
            if moved && !terrain.links[link].was_down_since(self.sent_at) {
                let (observed, on_lane) = ((now - self.moved_at, self.bytes()), self.role == Role::Lane);
                terrain.update_link(link, |link, norms| link.handle_transit(now, norms, observed, on_lane));
            }
        }
        if moved {
            self.moved_at = now;
            let holder = self.path().pop().unwrap_or(taker);
            self.expect_step(now, terrain, holder, Duration::ZERO);
        }
    }

    /// From the origin to the last known custodian.
    pub fn path(&self) -> Vec<NodeId> {
        let origin = self.route.as_ref().map(|route| route.spine[0]);
        let next = |&node: &NodeId| self.hop_from(node).map(|custody| custody.unverified().taker);
        std::iter::successors(origin, next).take(self.hops.len() + 1).collect()
    }

    pub fn hop_from(&self, giver: NodeId) -> Option<&Signed<Custody>> {
        self.hops.iter().find(|custody| custody.unverified().giver == giver)
    }
}

impl Step {
    fn is_open(&self) -> bool {
        matches!(self.news, Some(LinkNews::Up { is_full: false, .. }))
    }

    fn is_full(&self) -> bool {
        matches!(self.news, Some(LinkNews::Up { is_full: true, .. }))
    }

    /// Whether a wait of `queued` came of giving it too much.
    fn is_narrow(&self, terrain: &Terrain, queued: Duration) -> bool {
        self.is_full() || terrain.links[self.link].explains(&terrain.norms, queued)
    }
}
