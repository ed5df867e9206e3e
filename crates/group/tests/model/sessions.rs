//! Sessions between two groups, when a corrupt relay can join any sender's leader, deposed or not, to any receiver.
//!
//! Each group is taken for one machine that commits atomically. A deposed leader runs on with what it knew, and can
//! neither commit nor finish a ReadIndex. A receiver's site can be emptied, or replaced while the old one runs on.

use crate::search::{Model, Outcome};

pub const STALE_SESSION: &str = "a receiver catches up to less than was output before it asked";
pub const STALE_END: &str = "a reader is told an end before what was output";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Whole,
    /// A leader opens a session by its ballot, and commits nothing.
    SessionIsNotCommitted,
    /// A leader echoes at once.
    NoReadIndex,
    /// A ReadIndex will do that began before the question arrived.
    EarlierReadIndex,
}

#[derive(Debug)]
pub struct Sessions {
    pub rule: Rule,
    pub leaders: usize,
    pub receivers: usize,
    pub messages: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct Leader {
    end: u8,
    receiver: Option<usize>,
    has_question: bool,
    is_confirmed: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Receiver {
    end: u8,
    leader: Option<usize>,
    /// What had been output anywhere when it drew its challenge, and when its reader asked for the end.
    output_at_challenge: u8,
    output_at_question: Option<u8>,
}

#[derive(Clone, Hash)]
pub struct State {
    /// Only the last one leads in fact.
    leaders: Vec<Leader>,
    receivers: Vec<Receiver>,
    output: u8,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Accept,
    Elect,
    ReplaceReceiver,
    EmptyReceiver(usize),
    Open(usize, usize),
    Deliver(usize, usize),
    Ask(usize, usize),
    ReadIndex,
    Echo(usize, usize),
}

impl Model for Sessions {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State { leaders: vec![Leader::default()], receivers: vec![Receiver::default()], output: 0 }
    }

    fn steps(&self, state: &State) -> Vec<Step> {
        let (mut steps, newest) = (vec![Step::ReadIndex], state.leaders.len() - 1);
        steps.extend((state.leaders[newest].end < self.messages).then_some(Step::Accept));
        steps.extend((state.leaders.len() < self.leaders).then_some(Step::Elect));
        steps.extend((state.receivers.len() < self.receivers).then_some(Step::ReplaceReceiver));
        for (to, receiver) in state.receivers.iter().enumerate() {
            steps.push(Step::EmptyReceiver(to));
            for (from, leader) in state.leaders.iter().enumerate() {
                let may_commit = from == newest || self.rule == Rule::SessionIsNotCommitted;
                steps.extend((may_commit && receiver.leader <= Some(from)).then_some(Step::Open(from, to)));
                if (leader.receiver, receiver.leader) == (Some(to), Some(from)) {
                    let may_echo = leader.has_question && (leader.is_confirmed || self.rule == Rule::NoReadIndex);
                    steps.extend([Step::Deliver(from, to), Step::Ask(from, to)]);
                    steps.extend(may_echo.then_some(Step::Echo(from, to)));
                }
            }
        }
        steps
    }

    fn take(&self, before: &State, step: Step) -> Outcome<State> {
        let (mut state, newest) = (before.clone(), before.leaders.len() - 1);
        let State { leaders, receivers, output } = &mut state;
        let empty = Receiver { output_at_challenge: *output, ..Receiver::default() };
        match step {
            Step::Accept => leaders[newest].end += 1,
            Step::Elect => leaders.push(Leader { end: leaders[newest].end, ..Leader::default() }),
            Step::ReplaceReceiver => receivers.push(empty),
            Step::EmptyReceiver(at) => receivers[at] = empty,
            Step::Open(from, to) if leaders[from].end < receivers[to].output_at_challenge => return Err(STALE_SESSION),
            Step::Open(from, to) => {
                leaders[from] = Leader { receiver: Some(to), has_question: false, ..leaders[from] };
                receivers[to] = Receiver { end: receivers[to].end, leader: Some(from), ..empty };
            }
            Step::Deliver(from, to) => {
                (receivers[to].end, *output) = (leaders[from].end, leaders[from].end.max(*output))
            }
            Step::Ask(from, to) => {
                (receivers[to].output_at_question, leaders[from].has_question) = (Some(*output), true);
                leaders[from].is_confirmed &= self.rule == Rule::EarlierReadIndex;
            }
            Step::ReadIndex => leaders[newest].is_confirmed = true,
            Step::Echo(from, to) if Some(leaders[from].end) < receivers[to].output_at_question => {
                return Err(STALE_END);
            }
            Step::Echo(from, to) => (receivers[to].output_at_question, leaders[from].has_question) = (None, false),
        }
        Ok(state)
    }
}
