//! Turns the commits of a leader's machine into entries of the group's log.

use std::collections::VecDeque;

use scree_base::encode;
use scree_group::{Member, Point, Refusal, Snapshot};

use super::applied::{Applied, Note};
use crate::batch::Batch;
use crate::checkpoint::Checkpoint;
use crate::given_up::GivenUp;
use crate::job::{Commit, GroupState};
use crate::recovery::reach::Seating;
use crate::recovery::writer_epochs::WriterEpoch;
use crate::retention::Refusals;

/// What the group refuses for now is proposed again later. No commit fails: it is done, or else the term ends.
#[derive(Default)]
pub struct Proposals {
    /// The commit that is not yet all proposed, and how many of its batches are.
    next: Option<(Commit, usize)>,
    /// Each with the index of its last entry.
    proposed: VecDeque<(u64, Commit)>,
    /// Those that are not yet applied.
    batches: VecDeque<(Point, Batch)>,
    /// The index of the last note of the refused readers.
    refusals_index: u64,
    /// What this term has noted.
    given_up: GivenUp,
    /// Of the last commit marker that was asked for.
    marker_index: u64,
    /// The index that a majority vouches for. Only at a receiver that has no unconfirmed tail.
    vouched: Option<u64>,
    /// The state that `next` is to adopt, on its way to the background worker and back.
    pub to_encode: Option<GroupState>,
    pub encoded: Option<Snapshot>,
}

impl Proposals {
    /// Proposes what `source` gives, for as long as the group takes it.
    pub fn propose(&mut self, member: &mut Member, applied: &Applied, mut source: impl FnMut() -> Option<Commit>) {
        while let Some((commit, mut count)) = self.next.take().or_else(|| Some((source()?, 0))) {
            if self.propose_rest(member, applied, &commit, &mut count).is_err() {
                self.next = Some((commit, count));
                return;
            }
            self.proposed.push_back((member.end().index, commit));
        }
    }

    pub fn propose_refusals(&mut self, member: &mut Member, applied: &Applied, refusals: &Refusals) {
        if applied.point().index >= self.refusals_index && *refusals != applied.notes.refusals {
            self.refusals_index = note(member, Note::Refusals(refusals.clone())).map_or(0, |()| member.end().index);
        }
    }

    /// Nothing else may be proposed until this has succeeded, or a successor could find the loss without its name.
    pub fn propose_given_up(&mut self, member: &mut Member, given_up: &GivenUp) -> Result<(), Refusal> {
        if *given_up != self.given_up {
            note(member, Note::GivenUp(given_up.clone()))?;
            self.given_up = given_up.clone();
        }
        Ok(())
    }

    /// Has the members note all that is committed, in their folders and their anchors. Says whether that is news.
    pub fn vouch(&mut self, member: &mut Member, applied: &Applied, writer_epoch: Option<WriterEpoch>) -> bool {
        let point = applied.point();
        let Some(reach) = (self.marker_index != point.index)
            .then(|| applied.reach(Seating::of(member.roster()), writer_epoch))
            .flatten()
        else {
            return false;
        };
        self.marker_index = point.index;
        member.vouch(point, reach.label());
        true
    }

    /// From now on no commit is done before a majority has done so.
    pub fn await_vouching(&mut self, member: &Member) {
        self.vouched = self.vouched.max(Some(member.vouched_by_majority()));
    }

    pub fn take_batch(&mut self, point: Point) -> Option<Batch> {
        self.batches.pop_front_if(|(own, _)| *own == point).map(|(_, batch)| batch)
    }

    /// The next commit that a majority has synced. Only an append may be done before this member's own disk has it.
    pub fn poll_done(&mut self, member: &Member, applied: &Applied) -> Option<Commit> {
        let (stored, committed) = (member.stored()?.index, applied.point().index);
        let is_done = |(index, commit): &mut (u64, Commit)| {
            let is_append = matches!(commit, Commit::Append(..));
            let is_vouched = self.vouched.is_none_or(|vouched| vouched >= *index);
            *index <= committed && (*index <= stored || is_append) && is_vouched
        };
        self.proposed.pop_front_if(is_done).map(|(_, commit)| commit)
    }

    pub fn is_idle(&self) -> bool {
        self.proposed.is_empty()
    }

    fn propose_rest(
        &mut self,
        member: &mut Member,
        applied: &Applied,
        commit: &Commit,
        count: &mut usize,
    ) -> Result<(), Refusal> {
        match commit {
            Commit::Term(term) => note(member, Note::Term(*term)),
            Commit::Lineage(lineage) => note(member, Note::Lineage(*lineage)),
            Commit::Anchor(state) => note(member, Note::Anchor(state.clone())),
            Commit::Revision(revision) => note(member, Note::Revision(*revision)),
            Commit::Readers(records) => note(member, Note::Readers(records.clone())),
            Commit::Deposit(value) => note(member, Note::Deposit(value.clone())),
            Commit::Handoff(handoff) => note(member, Note::Handoff(*handoff)),
            Commit::Adopt { checkpoint, .. } => self.adopt(member, applied, checkpoint),
            Commit::Append(batches, _) => {
                batches[*count..].iter().try_for_each(|batch| self.append(member, applied, batch).map(|()| *count += 1))
            }
            // These keep a lone end's two disks in step.
            Commit::Restore(..)
            | Commit::Saved { .. }
            | Commit::Vouch
            | Commit::ConfirmTail
            | Commit::Checkpoint(_) => Ok(()),
        }
    }

    /// The new state must have all notes before it, so it waits for them.
    fn adopt(&mut self, member: &mut Member, applied: &Applied, checkpoint: &Checkpoint) -> Result<(), Refusal> {
        let encoded = self.encoded.as_ref().filter(|encoded| encoded.point == member.end());
        let is_due = encoded.is_none() && applied.point() == member.end();
        self.to_encode = is_due.then(|| applied.adoption(checkpoint.clone()));
        member.propose_adoption(checkpoint.mark.position, encoded.ok_or(Refusal::Full)?.state.clone())?;
        self.encoded = None;
        Ok(())
    }

    fn append(&mut self, member: &mut Member, applied: &Applied, batch: &Batch) -> Result<(), Refusal> {
        member.takes_batches()?;
        // An earlier leader has left the front of a request, which was neither accepted nor sent nor read. The next
        // batch then follows on from what is saved, so adopting that drops only this front.
        if member.end().position != batch.before.position {
            let saved = applied.saved().filter(|saved| saved.mark == batch.before);
            self.adopt(member, applied, saved.expect("a batch follows on from the log, or from what is saved"))?;
        }
        let point = member.propose_batch((batch.end.position - batch.before.position) as u32, batch.bytes.clone())?;
        self.batches.push_back((point, batch.clone()));
        Ok(())
    }
}

pub fn note(member: &mut Member, note: Note) -> Result<(), Refusal> {
    member.propose_note(encode(&note).into()).map(drop)
}
