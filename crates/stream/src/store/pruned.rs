//! How far this machine has pruned, kept in its anchor. A backup can have an old floor beside a log that was pruned
//! since, and those messages would pass for lost.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::Disk;

use super::anchor::of_anchor;
use super::kept::Kept;
use crate::StreamId;
use crate::checkpoint::Checkpoint;
use crate::recovery::seams::Seam;
use crate::retention::Floors;

pub struct Pruned(Kept<SeamedFloors>);

/// The seams name the history, since a rollback gives pruned positions to other messages.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SeamedFloors {
    stream: StreamId,
    floors: Floors,
    /// Of the life that wrote the higher floor, which is the sender's. Positions of formats 1 and 2 have none,
    /// and get one if they are ever written again.
    seam: Option<Seam>,
}

impl Pruned {
    pub fn open(anchor: Arc<dyn Disk>) -> io::Result<Pruned> {
        Kept::open_or_discard(anchor, "pruned").map(Pruned).map_err(of_anchor)
    }

    /// What has been pruned of the history that leads to `checkpoint`.
    pub fn floors_in(&self, checkpoint: &Checkpoint) -> Floors {
        let is_alike = |kept: &&SeamedFloors| SeamedFloors::of(kept.floors, checkpoint).as_ref() == Some(kept);
        self.0.get().filter(is_alike).map(|kept| kept.floors).unwrap_or_default()
    }

    pub fn keep(&mut self, floors: SeamedFloors) -> io::Result<()> {
        self.0.update(floors).and_then(|()| self.0.put_back_if_removed()).map_err(of_anchor)
    }
}

impl SeamedFloors {
    /// A checkpoint that ends before the floor names the life that wrote its end. A life writes one chain.
    pub fn of(floors: Floors, checkpoint: &Checkpoint) -> Option<SeamedFloors> {
        let seam = checkpoint.counts.seams.at(floors.sender);
        (floors.sender > 0).then_some(SeamedFloors { stream: checkpoint.stream, floors, seam })
    }
}

#[cfg(test)]
mod tests {
    use scree_log::SimDisk;

    use super::*;

    #[test]
    fn floors_count_with_or_without_a_seam_until_their_positions_are_written_again() {
        for first_seam in [None, Seam::new(1)] {
            let mut checkpoint = Checkpoint::origin(StreamId([1; 16]));
            first_seam.into_iter().for_each(|seam| checkpoint.counts.seams.insert(0, seam));
            let (anchor, floors) = (Arc::new(SimDisk::default()), Floors { sender: 100, receiver: 80 });
            Pruned::open(anchor.clone()).unwrap().keep(SeamedFloors::of(floors, &checkpoint).unwrap()).unwrap();

            let pruned = Pruned::open(anchor).unwrap();
            checkpoint.counts.seams.insert(100, Seam::new(2).unwrap());
            assert_eq!(pruned.floors_in(&checkpoint), floors);
            checkpoint.counts.seams.insert(99, Seam::new(3).unwrap());
            assert_eq!(pruned.floors_in(&checkpoint), Floors::default());
        }
    }
}
