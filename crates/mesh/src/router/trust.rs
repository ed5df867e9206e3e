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
    /// Of those, since every price needs it.
    test_length: f64,
    /// The logarithm of the odds that an unknown relay betrays, against [`TRAITOR_ODDS_FIRST`].
    suspicion: f64,
    now: f64,
    rtt: f64,
    weighed_at: f64,
    /// A loss has yet to be weighed.
    has_news: bool,
}

#[derive(Clone, Debug, Default)]
struct Relay {
    /// By the runs that are no longer kept, and by all.
    settled: Evidence,
    evidence: Evidence,
    /// These two follow from that.
    doubt: f64,
    risk: f64,
    /// The packets of data that it has lately been given.
    stake: f64,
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

    pub fn advance(&mut self, now: f64, rtt: f64) {
        (self.now, self.rtt) = (now, rtt);
        if now >= self.weighed_at + if self.has_news { 2.0 * SURVEY_INTERVAL } else { IDLE_INTERVAL } {
            self.weigh();
        }
    }

    /// The doubt about an unknown relay.
    pub fn prior(&self) -> f64 {
        chance(self.prior_odds())
    }

    /// From 0 to 1: how much it matters that relays are proved. A few traitors do not, nor do those that lose little.
    pub fn wariness(&self) -> f64 {
        let harm = (self.habits.harm / HARM_FULL).min(1.0);
        (self.prior() / WARY_SHARE).min(1.0).powi(3) * harm * harm
    }

    pub fn doubt(&self, vertex: Vertex) -> f64 {
        self.relays[vertex].doubt
    }

    /// The same in a form that adds up along a path.
    pub fn risk(&self, vertex: Vertex) -> f64 {
        self.relays[vertex].risk
    }

    pub fn is_staked(&self, vertex: Vertex) -> bool {
        self.relays[vertex].stake > 1.0
    }

    /// The risk that it betrays the next packet, after those that it has lately had. So a doubtful relay is given no more than
    /// traitors have been seen to serve.
    pub fn exposure(&self, vertex: Vertex) -> f64 {
        let Relay { risk, stake, .. } = self.relays[vertex];
        risk * (stake / self.test_length).min(1.0)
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

    /// A packet of data leaves. A trickle proves little however long it lasts, since a pause ends the run.
    pub fn handle_sent(&mut self, serial: u64, relays: Vec<Vertex>) -> Turn {
        let since = self.now - self.rtt.max(2.0 * IDLE_INTERVAL);
        let is_open = |run: &Run| run.sent < RUN_PACKETS_MAX && run.loss.is_none() && run.sent_at > since;
        let id =
            self.latest.get(&relays).copied().filter(|id| self.runs.get(id).is_some_and(is_open)).unwrap_or(serial);
        let run = self.runs.entry(id).or_insert_with(|| Run::new(&relays));
        (run.sent, run.sent_at) = (run.sent + 1, self.now);
        relays.iter().for_each(|&vertex| self.relays[vertex].stake += 1.0);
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

    /// A packet that was said to be lost has turned up, which makes an accident so much likelier.
    pub fn handle_found(&mut self, serial: u64, turn: Option<Turn>, gain: f64) {
        for id in turn.map(|turn| turn.run).into_iter().filter(|&id| id != serial).chain([serial]) {
            let loss = self.runs.get_mut(&id).and_then(|run| run.loss.as_mut()).filter(|loss| loss.serial == serial);
            loss.into_iter().for_each(|loss| loss.accident = (gain * loss.accident).min(1.0));
        }
    }

    /// It ends the packet's run. If that has ended, or there is none, the loss counts by itself.
    pub fn handle_loss(&mut self, turn: Option<Turn>, relays: &[Vertex], mut loss: Loss, sent_at: f64) {
        // One accident takes all that is under way on its link.
        let link = [loss.link.wrapping_sub(1), loss.link].map(|place| relays.get(place).copied());
        let (now, lost_at) = (self.now, self.lost_at.entry(link).or_default());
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
        runs.sort_by_cached_key(|(_, run)| run.heard_at.to_bits());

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
        let unheard = self.runs.iter().filter(|(_, run)| run.heard_at <= 0.0);
        old.extend(unheard.filter(|(_, run)| run.sent_at <= now - FLIGHT_MEMORY - memory).map(|(&id, _)| id));
        old.into_iter().for_each(|id| self.forget_run(id));
        self.lost_at.retain(|_, at| *at > now - memory);

        let kept = ((self.weighed_at - now) / STAKE_RTTS / self.rtt.max(RTT_FLOOR)).exp();
        self.relays.iter_mut().for_each(|relay| relay.stake *= kept);
        (self.habits, self.has_news, self.weighed_at) = (Habits::new(&tally), false, now);
        self.test_length = self.habits.test_length().into();
        self.relays.iter_mut().for_each(|relay| relay.evidence = Evidence::new(relay.evidence.as_of(now, prior), now));
        self.fit_prior(&tally);
        let prior_odds = self.prior_odds();
        for relay in self.relays.iter_mut().skip(GOAL + 1) {
            relay.doubt = chance(prior_odds * relay.evidence.factor).min(1.0 - CHANCE_MIN);
            relay.risk = -(1.0 - relay.doubt).ln();
            // A known traitor counts for more, since it teaches nothing either.
            relay.risk += prior_odds * (relay.risk - prior_odds.ln_1p()).max(0.0);
        }
    }

    fn forget_run(&mut self, id: u64) {
        let Some(run) = self.runs.remove(&id) else { return };
        let relays = run.members.iter().map(|it| it.vertex).collect_vec();
        if self.latest.get(&relays) == Some(&id) {
            self.latest.remove(&relays);
        }
    }

    /// To the mean of the doubts, by one step of Newton's method.
    fn fit_prior(&mut self, tally: &Tally) {
        let (prior_odds, prior) = (self.prior_odds(), self.prior());
        // The gang chooses whom its reports spare.
        let is_telling = |relay: &&Relay| !(ACQUITTED_ODDS.powf(1.5)..1.0).contains(&relay.evidence.factor);
        let surprises =
            self.relays.iter().filter(is_telling).map(|relay| chance(prior_odds * relay.evidence.factor) - prior);
        let (sum, squares) = surprises.fold((0.0, 0.0), |(sum, squares), it| (sum + it, squares + it * it));
        let step = (sum - self.suspicion / 2.0) / (1.0 + squares);
        // A gang's excuses must not keep it low while most runs fail.
        let share = tally.lost / (tally.lost + tally.passed + 1.0);
        let least = odds(chance(TRAITOR_ODDS_MAX) * (share / FAILED_RUNS_HOSTILE).min(1.0).powi(3));
        let least = least.clamp(CHANCE_MIN, TRAITOR_ODDS_MAX);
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

#[cfg(test)]
mod tests {
    use scree_base::NodeId;

    use super::super::graph::Graph;
    use super::super::runs::Story;
    use super::*;

    /// Of 200 relays, which are the vertices from 2 on.
    struct Mesh {
        trust: Trust,
        serial: u64,
    }

    impl Mesh {
        fn new() -> Mesh {
            let links = (0..200).map(|it| (NodeId::SENDER, NodeId::relay(it)));
            let earlier = Graph::new([NodeId::SENDER, NodeId::RECEIVER], links).renumbering(&Graph::default());
            let mut mesh = Mesh { trust: Trust::default(), serial: 0 };
            mesh.trust.renumber(&earlier, &earlier);
            mesh.wait(LONG_MEMORY);
            mesh
        }

        /// Two relays in three have served so many packets and then failed with that story. Relay 2 leads to each.
        fn among_traitors(patience: u32, story: Story) -> Mesh {
            let mut mesh = Mesh::new();
            for relay in 3..153 {
                mesh.serve(&[2, relay, 201], if relay % 3 == 0 { RUN_PACKETS_MAX } else { patience });
                (relay % 3 > 0).then(|| mesh.lose(&[2, relay, 201], story, if story == Story::Signed { 1 } else { 2 }));
                mesh.wait(10.0);
            }
            mesh.wait(IDLE_INTERVAL);
            mesh
        }

        fn wait(&mut self, time: f64) {
            self.trust.advance(self.trust.now + time, 40.0);
        }

        fn send(&mut self, relays: &[Vertex]) -> Turn {
            self.serial += 1;
            self.trust.handle_sent(self.serial, relays.into())
        }

        fn serve(&mut self, relays: &[Vertex], packets: u32) {
            for _ in 0..packets {
                let turn = self.send(relays);
                self.trust.handle_delivered(turn, true);
            }
        }

        fn lose(&mut self, relays: &[Vertex], story: Story, link: usize) -> Turn {
            let (turn, accident) = (self.send(relays), if story == Story::Outage { 0.01 } else { ACCIDENT_CHANCE });
            self.trust.handle_loss(
                Some(turn),
                relays,
                Loss { serial: self.serial, story, link, accident },
                self.trust.now,
            );
            turn
        }

        fn doubt(&mut self, relay: Vertex) -> f64 {
            (0..3).for_each(|_| self.wait(IDLE_INTERVAL));
            self.trust.doubt(relay)
        }
    }

    #[test]
    fn unknown_relays_are_doubted_as_much_as_others_have_betrayed_whatever_their_story() {
        let mut harmless = Mesh::new();
        (2..152).for_each(|relay| harmless.serve(&[relay], RUN_PACKETS_MAX));
        assert!(harmless.doubt(199) < 0.03);
        for story in [Story::Signed, Story::Outage] {
            let mut hostile = Mesh::among_traitors(2, story);
            let doubts = [199, 150, 151].map(|relay| hostile.doubt(relay));
            assert!((0.55..0.75).contains(&doubts[0]) && doubts[1] < 0.05 && doubts[2] > 0.9, "{story:?} {doubts:?}");
        }
    }

    #[test]
    fn a_run_counts_only_beyond_what_traitors_have_served() {
        let [hasty, patient] = [2, 20].map(|patience| {
            let mut mesh = Mesh::among_traitors(patience, Story::Signed);
            mesh.serve(&[199], 10);
            (mesh.doubt(199), mesh.trust.habits.test_length())
        });
        assert!(hasty.0 < 0.1 && patient.0 > 0.5 && [hasty.1, patient.1] == [3, 23], "{hasty:?} {patient:?}");
    }

    #[test]
    fn many_short_runs_prove_no_more_than_one() {
        let mut mesh = Mesh::among_traitors(20, Story::Signed);
        (160..190).for_each(|relay| _ = mesh.lose(&[2, relay, 201], Story::Signed, 1));
        for _ in 0..10 {
            mesh.serve(&[199], 5);
            mesh.wait(100.0);
        }
        assert!(mesh.doubt(199) > 0.5, "{}", mesh.doubt(199));
    }

    #[test]
    fn what_is_served_after_a_gap_proves_nothing() {
        let mut mesh = Mesh::among_traitors(2, Story::Signed);
        mesh.send(&[199]);
        mesh.serve(&[199], 20);
        assert!(mesh.doubt(199) > 0.5);
    }

    #[test]
    fn a_framed_relay_is_cleared_once_its_accuser_has_failed_elsewhere() {
        let mut mesh = Mesh::among_traitors(2, Story::Signed);
        mesh.serve(&[198, 199, 201], 2);
        mesh.lose(&[198, 199, 201], Story::Broken, 1);
        let framed = mesh.doubt(199);
        mesh.serve(&[2, 198, 201], 2);
        mesh.lose(&[2, 198, 201], Story::Signed, 1);
        assert!(mesh.doubt(199) < framed - 0.03 && mesh.doubt(198) > 0.95, "{framed} {}", mesh.doubt(199));
    }

    /// All but the first are repeats on the same link, which an accident would explain.
    #[test]
    fn further_losses_never_clear_a_traitor() {
        let mut mesh = Mesh::among_traitors(2, Story::Signed);
        let paths = (160..190).map(|relay| [2, 199, relay]).collect_vec();
        paths.iter().for_each(|path| mesh.serve(path, 2));
        let (turns, sent_at) = (paths.iter().map(|path| mesh.send(path)).collect_vec(), mesh.trust.now);
        mesh.wait(100.0);
        for ((path, turn), serial) in paths.iter().zip(turns).zip(mesh.serial + 1..) {
            let loss = Loss { serial, story: Story::Signed, link: 1, accident: ACCIDENT_CHANCE };
            mesh.trust.handle_loss(Some(turn), path, loss, sent_at);
        }
        assert!(mesh.doubt(199) > 0.9, "{}", mesh.doubt(199));
    }

    #[test]
    fn a_loss_that_turns_up_after_all_leaves_a_proof_standing() {
        let mut mesh = Mesh::among_traitors(2, Story::Signed);
        mesh.serve(&[2, 199, 201], 10);
        let turn = mesh.lose(&[2, 199, 201], Story::Signed, 1);
        assert!(mesh.doubt(199) > 0.5);
        mesh.trust.handle_found(mesh.serial, Some(turn), f64::INFINITY);
        assert!(mesh.doubt(199) < 0.1, "{}", mesh.doubt(199));
    }
}
