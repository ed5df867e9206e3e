//! What runs on each member in place of a stream's end: a chain of hashes, and a far end that saves it.

use std::collections::VecDeque;

use bytes::Bytes;
use scree_base::{decode, encode};
use scree_group::{Entry, Event, Kind, Member, Point, Read, Refusal, Snapshot, Witness};

use crate::State;
use crate::checker::Checker;

/// It never fails.
#[derive(Default)]
pub struct FarEnd {
    pub saved: State,
    pub witness: Witness,
    pub is_cut_off: bool,
}

#[derive(Default)]
pub struct Application {
    machine: usize,
    /// How many there had been at its start. One that has outlived a later disaster was given up for lost.
    disasters: u32,
    /// What had been committed at its start, unless the group was recovering from a disaster.
    pub owed: State,
    pub state: State,
    pub point: Point,
    /// Of the last snapshot that it was given. The segments must have every batch beyond.
    pub restored: Snapshot,
    lead: Option<Lead>,
}

struct Lead {
    proposed: State,
    needs_recovery_epoch: bool,
    /// Each with what had been committed anywhere when it began.
    reads: VecDeque<(Read, State)>,
}

impl Application {
    pub fn new(machine: usize, checker: &Checker) -> Application {
        let owed = if checker.is_recovering() { State::default() } else { checker.committed() };
        Application { machine, disasters: checker.disasters, owed, ..Application::default() }
    }

    pub fn is_given_up(&self, checker: &Checker) -> bool {
        self.disasters < checker.disasters
    }

    /// It lacks something that was committed before it started, and so must not be current.
    pub fn is_behind(&self, checker: &Checker) -> bool {
        self.state.count < self.owed.count && !self.is_given_up(checker)
    }

    pub fn handle_event(&mut self, event: Event, checker: &mut Checker, far: &FarEnd) {
        let is_given_up = self.is_given_up(checker);
        match event {
            Event::Restore(snapshot) => {
                self.state = if snapshot.is_blank() { State::default() } else { decode(&snapshot.state).unwrap() };
                (self.point, self.restored) = (snapshot.point, snapshot);
                checker.check_commit(self.point.term, self.state);
            }
            Event::Commit(entry) => self.apply(entry, checker),
            Event::Lead { term, needs_recovery_epoch } => {
                let lead = Lead { proposed: self.state, needs_recovery_epoch, reads: VecDeque::new() };
                assert!(self.lead.replace(lead).is_none(), "a member leads twice without stepping down");
                checker.count(if needs_recovery_epoch { "leaders that needed a recovery epoch" } else { "leaders" });
                if !needs_recovery_epoch && (!is_given_up || checker.covers(term)) {
                    checker.check_lead(self.machine, term, self.state, far.saved);
                }
            }
            Event::StepDown => assert!(self.lead.take().is_some(), "a member steps down that did not lead"),
            Event::Read(confirmed) => {
                let reads = &mut self.lead.as_mut().expect("only a leader reads").reads;
                while let Some((_, committed)) = reads.pop_front_if(|(read, _)| *read <= confirmed && !is_given_up) {
                    checker.check_read(committed, self.state);
                }
            }
        }
    }

    /// No messages make it a note.
    pub fn propose(
        &mut self,
        member: &mut Member,
        messages: u32,
        body: Bytes,
        checker: &mut Checker,
    ) -> Result<State, Refusal> {
        let point = match messages {
            0 => member.takes_batches().and_then(|()| member.propose_note(body.clone())),
            _ => member.propose_batch(messages, body.clone()),
        }?;
        let proposed = &mut self.lead.as_mut().expect("only a leader takes proposals").proposed;
        let before = std::mem::replace(proposed, proposed.after(messages, &body));
        checker.note_proposal(before, body, *proposed, point);
        Ok(*proposed)
    }

    /// An adoption that changes nothing.
    pub fn adopt_own_state(&self, member: &mut Member) {
        if let Some(Lead { proposed, .. }) = self.lead.as_ref().filter(|_| member.takes_batches().is_ok()) {
            member.propose_adoption(proposed.position, encode(proposed).into()).unwrap();
        }
    }

    pub fn read(&mut self, member: &mut Member, checker: &Checker) {
        if let Some(lead) = self.lead.as_mut().filter(|_| !checker.is_recovering()) {
            lead.reads.extend(member.begin_read().map(|read| (read, checker.committed())));
        }
    }

    pub fn compact(&self, member: &mut Member) {
        member.compact(Snapshot { point: self.point, state: encode(&self.state).into() });
    }

    /// What a session with the far end does after a cold election. There are no others, so the far end knows little.
    pub fn renew(&mut self, member: &mut Member, checker: &Checker, far: &mut FarEnd) -> Result<(), Refusal> {
        let Some(lead) = self.lead.as_mut().filter(|lead| lead.needs_recovery_epoch) else { return Ok(()) };
        let Ok(Some(granted)) = far.witness.admit(member.introduction()) else { return Ok(()) };
        member.propose_note(Bytes::new())?;
        if self.restored.is_blank() || !checker.ancestry(lead.proposed).any(|state| state == far.saved) {
            member.propose_adoption(far.saved.position, encode(&far.saved).into())?;
            lead.proposed = far.saved;
        }
        member.propose_recovery_epoch(granted).map(|_| lead.needs_recovery_epoch = false)
    }

    fn apply(&mut self, Entry { point, kind, body }: Entry, checker: &mut Checker) {
        assert_eq!(point.index, std::mem::replace(&mut self.point, point).index + 1, "an entry is skipped or repeated");
        self.state = match kind {
            Kind::Batch { count } => self.state.after(count, &body),
            Kind::Note if !body.is_empty() => self.state.after(0, &body),
            _ => self.state,
        };
        assert_eq!(point.position, self.state.position, "a batch has the wrong positions");
        checker.check_commit(point.term, self.state);
    }
}
