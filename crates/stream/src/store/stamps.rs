//! Which history the ties, the confirmations and the floors are of.
//!
//! They are bare positions, and a rollback gives positions to other messages. A slow backup can have them from one
//! history, and the checkpoint from another. So they are kept together with the seams of the checkpoint that they were
//! written for, and count only as far as another checkpoint shares that history.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::{Disk, Spans, Writer};

use super::kept::Kept;
use crate::StreamId;
use crate::checkpoint::Checkpoint;
use crate::recovery::seams::Seams;
use crate::retention::Floors;

/// All that a writer has written up to here is tied.
pub type Through = BTreeMap<Writer, u64>;

/// What lets messages go.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Released {
    pub confirmations: BTreeMap<String, u64>,
    pub floors: Floors,
}

impl Released {
    pub fn at_most(&self, position: u64) -> Released {
        let confirmations = self.confirmations.iter().map(|(name, &last)| (name.clone(), last.min(position))).collect();
        Released { confirmations, floors: self.floors.at_most(position) }
    }
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    stream: StreamId,
    pub position: u64,
    seams: Seams,
    pub through: Through,
    /// `None` where an earlier version has kept that without a history.
    pub released: Option<Released>,
}

impl Stamp {
    pub fn new(checkpoint: &Checkpoint, through: Through, released: Option<Released>) -> Stamp {
        let (stream, position, seams) = (checkpoint.stream, checkpoint.mark.position, checkpoint.counts.seams.clone());
        Stamp { stream, position, seams, through, released }
    }

    /// The ties that hold in the history of `checkpoint`.
    pub fn ties_in(&self, checkpoint: &Checkpoint) -> impl Iterator<Item = (Writer, u64)> {
        let shared = self.shared_with(checkpoint);
        self.through.iter().map(move |(&writer, &last)| (writer, last.min(shared)))
    }

    /// Whether an earlier version has written `bare` in this history: since this stamp, or into a backup that was
    /// copied over it.
    fn has_missed(&self, bare: &Through, checkpoint: &Checkpoint) -> bool {
        let position = checkpoint.mark.position;
        let is_later = self.position.max(highest(&self.through)) < highest(bare).min(position);
        let is_earlier = position < self.position && bare.keys().any(|writer| !self.through.contains_key(writer));
        (is_later || is_earlier) && self.shared_with(checkpoint) == self.position.min(position)
    }

    /// Bare ties are written first, so if none reaches the checkpoint beside them they are older. If a start that they
    /// do not know has also written their positions, any later life of the stream may have begun with a rollback.
    fn cut_if_rewritten(&mut self, written: &BTreeMap<Writer, Spans>) {
        let last = highest(&self.through);
        let mut unknown = written.iter().filter(|(writer, _)| !self.through.contains_key(writer));
        if last < self.position && unknown.any(|(_, spans)| spans.at_or_after(0).is_some_and(|it| it.first <= last)) {
            let end = self.seams.iter().map(|(position, _)| position).find(|&position| position > 0);
            self.through.values_mut().for_each(|last| *last = end.unwrap_or(u64::MAX).min(*last));
        }
    }

    fn shared_with(&self, checkpoint: &Checkpoint) -> u64 {
        let end = self.position.min(checkpoint.mark.position);
        if self.stream == checkpoint.stream { self.seams.last_shared(&checkpoint.counts.seams, end) } else { 0 }
    }
}

pub struct Stamps {
    /// The first is of the folder's own checkpoint, if it had one.
    kept: Kept<Vec<Stamp>>,
    /// All that earlier versions read and write.
    bare: Kept<Through>,
    /// What the start has found.
    found: Vec<Stamp>,
}

impl Stamps {
    pub fn open(disk: Arc<dyn Disk>, checkpoint: Option<&Checkpoint>) -> io::Result<Stamps> {
        let bare = Kept::<Through>::open(disk.clone(), "ties")?;
        let kept = Kept::<Vec<Stamp>>::open_or_discard(disk, "ties.history")?;
        let mut found = kept.get().cloned().unwrap_or_default();
        // An earlier version's are taken to be of the checkpoint that lies beside them.
        if let Some((checkpoint, ties)) = checkpoint.zip(bare.get())
            && found.first().is_none_or(|own| own.has_missed(ties, checkpoint))
        {
            found.push(Stamp::new(checkpoint, ties.clone(), None));
        }
        Ok(Stamps { found, kept, bare })
    }

    /// Precedes [`Stamps::ties_in`].
    pub fn judge_bare_ties(&mut self, written: &BTreeMap<Writer, Spans>) {
        self.found.iter_mut().filter(|stamp| stamp.released.is_none()).for_each(|it| it.cut_if_rewritten(written));
    }

    /// Precedes a move of the checkpoint to a milestone.
    pub fn add(&mut self, stamp: Stamp) -> io::Result<()> {
        if !self.found.contains(&stamp) {
            self.found.push(stamp);
        }
        self.kept.update(self.found.clone())
    }

    /// `None` if the folder is from before there were ties.
    pub fn ties_in(&self, checkpoint: &Checkpoint) -> Option<Through> {
        let mut through = Through::new();
        for (writer, last) in self.found.iter().flat_map(|stamp| stamp.ties_in(checkpoint)) {
            through.entry(writer).and_modify(|known| *known = last.max(*known)).or_insert(last);
        }
        (self.bare.get().is_some() || !self.found.is_empty()).then_some(through)
    }

    /// How far a reader is known to have confirmed the history of `checkpoint`.
    pub fn confirmed_in(&self, checkpoint: &Checkpoint, reader: &str) -> u64 {
        let confirmed = |stamp: &Stamp| {
            let known = |released: &Released| released.confirmations.get(reader).copied().unwrap_or(0);
            let position = stamp.released.as_ref().map_or(u64::MAX, known);
            position.min(stamp.shared_with(checkpoint))
        };
        self.found.iter().map(confirmed).max().unwrap_or(checkpoint.mark.position)
    }

    /// How high the floors can be in the history of `checkpoint`. Pruning raises them a moment before they are
    /// stamped, so they stand as far as files are `gone`, unless the stamp is of another history.
    pub fn floors_in(&self, checkpoint: &Checkpoint, gone: u64) -> Floors {
        let both = |position| Floors { sender: position, receiver: position };
        let Some(own) = self.found.first() else { return both(checkpoint.mark.position) };
        let has_forked = own.seams.differ(&checkpoint.counts.seams, own.position.min(checkpoint.mark.position));
        let stamped = own.released.as_ref().map_or(both(u64::MAX), |released| released.floors);
        let mut floors = stamped.at_most(own.shared_with(checkpoint));
        floors.raise(both(if has_forked { 0 } else { gone.min(checkpoint.mark.position) }));
        floors
    }

    /// The one that goes furthest beyond `position`.
    pub fn ahead_of(&self, position: u64) -> Option<Stamp> {
        self.found.iter().filter(|stamp| stamp.position > position).max_by_key(|stamp| stamp.position).cloned()
    }

    pub fn kept_through(&self, writer: Writer) -> u64 {
        let both = [self.bare.get(), self.own().map(|stamp| &stamp.through)];
        both.into_iter().map(|through| through?.get(&writer).copied()).min().flatten().unwrap_or(0)
    }

    pub fn kept_released(&self) -> Option<&Released> {
        self.own()?.released.as_ref()
    }

    pub fn keep(&mut self, stamps: Vec<Stamp>, bare: Through) -> io::Result<()> {
        self.kept.update(stamps)?;
        self.bare.update(bare)
    }

    pub fn watch(&mut self, is_current: bool) -> io::Result<()> {
        self.kept.watch(is_current)?;
        self.bare.watch(is_current)
    }

    pub fn mend(&mut self) -> io::Result<()> {
        self.kept.mend().and(self.bare.mend())
    }

    fn own(&self) -> Option<&Stamp> {
        self.kept.get()?.first()
    }
}

fn highest(through: &Through) -> u64 {
    through.values().copied().max().unwrap_or(0)
}
