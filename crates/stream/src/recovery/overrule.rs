//! An operator's order covers only what a stop has shown, and lasts until the ends next agree.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::encode;

use super::lineage::Generation;
use crate::{Digest, Mark, StreamId};

/// What an anchor has of stops and orders since its last session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Overrule {
    #[default]
    None,
    /// An order in format 4. It names no loss and may have been spent, so it counts for nothing.
    Unbounded(Generation),
    Stopped(Shown),
    /// The ends can stop for a pairing and then for a loss, so the order for one keeps that for the other.
    Given {
        loss: Option<Loss>,
        pairing: Pairing,
        /// By the last stop, which may have come after the order.
        shown: Option<Shown>,
    },
}

/// What a stop asks an operator to accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Shown {
    Loss(Loss),
    Pairing(Pairing),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    /// The later of the two anchors'. What a still later one has seen is not part of it.
    pub generation: Generation,
    /// Nor is anything up to this position.
    pub kept_through: u64,
    pub release: Release,
}

/// What is given up beyond the logs. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Release {
    Nothing,
    /// Whatever may have come that no anchor has seen.
    Unseen,
    Accepted,
    Saved,
}

/// Stands for two ends as they have met, where only an operator can tell that they belong together. A status has no room
/// for a longer digest. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pairing(u16);

/// An order, as it bears on one meeting of the ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    /// It gives up nothing unless the logs still go this far.
    pub kept_through: u64,
    /// For the sender's anchor, and for the receiver's.
    pub releases: [Release; 2],
    pub pairing: Pairing,
}

impl Pairing {
    /// By the stream that each end speaks for, and the mark that its folder has saved. Only the older one is in doubt.
    pub fn of(streams: [Option<StreamId>; 2], marks: [Option<Mark>; 2]) -> Pairing {
        let older = marks.into_iter().min_by_key(|mark| mark.map(|it| it.position));
        let [low, high, ..] = Digest::of(&encode(&(streams, older))).0;
        Pairing(u16::from_le_bytes([low, high]).max(1))
    }
}

impl Overrule {
    pub fn note_stop(&mut self, stop: Shown) {
        match self {
            Overrule::Given { shown, .. } => *shown = Some(stop),
            _ => *self = Overrule::Stopped(stop),
        }
    }

    pub fn give(&mut self) {
        let (mut loss, mut pairing) = match *self {
            Overrule::Given { loss, pairing, .. } => (loss, pairing),
            _ => (None, Pairing::default()),
        };
        match self.shown() {
            Some(Shown::Loss(shown)) => loss = Some(shown),
            Some(Shown::Pairing(shown)) => pairing = shown,
            None => {}
        }
        *self = Overrule::Given { loss, pairing, shown: self.shown() };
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
        let blank = Overrule::Given { loss: None, pairing: Pairing::default(), shown: None };
        if self.is_given() { blank } else { Overrule::None }
    }

    /// `anchors` are the generations of the sender's and the receiver's.
    pub fn order(self, anchors: [Generation; 2]) -> Option<Order> {
        let Overrule::Given { loss, pairing, .. } = self else { return None };
        Some(Order {
            kept_through: loss.map_or(u64::MAX, |loss| loss.kept_through),
            releases: anchors
                .map(|anchor| loss.filter(|it| anchor <= it.generation).map_or(Release::Nothing, |it| it.release)),
            pairing,
        })
    }
}
