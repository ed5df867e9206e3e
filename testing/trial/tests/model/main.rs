//! An exhaustive check of the accept, receipt and recovery handshake, within small bounds.
//!
//! It is a model, not the product's code. A log is a short list that crosses in one message, so checkpoints and
//! backfill are one step. The network keeps every message for ever, and delivers any of them at any time.

mod anchors;
mod parts;
mod protocol;
mod receiver;
mod sender;

use std::fmt::Debug;
use std::hash::Hash;
use std::thread;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::parts::{Disk, Message};
use self::protocol::{Flaw, State};

const FAULTS: [Fault; 7] = [
    Fault::Crash(End::Sender),
    Fault::Crash(End::Receiver),
    Fault::Empty(End::Sender),
    Fault::Empty(End::Receiver),
    Fault::Restore(End::Sender),
    Fault::Restore(End::Receiver),
    Fault::Clone,
];
/// The shortest way to a backup that holds a write which the stream went on without.
const DEAD_BRANCH: [Fault; 3] = [Fault::Crash(End::Receiver), Fault::Empty(End::Sender), Fault::Restore(End::Receiver)];
/// The shortest way to a backup that holds the agreement of a clone which the stream went on without.
const DEAD_CLONE: [Fault; 4] =
    [Fault::Clone, Fault::Crash(End::Receiver), Fault::LoseClone, Fault::Restore(End::Receiver)];
/// A successor and the sender before it both claim a restarted receiver.
const RACE: [Fault; 2] = [Fault::Clone, Fault::Crash(End::Receiver)];

const USUAL: Bounds = Bounds { sessions: 3, messages: 2 };

struct Handshake {
    flaw: Option<Flaw>,
    /// They strike in this order, at every possible moment.
    faults: Vec<Fault>,
    bounds: Bounds,
}

/// The search goes no further than this many of each.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    sessions: u8,
    messages: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum End {
    Sender,
    Receiver,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Crash(End),
    Empty(End),
    Restore(End),
    Clone,
    /// Before it has served.
    LoseClone,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Submit(usize),
    ToSender(usize, Message),
    ToReceiver(Message),
    Sync,
    BackUp(End),
    Strike(Fault),
}

impl Model for Handshake {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        [true, false].map(|incarnations_rise| State::founded(self.flaw, incarnations_rise)).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for sender in 0..state.senders.len() {
            actions.extend((state.messages < self.bounds.messages).then_some(Action::Submit(sender)));
            actions.extend(state.network.iter().map(|&message| Action::ToSender(sender, message)));
        }
        let is_allowed =
            |message: &&Message| state.sessions < self.bounds.sessions || !matches!(message, Message::Claim(_));
        actions.extend(state.network.iter().filter(is_allowed).map(|&message| Action::ToReceiver(message)));
        actions.push(Action::Sync);
        let faults = &self.faults[state.faults.into()..];
        actions.extend(faults.first().copied().map(Action::Strike));
        let restored = |fault: &Fault| if let Fault::Restore(end) = *fault { Some(end) } else { None };
        actions.extend(faults.iter().find_map(restored).map(Action::BackUp));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Submit(sender) => next.submit(sender)?,
            Action::ToSender(sender, message) => next.handle_at_sender(sender, message)?,
            Action::ToReceiver(message) => next.handle_at_receiver(message)?,
            Action::Sync => next.sync()?,
            Action::BackUp(end) => back_up(&mut next, end)?,
            Action::Strike(fault) => strike(&mut next, fault)?,
        }
        next.settle();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a position never changes", |_, state: &State| {
                !state.receiver.is_caught_up || state.output.is_prefix_of(state.receiver.disk.log())
            }),
            Property::always("an early reader gets all that is saved, unchanged", |_, state: &State| {
                let log = state.receiver.disk.log();
                !state.receiver.is_serving || (state.saved.is_prefix_of(log) && state.output.agrees_with(log))
            }),
            Property::always("nor does it for an allow_behind reader", |_, state: &State| {
                state.output.agrees_with(state.receiver.disk.shown)
            }),
            Property::always("such a reader gets all that is saved", |_, state: &State| {
                state.impaired == Some(End::Receiver) || state.saved.is_prefix_of(state.receiver.disk.shown)
            }),
            Property::always("what is saved is on a disk", |_, state: &State| match state.impaired {
                Some(End::Receiver) => state.holder().is_some_and(|s| state.saved.is_prefix_of(s.disk.log())),
                _ => state.saved.is_prefix_of(state.receiver.disk.log()),
            }),
            Property::always("a sender's counts never go back", |_, state: &State| {
                state.senders.iter().all(|sender| !sender.is_ready || sender.owed.is_prefix_of(sender.disk.log()))
            }),
            Property::always("nothing stops within the stated limits", |model: &Handshake, state: &State| {
                let has_lost_clone = model.faults[..state.faults.into()].contains(&Fault::LoseClone);
                let was_displaced = has_lost_clone && state.senders[0].is_succeeded(state.anchor.agreed);
                !state.has_stopped && (state.holder().is_some() || was_displaced)
            }),
            Property::sometimes("all is saved after the last fault", |model: &Handshake, state: &State| {
                usize::from(state.faults) == model.faults.len() && state.impaired.is_none() && state.saved.len() > 0
            }),
        ]
    }
}

fn back_up(state: &mut State, end: End) -> Option<()> {
    (state.backup.is_none() && (end == End::Receiver || state.senders.len() == 1)).then_some(())?;
    let disk = if end == End::Sender { state.senders[0].disk } else { state.cached_disk() };
    state.backup = Some((end, disk));
    Some(())
}

fn strike(state: &mut State, fault: Fault) -> Option<()> {
    state.faults += 1;
    match fault {
        Fault::Crash(End::Sender) => state.restart_sender(),
        Fault::Crash(End::Receiver) => state.restart_receiver(state.receiver.disk),
        Fault::Empty(end) => replace(state, end, Disk::default())?,
        Fault::Restore(end) => {
            let (_, disk) = state.backup.take().filter(|backup| backup.0 == end)?;
            replace(state, end, disk)?;
        }
        Fault::Clone => {
            (state.senders.len() == 1).then_some(())?;
            impair(state, End::Sender)?;
            state.add_sender(state.senders[0].disk);
        }
        Fault::LoseClone => lose_clone(state)?,
    }
    Some(())
}

/// Its claim outlives it.
fn lose_clone(state: &mut State) -> Option<()> {
    state.senders.pop().filter(|clone| !clone.has_served() && state.impaired == Some(End::Sender)).map(drop)
}

fn replace(state: &mut State, end: End, disk: Disk) -> Option<()> {
    impair(state, end)?;
    if end == End::Sender {
        state.senders.clear();
        state.add_sender(disk);
    } else {
        state.restart_receiver(disk);
    }
    Some(())
}

/// A disk is replaced only while the other end's is current.
fn impair(state: &mut State, end: End) -> Option<()> {
    (*state.impaired.get_or_insert(end) == end).then_some(())
}

fn check<M>(model: M) -> impl Checker<M>
where
    M: Model<State: Clone + PartialEq + Hash + Send + Sync, Action: Clone + PartialEq> + Send + Sync + 'static,
{
    let threads = thread::available_parallelism().map_or(1, usize::from).min(8);
    model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

/// Gives the number of distinct states.
fn assert_holds(faults: &[Fault], bounds: Bounds) -> usize {
    let checker = check(Handshake { flaw: None, faults: faults.to_vec(), bounds });
    println!("{faults:?}, {bounds:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
    checker.unique_state_count()
}

fn assert_fails(flaw: Flaw, faults: &[Fault], bounds: Bounds) {
    assert_noticed(flaw, check(Handshake { flaw: Some(flaw), faults: faults.to_vec(), bounds }));
}

fn assert_noticed<M: Model<State: Clone + PartialEq, Action: Clone + PartialEq>>(
    flaw: impl Debug,
    checker: impl Checker<M>,
) {
    let is_failure = |name: &&str| checker.discovery_classification(name).to_string() == "counterexample";
    let broken =
        checker.discoveries().into_keys().find(is_failure).unwrap_or_else(|| panic!("{flaw:?} went unnoticed"));
    println!("{flaw:?} breaks \"{broken}\", within {} states", checker.unique_state_count());
}

#[test]
fn the_handshake_survives_any_fault() {
    FAULTS.iter().for_each(|&fault| _ = assert_holds(&[fault], USUAL));
    assert_holds(&[Fault::Clone, Fault::LoseClone], Bounds { sessions: 3, messages: 1 });
}

#[test]
#[ignore = "takes minutes"]
fn the_handshake_survives_any_two_faults() {
    let pairs = FAULTS.iter().flat_map(|&first| FAULTS.map(|second| [first, second]));
    let pairs = pairs.filter(|pair| *pair != [Fault::Clone; 2]);
    println!("{} states in all", pairs.map(|pair| assert_holds(&pair, USUAL)).sum::<usize>());
}

#[test]
#[ignore = "takes minutes"]
fn the_handshake_survives_three_longer_stories() {
    assert_holds(&DEAD_BRANCH, Bounds { sessions: 4, messages: 2 });
    assert_holds(&DEAD_CLONE, Bounds { sessions: 4, messages: 1 });
    assert_holds(&RACE, Bounds { sessions: 5, messages: 1 });
}

#[test]
fn each_rule_is_needed() {
    assert_fails(Flaw::ReceiptBeforeSync, &[], USUAL);
    assert_fails(Flaw::NoChallenge, &[Fault::Empty(End::Sender)], USUAL);
    assert_fails(Flaw::NoFence, &[Fault::Empty(End::Sender)], USUAL);
    assert_fails(Flaw::ReadyAtOnce, &[Fault::Restore(End::Sender)], USUAL);
    assert_fails(Flaw::ServesAtOnce, &[Fault::Empty(End::Receiver)], USUAL);
    assert_fails(Flaw::SavedWhileHidden, &[Fault::Crash(End::Receiver)], USUAL);
    assert_fails(Flaw::PromiseFences, &[Fault::Clone, Fault::LoseClone], Bounds { sessions: 2, messages: 0 });
    assert_fails(Flaw::OvertakesSuccessor, &[Fault::Clone], USUAL);
    assert_fails(Flaw::NoRewind, &DEAD_BRANCH, USUAL);
}

#[test]
#[ignore = "takes minutes"]
fn so_is_each_rule_that_only_a_long_story_breaks() {
    assert_fails(Flaw::OneSync, &DEAD_BRANCH, USUAL);
    assert_fails(Flaw::CutUnvouched, &DEAD_BRANCH, USUAL);
}
