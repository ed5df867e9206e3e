//! What a starting sender makes of the two copies of its unsaved batches.
//!
//! The anchor's note has the mark of the last commit, and each batch has the mark before it. So that one mark picks the
//! right batches out of the ring and the log together, whatever else they hold.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use super::reach::{RingMarks, Standing};
use crate::Mark;
use crate::batch::Batch;
use crate::recovery::writer_epochs::{Saved, WriterEpoch};

/// The batches that the note names, as far as they were found.
#[derive(Default)]
pub struct Noted {
    /// In order, with one gap at most.
    pub batches: Vec<Batch>,
    /// The end of the last commit that may have been sent.
    pub head: Option<Mark>,
    /// The last position that was not found, even if it is of a torn commit, or 0.
    pub missing_through: u64,
}

/// The batches after the checkpoint.
#[derive(Default)]
pub struct Unsaved {
    pub batches: Vec<Batch>,
    /// All that the note names. Those that nothing links to this folder may follow on from the receiver's checkpoint.
    pub noted: Vec<Batch>,
    /// The same, with those that the folder has passed or replaced.
    pub all_noted: Vec<Batch>,
    /// After this position the log has batches that the stream went on without.
    pub dead_after: Option<u64>,
}

impl Noted {
    /// An operator has said to go on without the note. The ring's furthest batch then stands in for its mark.
    pub fn salvage(ring: &[Batch]) -> Noted {
        let first = ring.iter().map(|batch| batch.before).min_by_key(|mark| mark.position);
        let last = ring.iter().map(|batch| batch.end).max_by_key(|mark| mark.position);
        let Some((base, head)) = first.zip(last) else { return Noted::default() };
        let marks = RingMarks { salt: 0, base, synced: head, head, standing: Standing::Found };
        Noted { batches: Noted::find(marks, ring, &[]).batches, ..Noted::default() }
    }

    pub fn find(marks: RingMarks, ring: &[Batch], log: &[Batch]) -> Noted {
        let by_end: BTreeMap<_, _> = ring.iter().chain(log).map(|batch| (batch.end.digest.0, batch)).collect();
        let ending_at =
            |mark: Mark| by_end.get(&mark.digest.0).copied().filter(|_| mark.position > marks.base.position);
        let back_from = |mark| successors(ending_at(mark), |batch| ending_at(batch.before));
        let found_after = |mark| back_from(mark).last().map_or(mark, |batch| batch.before).position;
        let head = if found_after(marks.head) <= marks.synced.position { marks.head } else { marks.synced };
        // Below a gap only the ring can say what was written. It has the batches of one start.
        let by_start: BTreeMap<_, _> = ring.iter().map(|batch| (batch.before.digest.0, batch)).collect();
        let (following, gap_end) = (|mark: Mark| by_start.get(&mark.digest.0).copied(), found_after(head));
        let front = successors(following(marks.base), |batch| following(batch.end));
        let mut batches: Vec<Batch> =
            front.take_while(|batch| batch.end.position < gap_end).chain(back_from(head)).cloned().collect();
        batches.sort_by_key(|batch| batch.end.position);
        let missing_through = Some(found_after(marks.head)).filter(|&it| it > marks.base.position).unwrap_or(0);
        Noted { batches, head: Some(head), missing_through }
    }
}

impl Unsaved {
    /// Where the two differ, the log counts only if it `is_later` than the anchor. Otherwise a backup has caught a write
    /// that was never synced.
    pub fn merge(checkpoint: Option<Mark>, mut log: Vec<Batch>, mut noted: Vec<Batch>, is_later: bool) -> Unsaved {
        noted.retain(|batch| checkpoint.is_none_or(|start| batch.before.position >= start.position));
        let marks: BTreeMap<u64, Mark> = noted.iter().flat_map(ends).map(|mark| (mark.position, mark)).collect();
        let logged: BTreeSet<_> = log.iter().flat_map(ends).chain(checkpoint).map(|mark| mark.digest.0).collect();
        let differs = |batch: &Batch| {
            let mut within = marks.range(batch.before.position..=batch.end.position).map(|(_, mark)| mark);
            let around = noted.get(noted.partition_point(|other| other.end.position < batch.end.position));
            within.any(|mark| !ends(batch).contains(mark))
                || around.is_some_and(|other| other.span().contains(batch.end.position) && other.end != batch.end)
        };
        let dead = log.iter().position(differs);
        if dead.is_some() && is_later {
            return Unsaved { batches: log, ..Unsaved::default() };
        }
        let is_logged = |mark: Mark| checkpoint.is_some() && logged.contains(&mark.digest.0);
        let runs = noted.chunk_by(|one, next| one.end == next.before);
        let verified: Vec<Batch> =
            runs.filter(|run| run.iter().flat_map(ends).any(is_logged)).flatten().cloned().collect();
        let dead = dead.filter(|_| !verified.is_empty()).map(|first| log.split_off(first));
        let both: BTreeMap<u64, Batch> = log.into_iter().chain(verified).map(|it| (it.end.position, it)).collect();
        Unsaved {
            batches: both.into_values().collect(),
            noted,
            dead_after: dead.map(|dead| dead[0].before.position),
            ..Unsaved::default()
        }
    }
}

/// Of the incarnation that wrote `position`, if the batches lead back from there to a writer epoch or to `saved`.
pub fn writer_epoch_of(position: u64, saved: Option<Saved>, batches: &[Batch]) -> Option<WriterEpoch> {
    let mut reached = position;
    for batch in batches.iter().rev().skip_while(|batch| batch.end.position > position) {
        if batch.end.position != reached || saved.is_some_and(|saved| saved.mark == batch.end) {
            break;
        }
        if batch.writer_epoch.is_some() {
            return batch.writer_epoch;
        }
        reached = batch.before.position;
    }
    saved.filter(|saved| saved.mark.position == reached)?.writer_epoch
}

fn ends(batch: &Batch) -> [Mark; 2] {
    [batch.before, batch.end]
}
