//! How far this machine has pruned, kept in its anchor. A backup can have an old low watermark beside a log that was
//! pruned since, and those messages would pass for lost.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::Disk;

use super::anchor::of_anchor;
use super::kept::Kept;
use crate::StreamId;
use crate::checkpoint::Checkpoint;
use crate::recovery::writer_epochs::WriterEpoch;
use crate::retention::Watermarks;

pub struct Pruned(Kept<EpochWatermarks>);

/// The writer epochs name the history, since a rollback gives pruned positions to other messages.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub struct EpochWatermarks {
    stream: StreamId,
    watermarks: Watermarks,
    /// Of the incarnation that wrote the higher low watermark, which is the sender's. Positions of formats 1 and 2 have
    /// none, and get one if they are ever written again.
    writer_epoch: Option<WriterEpoch>,
}

impl Pruned {
    pub fn open(anchor: Arc<dyn Disk>) -> io::Result<Pruned> {
        Kept::open_or_discard(anchor, "pruned").map(Pruned).map_err(of_anchor)
    }

    /// What has been pruned of the history that leads to `checkpoint`.
    pub fn watermarks_in(&self, checkpoint: &Checkpoint) -> Watermarks {
        let is_alike =
            |kept: &&EpochWatermarks| EpochWatermarks::of(kept.watermarks, checkpoint).as_ref() == Some(kept);
        self.0.get().filter(is_alike).map(|kept| kept.watermarks).unwrap_or_default()
    }

    pub fn keep(&mut self, watermarks: EpochWatermarks) -> io::Result<()> {
        self.0.update(watermarks).and_then(|()| self.0.put_back_if_removed()).map_err(of_anchor)
    }
}

impl EpochWatermarks {
    /// A checkpoint that ends before the low watermark names the incarnation that wrote its end. An incarnation writes
    /// one chain.
    pub fn of(watermarks: Watermarks, checkpoint: &Checkpoint) -> Option<EpochWatermarks> {
        let writer_epoch = checkpoint.counts.writer_epochs.at(watermarks.sender);
        (watermarks.sender > 0).then_some(EpochWatermarks { stream: checkpoint.stream, watermarks, writer_epoch })
    }
}

#[cfg(test)]
mod tests {
    use scree_log::SimDisk;

    use super::*;

    #[test]
    fn low_watermarks_count_with_or_without_a_writer_epoch_until_their_positions_are_written_again() {
        for first_writer_epoch in [None, WriterEpoch::new(1)] {
            let mut checkpoint = Checkpoint::origin(StreamId([1; 16]));
            first_writer_epoch
                .into_iter()
                .for_each(|writer_epoch| checkpoint.counts.writer_epochs.insert(0, writer_epoch));
            let (anchor, watermarks) = (Arc::new(SimDisk::default()), Watermarks { sender: 100, receiver: 80 });
            Pruned::open(anchor.clone()).unwrap().keep(EpochWatermarks::of(watermarks, &checkpoint).unwrap()).unwrap();

            let pruned = Pruned::open(anchor).unwrap();
            checkpoint.counts.writer_epochs.insert(100, WriterEpoch::new(2).unwrap());
            assert_eq!(pruned.watermarks_in(&checkpoint), watermarks);
            checkpoint.counts.writer_epochs.insert(99, WriterEpoch::new(3).unwrap());
            assert_eq!(pruned.watermarks_in(&checkpoint), Watermarks::default());
        }
    }
}
