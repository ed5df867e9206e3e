//! What named readers say that they have got to.

use std::collections::BTreeMap;

use super::Receiver;
use crate::Question;
use crate::backfill::Backfiller;
use crate::retention::Overreach;
use crate::wire::Generation;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfirmError {
    /// The name is cut short, since gRPC carries errors in headers of a few KiB.
    #[error("the receiver's settings name no reader \"{0:.255}\"")]
    UnknownReader(String),
    #[error("the receiver has yet to catch up with the sender")]
    CatchingUp,
    /// Ask again in a moment.
    #[error("the receiver has yet to settle this reader's standing with the sender, and to write it to its disk")]
    Unsynced,
    #[error(
        "this reader {0}, so it has a bug or both disks were rolled back; it is refused until an operator runs \
         `scree reset-reader`"
    )]
    Refused(Overreach),
    #[error("the stream has stopped: {0}")]
    Stopped(crate::Stop),
    #[error(transparent)]
    NeedsMark(#[from] crate::NeedsMark),
}

/// A reader that claims more than the stream has is refused from then on. The positions that it claims will be given
/// to other messages, and it would skip those.
#[derive(Default)]
pub struct Readers {
    /// The highest of each reader, until the sender has answered. The stream may grow past one before the reader asks
    /// again.
    unjudged: BTreeMap<String, (u64, Question)>,
    /// How many questions there have been, and the last that the sender has answered.
    pub asked: u64,
    pub answered: u64,
    /// This incarnation or term has taken in the sender's copy of the confirmations.
    pub has_recalled: bool,
}

/// How far the stream goes.
#[derive(Clone, Copy)]
pub struct Bounds {
    pub synced: u64,
    /// No reader can have seen more. `None` until a sender has said so.
    pub end: Option<u64>,
}

impl Receiver {
    /// How far each named reader has confirmed.
    pub fn confirmations(&self) -> &BTreeMap<String, u64> {
        &self.backfiller.retention.confirmations
    }

    /// How far that reader has confirmed. `None` until the sender has made up for what this disk may have forgotten.
    pub fn recalled_confirmation(&self, reader: &str) -> Option<u64> {
        self.confirmations().get(reader).copied().filter(|_| self.readers.has_recalled)
    }

    /// Of the last session that this machine has had, once both ends are sure to remember it. No other incarnation of a
    /// lone receiver has the same, and all later sessions have higher ones.
    pub fn generation(&self) -> Option<Generation> {
        self.target.filter(|_| self.anchoring.is_synced()).map(|_| self.anchoring.state.generation)
    }
}

impl Readers {
    pub fn ask(&mut self, through: u64) -> Question {
        self.asked += 1;
        Question { number: self.asked, through }
    }

    /// The reader says that it has had all up to `position`.
    pub fn check(
        &mut self,
        backfiller: &mut Backfiller,
        name: &str,
        position: u64,
        bounds: Bounds,
    ) -> Result<(), ConfirmError> {
        if !backfiller.retention.confirmations.contains_key(name) {
            return Err(ConfirmError::UnknownReader(name.to_owned()));
        }
        let is_highest = self.unjudged.get(name).is_none_or(|&(highest, _)| position > highest);
        let is_beyond = position > bounds.end.unwrap_or(bounds.synced);
        if is_beyond && is_highest && !backfiller.retention.refusals.readers.contains_key(name) {
            let question = self.ask(bounds.synced);
            self.unjudged.insert(name.to_owned(), (position, question));
        }
        match backfiller.retention.refusals.readers.get(name) {
            _ if backfiller.awaits_refusals() => Err(ConfirmError::CatchingUp),
            refusal if refusal != backfiller.synced_refusal(name) => Err(ConfirmError::Unsynced),
            Some(&overreach) => Err(ConfirmError::Refused(overreach)),
            None if bounds.end.is_some() && self.unjudged.contains_key(name) => Err(ConfirmError::Unsynced),
            None if position > bounds.synced => Err(ConfirmError::CatchingUp),
            None => Ok(()),
        }
    }

    pub fn judge(&mut self, backfiller: &mut Backfiller, end: Option<u64>) {
        let Some(head) = end.filter(|_| !backfiller.awaits_refusals()) else { return };
        let is_unnamed = |name: &&String| !backfiller.retention.confirmations.contains_key(*name);
        for name in backfiller.retention.refusals.readers.keys().filter(is_unnamed).cloned().collect::<Vec<_>>() {
            backfiller.set_refusal(&name, None);
        }
        for (name, (position, question)) in std::mem::take(&mut self.unjudged) {
            let head = head.max(question.through);
            if position > head && question.number > self.answered {
                self.unjudged.insert(name, (position, question));
            } else if position > head && !backfiller.retention.refusals.readers.contains_key(&name) {
                backfiller.set_refusal(&name, Some(Overreach { position, head }));
            }
        }
    }

    pub fn reset(&mut self, backfiller: &mut Backfiller, name: &str) -> Result<(), ConfirmError> {
        if !backfiller.awaits_refusals() {
            self.unjudged.remove(name);
            backfiller.set_refusal(name, None);
        }
        self.check(backfiller, name, 0, Bounds { synced: 0, end: None })?;
        // Or the refusal would come back with the loss of this disk.
        if backfiller.are_refusals_shared() { Ok(()) } else { Err(ConfirmError::Unsynced) }
    }
}
