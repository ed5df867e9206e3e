//! A group of three in which a member whose disk has stalled votes without a sync, and may then crash and forget that.
//!
//! Each vote and each append is a step of its own, and a deposed leader goes on. One disk at a time may be emptied.

use crate::search::{Model, Outcome};

pub const LOSS: &str = "a leader commits a log that lacks what was committed";

const SEATS: [usize; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Whole,
    /// Such a vote goes to any candidate.
    ComparesNothing,
    /// A member's word counts although its disk has stalled, for a majority of votes as for a commit.
    CountsLikeAnyOther,
}

#[derive(Debug)]
pub struct Stalls {
    pub rule: Rule,
    /// How many campaigns there are.
    pub terms: u8,
    pub restarts: u8,
}

/// The term of each entry, and the campaign that it was won in.
type Log = Vec<(u8, u8)>;

#[derive(Clone, Default, Hash)]
struct Image {
    term: u8,
    log: Log,
}

#[derive(Clone, Copy, Hash)]
struct Grant {
    is_synced: bool,
    was_current: bool,
    /// The incarnation that gave it.
    still_runs: bool,
}

#[derive(Clone, Default, Hash)]
enum Role {
    #[default]
    Follower,
    /// With the incarnations that it has asked.
    Candidate { campaign: u8, asked: [bool; 3], grants: [Option<Grant>; 3] },
    /// With the incarnations that have elected it cold.
    Leader { electors: [bool; 3] },
}

#[derive(Clone, Default, Hash)]
struct Member {
    memory: Image,
    /// What its disk has, while that is stalled.
    stalled: Option<Image>,
    is_current: bool,
    /// Known only to the checker.
    is_emptied: bool,
    role: Role,
}

#[derive(Clone, Default, Hash)]
pub struct State {
    members: [Member; 3],
    committed: Log,
    campaigns: u8,
    restarts: u8,
    has_proposed: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Campaign(usize),
    Vote { candidate: usize, voter: usize },
    Win(usize),
    Propose(usize),
    Append { leader: usize, follower: usize },
    StallOrResume(usize),
    Restart { seat: usize, is_emptied: bool },
}

impl Model for Stalls {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        let member = Member { memory: Image { term: 1, log: vec![(1, 0)] }, is_current: true, ..Member::default() };
        let mut members = SEATS.map(|_| member.clone());
        members[0].role = Role::Leader { electors: [false; 3] };
        State { members, committed: member.memory.log, campaigns: 1, ..State::default() }
    }

    fn steps(&self, state: &State) -> Vec<Step> {
        let mut steps = Vec::new();
        for (seat, member) in state.members.iter().enumerate() {
            let others = || SEATS.into_iter().filter(move |&other| other != seat);
            steps.push(Step::StallOrResume(seat));
            steps.extend((state.campaigns < self.terms && member.stalled.is_none()).then_some(Step::Campaign(seat)));
            if state.restarts < self.restarts {
                let may_empty = others().all(|other| !state.members[other].is_emptied);
                steps.extend([false, may_empty].map(|is_emptied| Step::Restart { seat, is_emptied }));
            }
            match member.role {
                Role::Follower => {}
                Role::Candidate { asked, .. } => {
                    steps.extend(others().filter(|&it| asked[it]).map(|voter| Step::Vote { candidate: seat, voter }));
                    steps.extend(member.stalled.is_none().then_some(Step::Win(seat)));
                }
                Role::Leader { .. } => {
                    steps.extend(others().map(|follower| Step::Append { leader: seat, follower }));
                    steps.extend((!state.has_proposed).then_some(Step::Propose(seat)));
                }
            }
        }
        steps
    }

    fn take(&self, before: &State, step: Step) -> Outcome<State> {
        let mut state = before.clone();
        match step {
            Step::Campaign(seat) => {
                state.members[seat].memory.term += 1;
                state.members[seat].role =
                    Role::Candidate { campaign: state.campaigns, asked: [true; 3], grants: [None; 3] };
                state.campaigns += 1;
            }
            Step::Vote { candidate, voter } => self.vote(&mut state, candidate, voter),
            Step::Win(seat) => state.members[seat].tally(),
            Step::Propose(seat) => {
                let log = &mut state.members[seat].memory.log;
                log.push(*log.last().expect("it has its first entry"));
                state.has_proposed = true;
            }
            Step::Append { leader, follower } => self.append(&mut state, leader, follower)?,
            Step::StallOrResume(seat) => {
                let Member { stalled, memory, .. } = &mut state.members[seat];
                *stalled = stalled.is_none().then(|| memory.clone());
            }
            Step::Restart { seat, is_emptied } => state.restart(seat, is_emptied),
        }
        Ok(state)
    }
}

impl Stalls {
    fn counts_as_synced(&self, member: &Member) -> bool {
        member.stalled.is_none() || self.rule == Rule::CountsLikeAnyOther
    }

    fn vote(&self, state: &mut State, candidate: usize, seat: usize) {
        let [candidate, voter] = state.members.get_disjoint_mut([candidate, seat]).expect("they differ");
        if candidate.memory.term <= voter.memory.term {
            return;
        }
        (voter.memory.term, voter.role) = (candidate.memory.term, Role::Follower);
        let is_blind = voter.stalled.is_some() && self.rule == Rule::ComparesNothing;
        if let Role::Candidate { grants, .. } = &mut candidate.role
            && (is_blind || rank(&voter.disk().log) <= rank(&candidate.memory.log))
        {
            let is_synced = self.counts_as_synced(voter);
            grants[seat] = Some(Grant { is_synced, was_current: voter.is_current && is_synced, still_runs: true });
        }
    }

    /// A follower that does not count is current once it has an entry that the other two have committed since its start.
    fn append(&self, state: &mut State, leader: usize, seat: usize) -> Outcome<()> {
        if !self.acknowledges(state, leader, seat) {
            return Ok(());
        }
        let Role::Leader { electors } = state.members[leader].role else { unreachable!("only a leader appends") };
        let third = SEATS.iter().sum::<usize>() - leader - seat;
        let [counts, third_counts] = [seat, third].map(|it| state.members[it].is_current || electors[it]);
        let has_majority = counts || third_counts && self.acknowledges(state, leader, third);
        if has_majority && self.counts_as_synced(&state.members[leader]) {
            let log = &state.members[leader].memory.log;
            state.committed = log.starts_with(&state.committed).then(|| log.clone()).ok_or(LOSS)?;
            for seat in [leader, seat] {
                (state.members[seat].is_current, state.members[seat].is_emptied) = (true, false);
            }
        }
        Ok(())
    }

    fn acknowledges(&self, state: &mut State, leader: usize, seat: usize) -> bool {
        let [leader, follower] = state.members.get_disjoint_mut([leader, seat]).expect("they differ");
        let follows = follower.memory.term <= leader.memory.term;
        if follows {
            (follower.memory, follower.role) = (leader.memory.clone(), Role::Follower);
        }
        follows && self.counts_as_synced(follower)
    }
}

impl State {
    fn restart(&mut self, seat: usize, is_emptied: bool) {
        let member = &self.members[seat];
        let memory = if is_emptied { Image::default() } else { member.disk().clone() };
        self.members[seat] = Member { memory, is_emptied: is_emptied || member.is_emptied, ..Member::default() };
        self.restarts += 1;
        for other in &mut self.members {
            match &mut other.role {
                Role::Follower => {}
                Role::Candidate { asked, grants, .. } => {
                    asked[seat] = false;
                    grants[seat].iter_mut().for_each(|grant| grant.still_runs = false);
                }
                Role::Leader { electors } => electors[seat] = false,
            }
        }
    }
}

impl Member {
    fn disk(&self) -> &Image {
        self.stalled.as_ref().unwrap_or(&self.memory)
    }

    fn tally(&mut self) {
        let Role::Candidate { campaign, grants, .. } = self.role else { return };
        let given = || grants.iter().flatten();
        let is_warm = self.is_current && given().any(|grant| grant.was_current);
        if is_warm || given().count() == 2 && given().any(|grant| grant.is_synced) {
            let electors = grants.map(|grant| !is_warm && grant.is_some_and(|it| it.is_synced && it.still_runs));
            self.role = Role::Leader { electors };
            self.memory.log.push((self.memory.term, campaign));
        }
    }
}

fn rank(log: &Log) -> (u8, usize) {
    (log.last().map_or(0, |entry| entry.0), log.len())
}
