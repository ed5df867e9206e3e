//! All that an endpoint needs to carry on from a mark.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::batch::Batch;
use crate::producers::{Count, Counts};
use crate::recovery::writer_epochs::Saved;
use crate::{DATED_PRODUCERS_MAX, Mark, Receipt, StreamId};

/// Only ever at a mark that the receiver has synced, so it is never taken back.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Checkpoint {
    pub stream: StreamId,
    pub mark: Mark,
    pub counts: Counts,
}

impl BorshDeserialize for Checkpoint {
    fn deserialize_reader<R: borsh::io::Read>(reader: &mut R) -> borsh::io::Result<Checkpoint> {
        let (stream, mark): (StreamId, Mark) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Checkpoint { stream, mark, counts: Counts::read(reader, mark.position)? })
    }
}

impl Checkpoint {
    pub fn origin(stream: StreamId) -> Checkpoint {
        Checkpoint { stream, mark: Mark::origin(stream), counts: Counts::new(DATED_PRODUCERS_MAX) }
    }

    pub fn advance(&mut self, batch: &Batch) {
        assert_eq!(batch.before, self.mark);
        let mut before = batch.before.position;
        for &(producer, count) in batch.counts.iter() {
            self.counts.set(producer, count);
            if count.seq == count.position - before {
                self.counts.note_request_end(producer, Count { lifetime: count.lifetime, ..Count::default() });
            }
            if !batch.is_continued || count.position < batch.end.position {
                self.counts.note_request_end(producer, count);
            }
            before = count.position;
        }
        batch
            .writer_epoch
            .into_iter()
            .for_each(|writer_epoch| self.counts.writer_epochs.insert(batch.before.position, writer_epoch));
        self.mark = batch.end;
    }

    /// Gives this one's position if `later` is seen to be of another history.
    pub fn fork_before(&self, later: &Checkpoint) -> Option<u64> {
        Some(self.mark.position)
            .filter(|&position| self.counts.writer_epochs.differ(&later.counts.writer_epochs, position))
    }

    /// Whether the writer epochs show `later` to be of the same history.
    pub fn is_before(&self, later: &Checkpoint) -> bool {
        let is_known = self.stream == later.stream && !later.counts.writer_epochs.has_forgotten(self.mark.position);
        is_known && self.mark.position < later.mark.position && self.fork_before(later).is_none()
    }

    /// Whether the writer epochs show that it has passed the position of `saved` in another history.
    pub(crate) fn contradicts(&self, Saved { mark, writer_epoch }: Saved) -> bool {
        let (writer_epochs, is_passed) =
            (&self.counts.writer_epochs, mark.position <= self.mark.position && mark != self.mark);
        is_passed
            && writer_epoch.is_some()
            && !writer_epochs.has_forgotten(mark.position)
            && writer_epochs.at(mark.position) != writer_epoch
    }

    /// Whether they show that it has passed that position in the same history.
    pub(crate) fn includes(&self, Saved { mark, writer_epoch }: Saved) -> bool {
        let is_same_writer = writer_epoch.is_some() && self.counts.writer_epochs.at(mark.position) == writer_epoch;
        mark == self.mark || mark.position < self.mark.position && is_same_writer
    }

    pub fn receipt(&self) -> Receipt {
        Receipt { stream: self.stream, mark: self.mark }
    }
}
