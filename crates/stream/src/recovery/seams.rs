//! Where one sender's life took over from another's. Only there can two histories of a stream part.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Mark;
use crate::limits::SEAMS_MAX;

/// A random number with which a life opens its first batch.
pub type Seam = NonZeroU32;

/// A mark that a sender has called saved, or a receiver has output. Every later history has it, unless an operator has given it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Saved {
    pub mark: Mark,
    /// Of the life that wrote it, if that is known.
    pub seam: Option<Seam>,
}

/// The latest seams, by the position before each. They outlast pruning, and tell whether one checkpoint leads to another.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seams(BTreeMap<u64, Seam>);

impl Seams {
    pub fn insert(&mut self, position: u64, seam: Seam) {
        self.0.insert(position, seam);
        if self.0.len() > SEAMS_MAX {
            self.0.pop_first();
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u64, Seam)> {
        self.0.iter().map(|(&position, &seam)| (position, seam))
    }

    /// Of the life that wrote `position`, if that is remembered.
    pub fn at(&self, position: u64) -> Option<Seam> {
        self.0.range(..position).next_back().map(|(_, &seam)| seam)
    }

    /// Whether the seam of the life that wrote `position` has had to make room.
    pub fn has_forgotten(&self, position: u64) -> bool {
        (1..=self.known_from()).contains(&position)
    }

    /// Whether they cannot tell which life wrote `position`. It may also be from before there were seams.
    pub fn are_silent_on(&self, position: u64) -> bool {
        position > 0 && self.at(position).is_none()
    }

    /// Whether the two histories differ up to `position`, as far back as both remember.
    pub fn differ(&self, other: &Seams, position: u64) -> bool {
        let known = self.known_from().max(other.known_from()).min(position)..position;
        !self.0.range(known.clone()).eq(other.0.range(known))
    }

    /// How far the two histories are known to be one, up to `end`. A life writes one chain, so it is enough that the same
    /// one wrote a position in both.
    pub fn last_shared(&self, other: &Seams, end: u64) -> u64 {
        let is_shared = |&at: &u64| self.at(at) == other.at(at) && !self.has_forgotten(at) && !other.has_forgotten(at);
        let seams = self.0.range(..end).chain(other.0.range(..end)).map(|(&position, _)| position);
        seams.chain([end]).filter(is_shared).max().unwrap_or(0)
    }

    fn known_from(&self) -> u64 {
        self.0.keys().next().copied().filter(|_| self.0.len() == SEAMS_MAX).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: u64 = SEAMS_MAX as u64 + 744;

    fn seams(positions: impl Iterator<Item = u64>) -> Seams {
        let mut seams = Seams::default();
        positions.for_each(|position| seams.insert(position, Seam::MIN));
        seams
    }

    #[test]
    fn what_either_has_forgotten_or_not_reached_is_no_difference() {
        let long = seams(0..END);
        assert!([0, 10, END - 200, END].into_iter().all(|position| !seams(0..position).differ(&long, position)));
        assert!(seams(0..END - 101).differ(&long, END - 100));
    }

    #[test]
    fn histories_are_shared_up_to_a_seam_that_one_lacks_and_not_where_they_are_forgotten() {
        let (one, other) = (seams(0..1), Seams([(0, Seam::MIN), (40, Seam::MAX)].into()));
        assert_eq!([30, 40, 90].map(|end| one.last_shared(&other, end)), [30, 40, 40]);
        assert_eq!(other.last_shared(&one, 90), 40);
        assert_eq!(Seams::default().last_shared(&seams(50..51), 90), 50);
        assert_eq!(Seams::default().last_shared(&seams(0..END), 10), 0);
    }

    #[test]
    fn each_life_is_either_remembered_or_known_to_be_forgotten() {
        let long = seams(0..END);
        assert!((1..=END).all(|position| long.at(position).is_none() == long.has_forgotten(position)));
        assert!(!long.has_forgotten(0) && !seams(5..10).has_forgotten(3));
    }
}
