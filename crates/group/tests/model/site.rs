//! A group of three beside its far end, where a whole site can be lost, restored from a backup, or excuse a seat.
//!
//! An election is one step, and so is copying the leader's log to one follower. A disaster forgives what was accepted
//! and not saved. Outside disasters one disk at a time may be old. The two sites are never lost together.

use crate::search::{Model, Outcome};

pub const LOSS: &str = "an accepted message is lost";
pub const WRONG_WINNER: &str = "a log wins that lacks what a voter had accepted before the disaster";
pub const MISMATCH: &str = "a member acknowledges a log that it does not hold";

/// The rules, or what is left out of them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Whole,
    /// A site begins a new recovery epoch only if it has to adopt the far end's checkpoint.
    RenewsOnlyToAdopt,
    /// Only the winner of a cold election knows that it was one.
    ColdIsNotLogged,
    /// The site numbers its next recovery epoch by itself.
    NumbersItself,
    /// A far end that was lost does not note the recovery epoch that it finds.
    FarEndDoesNotRelearn,
    /// Batches are taken as soon as the number is committed, in the old term.
    NoElectionInRecoveryEpoch,
    /// A member drops its log when it meets a higher recovery epoch.
    DropsOnMeeting,
    /// An election without an excused seat counts as an ordinary one.
    ExcuseIsWarm,
    /// Entries are compared by index and term alone.
    NoEntryIds,
    /// A follower's checkpoint is taken to be of the leader's history.
    TrustsCheckpoints,
    /// Terms that were won without the far end count like any others.
    NoRanks,
}

#[derive(Clone, Copy, Debug)]
pub struct Site {
    pub rule: Rule,
    pub elections: u8,
    pub messages: u8,
    /// Each may strike at any moment after the one before.
    pub faults: &'static [Fault],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Any,
    PowerCut,
    OldDisk,
    OldSite,
    Excuse,
    FarSiteLost,
}

/// The recovery epoch, and the round within it.
type Term = (u8, u8);
/// A set of messages, as bits. They are made in order, so it is also their sequence.
type History = u8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Payload {
    Elected { id: u8, is_cold: bool },
    RecoveryEpoch(u8),
    Adopt(History),
    Message(u8),
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    term: Term,
    log: Vec<(Term, Payload)>,
    /// How many entries the checkpoint covers: all that the member knows to be committed.
    checkpoint: usize,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    /// First, so that sorting puts the leader last.
    leads: bool,
    disk: Disk,
    is_current: bool,
    /// This incarnation has helped to elect the leader in a cold election.
    is_elector: bool,
    /// Known only to the checker.
    is_old: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Lost {
    #[default]
    Neither,
    ThisSite,
    FarSite,
}

#[derive(Clone, Default, Hash)]
pub struct State {
    /// Sorted, since their order does not matter.
    members: [Member; 3],
    has_session: bool,
    far_history: History,
    far_number: u8,
    lost: Lost,
    accepted: History,
    /// The last message that was accepted before a first fault that was a disaster, until the far end is met.
    recoverable: Option<u8>,
    backup: Option<Disk>,
    elections: u8,
    messages: u8,
    faults: usize,
}

#[derive(Clone, Copy, Debug)]
pub enum Image {
    Empty,
    Founding,
    Backup,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Elect { candidate: usize, without: Option<usize> },
    Replicate(usize),
    Meet(usize),
    Session,
    Propose,
    Save,
    BackUp(usize),
    PowerCut,
    Restore(usize, Image),
    RestoreSite(Image),
    LoseFarSite,
}

const LEADER: usize = 2;

fn starts_with(history: History, front: History) -> bool {
    history & ((1 << (u8::BITS - front.leading_zeros())) - 1) == front
}

impl Step {
    fn fault(self) -> Option<Fault> {
        match self {
            Step::PowerCut => Some(Fault::PowerCut),
            Step::Restore(..) => Some(Fault::OldDisk),
            Step::RestoreSite(_) => Some(Fault::OldSite),
            Step::LoseFarSite => Some(Fault::FarSiteLost),
            _ => None,
        }
    }
}

impl Disk {
    fn founding() -> Disk {
        Disk { term: (1, 1), log: vec![((1, 1), Payload::RecoveryEpoch(1))], checkpoint: 1 }
    }

    /// The last renewed entry, and then the last of all.
    fn rank(&self, rule: Rule) -> [(Option<Term>, usize); 2] {
        let is_renewed = |&length: &usize| self.granted_in(length).is_some_and(|it| it <= self.log[length - 1].0.0);
        let renewed = (1..=self.log.len()).rfind(is_renewed).filter(|_| rule != Rule::NoRanks).unwrap_or(0);
        [renewed, self.log.len()].map(|length| (self.log[..length].last().map(|entry| entry.0), length))
    }

    fn push(&mut self, payload: Payload) {
        self.log.push((self.term, payload));
    }

    fn is_committed(&self) -> bool {
        self.checkpoint == self.log.len()
    }

    fn history(&self) -> History {
        self.log.iter().fold(0, |history, entry| match entry.1 {
            Payload::Message(number) => history | 1 << number,
            Payload::Adopt(adopted) => adopted,
            _ => history,
        })
    }

    /// The number that was granted after the last cold election.
    fn granted(&self) -> Option<u8> {
        self.granted_in(self.log.len())
    }

    fn granted_in(&self, length: usize) -> Option<u8> {
        self.log[..length].iter().fold(None, |granted, entry| match entry.1 {
            Payload::RecoveryEpoch(number) => Some(number),
            Payload::Elected { is_cold: true, .. } => None,
            _ => granted,
        })
    }
}

impl State {
    fn depose(&mut self) {
        self.has_session = false;
        self.members.iter_mut().for_each(|member| (member.leads, member.is_elector) = (false, false));
    }

    fn forgive(&mut self) {
        self.recoverable = self.accepted.checked_ilog2().filter(|_| self.faults == 1).map(|last| last as u8);
        (self.accepted, self.lost) = (self.far_history, Lost::ThisSite);
    }

    fn restored(&self, image: Image) -> Member {
        let disk = match image {
            Image::Empty => Disk::default(),
            Image::Founding => Disk::founding(),
            Image::Backup => self.backup.clone().expect("one was taken"),
        };
        Member { disk, ..Member::default() }
    }

    fn voters(&self, without: Option<usize>) -> impl Iterator<Item = &Member> {
        self.members.iter().enumerate().filter(move |(seat, _)| Some(*seat) != without).map(|(_, member)| member)
    }
}

impl Site {
    fn allows(&self, state: &State, fault: Fault) -> bool {
        self.faults.get(state.faults).is_some_and(|&next| next == fault || next == Fault::Any)
    }

    fn serves(&self, state: &State) -> bool {
        let disk = &state.members[LEADER].disk;
        let is_renewed = |number| disk.term.0 >= number || self.rule == Rule::NoElectionInRecoveryEpoch;
        state.has_session && disk.is_committed() && disk.granted().is_some_and(is_renewed)
    }

    fn elections(&self, state: &State, steps: &mut Vec<Step>) {
        let may_excuse = self.allows(state, Fault::Excuse) && state.lost != Lost::FarSite;
        for without in [None, Some(0), Some(1), Some(2)] {
            let is_warm = state.voters(without).all(|voter| voter.is_current);
            let best = state.voters(without).map(|voter| voter.disk.rank(self.rule)).max();
            let may_win =
                |&seat: &usize| Some(seat) != without && Some(state.members[seat].disk.rank(self.rule)) == best;
            if without.map_or(!is_warm, |_| is_warm || may_excuse) {
                steps.extend((0..3).filter(may_win).map(|candidate| Step::Elect { candidate, without }));
            }
        }
    }

    fn faults(&self, state: &State, steps: &mut Vec<Step>) {
        steps.push(Step::PowerCut);
        steps.extend((state.lost == Lost::Neither).then_some(Step::LoseFarSite));
        steps.extend((0..3).filter(|_| state.backup.is_none()).map(Step::BackUp));
        for image in [Image::Empty, Image::Founding].into_iter().chain(state.backup.as_ref().map(|_| Image::Backup)) {
            steps.extend((state.lost != Lost::FarSite).then_some(Step::RestoreSite(image)));
            let is_only_old = |&seat: &usize| state.voters(Some(seat)).all(|other| !other.is_old);
            steps.extend((0..3).filter(is_only_old).map(|seat| Step::Restore(seat, image)));
        }
    }

    fn elect(&self, state: &mut State, candidate: usize, without: Option<usize>) {
        let is_warm = state.voters(without).all(|voter| voter.is_current);
        let is_excused = !is_warm && without.is_some();
        let own = &state.members[candidate];
        let renewal = own.disk.granted().filter(|_| own.leads && own.disk.is_committed()).map(|number| (number, 0));
        let highest = state.voters(without).map(|voter| voter.disk.term).chain(renewal).max().expect("it has voters");
        state.depose();
        for (_, voter) in state.members.iter_mut().enumerate().filter(|(seat, _)| Some(*seat) != without) {
            (voter.disk.term, voter.is_elector) = ((highest.0, highest.1 + 1), !is_warm);
        }
        let is_hidden = self.rule == Rule::ColdIsNotLogged
            || self.rule == Rule::RenewsOnlyToAdopt
            || self.rule == Rule::ExcuseIsWarm && is_excused;
        state.members[candidate].leads = true;
        state.members[candidate].disk.push(Payload::Elected { id: state.elections, is_cold: !is_warm && !is_hidden });
        state.elections += 1;
        if is_excused {
            state.faults += 1;
            state.forgive();
        }
    }

    fn replicate(&self, state: &mut State, seat: usize) -> Outcome<()> {
        let [follower, third, leader] = state.members.get_disjoint_mut([seat, 1 - seat, LEADER]).expect("they differ");
        if follower.disk.term > leader.disk.term {
            leader.disk.term = follower.disk.term;
            state.depose();
            return Ok(());
        }
        let (own, led) = (&mut follower.disk, &mut leader.disk);
        own.term = led.term;
        let matched = own.log.iter().zip(&led.log).rposition(|(own, led)| own.0 == led.0).map_or(0, |last| last + 1);
        if self.rule != Rule::NoEntryIds && own.log[..matched] != led.log[..matched]
            || self.rule != Rule::TrustsCheckpoints && own.checkpoint > matched
        {
            (own.log, own.checkpoint) = (led.log[..led.checkpoint].to_vec(), led.checkpoint);
            (follower.is_current, follower.is_elector) = (false, false);
            return Ok(());
        }
        own.log.truncate(matched.max(own.checkpoint));
        own.log.extend(led.log.iter().skip(own.log.len()));
        if own.log != led.log {
            return Err(MISMATCH);
        }
        let commits = |member: &Member| (member.is_current || member.is_elector) && member.disk.log == led.log;
        if commits(follower) || commits(third) && third.disk.term == led.term {
            for member in [follower, leader] {
                (member.is_current, member.is_old, member.disk.checkpoint) = (true, false, member.disk.log.len());
            }
        }
        Ok(())
    }

    fn open_session(&self, state: &mut State) {
        state.recoverable = None;
        let Member { disk, is_elector, .. } = &mut state.members[LEADER];
        let adopts = !starts_with(disk.history(), state.far_history);
        if adopts {
            disk.push(Payload::Adopt(state.far_history));
        }
        if self.rule != Rule::FarEndDoesNotRelearn {
            state.far_number = state.far_number.max(disk.term.0).max(disk.granted().unwrap_or(0));
        }
        if disk.granted().is_none()
            || self.rule == Rule::RenewsOnlyToAdopt && adopts
            || self.rule == Rule::ColdIsNotLogged && *is_elector
        {
            let known = if self.rule == Rule::NumbersItself { 0 } else { state.far_number };
            state.far_number = known.max(disk.term.0) + 1;
            disk.push(Payload::RecoveryEpoch(state.far_number));
        }
        state.has_session = true;
    }
}

impl Model for Site {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        // The site has a past, so that its founding folder is of an earlier recovery epoch.
        let mut disk = Disk { term: (2, 9), checkpoint: 2, ..Disk::founding() };
        disk.push(Payload::RecoveryEpoch(2));
        let member = |leads| Member { leads, disk: disk.clone(), is_current: true, ..Member::default() };
        State { members: [false, false, true].map(member), has_session: true, far_number: 2, ..State::default() }
    }

    fn steps(&self, state: &State) -> Vec<Step> {
        let (mut steps, leader) = (Vec::new(), &state.members[LEADER]);
        if state.elections < self.elections {
            self.elections(state, &mut steps);
        }
        if state.faults < self.faults.len() {
            self.faults(state, &mut steps);
        }
        if leader.leads {
            steps.extend([Step::Replicate(0), Step::Replicate(1)]);
            steps.extend((leader.disk.is_committed() && !state.has_session).then_some(Step::Session));
        }
        if self.serves(state) {
            steps.push(Step::Save);
            steps.extend((state.messages < self.messages).then_some(Step::Propose));
        }
        if self.rule == Rule::DropsOnMeeting {
            let highest = state.members.iter().map(|member| member.disk.term.0).max();
            steps.extend((0..3).filter(|&seat| Some(state.members[seat].disk.term.0) < highest).map(Step::Meet));
        }
        steps.retain(|step| step.fault().is_none_or(|fault| self.allows(state, fault)));
        steps
    }

    fn take(&self, before: &State, step: Step) -> Outcome<State> {
        let mut state = before.clone();
        state.faults += usize::from(step.fault().is_some());
        match step {
            Step::Elect { candidate, without } => {
                let has_it = |member: &Member| {
                    member.disk.log.iter().any(|entry| Some(entry.1) == before.recoverable.map(Payload::Message))
                };
                // Rules that hide a cold election break this too, and must go on to show their own loss.
                let is_checked = matches!(self.rule, Rule::Whole | Rule::NoRanks);
                if is_checked && before.voters(without).any(has_it) && !has_it(&before.members[candidate]) {
                    return Err(WRONG_WINNER);
                }
                self.elect(&mut state, candidate, without)
            }
            Step::Replicate(seat) => self.replicate(&mut state, seat)?,
            Step::Meet(seat) => {
                state.members[seat] = Member { is_old: state.members[seat].is_old, ..Member::default() }
            }
            Step::Session => self.open_session(&mut state),
            Step::Propose => {
                state.members[LEADER].disk.push(Payload::Message(state.messages));
                state.messages += 1;
            }
            Step::Save => state.far_history = state.accepted,
            Step::BackUp(seat) => state.backup = Some(state.members[seat].disk.clone()),
            Step::PowerCut => state.members.iter_mut().for_each(|it| (it.is_current, it.leads) = (false, false)),
            Step::Restore(seat, image) => state.members[seat] = Member { is_old: true, ..state.restored(image) },
            Step::RestoreSite(image) => {
                state.members = [(); 3].map(|()| state.restored(image));
                state.forgive();
            }
            Step::LoseFarSite => {
                (state.far_history, state.far_number, state.has_session, state.lost) = (0, 0, false, Lost::FarSite);
            }
        }
        if !state.members.iter().any(|member| member.leads) {
            state.depose();
        }
        state.members.sort();
        state.backup.take_if(|_| state.faults == self.faults.len());
        let (history, leads) = (state.members[LEADER].disk.history(), state.members[LEADER].leads);
        // What is saved comes back from the far end.
        if leads && !starts_with(history, state.accepted) && state.accepted != state.far_history {
            return Err(LOSS);
        }
        if self.serves(&state) {
            starts_with(history, state.accepted).then_some(()).ok_or(LOSS)?;
            (state.accepted, state.lost) = (history, Lost::Neither);
        }
        Ok(state)
    }
}
