//! Gives readers, from memory, the backfills that a full disk has no room for.
//!
//! Room comes only with a confirmation, which a reader may give only further on. These messages are saved, and the far
//! end keeps them as before: they still count as a hole here.

use std::sync::Arc;

use scree_log::Spans;

use crate::batch::Batch;

#[derive(Default)]
pub struct Bypass {
    /// How things stood when a fill last found no room.
    blocked_at: Option<Blockage>,
    /// Where the backfill has turned to, for the hindmost reader that waits.
    position: Option<u64>,
    is_due: bool,
    pub unwritten: Unwritten,
}

/// The first hole that pruning waits for, and the low watermark. Once either has moved, there may be room for that
/// hole.
pub type Blockage = (u64, u64);

/// Consecutive batches, no more than a backfill has under way, or than a member's disk may lag.
#[derive(Clone, Debug, Default)]
pub struct Unwritten {
    batches: Arc<[Batch]>,
    /// Each change wakes the readers, and those that still wait say where.
    round: u64,
}

impl Bypass {
    /// After each chore. `blockage` is `None` unless the disk has been full while a reader has a hole ahead.
    pub fn handle_done(&mut self, blockage: Option<Blockage>, has_found_no_room: bool, awaited: Option<u64>) {
        self.blocked_at = blockage.filter(|_| has_found_no_room || self.blocked_at == blockage);
        if self.blocked_at.is_none() {
            self.position = None;
        } else if let Some(awaited) = awaited {
            let earlier = self.position.filter(|_| self.is_due).unwrap_or(u64::MAX);
            (self.position, self.is_due) = (Some(awaited.min(earlier)), true);
        }
        if blockage.is_none() && !self.unwritten.batches.is_empty() {
            self.show(Vec::new());
        }
        self.unwritten.round += u64::from(self.blocked_at.is_some());
    }

    /// Where the backfill is to be, if that is among the `holes` that can be had.
    pub fn choose(&mut self, holes: &Spans) -> Option<u64> {
        self.position.take_if(|position| holes.around(*position).is_none());
        self.position
    }

    pub fn position(&self) -> Option<u64> {
        self.position
    }

    /// Asks `find` for what a reader waits for. Once that is found, the reader has to ask again.
    pub fn poll_due<T>(&mut self, find: impl FnOnce(u64) -> Option<T>) -> Option<T> {
        self.position.filter(|_| self.is_due).and_then(find).inspect(|_| self.is_due = false)
    }

    pub fn wake_readers(&mut self) {
        self.unwritten.round += 1;
    }

    pub fn show(&mut self, batches: Vec<Batch>) {
        self.unwritten = Unwritten { batches: batches.into(), round: self.unwritten.round + 1 };
    }
}

impl Unwritten {
    /// Adds the `next` batches, and drops all up to `position`.
    pub fn extend_beyond(&mut self, position: u64, next: Vec<Batch>) {
        let batches = self.batches.iter().cloned().chain(next).filter(|batch| batch.end.position > position).collect();
        *self = Unwritten { batches, round: self.round + 1 };
    }

    pub fn at(&self, position: u64) -> Option<&Batch> {
        let index = self.batches.partition_point(|batch| batch.end.position < position);
        self.batches.get(index).filter(|batch| batch.span().contains(position))
    }
}

impl PartialEq for Unwritten {
    fn eq(&self, other: &Unwritten) -> bool {
        self.round == other.round
    }
}

impl Eq for Unwritten {}
