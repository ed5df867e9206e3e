//! What the application puts into the log, and takes out of it.
//!
//! A proposal gives the point that its entry will have. It is committed when an [`Event`](super::Event) has that point.
//! If the leader steps down first, it may or may not be.

use bytes::Bytes;
use scree_log::Span;

use super::Member;
use crate::entry::{Kind, Point, Snapshot, recovery_epoch_of};
use crate::job::{Batches, Step};
use crate::limits::{NOTES_BEYOND_BYTES_MAX, UNCOMMITTED_BYTES_MAX, WRITE_BYTES};
use crate::witness::{Introduction, RecoveryEpoch};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("this member does not lead")]
    NotLeader,
    #[error("the lead is being handed over")]
    HandingOver,
    #[error("too much is waiting to be committed, synced or compacted")]
    Full,
    #[error("the group has started cold, and needs a new recovery epoch from the far end")]
    NeedsRecoveryEpoch,
    #[error("the group has yet to adopt the far end's checkpoint")]
    NeedsState,
    #[error("it is too large, or its number is out of range")]
    Invalid,
    #[error("no such member is current, heard from and able to write")]
    NoSuccessor,
    #[error("the group is not waiting for that member")]
    NotAwaited,
    #[error("that member still runs; mend its disk, or stop it first")]
    StillRuns,
    #[error("the members that are left are no majority; start or replace another")]
    NoMajority,
}

impl Member {
    /// Whether a batch would be taken now.
    pub fn takes_batches(&self) -> Result<(), Refusal> {
        self.takes_proposals()?;
        let tail = self.replica.tail();
        if !tail.end().is_renewed() {
            Err(Refusal::NeedsRecoveryEpoch)
        } else if tail.snapshot().is_blank() || tail.is_adopting() {
            Err(Refusal::NeedsState)
        } else if self.log_bytes() >= self.config.log_bytes_max {
            Err(Refusal::Full)
        } else {
            Ok(())
        }
    }

    /// The point that the next proposal will follow.
    pub fn end(&self) -> Point {
        self.replica.tail().end()
    }

    /// The stream's next `count` messages. Any number of proposals may be under way.
    pub fn propose_batch(&mut self, count: u32, body: Bytes) -> Result<Point, Refusal> {
        self.takes_batches()?;
        self.propose(Kind::Batch { count }, body)
    }

    /// Notes are taken before a new recovery epoch too, since getting one needs a session. If the whole site was
    /// restored, such a note can still be lost to a later backup of one member.
    pub fn propose_note(&mut self, body: Bytes) -> Result<Point, Refusal> {
        self.propose(Kind::Note, body)
    }

    /// Replaces the application's state at every member, and drops their batches beyond `position`. It arrives as
    /// [`Event::Restore`](super::Event::Restore), so `state` must account for all that was proposed before.
    pub fn propose_adoption(&mut self, position: u64, state: Bytes) -> Result<Point, Refusal> {
        self.propose(Kind::Adopt { position }, state)
    }

    /// Once it is committed here too, the leader steps down and stands again in that recovery epoch. One that was
    /// granted to another roster is invalid, and the leader must ask again.
    pub fn propose_recovery_epoch(
        &mut self,
        RecoveryEpoch { number, roster }: RecoveryEpoch,
    ) -> Result<Point, Refusal> {
        if roster != self.config.roster.serial {
            return Err(Refusal::Invalid);
        }
        self.propose(Kind::RecoveryEpoch(number), Bytes::new())
    }

    /// Each session must bring it to the far end's [`Witness`](crate::Witness).
    pub fn introduction(&self) -> Introduction {
        let (roster, granted) = (&self.config.roster, self.replica.tail().end().granted);
        Introduction {
            recovery_epoch: recovery_epoch_of(self.replica.term()).max(granted),
            needs_recovery_epoch: granted == 0,
            ..Introduction::first(roster)
        }
    }

    /// Stores the batches with these positions again, from memory, since the application has found them damaged. It takes
    /// only those after the snapshot, and no more than one write holds. Gives the positions that it has taken.
    pub fn rewrite(&mut self, damaged: Span) -> Option<Span> {
        let mut batches = Batches::default();
        let overlaps = |span: Span| span.first <= damaged.last && damaged.first <= span.last;
        let mut entries = self.replica.tail().entries().filter(|entry| entry.span().is_some_and(overlaps));
        while let Some(entry) = entries.next().filter(|_| batches.bytes < WRITE_BYTES) {
            batches.push(entry);
        }
        drop(entries);
        let span = Span::new(batches.records.first()?.span.first, batches.records.last()?.span.last);
        (!self.replica.writes.is_stalled()).then(|| self.replica.writes.push(Step::Rewrite(batches))).map(|()| span)
    }

    /// How much follows the snapshot. Only [`Member::compact`] lowers it, so followers must call that too.
    pub fn log_bytes(&self) -> usize {
        let tail = self.replica.tail();
        tail.bytes_after(tail.snapshot().point.index)
    }

    /// Takes the application's state at a point that it has applied. A member that gets it as a snapshot gets none
    /// of the batches up to there. One that is outdated is ignored.
    pub fn compact(&mut self, snapshot: Snapshot) {
        let (tail, last) = (self.replica.tail(), self.replica.tail().snapshot());
        if !last.is_blank() && snapshot.point.index > last.point.index && tail.holds(snapshot.point) {
            assert!(snapshot.state.len() <= crate::STATE_BYTES_MAX, "no peer would take such a snapshot");
            self.replica.compact(snapshot, self.config.slack_bytes);
        }
    }

    pub(super) fn append(&mut self, kind: Kind, body: Bytes) -> Result<Point, Refusal> {
        let entry = self.replica.tail().end().next(kind, body).ok_or(Refusal::Invalid)?;
        let point = entry.point;
        self.replica.propose(entry);
        Ok(point)
    }

    fn propose(&mut self, kind: Kind, body: Bytes) -> Result<Point, Refusal> {
        self.takes_proposals()?;
        self.append(kind, body).inspect(|_| self.send_outgoing())
    }

    fn takes_proposals(&self) -> Result<(), Refusal> {
        let uncommitted_bytes = self.replica.tail().bytes_after(self.replica.committed().index);
        let is_overlong = self.log_bytes().saturating_sub(NOTES_BEYOND_BYTES_MAX) >= self.config.log_bytes_max;
        if !self.is_serving() {
            Err(Refusal::NotLeader)
        } else if self.replica.is_handing_over() {
            Err(Refusal::HandingOver)
        } else if uncommitted_bytes >= UNCOMMITTED_BYTES_MAX || is_overlong || self.replica.writes.is_full() {
            Err(Refusal::Full)
        } else {
            Ok(())
        }
    }
}
