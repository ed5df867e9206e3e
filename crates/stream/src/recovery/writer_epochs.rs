//! Where one sender's incarnation took over from another's. Only there can two histories of a stream part.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Mark;
use crate::limits::WRITER_EPOCHS_MAX;

/// A random number with which an incarnation opens its first batch.
pub type WriterEpoch = NonZeroU32;

/// A mark that a sender has called saved, or a receiver has output. Every later history has it, unless an operator has given it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Saved {
    pub mark: Mark,
    /// Of the incarnation that wrote it, if that is known.
    pub writer_epoch: Option<WriterEpoch>,
}

/// The latest writer epochs, by the position before each. They outlast pruning, and tell whether one checkpoint leads
/// to another.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WriterEpochs(BTreeMap<u64, WriterEpoch>);

impl WriterEpochs {
    pub fn insert(&mut self, position: u64, writer_epoch: WriterEpoch) {
        self.0.insert(position, writer_epoch);
        if self.0.len() > WRITER_EPOCHS_MAX {
            self.0.pop_first();
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u64, WriterEpoch)> + DoubleEndedIterator {
        self.0.iter().map(|(&position, &writer_epoch)| (position, writer_epoch))
    }

    /// Of the incarnation that wrote `position`, if that is remembered.
    pub fn at(&self, position: u64) -> Option<WriterEpoch> {
        self.0.range(..position).next_back().map(|(_, &writer_epoch)| writer_epoch)
    }

    /// The last position that this incarnation wrote, in a log that goes up to `end`.
    pub fn last_written_by(&self, writer_epoch: WriterEpoch, end: u64) -> Option<u64> {
        let mut rest = self.iter().skip_while(|&(_, it)| it != writer_epoch);
        rest.next().map(|_| rest.next().map_or(end, |(position, _)| position))
    }

    /// Whether the writer epoch of the incarnation that wrote `position` has had to make room.
    pub fn has_forgotten(&self, position: u64) -> bool {
        (1..=self.known_from()).contains(&position)
    }

    /// Whether they cannot tell which incarnation wrote `position`. It may also be from before there were writer
    /// epochs.
    pub fn are_silent_on(&self, position: u64) -> bool {
        position > 0 && self.at(position).is_none()
    }

    /// All up to here is known to be from before there were writer epochs.
    pub fn predated_through(&self) -> u64 {
        if self.0.len() == WRITER_EPOCHS_MAX { 0 } else { self.0.keys().next().copied().unwrap_or(u64::MAX) }
    }

    /// Whether the two histories differ up to `position`, as far back as both remember.
    pub fn differ(&self, other: &WriterEpochs, position: u64) -> bool {
        let known = self.known_from().max(other.known_from()).min(position)..position;
        !self.0.range(known.clone()).eq(other.0.range(known))
    }

    /// How far the two histories are known to be one, up to `end`. An incarnation writes one chain, so it is enough
    /// that the same one wrote a position in both.
    pub fn last_shared(&self, other: &WriterEpochs, end: u64) -> u64 {
        let is_shared = |&at: &u64| self.at(at) == other.at(at) && !self.has_forgotten(at) && !other.has_forgotten(at);
        let writer_epochs = self.0.range(..end).chain(other.0.range(..end)).map(|(&position, _)| position);
        writer_epochs.chain([end]).filter(is_shared).max().unwrap_or(0)
    }

    fn known_from(&self) -> u64 {
        self.0.keys().next().copied().filter(|_| self.0.len() == WRITER_EPOCHS_MAX).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: u64 = WRITER_EPOCHS_MAX as u64 + 744;

    fn writer_epochs(positions: impl Iterator<Item = u64>) -> WriterEpochs {
        let mut writer_epochs = WriterEpochs::default();
        positions.for_each(|position| writer_epochs.insert(position, WriterEpoch::MIN));
        writer_epochs
    }

    #[test]
    fn what_either_has_forgotten_or_not_reached_is_no_difference() {
        let long = writer_epochs(0..END);
        assert!(
            [0, 10, END - 200, END].into_iter().all(|position| !writer_epochs(0..position).differ(&long, position))
        );
        assert!(writer_epochs(0..END - 101).differ(&long, END - 100));
    }

    #[test]
    fn histories_are_shared_up_to_a_writer_epoch_that_one_lacks_and_not_where_they_are_forgotten() {
        let (one, other) = (writer_epochs(0..1), WriterEpochs([(0, WriterEpoch::MIN), (40, WriterEpoch::MAX)].into()));
        assert_eq!([30, 40, 90].map(|end| one.last_shared(&other, end)), [30, 40, 40]);
        assert_eq!(other.last_shared(&one, 90), 40);
        assert_eq!(WriterEpochs::default().last_shared(&writer_epochs(50..51), 90), 50);
        assert_eq!(WriterEpochs::default().last_shared(&writer_epochs(0..END), 10), 0);
    }

    #[test]
    fn each_incarnation_is_either_remembered_or_known_to_be_forgotten() {
        let long = writer_epochs(0..END);
        assert!((1..=END).all(|position| long.at(position).is_none() == long.has_forgotten(position)));
        assert!(!long.has_forgotten(0) && !writer_epochs(5..10).has_forgotten(3));
    }
}
