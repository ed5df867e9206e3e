//! A sender group of three whose folders rot, go back or are mistaken, and what its members' anchors make of that.
//!
//! An entry is its term. Two logs with the same entries up to a place have the same digest there.

use crate::search::{Model, Outcome};

pub const SILENT_LOSS: &str = "an accepted entry is gone, and is not named";
pub const NEEDLESS_LOSS: &str = "an accepted entry is gone, though it and all before it were intact at some member";
pub const FALSE_ALARM: &str = "the log counts as old, and has all that was committed";

const SEATS: [usize; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Whole,
    AcceptsBeforeTheLabels,
    OneLabelIsEnough,
    LabelsWhatIsSynced,
    KeepsStrandedEntries,
    KeepsDeadTails,
    RanksByAnyTerm,
}

#[derive(Debug)]
pub struct Restores {
    pub rule: Rule,
    pub terms: u8,
    pub entries: usize,
}

type Log = Vec<u8>;
type Rank = (u8, usize);

#[derive(Clone, Default, Hash)]
struct Member {
    log: Log,
    /// The entries after this one are stranded.
    damaged: Option<usize>,
    /// Its folder has won a term without the far end, and that counts. By the whole rules it does not.
    has_idle_term: bool,
    label: Rank,
}

#[derive(Clone, Default, Hash)]
pub struct State {
    members: [Member; 3],
    leader: Option<usize>,
    term: u8,
    committed: Log,
    accepted: usize,
    /// How many members have met their fates. The whole site is down from the first on.
    struck: usize,
    has_lost_an_anchor: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Elect(usize),
    Propose,
    Replicate(usize),
    Label(usize),
    Strike { kept: usize, damaged: Option<usize>, has_idle_term: bool, loses_anchor: bool },
    ElectCold(usize),
}

impl Model for Restores {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State) -> Vec<Step> {
        let Some(next) = state.members.get(state.struck) else { return SEATS.map(Step::ElectCold).into() };
        let mut steps = Vec::new();
        for kept in 0..=next.log.len() {
            for damaged in (0..kept).map(Some).chain([None]) {
                for loses_anchor in [false, !state.has_lost_an_anchor] {
                    steps.extend([false, self.rule == Rule::RanksByAnyTerm].map(|has_idle_term| Step::Strike {
                        kept,
                        damaged,
                        has_idle_term,
                        loses_anchor,
                    }));
                }
            }
        }
        if state.struck == 0 {
            steps.extend(SEATS.map(Step::Elect).into_iter().filter(|_| state.term < self.terms));
            if let Some(leader) = state.leader {
                steps.extend(SEATS.map(Step::Replicate).into_iter().chain(SEATS.map(Step::Label)));
                steps.extend((state.members[leader].log.len() < self.entries).then_some(Step::Propose));
            }
        }
        steps
    }

    fn take(&self, state: &State, step: Step) -> Outcome<State> {
        let mut next = state.clone();
        let leaders = state.leader.map_or(&[][..], |leader| &state.members[leader].log);
        match step {
            Step::Elect(seat) if state.has_majority(|it| rank(&it.log) <= rank(&state.members[seat].log)) => {
                (next.leader, next.term) = (Some(seat), state.term + 1);
                next.members[seat].log.push(next.term);
            }
            Step::Elect(_) => {}
            Step::Propose => next.members[state.leader.expect("only a leader proposes")].log.push(state.term),
            Step::Replicate(seat) => {
                let length = (shared(leaders, &state.members[seat].log) + 1).min(leaders.len());
                next.members[seat].log = leaders[..length].into();
            }
            Step::Label(seat) => {
                let noted =
                    if self.rule == Rule::LabelsWhatIsSynced { &state.members[seat].log } else { &state.committed };
                next.members[seat].label = rank(noted);
            }
            Step::Strike { kept, damaged, has_idle_term, loses_anchor } => {
                let Member { log, label, .. } = &state.members[state.struck];
                let label = if loses_anchor { Rank::default() } else { *label };
                next.members[state.struck] = Member { log: log[..kept].into(), damaged, has_idle_term, label };
                (next.leader, next.struck) = (None, state.struck + 1);
                next.has_lost_an_anchor |= loses_anchor;
            }
            Step::ElectCold(seat) => self.judge_cold_election(state, seat)?,
        }
        self.commit_and_accept(&mut next);
        Ok(next)
    }
}

impl Restores {
    fn commit_and_accept(&self, state: &mut State) {
        let Some(log) = state.leader.map(|leader| state.members[leader].log.clone()) else { return };
        for length in state.committed.len() + 1..=log.len() {
            if log[length - 1] == state.term && state.has_majority(|it| it.log.starts_with(&log[..length])) {
                state.committed = log[..length].into();
            }
        }
        let mut labelled = state.members.each_ref().map(|member| member.label.1);
        labelled.sort();
        state.accepted = match self.rule {
            Rule::AcceptsBeforeTheLabels => state.committed.len(),
            Rule::OneLabelIsEnough => labelled[2],
            _ => labelled[1],
        };
    }

    /// It needs every vote, and gets each only once it has taken that voter's stranded entries.
    fn judge_cold_election(&self, state: &State, seat: usize) -> Outcome<()> {
        let damaged = state.members.iter().filter(|it| rank(&it.log).0 > rank(it.readable()).0);
        let best = damaged.filter(|_| self.rule != Rule::KeepsDeadTails).max_by_key(|it| rank(&it.log).0);
        let is_replaced = |index, term| best.is_some_and(|best| best.replaces(index, term));
        // Any member may have been a candidate, and have dropped those.
        let front = |it: &Member| -> Log {
            let entries = it.readable().iter().copied().enumerate();
            let is_dead = entries.clone().next_back().is_some_and(|(index, term)| is_replaced(index, term));
            entries.take_while(|&(index, term)| !(is_dead && is_replaced(index, term))).map(|(_, term)| term).collect()
        };
        let mut log = front(&state.members[seat]);
        let givers = || state.members.iter().filter(|_| self.rule != Rule::KeepsStrandedEntries);
        while let Some(entry) = givers().find_map(|it| {
            it.entry_after(&log).filter(|&term| it.readable().len() < log.len() && !is_replaced(log.len(), term))
        }) {
            log.push(entry);
        }
        let weight = |it: &Member, log: &[u8]| (it.has_idle_term, rank(log));
        if state.members.iter().any(|voter| weight(voter, &front(voter)) > weight(&state.members[seat], &log)) {
            return Ok(());
        }
        let (kept, label) = (shared(&log, &state.committed), state.members.iter().map(|it| it.label).max());
        let named_through = label.filter(|&label| label > rank(&log)).map(|label| label.1);
        let is_intact = |it: &Member| it.entry_after(&log[..kept]) == Some(state.committed[kept]);
        // If all folders with the committing term have gone back, a dead tail can win without any rot.
        let unrotted = state.members.iter().map(|it| &it.log).max_by_key(|log| rank(log)).expect("there are three");
        let is_due = self.terms <= 2 || shared(unrotted, &state.committed) > kept;
        if kept < state.accepted && named_through < Some(state.accepted) {
            Err(SILENT_LOSS)
        } else if kept < state.accepted && state.members.iter().any(is_intact) && is_due {
            Err(NEEDLESS_LOSS)
        } else if kept == state.committed.len() && named_through.is_some() {
            Err(FALSE_ALARM)
        } else {
            Ok(())
        }
    }
}

impl State {
    fn has_majority(&self, counts: impl Fn(&Member) -> bool) -> bool {
        self.members.iter().filter(|member| counts(member)).count() > SEATS.len() / 2
    }
}

impl Member {
    fn readable(&self) -> &[u8] {
        &self.log[..self.damaged.unwrap_or(self.log.len())]
    }

    /// It tells only where its terms began after the damage, and the term before that.
    fn replaces(&self, index: usize, term: u8) -> bool {
        let (first, last) = (rank(self.readable()).0, rank(&self.log).0);
        let own = self.log.get(index).copied().unwrap_or(last);
        term < last && if own > first { term != own } else { term > first }
    }

    /// If that is intact.
    fn entry_after(&self, log: &[u8]) -> Option<u8> {
        self.log.strip_prefix(log)?.first().copied().filter(|_| self.damaged != Some(log.len()))
    }
}

fn rank(log: &[u8]) -> Rank {
    (log.last().copied().unwrap_or(0), log.len())
}

fn shared(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(one, other)| one == other).count()
}
