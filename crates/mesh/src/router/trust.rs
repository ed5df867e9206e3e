//! How likely each relay is to betray a load. Only delivered load lowers that *doubt*, so serving probes buys nothing.
//!
//! The evidence comes in *runs*: the packets of data that one path delivers in a row. Two things are learnt from the runs
//! that end: how many unknown relays betray, and how long a run they serve first. So doubt costs next to nothing among
//! harmless relays, and a gang that serves for longer is believed only later.

use std::collections::BTreeMap;

use itertools::Itertools;
use scree_base::Meter;

use super::graph::{GOAL, Renumbering, Vertex};
use super::tuning::*;

/// A run rises by a *level* with its first packet, and by two each time that it doubles. This one is a proof.
const TOP: usize = 11;
const DOUBT_MIN: f64 = CHANCE_MIN * CHANCE_MIN * CHANCE_MIN;

#[derive(Debug)]
pub struct Trust {
    /// By vertex.
    relays: Vec<Relay>,
    /// By their relays.
    runs: BTreeMap<Vec<Vertex>, Run>,
    /// The odds that an unknown relay betrays.
    prior_odds: f64,
    /// How much recent runs have moved those.
    surprises: f64,
    /// The share of the recent failed runs that reached each level.
    survival: [f64; TOP + 1],
    /// The share of data that is lost. While that is high, a run that passes says little of other relays.
    loss: f64,
    now: f64,
    faded_at: f64,
    rtt: f64,
    /// What counts as one packet of a run, or of a stake.
    packet_bytes: f64,
}

#[derive(Clone, Debug)]
struct Relay {
    /// The factor on the prior odds. The next two follow from it.
    evidence: f64,
    doubt: f64,
    risk: f64,
    /// Data that is planned through it and has no fate yet.
    stake_bytes: f64,
    /// What it has lately delivered, on all paths.
    bytes: Meter,
}

#[derive(Debug)]
struct Run {
    /// The doubts about its relays when it began, and the share of them that is left.
    before: Vec<f64>,
    left: f64,
    /// The chance that none of them betrays. They stand or fall together, so it is more than their doubts suggest.
    soundness: f64,
    packets: f64,
    bytes: Meter,
    level: usize,
    began_at: f64,
    heard_at: f64,
}

/// A packet was lost.
pub struct Betrayal {
    /// On which it is said to be lost.
    pub link: [Vertex; 2],
    /// Each with the chance that it would have brought about such a report, if it is a traitor.
    pub suspects: Vec<(Vertex, f64)>,
    /// The same for a path without one.
    pub accident: f64,
    /// If it was data: the relays of its plan.
    pub run: Option<Vec<Vertex>>,
    pub sent_at: f64,
    /// From 0 to 1. A lone loss that parity has covered says little of what unknown relays would cost.
    pub harm: f64,
}

impl Default for Trust {
    fn default() -> Trust {
        let (relays, runs, now, faded_at, rtt) = Default::default();
        let (prior_odds, survival) = (TRAITOR_ODDS_FIRST, [1.0; TOP + 1]);
        Trust { relays, runs, prior_odds, surprises: 0.0, loss: 0.0, survival, now, faded_at, rtt, packet_bytes: 1.0 }
    }
}

impl Default for Relay {
    fn default() -> Relay {
        Relay { evidence: 1.0, doubt: 0.0, risk: 0.0, stake_bytes: 0.0, bytes: Meter::default() }
    }
}

impl Trust {
    pub fn renumber(&mut self, earlier: &Renumbering, later: &Renumbering) {
        earlier.take_vertices(&mut self.relays);
        let renumber = |(relays, run): (Vec<Vertex>, Run)| {
            Some((relays.into_iter().map(|vertex| later.vertex(vertex)).collect::<Option<_>>()?, run))
        };
        self.runs = std::mem::take(&mut self.runs).into_iter().filter_map(renumber).collect();
        self.fade(0.0);
    }

    /// The stream wants this `rate`, and loses that share.
    pub fn advance(&mut self, now: f64, rtt: f64, rate: f64, loss: f64) {
        self.loss = loss;
        (self.now, self.rtt, self.packet_bytes) = (now, rtt, (rate * PROOF_PACKET_TIME).max(1.0));
        if now >= self.faded_at + IDLE_INTERVAL {
            // The first call comes long after 0.
            let elapsed = Some(std::mem::replace(&mut self.faded_at, now)).filter(|&at| at > 0.0).map(|at| now - at);
            self.fade(1.0 - (-elapsed.unwrap_or(0.0) / LONG_MEMORY).exp());
            self.runs.retain(|_, run| now - run.heard_at < UPTIME_PRIOR.max(RECENT_RTTS * rtt));
        }
    }

    /// The doubt about an unknown relay.
    pub fn prior(&self) -> f64 {
        chance(self.prior_odds)
    }

    pub fn doubt(&self, vertex: Vertex) -> f64 {
        self.relays[vertex].doubt
    }

    /// The same in a form that adds up along a path. A known traitor counts for more, since it teaches nothing either.
    pub fn risk(&self, vertex: Vertex) -> f64 {
        let Relay { risk, evidence, .. } = self.relays[vertex];
        if evidence > 1.0 { risk + self.prior_odds * (risk - self.prior_odds.ln_1p()) } else { risk }
    }

    /// The chance that none of these betrays.
    pub fn soundness(&self, relays: &[Vertex]) -> f64 {
        relays.iter().map(|&vertex| 1.0 - self.doubt(vertex)).product()
    }

    /// The packets that are at risk on it. So what a relay may hold grows as it delivers.
    pub fn exposure(&self, vertex: Vertex) -> f64 {
        let Relay { doubt, stake_bytes, .. } = self.relays[vertex];
        stake_bytes.max(0.0) / self.packet_bytes.max(PACKET_MIN) * doubt * doubt.sqrt().sqrt()
    }

    /// Its doubt if unknown relays had that of [`PRIOR`]. It is for whoever has not learnt what they have.
    pub fn standard_doubt(&self, vertex: Vertex) -> f64 {
        chance(self.relays[vertex].evidence * odds(PRIOR))
    }

    pub fn set_standard_doubt(&mut self, vertex: Vertex, doubt: f64) {
        self.set_evidence(vertex, odds(doubt.min(1.0 - CHANCE_MIN)) / odds(PRIOR));
    }

    /// An end was away, so the runs that failed have shown nothing of the relays.
    pub fn forget_stall(&mut self) {
        let Trust { prior_odds, surprises, survival, .. } = Trust::default();
        (self.prior_odds, self.surprises, self.survival) = (prior_odds, surprises, survival);
        self.runs.clear();
    }

    pub fn add_stake(&mut self, relays: &[Vertex], bytes: f64) {
        relays.iter().for_each(|&vertex| self.relays[vertex].stake_bytes += bytes);
    }

    /// The path over these relays has delivered a packet of data in time.
    pub fn handle_delivered(&mut self, relays: Vec<Vertex>, sent_at: f64, bytes: f64) {
        let mut run = self.runs.remove(&relays).unwrap_or_else(|| self.begin(&relays, sent_at));
        if sent_at >= run.began_at {
            // A trickle proves nothing however long it lasts.
            let memory = self.memory();
            run.bytes.add(self.now, memory, bytes);
            relays.iter().for_each(|&vertex| self.relays[vertex].bytes.add(self.now, memory, bytes));
            (run.packets, run.heard_at) = (run.packets + 1.0, self.now);
            let load = run.packets.min(SMALL_PACKETS + run.bytes.latest() / self.packet_bytes);
            let level = level_at(load).max(run.level);
            let (served, soundness) = (self.served(level) / self.served(run.level), self.soundness(&relays));
            let (soundness, total) =
                (soundness.max(run.soundness), served + (1.0 - served) * soundness.max(run.soundness));
            let kept = if run.level == TOP { PROVED_CLEARING } else { served / total };
            relays.iter().for_each(|&vertex| self.set_doubt(vertex, self.doubt(vertex) * kept));
            if level == TOP && run.level < TOP {
                let expected = run.before.iter().sum::<f64>().min(1.0);
                self.learn_prior(-expected * (1.0 - self.loss / LOSS_FAILING).max(0.0));
            }
            (run.level, run.soundness, run.left) = (level, soundness / total, run.left * kept);
        }
        self.runs.insert(relays, run);
    }

    pub fn handle_betrayal(&mut self, Betrayal { link, suspects, accident, run, sent_at, harm }: Betrayal) {
        let Some(relays) = run else {
            self.blame(&suspects, accident);
            return;
        };
        let run = self.runs.remove(&relays).unwrap_or_else(|| self.begin(&relays, sent_at));
        let is_unproved = run.level < TOP && sent_at >= run.began_at;
        let accused = suspects.iter().filter(|(_, chance)| *chance == 1.0).map(|&(vertex, _)| vertex).collect_vec();
        // It forfeits what it has earned.
        for (&vertex, &before) in relays.iter().zip(&run.before).filter(|_| is_unproved) {
            let doubt = self.doubt(vertex);
            self.set_doubt(vertex, doubt + (1.0 - accident) * ((doubt / run.left).min(before) - doubt).max(0.0));
        }
        let guilt = harm * (1.0 - accident) * self.blame(&suspects, accident);
        if is_unproved {
            self.acquit(&relays, &link, guilt);
            // It may have been the load of other paths that the traitor did not bear.
            let bytes = accused.iter().map(|&vertex| self.relays[vertex].bytes.get(self.now, self.memory()));
            let reached = run.level.max(level_at(bytes.fold(0.0, f64::max) / self.packet_bytes));
            self.learn_failure(&run.before, reached, guilt);
        }
        // What was under way with it belongs to no run.
        let next = self.begin(&relays, self.now);
        self.runs.insert(relays, next);
    }

    /// By Bayes' rule. Returns the chance that one of them has done it.
    fn blame(&mut self, suspects: &[(Vertex, f64)], accident: f64) -> f64 {
        // Even one that has just delivered may have changed sides since.
        let least = TURNED_SHARE * self.prior();
        let doubts = suspects.iter().map(|&(vertex, _)| self.doubt(vertex).max(least)).collect_vec();
        let innocence: f64 = suspects.iter().zip(&doubts).map(|((_, chance), doubt)| 1.0 - doubt * chance).product();
        let silence = innocence * (1.0 - accident);
        for (&(vertex, chance), doubt) in suspects.iter().zip(doubts) {
            let cleared = (1.0 - silence / (1.0 - doubt * chance)) / (1.0 - silence);
            self.set_doubt(vertex, 1.0 - (1.0 - self.doubt(vertex)) * cleared);
        }
        (1.0 - innocence) / (1.0 - silence)
    }

    /// Had another relay of a failed path been a traitor too, the report might have been about that one. So a search
    /// keeps what nobody has accused, and replaces the rest.
    fn acquit(&mut self, relays: &[Vertex], accused: &[Vertex], guilt: f64) {
        let traitors: f64 = relays.iter().map(|&vertex| self.doubt(vertex)).sum();
        for &vertex in relays.iter().filter(|vertex| !accused.contains(vertex)) {
            let (evidence, others) = (self.relays[vertex].evidence, (traitors - self.doubt(vertex)).max(1.0));
            self.set_evidence(vertex, (evidence * (1.0 - guilt / (1.0 + others))).max(evidence.min(ACQUITTED_ODDS)));
        }
    }

    fn learn_failure(&mut self, doubts: &[f64], reached: usize, guilt: f64) {
        let soundness: f64 = doubts.iter().map(|doubt| 1.0 - doubt).product();
        let surprise = doubts.iter().sum::<f64>() * soundness / (1.0 - soundness).max(DOUBT_MIN);
        self.learn_prior(guilt * surprise.min(1.0));
        for (level, share) in self.survival.iter_mut().enumerate() {
            *share += guilt * (1.0 - soundness) / FAILED_RUNS * (f64::from(level <= reached) - *share);
        }
    }

    /// A run has shown so many more traitors than were expected.
    fn learn_prior(&mut self, surprise: f64) {
        // The first few say most.
        let step = PRIOR_STEP * (1.0 + FAILED_RUNS / 4.0 / (1.0 + self.surprises));
        self.surprises += surprise.abs();
        self.prior_odds = (self.prior_odds * (step * surprise).exp()).clamp(CHANCE_MIN, TRAITOR_ODDS_MAX);
    }

    fn memory(&self) -> f64 {
        PROOF_MEMORY.max(RECENT_RTTS * self.rtt)
    }

    fn begin(&self, relays: &[Vertex], began_at: f64) -> Run {
        let (before, soundness) = (relays.iter().map(|&vertex| self.doubt(vertex)).collect(), self.soundness(relays));
        let (packets, bytes, level) = Default::default();
        Run { before, left: 1.0, soundness, packets, bytes, level, began_at, heard_at: self.now }
    }

    /// The chance that a path with a traitor serves up to that level. Some may be more patient than any so far.
    fn served(&self, level: usize) -> f64 {
        let rest = (packets_at(TOP) - packets_at(level)) / (packets_at(TOP) - 1.0);
        (rest * (CHANCE_MIN + (1.0 - CHANCE_MIN) * self.survival[level])).max(CHANCE_MIN / FAILED_RUNS)
    }

    /// Relays change sides.
    fn fade(&mut self, share: f64) {
        self.prior_odds = (self.prior_odds * (1.0 - share)).max(CHANCE_MIN);
        self.surprises *= 1.0 - share;
        for vertex in GOAL + 1..self.relays.len() {
            let doubt = chance(self.relays[vertex].evidence * self.prior_odds);
            self.set_doubt(vertex, doubt + (self.prior() - doubt) * share);
        }
    }

    fn set_evidence(&mut self, vertex: Vertex, evidence: f64) {
        self.set_doubt(vertex, chance(evidence * self.prior_odds));
    }

    fn set_doubt(&mut self, vertex: Vertex, doubt: f64) {
        let (relay, doubt) = (&mut self.relays[vertex], doubt.clamp(DOUBT_MIN, 1.0 - CHANCE_MIN));
        (relay.evidence, relay.doubt, relay.risk) = (odds(doubt) / self.prior_odds, doubt, -(1.0 - doubt).ln());
    }
}

fn level_at(packets: f64) -> usize {
    ((1.0 + 2.0 * packets.log2()) as usize).min(TOP)
}

/// That take a run beyond this level.
fn packets_at(level: usize) -> f64 {
    (level as f64 / 2.0).exp2()
}

fn odds(chance: f64) -> f64 {
    chance / (1.0 - chance)
}

fn chance(odds: f64) -> f64 {
    odds / (1.0 + odds)
}

#[cfg(test)]
mod tests {
    use scree_base::NodeId;

    use super::super::graph::Graph;
    use super::*;

    const RATE: f64 = 40_000.0;

    /// Of 200 relays, which are the vertices from 2 on.
    fn trust() -> Trust {
        let graph =
            Graph::new([NodeId::SENDER, NodeId::RECEIVER], (0..200).map(|it| (NodeId::SENDER, NodeId::relay(it))));
        let (mut trust, earlier) = (Trust::default(), graph.renumbering(&Graph::default()));
        trust.renumber(&earlier, &earlier);
        trust.advance(LONG_MEMORY, 40.0, RATE, 0.0);
        trust
    }

    /// The relay delivers so many packets, this far apart.
    fn serve(trust: &mut Trust, relay: Vertex, packets: u32, gap: f64) {
        for _ in 0..packets {
            trust.advance(trust.now + gap, 40.0, RATE, 0.0);
            trust.handle_delivered(vec![relay], trust.now, RATE * PROOF_PACKET_TIME);
        }
    }

    fn betray(trust: &mut Trust, relay: Vertex) {
        let (suspects, run) = (vec![(relay, 1.0)], Some(vec![relay]));
        let (link, sent_at) = ([0, relay], trust.now);
        trust.handle_betrayal(Betrayal { link, suspects, accident: ACCIDENT_CHANCE, run, sent_at, harm: 1.0 });
    }

    /// Two relays in three have served so many packets and then failed, and the others have been proved.
    fn among_traitors(patience: u32) -> Trust {
        let mut trust = trust();
        for relay in 2..152 {
            serve(&mut trust, relay, if relay % 3 == 0 { 50 } else { patience }, 0.1);
            (relay % 3 > 0).then(|| betray(&mut trust, relay));
        }
        trust
    }

    #[test]
    fn unknown_relays_are_doubted_as_much_as_others_have_betrayed() {
        let mut harmless = trust();
        (2..152).for_each(|relay| serve(&mut harmless, relay, 50, 0.1));
        let [harmless, hostile] = [harmless, among_traitors(2)].map(|trust| trust.doubt(199));
        assert!(harmless < 0.03 && (0.55..0.75).contains(&hostile), "{harmless} {hostile}");
    }

    #[test]
    fn a_run_counts_only_beyond_what_traitors_have_served() {
        let [hasty, patient] = [2, 20].map(|patience| {
            let mut trust = among_traitors(patience);
            serve(&mut trust, 199, 10, 0.1);
            trust.doubt(199)
        });
        assert!(hasty < 0.15 && patient > 0.45, "{hasty} {patient}");
    }

    #[test]
    fn a_trickle_proves_nothing_and_a_load_does() {
        let [trickle, load] = [50.0, 2.0].map(|gap| {
            let mut trust = among_traitors(20);
            serve(&mut trust, 199, 100, gap);
            trust.doubt(199)
        });
        assert!(trickle > 0.4 && load < 0.01, "{trickle} {load}");
    }

    #[test]
    fn a_run_that_fails_forfeits_what_its_other_relays_have_earned() {
        let mut trust = among_traitors(2);
        (0..10).for_each(|_| trust.handle_delivered(vec![198, 199], trust.now, RATE));
        let earned = trust.doubt(199);
        let (suspects, run, sent_at) = (vec![(198, 1.0)], Some(vec![198, 199]), trust.now);
        trust.handle_betrayal(Betrayal {
            link: [0, 198],
            suspects,
            accident: ACCIDENT_CHANCE,
            run,
            sent_at,
            harm: 1.0,
        });
        assert!(earned < 0.3 && trust.doubt(199) > 0.4 && trust.doubt(198) > 0.95, "{earned} {:?}", trust.relays[199]);
    }
}
