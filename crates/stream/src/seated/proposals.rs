//! Turns the commits of a leader's machine into entries of the group's log.

use std::collections::VecDeque;

use scree_base::encode;
use scree_group::{Member, Point, Refusal};

use super::applied::{Applied, Note};
use crate::batch::Batch;
use crate::checkpoint::Checkpoint;
use crate::job::Commit;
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

    pub fn take_batch(&mut self, point: Point) -> Option<Batch> {
        self.batches.pop_front_if(|(own, _)| *own == point).map(|(_, batch)| batch)
    }

    /// The next commit that a majority has synced, this member among them. Readers and refills use its own segments.
    pub fn poll_done(&mut self, member: &Member, applied: &Applied) -> Option<Commit> {
        let done = member.stored()?.index.min(applied.point().index);
        self.proposed.pop_front_if(|(index, _)| *index <= done).map(|(_, commit)| commit)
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
            Commit::Handoff(handoff) => note(member, Note::Handoff(*handoff)),
            Commit::Adopt { checkpoint, .. } => adopt(member, applied, checkpoint),
            Commit::Append(batches, _) => batches[*count..].iter().try_for_each(|batch| {
                self.batches.push_back((append(member, applied, batch)?, batch.clone()));
                *count += 1;
                Ok(())
            }),
            // These keep a lone end's two disks in step.
            Commit::Restore(..) | Commit::Saved(_) | Commit::Vouch | Commit::EndDoubt => Ok(()),
        }
    }
}

fn note(member: &mut Member, note: Note) -> Result<(), Refusal> {
    member.propose_note(encode(&note).into()).map(drop)
}

/// The new state must have all notes before it, so it waits for them.
fn adopt(member: &mut Member, applied: &Applied, checkpoint: &Checkpoint) -> Result<(), Refusal> {
    (applied.point() == member.end()).then_some(()).ok_or(Refusal::Full)?;
    member.propose_adoption(checkpoint.mark.position, applied.adopting(checkpoint)).map(drop)
}

fn append(member: &mut Member, applied: &Applied, batch: &Batch) -> Result<Point, Refusal> {
    member.takes_batches()?;
    // An earlier leader has left the front of a request, which was neither accepted nor sent nor read. The next batch
    // then follows on from what is saved, so adopting that drops only this front.
    if member.end().position != batch.before.position {
        let saved = applied.saved().filter(|saved| saved.mark == batch.before);
        adopt(member, applied, saved.expect("a batch follows on from the log, or from its last whole request"))?;
    }
    member.propose_batch((batch.end.position - batch.before.position) as u32, batch.bytes.clone())
}
