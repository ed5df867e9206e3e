//! Which history the verified extents, the confirmations and the low watermarks are of.
//!
//! They are bare positions, and a rollback gives positions to other messages. A slow backup can have them from one
//! history, and the checkpoint from another. So they are kept together with the writer epochs of the checkpoint that
//! they were written for, and count only as far as another checkpoint shares that history.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::{Disk, Span, Spans, Writer};

use super::kept::Kept;
use crate::checkpoint::Checkpoint;
use crate::recovery::writer_epochs::WriterEpochs;
use crate::retention::{Retention, Watermarks};
use crate::{Digest, Mark, StreamId};

/// All that a writer has written up to here is verified.
pub type Through = BTreeMap<Writer, u64>;

/// What lets messages go.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Released {
    pub confirmations: BTreeMap<String, u64>,
    pub watermarks: Watermarks,
}

impl Released {
    pub fn of(retention: &Retention) -> Released {
        Released { confirmations: retention.confirmations.clone(), watermarks: retention.watermarks }
    }

    pub fn at_most(&self, position: u64) -> Released {
        let confirmations = self.confirmations.iter().map(|(name, &last)| (name.clone(), last.min(position))).collect();
        Released { confirmations, watermarks: self.watermarks.at_most(position) }
    }
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub stream: StreamId,
    pub position: u64,
    pub writer_epochs: WriterEpochs,
    pub through: Through,
    pub released: Released,
    /// The checkpoint's, if it is known. Where there are no writer epochs, nothing else names the history.
    pub digest: Option<Digest>,
}

impl Stamp {
    pub fn new(checkpoint: &Checkpoint, through: Through) -> Stamp {
        let (Mark { position, digest }, writer_epochs) = (checkpoint.mark, checkpoint.counts.writer_epochs.clone());
        Stamp {
            stream: checkpoint.stream,
            position,
            writer_epochs,
            through,
            released: Released::default(),
            digest: Some(digest),
        }
    }

    /// The verified extents that hold in the history of `checkpoint`.
    pub fn extents_in(&self, checkpoint: &Checkpoint) -> impl Iterator<Item = (Writer, u64)> {
        let shared = self.shared_with(checkpoint);
        self.through.iter().map(move |(&writer, &last)| (writer, last.min(shared)))
    }

    fn shared_with(&self, checkpoint: &Checkpoint) -> u64 {
        if self.digest == Some(checkpoint.mark.digest) {
            return self.position;
        }
        let shared = self
            .writer_epochs
            .last_shared(&checkpoint.counts.writer_epochs, self.position.min(checkpoint.mark.position));
        if self.stream != checkpoint.stream || self.writer_epochs.are_silent_on(shared) { 0 } else { shared }
    }
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Unproven {
    /// The positions of the hidden files that pruning passes over.
    spared: Vec<(u64, u64)>,
    /// The last position that an operator has vouched for.
    vouched_through: u64,
}

pub struct Stamps {
    /// It counts even while a full disk keeps it from being written.
    unproven: Unproven,
    kept_unproven: Kept<Unproven>,
    /// The first is of the folder's own checkpoint, if it had one.
    kept: Kept<Vec<Stamp>>,
    /// What the start has found.
    found: Vec<Stamp>,
}

impl Stamps {
    /// The `inherited` ones count too. Each is judged by its history, so it does no harm if it is out of date.
    pub fn open(disk: Arc<dyn Disk>, inherited: Vec<Stamp>) -> io::Result<Stamps> {
        let kept_unproven = Kept::open_or_discard(disk.clone(), "unproven")?;
        let unproven = kept_unproven.get().cloned().unwrap_or_default();
        let kept = Kept::<Vec<Stamp>>::open_or_discard(disk, "ties.proven")?;
        Ok(Stamps {
            found: kept.get().into_iter().flatten().cloned().chain(inherited).collect(),
            kept,
            unproven,
            kept_unproven,
        })
    }

    /// Precedes a move of the checkpoint to a milestone.
    pub fn add(&mut self, stamp: Stamp) -> io::Result<()> {
        if !self.found.contains(&stamp) {
            self.found.push(stamp);
        }
        self.kept.update(self.found.clone())
    }

    pub fn extents_in(&self, checkpoint: &Checkpoint) -> Through {
        let mut through = Through::new();
        for (writer, last) in self.found.iter().flat_map(|stamp| stamp.extents_in(checkpoint)) {
            through.entry(writer).and_modify(|known| *known = last.max(*known)).or_insert(last);
        }
        through
    }

    /// Cuts each confirmation to what is known to be of the history of `checkpoint`.
    pub fn limit(&self, mut retention: Retention, checkpoint: Option<&Checkpoint>) -> Retention {
        for (reader, position) in &mut retention.confirmations {
            *position = checkpoint.map_or(0, |it| self.confirmed_in(it, reader)).min(*position);
        }
        retention
    }

    /// From now on these count, in place of what the start has found.
    pub fn start_from(&mut self, stamps: Vec<Stamp>) {
        self.found = stamps;
    }

    /// How far a reader is known to have confirmed the history of `checkpoint`.
    fn confirmed_in(&self, checkpoint: &Checkpoint, reader: &str) -> u64 {
        let confirmed = |stamp: &Stamp| {
            stamp.released.confirmations.get(reader).map_or(0, |&last| last.min(stamp.shared_with(checkpoint)))
        };
        self.found.iter().map(confirmed).max().unwrap_or(0)
    }

    /// How high the low watermarks can be in the history of `checkpoint`. Pruning raises them a moment before they are
    /// stamped, so they stand as far as files are `gone`, unless the stamp is of another history.
    pub fn watermarks_in(&self, checkpoint: &Checkpoint, gone: u64) -> Watermarks {
        let both = |position| Watermarks { sender: position, receiver: position };
        let Some(own) = self.found.first() else { return both(gone.min(checkpoint.mark.position)) };
        let has_forked =
            own.writer_epochs.differ(&checkpoint.counts.writer_epochs, own.position.min(checkpoint.mark.position));
        let mut watermarks = own.released.watermarks.at_most(own.shared_with(checkpoint));
        watermarks.raise(both(if has_forked { 0 } else { gone.min(checkpoint.mark.position) }));
        watermarks
    }

    /// The one that goes furthest beyond `position`.
    pub fn ahead_of(&self, position: u64) -> Option<Stamp> {
        self.found.iter().filter(|stamp| stamp.position > position).max_by_key(|stamp| stamp.position).cloned()
    }

    pub fn kept_through(&self, writer: Writer) -> u64 {
        self.own().and_then(|stamp| stamp.through.get(&writer).copied()).unwrap_or(0)
    }

    pub fn kept_released(&self) -> Option<&Released> {
        Some(&self.own()?.released)
    }

    pub fn keep(&mut self, stamps: Vec<Stamp>) -> io::Result<()> {
        self.kept.update(stamps)
    }

    pub fn spared(&self) -> Spans {
        self.unproven.spared.iter().map(|&(first, last)| Span::new(first, last)).collect()
    }

    pub fn keep_spared(&mut self, spans: &Spans) -> io::Result<()> {
        self.unproven.spared = spans.iter().map(|span| (span.first, span.last)).collect();
        self.keep_unproven()
    }

    pub fn vouched_through(&self) -> u64 {
        self.unproven.vouched_through
    }

    pub fn keep_vouched(&mut self, last: u64) -> io::Result<()> {
        self.unproven.vouched_through = last.max(self.unproven.vouched_through);
        self.keep_unproven()
    }

    pub fn watch(&mut self, is_current: bool) -> io::Result<()> {
        self.kept.watch(is_current).and(self.kept_unproven.watch(is_current))
    }

    pub fn mend(&mut self) -> io::Result<()> {
        self.kept.mend().and(self.kept_unproven.mend())
    }

    /// Most folders never have the register.
    fn keep_unproven(&mut self) -> io::Result<()> {
        let is_needless = self.kept_unproven.get().is_none() && self.unproven == Unproven::default();
        if is_needless { Ok(()) } else { self.kept_unproven.update(self.unproven.clone()) }
    }

    fn own(&self) -> Option<&Stamp> {
        self.kept.get()?.first()
    }
}
