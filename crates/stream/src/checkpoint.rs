//! All that an endpoint needs to carry on from a mark.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::batch::Batch;
use crate::producers::Counts;
use crate::recovery::seams::Saved;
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
        batch.counts.iter().for_each(|&(producer, count)| self.counts.set(producer, count));
        batch.seam.into_iter().for_each(|seam| self.counts.seams.insert(batch.before.position, seam));
        self.mark = batch.end;
    }

    /// Gives this one's position if `later` is seen to be of another history.
    pub fn fork_before(&self, later: &Checkpoint) -> Option<u64> {
        Some(self.mark.position).filter(|&position| self.counts.seams.differ(&later.counts.seams, position))
    }

    /// Whether the seams show `later` to be of the same history.
    pub fn is_before(&self, later: &Checkpoint) -> bool {
        let is_known = self.stream == later.stream && !later.counts.seams.has_forgotten(self.mark.position);
        is_known && self.mark.position < later.mark.position && self.fork_before(later).is_none()
    }

    /// Whether the seams show that it has passed the position of `saved` in another history.
    pub(crate) fn contradicts(&self, Saved { mark, seam }: Saved) -> bool {
        let (seams, is_passed) = (&self.counts.seams, mark.position <= self.mark.position && mark != self.mark);
        is_passed && seam.is_some() && !seams.has_forgotten(mark.position) && seams.at(mark.position) != seam
    }

    pub fn receipt(&self) -> Receipt {
        Receipt { stream: self.stream, mark: self.mark }
    }
}
