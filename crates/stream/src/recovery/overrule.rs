//! An operator's order gives up only the loss that a stop has shown, and lasts until the ends next agree.

use borsh::{BorshDeserialize, BorshSerialize};

use super::lineage::Generation;

/// What an anchor has of stops and orders since its last session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Overrule {
    #[default]
    None,
    /// An order in format 4. It names no loss and may have been spent, so it counts for nothing.
    Unbounded(Generation),
    Stopped(Shown),
    Given {
        covered: Option<Shown>,
        /// By the last stop, which may have come after the order.
        shown: Option<Shown>,
    },
}

/// The loss that a stop has asked an operator to accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shown {
    /// The later of the two anchors'. What a still later one has seen is not part of it.
    pub generation: Generation,
    /// Nor is anything up to this position.
    pub kept_through: u64,
}

/// An order, as it bears on one meeting of the ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    /// It gives up nothing unless the logs still go this far.
    pub kept_through: u64,
    /// Whether it gives up what the sender's anchor has seen beyond the logs, and what the receiver's has.
    pub releases: [bool; 2],
}

impl Overrule {
    pub fn note_stop(&mut self, shown: Shown) {
        *self = match *self {
            Overrule::Given { covered, .. } => Overrule::Given { covered, shown: Some(shown) },
            _ => Overrule::Stopped(shown),
        };
    }

    pub fn give(&mut self) {
        *self = Overrule::Given { covered: self.shown(), shown: self.shown() };
    }

    pub fn is_given(self) -> bool {
        matches!(self, Overrule::Given { .. })
    }

    pub fn shown(self) -> Option<Shown> {
        match self {
            Overrule::None | Overrule::Unbounded(_) => None,
            Overrule::Stopped(shown) => Some(shown),
            Overrule::Given { shown, .. } => shown,
        }
    }

    /// For another stream, of which no stop has shown anything.
    pub fn without_loss(self) -> Overrule {
        if self.is_given() { Overrule::Given { covered: None, shown: None } } else { Overrule::None }
    }

    /// `anchors` are the generations of the sender's and the receiver's.
    pub fn order(self, anchors: [Generation; 2]) -> Option<Order> {
        let Overrule::Given { covered, .. } = self else { return None };
        Some(Order {
            kept_through: covered.map_or(u64::MAX, |loss| loss.kept_through),
            releases: anchors.map(|anchor| covered.is_some_and(|loss| anchor <= loss.generation)),
        })
    }
}
