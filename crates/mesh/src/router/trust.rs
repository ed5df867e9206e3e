//! How likely each relay is to betray a load. Only delivered load lowers that *doubt*, so serving probes buys nothing.
//!
//! Three things are learnt from the recent [`Run`]s together: which relays are traitors, how many unknown ones are, and
//! what their [`Habits`] are. So doubt costs next to nothing among harmless relays, a gang that serves for longer is
//! believed only later, and an excuse that it tells often is worth little.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::graph::{GOAL, Renumbering, Vertex};
use super::runs::{Habits, Loss, RUN_PACKETS_MAX, Run, Tally};
use super::tuning::*;
use crate::limits::RUNS_MAX;

#[derive(Debug, Default)]
pub struct Trust {
    /// By vertex.
    relays: Vec<Relay>,
    /// By the serial of their first packet, and that of the latest on each path.
    runs: BTreeMap<u64, Run>,
    latest: BTreeMap<Vec<Vertex>, u64>,
    /// When each link has last had a loss that counted. An endpoint is `None`.
    lost_at: BTreeMap<[Option<Vertex>; 2], f64>,
    pub habits: Habits,
    /// The logarithm of the odds that an unknown relay betrays, against [`TRAITOR_ODDS_FIRST`].
    suspicion: f64,
    /// The share of data that is lost.
    loss: f64,
    now: f64,
    rtt: f64,
    weighed_at: f64,
    /// A loss has yet to be weighed.
    has_news: bool,
    /// What counts as one packet of a stake.
    packet_bytes: f64,
}

#[derive(Clone, Debug, Default)]
struct Relay {
    /// By the runs that are no longer kept, and by all.
    settled: Evidence,
    evidence: Evidence,
    /// These two follow from that.
    doubt: f64,
    risk: f64,
    /// Data that is planned through it and has no fate yet.
    stake_bytes: f64,
}

/// A factor on the odds that a relay is a traitor at some time.
#[derive(Clone, Copy, Debug)]
struct Evidence {
    factor: f64,
    at: f64,
}

/// A packet's run, and its place in that.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    run: u64,
    place: u32,
}

impl Trust {
    pub fn renumber(&mut self, earlier: &Renumbering, later: &Renumbering) {
        earlier.take_vertices(&mut self.relays);
        self.runs.retain(|_, run| {
            run.members.iter_mut().all(|it| later.vertex(it.vertex).map(|new| it.vertex = new).is_some())
        });
        self.latest =
            self.runs.iter().map(|(&id, run)| (run.members.iter().map(|it| it.vertex).collect(), id)).collect();
        self.lost_at.clear();
        self.weigh();
    }

    /// The stream wants this `rate`.
    pub fn advance(&mut self, now: f64, rtt: f64, rate: f64, loss: f64) {
        self.loss = loss;
        (self.now, self.rtt, self.packet_bytes) = (now, rtt, rate.max(PACKET_MIN));
        if now >= self.weighed_at + if self.has_news { 2.0 * SURVEY_INTERVAL } else { IDLE_INTERVAL } {
            self.weigh();
        }
    }

    /// The doubt about an unknown relay.
    pub fn prior(&self) -> f64 {
        chance(self.prior_odds())
    }

    pub fn doubt(&self, vertex: Vertex) -> f64 {
        self.relays[vertex].doubt
    }

    /// The same in a form that adds up along a path.
    pub fn risk(&self, vertex: Vertex) -> f64 {
        self.relays[vertex].risk
    }

    pub fn is_staked(&self, vertex: Vertex) -> bool {
        self.relays[vertex].stake_bytes >= 1.0
    }

    /// The packets that are at risk on it. So what a relay may hold grows as it delivers.
    pub fn exposure(&self, vertex: Vertex) -> f64 {
        let Relay { doubt, stake_bytes, .. } = self.relays[vertex];
        stake_bytes.max(0.0) / self.packet_bytes * doubt * doubt.sqrt().sqrt()
    }

    /// Its doubt if unknown relays had that of [`PRIOR`]. It is for whoever has not learnt what they have.
    pub fn standard_doubt(&self, vertex: Vertex) -> f64 {
        chance(self.relays[vertex].evidence.factor * odds(PRIOR))
    }

    pub fn set_standard_doubt(&mut self, vertex: Vertex, doubt: f64) {
        let evidence = Evidence { factor: odds(doubt.clamp(DOUBT_MIN, 1.0 - DOUBT_MIN)) / odds(PRIOR), at: self.now };
        (self.relays[vertex].settled, self.relays[vertex].evidence, self.weighed_at) = (evidence, evidence, 0.0);
    }

    /// An end was away, so the runs that failed have shown nothing of the relays.
    pub fn forget_stall(&mut self) {
        (self.runs, self.latest) = Default::default();
    }

    pub fn add_stake(&mut self, relays: &[Vertex], bytes: f64) {
        relays.iter().for_each(|&vertex| self.relays[vertex].stake_bytes += bytes);
    }

    /// A packet of data leaves. A trickle proves little however long it lasts, since a pause ends the run.
    pub fn handle_sent(&mut self, serial: u64, relays: Vec<Vertex>) -> Turn {
        let since = self.now - self.rtt.max(2.0 * IDLE_INTERVAL);
        let is_open = |run: &Run| run.sent < RUN_PACKETS_MAX && run.loss.is_none() && run.sent_at > since;
        let id =
            self.latest.get(&relays).copied().filter(|id| self.runs.get(id).is_some_and(is_open)).unwrap_or(serial);
        let run = self.runs.entry(id).or_insert_with(|| Run::new(&relays));
        (run.sent, run.sent_at) = (run.sent + 1, self.now);
        self.latest.insert(relays, id);
        Turn { run: id, place: run.sent - 1 }
    }

    /// Its own acknowledgement has come. It `is_served` if it has kept to its plan and its time.
    pub fn handle_delivered(&mut self, turn: Turn, is_served: bool) {
        if let Some(run) = self.runs.get_mut(&turn.run) {
            run.handle_arrival(turn.place, is_served);
            run.heard_at = if is_served && run.loss.is_none() { self.now } else { run.heard_at };
        }
    }

    /// Any acknowledgement says that it has arrived. Then it was hardly betrayed, whatever its report has said.
    pub fn handle_word(&mut self, serial: u64, turn: Turn) {
        for id in [turn.run, serial] {
            let loss = self.runs.get_mut(&id).and_then(|run| run.loss.as_mut()).filter(|loss| loss.serial == serial);
            loss.into_iter().for_each(|loss| loss.accident = loss.accident.max(PRIOR));
        }
    }

    /// It ends the packet's run. If that has ended, or there is none, the loss counts by itself.
    pub fn handle_loss(&mut self, turn: Option<Turn>, relays: &[Vertex], mut loss: Loss, sent_at: f64) {
        let (now, end) = (self.now, |place: usize| relays.get(place).copied());
        let lost_at = self.lost_at.entry([loss.link.wrapping_sub(1), loss.link].map(end)).or_default();
        // One accident takes all that is under way on its link.
        (*lost_at, loss.accident) = if sent_at < *lost_at { (*lost_at, 1.0) } else { (now, loss.accident) };
        let run = match turn.and_then(|turn| self.runs.get_mut(&turn.run)) {
            Some(run) if run.loss.is_none() => run,
            Some(run) if run.loss.is_some_and(|first| first.link == loss.link) => return,
            _ if loss.accident < 1.0 => self.runs.entry(loss.serial).or_insert_with(|| Run::new(relays)),
            _ => return,
        };
        run.loss.get_or_insert(loss);
        (run.heard_at, self.has_news) = (self.now, true);
    }

    /// Expectation propagation along each relay's history: one pass back in time, and one forward.
    fn weigh(&mut self) {
        let (now, prior_odds) = (self.now, self.prior_odds());
        let (prior, memory) = (chance(prior_odds), RUN_MEMORY.max(2.0 * RECENT_RTTS * self.rtt));
        let excess = self.runs.len().saturating_sub(RUNS_MAX);
        let mut runs = self.runs.iter_mut().filter(|(_, run)| run.heard_at > 0.0).collect_vec();
        runs.sort_by_key(|(_, run)| run.heard_at.to_bits());

        self.relays.iter_mut().for_each(|relay| relay.evidence = Evidence::default());
        for (_, run) in runs.iter_mut().rev() {
            for member in &mut run.members {
                let later = &mut self.relays[member.vertex].evidence;
                member.hindsight = later.as_of(run.heard_at, prior);
                *later = Evidence::new(member.hindsight * member.evidence, run.heard_at);
            }
        }
        self.relays.iter_mut().for_each(|relay| relay.evidence = relay.settled);
        let (mut tally, mut old) = (Tally::default(), Vec::new());
        for (&id, run) in runs {
            for member in &mut run.members {
                let earlier = &mut self.relays[member.vertex].evidence;
                *earlier = Evidence::new(earlier.as_of(run.heard_at, prior), run.heard_at);
                member.doubt = chance(prior_odds * earlier.factor * member.hindsight).clamp(DOUBT_MIN, 1.0 - DOUBT_MIN);
            }
            run.weigh(&self.habits, prior, &mut tally);
            let is_old = run.heard_at < now - memory || old.len() < excess;
            old.extend(is_old.then_some(id));
            for member in &run.members {
                let relay = &mut self.relays[member.vertex];
                relay.evidence = Evidence::new(relay.evidence.factor * member.evidence, run.heard_at);
                relay.settled = if is_old { relay.evidence } else { relay.settled };
            }
        }
        old.into_iter().for_each(|id| _ = self.runs.remove(&id));
        self.runs.retain(|_, run| run.heard_at > 0.0 || run.sent_at > now - FLIGHT_MEMORY - memory);
        self.lost_at.retain(|_, at| *at > now - memory);
        self.latest.retain(|_, id| self.runs.contains_key(id));

        (self.habits, self.has_news, self.weighed_at) = (Habits::new(&tally), false, now);
        self.relays.iter_mut().for_each(|relay| relay.evidence = Evidence::new(relay.evidence.as_of(now, prior), now));
        self.fit_prior();
        let prior_odds = self.prior_odds();
        for relay in self.relays.iter_mut().skip(GOAL + 1) {
            relay.doubt = chance(prior_odds * relay.evidence.factor).min(1.0 - CHANCE_MIN);
            relay.risk = -(1.0 - relay.doubt).ln();
            // A known traitor counts for more, since it teaches nothing either.
            relay.risk += prior_odds * (relay.risk - prior_odds.ln_1p()).max(0.0);
        }
    }

    /// To the mean of the doubts, by one step of Newton's method.
    fn fit_prior(&mut self) {
        let (prior_odds, prior) = (self.prior_odds(), self.prior());
        let surprises = self.relays.iter().map(|relay| chance(prior_odds * relay.evidence.factor) - prior);
        let (sum, squares) = surprises.fold((0.0, 0.0), |(sum, squares), it| (sum + it, squares + it * it));
        let step = (sum - self.suspicion / 2.0) / (1.0 + squares);
        // A gang's excuses must not keep it low while most runs fail.
        let failed = self
            .runs
            .values()
            .filter(|run| run.sent > 0 && run.heard_at > 0.0)
            .map(|run| f64::from(run.loss.is_some()));
        let (failed, all) = failed.fold((0.0, PRIOR_RUNS), |(failed, all), it| (failed + it, all + 1.0));
        let least = odds(
            chance(TRAITOR_ODDS_MAX)
                * (failed / all / FAILED_RUNS_HOSTILE).max(self.loss / LOSS_HOSTILE).min(1.0).powi(3),
        )
        .clamp(CHANCE_MIN, TRAITOR_ODDS_MAX);
        let [least, most] = [least, TRAITOR_ODDS_MAX].map(|odds| (odds / TRAITOR_ODDS_FIRST).ln());
        self.suspicion = (self.suspicion + step.clamp(-0.5, 0.5)).clamp(least, most);
    }

    fn prior_odds(&self) -> f64 {
        TRAITOR_ODDS_FIRST * self.suspicion.exp()
    }
}

impl Evidence {
    fn new(factor: f64, at: f64) -> Evidence {
        Evidence { factor: factor.clamp(DOUBT_MIN, 1.0 / DOUBT_MIN), at }
    }

    /// Relays change sides, so it says less of any other time.
    fn as_of(self, at: f64, prior: f64) -> f64 {
        let redrawn = (at - self.at).abs() / LONG_MEMORY * (prior * self.factor + 1.0 - prior);
        (self.factor + redrawn) / (1.0 + redrawn)
    }
}

impl Default for Evidence {
    fn default() -> Evidence {
        Evidence { factor: 1.0, at: 0.0 }
    }
}

fn odds(chance: f64) -> f64 {
    chance / (1.0 - chance)
}

fn chance(odds: f64) -> f64 {
    odds / (1.0 + odds)
}
