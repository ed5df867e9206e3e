//! The evidence on which relays are trusted. A *run* is the packets of data that are sent in a row on one path.
//!
//! A run says something of all its relays together. So it is kept for a while, and weighed again as more is learnt of
//! each of them and of the traitors' [`Habits`].

use std::array::from_fn;

use super::graph::Vertex;
use super::tuning::*;

/// A run has reached a *level* once it has delivered so many packets without a gap.
const LENGTHS: [u32; 13] = [0, 1, 2, 3, 4, 6, 8, 11, 16, 23, 32, 45, RUN_PACKETS_MAX];
const LEVELS: usize = LENGTHS.len();
pub const RUN_PACKETS_MAX: u32 = u64::BITS;

const STORIES: usize = Story::Broken as usize + 1;

#[derive(Debug, Default)]
pub struct Run {
    pub members: Vec<Member>,
    pub sent: u32,
    /// A bit for each packet: that has arrived, and that has also kept to its plan and its time.
    arrived: u64,
    served: u64,
    pub loss: Option<Loss>,
    /// When it last had a packet, and news.
    pub sent_at: f64,
    pub heard_at: f64,
}

#[derive(Debug)]
pub struct Member {
    pub vertex: Vertex,
    /// Factors on the odds that it is a traitor: from this run, and from all later ones.
    pub evidence: f64,
    pub hindsight: f64,
    /// The chance of that without this run.
    pub doubt: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct Loss {
    pub serial: u64,
    pub story: Story,
    /// The link of the plan that the story is about. Link `n` leads to the member `n`.
    pub link: usize,
    /// The chance that honest relays would have brought it about.
    pub accident: f64,
}

/// What is said of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Story {
    /// It was down or slow.
    Outage,
    /// The packet has left the plan there.
    Detour,
    /// It worked, and its downstream node is said to have signed for the packet or is not.
    Signed,
    Unsigned,
    /// None is: the packet came too late to be of use, and relays can show the wait on any link.
    Late,
    /// The report is cut short or altered there.
    Broken,
}

/// How traitors behave, as far as the recent runs show it.
#[derive(Debug)]
pub struct Habits {
    /// The chance that a path with one reaches each level.
    survival: [f64; LEVELS],
    /// The share of its losses that it tells each [`Story`] of.
    stories: [f64; STORIES],
    /// The share of its packets that it loses.
    pub harm: f64,
}

/// What runs have shown of that, each by the chance that it had a traitor.
#[derive(Default)]
pub struct Tally {
    /// Runs by their level: all, and those that have failed.
    ended: [f64; LEVELS],
    failed: [f64; LEVELS],
    /// Whoever was on them: those that no accident is known to have ended, and those that the usual traitor would have.
    pub lost: f64,
    pub passed: f64,
    /// Packets: all, and those that are missing from failed runs.
    sent: f64,
    missing: f64,
    stories: [f64; STORIES],
}

impl Run {
    pub fn new(relays: &[Vertex]) -> Run {
        let member = |&vertex| Member { vertex, evidence: 1.0, hindsight: 1.0, doubt: 0.0 };
        Run { members: relays.iter().map(member).collect(), ..Run::default() }
    }

    pub fn handle_arrival(&mut self, place: u32, is_served: bool) {
        self.arrived |= 1 << place;
        self.served |= u64::from(is_served) << place;
    }

    /// Finds each member's evidence from the doubts about the others, by Bayes' rule.
    pub fn weigh(&mut self, habits: &Habits, prior: f64, tally: &mut Tally) {
        match self.loss {
            Some(loss) => self.weigh_failure(loss, habits, prior, tally),
            None => self.weigh_service(habits, prior, tally),
        }
    }

    fn weigh_service(&mut self, habits: &Habits, prior: f64, tally: &mut Tally) {
        let (level, soundness) = (self.level(), self.soundness());
        let survival = habits.survival[level];
        let likelihood = |soundness: f64| soundness + (1.0 - soundness) * survival;
        for member in &mut self.members {
            member.set_evidence(survival / likelihood(soundness / (1.0 - member.doubt)), prior, survival);
        }
        // Only later runs can show that this one had a traitor. Else honest relays would pass for ever more patient ones.
        let known = (self.members.iter().filter(|it| it.hindsight > 2.0).map(|it| it.doubt).fold(prior, f64::max)
            - prior)
            / (1.0 - prior);
        let weight = (1.0 - soundness / likelihood(soundness)) * known;
        tally.ended[level] += weight;
        tally.sent += weight * f64::from(self.arrived.count_ones());
        tally.passed += 1.0 - (1.0 - HAZARD_PRIOR).powi(level as i32);
    }

    fn weigh_failure(&mut self, loss: Loss, habits: &Habits, prior: f64, tally: &mut Tally) {
        let (level, soundness) = (self.level(), self.soundness());
        let survival = habits.survival[level];
        let failing =
            if self.sent == 0 { HAZARD_PRIOR } else { survival - habits.survival.get(level + 1).unwrap_or(&0.0) };
        let fit = |place: usize| habits.stories[loss.story as usize] * loss.fit(place);
        // The gang chooses which of its members the report points to.
        let betrayal = |doubts: &[f64]| {
            let traitors: f64 = doubts.iter().sum();
            failing * doubts.iter().enumerate().map(|(place, it)| it * fit(place) / (1.0 + traitors - it)).sum::<f64>()
        };
        // An accident befalls paths with a traitor too, if it has served so far.
        let mishap = |soundness: f64| loss.accident * (1.0 - soundness) * survival;
        // Even a relay that has just delivered may have changed sides since.
        let turned = |place: usize| TURN_CHANCE * prior * fit(place);
        let mut doubts = Vec::from_iter(self.members.iter().map(|it| it.doubt));
        let otherwise = loss.accident + (0..doubts.len()).map(turned).sum::<f64>();
        for (place, member) in self.members.iter_mut().enumerate() {
            let [if_traitor, if_honest] = [1.0, 0.0].map(|doubt| {
                doubts[place] = doubt;
                betrayal(&doubts)
            });
            doubts[place] = member.doubt;
            let if_traitor = if_traitor + mishap(0.0) + soundness * turned(place) / member.doubt;
            let others = soundness / (1.0 - member.doubt);
            let if_honest = if_honest + mishap(others) + others * (otherwise - turned(place));
            member.set_evidence(if_traitor / if_honest, prior, survival.min(ACQUITTED_ODDS));
        }
        let guilt = betrayal(&doubts) / (betrayal(&doubts) + mishap(soundness) + soundness * otherwise);
        tally.stories[loss.story as usize] += guilt;
        if self.sent > 0 {
            tally.ended[level] += guilt;
            tally.failed[level] += guilt;
            tally.sent += guilt * f64::from(self.sent);
            tally.missing += guilt * f64::from(self.sent - self.arrived.count_ones());
            tally.lost += 1.0 - loss.accident;
        }
    }

    /// The chance that none of its members is a traitor.
    fn soundness(&self) -> f64 {
        self.members.iter().map(|it| 1.0 - it.doubt).product()
    }

    /// Only what was served before the first gap counts.
    fn level(&self) -> usize {
        let length = (self.served & self.arrived & !self.arrived.wrapping_add(1)).count_ones();
        LENGTHS.partition_point(|&least| least <= length) - 1
    }
}

impl Member {
    /// It leaves at least this `share` of an unknown relay's odds. Many small signs prove no more than one.
    fn set_evidence(&mut self, evidence: f64, prior: f64, share: f64) {
        self.evidence = evidence.max((share * prior / (1.0 - prior) * (1.0 - self.doubt) / self.doubt).min(1.0));
    }
}

impl Loss {
    /// The chance that the story is about this link, if that member tells it. One before the link can forge the report,
    /// and one after it can answer too late.
    fn fit(&self, member: usize) -> f64 {
        let [before, upstream, downstream, after] = match self.story {
            Story::Outage | Story::Unsigned => [0.03, 0.8, 0.15, 0.0],
            Story::Detour => [0.03, 0.75, 0.15, 0.03],
            Story::Signed => [0.03, 0.2, 0.65, 0.05],
            Story::Late => [0.2; 4],
            Story::Broken => [0.03, 0.5, 0.5, 0.0],
        };
        match member as isize - self.link as isize {
            ..-1 => before,
            -1 => upstream,
            0 => downstream,
            1.. => after,
        }
    }
}

impl Habits {
    pub fn new(tally: &Tally) -> Habits {
        let (mut survival, mut reached) = ([1.0; LEVELS], tally.ended.iter().sum::<f64>());
        for level in 0..LEVELS - 1 {
            // A run that was merely left at a level says nothing of it.
            reached = (reached - tally.ended[level]).max(0.0);
            let hazard =
                (tally.failed[level] + HAZARD_PRIOR * PRIOR_RUNS) / (tally.failed[level] + reached + PRIOR_RUNS);
            survival[level + 1] = survival[level] * (1.0 - hazard);
        }
        let told = |story: usize| tally.stories[story] + PRIOR_STORIES / STORIES as f64;
        let stories = from_fn(|story| told(story) / (0..STORIES).map(told).sum::<f64>());
        let harm = (tally.missing + HARM_FULL * MEAN_PACKETS / 4.0) / (tally.sent + MEAN_PACKETS / 4.0);
        Habits { survival, stories, harm }
    }

    /// The packets within which nearly all paths with a traitor fail.
    pub fn test_length(&self) -> u32 {
        LENGTHS[self.survival.iter().position(|&share| share < TEST_SURVIVAL).unwrap_or(LEVELS - 1)]
    }
}

impl Default for Habits {
    fn default() -> Habits {
        Habits::new(&Tally::default())
    }
}
