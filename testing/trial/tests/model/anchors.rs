//! A second model, of what the anchors are for: one end has two machines, and any data folder may be lost at any time.
//!
//! It takes the handshake as given, so that sessions follow each other in order. It uses the product's [`Lineage`].

use scree_stream::wire::{Generation, Lineage};
use stateright::{Checker, Model, Property};

use crate::parts::Log;
use crate::{End, check};

const SESSIONS: u32 = 5;
const MESSAGES: u8 = 3;
const LOSSES: u8 = 3;

struct Anchors {
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    NoComparison,
    /// An old folder joins a generation before it has caught up.
    JoinsAtOnce,
    /// Batches do not wait for the sender's anchor.
    SendsEarly,
    /// Nor for the receiver's.
    TakesEarly,
    /// The sender does not wait for the receiver's folder.
    AnchorsEarly,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// The first sender, the first receiver, and a standby for `doubled`.
    machines: [Machine; 3],
    doubled: End,
    session: Option<Session>,
    output: Log,
    /// The last two machines to have had two copies, less those that have lost a disk or been passed over since.
    current: [bool; 3],
    has_stopped_needlessly: bool,
    sessions: u32,
    messages: u8,
    losses: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    log: Option<Log>,
    lineage: Lineage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Session {
    ends: [usize; 2],
    head: usize,
    is_far_old: bool,
}

/// Each is one sync. A crash is the same as a new session.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Meet { with_standby: bool },
    Lose(usize),
    Join(End),
    Anchor(End),
    Submit,
    Deliver,
}

impl Model for Anchors {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let founded = Machine { log: Some(Log::default()), ..Machine::default() };
        let state = |doubled| State {
            machines: [founded, founded, Machine::default()],
            doubled,
            session: None,
            output: Log::default(),
            current: [true, true, false],
            has_stopped_needlessly: false,
            sessions: 0,
            messages: 0,
            losses: 0,
        };
        vec![state(End::Sender), state(End::Receiver)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let meetings = [true, false].map(|with_standby| Action::Meet { with_standby });
        actions.extend(meetings.into_iter().filter(|_| state.sessions < SESSIONS));
        actions.extend((0..3).map(Action::Lose).filter(|_| state.losses < LOSSES));
        actions
            .extend([End::Sender, End::Receiver].into_iter().flat_map(|end| [Action::Join(end), Action::Anchor(end)]));
        actions.extend((state.messages < MESSAGES).then_some(Action::Submit));
        actions.push(Action::Deliver);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Meet { with_standby } => self.meet(&mut next, with_standby),
            Action::Lose(machine) => {
                next.machines[machine].log.take()?;
                next.machines[machine].lineage.folder = Generation::default();
                next.session.take_if(|session| session.ends.contains(&machine));
                (next.current[machine], next.losses) = (false, next.losses + 1);
            }
            _ => self.go_on(&mut next, action)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no session goes on without all that was output", |_, state: &State| {
                let log = |session: Session| state.machines[session.ends[0]].log.unwrap_or_default();
                state.session.is_none_or(|session| state.output.is_prefix_of(log(session)))
            }),
            Property::always("a current disk is enough", |_, state: &State| !state.has_stopped_needlessly),
            Property::sometimes("a standby refills", |_, state: &State| {
                state.losses > 0 && state.output.len() > 1 && state.current[2]
            }),
        ]
    }
}

impl Anchors {
    fn meet(&self, state: &mut State, with_standby: bool) {
        let ends = match state.doubled {
            End::Sender if with_standby => [2, 1],
            End::Receiver if with_standby => [0, 2],
            _ => [0, 1],
        };
        let [sender, receiver] = ends.map(|end| state.machines[end]);
        (state.session, state.sessions) = (None, state.sessions + 1);
        let own = sender.log.filter(|&own| receiver.log.is_none_or(|far| far.is_prefix_of(own)));
        let is_one_moment = own.is_some() && receiver.log.is_some();
        // Agreements are left out, so any two folders may have the same.
        let is_outdated =
            sender.lineage.is_outdated(receiver.lineage, is_one_moment, true) && self.flaw != Some(Flaw::NoComparison);
        let Some(log) = own.or(receiver.log).filter(|_| !is_outdated) else {
            return state.has_stopped_needlessly |= ends.iter().any(|&end| state.current[end]);
        };
        state.machines[ends[0]].log = Some(log);
        (0..3).filter(|machine| !ends.contains(machine)).for_each(|machine| state.current[machine] = false);
        let is_far_old = receiver.log.is_none() || receiver.lineage.lags(sender.lineage);
        state.session = Some(Session { ends, head: log.len(), is_far_old });
    }

    fn go_on(&self, state: &mut State, action: Action) -> Option<()> {
        let Session { ends, head, is_far_old } = state.session?;
        let now = Generation { epoch: 1, turn: state.sessions };
        let [sender, receiver] = state.machines.get_disjoint_mut(ends).expect("they differ");
        let unless = |flaw, holds: bool| (holds || self.flaw == Some(flaw)).then_some(());
        match action {
            Action::Join(End::Receiver) => {
                unless(Flaw::JoinsAtOnce, !is_far_old || receiver.log.is_some_and(|log| log.len() >= head))?;
                receiver.lineage.folder = now;
            }
            Action::Join(End::Sender) => {
                unless(Flaw::AnchorsEarly, is_far_old || receiver.lineage.folder == now)?;
                sender.lineage.folder = now;
            }
            Action::Anchor(End::Sender) => {
                sender.lineage.anchor = Some(now).filter(|_| sender.lineage.folder == now)?
            }
            Action::Anchor(End::Receiver) => {
                receiver.lineage.anchor = Some(now).filter(|_| sender.lineage.anchor == now)?;
            }
            Action::Submit => {
                unless(Flaw::SendsEarly, sender.lineage.anchor == now)?;
                state.messages += 1;
                sender.log.as_mut()?.push(state.messages);
            }
            // The checkpoint comes at once, and batches wait.
            Action::Deliver if receiver.log.is_none() => receiver.log = Some(Log::default()),
            _ => {
                unless(Flaw::SendsEarly, sender.lineage.anchor == now)?;
                unless(Flaw::TakesEarly, receiver.lineage.anchor == now).or(unless(Flaw::SendsEarly, false))?;
                let log = receiver.log.as_mut()?;
                log.push(sender.log?.get(log.len())?);
                state.output = state.output.longer(*log);
            }
        }
        if [sender.lineage, receiver.lineage] == [now.lineage(); 2] {
            ends.into_iter().for_each(|end| state.current[end] = true);
        }
        Some(())
    }
}

#[test]
fn no_displaced_machine_and_no_lost_disk_gives_a_position_to_another_message() {
    let checker = check(Anchors { flaw: None });
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_of_the_anchors_is_needed() {
    for flaw in [Flaw::NoComparison, Flaw::JoinsAtOnce, Flaw::SendsEarly, Flaw::TakesEarly, Flaw::AnchorsEarly] {
        crate::assert_noticed(flaw, check(Anchors { flaw: Some(flaw) }));
    }
}
