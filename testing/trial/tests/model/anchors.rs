//! A second model, of what the anchors are for: one end has two machines, and any data folder or whole machine may be
//! lost at any time. A machine that comes back after the other has served stands for one that was put back.
//!
//! It takes the handshake as given, so that sessions follow each other in order. It uses the product's [`Meeting`].

use scree_stream::wire::{Assurance, Generation, Lineage, Testimony, Tip};
use scree_stream::{Meeting, Stop};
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
    /// A process that has just started may backfill a machine that has forgotten.
    NoVouching,
    /// Accepted messages go with the data folder.
    NoRing,
    /// Batches do not wait for the sender's anchor.
    SendsEarly,
    /// Nor for the receiver's.
    TakesEarly,
    /// The receiver's anchor is held to a generation that only the sender's has noted.
    ConfirmsEarly,
    /// A new machine takes a checkpoint, and does not note that its anchor is behind that.
    AdoptsUnmarked,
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
    /// The same, but for those that have lost only their data.
    has_current_anchor: [bool; 3],
    has_stopped_needlessly: bool,
    sessions: u32,
    messages: u8,
    losses: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    log: Option<Log>,
    has_caught_up: bool,
    // The anchor. Its ring has what is accepted beyond `output`.
    generation: u32,
    confirmed: u32,
    has_missed_sessions: bool,
    output: Log,
    accepted: Log,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Session {
    ends: [usize; 2],
    head: usize,
    output: Log,
}

/// Each is one sync.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Meet { with_standby: bool, after_power_cut: bool },
    Lose { machine: usize, with_anchor: bool },
    Anchor(End),
    Confirm,
    Submit,
    Deliver,
    Save,
}

impl Model for Anchors {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let founded = Machine { log: Some(Log::default()), generation: 1, confirmed: 1, ..Machine::default() };
        let state = |doubled| State {
            machines: [founded, founded, Machine::default()],
            doubled,
            session: None,
            output: Log::default(),
            current: [true, true, false],
            has_current_anchor: [true, true, false],
            has_stopped_needlessly: false,
            sessions: 1,
            messages: 0,
            losses: 0,
        };
        vec![state(End::Sender), state(End::Receiver)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for choice in [true, false] {
            let meetings = [true, false].map(|with_standby| Action::Meet { with_standby, after_power_cut: choice });
            actions.extend(meetings.into_iter().filter(|_| state.sessions <= SESSIONS));
            let losses = (0..3).map(|machine| Action::Lose { machine, with_anchor: choice });
            actions.extend(losses.filter(|_| state.losses < LOSSES));
        }
        actions.extend([End::Sender, End::Receiver].map(Action::Anchor));
        actions.extend((state.messages < MESSAGES).then_some(Action::Submit));
        actions.extend([Action::Confirm, Action::Deliver, Action::Save]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Meet { with_standby, after_power_cut } => {
                next.machines.iter_mut().for_each(|machine| machine.has_caught_up &= !after_power_cut);
                self.meet(&mut next, with_standby);
            }
            Action::Lose { machine, with_anchor } => {
                next.machines[machine].log.take()?;
                if with_anchor {
                    (next.machines[machine], next.has_current_anchor[machine]) = (Machine::default(), false);
                }
                next.session.take_if(|session| session.ends.contains(&machine));
                next.machines[machine].has_caught_up = false;
                (next.current[machine], next.losses) = (false, next.losses + 1);
            }
            _ => self.go_on(&mut next, action)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no session goes on without all that was output", |_, state: &State| {
                state.sender().is_none_or(|sender| state.output.is_prefix_of(sender.log.unwrap_or_default()))
            }),
            Property::always("nor without all that its sender has accepted", |_, state: &State| {
                state.sender().is_none_or(|sender| sender.accepted.is_prefix_of(sender.log.unwrap_or_default()))
            }),
            Property::always("a current disk is enough", |_, state: &State| !state.has_stopped_needlessly),
            Property::sometimes("a standby backfills", |_, state: &State| {
                state.losses > 0 && state.output.len() > 1 && state.current[2]
            }),
        ]
    }
}

impl State {
    fn sender(&self) -> Option<Machine> {
        self.session.map(|session| self.machines[session.ends[0]])
    }
}

impl Machine {
    fn testimony(self) -> Testimony {
        let lineage = Lineage { anchor: generation(self.generation), ..Lineage::default() };
        Testimony {
            lineage,
            output: tip(self.output),
            assurance: Assurance::of(self.has_caught_up, false),
            has_missed_sessions: self.has_missed_sessions,
            ..Testimony::default()
        }
    }
}

fn meeting(sender: Machine, receiver: Machine) -> Meeting {
    let (accepted, confirmed) = (tip(sender.accepted), generation(sender.confirmed));
    Meeting { sender: sender.testimony(), receiver: receiver.testimony(), accepted, confirmed, ..Meeting::default() }
}

fn generation(turn: u32) -> Generation {
    Generation { epoch: 0, turn }
}

/// Each message has an incarnation of its own.
fn tip(log: Log) -> Tip {
    let last = log.len().checked_sub(1).and_then(|index| log.get(index));
    Tip { position: log.len() as u64, writer_epoch: last.and_then(|message| u32::from(message).try_into().ok()) }
}

fn has(log: Log, tip: Tip) -> bool {
    tip.writer_epoch
        .is_none_or(|writer_epoch| log.get(tip.position as usize - 1).map(u32::from) == Some(writer_epoch.get()))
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
        let Some(log) = self.admit(sender, receiver) else {
            let are_anchors_current = ends.iter().all(|&end| state.has_current_anchor[end]);
            let suffices =
                |&end: &usize| state.current[end] && (are_anchors_current || state.machines[end].has_caught_up);
            return state.has_stopped_needlessly |=
                ends.iter().any(suffices) && state.output.agrees_with(sender.accepted);
        };
        state.machines[ends[0]].log = Some(log);
        state.machines[ends[0]].has_missed_sessions |=
            sender.log != Some(log) && meeting(sender, receiver).has_sender_forgotten();
        for passed in (0..3).filter(|machine| !ends.contains(machine)) {
            // Its key is retired, so it comes back only as a new process.
            (state.current[passed], state.has_current_anchor[passed], state.machines[passed].has_caught_up) =
                Default::default();
        }
        let output = sender.output.longer(receiver.output).longer(receiver.log.unwrap_or_default());
        state.session = Some(Session { ends, head: log.len(), output });
    }

    /// Gives the log to go on from.
    fn admit(&self, sender: Machine, receiver: Machine) -> Option<Log> {
        let own = sender.log.filter(|&own| receiver.log.is_none_or(|far| far.is_prefix_of(own)));
        let log = own.or(receiver.log)?;
        let ring_follows = sender.output.is_prefix_of(log) && log.is_prefix_of(sender.accepted);
        let log = if ring_follows && self.flaw != Some(Flaw::NoRing) { sender.accepted } else { log };
        match (meeting(sender, receiver).check(|tip| (!has(log, tip)).then_some(1)), self.flaw) {
            (Ok(()), _)
            | (Err(Stop::Outdated), Some(Flaw::NoComparison))
            | (Err(Stop::Unvouched), Some(Flaw::NoVouching)) => Some(log),
            _ => None,
        }
    }

    fn go_on(&self, state: &mut State, action: Action) -> Option<()> {
        let (Session { ends, head, output }, now) = (state.session?, state.sessions);
        let [sender, receiver] = state.machines.get_disjoint_mut(ends).expect("they differ");
        let unless = |flaw, holds: bool| (holds || self.flaw == Some(flaw)).then_some(());
        match action {
            Action::Anchor(End::Sender) if sender.generation < now => {
                (sender.generation, sender.output, sender.accepted) = (now, output, sender.log?);
                (sender.confirmed, sender.has_missed_sessions) = (sender.confirmed.max(receiver.generation), false);
            }
            Action::Anchor(End::Receiver) if sender.generation == now && receiver.generation < now => {
                (receiver.generation, receiver.output, receiver.has_missed_sessions) = (now, output, false);
            }
            Action::Confirm if sender.generation == now => {
                sender.confirmed = unless(Flaw::ConfirmsEarly, receiver.generation == now).and(Some(now))?;
            }
            Action::Submit => {
                unless(Flaw::SendsEarly, sender.generation == now && sender.has_caught_up)?;
                state.messages += 1;
                sender.log.as_mut()?.push(state.messages);
                sender.accepted = sender.log.filter(|_| sender.generation == now).unwrap_or(sender.accepted);
            }
            // The checkpoint comes at once, and batches wait.
            Action::Deliver if receiver.log.is_none() => {
                receiver.has_missed_sessions |=
                    receiver.generation < sender.confirmed && self.flaw != Some(Flaw::AdoptsUnmarked);
                receiver.log = Some(Log::default());
            }
            Action::Deliver => {
                unless(Flaw::SendsEarly, sender.generation == now)?;
                unless(Flaw::TakesEarly, receiver.generation == now).or(unless(Flaw::SendsEarly, false))?;
                let log = receiver.log.as_mut()?;
                log.push(sender.log?.get(log.len())?);
                state.output = state.output.longer(*log);
                receiver.output =
                    if receiver.generation == now { receiver.output.longer(*log) } else { receiver.output };
            }
            Action::Save if sender.confirmed == now => sender.output = sender.output.longer(receiver.log?),
            _ => return None,
        }
        let is_whole = receiver.log.is_some_and(|log| log.len() >= head);
        sender.has_caught_up |= is_whole && sender.generation == now && sender.confirmed > 0;
        receiver.has_caught_up |= is_whole && receiver.generation == now;
        if is_whole && sender.confirmed == now && receiver.generation == now {
            ends.into_iter().for_each(|end| (state.current[end], state.has_current_anchor[end]) = (true, true));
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
    use Flaw::*;
    for flaw in [NoComparison, NoVouching, NoRing, SendsEarly, TakesEarly, ConfirmsEarly, AdoptsUnmarked] {
        crate::assert_noticed(flaw, check(Anchors { flaw: Some(flaw) }));
    }
}
